//! Eight entries at a time.

use std::arch::x86_64::*;

use super::table::{OFFSET_MASK, OFFSET_SHIFT};
use super::{Column, Columns, Line, Offsets, PARTS, Passes, Rows, in_blocks};
use crate::Covariance;
use crate::octave::{ARGUMENT_BITS, CUBIC_BITS, HALF_WIDTH};

const WIDTH: usize = 8;

#[target_feature(enable = "avx512f")]
pub(super) fn fill<const USED: usize>(
    covariance: &Covariance,
    rows: &Rows,
    columns: &Columns,
    panel: &mut [Column],
) {
    // SAFETY: this function has the features.
    unsafe { in_blocks::<Avx512, USED>(covariance, rows, columns, panel) }
}

/// As [`super::transposed`]. Loading half a line at a time saves one of the three rounds of shuffles.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn transposed(lines: &[&Line; 2 * WIDTH]) -> [Column; 8] {
    let mut words = [[_mm512_setzero_pd(); 2]; 8];
    for (half, lines) in lines.as_chunks::<WIDTH>().0.iter().enumerate() {
        for (part, words) in words.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let four = powers(|lane| bytemuck::cast(lines[lane].as_chunks::<4>().0[part]));
            words.iter_mut().zip(four).for_each(|(word, lanes)| word[half] = lanes);
        }
    }
    bytemuck::cast(words)
}

/// Turns the four coefficients of each of eight lanes into a register for each coefficient.
#[inline]
#[target_feature(enable = "avx512f")]
fn powers(piece: impl Fn(usize) -> __m256d) -> [__m512d; 4] {
    let two = |lane| _mm512_insertf64x4::<1>(_mm512_castpd256_pd512(piece(lane)), piece(lane + 2));
    let (a, b, c, d) = (two(0), two(1), two(4), two(5));
    let even = [_mm512_unpacklo_pd(a, b), _mm512_unpacklo_pd(c, d)];
    let odd = [_mm512_unpackhi_pd(a, b), _mm512_unpackhi_pd(c, d)];
    let low = |[a, b]: [__m512d; 2]| _mm512_shuffle_f64x2::<0b10_00_10_00>(a, b);
    let high = |[a, b]: [__m512d; 2]| _mm512_shuffle_f64x2::<0b11_01_11_01>(a, b);
    [low(even), low(odd), high(even), high(odd)]
}

#[target_feature(enable = "avx512f")]
pub(super) fn at_squares(covariance: &Covariance, panel: &mut [Column]) {
    // SAFETY: this function has the features.
    unsafe { super::at_squares::<Avx512>(covariance, panel) }
}

/// The least and the most among the upper halves of some squared distances, lane by lane.
struct Ends(__m512i, __m512i);

impl Ends {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn new() -> Self {
        Self(_mm512_set1_epi32(-1), _mm512_setzero_si512())
    }

    /// Takes in one column, and writes its offsets.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn note(&mut self, squares: [__m512d; 2], offsets: &mut Offsets) {
        let odd = _mm512_setr_epi32(1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27, 29, 31);
        let upper =
            _mm512_permutex2var_epi32(_mm512_castpd_si512(squares[0]), odd, _mm512_castpd_si512(squares[1]));
        *self = Self(_mm512_min_epu32(self.0, upper), _mm512_max_epu32(self.1, upper));
        let shifted = _mm512_srli_epi32::<OFFSET_SHIFT>(upper);
        offsets.write(bytemuck::cast(_mm512_and_si512(shifted, _mm512_set1_epi32(OFFSET_MASK as i32))));
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn reduced(self) -> (u32, u32) {
        (_mm512_reduce_min_epu32(self.0), _mm512_reduce_max_epu32(self.1))
    }
}

struct Avx512;

impl Passes for Avx512 {
    type Vectors = [__m512d; 2];

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn measure<const USED: usize>(
        rows: [Self::Vectors; USED],
        columns: [&[f64]; USED],
        block: &mut [Column],
        offsets: &mut [Offsets],
    ) -> (u32, u32) {
        let mut ends = Ends::new();
        for (index, (column, offsets)) in block.iter_mut().zip(offsets).enumerate() {
            let square = |half: usize| {
                let apart =
                    |part: usize| _mm512_sub_pd(rows[part][half], _mm512_set1_pd(columns[part][index]));
                let gap = |axis| {
                    if USED == PARTS { _mm512_add_pd(apart(axis), apart(axis + 3)) } else { apart(axis) }
                };
                let sum = _mm512_fmadd_pd(gap(1), gap(1), _mm512_mul_pd(gap(0), gap(0)));
                if USED == 2 { sum } else { _mm512_fmadd_pd(gap(2), gap(2), sum) }
            };
            let squares = [square(0), square(1)];
            ends.note(squares, offsets);
            *column = bytemuck::cast(squares);
        }
        ends.reduced()
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn locate(block: &[Column], offsets: &mut [Offsets]) -> (u32, u32) {
        let mut ends = Ends::new();
        for (column, offsets) in block.iter().zip(offsets) {
            ends.note(bytemuck::cast(*column), offsets);
        }
        ends.reduced()
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn evaluate(table: *const u8, block: &mut [Column], offsets: &[Offsets]) {
        for (column, offsets) in block.iter_mut().zip(offsets) {
            for (half, entries) in column.as_chunks_mut::<WIDTH>().0.iter_mut().enumerate() {
                // SAFETY: the caller vouches for the offsets, and a piece is as long as this load.
                let piece = |lane: usize| unsafe {
                    _mm256_loadu_pd(table.add(offsets.assume_init_ref()[half * WIDTH + lane] as usize).cast())
                };
                let [constant, linear, square, shared] = powers(piece);

                let tail =
                    _mm512_and_si512(bytemuck::cast(*entries), _mm512_set1_epi64(ARGUMENT_BITS as i64));
                let mantissa = _mm512_or_si512(tail, _mm512_castpd_si512(_mm512_set1_pd(1.0)));
                let x = _mm512_sub_pd(_mm512_castsi512_pd(mantissa), _mm512_set1_pd(1.0 + HALF_WIDTH));
                let quartic = _mm512_slli_epi64::<CUBIC_BITS>(_mm512_castpd_si512(shared));
                let sum = _mm512_fmadd_pd(_mm512_castsi512_pd(quartic), x, shared);
                let sum = _mm512_fmadd_pd(_mm512_fmadd_pd(sum, x, square), x, linear);
                *entries = bytemuck::cast(_mm512_fmadd_pd(sum, x, constant));
            }
        }
    }
}
