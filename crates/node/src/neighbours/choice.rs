//! Which earlier points of its fit a point is tied to.

use api::{NewEvaluation, Precision};
use covariance::{Model, Role};
use itertools::{Itertools, izip};
use ledger::EvaluationState;

use crate::records::{Asked, Neighbours, Saved};

/// Points are neighbours within this [distance]. Over a longer step the noise is small beside the change.
const REACH: f64 = 3e-4;
/// Over a step this short, a gradient predicts the change far better than the noise allows it to be measured.
pub const SHORT_STEP: f64 = 1e-5;
/// Over a step this short, noise swamps the change.
const TINY_STEP: f64 = 1e-7;
/// The longest step that is taken for a finite difference, if it changes one parameter, two, or more. It may change several
/// if the optimizer has other coordinates, such as a total variance and a share.
const LONGEST_DIFFERENCES: [f64; 3] = [REACH, SHORT_STEP, TINY_STEP];
/// So many steps in a row make a scan. A finite difference of five points has one fewer.
const SCAN_STEPS: usize = 5;
/// The most that one step of a scan is of the next, or the next of it. It allows powers of ten.
const SCAN_RATIO: f64 = 16.0;
/// A variance that is zero, or nearly so, has its changes measured against this share of all the variances.
const LEAST_SHARE: f64 = 0.01;

/// A request for a log-likelihood, with no prediction.
#[derive(Clone)]
pub struct Point {
    pub model: Model,
    /// Of the request without its parameters and its gradient.
    options: blake3::Hash,
    /// The places of the parameters that it asks for the gradient by.
    asked_gradient: Vec<usize>,
    /// Those that it has the gradient by, or is expected to.
    gradient: Vec<usize>,
    tie: Option<Neighbours>,
}

impl Point {
    /// Nothing for a prediction, or in all double, which has little noise and serves as a reference.
    pub fn new(Asked { request, new_sites, neighbours, .. }: &Asked) -> Option<Self> {
        let predicts = new_sites.is_some()
            || request.predict_at.is_some()
            || request.leave_one_out
            || request.leave_sites_out;
        if predicts || request.precision == Precision::Double {
            return None;
        }
        let model = request.model().ok()?;
        let asked_gradient = request.gradient.as_ref().map_or(Ok(Vec::new()), |by| by.places(&model)).ok()?;
        let finds_all = asked_gradient.is_empty() && neighbours.is_some_and(|it| it.gradient.is_none());
        let gradient = if finds_all { (0..model.values().len()).collect() } else { asked_gradient.clone() };
        let options = NewEvaluation { parameters: Default::default(), gradient: None, ..request.clone() };
        let options = blake3::hash(&serde_json::to_vec(&options).ok()?);
        Some(Self { model, options, asked_gradient, gradient, tie: *neighbours })
    }

    pub fn asks_for_gradient(&self) -> bool {
        !self.asked_gradient.is_empty()
    }

    /// Whether an `earlier` point has the same options and is within reach.
    pub fn reaches(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && distance(&earlier.model, &self.model) <= REACH
    }

    fn is_like(&self, other: &Self) -> bool {
        other.options == self.options && other.model.names().eq(self.model.names())
    }

    /// The point as its evaluation's `state` shows it: nothing if it has failed, and with no gradient if it found none.
    pub fn after(mut self, state: &EvaluationState) -> Option<Self> {
        match state {
            EvaluationState::Failed(_) => return None,
            EvaluationState::Saved(answer) if Saved::read(answer).ok()?.any_gradient().is_none() => {
                self.gradient.clear();
            }
            _ => {}
        }
        Some(self)
    }

    /// Its neighbours among the `recent` points of its fit, which are in order, each with its `seq`.
    pub fn neighbours(&self, recent: &[(u64, Self)]) -> Option<Neighbours> {
        let earlier = Vec::from_iter(recent.iter().filter(|(_, it)| self.reaches(it)));
        let (base, nearest) = self.nearest(earlier.iter().copied())?;
        let changed = |other: &Self| {
            let pairs = other.model.values().iter().zip(self.model.values()).enumerate();
            Vec::from_iter(pairs.filter(|(_, (a, b))| a != b).map(|(place, _)| place))
        };
        let step = changed(nearest);
        // A point that is asked for again keeps its answer, but only where differences are being taken.
        if step.is_empty() && !earlier.iter().any(|(_, it)| it.tie.is_some()) {
            return None;
        }
        let serves = |it: &Self| {
            !it.gradient.is_empty()
                && step.iter().chain(&changed(it)).all(|place| it.gradient.contains(place))
        };
        let gradient =
            self.nearest(earlier.iter().copied().filter(|(_, it)| serves(it))).map(|(seq, _)| *seq);
        // If each point of a scan waited for the one before, they could not run side by side. So they go without a base,
        // or share one where noise would swamp their steps.
        if self.continues_a_scan(recent) {
            if distance(&nearest.model, &self.model) > TINY_STEP {
                return None;
            }
            let shared = nearest.tie.filter(|tie| earlier.iter().any(|(seq, _)| *seq == tie.base));
            if let Some(tie) = shared.filter(|tie| tie.gradient == gradient && gradient.is_some()) {
                return Some(tie);
            }
        }
        // A simplex that has shrunk moves along all axes at once, and must not pay for a gradient.
        let longest = LONGEST_DIFFERENCES[step.len().clamp(1, LONGEST_DIFFERENCES.len()) - 1];
        let is_a_difference = distance(&nearest.model, &self.model) <= longest;
        let finds_its_own = if self.asks_for_gradient() { serves(self) } else { is_a_difference };
        (gradient.is_some() || finds_its_own).then_some(Neighbours { base: *base, gradient })
    }

    /// Whether it ends a row of points whose steps are all in one direction, each about as long as the one before.
    fn continues_a_scan(&self, recent: &[(u64, Self)]) -> bool {
        let before = recent.iter().rev().map(|(_, it)| it).filter(|it| self.is_like(it)).take(SCAN_STEPS);
        let row = std::iter::once(self).chain(before).map(|it| it.model.values()).tuple_windows();
        let steps = row.map(|(to, from)| Vec::from_iter(to.iter().zip(from).map(|(to, from)| to - from)));
        let steps = Vec::from_iter(steps);
        let is_even = |(a, b): (&f64, &f64)| a == b || (1.0 / SCAN_RATIO..=SCAN_RATIO).contains(&(a / b));
        steps.len() == SCAN_STEPS && steps.iter().tuple_windows().all(|(a, b)| a.iter().zip(b).all(is_even))
    }

    /// Of equally near ones, the latest.
    fn nearest<'a>(
        &self,
        among: impl DoubleEndedIterator<Item = &'a (u64, Self)>,
    ) -> Option<&'a (u64, Self)> {
        among.rev().min_by(|(_, a), (_, b)| {
            distance(&a.model, &self.model).total_cmp(&distance(&b.model, &self.model))
        })
    }
}

/// The length of the step between two models, with each parameter's change relative to its size.
pub fn distance(from: &Model, to: &Model) -> f64 {
    let changes = izip!(from.values(), to.values(), sizes(to)).map(|(from, to, size)| (to - from) / size);
    changes.map(|it| it * it).sum::<f64>().sqrt()
}

/// What a change in each parameter is measured against.
pub fn sizes(model: &Model) -> impl Iterator<Item = f64> {
    let is_variance =
        |place: usize| matches!(model.role(place), Role::Variance | Role::Nugget | Role::Effect);
    let values = model.values().iter().enumerate();
    let total: f64 = values.clone().filter(|it| is_variance(it.0)).map(|it| it.1).sum();
    values.map(move |(place, value)| {
        if is_variance(place) { value + LEAST_SHARE * total } else { model.unit(place).max(value.abs()) }
    })
}

#[cfg(test)]
pub mod tests {
    use super::*;

    const START: [f64; 4] = [1.0, 15e3, 0.5, 0.1];

    pub fn point(values: [f64; 4], gradient: bool, neighbours: Option<Neighbours>) -> Point {
        let model = Model::matern(1.0, 1.0, 1.0, 1.0).with_values(&values);
        let request = NewEvaluation::new(&model, Default::default(), None, Precision::Mixed);
        let request = NewEvaluation { gradient: Some(api::GradientBy::All(gradient)), ..request };
        Point::new(&Asked::of(request).unwrap().0.with_neighbours(neighbours)).unwrap()
    }

    /// The base and the source of the gradient for each of a fit's points.
    fn ties(path: &[[f64; 4]]) -> Vec<Option<(u64, Option<u64>)>> {
        let mut chosen: Vec<Option<Neighbours>> = Vec::new();
        for &values in path {
            let own = point(values, false, None);
            let earlier = (0..).zip(path.iter().zip(&chosen).map(|(&it, &tie)| point(it, false, tie)));
            chosen.push(own.neighbours(&Vec::from_iter(earlier)));
        }
        chosen.iter().map(|it| it.map(|it| (it.base, it.gradient))).collect()
    }

    fn stepped(mut values: [f64; 4], place: usize, step: f64) -> [f64; 4] {
        values[place] += step;
        values
    }

    #[test]
    fn the_differences_round_a_point_share_one_gradient() {
        let path = [START, stepped(START, 0, 1e-8), stepped(START, 0, -1e-8), stepped(START, 1, 1.0)];
        assert_eq!(ties(&path), [None, Some((0, None)), Some((0, Some(1))), Some((0, Some(1)))]);
    }

    #[test]
    fn a_small_nugget_is_measured_against_the_variance() {
        for nugget in [0.0, 1e-6] {
            let start = [1.0, 1.0, 0.5, nugget];
            assert_eq!(ties(&[start, stepped(start, 3, 1e-8)]), [None, Some((0, None))]);
        }
    }

    #[test]
    fn a_small_simplex_and_a_repeated_point_find_no_gradient() {
        let path = [START, START.map(|it| it * (1.0 + 1e-6)), START, stepped(START, 3, 0.005)];
        assert_eq!(ties(&path), [None; 4]);
    }

    #[test]
    fn the_points_of_a_scan_do_not_wait_for_each_other() {
        let scan = |step| ties(&Vec::from_iter((0..9).map(|nth| stepped(START, 0, f64::from(nth) * step))));
        assert_eq!(scan(1e-5)[5..], [None; 4]);
        assert_eq!(scan(1e-8)[4..], [Some((3, Some(1))); 5]);
    }

    #[test]
    fn among_differences_a_repeated_point_is_tied_to_itself() {
        let near = stepped(START, 2, 1e-8);
        assert_eq!(ties(&[START, near, START, near])[2..], [Some((0, Some(1))), Some((1, Some(1)))]);
    }
}
