//! Keeps a factor that turns out denser than expected from taking down its node.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use super::failure::Failure;
use super::workspaces::{WORKSPACE_BYTES, Workspaces};

/// Where the system would soon kill the process. The forecasts and the pool know nothing of the allocator's waste
/// or of the rest of the node, and every node of a gang would be killed at the same moment.
#[derive(Clone, Copy, Debug)]
pub struct Ceiling {
    /// The most that may be resident.
    pub bytes: u64,
    /// Measures what is.
    pub resident: fn() -> u64,
    /// Makes the allocator return the pages that it keeps for later.
    pub release: fn(),
    /// An attempt that was admitted with less than this is too small to blame, and is let finish.
    pub least_blamed: u64,
}

impl Ceiling {
    /// For a process that is not watched.
    pub const NONE: Self = Self { bytes: u64::MAX, resident: || 0, release: || (), least_blamed: u64::MAX };
}

/// A node's memory for the factors of all its evaluations, and for the workspaces that they share.
pub struct Pool {
    capacity: u64,
    used: AtomicU64,
    workspaces: Workspaces,
    ceiling: Ceiling,
    releasing: Mutex<()>,
}

impl Pool {
    /// For a node with this much `memory`.
    pub fn new(memory: u64, threads: usize, ceiling: Ceiling) -> Arc<Self> {
        let workspaces = Workspaces::new(1 + further_workspaces(memory, threads) as usize);
        Arc::new(Self {
            capacity: Self::capacity(memory, threads),
            used: AtomicU64::new(0),
            workspaces,
            ceiling,
            releasing: Mutex::new(()),
        })
    }

    /// What such a node may admit evaluations to. The first workspace is in their forecasts; the rest are set aside.
    pub fn capacity(memory: u64, threads: usize) -> u64 {
        memory - further_workspaces(memory, threads) * WORKSPACE_BYTES
    }

    /// The most that it keeps between tasks, beyond the workspaces that are set aside.
    pub fn kept_bytes(&self) -> u64 {
        if self.workspaces.are_all_kept() { WORKSPACE_BYTES } else { 0 }
    }

    /// Frees that. The next task that needs it makes it again.
    pub fn free_kept(&self) {
        self.workspaces.free_one();
    }

    /// Freed pages are dear to get back, so they are released only when nothing else would help.
    fn is_at_ceiling(&self) -> bool {
        let is_over = || (self.ceiling.resident)() > self.ceiling.bytes;
        is_over() && {
            // The allocator ignores a second caller, who would then measure too soon.
            let _turn = self.releasing.lock();
            (self.ceiling.release)();
            is_over()
        }
    }
}

/// One for each thread after the first, unless that would take more than a third of the memory.
fn further_workspaces(memory: u64, threads: usize) -> u64 {
    (memory / 3 / WORKSPACE_BYTES).min(threads.saturating_sub(1) as u64)
}

/// One attempt's use of a pool. It may take more than it was admitted with for as long as the pool lasts.
pub struct Allowance {
    pool: Arc<Pool>,
    admitted: u64,
    used: AtomicU64,
    stopped: OnceLock<Failure>,
}

impl Allowance {
    /// For an attempt that was promised `admitted` bytes on this node.
    pub fn new(pool: Arc<Pool>, admitted: u64) -> Self {
        Self { pool, admitted, used: AtomicU64::new(0), stopped: OnceLock::new() }
    }

    pub(crate) fn workspaces(&self) -> &Workspaces {
        &self.pool.workspaces
    }

    /// Fails if the attempt has gone too far and must stop.
    pub(crate) fn take(&self, bytes: u64) -> Result<(), Failure> {
        let mine = self.used.fetch_add(bytes, Relaxed) + bytes;
        let all = self.pool.used.fetch_add(bytes, Relaxed) + bytes;
        if mine > self.admitted && all > self.pool.capacity {
            return Err(*self.stopped.get_or_init(|| Failure::Memory));
        }
        Ok(())
    }

    pub(crate) fn is_short(&self) -> bool {
        self.stopped.get().is_some() || (self.pool.ceiling.resident)() > self.pool.ceiling.bytes
    }

    /// Fails if the node is at its ceiling, and ever after the attempt was first stopped: its other tasks would
    /// only take more.
    pub(crate) fn check(&self) -> Result<(), Failure> {
        let is_watched = self.stopped.get().is_none() && self.admitted >= self.pool.ceiling.least_blamed;
        if is_watched && self.pool.is_at_ceiling() {
            let others_hold_more = 2 * self.used.load(Relaxed) < self.pool.used.load(Relaxed);
            _ = self.stopped.set(if others_hold_more { Failure::Squeezed } else { Failure::Memory });
        }
        self.stopped.get().map_or(Ok(()), |&failure| Err(failure))
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.used.fetch_sub(*self.used.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_attempt_is_blamed_and_all_stay_stopped() {
        static RESIDENT: AtomicU64 = AtomicU64::new(2);
        let ceiling =
            Ceiling { bytes: 1, resident: || RESIDENT.load(Relaxed), release: || (), least_blamed: 0 };
        let pool = Pool::new(100, 1, ceiling);
        let [small, large] = [10, 20].map(|bytes| {
            let allowance = Allowance::new(pool.clone(), bytes);
            assert_eq!(allowance.take(bytes), Ok(()));
            allowance
        });
        for _ in 0..2 {
            assert_eq!([small.check(), large.check()], [Err(Failure::Squeezed), Err(Failure::Memory)]);
            RESIDENT.store(0, Relaxed);
        }
    }
}
