//! What a node knows about the tiles that its own depend on.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::Graph;

pub(super) struct Catalog<G: Graph> {
    finished: FxHashMap<G::Tile, G::Summary>,
    awaited: FxHashMap<G::Tile, Awaited<G::Tile>>,
}

/// An input that is not known to be finished.
struct Awaited<T> {
    /// Whether a critical task reads it.
    is_critical: bool,
    /// The open tiles whose planning has stopped at it.
    readers: Vec<T>,
}

impl<G: Graph> Default for Catalog<G> {
    fn default() -> Self {
        Self { finished: FxHashMap::default(), awaited: FxHashMap::default() }
    }
}

impl<G: Graph> Catalog<G> {
    pub fn get(&self, tile: G::Tile) -> Option<&G::Summary> {
        self.finished.get(&tile)
    }

    pub fn finished(&self) -> impl Iterator<Item = G::Tile> {
        self.finished.keys().copied()
    }

    pub fn awaited(&self) -> impl Iterator<Item = G::Tile> {
        self.awaited.keys().copied()
    }

    pub fn is_awaited(&self, tile: G::Tile) -> bool {
        self.awaited.contains_key(&tile)
    }

    /// Notes that a tile will be needed. True if that, or its being critical, is news.
    pub fn expect(&mut self, tile: G::Tile, is_critical: bool) -> bool {
        if self.finished.contains_key(&tile) {
            return false;
        }
        match self.awaited.entry(tile) {
            Entry::Vacant(entry) => {
                entry.insert(Awaited { is_critical, readers: Vec::new() });
                true
            }
            Entry::Occupied(entry) => {
                is_critical && !std::mem::replace(&mut entry.into_mut().is_critical, true)
            }
        }
    }

    pub fn wait(&mut self, input: G::Tile, reader: G::Tile) {
        if self.finished.contains_key(&input) {
            return;
        }
        let unwatched = Awaited { is_critical: false, readers: Vec::new() };
        let readers = &mut self.awaited.entry(input).or_insert(unwatched).readers;
        if !readers.contains(&reader) {
            readers.push(reader);
        }
    }

    /// Returns the tiles that were waiting, or nothing if the tile was known to be finished.
    pub fn record(&mut self, tile: G::Tile, summary: G::Summary) -> Option<Vec<G::Tile>> {
        let Entry::Vacant(entry) = self.finished.entry(tile) else { return None };
        entry.insert(summary);
        Some(self.awaited.remove(&tile).map(|awaited| awaited.readers).unwrap_or_default())
    }

    /// Replaces a finished tile's summary by its `remnant`, if it has one.
    pub fn reduce(&mut self, tile: G::Tile, remnant: impl FnOnce(&G::Summary) -> Option<G::Summary>) {
        let remnant = self.get(tile).and_then(remnant);
        self.finished.extend(remnant.map(|remnant| (tile, remnant)));
    }

    pub fn forget(&mut self, is_lost: impl Fn(G::Tile) -> bool) {
        self.finished.retain(|&tile, _| !is_lost(tile));
        self.awaited.retain(|&tile, _| !is_lost(tile));
    }
}
