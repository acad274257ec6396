//! The scores of a validation.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How well some measurements were predicted. The scores are those of Gneiting and Raftery (2007); lower is better.
/// They are null if no row could be scored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Scores {
    /// The measurements that were scored.
    pub sites: usize,
    /// The root of the mean squared error.
    pub rmse: f64,
    /// The mean absolute error.
    pub mae: f64,
    /// The continuous ranked probability score.
    pub crps: f64,
    /// Of the central intervals at `level`.
    pub interval_score: f64,
    /// The share of the values that are within those.
    pub coverage: f64,
    /// Their probability.
    pub level: f64,
    /// The mean of the values less their predictions.
    pub bias: f64,
    /// About 1 if the variances are right.
    pub mean_squared_z: f64,
    /// The rows that a huge known noise sets aside, if there are any. They are not scored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_aside: Option<RowsAside>,
    /// The scores of each group of rows, by its label, if those were asked for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub by: BTreeMap<String, GroupScores>,
}

/// How well the measurements of one group were predicted. The fields mean what they do in `Scores`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupScores {
    /// The measurements that were scored.
    pub n: usize,
    /// The root of the mean squared error.
    pub rmse: f64,
    /// The continuous ranked probability score.
    pub crps: f64,
    /// Of the central intervals.
    pub interval_score: f64,
    /// The share of the values that are within those.
    pub coverage: f64,
    /// About 1 if the variances are right.
    pub mean_squared_z: f64,
}

/// Some scores, with what to know beside them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Scored {
    /// Of all the rows.
    #[serde(flatten)]
    pub scores: Scores,
    /// Says so if the rows came with their sites, and coverage differs between regions by more than chance.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The rows that are set aside.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowsAside {
    /// How many there are.
    pub rows: usize,
    /// They are those with at least this much known noise.
    pub least_noise: f64,
}
