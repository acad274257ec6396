//! A gradient by differences, for a point whose true gradient cannot be had.
//!
//! Two more points are evaluated along each parameter, one along each pair of them, and then the point itself. Each is an
//! ordinary attempt, so none needs more memory than the point. The gradient has no bound, so it may only propose what
//! something else checks.
//!
//! If one of the other points is refused, the steps turn to the opposite side. If the log-likelihood bends too much over a
//! step for a parabola to follow it, as it does at a tiny nugget of a smooth field, that step is shortened.

use std::iter::zip;
use std::ops::ControlFlow::{self, Break, Continue};

use covariance::Model;
use graph::Tally;
use queries::Gradient;
use serde::{Deserialize, Serialize};
use tile::Intact;

use super::curvature::is_logarithmic;
use super::{Answer, Attempt, Verdict};

/// A step's *bend* is the second difference over it, as a share of the log-likelihood's size plus its quadratic form. This
/// is about that of a thousandth of the variance, and a hundred times the most that an answer can be off by.
const USUAL_BEND: f64 = 1e-6;
/// A step that bends by more is shortened to that, at most so often.
const MOST_BEND: f64 = 3e-5;
const MOST_SHORTENINGS: u32 = 4;

/// How far an evaluation has come with its differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Differences {
    /// The attempt at the point itself.
    own: Attempt,
    axes: Axes,
    /// For each of those, its two changes.
    offsets: Vec<[f64; 2]>,
    /// One for each of [`Self::models`], once it has been found.
    logliks: Vec<Option<f64>>,
    shortenings: u32,
    /// How many of its attempts have ended.
    ended: usize,
}

/// The directions of a row's steps. They change the parameters at some `places`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Axes {
    /// Each changes one parameter.
    Plain { places: Vec<usize> },
    /// For the [curvature](super::curvature), and in its coordinates. They are the columns of the inverse of this lower
    /// triangular `factor`'s transpose.
    Whitened { places: Vec<usize>, factor: Vec<Vec<f64>> },
}

impl Axes {
    fn places(&self) -> &[usize] {
        let (Self::Plain { places } | Self::Whitened { places, .. }) = self;
        places
    }

    /// The model that is so far `along` each of them from another.
    fn moved(&self, model: &Model, mut along: Vec<f64>) -> Model {
        if let Self::Whitened { factor, .. } = self {
            for r in (0..along.len()).rev() {
                let later: f64 = (r + 1..along.len()).map(|k| factor[k][r] * along[k]).sum();
                along[r] = (along[r] - later) / factor[r][r];
            }
        }
        let mut values = model.values().to_vec();
        for (&place, offset) in zip(self.places(), along) {
            let is_logarithmic = matches!(self, Self::Whitened { .. }) && is_logarithmic(model, place);
            values[place] += if is_logarithmic { values[place] * libm::expm1(offset) } else { offset };
        }
        model.with_values(&values)
    }

    /// A `gradient` along them, as one by the coordinates of their parameters.
    fn by_coordinates(&self, gradient: Gradient) -> Gradient {
        let Self::Whitened { factor, .. } = self else { return gradient };
        let times =
            |vector: &[f64]| Vec::from_iter(factor.iter().map(|row| tile::dot(row, &vector[..row.len()])));
        let half = Vec::from_iter(gradient.information.iter().map(|row| times(row)));
        let information =
            (0..half.len()).map(|c| times(&Vec::from_iter(half.iter().map(|row| row[c])))).collect();
        Gradient { of_logdet: times(&gradient.of_logdet), information, ..gradient }
    }
}

impl Attempt {
    /// The first of a row of attempts, whose last answers this one's request, with a gradient by the parameters at some `places`.
    /// `steps` has a step for every parameter. The other attempts are at other points, so their answers are never given out.
    ///
    /// Nothing if some parameter has no room for its steps.
    pub fn with_differences(self, places: &[usize], steps: &[f64]) -> Option<Self> {
        let offsets_of = |&place: &usize| {
            let is_valid = |&offset: &f64| {
                Axes::Plain { places: vec![place] }
                    .moved(&self.request.model, vec![offset])
                    .validate()
                    .is_ok()
            };
            let step = steps[place];
            let choices = [[-step, step], [step, 2.0 * step], [-step, -2.0 * step]];
            choices.into_iter().find(|offsets| offsets.iter().all(is_valid))
        };
        let offsets = places.iter().map(offsets_of).collect::<Option<_>>()?;
        self.needing_gradient(places).row(Axes::Plain { places: places.to_vec() }, offsets)
    }

    /// The same with one step either way along some `axes`, which must change the `needed` parameters.
    pub(super) fn along(self, axes: Axes, needed: &[usize]) -> Option<Self> {
        let offsets = vec![[-1.0, 1.0]; axes.places().len()];
        needed.iter().all(|place| axes.places().contains(place)).then(|| self.row(axes, offsets))?
    }

    fn row(self, axes: Axes, offsets: Vec<[f64; 2]>) -> Option<Self> {
        let row = Differences {
            own: self,
            axes,
            offsets: Vec::new(),
            logliks: Vec::new(),
            shortenings: 0,
            ended: 0,
        };
        Some(row.with_offsets(offsets)?.next_attempt())
    }

    /// How its row goes on if it is at one of the other points, and that is refused: each parameter that it has moved takes
    /// both its steps to the opposite side. Nothing if none of them has a side left.
    pub fn with_differences_turned(&self) -> Option<Self> {
        let row = self.progress.differences.as_deref()?;
        let changes = row.points().nth(row.wanted()?)?;
        let turned = |(&[a, b], change): (&[f64; 2], f64)| match change != 0.0 && a == -b {
            true => [1.0, 2.0].map(|steps| steps * a.copysign(-change)),
            false => [a, b],
        };
        let next = row.with_offsets(zip(&row.offsets, changes).map(turned).collect())?.after_an_attempt();
        Some(next.with(|it| it.progress.spent = self.progress.spent.clone()))
    }

    /// Whether it is one of such a row.
    pub fn takes_differences(&self) -> bool {
        self.progress.differences.is_some()
    }

    /// Whether it is at one of the other points of such a row.
    pub fn is_elsewhere(&self) -> bool {
        self.progress.differences.as_ref().is_some_and(|row| row.own.request.model != self.request.model)
    }

    /// How many attempts its whole row takes if nothing more goes wrong, or one if it neither is in one nor leads to one.
    pub fn attempts_in_its_row(&self) -> usize {
        let left = |row: &Differences| row.logliks.iter().filter(|it| it.is_none()).count();
        let count = self.request.model.values().len();
        match self.progress.differences.as_deref() {
            Some(row) => 1 + row.ended + left(row),
            None if self.seeks_curvature() => 2 + count * (count + 1),
            None => 1,
        }
    }

    /// What its `verdict` means for the row, if it is in one. All attempts so far have `spent` this.
    pub(crate) fn among_differences(&self, verdict: Verdict, spent: Tally) -> Verdict {
        match (&self.progress.differences, verdict) {
            (Some(row), Verdict::Answer(answer)) if answer.is_intact() => {
                match row.after(answer.loglik, answer.quadratic) {
                    Continue(next) => Verdict::Again(next.with(|it| it.progress.spent = spent)),
                    Break(gradient) => Verdict::Answer(Answer { gradient, ..answer }.sealed()),
                }
            }
            (None, Verdict::Answer(answer))
                if answer.is_intact()
                    && let Some(row) = self.row_for_curvature(&answer) =>
            {
                Verdict::Again(row.with(|it| it.progress.spent = spent))
            }
            (_, verdict) => verdict,
        }
    }
}

impl Differences {
    /// The other points, by how far they are along the axes: each axis with its two offsets, and then each pair's corners.
    fn points(&self) -> impl Iterator<Item = Vec<f64>> {
        let count = self.offsets.len();
        let at = move |axes: [usize; 2], side: usize| {
            Vec::from_iter((0..count).map(|it| if axes.contains(&it) { self.offsets[it][side] } else { 0.0 }))
        };
        let along = (0..count).flat_map(move |it| [0, 1].map(|side| at([it, it], side)));
        along.chain(
            self.pairs().flat_map(move |(i, j)| self.sides().iter().map(move |&side| at([i, j], side))),
        )
    }

    /// Which of their offsets a pair's corners have. Over the long steps for a curvature, one corner would not be exact enough.
    fn sides(&self) -> &'static [usize] {
        if matches!(self.axes, Axes::Whitened { .. }) { &[0, 1] } else { &[1] }
    }

    fn models(&self) -> impl Iterator<Item = Model> {
        self.points().map(|along| self.axes.moved(&self.own.request.model, along))
    }

    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.offsets.len()).flat_map(|i| (0..i).map(move |j| (i, j)))
    }

    /// The same with other `offsets`, and with what is known of the points that stay. Nothing if they are no others, or lead
    /// out of the domain.
    fn with_offsets(&self, offsets: Vec<[f64; 2]>) -> Option<Self> {
        let mut next = Self { offsets, ..self.clone() };
        let known = |model: Model| self.logliks[self.models().position(|it| it == model)?];
        next.logliks = next.models().map(known).collect();
        (next.offsets != self.offsets && next.models().all(|it| it.validate().is_ok())).then_some(next)
    }

    /// The first of the other points that has yet to be evaluated.
    fn wanted(&self) -> Option<usize> {
        self.logliks.iter().position(Option::is_none)
    }

    fn next_attempt(self) -> Attempt {
        let mut next = self.own.clone();
        if let Some(model) = self.wanted().and_then(|nth| self.models().nth(nth)) {
            next.request.model = model;
        }
        next.with(|it| it.progress.differences = Some(self.into()))
    }

    fn after_an_attempt(self) -> Attempt {
        Self { ended: self.ended + 1, ..self }.next_attempt()
    }

    /// What follows the answer at the point that it wanted. The gradient is empty if the steps stay too long.
    fn after(&self, loglik: f64, quadratic: f64) -> ControlFlow<Gradient, Attempt> {
        if let Some(nth) = self.wanted() {
            let mut next = self.clone();
            next.logliks[nth] = Some(loglik);
            return Continue(next.after_an_attempt());
        }
        let gradient = self.gradient(loglik);
        if matches!(self.axes, Axes::Whitened { .. }) {
            return Break(self.axes.by_coordinates(gradient));
        }
        let shortened = |(place, offsets): (usize, &[f64; 2])| {
            let bend = gradient.information[place][place].abs() * offsets[0].powi(2);
            let bend = bend / (loglik.abs() + quadratic);
            offsets.map(|it| if bend > MOST_BEND { it * (USUAL_BEND / bend).sqrt() } else { it })
        };
        match self.with_offsets(self.offsets.iter().enumerate().map(shortened).collect()) {
            None => Break(gradient),
            Some(_) if self.shortenings == MOST_SHORTENINGS => Break(Gradient::default()),
            Some(next) => Continue(Self { shortenings: self.shortenings + 1, ..next }.after_an_attempt()),
        }
    }

    /// That of the quadratic through all the points, with the point's `own` log-likelihood.
    ///
    /// Later points nearby share it. Without the mixed terms their slopes would be wrong, since parameters are correlated.
    fn gradient(&self, own: f64) -> Gradient {
        let count = self.offsets.len();
        let mut gradient = Gradient {
            parameters: self.axes.places().to_vec(),
            of_quadratic: vec![0.0; count],
            information: vec![vec![0.0; count]; count],
            ..Gradient::default()
        };
        let logliks = Vec::from_iter(self.logliks.iter().flatten().copied());
        let (along, across) = logliks.split_at(2 * count);
        for (place, (&[a, b], logliks)) in self.offsets.iter().zip(along.chunks(2)).enumerate() {
            let secants = [(logliks[0] - own) / a, (logliks[1] - own) / b];
            let half_curvature = (secants[1] - secants[0]) / (b - a);
            gradient.of_logdet.push(-2.0 * (secants[0] - half_curvature * a));
            gradient.information[place][place] = -2.0 * half_curvature;
        }
        for ((i, j), corners) in self.pairs().zip(across.chunks(self.sides().len())) {
            let of_corner = |(&side, both): (&usize, &f64)| {
                let mixed = (both - along[2 * i + side]) - (along[2 * j + side] - own);
                -mixed / (self.offsets[i][side] * self.offsets[j][side])
            };
            let information = zip(self.sides(), corners).map(of_corner).sum::<f64>() / corners.len() as f64;
            (gradient.information[i][j], gradient.information[j][i]) = (information, information);
        }
        gradient
    }
}

#[cfg(test)]
mod tests {
    use problem::request::Request;
    use tile::dot;

    use super::*;

    const POINT: [f64; 4] = [1.0, 0.2, 0.7, 0.1];
    const STEP: f64 = 1e-4;
    const SLOPES: [f64; 4] = [3.0, -20.0, 7.0, 50.0];

    fn quadratic(change: &[f64]) -> f64 {
        dot(&SLOPES, change) - 500.0 * change.iter().sum::<f64>().powi(2)
    }

    /// The gradient that a row finds. `loglik` takes the change from its point, and gives nothing where that is refused.
    fn gradient(loglik: impl Fn(&[f64]) -> Option<f64>) -> Option<Gradient> {
        let model = Model::matern(POINT[0], POINT[1], POINT[2], POINT[3]);
        let mut attempt =
            Attempt::first(Request::at(model), 1000).with_differences(&[0, 1, 2, 3], &[STEP; 4])?;
        let mut answered = Vec::new();
        loop {
            let change = Vec::from_iter(zip(attempt.request.model.values(), POINT).map(|(a, b)| a - b));
            let Some(loglik) = loglik(&change) else {
                attempt = attempt.with_differences_turned()?;
                continue;
            };
            let is_own = change == [0.0; 4];
            assert!(is_own || !answered.contains(&change), "a point is evaluated twice");
            answered.push(change);
            match attempt.progress.differences.expect("it is in a row").after(loglik, 1000.0) {
                Continue(next) => attempt = next,
                Break(gradient) => return is_own.then_some(gradient),
            }
        }
    }

    #[test]
    fn differences_turn_away_from_a_wall_of_refusals() {
        // The last wall is met only by a step along two parameters.
        for (normal, gap) in [([0.0, 1.0, 1.0, -1.0], 0.1), ([-1.0, 0.3, 0.0, 0.0], 0.0), ([1.0; 4], 1.5)] {
            let found = gradient(|change| (dot(&normal, change) <= gap * STEP).then(|| quadratic(change)));
            let found = found.expect("one side is open");
            assert!(zip(found.of_loglik(), SLOPES).all(|(a, b)| (a - b).abs() < 1e-8), "{normal:?}");
            assert!(found.information.iter().flatten().all(|it| (it - 1000.0).abs() < 1e-3), "{normal:?}");
        }
    }

    #[test]
    fn differences_end_between_two_walls() {
        assert!(gradient(|change| (change[1] == 0.0).then_some(0.0)).is_none());
    }

    #[test]
    fn steps_shrink_beside_a_pole() {
        for gap in [10.0 * STEP, STEP / 2.0, STEP / 1e4] {
            let loglik = |change: &[f64]| (change[3] > -gap).then(|| -500.0 * (change[3] / gap).ln_1p());
            let slope = gradient(loglik).expect("one side is open").of_loglik()[3];
            assert!((slope * gap / 500.0 + 1.0).abs() < 1e-4, "{gap}: {slope}");
        }
    }

    #[test]
    fn whitened_axes_give_the_curvature_by_the_coordinates() {
        let model = Model::matern(POINT[0], POINT[1], POINT[2], POINT[3]);
        let factor = (0..4)
            .map(|r| (0..=r).map(|c| if r == c { 90.0 } else { 20.0 * f64::from(r - 2 * c) }).collect());
        let axes = Axes::Whitened { places: vec![0, 1, 2, 3], factor: factor.collect() };
        let mut attempt = Attempt::first(Request::at(model), 1000).along(axes, &[1]).unwrap();
        assert_eq!(attempt.attempts_in_its_row(), 21);
        let found = loop {
            let loglik = quadratic(&crate::curvature::offsets(&model, &attempt.request.model));
            match attempt.progress.differences.unwrap().after(loglik, 1000.0) {
                Continue(next) => attempt = next,
                Break(gradient) => break gradient,
            }
        };
        assert!(zip(found.of_loglik(), SLOPES).all(|(a, b)| (a - b).abs() < 1e-9));
        assert!(found.information.iter().flatten().all(|it| (it - 1000.0).abs() < 1e-6));
    }

    #[test]
    fn a_jump_has_no_gradient() {
        let found = gradient(|change| Some(if change[3] == 0.0 { 0.0 } else { 0.1 }));
        assert!(found.expect("the point is answered").parameters.is_empty());
    }
}
