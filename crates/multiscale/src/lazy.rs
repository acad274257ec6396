//! Values for the cells or the blocks of every level, each made when a node first reads it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use problem::Cached;

/// Slots are made this many at a time, so a node has them only round its own cells.
const PAGE: usize = 256;

type Page<T> = Box<[OnceLock<Arc<T>>; PAGE]>;

/// A value may be made from values of lower levels. So threads that wait for each other's values cannot form a circle.
pub(super) struct Lazy<T> {
    levels: Vec<Vec<OnceLock<Page<T>>>>,
    bytes: AtomicUsize,
    /// How many values each level has.
    counts: Vec<AtomicUsize>,
}

impl<T: Cached> Lazy<T> {
    /// With room for this many values at each level.
    pub fn new(counts: impl Iterator<Item = usize>) -> Self {
        let pages = |count: usize| Vec::from_iter((0..count.div_ceil(PAGE)).map(|_| OnceLock::new()));
        let levels = Vec::from_iter(counts.map(pages));
        let bytes = levels.iter().map(|level| size_of_val(&level[..])).sum::<usize>().into();
        Self { bytes, counts: levels.iter().map(|_| 0.into()).collect(), levels }
    }

    /// How many values of a level have been made.
    pub fn count(&self, level: usize) -> usize {
        self.counts[level].load(Relaxed)
    }

    #[inline]
    pub fn get(&self, level: usize, index: usize) -> Option<&T> {
        self.levels[level][index / PAGE].get()?[index % PAGE].get().map(|value| &**value)
    }

    #[inline]
    pub fn get_or_make(&self, level: usize, index: usize, make: impl FnOnce() -> T) -> &T {
        self.get(level, index).unwrap_or_else(|| self.fill(level, index, || Arc::new(make())))
    }

    #[cold]
    fn fill(&self, level: usize, index: usize, make: impl FnOnce() -> Arc<T>) -> &T {
        let page = self.levels[level][index / PAGE].get_or_init(|| {
            self.bytes.fetch_add(PAGE * size_of::<OnceLock<Arc<T>>>(), Relaxed);
            Box::new([const { OnceLock::new() }; PAGE])
        });
        page[index % PAGE].get_or_init(|| {
            let made = make();
            self.bytes.fetch_add(size_of::<T>() + made.heap_bytes(), Relaxed);
            self.counts[level].fetch_add(1, Relaxed);
            made
        })
    }

    /// Each value that has been made, with its level and its index.
    pub fn held(&self) -> impl Iterator<Item = (usize, usize, &T)> {
        self.shared().map(|(level, index, value)| (level, index, &**value))
    }

    fn shared(&self) -> impl Iterator<Item = (usize, usize, &Arc<T>)> {
        self.levels.iter().enumerate().flat_map(|(level, pages)| {
            let pages =
                pages.iter().enumerate().filter_map(|(nth, page)| Some((nth * PAGE..).zip(&**page.get()?)));
            pages.flatten().filter_map(move |(index, value)| Some((level, index, value.get()?)))
        })
    }

    /// Keeps a value, unless it has that one already.
    pub fn offer(&self, level: usize, index: usize, value: T) {
        self.get_or_make(level, index, || value);
    }

    /// Shares those of another's values that `are_same` here, by their level and index.
    pub fn inherit(&self, other: &Self, are_same: impl Fn(usize, usize) -> bool) {
        for (level, index, value) in other.shared().filter(|&(level, index, _)| are_same(level, index)) {
            self.fill(level, index, || value.clone());
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }
}
