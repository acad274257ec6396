//! The scratch memory of large tasks. A node keeps it, as fresh pages cost as much as the arithmetic in them.

use std::any::Any;
use std::sync::{Condvar, Mutex, PoisonError};

/// The most that one workspace may take.
pub const WORKSPACE_BYTES: u64 = 160 << 20;

/// A fixed number of workspaces, each made when it is first wanted.
pub struct Workspaces {
    idle: Mutex<Vec<Option<Box<dyn Any + Send>>>>,
    returned: Condvar,
}

impl Workspaces {
    pub fn new(count: usize) -> Self {
        Self { idle: Mutex::new((0..count).map(|_| None).collect()), returned: Condvar::new() }
    }

    /// Whether every one has been made, and at least one is idle.
    pub fn are_all_kept(&self) -> bool {
        let idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        !idle.is_empty() && idle.iter().all(Option::is_some)
    }

    /// Frees an idle one, if any has been made.
    pub fn free_one(&self) {
        let mut idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let freed = idle.iter_mut().find_map(Option::take);
        drop((idle, freed));
    }

    /// Waits if all are in use. Their users wait for nothing, so one soon comes back.
    fn borrow(&self) -> Loan<'_> {
        let idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let idle = self.returned.wait_while(idle, |idle| idle.is_empty());
        Loan(self, idle.unwrap_or_else(PoisonError::into_inner).pop().flatten())
    }

    /// Frees one, for `work` that allocates its own scratch memory in its place.
    pub fn lend_room<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut loan = self.borrow();
        loan.1 = None;
        work()
    }

    /// Lends one, as its last user left it.
    pub fn lend<W: Any + Send + Default, T>(&self, work: impl FnOnce(&mut W) -> T) -> T {
        let mut loan = self.borrow();
        let kept = loan.1.take().filter(|kept| kept.is::<W>());
        work(
            loan.1
                .insert(kept.unwrap_or_else(|| Box::new(W::default())))
                .downcast_mut()
                .expect("it is a `W`"),
        )
    }
}

/// Gives a workspace back even if its user panics.
struct Loan<'a>(&'a Workspaces, Option<Box<dyn Any + Send>>);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.idle.lock().unwrap_or_else(PoisonError::into_inner).push(self.1.take());
        self.0.returned.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn no_more_are_lent_than_there_are_even_if_users_panic() {
        let (workspaces, in_use, most) = (Workspaces::new(2), AtomicUsize::new(0), AtomicUsize::new(0));
        let work = |(): &mut ()| {
            most.fetch_max(in_use.fetch_add(1, SeqCst) + 1, SeqCst);
            std::thread::sleep(std::time::Duration::from_millis(2));
            in_use.fetch_sub(1, SeqCst);
            std::panic::resume_unwind(Box::new(()))
        };
        std::thread::scope(|scope| {
            let users: Vec<_> = (0..8).map(|_| scope.spawn(|| workspaces.lend(work))).collect();
            assert!(users.into_iter().all(|user| user.join().is_err()));
        });
        assert!(most.into_inner() <= 2);
    }
}
