//! Sharing the threads of an async runtime between analysts.
//!
//! A runtime runs its tasks in the order in which they woke. So an analyst with a thousand requests would have a thousand
//! steps for each of another analyst's, and for each heartbeat. Here an analyst's steps run freely until they have used up a
//! slice of time. They then queue up, until the thread has served its sockets and all other tasks that are ready.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures_util::{pending, poll};
use parking_lot::Mutex;

const SLICE_NANOSECONDS: u64 = 1_000_000;

/// One analyst's turns on the threads of a runtime.
#[derive(Default)]
pub struct Turns {
    /// The nanoseconds that are used of the present slice.
    spent: AtomicU64,
    queue: tokio::sync::Mutex<()>,
}

/// The time until this is dropped counts against the slice. Do not hold it while waiting.
pub struct Turn<'a> {
    turns: &'a Turns,
    began: Instant,
}

impl Turns {
    /// Waits only if the slice is used up.
    pub async fn take(&self) -> Turn<'_> {
        let is_used_up = || self.spent.load(Relaxed) >= SLICE_NANOSECONDS;
        if is_used_up() {
            let _first = self.queue.lock().await;
            if is_used_up() {
                tokio::task::yield_now().await;
                self.spent.store(0, Relaxed);
            }
        }
        Turn { turns: self, began: Instant::now() }
    }

    /// Runs each step of `work` in a turn.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let turn = self.take().await;
            if let std::task::Poll::Ready(done) = poll!(work.as_mut()) {
                return done;
            }
            drop(turn);
            pending!();
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.spent.fetch_add(self.began.elapsed().as_nanos() as u64, Relaxed);
    }
}

/// One `T` for each name. None is ever removed, since only an operator can make new names.
#[derive(Default)]
pub struct ByOwner<T>(Mutex<HashMap<String, Arc<T>>>);

impl<T: Default> ByOwner<T> {
    /// It is made when it is first wanted.
    pub fn of(&self, owner: &str) -> Arc<T> {
        self.0.lock().entry(owner.into()).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_thousand_slow_steps_of_one_analyst_do_not_all_come_before_anothers() {
        let (turns, order) = (ByOwner::<Turns>::default(), Arc::new(Mutex::new(Vec::new())));
        let spawn = |owner: &'static str| {
            let (turns, order) = (turns.of(owner), order.clone());
            let step = async move {
                std::thread::sleep(Duration::from_nanos(SLICE_NANOSECONDS));
                order.lock().push(owner);
            };
            tokio::spawn(async move { turns.run(step).await })
        };
        let tasks = Vec::from_iter(std::iter::repeat_n("eve", 1000).chain(["ann"]).map(spawn));
        futures_util::future::join_all(tasks).await;
        let (order, eves) = (order.lock(), 1000);
        let before_ann = order.iter().position(|&owner| owner == "ann").unwrap();
        assert!(order.len() == eves + 1 && before_ann < eves / 20, "{before_ann}");
    }
}
