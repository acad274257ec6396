//! How busy a node is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The time that a node's workers have spent in tasks of any run.
pub struct BusyClock {
    workers: usize,
    nanoseconds: AtomicU64,
    /// The processor time in that.
    used: AtomicU64,
}

impl BusyClock {
    pub(crate) fn new(workers: usize) -> Self {
        Self { workers, nanoseconds: AtomicU64::new(0), used: AtomicU64::new(0) }
    }

    pub(crate) fn add(&self, time: Duration, used: Duration) {
        self.nanoseconds.fetch_add(time.as_nanos() as u64, Relaxed);
        self.used.fetch_add(used.as_nanos() as u64, Relaxed);
    }

    /// How many workers there are.
    pub fn workers(&self) -> usize {
        self.workers
    }

    /// Over all of them, since the node started.
    pub fn seconds(&self) -> f64 {
        self.nanoseconds.load(Relaxed) as f64 * 1e-9
    }

    /// The processor time that the node has used since it started: in tasks, and outside of them.
    pub fn processor_seconds(&self) -> [f64; 2] {
        let all = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let in_tasks = self.used.load(Relaxed) as f64 * 1e-9;
        [in_tasks, Duration::try_from(all).unwrap_or_default().as_secs_f64() - in_tasks]
    }
}
