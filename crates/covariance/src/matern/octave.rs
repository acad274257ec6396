//! The covariance over one doubling of the squared distance, as eight polynomials.
//!
//! The bits of the squared distance are the index: its exponent picks the octave, the top of its
//! mantissa the piece, and the rest is the argument. No root or logarithm is ever taken.

use super::mixture::Mixture;
use crate::Parameters;

/// Pieces in an octave: one 512-bit register holds a coefficient of them all.
pub(super) const PIECES: usize = 8;
pub(super) const DEGREE: usize = 9;
pub(super) const OCTAVE_SHIFT: u32 = 52;
pub(super) const PIECE_SHIFT: u32 = OCTAVE_SHIFT - PIECES.ilog2();
pub(super) const ARGUMENT_BITS: u64 = (1 << PIECE_SHIFT) - 1;
pub(super) const HALF_WIDTH: f64 = 0.5 / PIECES as f64;
const TAYLOR_DEGREE: usize = 18;
/// Smaller correlations become zero, which keeps subnormal numbers out of the factorization.
const NEGLIGIBLE: f64 = 1e-30;
/// At 128 ranges even the smoothest model is negligible.
const FURTHEST: f64 = 128.0 * 128.0;

#[repr(align(64))]
pub(super) struct Octave {
    /// By power, then by piece.
    pub coefficients: [[f64; PIECES]; DEGREE + 1],
}

impl Octave {
    /// The octave of squared distances whose biased exponent is `exponent`.
    pub fn new(parameters: &Parameters, exponent: usize) -> Self {
        let mut coefficients = [[0.0; PIECES]; DEGREE + 1];
        let start = f64::from_bits((exponent as u64) << OCTAVE_SHIFT) / parameters.range / parameters.range;
        if exponent == 0 {
            coefficients[0] = [parameters.variance; PIECES];
        } else if start < FURTHEST {
            // The floors keep the weights finite. No valid dataset reaches the first.
            let (start, smoothness) = (start.max(1e-300), parameters.smoothness.max(1e-200));
            let mixture = Mixture::new(smoothness, start);
            for piece in 0..PIECES {
                let middle = 1.0 + (2 * piece + 1) as f64 * HALF_WIDTH;
                let (value, slope) = mixture.value_and_slope(start * middle);
                if value < NEGLIGIBLE {
                    break;
                }
                let series = taylor(smoothness, start * middle, value, slope, HALF_WIDTH / middle);
                let mut scale = parameters.variance;
                for (power, term) in coefficients.iter_mut().zip(economized(series)) {
                    power[piece] = term * scale;
                    scale /= HALF_WIDTH;
                }
            }
        }
        Self { coefficients }
    }

    /// The covariance at a squared distance in this octave. Every kernel gives these same bits.
    #[inline(always)]
    pub fn at(&self, squared_distance: f64) -> f64 {
        let bits = squared_distance.to_bits();
        let piece = (bits >> PIECE_SHIFT) as usize % PIECES;
        let argument = f64::from_bits(bits & ARGUMENT_BITS | 1f64.to_bits()) - (1.0 + HALF_WIDTH);
        let [lower @ .., leading] = &self.coefficients;
        lower.iter().rfold(leading[piece], |sum, power| sum.mul_add(argument, power[piece]))
    }
}

/// The series of `f(t (1 + radius v))` in `v`, from Bessel's equation `4t f'' + 4(1 - nu) f' = f`.
fn taylor(smoothness: f64, t: f64, value: f64, slope: f64, radius: f64) -> [f64; TAYLOR_DEGREE + 1] {
    let mut series = [0.0; TAYLOR_DEGREE + 1];
    (series[0], series[1]) = (value, slope * radius);
    for power in 1..TAYLOR_DEGREE {
        let k = power as f64;
        let (before, last) = (series[power - 1] * radius, series[power]);
        series[power + 1] = radius * (0.25 * t * before - k * (k - smoothness) * last) / (k * (k + 1.0));
    }
    series
}

/// Cancels each power above `DEGREE` with a Chebyshev polynomial, the least change on [-1, 1].
fn economized(mut series: [f64; TAYLOR_DEGREE + 1]) -> [f64; DEGREE + 1] {
    for degree in (DEGREE + 1..=TAYLOR_DEGREE).rev() {
        let mut term = series[degree];
        for step in 1..=degree / 2 {
            let power = degree - 2 * step;
            term *= -(((power + 2) * (power + 1)) as f64) / (4 * step * (degree - step)) as f64;
            series[power] -= term;
        }
    }
    std::array::from_fn(|power| series[power])
}
