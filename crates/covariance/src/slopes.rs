//! Coefficients that vary over the map. Each adds `slope_variance Z Z'` to the matrix, where `Z` has the rows'
//! [loadings](geometry::MarkedSites::loadings) on its knots. So they are further blocks of [random effects](crate::effects).

use geometry::{Knot, MOST_SLOPES};

use crate::{EFFECT_VARIANCE, MeanError, Model, Parameter};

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

/// Refuses `knots` that are too many beside so many `levels`. The list may have been cut short at [`MAX_KNOTS`].
pub fn check_knots(knots: Vec<Knot>, levels: usize) -> Result<Vec<Knot>, MeanError> {
    match knots.len() {
        1.. if knots.len() + levels > MAX_KNOTS => Err(MeanError::TooManyKnots),
        _ if !knots.iter().all(Knot::is_resolved) => Err(MeanError::KnotsTooClose),
        _ => Ok(knots),
    }
}

impl Model {
    /// How many slopes a model has, if it has the parameters with these names.
    pub fn slopes_among<'a>(names: impl IntoIterator<Item = &'a str>) -> usize {
        names.into_iter().filter_map(slope_named).max().map_or(0, |last| last + 1)
    }
}
