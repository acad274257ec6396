//! The moments of the rotated variables of every cell above the finest level. They are kept with the basis.

use farfield::{Expansion, Multipole};
use geometry::{Hierarchy, Level, SIBLINGS};
use tile::{MOST_ORDER, PANEL};

use crate::faults::{self, Place};
use crate::problem::Ordered;

/// At the first level an expansion competes with a mere 4,096 entries, which take as long as this many of its products.
const ENTRIES_WORTH: usize = 9_000;

pub(crate) struct Moments {
    pub expansion: Expansion,
    /// By level from 1, and then by cell. The coarse variables are not rotated.
    cells: Vec<Vec<Multipole>>,
    /// Likewise, from a second computation.
    checksums: Vec<Vec<u64>>,
}

struct Builder<'a> {
    expansion: &'a Expansion,
    order: &'a Ordered,
    levels: &'a [Level],
}

impl Moments {
    pub fn new(order: &Ordered, levels: &[Level]) -> Self {
        let [expansion, again] =
            [(); 2].map(|()| Expansion::new(&order.sites, (1..=levels.len()).map(Hierarchy::sites_in_cell)));
        let cells = Builder { expansion: &expansion, order, levels }.all(|mut multipole| {
            faults::expose(Place::Moment, bytemuck::cast_slice_mut(&mut multipole.moments));
            multipole
        });
        let seal = again.checksum();
        let checksums =
            Builder { expansion: &again, order, levels }.all(|multipole| multipole.checksum() ^ seal);
        Self { expansion, cells, checksums }
    }

    pub fn of(&self, level: usize, cell: usize) -> &Multipole {
        &self.cells[level - 1][cell]
    }

    /// Whether the moments of a block's cells are, and still are, what the second computation gave.
    pub fn are_intact(&self, level: usize, block: usize) -> bool {
        let (cells, seal) =
            (self.cells[level - 1].iter().zip(&self.checksums[level - 1]), self.expansion.checksum());
        cells
            .skip(block * SIBLINGS)
            .take(SIBLINGS)
            .all(|(cell, &checksum)| cell.checksum() ^ seal == checksum)
    }
}

/// The highest order whose translation takes at most this many products.
pub(super) fn order_within(expansion: &Expansion, products: usize) -> usize {
    (1..=MOST_ORDER).rfind(|&order| expansion.products(order) <= products).unwrap_or(1)
}

/// The moments of a level go up to this order.
pub(super) fn most_order(expansion: &Expansion, level: usize) -> usize {
    order_within(expansion, if level == 1 { ENTRIES_WORTH } else { usize::MAX })
}

impl Builder<'_> {
    /// What `keep` makes of each cell's moments.
    fn all<T>(&self, keep: impl Fn(Multipole) -> T) -> Vec<Vec<T>> {
        let (top, mut kept) = (self.levels.len(), Vec::from_iter(self.levels.iter().map(|_| Vec::new())));
        let mut note = |level: usize, mut multipole: Multipole| {
            if let Some(above) = level.checked_sub(1) {
                multipole.moments.truncate(self.expansion.terms(most_order(self.expansion, level)));
                multipole.moments.shrink_to_fit();
                kept[above].push(keep(multipole));
            }
        };
        for cell in 0..self.order.sites.len() / Hierarchy::sites_in_cell(top) {
            let multipole = self.cell(top, cell, &mut note);
            note(top, multipole);
        }
        kept
    }

    /// Of one cell. Those of all the cells below it are given to `note`, each level in order.
    fn cell(&self, level: usize, cell: usize, note: &mut dyn FnMut(usize, Multipole)) -> Multipole {
        let mut multipole = match level.checked_sub(1) {
            None => self.expansion.of_sites(&self.order.sites, cell * PANEL, self.order.rows.len()),
            Some(below) => {
                let children: [_; SIBLINGS] =
                    std::array::from_fn(|nth| self.cell(below, cell * SIBLINGS + nth, note));
                let panel = |quad| self.expansion.joined(&children, quad);
                let smooth = match self.levels[below].basis(cell).mixing {
                    Some([smooth, _]) => Multipole::combined(&[panel(0), panel(1)], smooth),
                    None => panel(0),
                };
                children.into_iter().for_each(|child| note(below, child));
                smooth
            }
        };
        if let Some(level) = self.levels.get(level) {
            multipole = Multipole::combined(&[multipole], &level.rotations[cell..=cell]);
        }
        multipole
    }
}
