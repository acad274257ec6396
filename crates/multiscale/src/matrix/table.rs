//! What a node keeps for pairs of cells during an attempt.

use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use geometry::Paged;
use graph::{note_freed, note_kept};
use rustc_hash::FxHashMap;
use serde::{Serialize, Serializer};

/// Rows are made this many at a time, since a node uses few of them.
const ROWS_A_PAGE: usize = 256;

/// A value for each of some pairs of cells of one level. When it is full it takes no more.
pub(super) struct Table<T> {
    rows: Paged<Row<T>>,
    room: AtomicUsize,
}

/// It changes, so the seal of its page does not cover it.
struct Row<T>(Mutex<FxHashMap<u32, T>>);

impl<T> Serialize for Row<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_unit()
    }
}

impl<T> Table<T> {
    /// What a value takes in a row, which is about two thirds full.
    const BYTES: usize = size_of::<(u32, T)>() * 3 / 2;

    pub fn new(cells: usize, room: usize) -> Self {
        Self {
            rows: Paged::lazy(cells, ROWS_A_PAGE, |rows| rows.map(|_| Row(Mutex::default())).collect()),
            room: room.into(),
        }
    }

    /// Looks at a pair's value, if it has one.
    pub fn with<R>(&self, [a, b]: [usize; 2], look: impl FnOnce(&mut T) -> R) -> Option<R> {
        self.row(a).get_mut(&(b as u32)).map(look)
    }

    /// Adds a value, or `merges` it into the one that is there. Returns whether the table has the pair.
    pub fn add(&self, [a, b]: [usize; 2], value: T, merge: impl FnOnce(&mut T, T)) -> bool {
        note_kept(Self::BYTES);
        match self.row(a).entry(b as u32) {
            Entry::Occupied(mut old) => {
                note_freed(Self::BYTES);
                merge(old.get_mut(), value);
            }
            Entry::Vacant(_)
                if self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(1)).is_err() =>
            {
                note_freed(Self::BYTES);
                return false;
            }
            Entry::Vacant(place) => _ = place.insert(value),
        }
        true
    }

    /// Gives back its memory.
    pub fn clear(&self) {
        for row in self.rows.held().flatten() {
            let pairs = std::mem::take(&mut *row.0.lock().unwrap_or_else(PoisonError::into_inner));
            self.room.fetch_add(pairs.len(), Relaxed);
            note_freed(pairs.len() * Self::BYTES);
        }
    }

    fn row(&self, a: usize) -> MutexGuard<'_, FxHashMap<u32, T>> {
        self.rows[a].0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
