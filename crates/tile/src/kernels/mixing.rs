//! Rotating the covariances between two *blocks* of four cells, whose variables may be mixed across the cells.
//!
//! A block's *panel* `k` is made of quad `k` of each cell. After each cell's own rotation, a *mixing* rotates the first
//! two panels together.

use std::mem::MaybeUninit;

use super::family::{Family, Job};
use super::fingerprint::{self, Fingerprint};
use super::quads::{Mask, QUAD, QUADS_IN_PANEL, Quad, combine, combine_rows, fetch, row_sums};
use super::real::{add_dots, weighted_sum};
use super::simd::Isa;
use crate::{Aligned, BLANK, PANEL, Square, add_products, add_products_transposed};

/// The quads of each cell that a mixing takes.
pub const MIXED_QUADS: usize = 2;
/// The quads between two blocks.
pub const BLOCK_QUADS: usize = PANEL * PANEL;
/// In a block.
const CELLS: usize = QUADS_IN_PANEL;

/// Entry `[to][from][r][v]` is the weight of variable `r` of panel `from` in variable `v` of panel `to`.
pub type Mixing = [[Square; MIXED_QUADS]; MIXED_QUADS];
/// The squares between two blocks, by the cell of the rows and then that of the columns.
pub type BlockSquares = [[Square; CELLS]; CELLS];

/// The orthogonal map from a block's variables to its smooth variables and details.
#[derive(Clone, Copy)]
pub struct BlockBasis<'a> {
    /// One for each cell. They come first.
    pub rotations: &'a [Square; CELLS],
    /// None stands for the identity.
    pub mixing: Option<&'a Mixing>,
}

impl BlockBasis<'_> {
    /// Rotates a panel of vectors on the block's cells. Afterwards each cell starts with its smooth quad.
    pub fn analyse(self, cells: &mut [Square; CELLS]) {
        for (cell, rotation) in cells.iter_mut().zip(self.rotations) {
            let given = std::mem::replace(cell, BLANK);
            add_products_transposed(cell, &[given], std::slice::from_ref(rotation));
        }
        if let Some(mixing) = self.mixing {
            mix(cells, |to, panel, given| add_products_transposed(panel, given, &mixing[to]));
        }
    }

    /// The transpose of [`Self::analyse`], which undoes it.
    pub fn synthesize(self, cells: &mut [Square; CELLS]) {
        if let Some(mixing) = self.mixing {
            let squares = mixing.as_flattened();
            mix(cells, |from, panel, given| add_products(panel, given, &squares[from..], MIXED_QUADS));
        }
        for (cell, rotation) in cells.iter_mut().zip(self.rotations) {
            let given = std::mem::replace(cell, BLANK);
            add_products(cell, &[given], std::slice::from_ref(rotation), 1);
        }
    }

    /// As [`Self::analyse`], for one vector.
    #[inline(always)]
    pub fn analyse_vector(self, cells: &mut [[f64; PANEL]; CELLS]) {
        for (cell, rotation) in cells.iter_mut().zip(self.rotations) {
            *cell = weighted_sum(rotation, cell);
        }
        if let Some(mixing) = self.mixing {
            mix(
                cells,
                #[inline(always)]
                |to, panel, given| *panel = weighted_sum(mixing[to].as_flattened(), given.as_flattened()),
            );
        }
    }

    /// The weights of the sum of some `columns`, among the first `quads` of every cell.
    #[inline(always)]
    fn weights_of_sum(self, quads: usize, columns: Mask) -> [[f64; PANEL]; CELLS] {
        let mut cells = [[0.0; PANEL]; CELLS];
        for (nth, quad) in cells.as_flattened_mut().as_chunks_mut().0.iter_mut().enumerate() {
            *quad = [f64::from(nth % QUADS_IN_PANEL < quads && columns >> nth & 1 != 0); QUAD];
        }
        if let Some(mixing) = self.mixing {
            mix(
                &mut cells,
                #[inline(always)]
                |from, panel, given| {
                    for (mixing, given) in mixing.iter().zip(given).take(quads) {
                        add_dots(panel, &mixing[from], given);
                    }
                },
            );
        }
        for (cell, rotation) in cells.iter_mut().zip(self.rotations) {
            let given = std::mem::take(cell);
            add_dots(cell, rotation, &given);
        }
        cells
    }
}

/// Replaces the mixed panels. `make` is given the number of a panel, its zeros, and the panels as they were.
#[inline(always)]
pub(super) fn mix<T: Copy + Default>(
    cells: &mut [[T; PANEL]; CELLS],
    make: impl Fn(usize, &mut [T; PANEL], &[[T; PANEL]; MIXED_QUADS]),
) {
    let mut given = [[T::default(); PANEL]; MIXED_QUADS];
    for (k, panel) in given.iter_mut().enumerate() {
        panel
            .as_chunks_mut::<QUAD>()
            .0
            .iter_mut()
            .zip(&*cells)
            .for_each(|(quad, cell)| *quad = cell.as_chunks().0[k]);
    }
    for k in 0..MIXED_QUADS {
        let mut panel = [T::default(); PANEL];
        make(k, &mut panel, &given);
        cells
            .iter_mut()
            .zip(panel.as_chunks::<QUAD>().0)
            .for_each(|(cell, quad)| cell.as_chunks_mut().0[k] = *quad);
    }
}

/// Some of the quads between two blocks.
#[derive(Clone, Copy)]
pub struct Chosen {
    /// So many of the first quads of each cell of the rows.
    pub rows: usize,
    /// A bit for each quad of each cell.
    pub columns: Mask,
}

impl Chosen {
    /// Every quad.
    pub const ALL: Self = Self { rows: QUADS_IN_PANEL, columns: Mask::MAX };
}

/// Writes the rotated quads between two blocks: all [`BLOCK_QUADS`], or the sixteen smooth ones with the same bits.
/// They go by the cell of the columns, then that of the rows, and within that pair as [`rotate`](crate::rotate) has them.
/// Only those that are `chosen` are written.
pub fn rotate_blocks<const N: usize>(
    (quads, chosen): (&mut [Quad; N], Chosen),
    squares: &BlockSquares,
    bases: [BlockBasis; 2],
) {
    Family::current().run(Rotate { quads, chosen, squares, bases });
}

/// How many quads of each cell are among `N` between two blocks.
const fn quads_of_cell(n: usize) -> usize {
    assert!(n == PANEL || n == BLOCK_QUADS);
    n.isqrt() / CELLS
}

struct Rotate<'a, const N: usize> {
    quads: &'a mut [Quad; N],
    chosen: Chosen,
    squares: &'a BlockSquares,
    bases: [BlockBasis<'a>; 2],
}

impl<const N: usize> Job for Rotate<'_, N> {
    type Output = ();

    /// Takes the columns through both stages, a panel at a time, and then the rows of each quad of those columns.
    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let (Self { quads, chosen, squares, bases: [rows, columns] }, wanted) =
            (self, const { quads_of_cell(N) });
        let down = chosen.rows.clamp(1, wanted);
        let Aligned(panels) = &mut Aligned([[[[0.0; QUAD]; QUAD]; CELLS]; QUADS_IN_PANEL]);
        // Clearing these would take 16 kB of stores.
        let mut unmixed =
            [[const { MaybeUninit::<Aligned<[[f64; PANEL]; QUAD]>>::uninit() }; MIXED_QUADS * CELLS]; CELLS];
        if columns.mixing.is_some() {
            for (squares, unmixed) in squares.iter().zip(&mut unmixed) {
                for (c, (square, rotation)) in squares.iter().zip(columns.rotations).enumerate() {
                    for k in 0..MIXED_QUADS {
                        unmixed[k * CELLS + c].write(combine(isa, square, |r, v| rotation[r][k * QUAD + v]));
                    }
                }
            }
        }
        for (k, c) in (0..wanted * CELLS).map(|quad| (quad / CELLS, quad % CELLS)) {
            if chosen.columns >> (c * QUADS_IN_PANEL + k) & 1 == 0 {
                continue;
            }
            for r in 0..CELLS {
                quads[((c * CELLS + r) * wanted + k) * wanted..][..down].iter().for_each(|quad| fetch(quad));
                let Aligned(half) = &match columns.mixing.and_then(|mixing| mixing.get(k)) {
                    Some(mixing) => {
                        // SAFETY: with a mixing all were written, and they lie end to end.
                        let unmixed =
                            unsafe { &*unmixed[r].as_ptr().cast::<[[f64; PANEL]; MIXED_QUADS * PANEL]>() };
                        combine(isa, unmixed, |r, v| mixing.as_flattened()[r][c * QUAD + v])
                    }
                    None => combine(isa, &squares[r][c], |r, v| columns.rotations[c][r][k * QUAD + v]),
                };
                let Aligned(whole) =
                    &combine_rows(isa, &rows.rotations[r], down.max(MIXED_QUADS) * QUAD, |r, v| half[v][r]);
                for (q, panel) in panels.iter_mut().enumerate() {
                    for v in 0..QUAD {
                        panel[r][v] = whole[v].as_chunks().0[q];
                    }
                }
            }
            for q in 0..down {
                let mut four = panels[q];
                if let Some(mixing) = rows.mixing.and_then(|mixing| mixing.get(q)) {
                    let given = panels.as_flattened();
                    let Aligned(mixed) =
                        &combine(isa, mixing.as_flattened(), |r, v| given[r / QUAD][v][r % QUAD]);
                    for (r, v) in (0..PANEL).map(|part| (part / QUAD, part % QUAD)) {
                        four[r][v] = mixed[v].as_chunks().0[r];
                    }
                }
                for (r, quad) in four.into_iter().enumerate() {
                    quads[((c * CELLS + r) * wanted + k) * wanted + q] = quad;
                }
            }
        }
    }
}

/// A second look at some quads, and at the squares that they were rotated from.
pub struct Review<const N: usize> {
    /// By how much the sums of their rows, all told, miss what they should be. It is mere rounding if they are right.
    pub gap: f64,
    /// Of the squares.
    pub square: Fingerprint,
    /// Of each quad.
    pub quads: [Fingerprint; N],
}

/// Reviews the result of [`rotate_blocks`], by rotating the sum of the columns, as Huang and Abraham do.
pub fn review_blocks<const N: usize>(
    (quads, chosen): (&[Quad; N], Chosen),
    squares: &BlockSquares,
    bases: [BlockBasis; 2],
) -> Review<N> {
    Family::current().run(Reviewing { quads, chosen, squares, bases })
}

struct Reviewing<'a, const N: usize> {
    quads: &'a [Quad; N],
    chosen: Chosen,
    squares: &'a BlockSquares,
    bases: [BlockBasis<'a>; 2],
}

impl<const N: usize> Job for Reviewing<'_, N> {
    type Output = Review<N>;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Review<N> {
        let (Self { quads, chosen, squares, bases: [rows, columns] }, wanted) =
            (self, const { quads_of_cell(N) });
        let (weights, mut sums) = (columns.weights_of_sum(wanted, chosen.columns), [[0.0; PANEL]; CELLS]);
        for (sums, squares) in sums.iter_mut().zip(squares) {
            *sums = weighted_sum(squares.as_flattened(), weights.as_flattened());
        }
        rows.analyse_vector(&mut sums);
        let mut review =
            Review { gap: 0.0, square: Fingerprint::default(), quads: [Fingerprint::default(); N] };
        let down = chosen.rows.clamp(1, wanted);
        for (nth, quads) in quads.chunks(wanted).enumerate() {
            if chosen.columns >> (nth / (wanted * CELLS) * QUADS_IN_PANEL + nth % wanted) & 1 == 0 {
                continue;
            }
            for (q, quad) in quads[..down].iter().enumerate() {
                let sums = &mut sums[nth / wanted % CELLS].as_chunks_mut().0[q];
                *sums = isa.add_multiple(*sums, row_sums(isa, quad), -1.0);
                review.quads[nth * wanted + q] = fingerprint::sum(quad.as_flattened());
            }
        }
        review.gap = sums.iter().flat_map(|cell| &cell[..down * QUAD]).map(|sum| sum.abs()).sum();
        review.square = fingerprint::sum(squares.as_flattened().as_flattened().as_flattened());
        review
    }
}
