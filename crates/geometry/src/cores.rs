//! Letting one long task use the cores that its node's other workers leave idle.

use std::cell::RefCell;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use crate::Meter;

/// Is told of the processor time that other threads have spent for a task.
pub type Bill = Arc<dyn Fn(Duration) + Send + Sync>;

static LIMIT: OnceLock<usize> = OnceLock::new();
/// The tasks that are running, and the cores that they have borrowed.
static BUSY: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static BILL: RefCell<Option<Bill>> = const { RefCell::new(None) };
}

/// So many cores count as busy until this is dropped.
struct Taken(usize);

impl Drop for Taken {
    fn drop(&mut self) {
        BUSY.fetch_sub(self.0, Relaxed);
    }
}

/// Says how many cores this process may keep busy. Unless it is called before any task, those are all that it has.
pub fn limit_cores(cores: usize) {
    _ = LIMIT.set(cores);
}

/// Runs `work` on this thread, which counts as a busy core meanwhile.
pub fn as_a_task<T>(bill: Option<Bill>, work: impl FnOnce() -> T) -> T {
    BUSY.fetch_add(1, Relaxed);
    let _own = Taken(1);
    BILL.set(bill);
    work()
}

/// Does `work` on each item, on this task's core and on any that are idle now. All that time goes on the task's bill.
///
/// A worker that wakes meanwhile does not wait for a borrowed core, so the items should take about a second at most.
pub fn on_idle_cores<I>(items: impl ExactSizeIterator<Item = I> + Send, work: impl Fn(I) + Sync) {
    let limit = *LIMIT.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from));
    let idle = |busy: usize| limit.saturating_sub(busy).min(items.len().saturating_sub(1));
    let (Ok(before) | Err(before)) = BUSY.fetch_update(Relaxed, Relaxed, |busy| Some(busy + idle(busy)));
    let (borrowed, meter) = (Taken(idle(before)), Meter::default());
    let items = Mutex::new(items);
    let share = || meter.clone().count(|| std::iter::from_fn(|| items.lock().next()).for_each(&work));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..=borrowed.0).map(|_| scope.spawn(share)));
        threads.into_iter().for_each(|thread| thread.join().unwrap_or_else(|cause| resume_unwind(cause)));
    });
    BILL.with_borrow(|bill| bill.iter().for_each(|bill| bill(meter.read())));
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// One test, since the count of cores is the process's.
    #[test]
    fn a_task_borrows_only_idle_cores_and_is_billed_for_all() {
        limit_cores(3);
        let (billed, spent) = (Arc::new(Mutex::new(Duration::ZERO)), Mutex::new(Duration::ZERO));
        let total = billed.clone();
        let bill: Bill = Arc::new(move |time| *total.lock() += time);
        let threads_of_a_task = |expected: usize| {
            let (threads, together) = (Mutex::new(HashSet::new()), std::sync::Barrier::new(expected));
            let work = |_| {
                threads.lock().insert(std::thread::current().id());
                together.wait();
                let mut spent = spent.lock();
                *spent = Meter::current().unwrap().read().max(*spent);
            };
            as_a_task(Some(bill.clone()), || on_idle_cores(0..60, work));
            threads.into_inner().len()
        };
        assert_eq!(threads_of_a_task(3), 3);
        assert_eq!(as_a_task(None, || threads_of_a_task(2)), 2);
        assert_eq!(as_a_task(None, || as_a_task(None, || as_a_task(None, || threads_of_a_task(1)))), 1);
        assert!(!spent.lock().is_zero() && *billed.lock() >= *spent.lock());
    }
}
