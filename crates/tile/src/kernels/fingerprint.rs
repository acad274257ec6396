//! Sums of bits, which tell whether two passes over a matrix saw the same numbers, in whatever order.

use std::num::Wrapping;

use super::family::{Family, Job};
use super::simd::Isa;
use crate::{PANEL, Quad};

/// Fingerprints add up: that of a set of numbers is the sum of those of its parts.
pub type Fingerprint = Wrapping<u64>;

/// A change to any bit of one number changes this, even if the number is counted many times.
pub fn fingerprint(numbers: &[f64]) -> Fingerprint {
    Family::current().run(Sum(numbers))
}

/// The fingerprint of each quad of a square.
pub fn fingerprints(quads: &[Quad; PANEL]) -> [Fingerprint; PANEL] {
    crate::vectorized(
        #[inline(always)]
        || {
            let mut sums = [Fingerprint::default(); PANEL];
            sums.iter_mut().zip(quads).for_each(|(own, quad)| *own = sum(quad.as_flattened()));
            sums
        },
    )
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
