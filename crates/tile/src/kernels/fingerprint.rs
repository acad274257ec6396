//! Sums of bits, which tell whether two passes over a matrix saw the same numbers, in whatever order.

use std::num::Wrapping;

use super::family::{Family, Job};
use super::simd::Isa;
use crate::{Mask, PANEL, Quad};

/// Fingerprints add up: that of a set of numbers is the sum of those of its parts.
pub type Fingerprint = Wrapping<u64>;

/// A change to any bit of one number changes this, even if the number is counted many times.
pub fn fingerprint(numbers: &[f64]) -> Fingerprint {
    Family::current().run(Sum(numbers))
}

/// Writes the fingerprint of each quad of a square that the mask has.
#[inline(always)]
pub fn fingerprints(sums: &mut [Fingerprint; PANEL], quads: &[Quad; PANEL], mut mask: Mask) {
    crate::vectorized(
        #[inline(always)]
        || {
            while mask != 0 {
                let bit = mask.trailing_zeros() as usize;
                (sums[bit], mask) = (sum(quads[bit].as_flattened()), mask & (mask - 1));
            }
        },
    );
}

#[inline(always)]
pub(super) fn sum(numbers: &[f64]) -> Fingerprint {
    numbers.iter().map(of_one).sum()
}

/// The upper half is added again at the bottom, or a wrong sign that is counted twice would overflow away.
#[inline(always)]
fn of_one(number: &f64) -> Fingerprint {
    let bits = Wrapping(number.to_bits());
    bits + (bits >> 32)
}

struct Sum<'a>(&'a [f64]);

impl Job for Sum<'_> {
    type Output = Fingerprint;

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> Fingerprint {
        sum(self.0)
    }
}
