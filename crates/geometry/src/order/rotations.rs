//! The wavelet basis of one block of a [`Hierarchy`]. It depends only on the sites under the block, so a node makes
//! just those that it reads.

use std::ops::Range;

use tile::{BlockBasis, MIXED_QUADS, Mixing, PANEL, QUAD, Square, TwofoldColumn};

use super::basis::{self, Weights, combined};
use super::hierarchy::{Hierarchy, SIBLINGS};
use crate::Sites;

/// Enough monomials to put the sixteen variables of a cell in order on a surface.
const CELL_DEGREE: usize = 5;
/// The variables of a cell that take part in a mixing.
const MIXED: usize = MIXED_QUADS * QUAD;

/// A few functions at one site, the largest about 1 in size. Smooth variables take them up before any polynomial, and the
/// larger first.
pub type Preferred = [f64; PANEL];

/// The rotations of a block's cells, and its mixing.
#[repr(C, align(64))]
pub struct Rotations {
    /// Entry `[r][v]` is the weight of a cell's variable `r` in its rotated variable `v`. At the finest level, row `r`
    /// includes any scale of its site. Without those it is orthogonal.
    pub cells: [Square; SIBLINGS],
    /// If the block is mixed. Its quads keep their numbers.
    pub mixing: Option<Box<Mixing>>,
    /// For each cell, the sum of each rotated variable's weights on the real sites.
    pub totals: [TwofoldColumn; SIBLINGS],
    /// Of a second computation of the totals.
    pub checksum: u64,
}

impl Rotations {
    /// For a block of a level. Only the first `count` of the ordered `sites` are real, and the rest are padding.
    /// Each real site of the block has its `preferred` functions, or none has. `below` gives the rotations of a block of a lower level.
    /// Any `scales` multiply the sites before they are rotated.
    pub fn new<'a>(
        (sites, count, scales): (&Sites, usize, Option<&crate::Paged<f64>>),
        (level, block): (usize, usize),
        is_mixed: bool,
        preferred: &[Preferred],
        below: &dyn Fn(usize, usize) -> &'a Self,
    ) -> Self {
        let (size, whole) = (Hierarchy::sites_in_cell(level), Hierarchy::sites_in_cell(level + 1));
        let own = count.min(block * whole)..count.min((block + 1) * whole);
        let points: Vec<_> = own.clone().map(|site| sites.charted(site)).collect();
        let weights = weights_in_cells(level, own, below);
        let mut cells = [std::array::from_fn(|r| std::array::from_fn(|v| f64::from(r == v))); SIBLINGS];
        let mut of_cells = preferred.chunks(size);
        for (cell, rotation, points, weights) in
            itertools::izip!(block * SIBLINGS.., &mut cells, points.chunks(size), weights.chunks(size))
        {
            let scales = scales
                .filter(|_| level == 0)
                .map_or(&[1.0; PANEL][..], |all| &all[cell * PANEL..(cell + 1) * PANEL]);
            let preferred = of_cells.next().unwrap_or_default();
            *rotation = basis::rotation(match level {
                0 => basis::moments(points, CELL_DEGREE, preferred, |site| (site, [scales[site]])),
                _ => basis::moments(points, CELL_DEGREE, preferred, |site| (0, weights[site])),
            });
            rotation.iter_mut().zip(scales).for_each(|(row, scale)| *row = row.map(|entry| scale * entry));
        }
        let mixing = is_mixed.then(|| {
            let rotated = |site: usize| {
                (site / size * MIXED, combined::<MIXED, _>(&weights[site], &cells[site / size]))
            };
            Box::new(by_panels(&basis::rotation(basis::moments(
                &points,
                basis::MOST_DEGREE,
                preferred,
                rotated,
            ))))
        });
        let before = std::array::from_fn(|nth| {
            let cell = block * SIBLINGS + nth;
            match level.checked_sub(1) {
                None => TwofoldColumn::from_fn(|r| f64::from(cell * PANEL + r < count).into()),
                Some(level) => below(level, cell).smooth_totals(),
            }
        });
        let basis = BlockBasis { rotations: &cells, mixing: mixing.as_deref() };
        let [totals, again] = [(); 2].map(|()| basis.analyse_exactly(std::hint::black_box(&before)));
        Self { cells, mixing, totals, checksum: tile::checksum(&again) }
    }

    /// The totals of the block's smooth variables, which are a cell of the next level.
    pub fn smooth_totals(&self) -> TwofoldColumn {
        TwofoldColumn::from_fn(|r| self.totals[r / QUAD].get(r % QUAD))
    }

    /// Whether the totals are still what their second computation gave.
    pub fn has_sound_totals(&self) -> bool {
        tile::checksum(&self.totals) == self.checksum
    }

    /// As the kernels take them.
    #[inline]
    pub fn basis(&self) -> BlockBasis<'_> {
        BlockBasis { rotations: &self.cells, mixing: self.mixing.as_deref() }
    }

    /// Turns sites' weights in the variables of one of the block's cells into those in the block's smooth variables.
    fn hand_up(&self, cell: usize, sites: &mut [Weights]) {
        let rotation = &self.cells[cell];
        let rows: Option<[Weights; MIXED]> = (self.mixing.as_deref())
            .map(|[smooth, _]| std::array::from_fn(|r| smooth[r / QUAD][cell * QUAD + r % QUAD]));
        tile::vectorized(
            #[inline(always)]
            || {
                for weights in sites {
                    let rotated: [f64; MIXED] = combined(weights, rotation);
                    *weights = [0.0; PANEL];
                    match &rows {
                        Some(rows) => *weights = combined(&rotated, rows),
                        None => weights[cell * QUAD..][..QUAD].copy_from_slice(&rotated[..QUAD]),
                    }
                }
            },
        );
    }
}

/// Each site's weights in the variables of its cell of a level, before that is rotated.
fn weights_in_cells<'a>(
    level: usize,
    sites: Range<usize>,
    rotations: &dyn Fn(usize, usize) -> &'a Rotations,
) -> Vec<Weights> {
    let mut weights = vec![[0.0; PANEL]; sites.len()];
    weights.iter_mut().zip(sites.clone()).for_each(|(weights, site)| weights[site % PANEL] = 1.0);
    for below in 0..level {
        let size = Hierarchy::sites_in_cell(below);
        for (cell, weights) in (sites.start / size..).zip(weights.chunks_mut(size)) {
            rotations(below, cell / SIBLINGS).hand_up(cell % SIBLINGS, weights);
        }
    }
    weights
}

/// Cuts up a mixing whose rows go cell by cell.
fn by_panels(mixing: &[[f64; SIBLINGS * MIXED]; SIBLINGS * MIXED]) -> Mixing {
    let row = |from: usize, r: usize| &mixing[r / QUAD * MIXED + from * QUAD + r % QUAD];
    std::array::from_fn(|to| {
        std::array::from_fn(|from| std::array::from_fn(|r| row(from, r).as_chunks().0[to]))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Level;

    proptest! {
        #[test]
        fn rotations_are_orthogonal_even_if_many_sites_coincide(
            points in prop::collection::vec(prop::array::uniform3(0..4u8), 1..600),
            scale in prop::sample::select(vec![1e-100, 1.0, 1e100]),
        ) {
            let sites = Sites::from_points(points.iter().map(|point| point.map(|x| scale * f64::from(x))));
            let (hierarchy, mut all) = (Hierarchy::new(&sites, 2), Vec::<Vec<Rotations>>::new());
            for (nth, (cells, grain)) in hierarchy.levels.into_iter().zip([scale, f64::MAX]).enumerate() {
                let level = Level::new(cells, grain);
                let of = |block| {
                    let (sites, is_mixed) = ((&hierarchy.sites, points.len(), None), level.is_mixed(block * SIBLINGS));
                    Rotations::new(sites, (nth, block), is_mixed, &[], &|level, block| &all[level][block])
                };
                all.push((0..level.count() / SIBLINGS).map(of).collect());
            }
            for rotation in all.iter().flatten().flat_map(|block| &block.cells) {
                for (a, b) in itertools::iproduct!(0..PANEL, 0..PANEL) {
                    let product: f64 = rotation.iter().map(|row| row[a] * row[b]).sum();
                    prop_assert!((product - f64::from(a == b)).abs() < 2e-15);
                }
            }
            for mixing in all.iter().flatten().flat_map(|block| &block.mixing) {
                for (a, b) in itertools::iproduct!(0..MIXED_QUADS * PANEL, 0..MIXED_QUADS * PANEL) {
                    let rows = mixing[a / PANEL].as_flattened().iter().zip(mixing[b / PANEL].as_flattened());
                    let product: f64 = rows.map(|(left, right)| left[a % PANEL] * right[b % PANEL]).sum();
                    prop_assert!((product - f64::from(a == b)).abs() < 2e-15);
                }
            }
        }
    }
}
