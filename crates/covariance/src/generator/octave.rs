//! The covariance over one doubling of the squared distance, as 256 polynomials of degree four.
//!
//! The bits of the squared distance are the index: its exponent picks the octave, the top of its
//! mantissa the piece, and the rest is the argument. No root or logarithm is ever taken.

use crate::Model;
use crate::family::matern::mixture::{Correlation, Mixture};

pub(super) const PIECES: usize = 256;
pub(super) const OCTAVE_SHIFT: u32 = 52;
pub(super) const PIECE_SHIFT: u32 = OCTAVE_SHIFT - PIECES.ilog2();
pub(super) const ARGUMENT_BITS: u64 = (1 << PIECE_SHIFT) - 1;
pub(super) const HALF_WIDTH: f64 = 0.5 / PIECES as f64;
/// The leading bits of a word that hold the cubic coefficient. The rest hold the quartic one.
pub(super) const CUBIC_BITS: u32 = 36;
/// At 128 ranges even the smoothest model is negligible.
pub(super) const FURTHEST: f64 = 128.0 * 128.0;
/// The mixture is slow, so it is summed at a few points, and a series from each reaches this many pieces.
const GROUP: usize = 32;
const GROUP_TERMS: usize = 15;
/// Smaller correlations become zero, which keeps subnormal numbers out of the factorization.
const NEGLIGIBLE: f64 = 1e-30;

/// Five coefficients in one 256-bit load. The last two terms are below 2e-9, so they can share a word.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
pub(super) struct Piece(pub [f64; 4]);

#[derive(Clone)]
#[repr(transparent)]
pub(super) struct Octave([Piece; PIECES]);

impl Octave {
    /// The octave of squared distances whose biased exponent is `exponent`.
    pub fn new(model: &Model, exponent: usize) -> Self {
        let mut pieces = [Piece([0.0; 4]); PIECES];
        let start = f64::from_bits((exponent as u64) << OCTAVE_SHIFT) / model.range() / model.range();
        if exponent == 0 {
            pieces.fill(Piece([model.variance(), 0.0, 0.0, 0.0]));
        } else if start < FURTHEST {
            // The floors keep the weights finite. No valid dataset reaches the first.
            let (start, smoothness) = (start.max(1e-300), model.shape()[0].max(1e-200));
            let mixture = Mixture::new(smoothness, start);
            for (index, group) in pieces.as_chunks_mut::<GROUP>().0.iter_mut().enumerate() {
                let middle = 1.0 + ((2 * index + 1) * GROUP) as f64 * HALF_WIDTH;
                let correlation = mixture.at(start * middle);
                if correlation.value < NEGLIGIBLE {
                    break;
                }
                *group = expand(smoothness, model.variance(), start, middle, correlation);
            }
        }
        Self(pieces)
    }

    /// The covariance at a squared distance in this octave. Every kernel gives these same bits.
    #[inline(always)]
    pub fn at(&self, squared_distance: f64) -> f64 {
        let bits = squared_distance.to_bits();
        let Piece(lower) = self.0[(bits >> PIECE_SHIFT) as usize % PIECES];
        let argument = f64::from_bits(bits & ARGUMENT_BITS | 1f64.to_bits()) - (1.0 + HALF_WIDTH);
        let quartic = f64::from_bits(lower[3].to_bits() << CUBIC_BITS);
        lower.iter().rfold(quartic, |sum, &coefficient| sum.mul_add(argument, coefficient))
    }
}

impl Piece {
    /// From a Taylor series about the piece's middle, whose constant is `value` plus its first term.
    ///
    /// What is cut from a coefficient goes to lower powers as a Chebyshev polynomial does, the least change.
    fn new(value: f64, mut series: [f64; 7]) -> Self {
        let cancel = |series: &mut [f64; 7], degree: usize, kept: f64| {
            let mut term = series[degree] - kept;
            for step in 1..=degree / 2 {
                let power = degree - 2 * step;
                let ratio = ((power + 2) * (power + 1)) as f64 / (4 * step * (degree - step)) as f64;
                term *= -ratio * HALF_WIDTH * HALF_WIDTH;
                series[power] -= term;
            }
        };
        cancel(&mut series, 6, 0.0);
        cancel(&mut series, 5, 0.0);
        let quartic = series[4].to_bits() >> CUBIC_BITS;
        let shared = f64::from_bits(series[3].to_bits() & !(u64::MAX >> CUBIC_BITS) | quartic);
        cancel(&mut series, 4, f64::from_bits(quartic << CUBIC_BITS));
        cancel(&mut series, 3, shared);
        Self([value + series[0], series[1], series[2], shared])
    }
}

/// The pieces round the point `start * middle`, where the correlation is known.
fn expand(smoothness: f64, variance: f64, start: f64, middle: f64, known: Correlation) -> [Piece; GROUP] {
    let series: [f64; GROUP_TERMS] = taylor(smoothness, start, middle, known.value, known.slope / middle);
    // Kept apart until the end, so that a piece's constant is rounded once.
    let value = variance * known.value;
    let remainder = variance.mul_add(known.value, -value) + variance * known.remainder;
    let offsets: [f64; GROUP] =
        std::array::from_fn(|piece| ((2 * piece + 1) as f64 - GROUP as f64) * HALF_WIDTH);
    let (mut rises, mut slopes) = ([0.0; GROUP], [0.0; GROUP]);
    for term in series[1..].iter().rev() {
        for ((rise, slope), offset) in rises.iter_mut().zip(&mut slopes).zip(offsets) {
            let sum = *rise + variance * term;
            (*rise, *slope) = (sum * offset, *slope * offset + sum);
        }
    }
    std::array::from_fn(|piece| {
        let mut series =
            taylor(smoothness, start, middle + offsets[piece], value + rises[piece], slopes[piece]);
        series[0] = rises[piece] + remainder;
        Piece::new(value, series)
    })
}

/// The series of `f(start (middle + x))` in `x`, from Bessel's equation `4t f'' + 4(1 - nu) f' = f`.
fn taylor<const TERMS: usize>(
    smoothness: f64,
    start: f64,
    middle: f64,
    value: f64,
    slope: f64,
) -> [f64; TERMS] {
    let (mut series, inverse) = ([0.0; TERMS], 1.0 / middle);
    (series[0], series[1]) = (value, slope);
    for power in 1..TERMS - 1 {
        let k = power as f64;
        let sum = 0.25 * start * series[power - 1] - k * (k - smoothness) * series[power];
        series[power + 1] = sum * (inverse * (1.0 / (k * (k + 1.0))));
    }
    series
}
