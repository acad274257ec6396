//! Coefficients that vary over the map. Each adds `slope_variance Z Z'` to the matrix, where `Z` has the rows'
//! [loadings](geometry::MarkedSites::loadings) on its knots. So they are further blocks of [random effects](crate::effects).

use geometry::MOST_SLOPES;

use crate::{EFFECT_VARIANCE, Parameter};

/// The most knots that a model may have, together with any levels. Each is one more vector to solve for.
pub const MAX_KNOTS: usize = crate::MAX_LEVELS;

const fn variance(name: &'static str) -> Parameter {
    let description = "The variance of the coefficient of one of the `slopes`, on average over the map.";
    Parameter { name, description, ..EFFECT_VARIANCE }
}

/// One for each slope in turn.
pub(crate) const VARIANCES: [Parameter; MOST_SLOPES] = [
    variance("slope_variance"),
    variance("slope_variance2"),
    variance("slope_variance3"),
    variance("slope_variance4"),
];

/// The place among the slopes of the one whose variance has this `name`.
pub fn slope_named(name: &str) -> Option<usize> {
    VARIANCES.iter().position(|it| it.name == name)
}
