//! Fills one panel of a tile, with the widest instructions that this CPU has.
#![allow(unsafe_code)]

use tile::PANEL;

use super::Matern;
use crate::sites::{PARTS, precise_squared_distance};

/// The sites of a panel's rows, part by part.
type Lanes = [[f64; PANEL]; PARTS];

/// Only the first `USED` parts of any site differ from zero.
pub(super) fn fill<const USED: usize>(
    matern: &Matern,
    rows: &Lanes,
    columns: [&[f64]; PARTS],
    panel: &mut [[f64; PANEL]],
) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the feature was just detected.
        return unsafe { avx512::fill::<USED>(matern, rows, columns, panel) };
    } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        // SAFETY: both features were just detected.
        return unsafe { with_fma(matern, rows, columns, panel) };
    }
    portable(matern, rows, columns, panel);
}

#[inline(always)]
fn portable(matern: &Matern, rows: &Lanes, columns: [&[f64]; PARTS], panel: &mut [[f64; PANEL]]) {
    for (index, column) in panel.iter_mut().enumerate() {
        let site = std::array::from_fn(|part| columns[part][index]);
        for (lane, entry) in column.iter_mut().enumerate() {
            *entry = precise_squared_distance(std::array::from_fn(|part| rows[part][lane]), site);
        }
        for entry in column {
            *entry = matern.at_squared_distance(*entry);
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,fma")]
fn with_fma(matern: &Matern, rows: &Lanes, columns: [&[f64]; PARTS], panel: &mut [[f64; PANEL]]) {
    portable(matern, rows, columns, panel);
}

/// Neighbouring rows and columns are close in space, so a block of them seldom spans more than two
/// octaves. Those fit in registers, where a lookup is one permutation instead of a gather.
#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use tile::PANEL;

    use super::{Lanes, PARTS};
    use crate::Matern;
    use crate::matern::octave::{ARGUMENT_BITS, DEGREE, HALF_WIDTH, OCTAVE_SHIFT, Octave, PIECE_SHIFT};

    const WIDTH: usize = 8;
    const BLOCK_COLUMNS: usize = 16;
    const BLOCK_VECTORS: usize = BLOCK_COLUMNS * PANEL / WIDTH;

    #[target_feature(enable = "avx512f")]
    pub fn fill<const USED: usize>(
        matern: &Matern,
        rows: &Lanes,
        columns: [&[f64]; PARTS],
        panel: &mut [[f64; PANEL]],
    ) {
        let mut scratch = [_mm512_setzero_pd(); BLOCK_VECTORS];
        for (index, block) in panel.chunks_mut(BLOCK_COLUMNS).enumerate() {
            let (entries, _) = block.as_flattened_mut().as_chunks_mut::<WIDTH>();
            let squares = &mut scratch[..entries.len()];
            let (nearest, furthest) = measure::<USED>(rows, &columns, index * BLOCK_COLUMNS, squares);
            if furthest - nearest < 2 {
                let window = Window::new(matern, nearest, furthest);
                for (entry, &square) in entries.iter_mut().zip(&*squares) {
                    store(entry, !0, window.at(square));
                }
            } else {
                sweep(matern, furthest, squares, entries);
            }
        }
    }

    /// Writes a block's squared distances, and returns the first and last octave among them.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn measure<const USED: usize>(
        rows: &Lanes,
        columns: &[&[f64]; PARTS],
        first: usize,
        squares: &mut [__m512d],
    ) -> (usize, usize) {
        let (mut least, mut most) = ([_mm512_set1_pd(f64::MAX); 2], [_mm512_setzero_pd(); 2]);
        for (halves, column) in squares.as_chunks_mut::<2>().0.iter_mut().zip(first..) {
            for (half, square) in halves.iter_mut().enumerate() {
                let apart = |part: usize| {
                    _mm512_sub_pd(
                        load(&rows[part].as_chunks().0[half]),
                        _mm512_set1_pd(columns[part][column]),
                    )
                };
                let gap = |axis: usize| {
                    if USED == PARTS { _mm512_add_pd(apart(axis), apart(axis + 3)) } else { apart(axis) }
                };
                let mut sum = _mm512_mul_pd(gap(0), gap(0));
                for axis in 1..USED.min(3) {
                    sum = _mm512_fmadd_pd(gap(axis), gap(axis), sum);
                }
                (least[half], most[half]) = (_mm512_min_pd(least[half], sum), _mm512_max_pd(most[half], sum));
                *square = sum;
            }
        }
        let least = _mm512_reduce_min_pd(_mm512_min_pd(least[0], least[1]));
        (octave_of(least), octave_of(_mm512_reduce_max_pd(_mm512_max_pd(most[0], most[1]))))
    }

    /// Fills a block that spans many octaves, two at a time from the top, passing over empty ones.
    #[target_feature(enable = "avx512f")]
    fn sweep(matern: &Matern, mut upper: usize, squares: &[__m512d], entries: &mut [[f64; WIDTH]]) {
        let start = |octave: usize| _mm512_set1_pd(f64::from_bits((octave as u64) << OCTAVE_SHIFT));
        loop {
            let lower = upper.saturating_sub(1);
            let (mut left, mut any_left, mut due) = (_mm512_setzero_pd(), 0, 0u32);
            for (index, &square) in squares.iter().enumerate() {
                let below = _mm512_cmp_pd_mask::<_CMP_LT_OQ>(square, start(lower));
                let inside = _mm512_mask_cmp_pd_mask::<_CMP_LT_OQ>(!below, square, start(upper + 1));
                left = _mm512_mask_max_pd(left, below, left, square);
                any_left |= below;
                due |= u32::from(inside != 0) << index;
            }
            let window = Window::new(matern, lower, upper);
            while due != 0 {
                let index = due.trailing_zeros() as usize;
                due &= due - 1;
                // Lanes below the window get nonsense, which a later pass overwrites.
                let open = _mm512_cmp_pd_mask::<_CMP_LT_OQ>(squares[index], start(upper + 1));
                store(&mut entries[index], open, window.at(squares[index]));
            }
            if any_left == 0 {
                return;
            }
            upper = octave_of(_mm512_reduce_max_pd(left));
        }
    }

    /// The coefficients of two adjacent octaves. The exponent's last bit chooses between them.
    struct Window<'a> {
        even: &'a Octave,
        odd: &'a Octave,
    }

    impl<'a> Window<'a> {
        #[inline]
        fn new(matern: &'a Matern, lower: usize, upper: usize) -> Self {
            let (even, odd) = if lower.is_multiple_of(2) { (lower, upper) } else { (upper, lower) };
            Self { even: matern.octave(even), odd: matern.octave(odd) }
        }

        #[inline]
        #[target_feature(enable = "avx512f")]
        fn at(&self, square: __m512d) -> __m512d {
            let bits = _mm512_castpd_si512(square);
            let piece = _mm512_srli_epi64::<PIECE_SHIFT>(bits);
            let tail = _mm512_and_si512(bits, _mm512_set1_epi64(ARGUMENT_BITS as i64));
            let mantissa = _mm512_or_si512(tail, _mm512_castpd_si512(_mm512_set1_pd(1.0)));
            let argument = _mm512_sub_pd(_mm512_castsi512_pd(mantissa), _mm512_set1_pd(1.0 + HALF_WIDTH));
            let coefficient = |power: usize| {
                let (even, odd) = (&self.even.coefficients[power], &self.odd.coefficients[power]);
                _mm512_permutex2var_pd(load(even), piece, load(odd))
            };
            let mut sum = coefficient(DEGREE);
            for power in (0..DEGREE).rev() {
                sum = _mm512_fmadd_pd(sum, argument, coefficient(power));
            }
            sum
        }
    }

    fn octave_of(square: f64) -> usize {
        (square.to_bits() >> OCTAVE_SHIFT) as usize
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load(from: &[f64; WIDTH]) -> __m512d {
        // SAFETY: the array is exactly one vector long.
        unsafe { _mm512_loadu_pd(from.as_ptr()) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn store(to: &mut [f64; WIDTH], lanes: __mmask8, vector: __m512d) {
        // SAFETY: the array is exactly one vector long.
        unsafe { _mm512_mask_storeu_pd(to.as_mut_ptr(), lanes, vector) }
    }
}
