//! A polynomial of degree six in one cache line, good to 2^-69 over 1/256 of an octave.
//!
//! The argument is at most 2^-9, so only the constant and the linear term need more than a double.

use serde::Serialize;
use tile::{PANEL, Twofold, TwofoldColumn};

use crate::expansions::TERMS;
use crate::generator::kernel::{Line, transposed};
use crate::octave::{HALF_WIDTH, OCTAVE_SHIFT, PIECES};

const DEGREE: usize = 6;
const UPPER_HALF: u64 = u64::MAX << 32;

/// The coefficients from the constant up. The last word has the upper halves of the low parts of the first two.
#[derive(Clone, Copy, Serialize)]
#[repr(align(64))]
pub(super) struct Piece(pub Line);

impl Piece {
    pub const ZERO: Self = Self([0.0; DEGREE + 2]);

    /// Some pieces, each from a Taylor series about a point that is its offset below the piece's middle.
    pub fn panel(series: [&[Twofold; TERMS]; PANEL], offsets: [f64; PANEL]) -> [Self; PANEL] {
        let mut moved: [_; TERMS] =
            std::array::from_fn(|term| TwofoldColumn::from_fn(|row| series[row][term]));
        tile::vectorized(
            #[inline(always)]
            || {
                // Horner's rule, repeated, moves the series to the middle.
                for power in 0..=DEGREE + 1 {
                    let mut above = moved[TERMS - 1];
                    for term in moved[power..TERMS - 1].iter_mut().rev() {
                        for (row, offset) in offsets.into_iter().enumerate() {
                            above.set(row, term.get(row) + above.get(row) * offset);
                        }
                        *term = above;
                    }
                }
            },
        );
        std::array::from_fn(|row| Self::new(std::array::from_fn(|term| moved[term].get(row))))
    }

    /// From a Taylor series about its middle.
    fn new(mut series: [Twofold; DEGREE + 2]) -> Self {
        // The seventh power goes to the lower ones as a Chebyshev polynomial does, the least change.
        for (power, share) in [(5, 7.0 / 4.0), (3, -7.0 / 8.0), (1, 7.0 / 64.0)] {
            series[power] += series[DEGREE + 1] * (share * HALF_WIDTH.powi((DEGREE + 1 - power) as i32));
        }
        let lows = f64::from_bits(series[0].lo.to_bits() & UPPER_HALF | series[1].lo.to_bits() >> 32);
        Self(std::array::from_fn(|power| if power <= DEGREE { series[power].hi } else { lows }))
    }
}

/// How far the mantissa of each squared distance is from the middle of its part, in an octave of `PARTS` parts.
#[inline(always)]
pub(super) fn arguments<const PARTS: usize>(squares: &TwofoldColumn) -> TwofoldColumn {
    let one = 1_f64.to_bits();
    TwofoldColumn::from_fn(
        #[inline(always)]
        |row| {
            let bits = squares.hi[row].to_bits();
            let tail = f64::from_bits(bits & ((1 << (OCTAVE_SHIFT - PARTS.ilog2())) - 1) | one);
            let scale = f64::from_bits((2 * one).wrapping_sub(bits >> OCTAVE_SHIFT << OCTAVE_SHIFT));
            Twofold::ordered_sum_of(tail - (1.0 + 0.5 / PARTS as f64), squares.lo[row] * scale)
        },
    )
}

/// Replaces a column of squared distances by the values of their pieces.
#[inline(always)]
pub(super) fn evaluate(pieces: &[&Line; PANEL], column: &mut TwofoldColumn) {
    let argument = arguments::<PIECES>(column);
    let words = transposed(pieces);
    for (row, lows) in words[DEGREE + 1].iter().enumerate() {
        let (x, lows) = (argument.get(row), lows.to_bits());
        let mut beyond_linear = words[DEGREE][row];
        for power in (2..DEGREE).rev() {
            beyond_linear = beyond_linear.mul_add(x.hi, words[power][row]);
        }
        beyond_linear = beyond_linear.mul_add(x.hi, f64::from_bits(lows << 32));
        let linear = Twofold::product_of(words[1][row], x.hi);
        let most = Twofold::sum_of(words[0][row], linear.hi);
        let lost = words[1][row].mul_add(x.lo, f64::from_bits(lows & UPPER_HALF)) + (most.lo + linear.lo);
        column.set(row, Twofold::sum_of(most.hi, beyond_linear.mul_add(x.hi, lost)));
    }
}
