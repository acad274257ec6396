//! Whether this node's disk or its links keep it from doing its part. Its heartbeats go on, so it has to say so itself.

use std::io;
use std::sync::Arc;

use ledger::{Ledger, Pulse};
use parking_lot::Mutex;

/// A node is sick for this many ticks after it has lacked the room for a run's files, or a way to them: a minute.
const SHUNNED: u64 = 240;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Ailments {
    pub pulse: Pulse,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    shortages: u64,
    silences: u64,
    /// In ticks.
    sick_for: u64,
}

impl Ailments {
    /// Makes a call that a sound disk answers at once, but fails instead if an earlier call hangs.
    pub fn unless_hung<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if self.pulse.hangs() {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the disk has stopped answering"));
        }
        self.pulse.during(call)
    }

    /// Notes that a file has found room neither on the disk nor in memory.
    pub fn note_shortage(&self) {
        self.state.lock().shortages += 1;
    }

    /// How often that has happened.
    pub fn shortages(&self) -> u64 {
        self.state.lock().shortages
    }

    /// Notes that a node did not answer a request for a file, or that none came for a file that this one offered.
    pub fn note_silence(&self) {
        self.state.lock().silences += 1;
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
            let state = self.state.lock();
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
        self.state.lock().sick_for = SHUNNED;
    }

    /// Tells the leader whether the node is sick.
    pub async fn keep_reporting(self, ledger: Ledger) {
        let report = async {
            loop {
                tokio::time::sleep(Pulse::TICK).await;
                ledger.report_sickness(self.tick() || crate::watchdog::has_hung_job());
            }
        };
        tokio::join!(self.pulse.keep_watching("the disk has stopped answering"), report);
    }

    /// Lets time pass, and returns whether the node is sick.
    fn tick(&self) -> bool {
        let mut state = self.state.lock();
        state.sick_for = state.sick_for.saturating_sub(1);
        state.sick_for > 0 || self.pulse.hangs()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_sick_while_one_call_hangs_and_for_a_while_after_a_shortage() {
        const HUNG: u64 = 60;
        let ailments = Ailments::default();
        let sick_ticks =
            |ticks| (0..ticks).map(|_| ailments.pulse.tick()).filter(|_| ailments.tick()).count() as u64;
        let slow = || ailments.unless_hung(|| Ok(sick_ticks(HUNG)));
        assert_eq!(slow().unwrap() + slow().unwrap(), 0);
        let hung = || (sick_ticks(HUNG + 5), slow().is_err());
        assert_eq!(ailments.pulse.during(hung), (5, true));
        assert!(sick_ticks(1) == 0 && slow().is_ok());
        ailments.fall_sick();
        assert_eq!(sick_ticks(2 * SHUNNED), SHUNNED - 1);
    }
}
