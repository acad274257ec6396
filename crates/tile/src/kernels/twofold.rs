//! The one kernel in double-double: a panel times a vector.
//!
//! It is written lane by lane, for the compiler to vectorize, and every family gives the same bits.

use super::family::{Family, Job};
use super::simd::Isa;
use crate::{PANEL, Twofold, TwofoldColumn};

/// The low parts of a sum are folded into the high ones after this many terms, which keeps them small.
const TERMS_BETWEEN_FOLDS: usize = 16;

/// Runs `work` with this CPU's vector instructions and fused multiply-add. Only what is inlined into it gains, so
/// the closure should be marked `#[inline(always)]`.
#[inline]
pub fn vectorized<T>(work: impl FnOnce() -> T) -> T {
    Family::current().run(Closure(work))
}

struct Closure<F>(F);

impl<T, F: FnOnce() -> T> Job for Closure<F> {
    type Output = T;

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> T {
        self.0()
    }
}

impl TwofoldColumn {
    /// Adds `weight(k)` times column `k`, over all of a panel's `columns` (Ogita, Rump and Oishi's `Dot2`).
    ///
    /// Each term adds an error below `2^-100` of the sum of the sizes of all terms, this column among them.
    #[inline]
    pub fn add_combination(&mut self, columns: &[Self], weight: impl Fn(usize) -> Twofold) {
        vectorized(
            #[inline(always)]
            || {
                let mut sum = *self;
                for (chunk, columns) in columns.chunks(TERMS_BETWEEN_FOLDS).enumerate() {
                    for (k, column) in columns.iter().enumerate() {
                        sum.add_term(column, weight(chunk * TERMS_BETWEEN_FOLDS + k));
                    }
                    sum.fold();
                }
                *self = sum;
            },
        );
    }

    /// Adds one such term whose factors are doubles, inside [`vectorized`]. A [fold](Self::fold) must follow.
    #[inline(always)]
    pub fn add_doubles(&mut self, column: &[f64; PANEL], weight: f64) {
        for (row, &entry) in column.iter().enumerate() {
            let product = Twofold::product_of(entry, weight);
            let sum = Twofold::sum_of(self.hi[row], product.hi);
            (self.hi[row], self.lo[row]) = (sum.hi, self.lo[row] + (sum.lo + product.lo));
        }
    }

    /// Makes each high part the nearest double again.
    #[inline(always)]
    pub fn fold(&mut self) {
        for row in 0..PANEL {
            self.set(row, Twofold::sum_of(self.hi[row], self.lo[row]));
        }
    }

    #[inline(always)]
    fn add_term(&mut self, column: &Self, weight: Twofold) {
        for row in 0..PANEL {
            let product = Twofold::product_of(column.hi[row], weight.hi);
            let rest = column.hi[row].mul_add(weight.lo, column.lo[row].mul_add(weight.hi, product.lo));
            let sum = Twofold::sum_of(self.hi[row], product.hi);
            (self.hi[row], self.lo[row]) = (sum.hi, self.lo[row] + (sum.lo + rest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::family::UNDER_TEST;
    use super::*;

    #[test]
    fn every_family_keeps_thirty_digits_and_gives_the_same_bits() {
        let entry = |k: usize, row: usize| Twofold::from(1.0) / (3 + k + 100 * row) as f64;
        let weight = |k: usize| Twofold::from(if k.is_multiple_of(2) { 1.0 } else { -1.0 }) / (7 + k) as f64;
        let columns: Vec<_> = (0..50).map(|k| TwofoldColumn::from_fn(|row| entry(k, row))).collect();
        let sums = Family::available().into_iter().map(|family| {
            UNDER_TEST.set(Some(family));
            let mut sum = TwofoldColumn::default();
            sum.add_combination(&columns, weight);
            sum
        });
        let sums: Vec<_> = sums.collect();
        assert!(sums.iter().all(|sum| *sum == sums[0]));
        for row in 0..PANEL {
            let expected: Twofold = (0..50).map(|k| entry(k, row) * weight(k)).sum();
            assert!((sums[0].get(row) - expected).hi.abs() < 1e-31);
        }
    }
}
