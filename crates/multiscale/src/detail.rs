//! How much of a field the smooth variables leave unexplained.

use covariance::Covariance;
use method::fourth_difference;

/// About the variance of the field's details among variables that are this far apart. It is that of a fourth
/// difference, which is blind to what the smooth variables carry.
pub(super) fn detail_variance(covariance: &Covariance, grain: f64) -> f64 {
    fourth_difference(|apart| covariance.at_squared_distance(apart.powi(2)), grain)
}
