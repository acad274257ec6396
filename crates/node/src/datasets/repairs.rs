//! The state of a node's repairs.

use std::sync::atomic::AtomicBool;
use std::time::Instant;

use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// Copies that are checked or fetched at once. A restarted node is asked to check all of its own.
/// A short one only waits, for the network and for syncs that it can share with the others.
const COPIES_AT_ONCE: usize = 32;
/// A copy counts once for each this many bytes, up to [`MOST_COUNTED`] times.
pub(super) const SHORT: u64 = 128 << 10;
const MOST_COUNTED: u64 = 8;
const LACKS_AT_ONCE: usize = 16;

/// What a node's repairs share.
pub struct Repairs {
    copying: Semaphore,
    /// Turns at telling the ledger that a copy is still lacking.
    pub lacking: Semaphore,
    /// Whether the node has told the ledger what its disk has, since it started.
    pub has_declared: watch::Sender<bool>,
    pub has_caught_up: AtomicBool,
    pub started: Instant,
}

impl Repairs {
    /// A turn at checking or fetching a file of this `size`.
    pub async fn turn_to_copy(&self, size: u64) -> SemaphorePermit<'_> {
        let count = size.div_ceil(SHORT).clamp(1, MOST_COUNTED) as u32;
        self.copying.acquire_many(count).await.expect("it is never closed")
    }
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
