//! Measures of how far apart two points of a fit are. They decide how much one evaluation can learn from another.

use covariance::{Model, Role};
use method::fourth_difference;

/// The largest change in the logarithm of a parameter. A change in a shape parameter, such as the smoothness, counts twice,
/// as it matters more.
pub(super) fn distance(from: &Model, to: &Model) -> f64 {
    let change = |(index, (&a, &b)): (usize, (&f64, &f64))| match from.role(index) {
        _ if a == b => 0.0,
        // The matrix that is factored does not depend on these.
        Role::Effect | Role::Shift => 0.0,
        Role::Angle(_) => (a - b).abs() / from.unit(index),
        Role::Shape(_) => 2.0 * (a / b).abs().ln().abs(),
        _ => (a / b).ln().abs(),
    };
    from.values().iter().zip(to.values()).enumerate().map(change).fold(0.0, f64::max)
}

/// The change in the logarithm of the ratio of signal to noise: the variance of the field's details over the nugget, among
/// variables that are `grain` apart.
pub(super) fn gain_of_signal(from: &Model, to: &Model, grain: f64) -> f64 {
    let detail = |model: &Model| {
        let of_field = |field: Model, apart: f64| {
            field.variance() * field.family().correlation(field.shape(), (apart / field.range()).powi(2))
        };
        // A family need not be defined at distance zero.
        let covariance = |apart| match apart > 0.0 {
            true => model.fields().map(|field| of_field(field, apart)).sum(),
            false => model.sill(),
        };
        fourth_difference(covariance, grain).abs().max(f64::EPSILON * model.sill())
    };
    // Known noise may stand in for a nugget.
    let noise = if from.nugget() == to.nugget() { 1.0 } else { to.nugget() / from.nugget() };
    (detail(to) / detail(from) / noise).ln()
}

/// The same where no block is mixed, with the sill as the signal. A nugget that is a small share of the sill hardly counts.
pub(super) fn gain_of_sill(from: &Model, to: &Model) -> f64 {
    const SMALL_SHARE: f64 = 0.02;
    let share = |model: &Model| model.nugget() / model.sill() + SMALL_SHARE;
    (share(from) / share(to)).ln()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At short distances a Matern's detail goes as the variance, times the range to the power `-2 smoothness`.
    #[test]
    fn the_signal_follows_every_parameter() {
        let from = Model::matern(1.0, 1.0, 0.75, 0.1);
        let gain = |name, value| gain_of_signal(&from, &from.with(name, value), 1e-3) / 2_f64.ln();
        for (name, value, doublings) in [("variance", 2.0, 1.0), ("nugget", 0.2, -1.0), ("range", 0.5, 1.5)] {
            assert!((gain(name, value) - doublings).abs() < 0.01, "{name}: {}", gain(name, value));
        }
        assert!(gain("smoothness", 0.5) > 4.0);
    }
}
