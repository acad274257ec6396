//! The tasks that only scouts and samples have.

use ptg::{Outcome, Run};
use tile::Dense;

use super::Kernels;
use crate::graph::cholesky::Task;
use crate::graph::{self, Summary};
use crate::rule::SAMPLE_BIAS;

impl Kernels {
    pub(super) fn run_sample(&self, i: usize, run: &Run<Self>) -> Outcome<Self> {
        let step = &run.steps[0];
        let graph::Task::Cholesky(Task::Sample(norms)) = step.task else {
            unreachable!("a sample has one task")
        };
        let (tile, rows) = (step.operands[0].numbers(), &self.evaluation.data.samples[i].rows);
        let sample = Dense::from_fn(rows.len(), tile.cols(), |r, c| tile.get(rows[r], c));
        self.keep(self.evaluation.graph.rule.for_scouts(norms), sample)
    }

    /// The sampled rows and columns of an off-diagonal tile of the covariance matrix.
    pub(super) fn generate_sample(&self, i: usize, j: usize) -> Dense {
        let [rows, cols] = [i, j].map(|t| &self.evaluation.data.samples[t].sites);
        self.evaluation.matern.between((rows, 0..rows.len()), (cols, 0..cols.len()))
    }

    pub(super) fn report(&self, sample: &Dense) -> Outcome<Self> {
        let graph = &self.evaluation.graph;
        let share = (sample.rows() * sample.cols()) as f64 / graph.layout.tile.pow(2) as f64;
        let vanishes = graph.rule.vanishes(sample, share * SAMPLE_BIAS.powi(2));
        Outcome::Finished(if vanishes { Summary::Nothing } else { Summary::Something }, None)
    }
}
