//! A simulated node that has no memory for spares.

use std::cell::RefCell;

use rustc_hash::FxHashMap;

use super::Tile;
use crate::{Cellar, Engine, Kernel, Room};

/// One tile in this many cannot be read back.
const SPOILT: usize = 64;

struct Damp<K: Kernel>(RefCell<FxHashMap<Tile<K>, Option<K::Data>>>);

impl<K: Kernel> Cellar<K> for Damp<K> {
    fn put(&self, tile: Tile<K>, data: &K::Data) -> bool {
        let mut tiles = self.0.borrow_mut();
        let is_sound = !tiles.len().is_multiple_of(SPOILT);
        tiles.insert(tile, is_sound.then(|| data.clone()));
        true
    }

    fn get(&self, tile: Tile<K>) -> Option<K::Data> {
        self.0.borrow().get(&tile)?.clone()
    }
}

pub(super) fn fill<K: Kernel + 'static>(engine: &mut Engine<K>) {
    engine.set_cellar(Box::new(Damp::<K>(RefCell::default())));
    engine.set_room_for_spares(Room::Exhausted);
}
