//! Keeps a factor that turns out denser than expected from taking down its node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::multiscale::{Workspace, Workspaces};

/// A node admits at most this many attempts, so when it is full one of them has at least such a share.
const MOST_ATTEMPTS: u64 = 16;

/// Where the system would soon kill the process. The forecasts and the pool know nothing of the allocator's waste
/// or of the rest of the node, and every node of a gang would be killed at the same moment.
#[derive(Clone, Copy, Debug)]
pub struct Ceiling {
    /// The most that may be resident.
    pub bytes: u64,
    /// Measures what is.
    pub resident: fn() -> u64,
}

impl Ceiling {
    /// For a process that is not watched.
    pub const NONE: Self = Self { bytes: u64::MAX, resident: || 0 };
}

/// A node's memory for the factors of all its evaluations, and for the workspaces that they share.
pub struct Pool {
    capacity: u64,
    used: AtomicU64,
    workspaces: Workspaces,
    ceiling: Ceiling,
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
        })
    }

    /// What such a node may admit evaluations to. The first workspace is in their forecasts; the rest are set aside.
    pub fn capacity(memory: u64, threads: usize) -> u64 {
        memory - further_workspaces(memory, threads) * Workspace::MOST_BYTES
    }
}

/// One for each thread after the first, unless that would take more than a third of the memory.
fn further_workspaces(memory: u64, threads: usize) -> u64 {
    (memory / 3 / Workspace::MOST_BYTES).min(threads.saturating_sub(1) as u64)
}

/// One attempt's use of a pool. It may take more than it was admitted with for as long as the pool lasts.
pub struct Allowance {
    pool: Arc<Pool>,
    admitted: u64,
    /// The most that may be resident, if this attempt is large enough to be blamed.
    ceiling: Option<u64>,
    used: AtomicU64,
}

impl Allowance {
    /// For an attempt that was promised `admitted` bytes on this node.
    pub fn new(pool: Arc<Pool>, admitted: u64) -> Self {
        // What its predecessors freed may still be resident. Using that again does no harm.
        let ceiling = (admitted >= pool.capacity / MOST_ATTEMPTS)
            .then(|| pool.ceiling.bytes.max((pool.ceiling.resident)() + pool.ceiling.bytes / 100));
        Self { pool, admitted, ceiling, used: AtomicU64::new(0) }
    }

    pub(crate) fn workspaces(&self) -> &Workspaces {
        &self.pool.workspaces
    }

    /// False if the attempt has gone too far and must stop.
    pub(crate) fn take(&self, bytes: u64) -> bool {
        let mine = self.used.fetch_add(bytes, Relaxed) + bytes;
        let all = self.pool.used.fetch_add(bytes, Relaxed) + bytes;
        (mine <= self.admitted || all <= self.pool.capacity) && !self.is_at_ceiling()
    }

    pub(crate) fn is_at_ceiling(&self) -> bool {
        self.ceiling.is_some_and(|ceiling| (self.pool.ceiling.resident)() > ceiling)
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.used.fetch_sub(*self.used.get_mut(), Relaxed);
    }
}
