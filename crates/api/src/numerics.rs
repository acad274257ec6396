//! The numerical choices that a request may make, and that its report names.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The arithmetic that an evaluation may use. Both keep the 1e-8 promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Precision {
    /// The cheapest format that each update can bear.
    #[default]
    Mixed,
    // Gives a reference that owes nothing to narrow formats, and no stronger promise. Off for its cost: 50,000
    // sites on 64 machines took 81.8 s and moved 136 GB, against 7.5 s and 2.6 GB (journal/runs/separate-machines.md). Turn it on
    // to compare; an evaluation that needs it gets it unasked. See journal/decisions/precision-rule.md and
    // journal/runs/accuracy.md.
    /// Double precision throughout.
    Double,
}

/// How the matrix is factored. All keep the 1e-8 promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// As a whole, by tiles.
    #[default]
    Cholesky,
    /// By sparse regressions in a wavelet basis. If its check fails, the whole matrix is factored after all.
    Multiscale,
    /// One time after another, by a Kalman filter. The covariances `network` and `separable` take it up to 2,000 stations, as several nuggets do, and nothing else does.
    Kalman,
    /// By modes in time, and sparse regressions in space. Those two covariances take it for more stations.
    Kronecker,
}

/// How the check multiplies by the covariance matrix. Both keep the 1e-8 promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Product {
    /// By every entry, in time quadratic in the sites.
    #[default]
    #[value(alias = "every_entry")]
    EveryEntry,
    /// With distant blocks interpolated, in linear time. Their proved error goes into the bound.
    #[value(alias = "far_field")]
    FarField,
}
