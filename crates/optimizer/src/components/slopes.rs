//! Where a fit looks for the variances of coefficients that vary over the map.

use api::{Error, Parameters, invalid};
use covariance::{Model, Parameter, Search, Transform, slope_named};

use super::Component;
use crate::scales::Scales;

/// The first guess at what a slope adds to a row's variance, as a share of the values' mean square.
const FIRST_SHARE: f64 = 0.1;

pub struct Slopes;

impl Component for Slopes {
    fn is_in(&self, model: &Model) -> bool {
        model.slopes() > 0
    }

    fn start(&self, guess: Model, scales: &Scales, fixed: &Parameters) -> Result<Model, Error> {
        let mut values = guess.values().to_vec();
        for (value, name) in values.iter_mut().zip(guess.names()).filter(|it| fixed.get(it.1).is_none()) {
            let Some(slope) = slope_named(name) else { continue };
            *value = FIRST_SHARE * scales.mean_square / scales.slopes[slope].mean_square;
            if !value.is_finite() {
                return Err(invalid(format!(
                    "the column of `{name}` is zero in every row; drop it from the slopes"
                )));
            }
        }
        Ok(guess.with_values(&values))
    }

    /// The data show the variance only together with the error of a knot's estimate, so that is its offset.
    fn search(&self, parameter: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let slope = scales.slopes[slope_named(parameter.name)?];
        let transform = Transform::Offset(scales.mean_square / slope.mean_square * slope.knots_a_row);
        Some(Search { start, least: 0.0, most: scales.greatest_variance() / slope.mean_square, transform })
    }

    fn meaning_of_bound(&self, parameter: &Parameter, is_low: bool) -> Option<&'static str> {
        slope_named(parameter.name)
            .filter(|_| is_low)
            .map(|_| ": the data do not show that coefficient to vary")
    }
}
