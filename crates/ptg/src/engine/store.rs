//! A node's own finished tiles, and who has asked for them.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::Tile;
use crate::protocol::OrderOf;
use crate::{Kernel, Node, Read};

pub(super) struct Store<K: Kernel> {
    /// Those that other nodes may read are kept to the end of the run: a lost node's tiles are rebuilt from them.
    tiles: FxHashMap<Tile<K>, K::Data>,
    /// The [private](crate::Graph::is_private) ones, by the rank of their last reader.
    expiring: BTreeSet<(u64, Tile<K>)>,
    /// For each unfinished tile, who watches it and whether they await an offer.
    watchers: FxHashMap<Tile<K>, BTreeMap<Node, bool>>,
    /// Who pulled each copy, in order: a tree in heap order, with the owner as its root.
    trees: FxHashMap<Read<K::Graph>, Vec<u32>>,
}

impl<K: Kernel> Default for Store<K> {
    fn default() -> Self {
        let (tiles, expiring, watchers, trees) = Default::default();
        Self { tiles, expiring, watchers, trees }
    }
}

impl<K: Kernel> Store<K> {
    /// The whole tile, whatever form is asked for.
    pub fn get(&self, (tile, _): &Read<K::Graph>) -> Option<&K::Data> {
        self.tiles.get(tile)
    }

    pub fn add_watcher(&mut self, tile: Tile<K>, node: Node, awaits: bool) {
        *self.watchers.entry(tile).or_default().entry(node).or_default() |= awaits;
    }

    /// Keeps a tile and returns who is to be told.
    pub fn finish(&mut self, tile: Tile<K>, data: Option<K::Data>) -> BTreeMap<Node, bool> {
        self.tiles.extend(data.map(|data| (tile, data)));
        self.watchers.remove(&tile).unwrap_or_default()
    }

    /// Has a tile's data freed once every tile up to the rank of its `last_reader` is finished.
    pub fn free_after(&mut self, tile: Tile<K>, last_reader: u64) {
        self.expiring.insert((last_reader, tile));
    }

    /// Frees the private tiles whose last reader ranks before `frontier`.
    pub fn expire(&mut self, frontier: u64) {
        while let Some(&(_, tile)) = self.expiring.first().filter(|(last_reader, _)| *last_reader < frontier)
        {
            self.expiring.pop_first();
            self.tiles.remove(&tile);
        }
    }

    /// Hangs a reader on the copy's tree and returns its parent, unless that is the owner.
    ///
    /// The tree grows from the pulls themselves, so a relay is always a node that wants the same copy and
    /// has room for it. A second pull by one node means that copies are being dropped, and starts a new tree.
    pub fn relay_for(&mut self, order: &OrderOf<K::Graph>, fan_out: usize) -> Option<Node> {
        let reader = u32::try_from(order.reader).ok().filter(|_| self.tiles.contains_key(&order.tile))?;
        let tree = self.trees.entry(order.read()).or_default();
        if tree.contains(&reader) {
            tree.clear();
        }
        let parent = (tree.len() / fan_out).checked_sub(1).map(|place| tree[place] as Node);
        tree.push(reader);
        parent
    }
}
