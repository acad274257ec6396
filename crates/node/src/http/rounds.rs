//! Answers that are the same for every client, and are fetched once for all who wait.
//!
//! A client gets the answer of a round that begins after it has asked, so none is stale. One round runs at a time, and so
//! the cost does not grow with the number of clients.

use std::sync::Arc;
use std::time::Duration;

use api::Error;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

type Round<T> = Shared<BoxFuture<'static, Result<T, Error>>>;

pub struct Rounds<T>(Arc<State<T>>);

struct State<T> {
    /// The round that has not begun yet.
    next: Mutex<Option<Round<T>>>,
    /// Held during a round.
    last: tokio::sync::Mutex<Option<Past>>,
}

struct Past {
    began: Instant,
    ended: Instant,
    failure: Option<Error>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self(Arc::new(State { next: Mutex::default(), last: Default::default() }))
    }
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    /// Joins the next round, which begins at least a `pause` after the last did. It runs the `fetch` of the first to join.
    ///
    /// If the round that is under way fails, so does this. A failure takes a timeout, and nobody should wait for two.
    pub async fn join(
        &self,
        pause: Duration,
        fetch: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (state, asked) = (self.0.clone(), Instant::now());
        let round = async move {
            let mut last = state.last.lock().await;
            let failure = last.as_ref().filter(|it| it.ended > asked).and_then(|it| it.failure.clone());
            if let Some(due) = last
                .as_ref()
                .map(|it| it.began + pause)
                .filter(|&due| failure.is_none() && due > Instant::now())
            {
                sleep_until(due).await;
            }
            state.next.lock().take();
            failure.map_or(Ok(()), Err)?;
            let (began, outcome) = (Instant::now(), fetch.await);
            *last = Some(Past { began, ended: Instant::now(), failure: outcome.as_ref().err().cloned() });
            outcome
        };
        // A task of its own, or clients that hang up could begin one round after another.
        let begin =
            || tokio::spawn(round).map(|ended| ended.expect("a round does not panic")).boxed().shared();
        let round = self.0.next.lock().get_or_insert_with(begin).clone();
        round.await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn all_who_wait_share_one_round_that_begins_after_they_have_asked() {
        let (rounds, count) = (Rounds::default(), Arc::new(AtomicU64::new(0)));
        let (release, released) = tokio::sync::watch::channel(false);
        let ask = || {
            let (count, mut released) = (count.clone(), released.clone());
            rounds.join(Duration::ZERO, async move {
                let number = count.fetch_add(1, Relaxed);
                drop(released.wait_for(|&it| it).await);
                Ok(number)
            })
        };
        let later = async {
            while count.load(Relaxed) == 0 {
                tokio::task::yield_now().await;
            }
            tokio::join!(biased; join_all((0..20).map(|_| ask())), async { release.send(true) }).0
        };
        let (first, later) = tokio::join!(ask(), later);
        assert!(first.unwrap() == 0 && later.into_iter().all(|it| it.unwrap() == 1));
    }
}
