//! Measures of how far apart two points of a fit are. They decide how much one evaluation can learn from another.

use std::sync::{Mutex, PoisonError};

use covariance::{Model, Role};
use method::fourth_difference;

/// The largest change in the logarithm of a parameter. A change in a shape parameter, such as the smoothness, counts twice,
/// as it matters more.
pub(super) fn distance(from: &Model, to: &Model) -> f64 {
    changes(from, to).map(|(_, change)| change.abs()).fold(0.0, f64::max)
}

/// The same among the shape parameters alone.
pub(super) fn distance_in_shape(from: &Model, to: &Model) -> f64 {
    rise_in_shape(from, to).max(rise_in_shape(to, from))
}

/// The same among those that have risen. A smoother field needs predictors that were of no use before.
pub(super) fn rise_in_shape(from: &Model, to: &Model) -> f64 {
    changes(from, to)
        .filter(|(role, _)| matches!(role, Role::Shape(_)))
        .map(|(_, change)| change)
        .fold(0.0, f64::max)
}

/// Another metric places the sites anew, and so gives them another order.
pub(super) fn have_same_order(one: &Model, other: &Model) -> bool {
    let (a, b) = (one.metric(), other.metric());
    a == b || a.is_euclidean() && b.is_euclidean()
}

fn changes(from: &Model, to: &Model) -> impl Iterator<Item = (Role, f64)> {
    let change = |index: usize, a: f64, b: f64| match from.role(index) {
        _ if a == b => 0.0,
        _ if from.kind_of(index).is_some() => (b / a).ln(),
        // The matrix that is factored does not depend on these, but for a scale's part in the known noise.
        Role::Effect | Role::Scale(_) | Role::Shift => 0.0,
        Role::Angle(_) => (b - a) / from.unit(index),
        Role::Shape(_) => 2.0 * (b / a).abs().ln(),
        _ => (b / a).ln(),
    };
    from.values()
        .iter()
        .zip(to.values())
        .enumerate()
        .map(move |(index, (&a, &b))| (from.role(index), change(index, a, b)))
}

/// Beyond these logarithms of the ratio of signal to noise, a level's best basis hardly changes with it.
const SENSITIVE: [f64; 2] = [-4.0, 4.0];
/// How much a change counts at each level, from the finest. Each has a quarter of the blocks of the one below.
const LEVELS: [f64; 3] = [1.0, 0.7, 0.4];

/// What gives the ratio of signal to noise on one dataset: the variance of the field's details over that of their noise.
pub(super) struct Signal<'a> {
    /// Some spacings of the finest smooth variables.
    grains: &'a [f64],
    /// The nugget at some point.
    nugget: f64,
    /// The usual noise of a site there. Known noise makes it more than the nugget, and repeated rows less.
    noise: f64,
    /// The covariances that it has worked out, each with its distance and its model. Every one takes a quadrature, a dozen measures
    /// ask for the same few, and the fit's gang waits meanwhile.
    known: Mutex<Vec<(f64, Model, f64)>>,
}

impl<'a> Signal<'a> {
    pub const fn new(grains: &'a [f64], nugget: f64, noise: f64) -> Self {
        Self { grains, nugget, noise, known: Mutex::new(Vec::new()) }
    }

    /// The largest change in the ratio's logarithm, where that matters to a basis.
    pub fn change(&self, from: &Model, to: &Model) -> f64 {
        let clamped = |logarithm: f64| logarithm.clamp(SENSITIVE[0], SENSITIVE[1]);
        self.largest([from, to], |from, to| (clamped(to) - clamped(from)).abs())
    }

    /// The largest rise in it, as long as the noise is the larger. However faint the signal, the error that predictors leave grows with its square.
    /// But a rise does not count while it stays both faint and below what the sparsest sites had.
    pub fn rise(&self, from: &Model, to: &Model) -> f64 {
        let finest = self.grains.iter().map(|&grain| self.logarithm(from, grain, 0));
        let faint = finest.fold(f64::NEG_INFINITY, f64::max).min(SENSITIVE[0]);
        self.largest([from, to], |from, to| to.min(0.0) - from.max(faint))
    }

    /// Of a function of the two models' logarithms, over the grains and levels. It is at least zero.
    fn largest(&self, models: [&Model; 2], of: impl Fn(f64, f64) -> f64) -> f64 {
        let at = |(&grain, (level, weight)): (&f64, (i32, f64))| {
            let [from, to] = models.map(|model| self.logarithm(model, grain, level));
            weight * of(from, to)
        };
        let places = self.grains.iter().flat_map(|grain| std::iter::repeat(grain).zip((0..).zip(LEVELS)));
        places.map(at).fold(0.0, f64::max)
    }

    fn covariance(&self, model: &Model, apart: f64) -> f64 {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&(.., covariance)) = known.iter().find(|it| it.0 == apart && it.1 == *model) {
            return covariance;
        }
        let of_field = |field: Model| {
            field.variance() * field.family().correlation(field.shape(), (apart / field.range()).powi(2))
        };
        // A family need not be defined at distance zero.
        let covariance = if apart > 0.0 { model.fields().map(of_field).sum() } else { model.sill() };
        known.push((apart, *model, covariance));
        covariance
    }

    fn logarithm(&self, model: &Model, grain: f64, level: i32) -> f64 {
        let detail =
            fourth_difference(|apart| self.covariance(model, apart), libm::scalbn(grain, level)).abs();
        let noise = match self.noise < self.nugget {
            true => self.noise / self.nugget * model.nugget(),
            false => self.noise - self.nugget + model.nugget(),
        };
        // A smooth variable of the finest level is the mean of four sites.
        let ratio = detail.max(f64::EPSILON * model.sill()) / libm::scalbn(noise, -2 * (level + 1));
        libm::log(ratio)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn doublings(nugget: f64, known: f64, name: &str, value: f64) -> f64 {
        let (from, signal) =
            (Model::matern(1.0, 1.0, 0.75, nugget), Signal::new(&[1e-3], nugget, nugget + known));
        signal.change(&from, &from.with(name, value)) / 2_f64.ln()
    }

    /// At short distances a Matern's detail goes as the variance, times the range to the power `-2 smoothness`.
    #[test]
    fn the_signal_follows_every_parameter() {
        for (name, value, expected) in [("variance", 2.0, 1.0), ("nugget", 2e-4, 1.0), ("range", 0.5, 1.5)] {
            assert!((doublings(1e-4, 0.0, name, value) - expected).abs() < 0.01, "{name}");
        }
        assert!(doublings(1e-4, 0.0, "smoothness", 0.5) > 4.0);
    }

    #[test]
    fn a_rise_counts_however_faint_the_signal() {
        let (faint, signal) = (Model::matern(1.0, 1.0, 1.5, 1.0), Signal::new(&[1e-3], 1.0, 1.0));
        let less_faint = faint.with("variance", 2.0);
        assert!((signal.rise(&faint, &less_faint) - 2_f64.ln()).abs() < 1e-6);
        assert_eq!([signal.rise(&less_faint, &faint), signal.change(&faint, &less_faint)], [0.0; 2]);
    }

    #[test]
    fn a_nugget_does_not_matter_beside_a_far_larger_signal_or_known_noise() {
        assert_eq!(doublings(1e-9, 0.0, "nugget", 2e-9), 0.0);
        assert!(doublings(1e-9, 1e-4, "nugget", 2e-9) < 1e-3);
    }
}
