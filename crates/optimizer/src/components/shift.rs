//! The start of a model of logarithms. The scale and the bounds of its shift are in [`crate::shift`].

use api::{Error, Parameters};
use covariance::Model;

use super::Component;
use crate::scales::Scales;

pub struct Shift;

impl Component for Shift {
    fn is_in(&self, model: &Model) -> bool {
        model.shift().is_some()
    }

    fn start(&self, guess: Model, scales: &Scales, fixed: &Parameters) -> Result<Model, Error> {
        let Some(shifts) = &scales.shifts else { return Ok(guess) };
        let shift = fixed.get("shift").unwrap_or(shifts.start);
        shifts.check(shift)?;
        let guess = guess.with("shift", shift);
        Ok(guess.scaled(shifts.stretch(&guess)))
    }
}
