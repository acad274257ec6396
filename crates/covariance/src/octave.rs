//! A function over one doubling of the squared distance, as 256 polynomials of degree four.
//!
//! The bits of the squared distance are the index: its exponent picks the octave, the top of its
//! mantissa the piece, and the rest is the argument. No root or logarithm is ever taken.

use serde::{Serialize, Serializer};
use tile::Twofold;

/// The most by which rounding changes a double, as a share of it.
pub(crate) const ROUNDOFF: f64 = f64::EPSILON / 2.0;
/// What summing the tables of two Matérns adds to the error of an entry, in roundoffs of their whole variance. No
/// coefficient is changed by more than this many times its share of that (`journal/decisions/models.md`).
pub(crate) const SUM_ROUNDINGS: f64 = 2.0;
pub(crate) const PIECES: usize = 256;
pub(crate) const OCTAVE_SHIFT: u32 = 52;
pub(crate) const PIECE_SHIFT: u32 = OCTAVE_SHIFT - PIECES.ilog2();
pub(crate) const ARGUMENT_BITS: u64 = (1 << PIECE_SHIFT) - 1;
pub(crate) const HALF_WIDTH: f64 = 0.5 / PIECES as f64;
/// The leading bits of a word that hold the cubic coefficient. The rest hold the quartic one.
pub(crate) const CUBIC_BITS: u32 = 36;
/// A family is slow, so one longer polynomial is found for this many pieces, and they are cut from it.
pub(crate) const GROUP: usize = 32;
pub(crate) const GROUP_TERMS: usize = 15;
/// A piece is cut from a Taylor series of this many terms.
const PIECE_TERMS: usize = 7;

/// A power series in the mantissa of the squared distance, about the middle of a group.
pub(crate) type Series = [f64; GROUP_TERMS];

/// Five coefficients in one 256-bit load. The last two terms are below 2e-9, so they can share a word.
#[derive(Clone, Copy, bytemuck::NoUninit)]
#[repr(C, align(32))]
pub(crate) struct Piece([f64; 4]);

/// The pieces of one doubling.
#[derive(Clone)]
#[repr(transparent)]
pub struct Octave([Piece; PIECES]);

/// Only for its seal.
impl Serialize for Octave {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytemuck::cast_slice(&self.0))
    }
}

impl Octave {
    pub(crate) fn constant(value: f64) -> Box<Self> {
        Box::new(Self([Piece([value, 0.0, 0.0, 0.0]); PIECES]))
    }

    /// From the pieces of each group in turn. After the first `None`, all is zero.
    pub(crate) fn from_groups(group: impl FnMut(usize) -> Option<[Piece; GROUP]>) -> Box<Self> {
        let mut octave = Self::constant(0.0);
        for (slot, pieces) in octave.0.as_chunks_mut().0.iter_mut().zip((0..).map_while(group)) {
            *slot = pieces;
        }
        octave
    }

    /// Adds another function. Rounding and packing the sums again costs [`SUM_ROUNDINGS`].
    pub(crate) fn add(&mut self, other: &Self) {
        for (piece, other) in self.0.iter_mut().zip(&other.0) {
            let [a, b] = [*piece, *other].map(|Piece([constant, linear, square, shared])| {
                [constant, linear, square, shared, f64::from_bits(shared.to_bits() << CUBIC_BITS), 0.0, 0.0]
            });
            let (constant, mut series) = (Twofold::sum_of(a[0], b[0]), std::array::from_fn(|k| a[k] + b[k]));
            series[0] = constant.lo;
            *piece = Piece::new(constant.hi, series);
        }
    }

    /// The covariance at a squared distance in this octave. Every kernel gives these same bits.
    #[inline(always)]
    pub(crate) fn at(&self, squared_distance: f64) -> f64 {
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
    #[inline]
    pub fn new(value: f64, mut series: [f64; PIECE_TERMS]) -> Self {
        #[inline(always)]
        fn cancel<const DEGREE: usize>(series: &mut [f64; PIECE_TERMS], kept: f64) {
            let mut term = series[DEGREE] - kept;
            for step in 1..DEGREE / 2 + 1 {
                let power = DEGREE - 2 * step;
                let ratio = ((power + 2) * (power + 1)) as f64 / (4 * step * (DEGREE - step)) as f64;
                term *= -ratio * HALF_WIDTH * HALF_WIDTH;
                series[power] -= term;
            }
        }
        cancel::<6>(&mut series, 0.0);
        cancel::<5>(&mut series, 0.0);
        let quartic = series[4].to_bits() >> CUBIC_BITS;
        let shared = f64::from_bits(series[3].to_bits() & !(u64::MAX >> CUBIC_BITS) | quartic);
        cancel::<4>(&mut series, f64::from_bits(quartic << CUBIC_BITS));
        cancel::<3>(&mut series, shared);
        Self([value + series[0], series[1], series[2], shared])
    }
}

/// The mantissa at the middle of a group.
pub(crate) fn group_middle(group: usize) -> f64 {
    1.0 + ((2 * group + 1) * GROUP) as f64 * HALF_WIDTH
}

/// How far the middle of a piece is from that of its group.
pub(crate) fn piece_offset(piece: usize) -> f64 {
    ((2 * piece + 1) as f64 - GROUP as f64) * HALF_WIDTH
}

/// The pieces of a group over which the function is `factor * (value + series)`.
pub(crate) fn pieces(factor: f64, value: f64, series: Series) -> [Piece; GROUP] {
    // Kept apart until the end, so that a piece's constant is rounded once.
    let constant = factor * value;
    let remainder = factor.mul_add(value, -constant);
    let offsets: [f64; GROUP] = std::array::from_fn(piece_offset);
    let mut moved = series.map(|term| [term; GROUP]);
    // Horner's rule, repeated, moves the series to the middle of each piece.
    tile::vectorized(
        #[inline(always)]
        || {
            for power in 0..PIECE_TERMS {
                for term in (power..GROUP_TERMS - 1).rev() {
                    for (piece, offset) in offsets.into_iter().enumerate() {
                        moved[term][piece] += offset * moved[term + 1][piece];
                    }
                }
            }
        },
    );
    std::array::from_fn(|piece| {
        let mut terms = std::array::from_fn(|power| factor * moved[power][piece]);
        terms[0] += remainder;
        Piece::new(constant, terms)
    })
}
