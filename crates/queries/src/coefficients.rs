//! The mean's coefficients.

use check::Checked;
use problem::setup::Setup;
use serde::{Deserialize, Serialize};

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

impl Coefficients {
    /// Nothing for a zero mean.
    pub fn new(setup: &Setup, checked: &Checked, is_restricted: bool) -> Option<Self> {
        let (unit, terms) = (setup.unit(), setup.design.mean().terms());
        // The residual is the values less the mean. Its first weight is already in the data's units.
        let mut residual: Vec<f64> = checked.residual.weights.iter().map(|weight| -weight * unit).collect();
        residual[0] = -1.0;
        let roots: Vec<_> =
            checked.basis.iter().map(|along| setup.design.coefficients(&along.weights)).collect();
        let covariance =
            |a: usize, b: usize| roots.iter().map(|root| root[a] * unit * (root[b] * unit)).sum();
        (terms > 0).then(|| Self {
            names: setup.design.mean().names(),
            estimates: setup.design.coefficients(&residual),
            covariance: (0..terms).map(|a| (0..terms).map(|b| covariance(a, b)).collect()).collect(),
            error_bound: checked.coefficient_error,
            logdet_information: is_restricted.then_some(checked.logdet_information),
        })
    }

    /// Whether none of its numbers has overflowed.
    pub fn is_finite(&self) -> bool {
        self.covariance.iter().flatten().chain(&self.estimates).all(|number| number.is_finite())
    }
}
