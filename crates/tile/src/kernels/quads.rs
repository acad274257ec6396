//! Blocks of 4 by 4, made by rotating squares on both sides.
//!
//! A *rotation* is a square whose entry `[r][v]` is the weight of old variable `r` in new variable `v`.

use super::family::{Family, Job};
use super::prefetch;
use super::simd::{Isa, Solving, Vector};
use crate::buffer::LINE;
use crate::{Aligned, PANEL, Square};

/// Variables that are taken or left together.
pub const QUAD: usize = 4;
/// Along the side of a square.
pub const QUADS_IN_PANEL: usize = PANEL / QUAD;

/// The sums in a [`Sketch`](crate::Sketch).
pub const SKETCHES: usize = 8;

/// Indexed by column, then by row.
pub type Quad = [[f64; QUAD]; QUAD];

/// A bit for each quad of a square, column after column.
pub type Mask = u16;

/// Which rows of quads a mask has any of, and which columns.
#[inline(always)]
pub(super) fn sides(mask: Mask) -> [[bool; QUADS_IN_PANEL]; 2] {
    let (row, column) =
        (|r: usize| mask >> r & 0x1111 != 0, |c: usize| mask >> (c * QUADS_IN_PANEL) & 0xf != 0);
    [[row(0), row(1), row(2), row(3)], [column(0), column(1), column(2), column(3)]]
}

/// All quads that are in one of a mask's rows, and in one of its columns.
#[inline]
pub fn hull(mask: Mask) -> Mask {
    ((mask | mask >> 4 | mask >> 8 | mask >> 12) & 0xf)
        * ((mask | mask >> 1 | mask >> 2 | mask >> 3) & 0x1111)
}

#[inline(always)]
pub(super) fn fetch(quad: *const Quad) {
    prefetch::into_l2(quad.cast::<u8>());
    prefetch::into_l2(quad.cast::<u8>().wrapping_add(LINE));
}

/// Writes at least those quads of `rows' square columns` that the mask has, for two rotations. Their bits do not depend on it.
#[inline(always)]
pub fn rotate(quads: &mut [Quad; PANEL], mask: Mask, square: &Square, [rows, columns]: [&Square; 2]) {
    Family::current().run(Rotate::<false> { quads, mask, square, rows, columns });
}

/// The same from the transpose of the square, and with other roundings. It is quick if few rows of quads are wanted, and
/// [`rotate`] if few columns are.
#[inline(always)]
pub fn rotate_transposed(
    quads: &mut [Quad; PANEL],
    mask: Mask,
    square: &Square,
    [columns, rows]: [&Square; 2],
) {
    Family::current().run(Rotate::<true> { quads, mask, square, rows, columns });
}

/// The rotations are those of the square as it is given.
struct Rotate<'a, const TRANSPOSED: bool> {
    quads: &'a mut [Quad; PANEL],
    mask: Mask,
    square: &'a Square,
    rows: &'a Square,
    columns: &'a Square,
}

impl<const TRANSPOSED: bool> Job for Rotate<'_, TRANSPOSED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        // How far it is in the result to the next quad of a column of the square, and to the next column.
        let (down, across) = if TRANSPOSED { (QUADS_IN_PANEL, 1) } else { (1, QUADS_IN_PANEL) };
        for nth in 0..QUADS_IN_PANEL {
            let wanted = self.mask >> (nth * across) & if TRANSPOSED { 0x1111 } else { 0xf };
            if wanted == 0 {
                continue;
            }
            let Aligned(half) = &combine(isa, self.square, |c, v| self.columns[c][nth * QUAD + v]);
            if wanted == 1 {
                let mut quad = [[0.0; QUAD]; QUAD];
                for (r, weights) in self.rows.iter().enumerate() {
                    for (sums, half) in quad.iter_mut().zip(half) {
                        *sums = isa.add_multiple(*sums, weights.as_chunks().0[0], half[r]);
                    }
                }
                self.quads[nth * across] = if TRANSPOSED { isa.transposed_if(true, &quad) } else { quad };
            } else {
                let Aligned(whole) = &combine(isa, self.rows, |r, v| half[v][r]);
                for row in 0..QUADS_IN_PANEL {
                    let mut quad = Quad::default();
                    for v in 0..QUAD {
                        quad[v] = whole[v].as_chunks().0[row];
                    }
                    self.quads[nth * across + row * down] =
                        if TRANSPOSED { isa.transposed_if(true, &quad) } else { quad };
                }
            }
        }
    }
}

#[inline(always)]
pub(super) fn row_sums<I: Isa>(isa: I, [a, b, c, d]: &Quad) -> [f64; QUAD] {
    isa.add_multiple(isa.add_multiple(*a, *b, 1.0), isa.add_multiple(*c, *d, 1.0), 1.0)
}

/// Four combinations of some columns.
#[inline(always)]
pub(super) fn combine<I: Isa>(
    isa: I,
    columns: &[[f64; PANEL]],
    weight: impl Fn(usize, usize) -> f64,
) -> Aligned<[[f64; PANEL]; QUAD]> {
    combine_rows(isa, columns, PANEL, weight)
}

/// The same in at least so many of their first `rows`.
#[inline(always)]
pub(super) fn combine_rows<I: Isa>(
    isa: I,
    columns: &[[f64; PANEL]],
    rows: usize,
    weight: impl Fn(usize, usize) -> f64,
) -> Aligned<[[f64; PANEL]; QUAD]> {
    let (mut combined, lanes) = (Aligned([[0.0; PANEL]; QUAD]), I::Double::LANES);
    for lane in (0..rows.min(PANEL)).step_by(2 * lanes) {
        match rows - lane <= lanes {
            true => combine_lanes::<I, 1>(isa, columns, lane, &weight, &mut combined.0),
            false => combine_lanes::<I, 2>(isa, columns, lane, &weight, &mut combined.0),
        }
    }
    combined
}

/// The same in one or two vectors from this `lane` on, which is a multiple of two vectors.
#[inline(always)]
fn combine_lanes<I: Isa, const M: usize>(
    _: I,
    columns: &[[f64; PANEL]],
    lane: usize,
    weight: &impl Fn(usize, usize) -> f64,
    combined: &mut [[f64; PANEL]; QUAD],
) {
    let lanes = I::Double::LANES;
    // SAFETY: the first argument proves the features, and two vectors divide a panel.
    unsafe {
        let mut sums = [[I::Double::zero(); M]; QUAD];
        for (c, column) in columns.iter().enumerate() {
            let mut entries = [I::Double::zero(); M];
            for (m, entries) in entries.iter_mut().enumerate() {
                *entries = I::Double::load(column.as_ptr().add(lane + m * lanes));
            }
            for (v, sums) in sums.iter_mut().enumerate() {
                let weight = I::Double::splat(weight(c, v));
                for (sum, entries) in sums.iter_mut().zip(entries) {
                    *sum = entries.mul_add(weight, *sum);
                }
            }
        }
        for (column, sums) in combined.iter_mut().zip(sums) {
            for (m, sum) in sums.into_iter().enumerate() {
                sum.store(column.as_mut_ptr().add(lane + m * lanes));
            }
        }
    }
}
