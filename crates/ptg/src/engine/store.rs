//! A node's own finished tiles, and who has asked for them.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Tile;
use crate::protocol::OrderOf;
use crate::{Kernel, Node, Read};

pub(super) struct Store<K: Kernel> {
    /// Kept to the end of the run: they are all that a lost node's tiles can be rebuilt from.
    tiles: FxHashMap<Tile<K>, K::Data>,
    /// For each unfinished tile, who watches it and whether they await an offer.
    watchers: FxHashMap<Tile<K>, BTreeMap<Node, bool>>,
    /// Who pulled each copy, in order: a tree in heap order, with the owner as its root.
    trees: FxHashMap<Read<K::Graph>, Vec<u32>>,
}

impl<K: Kernel> Default for Store<K> {
    fn default() -> Self {
        Self { tiles: FxHashMap::default(), watchers: FxHashMap::default(), trees: FxHashMap::default() }
    }
}

impl<K: Kernel> Store<K> {
    /// The whole tile, whatever form is asked for.
    pub fn get(&self, (tile, _): Read<K::Graph>) -> Option<&K::Data> {
        self.tiles.get(&tile)
    }

    pub fn add_watcher(&mut self, tile: Tile<K>, node: Node, awaits: bool) {
        *self.watchers.entry(tile).or_default().entry(node).or_default() |= awaits;
    }

    /// Keeps a tile and returns who is to be told.
    pub fn finish(&mut self, tile: Tile<K>, data: Option<K::Data>) -> BTreeMap<Node, bool> {
        self.tiles.extend(data.map(|data| (tile, data)));
        self.watchers.remove(&tile).unwrap_or_default()
    }

    /// Hangs a reader on the copy's tree and returns its parent, unless that is the owner.
    ///
    /// The tree grows from the pulls themselves, so a relay is always a node that wants the same copy and
    /// has room for it. A second pull by one node means that copies are being dropped, and starts a new tree.
    pub fn relay_for(&mut self, order: OrderOf<K::Graph>, fan_out: usize) -> Option<Node> {
        let reader = u32::try_from(order.reader).ok().filter(|_| self.tiles.contains_key(&order.tile))?;
        let tree = self.trees.entry((order.tile, order.form)).or_default();
        if tree.contains(&reader) {
            tree.clear();
        }
        let parent = (tree.len() / fan_out).checked_sub(1).map(|place| tree[place] as Node);
        tree.push(reader);
        parent
    }
}
