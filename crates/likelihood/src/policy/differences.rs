//! A gradient by differences, for a point whose true gradient cannot be had.
//!
//! Two more points are evaluated along each parameter, and then the point itself. Each is an ordinary attempt, so none
//! needs more memory than the point. The gradient has no bound, so it may only propose what something else checks.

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
    /// Those found so far, in the order of the offsets.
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
        match steps.iter().enumerate().map(offsets_of).collect() {
            Some(offsets) => Differences { own: self, offsets, logliks: Vec::new() }.next_attempt(),
            None => self,
        }
    }

    /// Whether it is one of such a row.
    pub fn takes_differences(&self) -> bool {
        self.progress.differences.is_some()
    }

    /// What its `verdict` means for the row, if it is in one. All attempts so far have `spent` this.
    pub(crate) fn among_differences(&self, verdict: Verdict, spent: Tally) -> Verdict {
        match (self.progress.differences.clone(), verdict) {
            (Some(mut row), Verdict::Answer(answer)) if answer.is_intact() => {
                if row.logliks.len() == 2 * row.offsets.len() {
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
    fn next_attempt(self) -> Attempt {
        let (mut next, place) = (self.own.clone(), self.logliks.len() / 2);
        if let Some(offsets) = self.offsets.get(place) {
            next.request.model = moved(&next.request.model, place, offsets[self.logliks.len() % 2]);
        }
        next.with(|it| it.progress.differences = Some(self.into()))
    }

    /// That of a parabola along each parameter, through the point's `own` log-likelihood. Its information is diagonal.
    fn gradient(&self, own: f64) -> Gradient {
        let count = self.offsets.len();
        let mut gradient = Gradient {
            parameters: (0..count).collect(),
            of_quadratic: vec![0.0; count],
            information: vec![vec![0.0; count]; count],
            ..Gradient::default()
        };
        for (place, (&[a, b], logliks)) in self.offsets.iter().zip(self.logliks.chunks(2)).enumerate() {
            let secants = [(logliks[0] - own) / a, (logliks[1] - own) / b];
            let half_curvature = (secants[1] - secants[0]) / (b - a);
            gradient.of_logdet.push(-2.0 * (secants[0] - half_curvature * a));
            gradient.information[place][place] = -2.0 * half_curvature;
        }
        gradient
    }
}

fn moved(model: &Model, place: usize, offset: f64) -> Model {
    let mut values = model.values().to_vec();
    values[place] += offset;
    model.with_values(&values)
}
