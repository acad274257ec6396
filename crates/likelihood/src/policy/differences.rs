//! A gradient by differences, for a point whose true gradient cannot be had.
//!
//! Two more points are evaluated along each parameter, one along each pair of them, and then the point itself. Each is an
//! ordinary attempt, so none needs more memory than the point. The gradient has no bound, so it may only propose what
//! something else checks.

use covariance::Model;
use graph::Tally;
use queries::Gradient;
use serde::{Deserialize, Serialize};
use tile::Intact;

use super::{Answer, Attempt, Verdict};

/// How far an evaluation has come with its differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Differences {
    /// The attempt at the point itself.
    own: Attempt,
    /// For each parameter, its two changes.
    offsets: Vec<[f64; 2]>,
    /// Those found so far, in the order of [`Self::models`].
    logliks: Vec<f64>,
}

impl Attempt {
    /// The first of a row of attempts, whose last answers this one's request, with a gradient from such `steps` of each parameter.
    /// The others are at other parameters, so their answers are never given out.
    pub fn with_differences(self, steps: &[f64]) -> Self {
        let offsets_of = |(place, &step): (usize, &f64)| {
            let is_valid = |&offset: &f64| moved(&self.request.model, place, offset).validate().is_ok();
            let choices = [[-step, step], [step, 2.0 * step], [-step, -2.0 * step]];
            choices.into_iter().find(|offsets| offsets.iter().all(is_valid))
        };
        let Some(offsets) = steps.iter().enumerate().map(offsets_of).collect() else { return self };
        let row = Differences { own: self, offsets, logliks: Vec::new() };
        let is_valid = row.models().all(|model| model.validate().is_ok());
        if is_valid { row.next_attempt() } else { row.own }
    }

    /// Whether it is one of such a row.
    pub fn takes_differences(&self) -> bool {
        self.progress.differences.is_some()
    }

    /// What its `verdict` means for the row, if it is in one. All attempts so far have `spent` this.
    pub(crate) fn among_differences(&self, verdict: Verdict, spent: Tally) -> Verdict {
        match (self.progress.differences.clone(), verdict) {
            (Some(mut row), Verdict::Answer(answer)) if answer.is_intact() => {
                if row.logliks.len() == row.models().count() {
                    return Verdict::Answer(
                        Answer { gradient: row.gradient(answer.loglik), ..answer }.sealed(),
                    );
                }
                row.logliks.push(answer.loglik);
                Verdict::Again(row.next_attempt().with(|it| it.progress.spent = spent))
            }
            (_, verdict) => verdict,
        }
    }
}

impl Differences {
    /// The other points: each parameter with its two offsets, and then each pair with their second offsets.
    fn models(&self) -> impl Iterator<Item = Model> {
        let own = &self.own.request.model;
        let offsets = self.offsets.iter().enumerate();
        let along = offsets.flat_map(move |(place, offsets)| offsets.map(|it| moved(own, place, it)));
        let across =
            self.pairs().map(move |(i, j)| moved(&moved(own, i, self.offsets[i][1]), j, self.offsets[j][1]));
        along.chain(across)
    }

    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.offsets.len()).flat_map(|i| (0..i).map(move |j| (i, j)))
    }

    fn next_attempt(self) -> Attempt {
        let mut next = self.own.clone();
        if let Some(model) = self.models().nth(self.logliks.len()) {
            next.request.model = model;
        }
        next.with(|it| it.progress.differences = Some(self.into()))
    }

    /// That of the quadratic through all the points, with the point's `own` log-likelihood.
    ///
    /// Later points nearby share it. Without the mixed terms their slopes would be wrong, since parameters are correlated.
    fn gradient(&self, own: f64) -> Gradient {
        let count = self.offsets.len();
        let mut gradient = Gradient {
            parameters: (0..count).collect(),
            of_quadratic: vec![0.0; count],
            information: vec![vec![0.0; count]; count],
            ..Gradient::default()
        };
        let (along, across) = self.logliks.split_at(2 * count);
        for (place, (&[a, b], logliks)) in self.offsets.iter().zip(along.chunks(2)).enumerate() {
            let secants = [(logliks[0] - own) / a, (logliks[1] - own) / b];
            let half_curvature = (secants[1] - secants[0]) / (b - a);
            gradient.of_logdet.push(-2.0 * (secants[0] - half_curvature * a));
            gradient.information[place][place] = -2.0 * half_curvature;
        }
        for ((i, j), both) in self.pairs().zip(across) {
            let mixed = (both - along[2 * i + 1]) - (along[2 * j + 1] - own);
            let information = -mixed / (self.offsets[i][1] * self.offsets[j][1]);
            (gradient.information[i][j], gradient.information[j][i]) = (information, information);
        }
        gradient
    }
}

fn moved(model: &Model, place: usize, offset: f64) -> Model {
    let mut values = model.values().to_vec();
    values[place] += offset;
    model.with_values(&values)
}
