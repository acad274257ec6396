//! Sites taken one by one, from coarse to fine.

use geometry::Sites;
use serde::Serialize;

use super::tree::{Search, Tree};

/// The sites before each are spread about evenly at its own scale. They keep the numbers that they were given.
#[derive(Serialize)]
pub struct Sequence {
    search: Search,
    /// Where each site is in the tree.
    places: Vec<u32>,
    order: Vec<u32>,
}

impl Sequence {
    /// Of sites that were placed for a model.
    pub fn new(sites: &Sites) -> Self {
        let tree = Tree::new(sites);
        let (levels, mut order) = (tree.levels(), Vec::from_iter(0..sites.len() as u32));
        order.sort_by_key(|&place| levels[place as usize]);
        let (mut turns, mut places) = (vec![0; sites.len()], vec![0; sites.len()]);
        for (entry, turn) in order.iter_mut().zip(0..) {
            let (place, site) = (*entry, tree.rows[*entry as usize]);
            (turns[place as usize], places[site as usize], *entry) = (turn, place, site);
        }
        Self { search: tree.with_turns(turns), places, order }
    }

    /// All the sites, the coarsest first.
    pub fn order(&self) -> &[u32] {
        &self.order
    }

    /// The sites that come before one, the nearest first.
    pub fn before(&self, site: u32) -> impl Iterator<Item = u32> {
        let (search, place) = (&self.search, self.places[site as usize]);
        search.before(search.turn(place), place).map(|place| search.tree.rows[place as usize])
    }
}
