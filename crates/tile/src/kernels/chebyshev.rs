//! Sums of Chebyshev's polynomials over many points.

use super::family::{Family, Job};
use super::simd::{Isa, Solving, Vector};
use super::unroll;
use crate::PANEL;

const HALF: usize = PANEL / 2;

/// For each degree below [`PANEL`], the sum of that polynomial over some points.
pub fn chebyshev_sums(points: &[[f64; PANEL]]) -> [f64; PANEL] {
    let sums = Family::current().run(Sums(points.as_flattened()));
    // The product of two polynomials is the mean of those of the sum and the difference of their degrees.
    std::array::from_fn(
        |degree| if degree <= HALF { sums[degree] } else { 2.0 * sums[degree] - sums[PANEL - degree] },
    )
}

/// The sums of the first [`HALF`], and then of their products with the next.
struct Sums<'a>(&'a [f64]);

impl Job for Sums<'_> {
    type Output = [f64; PANEL];

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> [f64; PANEL] {
        // SAFETY: the argument proves the features, and each load is of one whole chunk.
        unsafe {
            let (one, minus, mut sums) =
                (I::Double::splat(1.0), I::Double::splat(-1.0), [I::Double::zero(); PANEL]);
            for points in self.0.chunks_exact(I::Double::LANES) {
                let mut values = [one; HALF + 1];
                values[1] = I::Double::load(points.as_ptr());
                let twice = values[1].mul_add(one, values[1]);
                unroll!(degree in [2 3 4 5 6 7 8] {
                    values[degree] = twice.mul_add(values[degree - 1], values[degree - 2].mul(minus));
                });
                unroll!(degree in [0 1 2 3 4 5 6 7] {
                    sums[degree] = values[degree].mul_add(one, sums[degree]);
                    sums[HALF + degree] = values[HALF].mul_add(values[degree], sums[HALF + degree]);
                });
            }
            let mut totals = [0.0; PANEL];
            for (total, sum) in totals.iter_mut().zip(sums) {
                *total = sum.sum();
            }
            totals
        }
    }
}
