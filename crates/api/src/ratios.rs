//! What a fit finds by likelihood ratios: intervals and a test.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Parameters;

/// A profile likelihood interval: the values of one parameter that a likelihood-ratio test would not reject.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Interval {
    /// The parameter's.
    pub name: String,
    /// The confidence level, such as 0.95.
    pub level: f64,
    /// Null if it lies beyond the bound of the search, or was not found; a warning says which.
    pub lower: Option<f64>,
    /// Likewise.
    pub upper: Option<f64>,
}

/// A likelihood-ratio test of the hypothesis that some parameters have given values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RatioTest {
    /// Those values.
    pub hypothesis: Parameters,
    /// The estimates under the hypothesis.
    pub parameters: Parameters,
    /// The log-likelihood there, unless it could not be vouched for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loglik: Option<f64>,
    /// Twice the amount by which that is below the fit's.
    pub statistic: f64,
    /// Of the chi-squared distribution: one for each tested parameter, and one for each other that the hypothesis
    /// leaves without meaning or drives on to a bound.
    pub degrees_of_freedom: u64,
    /// The chance of so large a statistic under the hypothesis, for a large dataset.
    pub p_value: f64,
    /// Whether the distribution is an even mixture with that of one degree of freedom fewer. It is when a tested value
    /// is at an end of its domain, such as a nugget of zero.
    #[serde(default)]
    pub mixture: bool,
    /// Whether `p_value` is only an upper bound, because the statistic has no simple distribution.
    #[serde(default)]
    pub conservative: bool,
}
