//! What the first part of a pair leaves for the second, if both are on one node.
//!
//! The second would make the very same bits. So a product does not depend on what was handed over.

use std::sync::Mutex;

use rustc_hash::FxHashMap;

use crate::tree::Id;

/// By the clusters of a pair.
pub(super) struct Handover<T>(Mutex<Waiting<T>>);

struct Waiting<T> {
    /// Each with the part that left it, and its bytes. One that found no room still tells the other to leave nothing.
    items: FxHashMap<[Id; 2], (usize, Option<T>, usize)>,
    /// The bytes that further ones may take.
    room: usize,
}

impl<T> Default for Handover<T> {
    fn default() -> Self {
        Self(Mutex::new(Waiting { items: FxHashMap::default(), room: 0 }))
    }
}

impl<T> Handover<T> {
    /// Lets it hold this many bytes more.
    pub fn widen(&self, bytes: usize) {
        self.waiting().room += bytes;
    }

    /// What the other part of a pair has left for this `part`. Otherwise nothing, and `make` gives what to leave for that one, with its
    /// bytes. If both were at work at once, neither item is kept.
    pub fn take_or_leave(&self, pair: [Id; 2], part: usize, make: impl FnOnce() -> (T, usize)) -> Option<T> {
        let left = self.waiting().remove(pair).filter(|(maker, _)| *maker != part);
        if let Some((_, Some(item))) = left {
            return Some(item);
        }
        let ((item, bytes), mut waiting) = (make(), self.waiting());
        if left.is_none() && waiting.remove(pair).is_none() {
            let (item, bytes) = if bytes <= waiting.room { (Some(item), bytes) } else { (None, 0) };
            waiting.room -= bytes;
            waiting.items.insert(pair, (part, item, bytes));
        }
        None
    }

    fn waiting(&self) -> std::sync::MutexGuard<'_, Waiting<T>> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}

impl<T> Waiting<T> {
    fn remove(&mut self, pair: [Id; 2]) -> Option<(usize, Option<T>)> {
        let (maker, item, bytes) = self.items.remove(&pair)?;
        self.room += bytes;
        Some((maker, item))
    }
}
