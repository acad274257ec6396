//! The starts of a network's further terms, and of further nuggets. Their bounds are those of random effects, and of a range in time.

use api::{Error, Parameters, invalid};
use covariance::{Extension, Irregularity, MAX_STATIONS, Model, Role, Search, TooManyStations, Transform};
use geometry::{MarkedSites, Panel};

use super::Component;
use crate::scales::Scales;

/// The first guess at each further variance, as a share of the values' mean square.
const FIRST_SHARE: f64 = 0.1;
/// A drift is first taken to last this many times as long as the field, but for at most this share of the period.
const FIRST_DRIFT: (f64, f64) = (10.0, 0.3);
/// The offset of a further nugget's scale, as a share of the values' mean square.
const LEAST_OFFSET: f64 = 0.01;

/// Refuses a panel that no evaluation would take.
pub fn check(model: &Model, marked: &MarkedSites) -> Result<(), Error> {
    if model.kinds() > marked.kinds() {
        return Err(invalid(covariance::ModelError::Pollutants));
    }
    let panel = model.stations_in(Panel::of(marked), marked);
    match Irregularity::of(marked, &panel, model.kinds()).filter(|_| panel.stations.len() > MAX_STATIONS) {
        Some(why) => Err(invalid(TooManyStations(panel.stations.len(), why))),
        None => Ok(()),
    }
}

pub struct Network;

impl Component for Network {
    fn is_in(&self, model: &Model) -> bool {
        model.has(Extension::Network)
    }

    fn start(&self, guess: Model, scales: &Scales, _: &Parameters) -> Result<Model, Error> {
        let (variance, moving) =
            (FIRST_SHARE * scales.mean_square, guess.value("time_range").expect("it has one"));
        let range = (FIRST_DRIFT.0 * moving).min(FIRST_DRIFT.1 * scales.duration).max(moving);
        Ok(guess
            .with("static_variance", variance)
            .with("drift_variance", variance)
            .with("drift_range", range))
    }

    fn meaning_of_bound(&self, role: Role, is_low: bool) -> Option<&'static str> {
        (role == Role::Effect && is_low).then_some(": the data do not show that term")
    }
}

pub struct Nuggets;

impl Component for Nuggets {
    fn is_in(&self, model: &Model) -> bool {
        model.kinds() > 1
    }

    fn start(&self, guess: Model, scales: &Scales, _: &Parameters) -> Result<Model, Error> {
        let mut values = guess.values().to_vec();
        guess.nuggets()[1..]
            .iter()
            .for_each(|&place| values[place] = FIRST_SHARE * scales.mean_square * scales.second_pollutant);
        Ok(guess.with_values(&values))
    }

    /// The likelihood is about quadratic in the logarithm of a nugget, until that is small beside the field's changes.
    fn search(&self, role: Role, start: f64, scales: &Scales) -> Option<Search> {
        let transform = Transform::Offset(LEAST_OFFSET * scales.mean_square);
        (role == Role::Effect).then_some(Search {
            start,
            least: 0.0,
            most: scales.greatest_variance(),
            transform,
        })
    }
}
