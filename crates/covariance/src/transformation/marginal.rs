//! The distribution of one predicted value, in the value's own units.

use std::f64::consts::SQRT_2;

use libm::{exp, expm1};

/// A normal distribution, or a shifted lognormal one.
#[derive(Clone, Copy, Debug)]
pub struct Marginal {
    /// The mean on the scale where the model is Gaussian.
    pub location: f64,
    /// The variance on that scale.
    pub spread: f64,
    /// The model's [shift](crate::Model::shift), if that is the scale of logarithms.
    pub shift: Option<f64>,
}

pub(crate) fn to_gaussian(shift: Option<f64>, value: f64) -> f64 {
    shift.map_or(value, |shift| libm::log((value + shift).max(0.0)))
}

pub(crate) fn to_value(shift: Option<f64>, gaussian: f64) -> f64 {
    shift.map_or(gaussian, |shift| exp(gaussian) - shift)
}

/// The chance that a standard normal variable is below `z`.
fn below(z: f64) -> f64 {
    libm::erfc(-z / SQRT_2) / 2.0
}

impl Marginal {
    /// The same with an independent error added, which has this variance on the Gaussian scale.
    pub fn with_noise(self, noise: f64) -> Self {
        Self { spread: self.spread + noise, ..self }
    }

    /// Its expected value.
    pub fn mean(self) -> f64 {
        self.shift.map_or(self.location, |shift| exp(self.location + self.spread / 2.0) - shift)
    }

    /// Its variance.
    pub fn variance(self) -> f64 {
        self.shift.map_or(self.spread, |_| -expm1(-self.spread) * exp(2.0 * (self.location + self.spread)))
    }

    /// The quantile that a standard normal variable has at `z`.
    pub fn quantile(self, z: f64) -> f64 {
        to_value(self.shift, self.location + z * self.spread.sqrt())
    }

    /// The inverse of [`quantile`](Self::quantile).
    pub fn standardized(self, value: f64) -> f64 {
        (to_gaussian(self.shift, value) - self.location) / self.spread.sqrt()
    }

    /// The chance of a value above `limit`.
    pub fn exceedance(self, limit: f64) -> f64 {
        if self.spread > 0.0 { below(-self.standardized(limit)) } else { f64::from(self.mean() > limit) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_closed_forms_agree_with_sums_over_the_quantiles() {
        const STEP: f64 = 1e-4;
        for shift in [None, Some(4.0)] {
            let marginal = Marginal { location: 3.0, spread: 0.5, shift };
            let expected = |of: &dyn Fn(f64) -> f64| -> f64 {
                let chance = |z: f64| below(z + STEP / 2.0) - below(z - STEP / 2.0);
                let all = (-80_000..80_000).map(|nth| f64::from(nth) * STEP);
                all.map(|z| chance(z) * of(marginal.quantile(z))).sum()
            };
            let mean = marginal.mean();
            assert!((expected(&|value| value) / mean - 1.0).abs() < 1e-8);
            assert!((expected(&|value| (value - mean).powi(2)) / marginal.variance() - 1.0).abs() < 1e-7);
            assert!((expected(&|value| f64::from(value > 3.5)) - marginal.exceedance(3.5)).abs() < STEP);
            assert_eq!(marginal.exceedance(-1e3), 1.0);
        }
    }
}
