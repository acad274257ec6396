//! The observed curvature of the log-likelihood at its peak, for a client that takes second differences there.
//!
//! Over a client's steps of 1e-4, noise swamps the curvature along a ridge. So a point first finds its gradient, and then takes
//! a row of differences over a small share of a standard error, in directions that its information makes
//! independent. A ridge is nearly straight on the logarithms of the positive parameters, so the steps are taken in those.

use covariance::{Model, Role, SmallFactor, Transform};
use queries::Gradient;

use super::differences::Axes;
use super::{Answer, Attempt};

/// A point is at the peak if its slopes are within so many standard deviations of the score.
const FLAT: f64 = 0.3;
/// The least and the most length of a step, in standard errors.
const STEPS: [f64; 2] = [0.02, 0.3];
/// Between those, the second difference over a step is this many times the answer's bound.
const IN_BOUNDS: f64 = 200.0;
/// However little the data say of a parameter, its standard error counts as at most this share of it.
const MOST_SHARE: f64 = 0.5;

/// Whether the parameter at a `place` of a model is measured by its logarithm.
pub fn is_logarithmic(model: &Model, place: usize) -> bool {
    let is_a_magnitude = match model.role(place) {
        Role::Variance | Role::Range | Role::Nugget | Role::TimeRange | Role::Effect => true,
        Role::Shape(search) | Role::Ratio(search) => search.transform == Transform::Log,
        Role::Angle(_) | Role::Scale(_) | Role::Shift => false,
    };
    is_a_magnitude && model.values()[place] > 0.0
}

/// The change of each parameter between two models, in the coordinates of a curvature that was found at the first.
pub fn offsets(from: &Model, to: &Model) -> Vec<f64> {
    let offset = |(place, (from_value, to_value)): (usize, (&f64, &f64))| match is_logarithmic(from, place) {
        true => ((to_value - from_value) / from_value).ln_1p(),
        false => to_value - from_value,
    };
    from.values().iter().zip(to.values()).enumerate().map(offset).collect()
}

/// Whether a `gradient` shows its point to be at the peak, along the parameters at some `places`.
pub fn is_flat(gradient: &Gradient, places: &[usize]) -> bool {
    let slopes = gradient.parameters.iter().zip(gradient.of_loglik()).enumerate();
    let mut along = slopes.filter(|(_, (place, _))| places.contains(place));
    along.all(|(nth, (_, slope))| slope * slope <= FLAT * FLAT * gradient.information[nth][nth].abs())
}

impl Attempt {
    /// The row that follows this attempt's `answer`, if it seeks the curvature and is at the peak.
    pub(super) fn row_for_curvature(&self, answer: &Answer) -> Option<Self> {
        let (needed, gradient) =
            (self.needed_gradient().filter(|_| self.seeks_curvature())?, &answer.gradient);
        if gradient.parameters.is_empty() || !is_flat(gradient, needed) {
            return None;
        }
        let step = (IN_BOUNDS * answer.error_bound * answer.loglik.abs()).sqrt().clamp(STEPS[0], STEPS[1]);
        let mut own = self.clone();
        own.request.gradient.clear();
        own.along(axes(&self.request.model, gradient, step)?, needed)
    }
}

/// Steps of so many standard errors, which the information of a `gradient` makes independent. A parameter at the edge of its
/// domain has no part in them.
fn axes(model: &Model, gradient: &Gradient, step: f64) -> Option<Axes> {
    let values = model.values();
    let slope_of = |place: usize| if is_logarithmic(model, place) { values[place] } else { 1.0 };
    let room_of = |place: usize| {
        let most = step
            * MOST_SHARE
            * if is_logarithmic(model, place) { 1.0 } else { model.unit(place).max(values[place].abs()) };
        let is_valid = |change: f64| {
            let mut moved = values.to_vec();
            moved[place] += change * slope_of(place);
            model.with_values(&moved).validate().is_ok()
        };
        // A step along two axes has twice the length.
        [most, most / 8.0, most / 64.0].into_iter().find(|it| is_valid(3.0 * it) && is_valid(-3.0 * it))
    };
    let free = gradient
        .parameters
        .iter()
        .enumerate()
        .filter_map(|(nth, &place)| Some((nth, place, room_of(place)?)));
    let free = Vec::from_iter(free);
    let entry = |r: usize, c: usize| {
        let ((i, first, room), (j, second, _)) = (free[r], free[c]);
        let information = gradient.information[i][j] * slope_of(first) * slope_of(second);
        information / (step * step) + if r == c { room.powi(-2) } else { 0.0 }
    };
    let factor = SmallFactor::new(free.len(), free.len(), entry)?;
    Some(Axes::Whitened {
        places: free.iter().map(|it| it.1).collect(),
        factor: (0..free.len()).map(|r| factor.row(r)[..=r].to_vec()).collect(),
    })
}
