//! Noticing that the disk under the ledger's file has stopped answering.
//!
//! What is timed is one call to the disk, and not a write's wait in the queue, so a disk or a machine that is only busy
//! does not count. The store stays open, and the node goes on as before if the call returns.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Time is a count of these, so that a process that was paused or starved does not blame its disk.
const TICK: Duration = Duration::from_millis(250);
/// The disk hangs once it has taken this many over one call: 15 s.
const HUNG: u32 = 60;

/// Clones share it.
#[derive(Debug, Clone, Default)]
pub struct Pulse(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Calls begun and calls ended, together. One thread makes them all, so it is odd while one is under way.
    edges: AtomicU64,
    hangs: AtomicBool,
}

/// The count that a watcher last saw, and for how many ticks.
#[derive(Default)]
struct Seen(u64, u32);

impl Pulse {
    /// Makes one call to the disk.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        self.0.edges.fetch_add(1, Relaxed);
        let outcome = call();
        self.0.edges.fetch_add(1, Relaxed);
        outcome
    }

    pub fn hangs(&self) -> bool {
        self.0.hangs.load(Relaxed)
    }

    /// Keeps [`hangs`](Self::hangs) true to the facts, for ever.
    pub async fn keep_watching(&self) {
        let mut seen = Seen::default();
        loop {
            tokio::time::sleep(TICK).await;
            self.tick(&mut seen);
        }
    }

    fn tick(&self, seen: &mut Seen) {
        let edges = self.0.edges.load(Relaxed);
        *seen = Seen(edges, if edges == seen.0 { seen.1.saturating_add(1) } else { 0 });
        let hangs = !edges.is_multiple_of(2) && seen.1 >= HUNG;
        match (self.0.hangs.swap(hangs, Relaxed), hangs) {
            (false, true) => tracing::error!("the disk has stopped answering, so the ledger's file is stuck"),
            (true, false) => tracing::info!("the disk answers again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_idle_or_slow_does_not_hang() {
        let (pulse, mut seen) = (Pulse::default(), Seen::default());
        let mut hangs_after = |ticks| {
            (0..ticks).for_each(|_| pulse.tick(&mut seen));
            pulse.hangs()
        };
        assert!(!hangs_after(10 * HUNG));
        assert!((0..10).all(|_| !pulse.during(|| hangs_after(HUNG))));
        assert!(pulse.during(|| hangs_after(HUNG + 1)));
        assert!(!hangs_after(1));
    }
}
