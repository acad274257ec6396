//! The memory that regressions are done in. A node keeps it, as fresh pages cost as much as the arithmetic in them.

use std::sync::{Condvar, Mutex, PoisonError};

use tile::{Bordered, QUADS_IN_PANEL, Quads};

use super::regression::MOST_PREDICTORS;

/// What one worker regresses in.
pub(crate) struct Workspace {
    pub(super) quads: Quads,
    pub(super) bordered: Bordered,
}

impl Workspace {
    /// What a patch's covariances may take before they are dropped and made again.
    pub(super) const MOST_QUAD_BYTES: usize = 96 << 20;
    /// With the factor, the tables, and the covariances of one more block.
    pub const MOST_BYTES: u64 = 160 << 20;
}

/// A fixed number of workspaces, each made when it is first wanted.
pub(crate) struct Workspaces {
    idle: Mutex<Vec<Option<Workspace>>>,
    returned: Condvar,
}

impl Workspaces {
    pub fn new(count: usize) -> Self {
        Self { idle: Mutex::new((0..count).map(|_| None).collect()), returned: Condvar::new() }
    }

    /// Waits if all are in use. Their users wait for nothing, so one soon comes back.
    pub fn lend<T>(&self, work: impl FnOnce(&mut Workspace) -> T) -> T {
        let idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let idle = self.returned.wait_while(idle, |idle| idle.is_empty());
        let mut loan = Loan(self, idle.unwrap_or_else(PoisonError::into_inner).pop().flatten());
        work(loan.1.get_or_insert_with(|| Workspace {
            quads: Quads::default(),
            bordered: Bordered::new(MOST_PREDICTORS / QUADS_IN_PANEL),
        }))
    }
}

/// Gives a workspace back even if its user panics.
struct Loan<'a>(&'a Workspaces, Option<Workspace>);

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
        let work = |_: &mut Workspace| {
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
