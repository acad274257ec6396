//! Stopping work that outgrows its memory, wherever it does so.
//!
//! Whoever runs the work sets a [`Watch`] on its thread. Long loops [`glance`] at it, and what is about to allocate much
//! says so with [`expect`]. Either unwinds if the watch objects, so call them with nothing half changed.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A thread brings no more than a few megabytes into memory in this time.
const BETWEEN_GLANCES: Duration = Duration::from_millis(2);
/// A long vector is filled in pieces of so many numbers.
const PIECE: usize = 1 << 18;
pub(crate) const PIECE_BYTES: usize = PIECE * size_of::<f64>();

/// Judges the memory of one piece of work, on all its threads.
pub trait Watch: Send + Sync {
    /// Whether it may go on, and take so many more `bytes`.
    fn allows(&self, bytes: u64) -> bool;

    /// This thread has done its part.
    fn leave(&self) {}
}

thread_local! {
    static WATCH: RefCell<Option<Arc<dyn Watch>>> = const { RefCell::new(None) };
    static NEXT_GLANCE: Cell<Option<Instant>> = const { Cell::new(None) };
}

struct Outgrown;

/// This thread's watch, for the threads that it starts.
pub fn current() -> Option<Arc<dyn Watch>> {
    WATCH.with_borrow(Clone::clone)
}

/// Runs `work` under a watch. Something further out must be [ready for its objection](unless_outgrown).
pub fn under<T>(watch: Option<Arc<dyn Watch>>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Arc<dyn Watch>>, Option<Instant>);

    impl Drop for Restore {
        fn drop(&mut self) {
            NEXT_GLANCE.set(self.1);
            WATCH.replace(self.0.take()).inspect(|own| own.leave());
        }
    }
    let first = watch.as_ref().map(|_| Instant::now() + BETWEEN_GLANCES);
    let _restore = Restore(WATCH.replace(watch), NEXT_GLANCE.replace(first));
    work()
}

/// Nothing if the watch has stopped the `work`.
pub fn unless_outgrown<T>(work: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(done) => Some(done),
        Err(cause) if cause.is::<Outgrown>() => None,
        Err(cause) => resume_unwind(cause),
    }
}

/// Asks the watch, if there is one, before so many `bytes` are allocated.
pub fn expect(bytes: usize) {
    let Some(watch) = current() else { return };
    if !watch.allows(bytes as u64) {
        resume_unwind(Box::new(Outgrown));
    }
    NEXT_GLANCE.set(Some(Instant::now() + BETWEEN_GLANCES));
}

/// Asks it unless it has just been asked. That is cheap enough for an inner loop.
pub fn glance() {
    if NEXT_GLANCE.get().is_some_and(|next| next <= Instant::now()) {
        expect(0);
    }
}

/// A long one is brought into memory at once. Else several threads could each be allowed the same room.
pub(crate) fn zeros(count: usize) -> Vec<f64> {
    if count < PIECE || NEXT_GLANCE.get().is_none() {
        if count >= PIECE / 64 {
            glance();
        }
        return vec![0.0; count];
    }
    let mut all = Vec::with_capacity(count);
    while all.len() < count {
        expect(PIECE_BYTES);
        all.resize(count.min(all.len() + PIECE), 0.0);
    }
    all
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    struct Room(AtomicU64);

    impl Watch for Room {
        fn allows(&self, bytes: u64) -> bool {
            self.0.fetch_add(bytes, Relaxed) + bytes <= 16 << 20
        }
    }

    #[test]
    fn a_long_vector_is_stopped_while_it_is_filled_and_only_under_its_watch() {
        let length = |count| unless_outgrown(|| under(Some(Arc::new(Room(0.into()))), || zeros(count).len()));
        assert_eq!([length(1 << 20), length(1 << 22)], [Some(1 << 20), None]);
        assert_eq!(zeros(1 << 22).len(), 1 << 22);
    }

    #[test]
    fn so_is_a_large_tile_however_it_is_made() {
        use crate::Dense;
        let numbers = vec![1.0; 1 << 22];
        let ways: [&dyn Fn(usize) -> Dense; 3] =
            [&|count| Dense::zeros(count >> 10, 1 << 10), &Dense::carrying_zeros, &|count| {
                Dense::carrying_numbers(&[&numbers[..count]])
            }];
        for make in ways {
            let is_made =
                |count| unless_outgrown(|| under(Some(Arc::new(Room(0.into()))), || make(count))).is_some();
            assert_eq!([is_made(1 << 20), is_made(1 << 22)], [true, false]);
        }
    }
}
