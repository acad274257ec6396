//! The scratch memory of large tasks. A node keeps it, as fresh pages cost as much as the arithmetic in them.

use std::any::Any;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// The most that one workspace may take.
pub const WORKSPACE_BYTES: u64 = 160 << 20;
/// A task that has kept its workspace for this long may keep it for minutes.
const PATIENCE: Duration = Duration::from_secs(2);

/// A fixed number of workspaces, each made when it is first wanted.
pub struct Workspaces {
    idle: Mutex<Vec<Option<Box<dyn Any + Send>>>>,
    returned: Condvar,
    last_lent: Mutex<Instant>,
    /// How many are lent beyond the fixed number.
    extras: AtomicU64,
}

impl Workspaces {
    pub fn new(count: usize) -> Self {
        Self {
            idle: Mutex::new((0..count).map(|_| None).collect()),
            returned: Condvar::new(),
            last_lent: Mutex::new(Instant::now()),
            extras: AtomicU64::new(0),
        }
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

    /// For the attempt that counts its loans in `loans`, on a node that may have `most` bytes `resident`.
    pub(crate) fn for_attempt<'a>(
        &'a self,
        loans: &'a AtomicUsize,
        most: u64,
        resident: fn() -> u64,
    ) -> Borrower<'a> {
        Borrower { from: self, loans, most, resident }
    }
}

/// One attempt's access to the node's [`Workspaces`].
#[derive(Clone, Copy)]
pub struct Borrower<'a> {
    from: &'a Workspaces,
    loans: &'a AtomicUsize,
    most: u64,
    resident: fn() -> u64,
}

impl Borrower<'_> {
    /// Waits if all are in use. If long tasks of other attempts hold them all, it takes an extra one once the node `has_room`.
    fn borrow(&self, has_room: impl Fn() -> bool) -> Loan<'_> {
        let last_lent = || self.from.last_lent.lock().unwrap_or_else(PoisonError::into_inner);
        let mut idle = self.from.idle.lock().unwrap_or_else(PoisonError::into_inner);
        while idle.is_empty()
            && (self.loans.load(Relaxed) > 0 || last_lent().elapsed() < PATIENCE || !has_room())
        {
            idle =
                self.from.returned.wait_timeout(idle, PATIENCE / 4).unwrap_or_else(PoisonError::into_inner).0;
        }
        let is_extra = idle.is_empty();
        if is_extra {
            self.from.extras.fetch_add(1, Relaxed);
        } else {
            *last_lent() = Instant::now();
        }
        self.loans.fetch_add(1, Relaxed);
        Loan { to: *self, workspace: idle.pop().flatten(), is_extra }
    }

    /// Frees one, for `work` that allocates its own scratch memory in its place.
    pub fn lend_room<T>(&self, work: impl FnOnce() -> T) -> T {
        // No attempt has reserved such memory, and each user can come to twice a workspace: this one, the holder and any extras.
        let needed = || 2 * WORKSPACE_BYTES * (2 + self.from.extras.load(Relaxed));
        let mut loan = self.borrow(|| (self.resident)() + needed() <= self.most);
        loan.workspace = None;
        work()
    }

    /// Lends one, as its last user left it.
    pub fn lend<W: Any + Send + Default, T>(&self, work: impl FnOnce(&mut W) -> T) -> T {
        // Each attempt that regresses was admitted with the memory for one.
        let mut loan = self.borrow(|| true);
        let kept = loan.workspace.take().filter(|kept| kept.is::<W>());
        work(
            loan.workspace
                .insert(kept.unwrap_or_else(|| Box::new(W::default())))
                .downcast_mut()
                .expect("it is a `W`"),
        )
    }
}

/// Gives a workspace back even if its user panics.
struct Loan<'a> {
    to: Borrower<'a>,
    workspace: Option<Box<dyn Any + Send>>,
    /// It is beyond the fixed number, and is freed after use.
    is_extra: bool,
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let Borrower { from, loans, .. } = self.to;
        let mut idle = from.idle.lock().unwrap_or_else(PoisonError::into_inner);
        loans.fetch_sub(1, Relaxed);
        if self.is_extra {
            from.extras.fetch_sub(1, Relaxed);
            // Only a task of the same attempt can take its place.
            from.returned.notify_all();
        } else {
            idle.push(self.workspace.take());
            from.returned.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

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
        let loans = AtomicUsize::new(0);
        let workspaces = workspaces.for_attempt(&loans, u64::MAX, || 0);
        std::thread::scope(|scope| {
            let users: Vec<_> = (0..8).map(|_| scope.spawn(|| workspaces.lend(work))).collect();
            assert!(users.into_iter().all(|user| user.join().is_err()));
        });
        assert!(most.into_inner() <= 2);
    }

    #[test]
    fn beside_a_long_task_another_attempt_gets_one_extra_workspace_which_is_not_kept() {
        let (workspaces, loans) = (Workspaces::new(1), [0, 0].map(AtomicUsize::new));
        let [long, other] = loans.each_ref().map(|loans| workspaces.for_attempt(loans, u64::MAX, || 0));
        let work = |(): &mut ()| {
            std::thread::sleep(PATIENCE / 4);
            assert_eq!(loans[1].load(SeqCst), 1);
        };
        long.lend_room(|| {
            std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(|| other.lend(work))))
        });
        assert_eq!(workspaces.idle.lock().unwrap().len(), 1);
    }
}
