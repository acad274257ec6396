//! Keeps a factor that turns out denser than expected from taking down its node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A node's memory for the factors of all its evaluations.
#[derive(Debug)]
pub struct Pool {
    capacity: u64,
    used: AtomicU64,
}

impl Pool {
    /// A pool of `capacity` bytes.
    pub fn new(capacity: u64) -> Arc<Self> {
        Arc::new(Self { capacity, used: AtomicU64::new(0) })
    }
}

/// One attempt's use of a pool. It may take more than it was admitted with for as long as the pool lasts.
#[derive(Debug)]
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
