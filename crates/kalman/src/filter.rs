//! The Kalman filter, as an inverse Cholesky factor `U`.
//!
//! Each step keeps a lower triangle `T` and a gain `G`. With `m` the state's mean, `U'y` is
//!
//! ```text
//! w = T (y - Z m),      m <- decay(m + G'w).
//! ```
//!
//! Whatever those numbers are, that is a triangular map whose diagonal is that of the `T` (Lemma 49).

use std::sync::Arc;

use graph::Failure;
use tile::rows::{Rows, add};
use tile::{Twofold, checksum_of};

use crate::matrix::{Matrix, Step};

/// What the filter keeps of one step.
pub struct Update {
    /// `T`: the inverse of the factor of the rows' covariance, given the past.
    pub whitener: Rows,
    /// `G`: the covariances of the whitened rows with the state.
    pub gain: Rows,
}

pub struct Filter {
    pub matrix: Arc<Matrix>,
    pub updates: Vec<Update>,
}

impl Filter {
    pub fn new(matrix: Arc<Matrix>) -> Result<Self, Failure> {
        let (priors, mut state) = (matrix.priors(), Rows::zeros(matrix.state(), matrix.state()));
        let mut updates = Vec::with_capacity(matrix.steps.len());
        for Step { rows, links, .. } in &matrix.steps {
            geometry::checkpoint();
            matrix.decay_both_ways(links, &mut state);
            for (block, prior) in priors.iter().enumerate().filter(|(block, _)| links[*block].lost > 0.0) {
                for (station, entry) in matrix.block(block).enumerate() {
                    add(&mut state[entry][matrix.block(block)], links[block].fresh(), &prior[station]);
                }
            }
            let seen = matrix.observe(rows, &state);
            let mut among = matrix.observe_columns(rows, &seen);
            rows.clone().enumerate().for_each(|(nth, row)| among[nth][nth] += matrix.noise[row]);
            let whitener =
                among.inverse_factor().map_err(|it| Failure::Pivot { site: rows.start + it.index })?;
            let gain = whitener.times(&seen);
            state.add_gram(-1.0, &gain);
            updates.push(Update { whitener, gain });
        }
        Ok(Self { matrix, updates })
    }

    pub fn steps(&self) -> impl DoubleEndedIterator<Item = (&Step, &Update)> + ExactSizeIterator {
        self.matrix.steps.iter().zip(&self.updates)
    }

    /// `-2 log det U`.
    pub fn logdet(&self) -> Twofold {
        let diagonals =
            self.updates.iter().flat_map(|it| it.whitener.entries().iter().step_by(it.whitener.width() + 1));
        diagonals.map(|&entry| -2.0 * libm::log(entry)).sum()
    }

    /// Of every bit.
    pub fn checksum(&self) -> u64 {
        let all = self.updates.iter().flat_map(|it| [&it.whitener, &it.gain]);
        let of_one = |it: &Rows| twox_hash::XxHash3_64::oneshot(bytemuck::cast_slice(it.entries()));
        checksum_of(&Vec::from_iter(all.map(of_one)))
    }

    /// Whitens the `values` of the `nth` step, and updates the `means`, which have been decayed to it.
    pub fn advance(&self, nth: usize, values: &[f64], means: &mut Rows) -> Rows {
        geometry::checkpoint();
        let mut surprises = self.matrix.observe(&self.matrix.steps[nth].rows, means);
        surprises.entries_mut().iter_mut().zip(values).for_each(|(entry, value)| *entry = value - *entry);
        let whitened = self.updates[nth].whitener.times(&surprises);
        means.add_product(self.updates[nth].gain.view().transposed(), &whitened);
        whitened
    }

    /// `U' values`.
    pub fn whiten(&self, mut values: Rows) -> Rows {
        let mut means = Rows::zeros(self.matrix.state(), values.width());
        for (nth, step) in self.matrix.steps.iter().enumerate() {
            self.matrix.decay(&step.links, &mut means);
            let whitened = self.advance(nth, values.part(step.rows.clone()), &mut means);
            values.part_mut(step.rows.clone()).copy_from_slice(whitened.entries());
        }
        values
    }

    /// `U whitened`: the transposes of the same operations, in reverse.
    pub fn back(&self, mut whitened: Rows) -> Rows {
        let mut later = Rows::zeros(self.matrix.state(), whitened.width());
        for (step, update) in self.steps().rev() {
            geometry::checkpoint();
            let mut own = whitened.select(step.rows.clone());
            own.add_product(update.gain.view(), &later);
            let solved = update.whitener.transposed_times(&own);
            self.matrix.spread(&step.rows, -1.0, solved.entries(), &mut later);
            self.matrix.decay(&step.links, &mut later);
            whitened.part_mut(step.rows.clone()).copy_from_slice(solved.entries());
        }
        whitened
    }
}
