//! A run's spares for which the node has no memory, in one temporary file. Every call here blocks.

use std::collections::HashMap;

use likelihood::graph::Tile;

use crate::datasets::Draft;

pub struct Cellar {
    file: Draft,
    /// Each tile's offset, length and hash.
    places: HashMap<Tile, (u64, usize, blake3::Hash)>,
    /// A draft keeps in memory what its disk has refused, so it is offered nothing more.
    is_full: bool,
}

impl Cellar {
    pub fn new(file: Draft) -> Self {
        Self { file: file.dispensable(), places: HashMap::new(), is_full: false }
    }

    /// Returns whether the disk has taken them. Spares leave as much room as they take, for the ledger and for other programs.
    pub fn put(&mut self, tile: Tile, bytes: &[u8]) -> bool {
        if !self.is_full && !self.places.contains_key(&tile) {
            self.places.insert(tile, (self.file.content().size(), bytes.len(), blake3::hash(bytes)));
            let needed = self.file.content().size() + 2 * bytes.len() as u64;
            self.is_full = !self.file.has_room_for(needed) || self.file.append(bytes).is_err();
        }
        !self.is_full
    }

    /// Nothing if the disk has changed them, or another file has needed their room.
    pub fn get(&self, tile: Tile) -> Option<Vec<u8>> {
        let &(offset, length, hash) = self.places.get(&tile)?;
        self.file.content().chunk(offset, length).ok().filter(|bytes| blake3::hash(bytes) == hash)
    }
}
