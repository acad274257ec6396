//! How far a node has come with a graph, from the oldest tile that it has yet to finish.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use check::Parts;
use ptg::Graph;

use super::classes::LikelihoodGraph;
use super::order::Stage;
use super::schedule::{Detour, Schedule};
use super::tile::{Class, Tile};

/// The share that is shown stays between these, since a running evaluation has done something and has something left.
const SHOWN: (f64, f64) = (0.005, 0.99);
/// The stages of a second pass. The unit is about the time of a first pass's product.
const SECOND_PASS: [(Stage, f64); 3] =
    [(Stage::FinestPatches, 0.2), (Stage::Product, 1.6), (Stage::PatchCheck, 0.2)];
/// Measuring the quadratic forms again takes one such unit of time for every this many sites.
const SITES_A_UNIT: f64 = 6_000.0;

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
