//! Cells within cells, and an orthogonal wavelet basis on them.
//!
//! A cell has sixteen variables. It is rotated into four *smooth* ones, which carry its mean and slopes, and
//! twelve *details*. The smooth variables of four cells make a cell of the next level.

use std::ops::Range;

use tile::{PANEL, QUAD, Square};

use super::basis::{self, Weights};
use super::bisection::{Site, bisect};
use super::neighbours::{landmarks, neighbours};
use crate::Sites;
use crate::sites::Bounds;

/// The cells of a level that make one of the next.
pub const SIBLINGS: usize = tile::QUADS_IN_PANEL;

/// The sites, cell by cell, and the levels above them.
pub struct Hierarchy {
    /// The original index of each site.
    pub rows: Vec<u32>,
    /// In that order. The last is repeated to fill a whole number of cells above the top level.
    pub sites: Sites,
    /// From the finest.
    pub levels: Vec<Level>,
}

/// The cells of one level.
pub struct Level {
    /// Entry `[r][v]` is the weight of a cell's variable `r` in its rotated variable `v`.
    pub rotations: Vec<Square>,
    /// The nearest first. A cell of mere filling has none.
    pub neighbours: Vec<Box<[u32]>>,
    /// For each cell of the next level, a few cells of this one at ever greater distances from it.
    pub landmarks: Vec<Box<[u32]>>,
}

impl Hierarchy {
    /// The sites under a cell of this level.
    pub fn sites_in_cell(level: usize) -> usize {
        PANEL * SIBLINGS.pow(level as u32)
    }

    /// The sites of one of the `2^cuts` compact parts of `n` sites, with the filling. It may be empty.
    pub fn part(n: usize, levels: usize, cuts: u32, index: usize) -> Range<usize> {
        let unit = Self::sites_in_cell(levels);
        (0..cuts).rev().fold(0..n.next_multiple_of(unit), |part, bit| {
            let middle = part.start + part.len() / unit / 2 * unit;
            if index >> bit & 1 == 0 { part.start..middle } else { middle..part.end }
        })
    }

    /// With this many levels.
    pub fn new(sites: &Sites, levels: usize) -> Self {
        let unit = Self::sites_in_cell(levels);
        let mut order: Vec<_> = sites.points().zip(0..).map(|(point, index)| Site { point, index }).collect();
        bisect(&mut order, &|sites| match sites > unit {
            true => sites.div_ceil(unit) / 2 * unit,
            false => sites.next_power_of_two() / 2,
        });
        let rows: Vec<u32> = order.iter().map(|site| site.index).collect();
        let points: Vec<_> = order.iter().map(|site| site.point).collect();
        let mut filled = rows.clone();
        filled.resize(rows.len().next_multiple_of(unit), rows[rows.len() - 1]);
        let mut weights = vec![[0.0; QUAD]; rows.len()];
        let levels =
            (0..levels).map(|level| Level::new(level, &points, filled.len(), &mut weights)).collect();
        Self { rows, sites: sites.select(&filled), levels }
    }
}

impl Level {
    /// Takes the `weights` of the level below, and leaves its own.
    fn new(level: usize, points: &[[f64; 3]], filled: usize, weights: &mut [Weights]) -> Self {
        let size = Hierarchy::sites_in_cell(level);
        let (cells, each) = (filled / size, size / SIBLINGS);
        let rotate = |(points, weights): (&[[f64; 3]], &mut [Weights])| {
            let rotation = basis::rotation(basis::moments(points, (level > 0).then_some((each, weights))));
            for (site, weights) in weights.iter_mut().enumerate() {
                *weights = std::array::from_fn(|v| match level {
                    0 => rotation[site][v],
                    _ => (0..QUAD).map(|w| weights[w] * rotation[site / each * QUAD + w][v]).sum(),
                });
            }
            rotation
        };
        let mut rotations: Vec<_> = points.chunks(size).zip(weights.chunks_mut(size)).map(rotate).collect();
        rotations.resize(cells, basis::rotation(Vec::new()));
        let bounds: Vec<_> = points.chunks(size).map(|cell| Bounds::of(cell.iter().copied())).collect();
        let mut neighbours = neighbours(&bounds);
        neighbours.resize(cells, Box::default());
        let mut landmarks = landmarks(&bounds, SIBLINGS);
        landmarks.resize(cells / SIBLINGS, Box::default());
        Self { rotations, neighbours, landmarks }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rotations_are_orthogonal_even_if_many_sites_coincide(
            points in prop::collection::vec(prop::array::uniform3(0..4u8), 1..600),
            scale in prop::sample::select(vec![1e-100, 1.0, 1e100]),
        ) {
            let sites = Sites::from_points(points.iter().map(|point| point.map(|x| scale * f64::from(x))));
            let hierarchy = Hierarchy::new(&sites, 2);
            for rotation in hierarchy.levels.iter().flat_map(|level| &level.rotations) {
                for (a, b) in itertools::iproduct!(0..PANEL, 0..PANEL) {
                    let product: f64 = rotation.iter().map(|row| row[a] * row[b]).sum();
                    prop_assert!((product - f64::from(a == b)).abs() < 2e-15);
                }
            }
        }
    }

    #[test]
    fn parts_cover_the_sites() {
        let parts: Vec<_> = (0..8).map(|index| Hierarchy::part(1_300, 2, 3, index)).collect();
        assert!(parts.into_iter().flatten().eq(0..1_536));
    }
}
