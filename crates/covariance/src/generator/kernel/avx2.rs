//! Four entries at a time.

use std::arch::x86_64::*;

use super::table::{OFFSET_MASK, OFFSET_SHIFT};
use super::{Column, Columns, Offsets, PARTS, Passes, Rows, in_blocks};
use crate::Covariance;
use crate::octave::{ARGUMENT_BITS, CUBIC_BITS, HALF_WIDTH};

const WIDTH: usize = 4;

#[target_feature(enable = "avx2,fma")]
pub(super) fn fill<const USED: usize>(
    covariance: &Covariance,
    rows: &Rows,
    columns: &Columns,
    panel: &mut [Column],
) {
    // SAFETY: this function has the features.
    unsafe { in_blocks::<Avx2, USED>(covariance, rows, columns, panel) }
}

#[target_feature(enable = "avx2,fma")]
pub(super) fn at_squares(covariance: &Covariance, panel: &mut [Column]) {
    // SAFETY: this function has the features.
    unsafe { super::at_squares::<Avx2>(covariance, panel) }
}

/// The least and the most among the upper halves of some squared distances, lane by lane.
struct Ends(__m256i, __m256i);

impl Ends {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn new() -> Self {
        Self(_mm256_set1_epi32(-1), _mm256_setzero_si256())
    }

    /// Takes in one column, and writes its offsets.
    /// Of each eight entries, the offsets are written in the order 0 1 4 5 2 3 6 7, which one shuffle gives.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn note(&mut self, squares: [__m256d; 4], offsets: &mut Offsets) {
        let mut offset = |a, b| {
            let upper = _mm256_shuffle_ps::<0b11_01_11_01>(_mm256_castpd_ps(a), _mm256_castpd_ps(b));
            let upper = _mm256_castps_si256(upper);
            *self = Self(_mm256_min_epu32(self.0, upper), _mm256_max_epu32(self.1, upper));
            let shifted = _mm256_srli_epi32::<{ OFFSET_SHIFT as i32 }>(upper);
            _mm256_and_si256(shifted, _mm256_set1_epi32(OFFSET_MASK as i32))
        };
        offsets.write(bytemuck::cast([offset(squares[0], squares[1]), offset(squares[2], squares[3])]));
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn reduced(self) -> (u32, u32) {
        let Self(least, most) = self;
        // The least is the complement of the most among the complements, so one reduction finds both.
        let least = _mm256_xor_si256(least, _mm256_set1_epi32(-1));
        let both = _mm256_max_epu32(_mm256_unpacklo_epi32(least, most), _mm256_unpackhi_epi32(least, most));
        let both = _mm_max_epu32(_mm256_castsi256_si128(both), _mm256_extracti128_si256::<1>(both));
        let both = _mm_cvtsi128_si64(_mm_max_epu32(both, _mm_unpackhi_epi64(both, both)));
        (!(both as u32), (both >> 32) as u32)
    }
}

struct Avx2;

impl Passes for Avx2 {
    type Vectors = [__m256d; 4];

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    unsafe fn measure<const USED: usize>(
        rows: [Self::Vectors; USED],
        columns: [&[f64]; USED],
        block: &mut [Column],
        offsets: &mut [Offsets],
    ) -> (u32, u32) {
        let mut ends = Ends::new();
        for (index, (column, offsets)) in block.iter_mut().zip(offsets).enumerate() {
            let square = |quarter: usize| {
                let apart =
                    |part: usize| _mm256_sub_pd(rows[part][quarter], _mm256_set1_pd(columns[part][index]));
                let gap = |axis| {
                    if USED == PARTS { _mm256_add_pd(apart(axis), apart(axis + 3)) } else { apart(axis) }
                };
                let sum = _mm256_fmadd_pd(gap(1), gap(1), _mm256_mul_pd(gap(0), gap(0)));
                if USED == 2 { sum } else { _mm256_fmadd_pd(gap(2), gap(2), sum) }
            };
            let squares = [square(0), square(1), square(2), square(3)];
            ends.note(squares, offsets);
            *column = bytemuck::cast(squares);
        }
        ends.reduced()
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    unsafe fn locate(block: &[Column], offsets: &mut [Offsets]) -> (u32, u32) {
        let mut ends = Ends::new();
        for (column, offsets) in block.iter().zip(offsets) {
            ends.note(bytemuck::cast(*column), offsets);
        }
        ends.reduced()
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    unsafe fn evaluate(table: *const u8, block: &mut [Column], offsets: &[Offsets]) {
        for (column, offsets) in block.iter_mut().zip(offsets) {
            for (quarter, entries) in column.as_chunks_mut::<WIDTH>().0.iter_mut().enumerate() {
                // The first two coefficients of the entries `lane` and `lane + 2`, and their last two.
                // SAFETY: the caller vouches for the offsets, and these loads stay within a piece.
                let pairs = |lane: usize| unsafe {
                    let at = |slot: usize| {
                        let offset = offsets.assume_init_ref()[quarter / 2 * 8 + quarter % 2 * 2 + slot];
                        table.add(offset as usize).cast::<f64>()
                    };
                    let (near, far) = (at(lane), at(lane + 4));
                    let last = _mm256_castpd128_pd256(_mm_loadu_pd(near.add(2)));
                    (_mm256_loadu2_m128d(far, near), _mm256_blend_pd::<0b1100>(last, _mm256_loadu_pd(far)))
                };
                let square: __m256d = bytemuck::cast(*entries);
                let tail = _mm256_and_pd(square, _mm256_set1_pd(f64::from_bits(ARGUMENT_BITS)));
                let x =
                    _mm256_sub_pd(_mm256_or_pd(tail, _mm256_set1_pd(1.0)), _mm256_set1_pd(1.0 + HALF_WIDTH));
                let (even, odd) = (pairs(0), pairs(1));
                let (low, high) = ([even.0, odd.0], [even.1, odd.1]);
                let cubic = _mm256_unpackhi_pd(high[0], high[1]);
                let quartic = _mm256_slli_epi64::<{ CUBIC_BITS as i32 }>(_mm256_castpd_si256(cubic));
                let sum = _mm256_fmadd_pd(_mm256_castsi256_pd(quartic), x, cubic);
                let sum = _mm256_fmadd_pd(sum, x, _mm256_unpacklo_pd(high[0], high[1]));
                let sum = _mm256_fmadd_pd(sum, x, _mm256_unpackhi_pd(low[0], low[1]));
                *entries = bytemuck::cast(_mm256_fmadd_pd(sum, x, _mm256_unpacklo_pd(low[0], low[1])));
            }
        }
    }
}
