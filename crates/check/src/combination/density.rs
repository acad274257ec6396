//! The spectral density of a Matérn correlation, as a function of the squared frequency `x`.
//!
//! In `d` dimensions, its integral against `x^(d/2 - 1)` is 1.

use std::f64::consts::PI;
use std::ops::RangeInclusive;

/// The length of a [series](Density::add_series).
pub(super) const TERMS: usize = 40;
/// Rounding, and the terms that are left out, move a series by at most this many roundoffs of the sum of its terms' sizes (Lemma 74).
const ROUNDINGS: f64 = 512.0;
/// That count holds for these.
pub(super) const SMOOTHNESSES: RangeInclusive<f64> = 1e-3..=10.0;

pub(super) struct Density {
    pub squared_range: f64,
    smoothness: f64,
    is_in_space: bool,
    /// Its value at zero, for a range of 1.
    height: f64,
    /// The ratio of each binomial coefficient of its power to the one before.
    ratios: [f64; TERMS],
}

impl Density {
    /// In two dimensions or in three.
    pub fn new(range: f64, smoothness: f64, dimension: usize) -> Self {
        let (is_in_space, power) = (dimension == 3, smoothness + dimension as f64 / 2.0);
        let in_space = || libm::tgamma(power) / libm::tgamma(smoothness) * (2.0 / PI.sqrt());
        let ratios = std::array::from_fn(|k| -(power + k as f64) / (k + 1) as f64);
        let height = if is_in_space { in_space() } else { smoothness };
        Self { squared_range: range * range, smoothness, is_in_space, height, ratios }
    }

    /// It falls with this power of `x`.
    pub fn power(&self) -> f64 {
        -self.ratios[0]
    }

    pub fn at(&self, x: f64) -> f64 {
        let base = 1.0 + self.squared_range * x;
        let share = self.squared_range / base;
        self.height * libm::pow(base, -self.smoothness) * share * self.root(share)
    }

    /// `x^(d/2 - 1)`.
    pub fn root(&self, x: f64) -> f64 {
        if self.is_in_space { x.sqrt() } else { 1.0 }
    }

    /// A bound on its integral from `x` on.
    pub fn beyond(&self, x: f64) -> f64 {
        self.height / self.smoothness * libm::pow(self.squared_range * x, -self.smoothness)
    }

    /// Adds `factor` times its series in `y` at `middle + half * y`. Returns a bound on the error of that for `|y| <= 1`. The `half` must
    /// be at most a fifth of `middle + 1 / squared_range`.
    pub fn add_series(&self, factor: f64, [middle, half]: [f64; 2], sums: &mut [f64; TERMS]) -> f64 {
        let step = self.squared_range * half / (1.0 + self.squared_range * middle);
        let (mut term, mut sizes) = (factor * self.at(middle), 0.0);
        for (sum, ratio) in sums.iter_mut().zip(self.ratios) {
            (*sum, sizes, term) = (*sum + term, sizes + term.abs(), term * (ratio * step));
        }
        ROUNDINGS * crate::ROUNDOFF * sizes
    }
}
