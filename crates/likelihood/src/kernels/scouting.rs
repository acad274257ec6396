//! The tasks that only scouts and samples have.

use ptg::{Outcome, Stint};
use tile::{Dense, Original};

use super::Kernels;
use super::cholesky::norm;
use crate::Evaluation;
use crate::graph::cholesky::Task;
use crate::graph::{self, Summary};
use crate::rule::SAMPLE_BIAS;

/// A sample is trusted if no entry of its tile can be this many times its largest.
const PEAK: f64 = 8.0;

impl Kernels {
    pub(super) fn run_sample(&self, i: usize, stint: &Stint<Self>) -> Outcome<Self> {
        let step = &stint.steps[0];
        let graph::Task::Cholesky(Task::Sample(norms)) = step.task else {
            unreachable!("a sample has one task")
        };
        let (tile, rows) = (step.operands[0].numbers(), &self.evaluation.data.samples[i].rows);
        let norms = self.evaluation.graph.rule.for_scouts(norms);
        self.keep(norms, Original::new(tile.select_rows(rows), norms.kept))
    }

    /// The sampled rows and columns of an off-diagonal tile of the covariance matrix. If the tile may have
    /// a peak that they miss, as where two tiles touch and the range is short, the peak is put in.
    pub(super) fn generate_sample(&self, i: usize, j: usize) -> Dense {
        let Evaluation { data, covariance, .. } = &*self.evaluation;
        let (rows, cols) = (&data.samples[i], &data.samples[j]);
        let mut sample =
            covariance.between((&rows.sites, 0..rows.rows.len()), (&cols.sites, 0..cols.rows.len()));
        let seen = sample.panels().flatten().flatten().fold(0.0, |most, &entry| entry.max(most));
        let possible = covariance.at_squared_distance(rows.bounds.squared_gap(&cols.bounds));
        if possible > PEAK * seen {
            sample.set(0, 0, possible);
        }
        sample
    }

    pub(super) fn report(&self, sample: &Dense) -> Outcome<Self> {
        let graph = &self.evaluation.graph;
        let share = (sample.rows() * sample.cols()) as f64 / graph.tiling.tile.pow(2) as f64;
        let vanishes = graph.rule.vanishes(norm(sample) / (share.sqrt() * SAMPLE_BIAS));
        Outcome::Finished(if vanishes { Summary::Nothing } else { Summary::Something }, None)
    }
}
