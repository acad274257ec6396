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

    /// Shows `visit` the nearest `count` of those [before](Self::before) each of some sites, in no order. That is quick for a run of
    /// the [order](Self::order), where each has them within about the same radius as the last.
    pub fn nearest_before(&self, sites: &[u32], count: usize, mut visit: impl FnMut(u32, &[u32])) {
        let (search, most) = (&self.search, 8 * count);
        let (mut found, mut nearest, mut radius) = (Vec::new(), Vec::new(), 0.0);
        for &site in sites {
            let place = self.places[site as usize];
            let will_do = [1.4, 4.0].into_iter().any(|factor| {
                found.clear();
                search.within(search.tree.whole(), (place, factor * radius, most), &mut found);
                (count..=most).contains(&found.len())
            });
            if will_do {
                found.select_nth_unstable_by_key(count - 1, |&(square, _)| square.to_bits());
                found.truncate(count);
            } else {
                let earlier = search.before(search.turn(place), place).take(count);
                found = earlier.map(|other| (search.squared_distance(place, other), other)).collect();
            }
            radius = found.last().map_or(0.0, |furthest| furthest.0);
            nearest.clear();
            nearest.extend(found.iter().map(|&(_, other)| search.tree.rows[other as usize]));
            visit(site, &nearest);
        }
    }

    /// The sites that come before one, the nearest first.
    pub fn before(&self, site: u32) -> impl Iterator<Item = u32> {
        let (search, place) = (&self.search, self.places[site as usize]);
        search.before(search.turn(place), place).map(|place| search.tree.rows[place as usize])
    }
}
