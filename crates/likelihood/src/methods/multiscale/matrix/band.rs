//! The near pairs in some rows of a level, which the node that has the level below makes for the whole gang.
//!
//! A near pair stands on all the near pairs below it. If every node made those that it wants, each one that works at
//! the top would go through all the sites.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use geometry::SIBLINGS;

use super::audit::Witness;
use super::{Extent, Matrix, Pair, Purpose};

/// A row has at most this many pairs, which only a solid cloud reaches. The others are made where they are wanted.
const LONGEST_ROW: usize = 192;

/// A near pair as it travels.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Near {
    pair: Pair,
    witness: Witness,
    cells: [u64; 2],
    /// Its place among [all the matrices](super::super::context::Context::matrices).
    pub matrix: u64,
    padding: [u64; 2],
}

impl Matrix {
    /// Makes and keeps the near pairs in these rows, and shows each to `each`.
    pub(crate) fn make_band(&self, level: usize, rows: Range<usize>, mut each: impl FnMut(&Near)) {
        let mut near = Near::zeroed();
        for (a, columns) in rows.clone().zip(self.near_columns(level, rows)) {
            for &b in columns.iter().rev().take(LONGEST_ROW) {
                self.pair(level, [a, b], Extent::All, &mut near.pair);
                (near.witness, near.cells) = (self.witness(level, [a, b]), [a as u64, b as u64]);
                each(&near);
            }
        }
    }

    /// Keeps a pair that another node has made.
    pub(crate) fn adopt(&self, level: usize, Near { pair, witness, cells, .. }: &Near) {
        let cells = cells.map(|cell| cell as usize);
        self.store.keep(level, cells, pair, true);
        self.witnessed.confirm(level, cells, *witness);
    }

    /// For each row, the cells up to it that are near, among the children of those that are near its parent. Without
    /// expansions all are near, and none is listed.
    fn near_columns(&self, level: usize, rows: Range<usize>) -> Vec<Vec<usize>> {
        let Some(far) = &self.far else { return Vec::new() };
        let parents = rows.start / SIBLINGS..rows.end.div_ceil(SIBLINGS);
        let above = (level < self.levels().len()).then(|| self.near_columns(level + 1, parents.clone()));
        let row = |a: usize| {
            let is_near = |&b: &usize| b <= a && far.plan(level, [a, b], Purpose::Own).is_none();
            let children = |&parent: &usize| parent * SIBLINGS..(parent + 1) * SIBLINGS;
            match &above {
                Some(above) => {
                    above[a / SIBLINGS - parents.start].iter().flat_map(children).filter(is_near).collect()
                }
                None => (0..=a).filter(is_near).collect(),
            }
        };
        rows.map(row).collect()
    }
}
