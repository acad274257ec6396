//! The memory and the time that a chore, or the preparation of a run, may use.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use api::Code;
use geometry::Meter;
use tokio::time::{Instant, timeout};

use crate::memory::Reservation;
use crate::shares::Shares;

/// Work is stopped once it has taken this many times its owner's quota of seconds. Forecasts are rough, and the nodes
/// of a gang do not get equal parts.
pub const OVERRUN: f64 = 2.0;
/// A scan's time is counted in laps of at most this, so that a pause of the process costs it no more than one.
const LAP: Duration = Duration::from_millis(250);

/// The refusal of `what` has taken far longer than a quota of `most` seconds.
pub fn overrun(what: &str, most: u64) -> api::Error {
    let message = format!(
        "{what} was stopped, because your `seconds` quota is {most} and it has taken far longer; ask an operator to \
         raise that with `cholla quota set`"
    );
    api::Error::new(Code::OverQuota, message)
}

/// What one piece of work has for its scans of datasets.
pub struct Allotment<'a> {
    pub owner: &'a str,
    pub reservation: Arc<Reservation>,
    /// What a refusal calls the work.
    pub what: &'a str,
    /// Its owner's quota of seconds.
    pub most_seconds: Option<u64>,
    /// How long its scans have run so far. Waiting for a turn does not count, nor does waiting for a core.
    pub spent: Duration,
}

impl Allotment<'_> {
    /// Runs `work` in one of its owner's `turns`, and stops it when the time or the node's memory is up. The reservation lasts until the work
    /// has really ended.
    pub(super) async fn spend<T: Send + 'static>(
        &mut self,
        turns: &Shares,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, api::Error> {
        let Self { owner, what, most_seconds, .. } = *self;
        let meter = Arc::new(OnceLock::<Meter>::new());
        let used = || meter.get().map_or(Duration::ZERO, Meter::read);
        let (reservation, own, name) = (self.reservation.clone(), meter.clone(), what.to_owned());
        let reserved = move || {
            own.get_or_init(|| Meter::current().expect("a job has a meter"));
            reservation.hold_to(&name, work)
        };
        let limit = most_seconds.and_then(|most| Duration::try_from_secs_f64(OVERRUN * most as f64).ok());
        let mut working = pin!(turns.take(owner, 1).await.hold_during(reserved));
        while limit.is_none_or(|limit| self.spent < limit) {
            let (started, before) = (Instant::now(), used());
            let lap = timeout(LAP, &mut working).await;
            self.spent += started.elapsed().min(LAP).min(used().saturating_sub(before));
            if let Ok(outcome) = lap {
                return outcome;
            }
        }
        Err(overrun(what, most_seconds.unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Budget;
    use crate::memory::Account;

    const MOMENT: Duration = Duration::from_millis(20);

    fn compute() {
        let before = executor::thread_time();
        while executor::thread_time() < before + 20 * MOMENT {}
    }

    fn endless() {
        loop {
            geometry::checkpoint();
            compute();
        }
    }

    #[tokio::test]
    async fn scans_share_one_limit_and_waiting_for_a_turn_is_free() {
        let (account, turns) = (Account::new(Budget::new(1 << 30, None).unwrap(), 1), Shares::new(1));
        let reservation = Arc::new(account.reserve_for_run("ann", 1 << 20).await);
        let mut allotment = Allotment {
            owner: "ann",
            reservation,
            what: "it",
            most_seconds: Some(3600),
            spent: Duration::ZERO,
        };
        allotment.spend(&turns, compute).await.unwrap();
        assert!(allotment.spent >= 19 * MOMENT);
        let on_others = || geometry::with_threads(2, || geometry::in_parallel(0..2, |_| compute()));
        allotment.spend(&turns, on_others).await.unwrap();
        assert!(allotment.spent >= 38 * MOMENT);

        let limit = Duration::from_secs(3600).mul_f64(OVERRUN);
        allotment.spent = limit;
        let turn = turns.take("ann", 1).await;
        assert!(timeout(2 * LAP, allotment.spend(&turns, endless)).await.is_err());
        assert_eq!(allotment.spent, limit);
        drop(turn);
        allotment.spent = limit - MOMENT;
        let stopped = timeout(Duration::from_secs(60), allotment.spend(&turns, endless)).await.unwrap();
        assert_eq!(stopped.unwrap_err().code, Code::OverQuota);
    }
}
