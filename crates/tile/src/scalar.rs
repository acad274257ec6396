//! Arithmetic on plain numbers that rounds alike on every CPU.
//!
//! The kernels fuse and reorder their products as the CPU allows. What nodes must agree on without comparing notes,
//! such as the matrix itself, is computed with these instead.

use crate::Twofold;

/// Summed from left to right, as far as the shorter goes.
#[inline]
pub fn dot<'a>(a: &[f64], b: impl IntoIterator<Item = &'a f64>) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// A sum that carries its own rounding error along, and so is as if made in twice the precision and rounded once
/// (Ogita, Rump and Oishi, 2005).
#[derive(Clone, Copy, Debug, Default)]
pub struct CompensatedSum {
    rounded: f64,
    error: f64,
}

impl From<f64> for CompensatedSum {
    #[inline]
    fn from(rounded: f64) -> Self {
        Self { rounded, error: 0.0 }
    }
}

impl From<CompensatedSum> for Twofold {
    #[inline]
    fn from(sum: CompensatedSum) -> Self {
        Self::sum_of(sum.rounded, sum.error)
    }
}

impl CompensatedSum {
    /// Of the exact products of these pairs.
    #[inline]
    pub fn of_products(pairs: impl Iterator<Item = (f64, f64)>) -> Self {
        pairs.fold(Self::default(), |sum, (a, b)| {
            let product = a * b;
            let Twofold { hi: rounded, lo: error } = Twofold::sum_of(sum.rounded, product);
            Self { rounded, error: sum.error + (a.mul_add(b, -product) + error) }
        })
    }

    /// With one more term.
    #[inline]
    #[must_use]
    pub fn plus(self, term: f64) -> Self {
        let Twofold { hi: rounded, lo: error } = Twofold::sum_of(self.rounded, term);
        Self { rounded, error: self.error + error }
    }

    /// Rounded to one double.
    #[inline]
    pub fn value(self) -> f64 {
        self.rounded + self.error
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compensation_keeps_what_cancellation_would_lose() {
        assert_eq!(CompensatedSum::from(1e20).plus(3.0).plus(-1e20).value(), 3.0);
        let (above, below) = (1.0 + f64::EPSILON, 1.0 - f64::EPSILON);
        assert_eq!(dot(&[above, 1.0], &[below, -1.0]), 0.0);
        let products = CompensatedSum::of_products([(above, below), (1.0, -1.0)].into_iter());
        assert_eq!(products.value(), -f64::EPSILON * f64::EPSILON);
    }
}
