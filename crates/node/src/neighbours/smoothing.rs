//! The move of an answer, and what it adds to the bound: Lemma 66 of `docs/method.md`.

use covariance::{Model, SmallFactor};
use likelihood::Gradient;
use likelihood::curvature::offsets;
use optimizer::PROMISED;

use super::choice::{NEAR, Point, SHORT_STEP, changed, covers, distance, distance_by};
use crate::records::Saved;

/// The most that a bound may come to. The rest of the promise covers the ratio of the answer to the exact value.
const MOST_BOUND: f64 = 0.999 * PROMISED;
/// The longest move after a step that is not short. It leaves room for the short steps that may follow, which inherit it.
const MOST_FOR_A_LONG_STEP: f64 = 0.25 * PROMISED;

const NOISY: &str = "finite differences over so short a step are noise here, since the gradient that smooths them cannot be \
                     had, as within a tight quota of `seconds`; take steps of a thousandth of each parameter, or use a \
                     method that needs no gradient";

/// A point with its answer.
pub struct Answered {
    pub point: Point,
    pub saved: Saved,
}

impl Answered {
    /// The answer to save. It is in line with that of its `base`, which is evaluation `seq`, by the gradient of `source`.
    /// It stays where it is if there is no gradient, or if the move would be too long.
    pub fn smoothed(self, seq: u64, base: &Self, source: &Self) -> Saved {
        let moved = self.moved(base, source);
        let gradient = moved.and_then(|_| self.moved_gradient(base));
        let lacks_gradient = source.saved.any_gradient().is_none();
        let length = distance(&base.point.model, &self.point.model);
        let is_noise = lacks_gradient && 0.0 < length && length <= SHORT_STEP;
        let mut saved = self.alone();
        saved.report.warning = is_noise.then(|| NOISY.into());
        saved.gradient = gradient.or(saved.gradient);
        with_move(saved, seq, moved)
    }

    /// The answer to save if it completes a second difference with the answers `beside` it and the `opposite` one, which is
    /// evaluation `seq`. It then has that of the curvature of `source`, unless the move would be too long.
    pub fn completing(self, seq: u64, ([a, b], opposite): ([&Self; 2], &Self), source: &Self) -> Saved {
        let sides = [a, b, opposite].map(|it| changed(&it.point.model, &self.point.model)).concat();
        let moved = source.saved.curvature.as_ref().filter(|it| covers(&it.parameters, &sides)).and_then(
            |curvature| {
                let height = |it: &Self| height(curvature, &offsets(&source.point.model, &it.point.model));
                let second = (height(&self) - height(a)) - (height(b) - height(opposite));
                let loglik = a.saved.loglik + ((b.saved.loglik - opposite.saved.loglik) + second);
                self.moved_to(loglik, a.error() + b.error() + opposite.error(), true)
            },
        );
        with_move(self.alone(), seq, moved)
    }

    /// The answer to save, if it has no neighbours.
    pub fn alone(self) -> Saved {
        let Self { point, mut saved } = self;
        if !point.asks_for_gradient() {
            saved.unasked_gradient = saved.gradient.take();
        }
        saved
    }

    /// The new log-likelihood and its relative bound.
    fn moved(&self, base: &Self, source: &Self) -> Option<(f64, f64)> {
        let (from, to) = (&base.point.model, &self.point.model);
        let gradient = source.saved.any_gradient().filter(|it| covers(&it.parameters, &changed(from, to)))?;
        let loglik = base.saved.loglik + change(gradient, &source.point.model, [from, to]);
        self.moved_to(loglik, base.error(), is_short(gradient, from, to))
    }

    /// The same for a prediction that inherits such an `error` from other answers, and `may_fill` the bound or not.
    fn moved_to(&self, loglik: f64, error: f64, may_fill: bool) -> Option<(f64, f64)> {
        let length = (loglik - self.saved.loglik).abs();
        let bound = (self.error() + length) / loglik.abs();
        // A longer move than both errors together shows that the prediction is worse than the answer.
        let is_plausible = length <= self.error() + error;
        let leaves_room = may_fill || length <= MOST_FOR_A_LONG_STEP * loglik.abs();
        (is_plausible && leaves_room && bound <= MOST_BOUND).then_some((loglik, bound))
    }

    fn error(&self) -> f64 {
        self.saved.error_bound * self.saved.loglik.abs()
    }

    /// Some optimizers take differences of gradients. So after a short step, its gradient is that of the `base` plus the change
    /// that the information predicts. The move is added to the gradient's bound.
    fn moved_gradient(&self, base: &Self) -> Option<Gradient> {
        let (own, before) = (self.saved.gradient.as_ref()?, base.saved.gradient.as_ref()?);
        let (from, to) = (&base.point.model, &self.point.model);
        if own.parameters != before.parameters || !is_short(before, from, to) {
            return None;
        }
        let step = Vec::from_iter(own.parameters.iter().map(|&i| to.values()[i] - from.values()[i]));
        let rows = before.of_logdet.iter().zip(&before.information);
        let of_logdet = rows.map(|(slope, row)| slope + 2.0 * tile::dot(row, &step)).collect();
        let moved = Gradient { of_logdet, of_quadratic: before.of_quadratic.clone(), ..own.clone() };
        let shift = moved.of_loglik().iter().zip(own.of_loglik()).map(|(new, old)| new - old).collect();
        let shift = SmallFactor::new(step.len(), step.len(), |r, c| own.information[r][c])?.forward(shift);
        let (length, bound) = (tile::dot(&shift, &shift).sqrt(), own.error_bound?);
        (length <= 2.0 * bound).then_some(Gradient { error_bound: Some(bound + length), ..moved })
    }
}

/// An answer with the log-likelihood and the bound that it has `moved` to, if any, in line with evaluation `seq`.
fn with_move(mut saved: Saved, seq: u64, moved: Option<(f64, f64)>) -> Saved {
    if let Some((loglik, error_bound)) = moved {
        // The noise is the log-determinant's, since the error of the quadratic form is of second order.
        saved.logdet -= 2.0 * (loglik - saved.loglik);
        (saved.loglik, saved.error_bound, saved.report.smoothed_from) = (loglik, error_bound, Some(seq));
    }
    saved
}

/// The parabola of a `curvature`, at some `offsets` of all parameters from where that was found.
fn height(curvature: &Gradient, offsets: &[f64]) -> f64 {
    let step = Vec::from_iter(curvature.parameters.iter().map(|&place| offsets[place]));
    let rows = step.iter().zip(curvature.of_loglik()).zip(&curvature.information);
    rows.map(|((offset, slope), row)| offset * (slope - tile::dot(row, &step) / 2.0)).sum()
}

/// Whether the step between two models is short, both for the parameters' sizes and by the information of a `gradient`.
fn is_short(gradient: &Gradient, from: &Model, to: &Model) -> bool {
    distance(from, to) <= SHORT_STEP && distance_by(gradient, from, to) <= NEAR
}

/// The change in the log-likelihood between two models, by the parabola that has the `gradient` and its information `at` a third.
fn change(gradient: &Gradient, at: &Model, [from, to]: [&Model; 2]) -> f64 {
    let (at, from, to) = (at.values(), from.values(), to.values());
    let midway =
        Vec::from_iter(gradient.parameters.iter().map(|&i| ((from[i] - at[i]) + (to[i] - at[i])) / 2.0));
    let rows = gradient.parameters.iter().zip(gradient.of_loglik()).zip(&gradient.information);
    rows.map(|((&i, slope), row)| (to[i] - from[i]) * (slope - tile::dot(row, &midway))).sum()
}

#[cfg(test)]
mod tests {
    use super::super::choice::tests::point;
    use super::*;

    const BOUND: f64 = 4e-9;

    /// A parabola in the variance.
    fn exact(variance: f64) -> f64 {
        -1e4 + 300.0 * (variance - 1.0) - 2e3 * (variance - 1.0).powi(2)
    }

    /// With an `error` in the log-likelihood, and the gradient's `slope`.
    fn answered(variance: f64, error: f64, slope: f64) -> Answered {
        let gradient = Gradient {
            parameters: vec![0],
            of_logdet: vec![-2.0 * slope],
            of_quadratic: vec![0.0],
            information: vec![vec![4e3]],
            ..Default::default()
        };
        let loglik = exact(variance) + error;
        let saved = serde_json::json!({
            "loglik": loglik, "logdet": -2.0 * loglik, "quadratic": 0.0, "error_bound": BOUND, "gradient": gradient,
            "report": api::Report::default(),
        });
        Answered {
            point: point([variance, 1.0, 0.5, 0.1], false),
            saved: serde_json::from_value(saved).unwrap(),
        }
    }

    #[test]
    fn differences_are_those_of_the_exact_values() {
        let base = answered(1.0, 2e-6, 300.0);
        for step in [1e-8, -1e-6, 1e-4] {
            let saved = answered(1.0 + step, -1e-6, 0.0).smoothed(0, &base, &base);
            let error = saved.loglik - base.saved.loglik - (exact(1.0 + step) - exact(1.0));
            assert!(error.abs() < 1e-11 && saved.logdet == -2.0 * saved.loglik, "{step}: {error}");
            assert!(saved.gradient.is_none() && saved.unasked_gradient.is_some());
        }
    }

    #[test]
    fn a_gradient_follows_that_of_its_base_and_its_bound_has_the_move() {
        let asking = |variance, slope| {
            let mut saved = answered(variance, 0.0, slope).saved;
            saved.gradient.as_mut().unwrap().error_bound = Some(1e-3);
            Answered { point: point([variance, 1.0, 0.5, 0.1], true), saved }
        };
        let base = asking(1.0, 300.0);
        let after = |slope| asking(1.0 + 1e-8, slope).smoothed(0, &base, &base).gradient.unwrap();
        let (near, far) = (after(300.05), after(301.0));
        assert!((near.of_loglik()[0] - (300.0 - 4e-5)).abs() < 1e-10);
        assert!((near.error_bound.unwrap() - (1e-3 + 0.05 / 4e3_f64.sqrt())).abs() < 1e-5);
        assert_eq!((far.of_loglik()[0], far.error_bound), (301.0, Some(1e-3)));
    }

    #[test]
    fn a_gradient_by_other_parameters_moves_nothing() {
        let (base, mut near) = (answered(1.0, 0.0, 300.0), answered(1.0, 1e-6, 0.0));
        near.point = point([1.0, 1.0 + 1e-8, 0.5, 0.1], false);
        assert_eq!(near.smoothed(0, &base, &base).report.smoothed_from, None);
    }

    #[test]
    fn a_step_that_is_long_by_the_information_leaves_room_in_the_bound() {
        let is_moved = |information| {
            let mut base = answered(1.0, 4e-5, 300.0);
            base.saved.gradient.as_mut().unwrap().information[0][0] = information;
            let saved = answered(1.0 + 1e-6, 0.0, 0.0).smoothed(0, &base, &base);
            saved.report.smoothed_from.is_some()
        };
        assert!(is_moved(4e3) && !is_moved(1e7));
    }

    /// The answer is already at the edge of its interval, so the bound fails unless the move is added to it.
    #[test]
    fn a_wrong_gradient_cannot_break_the_bound_or_the_promise() {
        let (variance, mut moves) = (1.0 + 1e-6, 0);
        for slope in (0..500).map(f64::from).chain([1e300, -1e9]) {
            let base = answered(1.0, 0.0, slope);
            let saved = answered(variance, 0.999e4 * BOUND, 0.0).smoothed(0, &base, &base);
            assert!(
                (saved.loglik - exact(variance)).abs() <= saved.error_bound * saved.loglik.abs(),
                "{slope}"
            );
            assert!(saved.error_bound <= PROMISED, "{slope}");
            moves += usize::from(saved.report.smoothed_from.is_some());
        }
        assert!((100..150).contains(&moves), "{moves}");
    }
}
