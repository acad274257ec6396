//! Models for a function of the values.

use covariance::{Model, Transformation};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The function of the values that is a Gaussian field. `loglik` includes its Jacobian, and predictions are in the value's
/// own units. The variances, the nugget, any known noise and the mean's coefficients are on the transformed scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Transform {
    /// log(value + shift)
    Log,
}

impl Transform {
    /// What a `transform` field says of this model.
    pub fn of(model: &Model) -> Option<Self> {
        model.transformation().map(|Transformation::Log| Self::Log)
    }
}

impl From<Transform> for Transformation {
    fn from(Transform::Log: Transform) -> Self {
        Self::Log
    }
}
