//! The work on a region that needs no vectors, and so can be done before they exist.
//!
//! It is what a product would otherwise do itself, to the bit. A table that changes while it waits is a fault in one operator like any
//! other, which comparing it with another operator shows.

use rustc_hash::FxHashMap;

use super::table::{Table, Tabulator};
use super::{Operator, Watched};
use crate::tree::Id;

/// The most bytes of tables that are made ahead, for each site.
const MOST_BYTES: usize = 512;

/// By the clusters of their pairs.
pub(super) type Tables = FxHashMap<[Id; 2], Table>;

impl Operator {
    /// Plans the pairs of a region, and of the unions above it.
    pub fn plan_ahead(&self, region: usize) {
        self.pairs(region).for_each(drop);
    }

    /// Makes the tables of a region's pairs and keeps them, unless they are to become couplings. Returns their bytes.
    pub fn tabulate(&self, region: usize, watch: &dyn Fn(Watched, &mut [f64])) -> usize {
        let (mut tables, mut tabulator, mut bytes) = (Tables::default(), Tabulator::default(), 0);
        for pair in self.pairs(region).filter(|_| !self.is_coupled) {
            let ids = pair.sides.map(|side| side.0);
            let has_room = bytes < MOST_BYTES * self.tree.run(region).len();
            if let Some(grid) = pair.grid.filter(|_| has_room && self.early_table(ids).is_none()) {
                let differences = self.tree[ids[0]].frame.differences(&self.tree[ids[1]].frame);
                tabulator.make(&self.kernels[0], (&differences, &grid), pair.error, watch);
                bytes += tabulator.table.bytes();
                tables.insert(ids, tabulator.table.clone());
            }
        }
        self.early_tables[region].set(tables).map_or(0, |()| bytes)
    }

    /// The same operator, with all the plans and tables of an `earlier` one if that has the same tolerance. It must be for the same
    /// matrix, tree and number of vectors.
    pub fn following(self, earlier: &Self) -> Self {
        if (self.tolerance, self.is_coupled) != (earlier.tolerance, earlier.is_coupled) {
            return self;
        }
        let Self { plans, covers, early_tables, .. } = earlier;
        Self { plans: plans.clone(), covers: covers.clone(), early_tables: early_tables.clone(), ..self }
    }

    /// That of a pair, if it was made ahead for either side.
    pub(super) fn early_table(&self, pair: [Id; 2]) -> Option<&Table> {
        pair.iter().find_map(|id| self.early_tables.get(id.part())?.get()?.get(&pair))
    }
}
