//! Spreading work on a dataset over the threads that its caller has granted. The results do not depend on how many those are.

use std::cell::Cell;
use std::panic::resume_unwind;
use std::sync::{Mutex, PoisonError};

use itertools::Itertools;

use crate::interrupt::inherited;
use crate::metered;

thread_local! {
    static THREADS: Cell<usize> = const { Cell::new(1) };
}

/// Runs `work` on this thread, and lets it do things [in parallel](in_parallel) on so many.
pub fn with_threads<T>(threads: usize, work: impl FnOnce() -> T) -> T {
    struct Restore(usize);

    impl Drop for Restore {
        fn drop(&mut self) {
            THREADS.set(self.0);
        }
    }
    let _restore = Restore(THREADS.replace(threads));
    work()
}

/// What `work` makes of each item, in their order. Each should take a few microseconds at least.
pub fn in_parallel<I, T: Send>(
    items: impl Iterator<Item = I> + Send,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    let threads = THREADS.get().min(items.size_hint().1.unwrap_or(usize::MAX));
    if threads <= 1 {
        return items.map(work).collect();
    }
    let items = Mutex::new(items.enumerate());
    let next = || items.lock().unwrap_or_else(PoisonError::into_inner).next();
    let share = || Vec::from_iter(std::iter::from_fn(next).map(|(nth, item)| (nth, work(item))));
    let shares = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(metered(inherited(share)))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join()))
    });
    let shares = shares.into_iter().map(|share| share.unwrap_or_else(|cause| resume_unwind(cause)));
    shares.kmerge_by(|a, b| a.0 < b.0).map(|(_, made)| made).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[test]
    fn results_come_in_order_and_every_thread_can_be_interrupted() {
        assert!(
            with_threads(3, || in_parallel(0..1_000, |nth| 2 * nth)).into_iter().eq((0..2_000).step_by(2))
        );
        let stop = Arc::new(AtomicBool::new(false));
        let endless = |_| loop {
            stop.store(true, Ordering::Relaxed);
            crate::checkpoint();
        };
        assert!(
            crate::interruptible(stop.clone(), || with_threads(3, || in_parallel(0..9, endless))).is_none()
        );
    }
}
