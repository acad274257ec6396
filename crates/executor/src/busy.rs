//! How busy a node is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The time that a node's workers have spent in tasks of any run.
pub struct BusyClock {
    workers: usize,
    nanoseconds: AtomicU64,
}

impl BusyClock {
    pub(crate) fn new(workers: usize) -> Self {
        Self { workers, nanoseconds: AtomicU64::new(0) }
    }

    pub(crate) fn add(&self, time: Duration) {
        self.nanoseconds.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// How many workers there are.
    pub fn workers(&self) -> usize {
        self.workers
    }

    /// Over all of them, since the node started.
    pub fn seconds(&self) -> f64 {
        self.nanoseconds.load(Relaxed) as f64 * 1e-9
    }
}
