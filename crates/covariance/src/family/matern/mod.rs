//! The Matérn family.

mod cut;
mod descent;
mod isolated;
mod mixture;
mod series;
mod weights;

use std::f64::consts::{E, TAU};

use mixture::Mixture;
use tile::Twofold;

use super::{BranchCut, Curve, Expand, Family, LongSeries, Scaled};
use crate::octave::{Octave, ROUNDOFF};
use crate::{Domain, Parameter, Role, Search, Transform};

pub(crate) struct Matern;

pub(crate) const SMOOTHNESS: Parameter = Parameter {
    name: "smoothness",
    description: "The order nu. One half gives the exponential covariance.",
    domain: Domain::above(0.0, 10.0),
    role: Role::Shape(Search { start: 0.7, least: 0.05, most: 10.0, transform: Transform::Log }),
};

impl Family for Matern {
    fn name(&self) -> &'static str {
        "matern"
    }

    fn description(&self) -> &'static str {
        "The Matérn correlation 2^(1-nu) / Gamma(nu) * r^nu * K_nu(r), with r = distance / range."
    }

    fn shape(&self) -> &'static [Parameter] {
        &[SMOOTHNESS]
    }

    fn correlation(&self, shape: &[f64], t: f64) -> f64 {
        Mixture::new(order(shape), t).at(t).value
    }

    /// Measured against mpmath and the closed forms (`journal/decisions/matern.md`).
    fn accuracy(&self) -> f64 {
        f64::EPSILON
    }

    fn by_shape(&self, shape: &[f64], _index: usize, t: f64) -> f64 {
        let mixture = Mixture::new(order(shape), t);
        mixture.by_smoothness(t, mixture.at(t).value)
    }

    fn slope(&self, shape: &[f64], t: f64) -> f64 {
        Mixture::new(order(shape), t).at(t).slope
    }

    /// At 128 ranges even the smoothest model is negligible.
    fn reach(&self, _shape: &[f64]) -> f64 {
        128.0 * 128.0
    }

    fn smoothness(&self, shape: &[f64]) -> f64 {
        shape[0]
    }

    fn gaussian_weight(&self, scaled: &Scaled, rates: [f64; 2]) -> Option<f64> {
        Some(weights::between(scaled.curve, order(scaled.shape), rates))
    }

    fn branch_cut(&self, scaled: &Scaled) -> Option<Vec<BranchCut>> {
        Some(cut::of(scaled.curve, order(scaled.shape)))
    }

    fn isolated(&self, shape: &[f64]) -> Option<[f64; 2]> {
        Some([isolated::factor(order(shape)), order(shape)])
    }

    fn series(&self) -> Option<LongSeries> {
        Some(series::long)
    }

    fn tabulate(&self, scaled: &Scaled, start: Twofold) -> Option<Box<Octave>> {
        Some(series::octave(scaled, order(scaled.shape), start))
    }

    /// Lemma 9 of `docs/method.md`. With `p_k = |t^k f^(k) / k!|`, an entry is off by this many roundoffs: `2 p_0`
    /// for rounding the constant and the result, `p_1` for each of the distance's, `16 p_5` for the polynomial's
    /// degree, at most `2 p_k` for each other term, and a half for the rest. The `p_k` add up to 1.
    fn table_accuracy(&self, shape: &[f64], distance_roundings: f64) -> f64 {
        // The density of the logarithm of a Gamma variable is at most this, and so is `k p_k`.
        let peak = |order: f64| (order / TAU).sqrt().min(order);
        let (first, fifth) = (peak(shape[0]).min(1.0 / E), peak(shape[0].min(5.0)) / 5.0);
        (2.5 + (distance_roundings - 2.0) * first + 14.0 * fifth) * ROUNDOFF
    }

    /// Lemma 23. Each curve is a mixture of Gaussians, and its error is in proportion to the sum of their weights' sizes.
    fn derivative_accuracy(&self, scaled: &Scaled, distance_roundings: f64) -> f64 {
        let nu = order(scaled.shape);
        let weight = match scaled.curve {
            Curve::Correlation => 1.0,
            Curve::Slope => nu.sqrt(),
            Curve::ByShape(_) => (1.0 + nu).sqrt() / nu,
        };
        weight * (9.0 + distance_roundings / E) * ROUNDOFF
    }

    /// It is the correlation times `K_(nu-1)(r) / K_nu(r)`, which is at most 1 from `nu = 1/2` on. Below that,
    /// `r^(1-nu) K_(1-nu)(r)` falls from its value at zero, which leaves less than `r^(2 nu - 1)`.
    fn steepest(&self, shape: &[f64], r: f64) -> f64 {
        libm::pow(r, (2.0 * shape[0] - 1.0).min(0.0))
    }

    /// Below `nu = 1/2` that bound on the slope falls from infinity, so its integral over a step is largest from zero.
    fn largest_change(&self, shape: &[f64], r: f64, step: f64) -> f64 {
        let power = (2.0 * shape[0]).min(1.0);
        (self.steepest(shape, r) * step).min(libm::pow(step, power) / power)
    }

    fn expansions(&self) -> Option<Expand> {
        Some(|shape, curve, start| series::expansions(curve, order(shape), start))
    }
}

/// The smoothness, with a floor that keeps the mixture's weights finite.
fn order(shape: &[f64]) -> f64 {
    shape[0].max(1e-200)
}
