//! The start of a model of two pollutants, whose units may be far apart.

use api::{Error, Parameters, invalid};
use covariance::{Extension, Model, Parameter, Role, Search, Transform};

use super::Component;
use crate::scales::Scales;

/// The offset of a variance's scale, as a share of its start.
const OFFSET: f64 = 0.1;

pub struct Pollutants;

impl Component for Pollutants {
    fn is_in(&self, model: &Model) -> bool {
        model.has(Extension::Bivariate)
    }

    fn start(&self, guess: Model, scales: &Scales, _: &Parameters) -> Result<Model, Error> {
        let guess = guess.with("scale2", scales.second_pollutant.sqrt());
        guess
            .validate()
            .map_err(|_| invalid("one pollutant hardly varies beside the other; rescale it, or drop it"))?;
        Ok(guess)
    }

    /// The second nugget is not in the unit of the other variances, so each goes by its own start.
    fn search(&self, &Parameter { role, .. }: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let (most, transform) = (
            scales.greatest_variance() * scales.second_pollutant.max(1.0),
            Transform::Offset(OFFSET * start),
        );
        (role == Role::Effect && start > 0.0).then_some(Search { start, least: 0.0, most, transform })
    }
}
