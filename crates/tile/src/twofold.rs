//! Double-double numbers: about 31 digits, from the basic operations of double precision alone.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub};

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::PANEL;

/// The unevaluated sum `hi + lo`, where `hi` is that sum rounded to a double.
///
/// Each operation has a relative error below `2^-102` (Joldes, Muller and Popescu, 2017), and the same bits on every
/// CPU. All are inlined, so that inside [`vectorized`](crate::vectorized) they use the CPU's own fused multiply-add.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Twofold {
    /// The nearest double.
    pub hi: f64,
    /// The rest.
    pub lo: f64,
}

/// One column of a panel of [`Twofold`] numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct TwofoldColumn {
    /// The nearest doubles.
    pub hi: [f64; PANEL],
    /// The rest of each.
    pub lo: [f64; PANEL],
}

impl Twofold {
    /// Zero.
    pub const ZERO: Self = Self { hi: 0.0, lo: 0.0 };
    /// The natural logarithm of 2.
    pub const LN_2: Self = Self { hi: std::f64::consts::LN_2, lo: 2.319_046_813_846_299_6e-17 };
    /// The natural logarithm of 2 pi.
    pub const LN_TAU: Self = Self { hi: 1.837_877_066_409_345_6, lo: -7.756_588_316_134_483e-17 };

    /// `a + b`, exactly.
    #[inline(always)]
    pub fn sum_of(a: f64, b: f64) -> Self {
        let hi = a + b;
        let taken = hi - a;
        Self { hi, lo: (a - (hi - taken)) + (b - taken) }
    }

    /// `a + b`, exactly, where `b` is no larger in size than `a`, or `a` is zero.
    #[inline(always)]
    pub fn ordered_sum_of(a: f64, b: f64) -> Self {
        let hi = a + b;
        Self { hi, lo: b - (hi - a) }
    }

    /// `a * b`, exactly.
    #[inline(always)]
    pub fn product_of(a: f64, b: f64) -> Self {
        let hi = a * b;
        Self { hi, lo: a.mul_add(b, -hi) }
    }

    /// The square root of a positive number.
    #[inline(always)]
    pub fn sqrt(self) -> Self {
        let root = self.hi.sqrt();
        Self::ordered_sum_of(root, (root.mul_add(-root, self.hi) + self.lo) / (2.0 * root))
    }

    /// The natural logarithm of a positive, normal number, to within 1e-27.
    pub fn ln(self) -> Self {
        let doublings = (self.hi.to_bits() >> 52) as i32 - 1023;
        let mantissa = self * 2_f64.powi(-doublings);
        // Twice the series of the inverse hyperbolic tangent, whose argument is at most a third.
        let ratio = (mantissa - 1.0) / (mantissa + 1.0);
        let series = (0..32).rfold(Self::default(), |sum, power| {
            sum * (ratio * ratio) + Self::from(2.0) / f64::from(2 * power + 1)
        });
        Self::LN_2 * f64::from(doublings) + ratio * series
    }

    /// The exponential of a number between -600 and 600, to within 1.1e-27 of itself (Lemma 53a).
    pub fn exp(self) -> Self {
        let near = Self::from(libm::exp(self.hi));
        let rest = self - near.ln();
        near * (rest + rest.hi * rest.hi / 2.0 + 1.0)
    }
}

impl From<f64> for Twofold {
    #[inline(always)]
    fn from(hi: f64) -> Self {
        Self { hi, lo: 0.0 }
    }
}

impl Neg for Twofold {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { hi: -self.hi, lo: -self.lo }
    }
}

impl<T: Into<Self>> Add<T> for Twofold {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: T) -> Self {
        let other = other.into();
        let (high, low) = (Self::sum_of(self.hi, other.hi), Self::sum_of(self.lo, other.lo));
        let most = Self::ordered_sum_of(high.hi, high.lo + low.hi);
        Self::ordered_sum_of(most.hi, most.lo + low.lo)
    }
}

impl<T: Into<Self>> AddAssign<T> for Twofold {
    #[inline(always)]
    fn add_assign(&mut self, other: T) {
        *self = *self + other;
    }
}

impl<T: Into<Self>> Sub<T> for Twofold {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: T) -> Self {
        self + -other.into()
    }
}

impl<T: Into<Self>> Mul<T> for Twofold {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: T) -> Self {
        let other = other.into();
        let high = Self::product_of(self.hi, other.hi);
        Self::ordered_sum_of(high.hi, self.hi.mul_add(other.lo, self.lo.mul_add(other.hi, high.lo)))
    }
}

impl<T: Into<Self>> Div<T> for Twofold {
    type Output = Self;

    #[inline(always)]
    fn div(self, other: T) -> Self {
        let other = other.into();
        let first = self.hi / other.hi;
        let reached = other * first;
        Self::ordered_sum_of(first, ((self.hi - reached.hi) + (self.lo - reached.lo)) / other.hi)
    }
}

impl<T: Into<Self>> Sum<T> for Twofold {
    #[inline(always)]
    fn sum<I: Iterator<Item = T>>(terms: I) -> Self {
        terms.fold(Self::default(), Add::add)
    }
}

impl TwofoldColumn {
    /// The column whose entry in each row is `entry(row)`.
    #[inline(always)]
    pub fn from_fn(mut entry: impl FnMut(usize) -> Twofold) -> Self {
        let mut column = Self::default();
        for row in 0..PANEL {
            column.set(row, entry(row));
        }
        column
    }

    /// One entry.
    #[inline(always)]
    pub fn get(&self, row: usize) -> Twofold {
        Twofold { hi: self.hi[row], lo: self.lo[row] }
    }

    /// Overwrites one entry.
    #[inline(always)]
    pub fn set(&mut self, row: usize, value: Twofold) {
        (self.hi[row], self.lo[row]) = (value.hi, value.lo);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identities_hold_to_thirty_digits() {
        for number in [1e-40, 0.3, 0.999, 1.0, 7.0, 3e17] {
            let x = Twofold::from(number) / 3.0;
            assert!((x * 3.0 - number).hi.abs() <= 1e-31 * number);
            assert!((x.sqrt() * x.sqrt() / x - 1.0).hi.abs() <= 1e-30);
            assert!(((x * x * x).ln() - x.ln() * 3.0).hi.abs() <= 1e-28);
        }
        let tau = Twofold { hi: std::f64::consts::TAU, lo: 2.449_293_598_294_706_4e-16 };
        assert!((tau.ln() - Twofold::LN_TAU).hi.abs() <= 1e-30);
    }
}
