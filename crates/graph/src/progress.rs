//! How far a node has come with a graph, from the oldest tile that it has yet to finish.

use std::fmt;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use check::Parts;
use ptg::Graph;

use super::classes::LikelihoodGraph;
use super::order::Stage;
use super::tile::{Class, Tile};

/// The share that is shown stays between these, since a running evaluation has done something and has something left.
const SHOWN: (f64, f64) = (0.005, 0.99);
/// The stages of a second pass. The unit is about the time of a first pass's product.
const SECOND_PASS: [(Stage, f64); 3] =
    [(Stage::FinestPatches, 0.2), (Stage::Product, 1.6), (Stage::PatchCheck, 0.2)];
/// Measuring the quadratic forms again takes one such unit of time for every this many sites.
const SITES_A_UNIT: f64 = 6_000.0;

/// Work within one attempt that takes much longer than usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detour {
    /// The multiscale method's product is by every entry, on many sites.
    EveryEntry,
    /// The check has missed, and takes a second pass.
    SecondPass,
    /// It measures the rounding of some traces.
    Traces,
    /// It measures the rounding of the quadratic forms, from every pair of sites.
    Forms,
}

impl Detour {
    /// The slowest of the further work that the check has asked for.
    fn of(parts: Parts) -> Self {
        match parts {
            _ if parts.has(Parts::FORMS) => Self::Forms,
            _ if parts.has(Parts::DEFLATED) => Self::SecondPass,
            _ => Self::Traces,
        }
    }
}

/// How far a run has come on one node.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// Between 0 and 1. It starts again if the check asks for more work.
    pub share: f64,
    /// The time since the share was 0.
    pub elapsed: Duration,
    /// The slow work that the node is doing, if any.
    pub detour: Option<Detour>,
}

/// What a graph knows of the time that its parts take.
pub struct Schedule {
    /// About how long each stage takes, relative to the others.
    pub(super) durations: Vec<(Stage, f64)>,
    /// How many sites the dataset has.
    pub sites: usize,
    /// Set if the whole attempt is slow work, from its start.
    pub detour: Option<Detour>,
    started: Instant,
    /// The further work that the check has asked for after its first pass, if any.
    asked: OnceLock<Parts>,
    /// When this node last ended a task that comes before that work, such as the gradient's.
    first_pass_ms: AtomicU64,
}

impl Schedule {
    pub(super) fn new() -> Self {
        Self {
            durations: Vec::new(),
            sites: 0,
            detour: None,
            started: Instant::now(),
            asked: OnceLock::new(),
            first_pass_ms: AtomicU64::new(0),
        }
    }

    pub(super) fn hear(&self, parts: Parts) {
        if parts != Parts::NONE {
            self.asked.get_or_init(|| parts);
        }
    }

    /// Notes that a task of this rank has been run.
    pub(super) fn note_task(&self, rank: u64) {
        if rank < Stage::SecondPass.start() {
            self.first_pass_ms.store(self.started.elapsed().as_millis() as u64, Relaxed);
        }
    }
}

impl LikelihoodGraph {
    /// The progress of a node whose oldest unfinished tile is `frontier`. That is `None` if it has none left.
    pub fn progress(&self, frontier: Option<Tile>) -> Progress {
        let Schedule { durations, detour, started, asked, first_pass_ms, .. } = &self.schedule;
        let rank = frontier.map_or(u64::MAX, |tile| self.rank(tile));
        let is_afterwards = (Stage::SecondPass.start()..Stage::Solutions.start()).contains(&rank);
        let (pieces, since, detour) = match asked.get().filter(|_| is_afterwards) {
            Some(&parts) => (
                self.afterwards(parts),
                *started + Duration::from_millis(first_pass_ms.load(Relaxed)),
                Some(Detour::of(parts)),
            ),
            None => (
                durations.iter().map(|&(stage, time)| (stage.start()..stage.end(), time)).collect(),
                *started,
                *detour,
            ),
        };
        let done = |(ranks, time): &(Range<u64>, f64)| match frontier {
            Some(tile) if ranks.contains(&rank) => time * self.within_stage(tile),
            _ => time * f64::from(rank >= ranks.end),
        };
        let share = pieces.iter().map(done).sum::<f64>() / pieces.iter().map(|piece| piece.1).sum::<f64>();
        Progress { share: share.clamp(SHOWN.0, SHOWN.1), elapsed: since.elapsed(), detour }
    }

    /// The ranks of the work that the check has asked for, with the time that each takes.
    fn afterwards(&self, parts: Parts) -> Vec<(Range<u64>, f64)> {
        let (later, is_second) = (Stage::SecondPass.start(), f64::from(parts.has(Parts::DEFLATED)));
        let second =
            SECOND_PASS.map(|(stage, time)| (later + stage.start()..later + stage.end(), is_second * time));
        let [forms, traces] = [0, 1].map(|nth| Stage::Remeasure.rank(nth, 0, 0));
        let has_traces = parts.with(Parts::FORMS).with(Parts::DEFLATED) != Parts::FORMS.with(Parts::DEFLATED);
        let remeasured = [
            (forms..traces, f64::from(parts.has(Parts::FORMS)) * self.schedule.sites as f64 / SITES_A_UNIT),
            (traces..Stage::Remeasure.end(), 3.0 * f64::from(has_traces)),
        ];
        second.into_iter().chain(remeasured).collect()
    }

    /// How far into its stage the frontier is. Tiles that measure rounding again take about equal times, so for them we
    /// count the finished ones.
    fn within_stage(&self, frontier: Tile) -> f64 {
        if frontier.is_second() || !self.after_total.contains(&frontier) {
            return self.class(frontier).progress(frontier);
        }
        let is_alike = |tile: &&Tile| {
            (tile.class == Class::Form) == (frontier.class == Class::Form)
                && self.home(**tile).node == self.home(frontier).node
        };
        let ranks: Vec<_> = self.after_total.iter().filter(is_alike).map(|&tile| self.rank(tile)).collect();
        ranks.iter().filter(|&&rank| rank < self.rank(frontier)).count() as f64 / ranks.len() as f64
    }
}

impl fmt::Display for Detour {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::EveryEntry => "the check multiplies by every entry of the matrix",
            Self::SecondPass => "the check takes a second pass, since its first bound was too wide",
            Self::Traces => {
                "the rounding of the factor is being measured, since its worst case was too large"
            }
            Self::Forms => {
                "the rounding of every entry is being measured, since its worst case was too large"
            }
        })
    }
}
