//! How well predictions of measurements did. The scores are those of Gneiting and Raftery (2007); lower is better.

use std::f64::consts::{PI, SQRT_2};

use api::Prediction;
use covariance::{Marginal, Model};
use serde::Serialize;

use crate::cli::normal;

/// A measurement, and its prediction from other data.
#[derive(Clone, Copy)]
pub struct Held {
    pub value: f64,
    /// That of the measurement. Its variance is infinite if the other data do not determine the mean.
    pub predicted: Marginal,
}

impl Held {
    /// Each of the `values`, with what this model has `found` for it.
    pub fn all(values: impl IntoIterator<Item = f64>, found: &Prediction, model: &Model) -> Vec<Self> {
        let (locations, spreads) = match model.shift() {
            Some(_) => (&found.log_mean, &found.log_variance),
            None => (&found.mean, &found.variance),
        };
        let held = |(value, &location, &spread)| Self {
            value,
            predicted: Marginal { location, spread, shift: model.shift() },
        };
        itertools::izip!(values, locations, spreads).map(held).collect()
    }

    pub fn residual(self) -> f64 {
        self.value - self.predicted.mean()
    }

    /// The residual in standard errors, on the scale where the model is Gaussian.
    pub fn z(self) -> f64 {
        self.predicted.standardized(self.value)
    }

    pub fn is_scored(self) -> bool {
        self.predicted.variance().is_finite() && self.z().is_finite()
    }

    /// For a lognormal prediction it is that of Baran and Lerch (2015).
    fn crps(self) -> f64 {
        let (z, deviation) = (self.z(), self.predicted.spread.sqrt());
        let sign = 2.0 * normal::below(z) - 1.0;
        let Some(shift) = self.predicted.shift else {
            return deviation * (z * sign + 2.0 * normal::density(z) - PI.sqrt().recip());
        };
        let tails = normal::below(z - deviation) - normal::below(-deviation / SQRT_2);
        (self.value + shift) * sign - 2.0 * (self.predicted.mean() + shift) * tails
    }
}

#[derive(Serialize)]
pub struct Scores {
    /// The measurements that were scored.
    pub sites: usize,
    pub rmse: f64,
    pub mae: f64,
    /// The continuous ranked probability score.
    pub crps: f64,
    /// Of the central intervals at `level`.
    pub interval_score: f64,
    pub coverage: f64,
    pub level: f64,
    /// The mean of the values less their predictions.
    pub bias: f64,
    /// About 1 if the variances are right.
    pub mean_squared_z: f64,
}

impl Scores {
    pub fn new(all: &[Held], level: f64) -> Self {
        let scored = Vec::from_iter(all.iter().copied().filter(|held| held.is_scored()));
        let mean =
            |of: &dyn Fn(Held) -> f64| scored.iter().map(|&held| of(held)).sum::<f64>() / scored.len() as f64;
        let half = normal::half_width(level);
        let interval_score = |Held { value, predicted }| {
            let [lower, upper] = [-half, half].map(|z| predicted.quantile(z));
            upper - lower + 2.0 / (1.0 - level) * (lower - value).max(value - upper).max(0.0)
        };
        Self {
            sites: scored.len(),
            rmse: mean(&|held| held.residual().powi(2)).sqrt(),
            mae: mean(&|held| held.residual().abs()),
            crps: mean(&Held::crps),
            interval_score: mean(&interval_score),
            coverage: mean(&|held| f64::from(held.z().abs() <= half)),
            level,
            bias: mean(&Held::residual),
            mean_squared_z: mean(&|held| held.z().powi(2)),
        }
    }
}
