//! How well predictions of measurements did. The scores are those of Gneiting and Raftery (2007); lower is better.

use std::f64::consts::PI;

use serde::Serialize;

use crate::cli::normal;

/// A measurement, and its prediction from other data.
#[derive(Clone, Copy)]
pub struct Held {
    pub value: f64,
    pub mean: f64,
    /// That of the measurement. Infinite if the other data do not determine the mean.
    pub variance: f64,
}

impl Held {
    pub fn residual(self) -> f64 {
        self.value - self.mean
    }

    /// The residual in standard errors.
    pub fn z(self) -> f64 {
        self.residual() / self.variance.sqrt()
    }

    pub fn is_scored(self) -> bool {
        self.variance.is_finite() && self.z().is_finite()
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
        let in_units = |of: &dyn Fn(f64) -> f64| mean(&|held| held.variance.sqrt() * of(held.z()));
        let half = normal::half_width(level);
        Self {
            sites: scored.len(),
            rmse: mean(&|held| held.residual().powi(2)).sqrt(),
            mae: mean(&|held| held.residual().abs()),
            crps: in_units(&|z| {
                z * (2.0 * normal::below(z) - 1.0) + 2.0 * normal::density(z) - PI.sqrt().recip()
            }),
            interval_score: in_units(&|z| 2.0 * half + 2.0 / (1.0 - level) * (z.abs() - half).max(0.0)),
            coverage: mean(&|held| f64::from(held.z().abs() <= half)),
            level,
            bias: mean(&Held::residual),
            mean_squared_z: mean(&|held| held.z().powi(2)),
        }
    }
}
