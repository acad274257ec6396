//! The state of a node's repairs.

use std::sync::atomic::AtomicBool;
use std::time::Instant;

use tokio::sync::{Semaphore, watch};

/// Copies that are checked or fetched at once. A restarted node is asked to check all of its own.
const COPIES_AT_ONCE: usize = 4;
const LACKS_AT_ONCE: usize = 16;

/// What a node's repairs share.
pub struct Repairs {
    pub copying: Semaphore,
    /// Turns at telling the ledger that a copy is still lacking.
    pub lacking: Semaphore,
    /// Whether the node has told the ledger what its disk has, since it started.
    pub has_declared: watch::Sender<bool>,
    pub has_caught_up: AtomicBool,
    pub started: Instant,
}

impl Default for Repairs {
    fn default() -> Self {
        Self {
            copying: Semaphore::new(COPIES_AT_ONCE),
            lacking: Semaphore::new(LACKS_AT_ONCE),
            has_declared: watch::Sender::default(),
            has_caught_up: AtomicBool::default(),
            started: Instant::now(),
        }
    }
}
