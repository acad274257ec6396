//! How much of a vector in the wavelet basis lies on the padding: the dummy sites at the end of the order.
//!
//! Only one cell of each level has both sites and padding, so this takes one block a level.

use geometry::{Hierarchy, SIBLINGS};
use itertools::Itertools;
use tile::{BLANK, PANEL, QUAD, Square};

use super::context::Context;

impl Context {
    /// The sum of squares on the padding of a block's columns of `U`, from its `quads` and `weights`.
    pub(super) fn on_padding(&self, level: usize, quads: &[u32], weights: &[Square]) -> f64 {
        let block_of = |&quad: &u32| quad as usize / PANEL;
        let blocks = quads.iter().map(block_of).filter(|&block| self.shape.has_padding(level + 1, block));
        let mut products = BLANK;
        for (block, panel) in blocks.unique().cartesian_product(weights.chunks(quads.len() / SIBLINGS)) {
            let mut cells = [BLANK; SIBLINGS];
            for (quad, rows) in quads.iter().zip(panel.as_flattened().chunks(QUAD)) {
                if block_of(quad) == block {
                    cells.as_flattened_mut()[*quad as usize % PANEL * QUAD..][..QUAD].copy_from_slice(rows);
                }
            }
            self.add_block(level, block, cells, &mut products);
        }
        (0..PANEL).map(|d| products[d][d]).sum()
    }

    /// The products over the padding of the variables of one cell of the coarse matrix.
    pub(super) fn coarse_padding(&self, cell: usize) -> Square {
        let identity = std::array::from_fn(|c| std::array::from_fn(|r| f64::from(r == c)));
        let mut products = BLANK;
        self.add_cell(self.shape.levels, cell, &identity, &mut products);
        products
    }

    /// Adds the products over the padding of sixteen vectors, which are given in the rotated variables of a block.
    fn add_block(&self, level: usize, block: usize, mut cells: [Square; SIBLINGS], products: &mut Square) {
        self.basis.rotations(level, block).basis().synthesize(&mut cells);
        for (cell, vectors) in (block * SIBLINGS..).zip(&cells) {
            self.add_cell(level, cell, vectors, products);
        }
    }

    /// The same for vectors in the variables of a cell before its rotation.
    fn add_cell(&self, level: usize, cell: usize, vectors: &Square, products: &mut Square) {
        let size = Hierarchy::sites_in_cell(level);
        let sites = self.shape.n.saturating_sub(cell * size).min(size);
        if level > 0 && 0 < sites && sites < size {
            let mut children = [BLANK; SIBLINGS];
            for (child, smooth) in children.iter_mut().zip(vectors.chunks(QUAD)) {
                child[..QUAD].copy_from_slice(smooth);
            }
            return self.add_block(level - 1, cell, children, products);
        }
        for variable in &vectors[sites.min(PANEL)..] {
            for (column, factor) in products.iter_mut().zip(variable) {
                column.iter_mut().zip(variable).for_each(|(sum, entry)| *sum += factor * entry);
            }
        }
    }
}
