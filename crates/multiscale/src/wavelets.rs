//! Taking vectors between the sites and the wavelet basis.
//!
//! A panel of vectors has a square for each cell.

use std::ops::Range;

use geometry::SIBLINGS;
use operator::add;
use tile::{QUAD, Square};

use super::basis::Basis;

/// Each level's rotated variables, and last those of the level above, of cells from `first` on at the first level.
pub(super) fn analyse(
    basis: &Basis,
    levels: Range<usize>,
    mut first: usize,
    sites: &[Square],
) -> Vec<Vec<Square>> {
    let mut all = vec![sites.to_vec()];
    for level in levels {
        let cells = all.last_mut().expect("it starts with one");
        for (block, cells) in (first / SIBLINGS..).zip(cells.as_chunks_mut().0) {
            basis.rotations(level, block).basis().analyse(cells);
        }
        let parent = |cells: &[Square]| std::array::from_fn(|v| cells[v / QUAD][v % QUAD]);
        let parents = cells.chunks(SIBLINGS).map(parent).collect();
        all.push(parents);
        first /= SIBLINGS;
    }
    all
}

/// The transpose of [`analyse`]: each level is added to the smooth variables of the one below.
pub(super) fn synthesize(
    basis: &Basis,
    levels: Range<usize>,
    first: usize,
    mut all: Vec<Vec<Square>>,
) -> Vec<Square> {
    let mut parents = all.pop().expect("the coarse variables come last");
    for (depth, (level, mut cells)) in levels.zip(all).enumerate().rev() {
        for (cell, smooth) in cells.iter_mut().zip(parents.as_flattened().chunks(QUAD)) {
            add(cell.as_flattened_mut(), smooth.as_flattened());
        }
        for (block, cells) in (first / SIBLINGS.pow(depth as u32 + 1)..).zip(cells.as_chunks_mut().0) {
            basis.rotations(level, block).basis().synthesize(cells);
        }
        parents = cells;
    }
    parents
}
