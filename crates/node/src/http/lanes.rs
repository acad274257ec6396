//! What each analyst has of this node's threads for clients, and of its calls to the leader.
//!
//! An analyst's further calls wait here, where no timeout runs and nobody else waits behind them.

use ledger::turns::Turns;
use ledger::{CallKind, Error};
use tokio::sync::{Semaphore, watch};

/// The calls that one analyst may have under way through this node. Orders wait for disks, and share their syncs.
const READS_AT_ONCE: usize = 64;
const ORDERS_AT_ONCE: usize = 128;

/// One analyst's. All requests whose tokens are not known yet share one more.
pub struct Lane {
    pub turns: Turns,
    reads: Semaphore,
    orders: Semaphore,
    /// Why the latest call that found no leader failed.
    outage: watch::Sender<Error>,
}

impl Default for Lane {
    fn default() -> Self {
        let [reads, orders] = [READS_AT_ONCE, ORDERS_AT_ONCE].map(Semaphore::new);
        Self { turns: Turns::default(), reads, orders, outage: watch::Sender::new(Error::Unavailable) }
    }
}

impl Lane {
    /// Makes a `call` once few enough others are under way. If one of those finds no leader, the waiting ones fail with it, so
    /// that no client waits out an outage several times over.
    pub async fn call<T>(
        &self,
        kind: CallKind,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let places = match kind {
            CallKind::Read => &self.reads,
            CallKind::Order => &self.orders,
            // Long polls have a share of their own.
            CallKind::Wait => return call.await,
        };
        let mut outage = self.outage.subscribe();
        let _place = tokio::select! {
            biased;
            _ = outage.changed() => return Err(outage.borrow().clone()),
            place = places.acquire() => place,
        };
        call.await.inspect_err(|error| {
            if error.is_outage() {
                self.outage.send_replace(error.clone());
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn calls_beyond_the_limit_wait_and_fail_with_the_first_outage() {
        let (lane, made) = (Lane::default(), AtomicUsize::new(0));
        let call = async |outcome: Result<(), Error>| {
            made.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
            outcome
        };
        for (outcome, expected) in [(Ok(()), 1000), (Err(Error::Unavailable), ORDERS_AT_ONCE)] {
            let outcomes =
                join_all((0..1000).map(|_| lane.call(CallKind::Order, call(outcome.clone())))).await;
            assert!(outcomes.iter().all(|it| *it == outcome));
            assert!((expected..2 * expected).contains(&made.swap(0, Relaxed)));
        }
    }
}
