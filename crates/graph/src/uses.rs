//! Whether a node has run a task since it last looked at its seals.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Counts a node's tasks that may read what the check takes on trust.
#[derive(Default)]
pub(super) struct Uses {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl Uses {
    pub fn count<T>(&self, task: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, SeqCst);
        let result = task();
        self.ended.fetch_add(1, SeqCst);
        result
    }

    /// How many there have been. Nothing while one is running.
    pub fn settled(&self) -> Option<u64> {
        let ended = self.ended.load(SeqCst);
        (self.begun.load(SeqCst) == ended).then_some(ended)
    }
}
