//! Short power series, from which each radial expansion takes its order and its derivatives.
//!
//! Every family gives the same bits. The `n`th power of a number is rounded at most `n - 1` times.

use super::family::{Family, Job};
use super::simd::{Isa, Vector};
use super::turning::Fused;
use crate::Aligned;

/// The terms of such a series.
pub const DEGREES: usize = 24;
/// The most lanes in a register.
const LANES: usize = 8;

type Terms = [f64; DEGREES];

/// The room to multiply two series in: each after some zeros.
#[derive(Default)]
#[repr(align(64))]
pub struct Product([[f64; LANES + DEGREES]; 2]);

impl Product {
    /// Two series once the variable of each has been multiplied by its scale, and then the first terms of their product.
    #[inline(always)]
    pub fn of(&mut self, series: [&Terms; 2], scales: [f64; 2]) -> ([&Terms; 2], Terms) {
        let product = Family::current().run(Fusing(Multiplying { series, scales, padded: &mut self.0 }));
        let [own, other] = &self.0;
        ([own.last_chunk().expect("it has more"), other.last_chunk().expect("it has more")], product)
    }
}

/// From a function's `derivatives` at one point, those at `step` from there, each times that power of the `scale`.
/// Each is a sum of as many `steps` of Taylor's series, by Horner's rule.
#[inline(always)]
pub fn moved(derivatives: &[f64], steps: usize, [step, scale]: [f64; 2]) -> Terms {
    assert!(steps <= INVERSES.len() && steps + DEGREES <= derivatives.len() + 1);
    Family::current().run(Fusing(Moving { derivatives, steps, step, scale }))
}

/// Of the numbers from 1.
const INVERSES: [f64; 32] = {
    let (mut inverses, mut k) = ([0.0; 32], 0);
    while k < inverses.len() {
        inverses[k] = 1.0 / (k + 1) as f64;
        k += 1;
    }
    inverses
};

/// Work on series that are `N` vectors long.
trait OnTerms {
    /// # Safety
    /// The CPU has the features of `V`, and `N` of them have [`DEGREES`] lanes.
    unsafe fn run<V: Vector<Word = f64>, const N: usize>(self) -> [V; N];
}

/// Runs it with fused multiply-adds on any CPU.
struct Fusing<W>(W);

impl<W: OnTerms> Job for Fusing<W> {
    type Output = Terms;

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> Terms {
        // SAFETY: the argument proves the features, and each array of vectors has the lanes of the terms.
        unsafe {
            match I::Double::LANES {
                8 => std::mem::transmute_copy(&self.0.run::<I::Double, 3>()),
                4 => std::mem::transmute_copy(&self.0.run::<I::Double, 6>()),
                _ => std::mem::transmute_copy(&self.0.run::<Fused, 12>()),
            }
        }
    }
}

/// Multiplies each term by that power of an `x` whose fourth power is finite. Safety is as for [`OnTerms::run`].
#[inline(always)]
unsafe fn scale<V: Vector<Word = f64>, const N: usize>(terms: &mut [V; N], x: f64) {
    /// For each bit of the exponents below 8, whether they have it, and whether they lack it.
    static BITS: Aligned<[[[f64; LANES]; 2]; 3]> = Aligned([
        [[0., 1., 0., 1., 0., 1., 0., 1.], [1., 0., 1., 0., 1., 0., 1., 0.]],
        [[0., 0., 1., 1., 0., 0., 1., 1.], [1., 1., 0., 0., 1., 1., 0., 0.]],
        [[0., 0., 0., 0., 1., 1., 1., 1.], [1., 1., 1., 1., 0., 0., 0., 0.]],
    ]);
    // SAFETY: as the caller vouches, and vectors divide the lanes.
    unsafe {
        let zero = V::splat(-0.0);
        for first in 0..LANES / V::LANES {
            let (mut powers, mut factor) = (V::splat(1.0), V::splat(x));
            for [has, lacks] in &BITS.0 {
                let [has, lacks] = [has.as_ptr().add(first * V::LANES), lacks.as_ptr().add(first * V::LANES)];
                powers = factor.mul_add(V::load(has), V::load(lacks)).mul_add(powers, zero);
                factor = factor.mul_add(factor, zero);
            }
            for part in 0..DEGREES / LANES {
                let term = &mut terms[first + part * LANES / V::LANES];
                (*term, powers) = (term.mul_add(powers, zero), powers.mul_add(factor, zero));
            }
        }
    }
}

struct Multiplying<'a> {
    series: [&'a Terms; 2],
    scales: [f64; 2],
    /// For each scaled series, after some zeros. It is aligned for vectors.
    padded: &'a mut [[f64; LANES + DEGREES]; 2],
}

impl OnTerms for Multiplying<'_> {
    #[inline(always)]
    unsafe fn run<V: Vector<Word = f64>, const N: usize>(self) -> [V; N] {
        // SAFETY: as the caller vouches. No load starts more than a vector before a series, or ends after it.
        unsafe {
            let (padded, mut sums) = (self.padded, [V::zero(); N]);
            for (side, padded) in padded.iter_mut().enumerate() {
                let mut terms = self.series[side].as_ptr().cast::<[V; N]>().read_unaligned();
                scale(&mut terms, self.scales[side]);
                padded.as_mut_ptr().add(LANES).cast::<[V; N]>().write(terms);
            }
            // Or the compiler would make each shifted vector by shuffles.
            let [own, other] = std::hint::black_box(&*padded);
            super::unroll!(n in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23] {
                for (nth, sum) in sums.iter_mut().enumerate() {
                    if n < (nth + 1) * V::LANES {
                        let others = V::load(other.as_ptr().add(LANES + nth * V::LANES - n));
                        *sum = V::splat(own[LANES + n]).mul_add(others, *sum);
                    }
                }
            });
            sums
        }
    }
}

struct Moving<'a> {
    derivatives: &'a [f64],
    steps: usize,
    step: f64,
    scale: f64,
}

impl OnTerms for Moving<'_> {
    #[inline(always)]
    unsafe fn run<V: Vector<Word = f64>, const N: usize>(self) -> [V; N] {
        // SAFETY: as the caller vouches, and the length was checked.
        unsafe {
            let mut sums = [V::zero(); N];
            for (k, inverse) in INVERSES[..self.steps].iter().enumerate().rev() {
                let factor = V::splat(self.step * inverse);
                for (nth, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.mul_add(factor, V::load(self.derivatives.as_ptr().add(k + nth * V::LANES)));
                }
            }
            scale(&mut sums, self.scale);
            sums
        }
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use itertools::Itertools;

    use super::super::family::UNDER_TEST;
    use super::*;

    #[test]
    fn every_family_gives_the_same_bits_and_they_are_those_of_exponentials() {
        let exponential: Terms = from_fn(|n| (1..=n).fold(1.0, |term, k| term / k as f64));
        let derivatives: [f64; 51] = from_fn(|n| 0.5_f64.powi(n as i32));
        let mut results = Family::available().into_iter().map(|family| {
            UNDER_TEST.set(Some(family));
            let mut room = Product::default();
            let ([_, &second], product) = room.of([&exponential; 2], [0.3, 1.1]);
            (second, product, moved(&derivatives, 28, [-0.2, 0.9]))
        });
        let (second, product, moved) = results.all_equal_value().expect("the families differ");
        for n in 0..DEGREES {
            assert!((second[n] / (exponential[n] * 1.1_f64.powi(n as i32)) - 1.0).abs() < 1e-14);
            assert!((product[n] / (exponential[n] * 1.4_f64.powi(n as i32)) - 1.0).abs() < 1e-14);
            assert!((moved[n] / ((-0.1_f64).exp() * 0.45_f64.powi(n as i32)) - 1.0).abs() < 1e-14);
        }
    }
}
