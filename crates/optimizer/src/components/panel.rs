//! The starts of a network's further terms, and of further nuggets. Their bounds are those of random effects, and of a range in time.

use api::{Error, Parameters, invalid};
use covariance::{
    Extension, Irregularity, MAX_STATIONS, Model, Parameter, Role, Search, TooManyStations, Transform,
};
use geometry::{MarkedSites, Panel};

use super::Component;
use super::seeds::reaching;
use crate::scales::Scales;

/// The first guess at each further variance, as a share of the values' mean square.
const FIRST_SHARE: f64 = 0.1;
/// A drift is first taken to last this many times as long as the field, but for at most this share of the period.
const FIRST_DRIFT: (f64, f64) = (10.0, 0.3);
/// The offset of a further nugget's scale, as a share of the values' mean square.
const LEAST_OFFSET: f64 = 0.01;

/// A range may be on a plateau, or have another peak, if the standard error of its logarithm is above this.
const POORLY_KNOWN: f64 = 0.5;
/// A term that is tried again takes this share of each variance that may have stood in for it.
const TAKEN_BACK: f64 = 0.3;
/// A field with a smoothness below the first of these is tried again with the second.
const ROUGH: (f64, f64) = (0.2, 2.5);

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

/// A short, a middling and a long range for rows that are a `step` apart and cover a `span`. Any near the `known` one is left out.
fn other_ranges(step: f64, span: f64, known: Option<f64>) -> Vec<f64> {
    let (short, long) = (0.7 * step, span.max(step));
    let mut ranges = Vec::from_iter(known);
    for range in [short, long, (short * long).sqrt()] {
        if ranges.iter().all(|other| !(0.5..2.0).contains(&(range / other))) {
            ranges.push(range);
        }
    }
    ranges.split_off(known.iter().len())
}

/// The model in which the variance `name` has taken a share of the `others`, as far as they are all free.
fn taking_back(peak: Model, name: &str, others: &[&str], is_free: impl Fn(&str) -> bool) -> Model {
    others.iter().filter(|other| is_free(name) && is_free(other)).fold(peak, |model, other| {
        let [own, its] = [name, other].map(|it| model.value(it).expect("it is free"));
        model.with(name, own + TAKEN_BACK * its).with(other, (1.0 - TAKEN_BACK) * its)
    })
}

/// The field of any model of panels.
pub struct Fields;

impl Component for Fields {
    fn is_in(&self, model: &Model) -> bool {
        model.is_of_panels()
    }

    /// A sample of the stations may show no correlation, in space or in time, where all of them do.
    fn second_starts(&self, peak: Model, error: &dyn Fn(&str) -> Option<f64>, scales: &Scales) -> Vec<Model> {
        let base = taking_back(peak, "variance", &["nugget"], |it| error(it).is_some());
        let base = taking_back(base, "nugget", &["variance"], |it| error(it).is_some());
        let along = [
            ("range", scales.spacing.median, scales.diameter),
            ("time_range", scales.time_step.median, scales.duration),
        ];
        let starts = |(name, step, span): (&'static str, f64, f64)| {
            other_ranges(step, span / 2.0, peak.value(name))
                .into_iter()
                .map(move |range| base.with(name, range))
        };
        // A very rough field is mostly a nugget, and no other range leads back from there to a smooth one.
        let is_rough = error("smoothness").and(peak.value("smoothness")).is_some_and(|it| it < ROUGH.0);
        let smooth = is_rough.then(|| reaching(base.with("smoothness", ROUGH.1), "", scales.diameter / 2.0));
        along
            .into_iter()
            .filter(|it| error(it.0).is_some_and(|error| error > 2.0 * POORLY_KNOWN))
            .flat_map(starts)
            .chain(smooth)
            .collect()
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

    fn meaning_of_bound(&self, &Parameter { role, .. }: &Parameter, is_low: bool) -> Option<&'static str> {
        (role == Role::Effect && is_low).then_some(": the data do not show that term")
    }

    /// A very short drift is the nugget, and a very long one is the effects. Once a climb is there, or has no drift left, the
    /// likelihood has no slope towards any other.
    fn second_starts(&self, peak: Model, error: &dyn Fn(&str) -> Option<f64>, scales: &Scales) -> Vec<Model> {
        if error("drift_range").is_none_or(|error| error < POORLY_KNOWN) {
            return Vec::new();
        }
        let base =
            taking_back(peak, "drift_variance", &["nugget", "effect_variance"], |it| error(it).is_some());
        let known = peak.value("drift_range").filter(|_| error("drift_variance") != Some(f64::INFINITY));
        let ranges = other_ranges(scales.time_step.median, scales.duration, known);
        ranges.into_iter().map(|range| base.with("drift_range", range)).collect()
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
    fn search(&self, &Parameter { role, .. }: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let transform = Transform::Offset(LEAST_OFFSET * scales.mean_square);
        (role == Role::Effect).then_some(Search {
            start,
            least: 0.0,
            most: scales.greatest_variance(),
            transform,
        })
    }
}
