//! Values for the cells or the blocks of every level, each made when a node first reads it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use problem::Cached;

/// A value may be made from values of lower levels. So threads that wait for each other's values cannot form a circle.
pub(super) struct Lazy<T> {
    levels: Vec<Vec<OnceLock<Arc<T>>>>,
    bytes: AtomicUsize,
}

impl<T: Cached> Lazy<T> {
    /// With room for this many values at each level.
    pub fn new(counts: impl Iterator<Item = usize>) -> Self {
        let levels: Vec<Vec<_>> = counts.map(|count| (0..count).map(|_| OnceLock::new()).collect()).collect();
        Self { bytes: levels.iter().map(|level| size_of_val(&level[..])).sum::<usize>().into(), levels }
    }

    pub fn get(&self, level: usize, index: usize) -> Option<&T> {
        self.levels[level][index].get().map(|value| &**value)
    }

    #[inline]
    pub fn get_or_make(&self, level: usize, index: usize, make: impl FnOnce() -> T) -> &T {
        self.levels[level][index].get_or_init(|| {
            let made = make();
            self.bytes.fetch_add(size_of::<T>() + made.heap_bytes(), Relaxed);
            Arc::new(made)
        })
    }

    /// Each value that has been made, with its level and its index.
    pub fn held(&self) -> impl Iterator<Item = (usize, usize, &T)> {
        self.levels.iter().enumerate().flat_map(|(level, values)| {
            values.iter().enumerate().filter_map(move |(index, value)| Some((level, index, &**value.get()?)))
        })
    }

    /// Keeps a value, unless it has that one already.
    pub fn offer(&self, level: usize, index: usize, value: T) {
        self.get_or_make(level, index, || value);
    }

    /// Shares those of another's values that `are_same` here, by their level and index.
    pub fn inherit(&self, other: &Self, are_same: impl Fn(usize, usize) -> bool) {
        for (level, (own, others)) in self.levels.iter().zip(&other.levels).enumerate() {
            for (index, (own, other)) in own.iter().zip(others).enumerate() {
                if let Some(value) = other.get().filter(|_| are_same(level, index)) {
                    self.bytes.fetch_add(size_of::<T>() + value.heap_bytes(), Relaxed);
                    _ = own.set(value.clone());
                }
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }
}
