//! The starts and the bounds of a range in time.

use api::{Error, Parameters, invalid};
use covariance::{Extension, Model, Parameter, Role, Search, Transform};

use super::seeds::{self, Ladder, rungs, stretched};
use super::{Component, Freedom, LONGEST_RANGE};
use crate::scales::Scales;

pub struct Spacetime;

fn bounds(scales: &Scales) -> [f64; 2] {
    [scales.time_step.least_range(), scales.duration * LONGEST_RANGE]
}

impl Component for Spacetime {
    fn is_in(&self, model: &Model) -> bool {
        model.has_time()
    }

    fn start(&self, guess: Model, scales: &Scales, fixed: &Parameters) -> Result<Model, Error> {
        if scales.duration == 0.0 && fixed.get("time_range").is_none() {
            let is_timed = |name: &&str| Model::named(name).is_ok_and(|it| it.has_time());
            let name = guess.name().split(',').filter(is_timed).collect::<String>();
            return Err(invalid(format!(
                "all rows are at one time, which shows no time_range; drop `{name}`"
            )));
        }
        let step = scales.time_step.median;
        Ok(guess.with("time_range", (scales.duration / 15.0 * step).sqrt().max(step)))
    }

    fn search(&self, &Parameter { role, .. }: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let [least, most] = bounds(scales);
        (role == Role::TimeRange).then_some(Search { start, least, most, transform: Transform::Log })
    }

    /// The ratio of two fields' ranges is also that of their ranges in time, even below the spacing.
    fn share_of_least_range(&self, model: &Model, scales: &Scales) -> f64 {
        let [least, most] = bounds(scales);
        if model.has(Extension::Nested) && scales.duration > 0.0 { least / most } else { 1.0 }
    }

    /// The first climb may have ended at a range in time that hides another peak in space.
    fn first_ladders(&self, guess: Model, space: &dyn Freedom, scales: &Scales) -> Vec<Ladder> {
        if space.is_free("time_range") { seeds::fields(guess, space, scales) } else { Vec::new() }
    }

    fn ladders(&self, peak: Model, space: &dyn Freedom, scales: &Scales) -> Vec<Ladder> {
        let rung = |lag| [1.0, 0.3, 3.0].map(|by| stretched(peak, by).with("time_range", lag)).into();
        let ladder = || rungs(scales.time_step, scales.duration).into_iter().map(rung).collect();
        Vec::from_iter(space.is_free("time_range").then(ladder))
    }
}
