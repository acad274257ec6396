//! The moments of the rotated variables of the cells above the finest level. They are kept with the basis.

use std::sync::Arc;

use farfield::{Cuboid, Expansion, Multipole};
use geometry::Hierarchy;
use problem::{Cached, Ordered};
use serde::{Deserialize, Serialize};
use tile::{Intact, MOST_ORDER, PANEL, Sealed};

use crate::lazy::Lazy;

/// At the first level an expansion competes with a mere 4,096 entries, which take as long as this many of its products.
const ENTRIES_WORTH: usize = 9_000;

/// The box round every cell, which is all that it takes to plan an expansion. They depend on the sites alone.
#[derive(Serialize, Deserialize)]
pub(crate) struct Cuboids {
    /// The second is for computing each moment again.
    pub expansions: [Expansion; 2],
    /// By level from 1, and then by cell. The coarse variables are the last level.
    levels: Vec<Vec<Cuboid>>,
}

pub(crate) struct Moments {
    pub cuboids: Arc<Sealed<Cuboids>>,
    /// By level and cell. Level 0 has none, and the coarse variables are not rotated.
    pub(crate) cells: Lazy<OfCell>,
}

/// The moments of one cell.
pub(crate) struct OfCell {
    pub multipole: Multipole,
    /// Of a second computation of them.
    pub checksum: u64,
}

impl Cached for OfCell {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.multipole.moments)
    }
}

impl Cuboids {
    pub fn new(order: &Ordered, levels: usize) -> Self {
        let expansions =
            [(); 2].map(|()| Expansion::new(&order.sites, (1..=levels).map(Hierarchy::sites_in_cell)));
        let expansion = &expansions[0];
        let finest =
            (0..order.sites.len()).step_by(PANEL).map(|first| expansion.cuboid_of_sites(&order.sites, first));
        let above = |cells: &Vec<Cuboid>| {
            Some(cells.as_chunks().0.iter().map(|four| expansion.cuboid_round(four)).collect())
        };
        let levels = std::iter::successors(Some(finest.collect()), above).skip(1).take(levels).collect();
        Self { expansions, levels }
    }

    pub fn heap_bytes(&self) -> usize {
        self.levels.iter().map(|level| size_of_val(&level[..])).sum()
    }
}

impl Moments {
    pub fn new(cuboids: Arc<Sealed<Cuboids>>) -> Self {
        Self { cells: Lazy::new([0].into_iter().chain(cuboids.levels.iter().map(Vec::len))), cuboids }
    }

    pub fn expansion(&self) -> &Expansion {
        &self.cuboids.expansions[0]
    }

    pub fn cuboid(&self, level: usize, cell: usize) -> &Cuboid {
        &self.cuboids.levels[level - 1][cell]
    }

    /// The moments of a level go up to this order.
    pub fn most_order(&self, level: usize) -> usize {
        order_within(self.expansion(), if level == 1 { ENTRIES_WORTH } else { usize::MAX })
    }

    /// How many moments that makes.
    pub fn terms(&self, level: usize) -> usize {
        self.expansion().terms(self.most_order(level))
    }
}

impl Intact for Moments {
    /// Whether all that the node has are still what the second computation gave, in the boxes that their expansions were planned for.
    fn is_intact(&self) -> bool {
        let seal = self.expansion().checksum();
        self.cells.held().all(|(level, cell, OfCell { multipole, checksum })| {
            multipole.checksum() ^ seal == *checksum && multipole.cuboid == *self.cuboid(level, cell)
        })
    }
}

/// The highest order whose translation takes at most this many products.
pub(super) fn order_within(expansion: &Expansion, products: usize) -> usize {
    (1..=MOST_ORDER).rfind(|&order| expansion.products(order) <= products).unwrap_or(1)
}
