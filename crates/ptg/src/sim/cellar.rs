//! A simulated node that has no memory for spares.

use std::cell::RefCell;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use super::Tile;
use crate::{Cellar, Engine, Kernel, Room};

/// One tile in this many cannot be read back.
const SPOILT: usize = 64;

struct Damp<T, D>(RefCell<FxHashMap<T, Option<D>>>);

impl<T: Eq + Hash + Send, D: Clone + Send> Cellar<T, D> for Damp<T, D> {
    fn put(&self, tile: T, data: &D) -> bool {
        let mut tiles = self.0.borrow_mut();
        let is_sound = !tiles.len().is_multiple_of(SPOILT);
        tiles.insert(tile, is_sound.then(|| data.clone()));
        true
    }

    fn get(&self, tile: T) -> Option<D> {
        self.0.borrow().get(&tile)?.clone()
    }
}

pub(super) fn fill<K: Kernel>(engine: &mut Engine<K>)
where
    Tile<K>: 'static,
    K::Data: 'static,
{
    engine.set_cellar(Box::new(Damp(RefCell::default())));
    engine.set_room_for_spares(Room::Exhausted);
}
