//! What admission decides. It is stored in the ledger's log, as a part of a command.

use ptg::Handover;
use serde::{Deserialize, Serialize};

use crate::record::{Failure, FitId, MemberId, RunId};

/// Names an evaluation: its fit and its `seq`.
pub type Place = (FitId, u64);

/// What is to become of an evaluation.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Decision {
    Start {
        place: Place,
        attempts: u32,
        gang: Vec<MemberId>,
        memory: u64,
        #[serde(default)]
        shares: Vec<u16>,
    },
    /// Only in older logs.
    TooLarge {
        place: Place,
        needed: u64,
        available: u64,
    },
    /// Takes a run's gang away. Its evaluation waits again, and that counts as neither an attempt nor a loss.
    Recall(RunId),
    Refuse {
        place: Place,
        failure: Failure,
    },
    /// Gives the work of a vacant place in a gang to heirs. The `joiner` is one of them, and gets a new place at the end.
    HandOver {
        run: RunId,
        handover: Handover,
        joiner: Option<MemberId>,
    },
}
