//! The data's vectors in the wavelet basis, block by block as a node reads them.

use geometry::SIBLINGS;
use tile::{PANEL, QUAD, QUADS_IN_PANEL};

use super::context::{BlockData, Context};

impl Context {
    /// If the node lacks a block it works it out from the sites, with all those below.
    pub fn data_of(&self, level: usize, block: usize) -> &BlockData {
        self.data.get_or_make(level, block, || {
            let of_vector = |vector| {
                let cell = |nth| {
                    std::array::from_fn(|r| {
                        self.unrotated(vector, level, (block * SIBLINGS + nth) * PANEL + r)
                    })
                };
                let mut cells = std::array::from_fn(cell);
                self.basis.rotations(level, block).basis().analyse_vector(&mut cells);
                cells
            };
            BlockData((0..self.setup.data_vectors()).map(of_vector).collect())
        })
    }

    /// One quad of a level's rotated variables.
    pub fn data_in_quad(&self, vector: usize, level: usize, quad: usize) -> &[f64] {
        let cell = quad / QUADS_IN_PANEL;
        &self.data_of(level, cell / SIBLINGS).0[vector][cell % SIBLINGS][quad % QUADS_IN_PANEL * QUAD..]
            [..QUAD]
    }

    /// One of a level's variables before its rotation: a site, or a smooth variable of the level below.
    pub fn unrotated(&self, vector: usize, level: usize, variable: usize) -> f64 {
        match level.checked_sub(1) {
            None => self.setup.value(&self.basis.order, vector, variable),
            Some(below) => {
                self.data_in_quad(vector, below, variable / QUAD * QUADS_IN_PANEL)[variable % QUAD]
            }
        }
    }
}
