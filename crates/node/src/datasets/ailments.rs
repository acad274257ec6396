//! Whether this node's disk or its links keep it from doing its part. Its heartbeats go on, so it has to say so itself.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledger::Ledger;
use parking_lot::Mutex;
use tokio::sync::watch;

/// Time is a count of these, so that a process that was paused does not blame its disk.
const TICK: Duration = Duration::from_millis(250);
/// The disk hangs once it has taken this many over one short read or write: 15 s.
const HUNG: u64 = 60;
/// A node is sick for this many after it has lacked the room for a run's files, or a way to them: a minute.
const SHUNNED: u64 = 240;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Ailments(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    hangs: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    now: u64,
    /// When each call that is under way began, the oldest first.
    calls: BTreeMap<u64, u64>,
    last_call: u64,
    shortages: u64,
    silences: u64,
    sick_until: u64,
}

impl Ailments {
    /// Makes a call that a sound disk answers at once.
    pub fn watch<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut state = self.0.state.lock();
        let (id, now) = (state.last_call + 1, state.now);
        state.last_call = id;
        state.calls.insert(id, now);
        drop(state);
        let outcome = call();
        self.0.state.lock().calls.remove(&id);
        outcome
    }

    /// The same, but it fails at once if an earlier call hangs.
    pub fn unless_hung<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if *self.0.hangs.borrow() {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the disk has stopped answering"));
        }
        self.watch(call)
    }

    /// Returns when the disk next turns out to hang.
    pub async fn next_hang(&self) {
        let mut hangs = self.0.hangs.subscribe();
        _ = hangs.wait_for(|&hangs| !hangs).await;
        _ = hangs.wait_for(|&hangs| hangs).await;
    }

    /// Notes that a file has found room neither on the disk nor in memory.
    pub fn note_shortage(&self) {
        self.0.state.lock().shortages += 1;
    }

    /// How often that has happened.
    pub fn shortages(&self) -> u64 {
        self.0.state.lock().shortages
    }

    /// Notes that a node did not answer a request for a file, or that none came for a file that this one offered.
    pub fn note_silence(&self) {
        self.0.state.lock().silences += 1;
    }

    /// Tries something that the ledger has assigned. If it fails for a shortage, the node is sick, and the leader gives
    /// the work to others if they can do it. Likewise if it fails for a silence, and `is_late`: by then a source that had
    /// died would have been evicted, so it is this node that is cut off.
    pub async fn duty<T>(
        &self,
        is_late: bool,
        step: impl Future<Output = Result<T, api::Error>>,
    ) -> Result<T, api::Error> {
        let troubles = || {
            let state = self.0.state.lock();
            state.shortages + if is_late { state.silences } else { 0 }
        };
        let before = troubles();
        let outcome = step.await;
        if outcome.as_ref().is_err_and(|error| error.retryable) && troubles() > before {
            self.fall_sick();
        }
        outcome
    }

    fn fall_sick(&self) {
        let mut state = self.0.state.lock();
        state.sick_until = state.now + SHUNNED;
    }

    /// Tells the leader whether the node is sick.
    pub async fn keep_reporting(self, ledger: Ledger) {
        loop {
            tokio::time::sleep(TICK).await;
            ledger.report_sickness(self.tick() || crate::watchdog::has_hung_job());
        }
    }

    /// Lets time pass, and returns whether the node is sick.
    fn tick(&self) -> bool {
        let mut state = self.0.state.lock();
        state.now += 1;
        let hangs = state.calls.first_key_value().is_some_and(|(_, began)| state.now - began > HUNG);
        if self.0.hangs.send_if_modified(|before| std::mem::replace(before, hangs) != hangs) && hangs {
            tracing::error!("the disk has stopped answering");
        }
        hangs || state.now < state.sick_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_sick_while_one_call_hangs_and_for_a_while_after_a_shortage() {
        let ailments = Ailments::default();
        let sick_ticks = |ticks| (0..ticks).filter(|_| ailments.tick()).count() as u64;
        let slow = || ailments.unless_hung(|| Ok(sick_ticks(HUNG)));
        assert_eq!(slow().unwrap() + slow().unwrap(), 0);
        let hung = || Ok((sick_ticks(HUNG + 5), slow().is_err()));
        assert_eq!(ailments.watch(hung).unwrap(), (5, true));
        assert!(!ailments.tick() && slow().is_ok());
        ailments.fall_sick();
        assert_eq!(sick_ticks(2 * SHUNNED), SHUNNED - 1);
    }
}
