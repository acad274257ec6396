//! The covariance parameters.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The parameters of the Matérn covariance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The variance of the field.
    pub variance: f64,
    /// The distance that scales the correlation; in km for longitudes and latitudes.
    pub range: f64,
    /// In (0, 10].
    pub smoothness: f64,
    /// The variance of the measurement error.
    pub nugget: f64,
}

impl From<Parameters> for covariance::Model {
    fn from(Parameters { variance, range, smoothness, nugget }: Parameters) -> Self {
        Self::matern(variance, range, smoothness, nugget)
    }
}

impl From<covariance::Model> for Parameters {
    fn from(model: covariance::Model) -> Self {
        Self {
            variance: model.variance(),
            range: model.range(),
            smoothness: model.shape()[0],
            nugget: model.nugget(),
        }
    }
}

/// Any subset of the parameters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields of `Parameters`")]
pub struct SomeParameters {
    pub variance: Option<f64>,
    pub range: Option<f64>,
    pub smoothness: Option<f64>,
    pub nugget: Option<f64>,
}
