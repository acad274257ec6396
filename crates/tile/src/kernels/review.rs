//! A checksum for a [rotation](super::quads::rotate), after Huang and Abraham, at a quarter of its arithmetic.
//!
//! A rotation takes each wanted quad of the square's columns by itself. The sum of those four is rotated again here, as one column.

use bytemuck::Zeroable;

use super::family::{Family, Job};
use super::quads::{Mask, QUAD, QUADS_IN_PANEL, Quad, row_sums};
use super::simd::{Isa, Solving, Vector};
use crate::{Aligned, PANEL, Square};

type Lanes = [f64; PANEL];

/// For one rotation, the sum of each of its quads of columns, once a review has wanted that.
#[derive(Default, Zeroable)]
pub struct Summed {
    sums: [Lanes; QUADS_IN_PANEL],
    are_known: [bool; QUADS_IN_PANEL],
}

impl Summed {
    /// Makes it ready for another rotation.
    pub fn clear(&mut self) {
        self.are_known = Default::default();
    }
}

/// What a second look at a square and its rotated quads finds.
#[derive(Clone, Copy)]
pub struct Reviewed {
    /// The norm of what the quads' sums miss. It is mere rounding if they are right.
    pub gap: f64,
    /// The Frobenius norm of the square.
    pub norm: f64,
    /// The sum of its entries.
    pub sum: f64,
}

/// Reviews what [`rotate`](super::quads::rotate) wrote for a mask, or else [`rotate_transposed`](super::quads::rotate_transposed). The rotations are those of the square
/// as it is given.
pub fn review<const TRANSPOSED: bool>(
    (quads, mask): (&[Quad; PANEL], Mask),
    square: &Square,
    [rows, columns]: [&Square; 2],
    of_columns: &mut Summed,
) -> Reviewed {
    Family::current().run(Reviewing::<TRANSPOSED> { quads, mask, square, rows, columns, of_columns })
}

struct Reviewing<'a, const TRANSPOSED: bool> {
    quads: &'a [Quad; PANEL],
    mask: Mask,
    square: &'a Square,
    rows: &'a Square,
    columns: &'a Square,
    of_columns: &'a mut Summed,
}

impl<const TRANSPOSED: bool> Job for Reviewing<'_, TRANSPOSED> {
    type Output = Reviewed;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Reviewed {
        let Self { quads, mask, square, rows, columns, of_columns: Summed { sums, are_known } } = self;
        let (down, across) = if TRANSPOSED { (QUADS_IN_PANEL, 1) } else { (1, QUADS_IN_PANEL) };
        let mut squares = [0.0; QUAD];
        for (nth, weights) in sums.iter_mut().enumerate() {
            let wanted = mask >> (nth * across) & if TRANSPOSED { 0x1111 } else { 0xf };
            if wanted == 0 {
                continue;
            }
            if !std::mem::replace(&mut are_known[nth], true) {
                *weights = sum_of_quad(isa, columns, nth);
            }
            let Aligned(half) = &times(isa, square, weights);
            let Aligned(whole) = &mut Aligned([[0.0; QUAD]; QUADS_IN_PANEL]);
            if wanted == 1 {
                let mut strands = [[0.0; QUAD]; QUAD];
                for (r, (weights, &factor)) in rows.iter().zip(half).enumerate() {
                    strands[r % QUAD] = isa.add_multiple(strands[r % QUAD], weights.as_chunks().0[0], factor);
                }
                whole[0] = row_sums(isa, &strands);
            } else {
                *whole = bytemuck::cast(times(isa, rows, half).0);
            }
            for (row, expected) in whole.iter().enumerate().take(if wanted == 1 { 1 } else { QUADS_IN_PANEL })
            {
                let quad = &quads[nth * across + row * down];
                let found = row_sums(isa, &if TRANSPOSED { isa.transposed_if(true, quad) } else { *quad });
                let gaps = isa.add_multiple(*expected, found, -1.0);
                squares.iter_mut().zip(gaps).for_each(|(square, gap)| *square += gap * gap);
            }
        }
        let ([norm, sum], [a, b, c, d]) = (measure(isa, square), squares);
        Reviewed { gap: ((a + b) + (c + d)).sqrt(), norm, sum }
    }
}

/// A square's norm and the sum of its entries, with the bits that a [`review`] gives.
pub fn norm_and_sum(square: &Square) -> [f64; 2] {
    Family::current().run(Measuring(square))
}

struct Measuring<'a>(&'a Square);

impl Job for Measuring<'_> {
    type Output = [f64; 2];

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> [f64; 2] {
        measure(isa, self.0)
    }
}

/// Of each old variable, its weights in the `nth` quad of new ones.
#[inline(always)]
fn sum_of_quad<I: Isa>(isa: I, rotation: &Square, nth: usize) -> Lanes {
    let mut sums = [[0.0; QUAD]; QUADS_IN_PANEL];
    for (sums, rows) in sums.iter_mut().zip(rotation.as_chunks::<QUAD>().0) {
        let mut quad = Quad::default();
        quad.iter_mut().zip(rows).for_each(|(to, row)| *to = row.as_chunks().0[nth]);
        *sums = row_sums(isa, &isa.transposed_if(true, &quad));
    }
    bytemuck::cast(sums)
}

/// One combination of a square's columns.
#[inline(always)]
fn times<I: Isa>(_: I, square: &Square, weights: &Lanes) -> Aligned<Lanes> {
    let (mut product, lanes) = (Aligned([0.0; PANEL]), I::Double::LANES);
    for lane in (0..PANEL).step_by(2 * lanes) {
        // SAFETY: the first argument proves the features, and two vectors divide a panel.
        unsafe {
            let (mut strands, one) = ([[I::Double::zero(); 2]; 4], I::Double::splat(1.0));
            for (columns, weights) in square.as_chunks::<4>().0.iter().zip(weights.as_chunks::<4>().0) {
                for (k, m) in [(0, 0), (0, 1), (1, 0), (1, 1), (2, 0), (2, 1), (3, 0), (3, 1)] {
                    let column = I::Double::load(columns[k].as_ptr().add(lane + m * lanes));
                    strands[k][m] = column.mul_add(I::Double::splat(weights[k]), strands[k][m]);
                }
            }
            let [a, b, c, d] = strands;
            for m in 0..2 {
                let sum = a[m].mul_add(one, b[m]).mul_add(one, c[m].mul_add(one, d[m]));
                sum.store(product.0.as_mut_ptr().add(lane + m * lanes));
            }
        }
    }
    product
}

/// A square's norm, and the sum of its entries.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
fn measure<I: Isa>(_: I, square: &Square) -> [f64; 2] {
    // SAFETY: the first argument proves the features, and four vectors divide a square.
    unsafe {
        let (mut strands, one, lanes) =
            ([[I::Double::zero(); 4]; 2], I::Double::splat(1.0), I::Double::LANES);
        for entries in square.as_flattened().chunks_exact(4 * lanes) {
            for k in 0..4 {
                let entries = I::Double::load(entries.as_ptr().add(k * lanes));
                strands[0][k] = entries.mul_add(entries, strands[0][k]);
                strands[1][k] = entries.mul_add(one, strands[1][k]);
            }
        }
        let mut totals = [0.0; 2];
        for (total, [a, b, c, d]) in totals.iter_mut().zip(strands) {
            *total = a.mul_add(one, b).mul_add(one, c.mul_add(one, d)).sum();
        }
        [totals[0].sqrt(), totals[1]]
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use itertools::iproduct;

    use super::super::family::UNDER_TEST;
    use super::*;
    use crate::{rotate, rotate_transposed};

    #[test]
    fn any_wrong_entry_of_a_wanted_quad_shows_in_full() {
        let [square, rows, columns]: [Square; 3] =
            from_fn(|nth| from_fn(|c| from_fn(|r| ((nth * 256 + c * 16 + r).pow(2) as f64).sin() / 4.0)));
        for (family, mask, is_transposed) in
            iproduct!(Family::available(), [1, 0x11, 0x13, 0x1208, 0xffff], [false, true])
        {
            UNDER_TEST.set(Some(family));
            let (mut quads, mut summed) = ([[[f64::NAN; QUAD]; QUAD]; PANEL], Summed::default());
            let mut review = |quads: &[Quad; PANEL]| match is_transposed {
                true => review::<true>((quads, mask), &square, [&rows, &columns], &mut summed),
                false => review::<false>((quads, mask), &square, [&rows, &columns], &mut summed),
            };
            match is_transposed {
                true => rotate_transposed(&mut quads, mask, &square, [&columns, &rows]),
                false => rotate(&mut quads, mask, &square, [&rows, &columns]),
            }
            let (Reviewed { gap, norm, sum }, entries) = (review(&quads), square.as_flattened());
            assert!(gap < 1e-14 && (norm - crate::dot(entries, entries).sqrt()).abs() < 1e-14);
            assert!(
                [norm, sum] == norm_and_sum(&square) && (sum - entries.iter().sum::<f64>()).abs() < 1e-13
            );
            for (bit, entry) in iproduct!((0..PANEL).filter(|bit| mask >> bit & 1 == 1), 0..PANEL) {
                let mut wrong = quads;
                wrong[bit].as_flattened_mut()[entry] += 1e-9;
                assert!((review(&wrong).gap - 1e-9).abs() < 1e-14, "{mask:x} {bit} {entry}");
            }
        }
    }
}
