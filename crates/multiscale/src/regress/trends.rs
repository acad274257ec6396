//! Keeping a block's residuals clear of the field's trends.

use std::array::from_fn;

use covariance::Covariance;
use geometry::{Bounds, Hierarchy, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{BLANK, PANEL, QUAD, QUADS_IN_PANEL, Square};

use super::nearby::Member;
use crate::basis::Basis;
use crate::detail::detail_variance;

/// The axes of the monomials of second degree. They follow the constant and the three coordinates.
const PRODUCTS: [[usize; 2]; 6] = [[0, 0], [0, 1], [1, 1], [0, 2], [1, 2], [2, 2]];

/// A variable's sum of each monomial, about some origin.
type Moments = [f64; PANEL];

/// Those of a block's rotated variables, about the centre of its box.
struct OfBlock {
    bounds: Bounds,
    cells: [Square; SIBLINGS],
}

/// The moments of the blocks round one patch.
pub(crate) struct Trends<'a> {
    basis: &'a Basis,
    covariance: &'a Covariance,
    blocks: FxHashMap<[usize; 2], Box<OfBlock>>,
}

impl<'a> Trends<'a> {
    pub fn new(basis: &'a Basis, covariance: &'a Covariance) -> Self {
        Self { basis, covariance, blocks: FxHashMap::default() }
    }

    pub fn of(&mut self, level: usize, members: &[Member]) -> Vec<Square> {
        if level as f64 >= 2.0 {
            return Vec::new();
        }
        let own = self.block(level, members[0].cell as usize / SIBLINGS).bounds;
        let Some(sizes) = self.sizes(own.diagonal()) else { return Vec::new() };
        let mut all = vec![BLANK; members.len() / QUADS_IN_PANEL];
        for (member, variables) in members.iter().zip(all.as_flattened_mut().chunks_mut(QUAD)) {
            let block = self.block(level, member.cell as usize / SIBLINGS);
            let quad = &block.cells[member.cell as usize % SIBLINGS][usize::from(member.quad) * QUAD..];
            for (to, from) in variables.iter_mut().zip(quad) {
                let moments = moved(from, block.bounds.centre(), own.centre());
                *to = from_fn(|lane| sizes[lane] * moments[lane]);
            }
        }
        all
    }

    fn sizes(&self, width: f64) -> Option<Moments> {
        let extent = self.basis.order.sites.bounds().diagonal();
        let widest = (0.25 * extent).min(2.0 * self.covariance.model().range());
        let scales = itertools::iterate(2.0 * width, |it| 2.0 * it).take(40).take_while(|&it| it <= widest);
        let mut variances = [0.0; 3];
        for scale in scales {
            let variance = detail_variance(self.covariance, scale).abs() * libm::pow(scale / width, 2.0);
            variances[0] += (variance + self.covariance.model().sill());
            variances[1] += variance / scale.powi(2);
            variances[2] += variance / scale.powi(4);
        }
        let sizes = from_fn(|lane| variances[usize::from(lane > 0) + usize::from(lane > 3)].sqrt());
        variances.iter().sum::<f64>().is_normal().then_some(sizes)
    }

    fn block(&mut self, level: usize, block: usize) -> &OfBlock {
        if !self.blocks.contains_key(&[level, block]) {
            let made = self.make(level, block);
            self.blocks.insert([level, block], Box::new(made));
        }
        &self.blocks[&[level, block]]
    }

    fn make(&mut self, level: usize, block: usize) -> OfBlock {
        let (order, size) = (&self.basis.order, Hierarchy::sites_in_cell(level + 1));
        let sites = block * size..(block + 1) * size;
        let bounds = Bounds::of(sites.clone().map(|site| order.sites.charted(site)));
        let mut cells = [BLANK; SIBLINGS];
        if let Some(below) = level.checked_sub(1) {
            for (cell, variables) in (block * SIBLINGS..).zip(&mut cells) {
                let child = self.block(below, cell);
                *variables = from_fn(|v| {
                    moved(&child.cells[v / QUAD][v % QUAD], child.bounds.centre(), bounds.centre())
                });
            }
        } else {
            for (site, moments) in
                sites.take_while(|&site| site < order.rows.len()).zip(cells.as_flattened_mut())
            {
                *moments =
                    moved(&from_fn(|lane| f64::from(lane == 0)), order.sites.charted(site), bounds.centre());
            }
        }
        self.basis.rotations(level, block).basis().analyse(&mut cells);
        OfBlock { bounds, cells }
    }
}

/// Moments about the origin `from`, as they are about `to`.
#[inline]
fn moved(moments: &Moments, from: [f64; 3], to: [f64; 3]) -> Moments {
    let (offset, mut moved): ([f64; 3], _) = (from_fn(|axis| from[axis] - to[axis]), *moments);
    for axis in 0..3 {
        moved[1 + axis] += offset[axis] * moments[0];
    }
    for (lane, [a, b]) in (4..).zip(PRODUCTS) {
        moved[lane] += offset[a] * moved[1 + b] + offset[b] * moments[1 + a];
    }
    moved
}
