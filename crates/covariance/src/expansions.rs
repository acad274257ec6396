//! A correlation over one doubling of the squared distance, as Taylor series in double-double.

use tile::Twofold;

/// The parts of an octave that have a Taylor series each. The argument is then at most 1/64.
pub(crate) const EXPANSIONS: usize = 32;
pub(crate) const TERMS: usize = 16;

/// Taylor series of a correlation in the mantissa of the squared distance, about [each middle](expansion_middle).
pub(crate) type Expansions = [[Twofold; TERMS]; EXPANSIONS];

/// The mantissa at the middle of a part of an octave.
pub(crate) fn expansion_middle(index: usize) -> f64 {
    1.0 + (index as f64 + 0.5) / EXPANSIONS as f64
}
