//! Keeps a factor that turns out denser than expected from taking down its node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::multiscale::{Workspace, Workspaces};

/// A node's memory for the factors of all its evaluations, and for the workspaces that they share.
pub struct Pool {
    capacity: u64,
    used: AtomicU64,
    workspaces: Workspaces,
}

impl Pool {
    /// For a node with this much `memory`.
    pub fn new(memory: u64, threads: usize) -> Arc<Self> {
        let workspaces = Workspaces::new(1 + further_workspaces(memory, threads) as usize);
        Arc::new(Self { capacity: Self::capacity(memory, threads), used: AtomicU64::new(0), workspaces })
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
    used: AtomicU64,
}

impl Allowance {
    /// For an attempt that was promised `admitted` bytes on this node.
    pub fn new(pool: Arc<Pool>, admitted: u64) -> Self {
        Self { pool, admitted, used: AtomicU64::new(0) }
    }

    pub(crate) fn workspaces(&self) -> &Workspaces {
        &self.pool.workspaces
    }

    /// False if the attempt has gone too far and must stop.
    pub(crate) fn take(&self, bytes: u64) -> bool {
        let mine = self.used.fetch_add(bytes, Relaxed) + bytes;
        let all = self.pool.used.fetch_add(bytes, Relaxed) + bytes;
        mine <= self.admitted || all <= self.pool.capacity
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.pool.used.fetch_sub(*self.used.get_mut(), Relaxed);
    }
}
