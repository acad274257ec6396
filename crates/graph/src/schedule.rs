//! What a graph knows of the time that its stages take, and of any slow work that it has come to.

use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use check::Parts;

use super::order::Stage;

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
    pub(super) fn of(parts: Parts) -> Self {
        match parts {
            _ if parts.has(Parts::FORMS) => Self::Forms,
            _ if parts.has(Parts::DEFLATED) => Self::SecondPass,
            _ => Self::Traces,
        }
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

/// What a graph knows of the time that its parts take.
pub struct Schedule {
    /// About how long each stage takes, relative to the others.
    pub(super) durations: Vec<(Stage, f64)>,
    /// How many sites the dataset has.
    pub sites: usize,
    /// Set if the whole attempt is slow work, from its start.
    pub detour: Option<Detour>,
    pub(super) started: Instant,
    /// The further work that the check has asked for after its first pass, if any.
    pub(super) asked: OnceLock<Parts>,
    /// When this node last ended a task that comes before that work, such as the gradient's.
    pub(super) first_pass_ms: AtomicU64,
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
