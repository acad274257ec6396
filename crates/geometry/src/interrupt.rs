//! Stopping long work on a dataset when nobody wants its result any more.
//!
//! Reading, ordering and orthogonalizing go through many layers that cannot fail. So a [`checkpoint`] unwinds to the
//! enclosing [`interruptible`], and those layers need not pass an error up. Outside of one it does nothing.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

thread_local! {
    static STOP: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
}

struct Interrupted;

/// Runs `work` on this thread. Returns nothing if `stop` was set when it reached a [`checkpoint`].
pub fn interruptible<T>(stop: Arc<AtomicBool>, work: impl FnOnce() -> T) -> Option<T> {
    let outer = STOP.replace(Some(stop));
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        checkpoint();
        work()
    }));
    STOP.set(outer);
    match outcome {
        Ok(done) => Some(done),
        Err(cause) if cause.is::<Interrupted>() => None,
        Err(panic) => resume_unwind(panic),
    }
}

/// Makes `work` as interruptible and as [watched](tile::watch) on another thread as it is on this one.
pub(crate) fn inherited<T, F: FnOnce() -> T>(work: F) -> impl FnOnce() -> T {
    let (stop, watch) = (STOP.with_borrow(Clone::clone), tile::watch::current());
    move || {
        STOP.set(stop);
        tile::watch::under(watch, work)
    }
}

/// A place where [`interruptible`] work may end, and so may work that has [outgrown its memory](tile::watch).
/// Call it at least a few times a second, with nothing half changed.
pub fn checkpoint() {
    tile::watch::glance();
    if STOP.with_borrow(|stop| stop.as_ref().is_some_and(|stop| stop.load(Ordering::Relaxed))) {
        resume_unwind(Box::new(Interrupted));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_ends_at_the_first_checkpoint_after_the_stop() {
        let (stop, mut steps) = (Arc::new(AtomicBool::new(false)), 0);
        let outcome = interruptible(stop.clone(), || {
            for step in 0..10 {
                checkpoint();
                steps += 1;
                stop.store(step == 3, Ordering::Relaxed);
            }
        });
        assert_eq!((outcome, steps), (None, 4));
        checkpoint();
    }
}
