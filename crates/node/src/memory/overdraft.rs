//! Holding work on a dataset to the node's memory, however wrong its forecast was. See `journal/bugs/outgrown-forecasts.md`.
//!
//! The allocator counts what the work's threads hold. What exceeds its reservation is entered in the account, so that caches
//! make way and nothing new starts there. It is stopped a little below the ceiling, before any evaluation would be.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use api::{Code, Error};
use tile::watch::{self, Watch};

use super::account::Reservation;
use super::resident::resident_bytes;

thread_local! {
    /// What this thread has allocated, less what it has freed, since that was last added up.
    static ALLOCATED: Cell<i64> = const { Cell::new(0) };
}

/// For the allocator.
#[inline]
pub fn note_allocated(bytes: i64) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add(bytes));
}

struct Overdraft {
    reserved: u64,
    held: AtomicI64,
    excess: Reservation,
}

impl Overdraft {
    /// What other threads free of it is not seen, but it cannot be more than the process has.
    fn held(&self) -> u64 {
        let more = ALLOCATED.take();
        ((self.held.fetch_add(more, Relaxed) + more).max(0) as u64).min(resident_bytes())
    }
}

impl Watch for Overdraft {
    fn allows(&self, bytes: u64) -> bool {
        let (held, account) = (self.held() + bytes, self.excess.account());
        let (budget, excess) = (account.budget, held.saturating_sub(self.reserved));
        self.excess.seize(excess.min(account.capacity.saturating_sub(self.reserved)));
        let most = match excess {
            1.. => budget.ceiling() - budget.memory / 64,
            // It may be the allocator's waste that fills the node.
            0 if 2 * self.reserved > account.reserved_bytes().max(2 * budget.small_lane) => {
                budget.ceiling().midpoint(budget.memory)
            }
            0 => return true,
        };
        held <= budget.small_lane / 2 || account.gets_below(most.saturating_sub(bytes))
    }

    fn leave(&self) {
        self.held();
    }
}

impl Reservation {
    /// Whether any work that was [held to it](Self::hold_to) has been stopped.
    pub fn was_outgrown(&self) -> bool {
        self.outgrown.load(Relaxed)
    }

    /// Runs the `work` that this is for, which a refusal calls `what`. It fails if the node cannot hold it after all.
    pub fn hold_to<T>(&self, what: &str, work: impl FnOnce() -> T) -> Result<T, Error> {
        let overdraft = Overdraft { reserved: self.bytes(), held: 0.into(), excess: self.supplement() };
        ALLOCATED.set(0);
        watch::unless_outgrown(|| watch::under(Some(Arc::new(overdraft)), work)).ok_or_else(|| {
            self.outgrown.store(true, Relaxed);
            let (account, reserved) = (self.account(), self.bytes().div_ceil(1 << 20));
            let (code, remedy) = match account.reserved_bytes() > self.bytes() + account.budget.small_lane {
                true => (Code::Unavailable, "other work has the rest; try again when the cluster is less busy"),
                false => (Code::TooLarge, "it has no more; use larger nodes, or fewer sites or covariates"),
            };
            let memory = account.budget.memory >> 20;
            Error::new(code, format!("{what} outgrew the {reserved} MiB that a node of {memory} MiB had set aside for it, and {remedy}"))
        })
    }
}
