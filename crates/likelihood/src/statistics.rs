//! What an answer says besides the log-likelihood, in the units of the data.

use covariance::Design;
use geometry::{Columns, DataError, Dataset, Sites};
use serde::{Deserialize, Serialize};

use crate::Evaluation;
use crate::check::{Checked, Sums};

/// The most new sites that one evaluation predicts at.
pub const MAX_NEW_SITES: usize = 4096;

/// The mean's coefficients, by generalized least squares.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coefficients {
    /// In the order of [`covariance::Mean::names`].
    pub names: Vec<String>,
    /// One for each name.
    pub estimates: Vec<f64>,
    /// `inv(X' inv(Sigma) X)`.
    pub covariance: Vec<Vec<f64>>,
    /// A bound on each estimate's error, in its standard errors.
    pub error_bound: f64,
    /// `logdet(X' inv(Sigma) X) - logdet(X'X)`, if the likelihood is the restricted one.
    pub logdet_information: Option<f64>,
}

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
}

impl Evaluation {
    /// Nothing for a zero mean.
    pub(crate) fn coefficients(&self, checked: &Checked) -> Option<Coefficients> {
        let (unit, terms) = (self.unit(), self.design.mean().terms());
        // The residual is the values less the mean. Its first weight is already in the data's units.
        let mut residual: Vec<f64> = checked.residual.weights.iter().map(|weight| -weight * unit).collect();
        residual[0] = -1.0;
        let roots: Vec<_> =
            checked.basis.iter().map(|along| self.design.coefficients(&along.weights)).collect();
        let covariance =
            |a: usize, b: usize| roots.iter().map(|root| root[a] * unit * (root[b] * unit)).sum();
        (terms > 0).then(|| Coefficients {
            names: self.design.mean().names(),
            estimates: self.design.coefficients(&residual),
            covariance: (0..terms).map(|a| (0..terms).map(|b| covariance(a, b)).collect()).collect(),
            error_bound: checked.coefficient_error,
            logdet_information: self.attempt.request.restricted.then_some(checked.logdet_information),
        })
    }

    /// The predictions, if any were asked for, and the worst ratio of an error to what is allowed.
    pub(crate) fn prediction(&self, checked: &Checked, sums: &Sums) -> (Option<Prediction>, f64) {
        let Some(targets) = &self.targets else { return (None, 0.0) };
        let (unit, sill) = (self.unit(), self.covariance.at_squared_distance(0.0));
        let (mut all, mut excess) = (Prediction::default(), 0.0_f64);
        for (index, site) in sums.kriged.iter().enumerate() {
            let mut trend: Vec<f64> = targets.trend.iter().map(|vector| vector[index]).collect();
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
        (Some(all), excess)
    }
}

impl Coefficients {
    pub(crate) fn is_finite(&self) -> bool {
        self.covariance.iter().flatten().chain(&self.estimates).all(|number| number.is_finite())
    }
}
