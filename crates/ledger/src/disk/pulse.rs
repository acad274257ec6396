//! Noticing that a disk has stopped answering, be it under the ledger's file or under the datasets.
//!
//! What is timed is one call to the disk, and not a write's wait in a queue, so a disk or a machine that is only busy
//! does not count. The node goes on as before if the call returns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

/// The disk hangs once it has taken this many ticks over one call: 15 s.
const HUNG: u64 = 60;

/// Times the calls to one disk. Clones share it.
#[derive(Debug, Clone, Default)]
pub struct Pulse(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    calls: Mutex<Calls>,
    hangs: watch::Sender<bool>,
}

#[derive(Debug, Default)]
struct Calls {
    now: u64,
    begun: u64,
    /// When each call that is under way began, the oldest first.
    under_way: BTreeMap<u64, u64>,
}

impl Pulse {
    /// Time is a count of these, so that a process that was paused or starved does not blame its disk.
    pub const TICK: Duration = Duration::from_millis(250);

    /// Makes a call that a sound disk answers at once.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let mut calls = self.0.calls.lock();
        calls.begun += 1;
        let (id, now) = (calls.begun, calls.now);
        calls.under_way.insert(id, now);
        drop(calls);
        let outcome = call();
        self.0.calls.lock().under_way.remove(&id);
        outcome
    }

    /// Whether a call hung at the last tick.
    pub fn hangs(&self) -> bool {
        *self.0.hangs.borrow()
    }

    /// Returns when the disk next turns out to hang.
    pub async fn next_hang(&self) {
        let mut hangs = self.0.hangs.subscribe();
        _ = hangs.wait_for(|&hangs| !hangs).await;
        _ = hangs.wait_for(|&hangs| hangs).await;
    }

    /// Lets time pass for ever, and logs this `complaint` when the disk begins to hang.
    pub async fn keep_watching(&self, complaint: &str) {
        loop {
            tokio::time::sleep(Self::TICK).await;
            match (self.hangs(), self.tick()) {
                (false, true) => tracing::error!("{complaint}"),
                (true, false) => tracing::info!("the disk answers again"),
                _ => {}
            }
        }
    }

    /// Lets one tick pass, and returns whether the disk hangs.
    pub fn tick(&self) -> bool {
        let mut calls = self.0.calls.lock();
        calls.now += 1;
        let hangs = calls.under_way.first_key_value().is_some_and(|(_, began)| calls.now - began > HUNG);
        self.0.hangs.send_if_modified(|before| std::mem::replace(before, hangs) != hangs);
        hangs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_idle_or_slow_does_not_hang() {
        let pulse = Pulse::default();
        let hangs_after = |ticks| (0..ticks).fold(false, |_, _| pulse.tick());
        assert!(!hangs_after(10 * HUNG));
        assert!((0..10).all(|_| !pulse.during(|| hangs_after(HUNG))));
        assert!(pulse.during(|| hangs_after(HUNG + 1)));
        assert!(!hangs_after(1));
    }
}
