//! Predictions at new sites, from what kriging measured.

use covariance::Design;
use geometry::{Columns, DataError, Dataset, Sites};
use serde::{Deserialize, Serialize};

use crate::check::{Checked, Sums};
use crate::setup::Setup;

/// The most new sites that one evaluation predicts at.
pub const MAX_NEW_SITES: usize = 4096;

/// Kriging at new sites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prediction {
    /// The best linear unbiased predictor at each.
    pub mean: Vec<f64>,
    /// Its mean squared error for the field, without the nugget.
    pub variance: Vec<f64>,
    /// A bound on the absolute error of every mean.
    pub mean_error_bound: f64,
    /// The same of every variance.
    pub variance_error_bound: f64,
}

/// New sites, ready to predict at.
pub(crate) struct Targets {
    pub sites: Sites,
    /// See [`Design::extend`].
    trend: Vec<Vec<f64>>,
}

impl Targets {
    pub fn new(dataset: &Dataset, design: &Design, columns: &Columns) -> Result<Self, DataError> {
        Ok(Self { sites: dataset.locate(columns)?, trend: design.extend(columns)? })
    }

    /// The predictions, and the worst ratio of an error to what is allowed.
    pub fn predict(&self, setup: &Setup, checked: &Checked, sums: &Sums) -> (Prediction, f64) {
        let (unit, sill) = (setup.unit(), setup.covariance.at_squared_distance(0.0));
        let (mut all, mut excess) = (Prediction::default(), 0.0_f64);
        for (index, site) in sums.kriged.iter().enumerate() {
            let mut trend: Vec<f64> = self.trend.iter().map(|vector| vector[index]).collect();
            trend[0] /= unit;
            let one = checked.predict(site, &trend, sill);
            let [mean, mean_error] = [one.mean, one.mean_error].map(|scaled| scaled * unit);
            let [variance, variance_error] =
                [one.variance, one.variance_error].map(|scaled| scaled * unit * unit);
            let is_number = (mean + mean_error + variance + variance_error).is_finite();
            excess = excess.max(if is_number { one.excess } else { f64::INFINITY });
            all.mean.push(mean);
            all.variance.push(variance);
            all.mean_error_bound = all.mean_error_bound.max(mean_error);
            all.variance_error_bound = all.variance_error_bound.max(variance_error);
        }
        (all, excess)
    }
}
