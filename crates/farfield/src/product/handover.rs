//! What one part leaves for others on its node: the table or the values of a pair, or the moments of a cluster.
//!
//! The others would make the very same bits. So a product does not depend on what was handed over.

use std::sync::{Arc, Mutex};

use covariance::Sample;
use rustc_hash::FxHashMap;
use tile::Doubles;

use super::expansion::Expansion;
use crate::tree::Id;

/// What of that depends on the vectors. No two products may share it.
#[derive(Default)]
pub struct Passing {
    /// For few vectors, what a block of entries gives to the second part's side.
    pub(super) values: Handover<(Doubles, Sample)>,
    pub(super) remade: Remade,
}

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

/// A cluster, and the first of the parts that read it from one package.
pub(super) type Key = (Id, u32);

/// Moments that a package lacks or has only packed, from their first reader to their last.
#[derive(Default)]
pub(super) struct Remade(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// Each with how many parts have read it. Some found no room.
    items: FxHashMap<Key, (u32, Option<Arc<Expansion>>)>,
    /// The bytes that further ones may take.
    room: usize,
}

impl Remade {
    /// Lets it hold this many bytes more.
    pub fn widen(&self, bytes: usize) {
        self.stock().room += bytes;
    }

    pub fn get(&self, key: Key) -> Option<Arc<Expansion>> {
        self.stock().items.get(&key)?.1.clone()
    }

    /// One of so many `readers` has these moments now.
    pub fn pass_on(&self, key: Key, readers: u32, moments: &Arc<Expansion>) {
        let (mut stock, bytes) = (self.stock(), |it: &Arc<Expansion>| size_of_val(&it.numbers[..]));
        let (before, old) = stock.items.remove(&key).unwrap_or_default();
        stock.room += old.as_ref().map_or(0, bytes);
        if before + 1 < readers {
            let kept = (bytes(moments) <= stock.room).then(|| moments.clone());
            stock.room -= kept.as_ref().map_or(0, bytes);
            stock.items.insert(key, (before + 1, kept));
        }
    }

    fn stock(&self) -> std::sync::MutexGuard<'_, Stock> {
        self.0.lock().expect("nothing panics while it is locked")
    }
}
