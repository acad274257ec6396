//! The moments of first-level cells that a node reads beyond its usual share. They give way when memory is short.
//!
//! A wide cell among sparse sites is near all the cells of a dense town, so its node expands it against each of those. It could
//! then come to hold the moments of the whole dataset. See `journal/bugs/towns-fill-a-node.md`.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock};

use problem::Cached;
use rustc_hash::FxHashMap;

use super::OfCell;

#[derive(Default)]
pub(crate) struct Outlying {
    cells: RwLock<FxHashMap<usize, Arc<OfCell>>>,
    /// Whether one was found to have changed when it was freed.
    was_damaged: AtomicBool,
}

/// The moments of a cell, for as long as they are read.
pub(crate) enum Borrowed<'a> {
    Kept(&'a OfCell),
    Outlying(Arc<OfCell>),
}

impl Deref for Borrowed<'_> {
    type Target = OfCell;

    #[inline(always)]
    fn deref(&self) -> &OfCell {
        match self {
            Self::Kept(it) => it,
            Self::Outlying(it) => it,
        }
    }
}

impl Outlying {
    /// No lock is held while they are made, since that may [evict](Self::evict).
    pub fn get_or_make(&self, cell: usize, make: impl FnOnce() -> OfCell) -> Arc<OfCell> {
        let known = self.cells.read().unwrap_or_else(PoisonError::into_inner).get(&cell).cloned();
        known.unwrap_or_else(|| {
            let made = Arc::new(make());
            self.cells.write().unwrap_or_else(PoisonError::into_inner).entry(cell).or_insert(made).clone()
        })
    }

    /// Frees all that nobody is reading, and returns how many. What was made from them counts only if each `is_sound` until then.
    pub fn evict(&self, is_sound: impl Fn(usize, &OfCell) -> bool) -> usize {
        let idle = |_: &usize, it: &mut Arc<OfCell>| Arc::strong_count(it) == 1;
        let mut cells = self.cells.write().unwrap_or_else(PoisonError::into_inner);
        let look =
            |(cell, it): &(usize, Arc<OfCell>)| _ = self.was_damaged.fetch_or(!is_sound(*cell, it), Relaxed);
        cells.extract_if(idle).inspect(look).count()
    }

    /// Whether all that it has had are sound.
    pub fn are_all(&self, is_sound: impl Fn(usize, &OfCell) -> bool) -> bool {
        let cells = self.cells.read().unwrap_or_else(PoisonError::into_inner);
        !self.was_damaged.load(Relaxed) && cells.iter().all(|(&cell, it)| is_sound(cell, it))
    }

    pub fn heap_bytes(&self) -> usize {
        let cells = self.cells.read().unwrap_or_else(PoisonError::into_inner);
        cells.len() * cells.values().next().map_or(0, |it| size_of::<OfCell>() + it.heap_bytes())
    }
}
