//! What a node knows about the tiles that its own depend on.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::Graph;

pub(super) struct Catalog<G: Graph> {
    finished: FxHashMap<G::Tile, G::Summary>,
    /// Unfinished inputs, each with the open tiles whose planning has stopped at it.
    awaited: FxHashMap<G::Tile, Vec<G::Tile>>,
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

    pub fn awaited(&self) -> impl Iterator<Item = G::Tile> {
        self.awaited.keys().copied()
    }

    /// Notes that a tile will be needed. True if that is news.
    pub fn expect(&mut self, tile: G::Tile) -> bool {
        if self.finished.contains_key(&tile) {
            return false;
        }
        let Entry::Vacant(entry) = self.awaited.entry(tile) else { return false };
        entry.insert(Vec::new());
        true
    }

    pub fn wait(&mut self, input: G::Tile, reader: G::Tile) {
        let readers = self.awaited.entry(input).or_default();
        if !readers.contains(&reader) {
            readers.push(reader);
        }
    }

    /// Returns the tiles that were waiting, or nothing if the tile was known to be finished.
    pub fn record(&mut self, tile: G::Tile, summary: G::Summary) -> Option<Vec<G::Tile>> {
        let Entry::Vacant(entry) = self.finished.entry(tile) else { return None };
        entry.insert(summary);
        Some(self.awaited.remove(&tile).unwrap_or_default())
    }

    pub fn forget(&mut self, is_lost: impl Fn(G::Tile) -> bool) {
        self.finished.retain(|&tile, _| !is_lost(tile));
        self.awaited.retain(|&tile, _| !is_lost(tile));
    }
}
