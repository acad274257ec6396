//! Cells within cells, and an orthogonal wavelet basis on them.
//!
//! A cell has sixteen variables. It is rotated into four *smooth* ones, which carry its mean and slopes, and
//! twelve *details*. Four cells are a *block*, whose smooth variables make a cell of the next level.
//!
//! A block may also be *mixed*: the first eight variables of each of its cells are rotated together, so that its
//! sixteen smooth variables carry polynomials of degree four over the whole block. Its details then hold far less of
//! a smooth field, but no longer lie in one cell each. That pays where noise dominates (`journal/wavelet-basis.md`).

use std::ops::Range;

use tile::{BlockBasis, MIXED_QUADS, Mixing, PANEL, QUAD, Square};

use super::basis::{self, Weights};
use super::bisection::{Site, bisect_replicates};
use super::neighbours::neighbours;
use crate::Sites;
use crate::sites::{Bounds, squared_distance};

/// The cells of a level that make one of the next.
pub const SIBLINGS: usize = tile::QUADS_IN_PANEL;

/// Enough monomials to put the sixteen variables of a cell in order on a surface.
const CELL_DEGREE: usize = 5;
/// The variables of a cell that take part in a mixing.
const MIXED: usize = MIXED_QUADS * QUAD;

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
    /// For each block, if it is mixed. Its quads keep their numbers.
    pub mixings: Vec<Option<Box<Mixing>>>,
    /// Any grain in this range would have mixed the same blocks.
    pub grains: Range<f64>,
    /// The nearest first. A cell of mere filling has none.
    pub neighbours: Vec<Box<[u32]>>,
    /// The centre and the diagonal of each cell's support.
    discs: Vec<([f64; 3], f64)>,
}

impl Hierarchy {
    /// The sites under a cell of this level.
    pub fn sites_in_cell(level: usize) -> usize {
        PANEL * SIBLINGS.pow(level as u32)
    }

    /// The first site of one of the `2^cuts` compact parts of `n` sites and their padding.
    pub fn start_of_part(n: usize, levels: usize, cuts: u32, index: usize) -> usize {
        let unit = Self::sites_in_cell(levels);
        let halve = |part: Range<usize>, bit: u32| {
            let middle =
                part.start + if part.len() > unit { part.len() / unit / 2 * unit } else { part.len() / 2 };
            if index >> bit & 1 == 0 { part.start..middle } else { middle..part.end }
        };
        (0..cuts).rev().fold(0..n.next_multiple_of(unit), halve).start
    }

    /// With a level for each of the `grains`. A block is mixed if its *grain* is at most that of its level.
    ///
    /// The grain is the spacing of a block's smooth variables: the side of a square that is as spread out as a typical
    /// sixteenth of the block. With negative grains no block is mixed. The order of the sites does not depend on them.
    pub fn new(sites: &Sites, grains: &[f64]) -> Self {
        let levels = grains.len();
        let unit = Self::sites_in_cell(levels);
        let mut order: Vec<_> = sites.points().zip(0..).map(|(point, index)| Site { point, index }).collect();
        bisect_replicates(sites, &mut order, &|sites| match sites > unit {
            true => sites.div_ceil(unit) / 2 * unit,
            false => sites.next_power_of_two() / 2,
        });
        let rows: Vec<u32> = order.iter().map(|site| site.index).collect();
        let points: Vec<_> = order.iter().map(|site| site.point).collect();
        let mut filled = rows.clone();
        filled.resize(rows.len().next_multiple_of(unit), rows[rows.len() - 1]);
        let own = |site: usize| std::array::from_fn(|v| f64::from(v == site % PANEL));
        let mut weights: Vec<Weights> = (0..rows.len()).map(own).collect();
        let level = |(level, &grain)| Level::new(level, grain, (sites, &points), filled.len(), &mut weights);
        let levels = grains.iter().enumerate().map(level).collect();
        Self { rows, sites: sites.select(&filled), levels }
    }
}

impl Level {
    /// The rotations of a block's cells, and its mixing.
    pub fn basis(&self, block: usize) -> BlockBasis<'_> {
        BlockBasis { rotations: &self.rotations.as_chunks().0[block], mixing: self.mixings[block].as_deref() }
    }

    /// Whether this cell's block is mixed.
    pub fn is_mixed(&self, cell: usize) -> bool {
        self.mixings[cell / SIBLINGS].is_some()
    }

    /// The cells in which a rotated variable of this cell may have weight.
    pub fn support(&self, cell: usize) -> Range<usize> {
        let first = cell - cell % SIBLINGS;
        if self.is_mixed(cell) { first..first + SIBLINGS } else { cell..cell + 1 }
    }

    /// The distance between the supports of two cells, from centre to centre, over their mean diagonal. It is not a
    /// number for padding, or for supports that are one point.
    pub fn separation(&self, a: usize, b: usize) -> f64 {
        let (Some(a), Some(b)) = (self.discs.get(a), self.discs.get(b)) else { return f64::NAN };
        2.0 * squared_distance(a.0, b.0).sqrt() / (a.1 + b.1)
    }

    /// Takes the `weights` of the sites in the cells of this level, and leaves those of the next.
    fn new(
        level: usize,
        grain: f64,
        (sites, points): (&Sites, &[[f64; 3]]),
        filled: usize,
        weights: &mut [Weights],
    ) -> Self {
        let size = Hierarchy::sites_in_cell(level);
        let (cells, block) = (filled / size, SIBLINGS * size);
        let (mut rotations, mut mixings) = (Vec::with_capacity(cells), Vec::new());
        let mut grains = f64::NEG_INFINITY..f64::INFINITY;
        for (points, weights) in points.chunks(block).zip(weights.chunks_mut(block)) {
            let mut rotated = Vec::with_capacity(block);
            for (points, weights) in points.chunks(size).zip(weights.chunks(size)) {
                let rotation = basis::rotation(match level {
                    0 => basis::moments(points, CELL_DEGREE, |site| (site, [1.0])),
                    _ => basis::moments(points, CELL_DEGREE, |site| (0, weights[site])),
                });
                rotated.extend(weights.iter().map(|weights| combined::<MIXED, _>(weights, &rotation)));
                rotations.push(rotation);
            }
            // Padding is never mixed with sites.
            let own = if points.len() == block { grain_of(points) } else { f64::INFINITY };
            grains = if own <= grain {
                grains.start.max(own)..grains.end
            } else {
                grains.start..grains.end.min(own)
            };
            let mixing = (own <= grain).then(|| {
                let weights = |site: usize| (site / size * MIXED, rotated[site]);
                basis::rotation::<{ SIBLINGS * MIXED }>(basis::moments(points, basis::MOST_DEGREE, weights))
            });
            for (site, (weights, rotated)) in weights.iter_mut().zip(&rotated).enumerate() {
                let cell = site / size;
                *weights = match &mixing {
                    Some(mixing) => combined(rotated, &mixing[cell * MIXED..]),
                    None => std::array::from_fn(|v| if v / QUAD == cell { rotated[v % QUAD] } else { 0.0 }),
                };
            }
            mixings.push(mixing.map(|mixing| Box::new(by_panels(&mixing))));
        }
        rotations.resize(cells, basis::rotation(Vec::new()));
        mixings.resize(cells / SIBLINGS, None);
        let bounds: Vec<_> = points.chunks(size).map(|cell| Bounds::of(cell.iter().copied())).collect();
        let parts = |cell: &[[f64; 3]]| {
            cell.chunk_by(|a, b| sites.replicate_of(a) == sites.replicate_of(b))
                .map(|part| Bounds::of(part.iter().copied()))
                .collect()
        };
        let mut neighbours = neighbours(points.chunks(size).map(parts).collect());
        neighbours.resize(cells, Box::default());
        let disc = |cell: usize| {
            let block = bounds[cell - cell % SIBLINGS..].iter().take(SIBLINGS);
            let support = match mixings[cell / SIBLINGS] {
                Some(_) => block.fold(bounds[cell], |all, sibling| all.joined(sibling)),
                None => bounds[cell],
            };
            (support.centre(), support.diagonal())
        };
        let discs = (0..bounds.len()).map(disc).collect();
        Self { rotations, mixings, grains, neighbours, discs }
    }
}

/// The first `M` entries of a combination of rows.
fn combined<const M: usize, const N: usize>(weights: &[f64], rows: &[[f64; N]]) -> [f64; M] {
    let add =
        |sums: [f64; M], (weight, row): (&f64, &[f64; N])| std::array::from_fn(|v| sums[v] + weight * row[v]);
    weights.iter().zip(rows).filter(|(weight, _)| **weight != 0.0).fold([0.0; M], add)
}

/// Cuts up a mixing whose rows go cell by cell.
fn by_panels(mixing: &[[f64; SIBLINGS * MIXED]; SIBLINGS * MIXED]) -> Mixing {
    let row = |from: usize, r: usize| &mixing[r / QUAD * MIXED + from * QUAD + r % QUAD];
    std::array::from_fn(|to| {
        std::array::from_fn(|from| std::array::from_fn(|r| row(from, r).as_chunks().0[to]))
    })
}

fn grain_of(block: &[[f64; 3]]) -> f64 {
    let side = |part: &[[f64; 3]]| {
        let count = part.len() as f64;
        let centre = [0, 1, 2].map(|axis| part.iter().map(|point| point[axis] / count).sum());
        (6.0 * part.iter().map(|&point| squared_distance(point, centre)).sum::<f64>() / (count - 1.0)).sqrt()
    };
    let mut sides: Vec<_> = block.chunks(block.len() / PANEL).map(side).collect();
    *sides.select_nth_unstable_by(PANEL / 2, f64::total_cmp).1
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
            let hierarchy = Hierarchy::new(&sites, &[scale, f64::MAX]);
            for rotation in hierarchy.levels.iter().flat_map(|level| &level.rotations) {
                for (a, b) in itertools::iproduct!(0..PANEL, 0..PANEL) {
                    let product: f64 = rotation.iter().map(|row| row[a] * row[b]).sum();
                    prop_assert!((product - f64::from(a == b)).abs() < 2e-15);
                }
            }
            for mixing in hierarchy.levels.iter().flat_map(|level| &level.mixings).flatten() {
                for (a, b) in itertools::iproduct!(0..MIXED_QUADS * PANEL, 0..MIXED_QUADS * PANEL) {
                    let rows = mixing[a / PANEL].as_flattened().iter().zip(mixing[b / PANEL].as_flattened());
                    let product: f64 = rows.map(|(left, right)| left[a % PANEL] * right[b % PANEL]).sum();
                    prop_assert!((product - f64::from(a == b)).abs() < 2e-15);
                }
            }
        }
    }

    #[test]
    fn parts_are_cut_between_top_cells_and_then_in_halves() {
        let starts = (0..8).map(|index| Hierarchy::start_of_part(1_300, 2, 3, index));
        assert!(starts.eq([0, 128, 256, 512, 768, 896, 1_024, 1_280]));
    }
}
