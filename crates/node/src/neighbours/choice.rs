//! Which earlier points of its fit a point is tied to.

use api::{NewEvaluation, Precision};
use covariance::{Model, Role};
use itertools::{Itertools, izip};
use likelihood::Gradient;

use crate::records::Asked;

/// Points are neighbours within this [distance]. Over a longer step the noise is small beside the change.
const REACH: f64 = 3e-4;
/// Over a step this short, a gradient predicts the change far better than the noise allows it to be measured.
pub const SHORT_STEP: f64 = 1e-5;
/// Over a step this short, noise swamps the change.
pub const TINY_STEP: f64 = 1e-7;
/// A finite difference changes one parameter, or two if the other end is a step too, as it can be in a pool of workers.
const MOST_CHANGED: usize = 2;
/// A gradient serves any step within this [distance by its information](distance_by). The slope that it predicts there is off
/// by a share of that many standard deviations of the score, or of the slope itself where the model fits badly.
pub const NEAR: f64 = 3e-3;
/// It serves a longer step within so many of the step's own lengths, since a difference over that step is no more exact.
const NEAR_IN_STEPS: f64 = 4.0;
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
}

/// An earlier point of the fit that has not failed.
pub struct Earlier {
    pub seq: u64,
    pub point: Point,
    /// The point that its answer is in line with.
    pub base: Option<u64>,
    pub gradient: Known,
    /// The places of the parameters that it has the curvature by, or is expected to.
    pub curvature: Vec<usize>,
    /// Any that it ends.
    pub row: Option<Row>,
    /// If it has not ended: the last evaluation whose gradient decides whether those expectations are right, perhaps itself.
    pub hangs_on: Option<u64>,
}

/// An even row of three points. Its step is along one of the client's own coordinates.
pub struct Row {
    pub step: Vec<f64>,
    /// Its first point, if its middle is the centre of the differences. Such a middle is asked for twice.
    pub tip: Option<u64>,
}

/// What is known of an earlier point's gradient.
pub enum Known {
    /// Its answer has this one, or none.
    Saved(Option<Gradient>),
    /// It has not ended, and is expected to have one by the parameters at these places.
    Expected(Vec<usize>),
}

/// The earlier evaluations that an answer is brought into line with, by their places in the fit.
#[derive(Clone, Debug, PartialEq)]
pub struct Tie {
    /// The nearest.
    pub base: u64,
    /// The one whose gradient predicts the change from there. With none, the point's own does.
    pub source: Option<u64>,
    /// The places of the parameters that differ from the base's.
    pub changed: Vec<usize>,
}

impl Earlier {
    /// An evaluation that has not ended, as it will be if it and those `before` it succeed.
    pub fn expected(seq: u64, point: Point, before: &[Self]) -> Self {
        let (tie, all) = (point.tie(before), Vec::from_iter(0..point.model.values().len()));
        let finds_all = !point.asks_for_gradient() && tie.as_ref().is_some_and(|it| it.source.is_none());
        let places = if finds_all { all.clone() } else { point.asked_gradient.clone() };
        let corners = point.corners(before);
        let finds_curvature = corners.as_ref().is_some_and(|it| it.source.is_none());
        let curvature = if finds_curvature { all } else { Vec::new() };
        let hangs_on = match finds_all || finds_curvature {
            true => Some(seq),
            false if point.asks_for_gradient() => None,
            false => tie.as_ref().and_then(|it| it.source).max(corners.and_then(|it| it.source)),
        };
        Self {
            seq,
            row: point.row(before),
            point,
            base: tie.map(|it| it.base),
            gradient: Known::Expected(places),
            curvature,
            hangs_on,
        }
    }

    pub fn has_gradient(&self) -> bool {
        !self.places().is_empty()
    }

    fn saved_gradient(&self) -> Option<&Gradient> {
        if let Known::Saved(gradient) = &self.gradient { gradient.as_ref() } else { None }
    }

    /// The places of the parameters that it has a gradient by.
    fn places(&self) -> &[usize] {
        match &self.gradient {
            Known::Saved(gradient) => gradient.as_ref().map_or(&[], |it| &it.parameters),
            Known::Expected(places) => places,
        }
    }

    /// Whether its gradient predicts the change between two models. One that is not yet saved is judged once it is.
    fn serves(&self, [from, to]: [&Model; 2]) -> bool {
        let own = &self.point.model;
        let is_near = |gradient| {
            let step = distance_by(gradient, from, to);
            from == to || distance_by(gradient, own, from) <= NEAR.max(NEAR_IN_STEPS * step)
        };
        covers(self.places(), &[changed(from, to), changed(own, to)].concat())
            && self.saved_gradient().is_none_or(is_near)
    }
}

impl Point {
    /// Nothing for a prediction, or in all double, which has little noise and serves as a reference.
    pub fn new(Asked { request, new_sites, .. }: &Asked) -> Option<Self> {
        let predicts = new_sites.is_some()
            || request.predict_at.is_some()
            || request.leave_one_out
            || request.leave_sites_out;
        if predicts || request.precision == Precision::Double {
            return None;
        }
        let model = request.model().ok()?;
        let asked_gradient = request.gradient.as_ref().map_or(Ok(Vec::new()), |by| by.places(&model)).ok()?;
        let options = NewEvaluation { parameters: Default::default(), gradient: None, ..request.clone() };
        let options = blake3::hash(&serde_json::to_vec(&options).ok()?);
        Some(Self { model, options, asked_gradient })
    }

    pub fn asks_for_gradient(&self) -> bool {
        !self.asked_gradient.is_empty()
    }

    /// Whether an `earlier` point has the same options and is within reach.
    pub fn reaches(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && distance(&earlier.model, &self.model) <= REACH
    }

    /// Whether some point could be within reach of both.
    pub fn shares_a_neighbour_with(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && distance(&earlier.model, &self.model) <= 2.0 * REACH
    }

    pub fn is_like(&self, other: &Self) -> bool {
        other.options == self.options && other.model.names().eq(self.model.names())
    }

    /// Its neighbours among the `recent` points of its fit, which are in order.
    pub fn tie(&self, recent: &[Earlier]) -> Option<Tie> {
        let reached = Vec::from_iter(recent.iter().filter(|it| self.reaches(&it.point)));
        // Outcomes show in order, so this is the same gradient whenever any is known.
        let gauge = reached.iter().find_map(|it| it.saved_gradient());
        let nearest = self.nearest(reached.iter().copied(), gauge)?;
        let from = &nearest.point.model;
        let (step, length) = (changed(from, &self.model), distance(from, &self.model));
        // A point that is asked for again keeps its answer, but only where differences are being taken.
        if step.is_empty() && reached.iter().all(|it| it.base.is_none()) {
            return None;
        }
        let source_from = |base: &Earlier| {
            let serving = reached.iter().copied().filter(|it| it.serves([&base.point.model, &self.model]));
            self.nearest(serving, gauge).map(|it| it.seq)
        };
        let tie_to = |base: &Earlier| Tie {
            base: base.seq,
            source: source_from(base),
            changed: changed(&base.point.model, &self.model),
        };
        // If each point of a scan waited for the one before, they could not run side by side. So they go without a base,
        // or share one where noise would swamp their steps.
        if self.continues_a_scan(recent) {
            if length > TINY_STEP {
                return None;
            }
            let shared = reached.iter().find(|it| Some(it.seq) == nearest.base).map(|base| tie_to(base));
            if let Some(tie) = shared.filter(|tie| tie.source.is_some()) {
                return Some(tie);
            }
        }
        // A simplex that has shrunk moves along all axes at once, and must not pay for a gradient. So does a difference in
        // other coordinates, but that is tiny, or short and among others.
        let is_among_differences = reached.iter().any(|it| it.has_gradient());
        let is_a_difference =
            step.len() <= MOST_CHANGED || length <= if is_among_differences { SHORT_STEP } else { TINY_STEP };
        let finds_its_own =
            if self.asks_for_gradient() { covers(&self.asked_gradient, &step) } else { is_a_difference };
        Some(tie_to(nearest)).filter(|tie| tie.source.is_some() || finds_its_own)
    }

    /// Whether it ends a row of points whose steps are all in one direction, each about as long as the one before.
    pub fn continues_a_scan(&self, recent: &[Earlier]) -> bool {
        let before = recent.iter().rev().map(|it| &it.point).filter(|it| self.is_like(it)).take(SCAN_STEPS);
        let row = std::iter::once(self).chain(before).map(|it| it.model.values()).tuple_windows();
        let steps = row.map(|(to, from)| Vec::from_iter(to.iter().zip(from).map(|(to, from)| to - from)));
        let steps = Vec::from_iter(steps);
        let is_even = |(a, b): (&f64, &f64)| a == b || (1.0 / SCAN_RATIO..=SCAN_RATIO).contains(&(a / b));
        steps.len() == SCAN_STEPS && steps.iter().tuple_windows().all(|(a, b)| a.iter().zip(b).all(is_even))
    }

    /// Also by the information of a `gauge`, if there is one. Of equally near ones, the latest.
    fn nearest<'a>(
        &self,
        among: impl DoubleEndedIterator<Item = &'a Earlier>,
        gauge: Option<&Gradient>,
    ) -> Option<&'a Earlier> {
        let apart = |Earlier { point: Self { model, .. }, .. }: &Earlier| {
            distance(model, &self.model) + gauge.map_or(0.0, |it| distance_by(it, model, &self.model))
        };
        among.rev().map(|it| (apart(it), it)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, it)| it)
    }
}

/// The places of the parameters in which two models differ.
pub fn changed(from: &Model, to: &Model) -> Vec<usize> {
    from.values().iter().zip(to.values()).positions(|(a, b)| a != b).collect()
}

/// Whether a gradient by the parameters at some `places` has all the `needed` ones.
pub fn covers(places: &[usize], needed: &[usize]) -> bool {
    !places.is_empty() && needed.iter().all(|place| places.contains(place))
}

/// The length of the step between two models, with each parameter's change relative to its size.
///
/// A size knows nothing of the data's units. So a small parameter can change the likelihood much within a short distance.
pub fn distance(from: &Model, to: &Model) -> f64 {
    let changes = izip!(from.values(), to.values(), sizes(to)).map(|(from, to, size)| (to - from) / size);
    changes.map(|it| it * it).sum::<f64>().sqrt()
}

/// The same with each change in standard errors, as a `gradient` gives them for a parameter whose others are held.
pub fn distance_by(gradient: &Gradient, from: &Model, to: &Model) -> f64 {
    let square = |(nth, &place): (usize, &usize)| {
        (to.values()[place] - from.values()[place]).powi(2) * gradient.information[nth][nth].abs()
    };
    gradient.parameters.iter().enumerate().map(square).sum::<f64>().sqrt()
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

    pub fn point(values: [f64; 4], gradient: bool) -> Point {
        let model = Model::matern(1.0, 1.0, 1.0, 1.0).with_values(&values);
        let request = NewEvaluation::new(&model, Default::default(), None, Precision::Mixed);
        let request = NewEvaluation { gradient: Some(api::GradientBy::All(gradient)), ..request };
        Point::new(&Asked::of(request).unwrap().0).unwrap()
    }

    /// The base and the source of the gradient for each of a fit's points, if `end` says what became of each.
    fn ties_if(path: &[[f64; 4]], end: impl Fn(Earlier) -> Earlier) -> Vec<Option<(u64, Option<u64>)>> {
        let (mut earlier, mut ties) = (Vec::new(), Vec::new());
        for (seq, &values) in (0..).zip(path) {
            ties.push(point(values, false).tie(&earlier).map(|it| (it.base, it.source)));
            earlier.push(end(Earlier::expected(seq, point(values, false), &earlier)));
        }
        ties
    }

    fn ties(path: &[[f64; 4]]) -> Vec<Option<(u64, Option<u64>)>> {
        let foreseen = ties_if(path, |it| it);
        assert_eq!(foreseen, ties_if(path, |it| saved_with(it, |value| 500.0 / value.max(1.0).powi(2))));
        foreseen
    }

    /// With the information of a thousand rows that tell each parameter's logarithm.
    fn saved(it: Earlier) -> Earlier {
        saved_with(it, |value| 500.0 / value.powi(2))
    }

    fn saved_with(it: Earlier, information_at: impl Fn(f64) -> f64) -> Earlier {
        let values = it.point.model.values();
        let row =
            |r: usize| Vec::from_iter((0..4).map(|c| if r == c { information_at(values[r]) } else { 0.0 }));
        let (parameters, information) = (it.places().to_vec(), (0..4).map(row).collect());
        let gradient = Gradient { parameters, information, ..Default::default() };
        Earlier { gradient: Known::Saved(Some(gradient).filter(|it| !it.parameters.is_empty())), ..it }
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
    fn central_differences_are_tied_together_in_any_order() {
        let step = |place: usize, sign: f64| stepped(START, place, sign * 6e-6 * START[place].max(1.0));
        let stencil = [START, step(0, 1.0), step(0, -1.0), step(2, 1.0), step(3, 1.0), step(3, -1.0)];
        for path in stencil.into_iter().permutations(stencil.len()) {
            for ties in [ties_if(&path, |it| it), ties_if(&path, saved)] {
                assert!(ties[1..].iter().all(Option::is_some), "{path:?}");
            }
        }
    }

    #[test]
    fn a_gradient_serves_only_where_its_information_says_that_it_is_near() {
        let [first, second] = [1e-12, 3e-11].map(|nugget| [1.0, 1.0, 0.5, nugget]);
        let steps = |at: [f64; 4]| [at, stepped(at, 0, 1e-8), stepped(at, 3, 1e-8 * at[3])];
        let ties = ties_if(&[steps(first), steps(second)].concat(), saved);
        assert_eq!(ties[1..3], [Some((0, None)), Some((0, Some(1)))]);
        assert_eq!(ties[4..], [Some((3, None)), Some((3, Some(4)))]);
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
