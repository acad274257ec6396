//! Parts of `U U'`, by one pass from the last step to the first (Lemma 50).
//!
//! Let `O` take a state at some step to what it adds to the rows from there on. The pass carries `N = O'UU'O`.

use tile::rows::{Rows, add};

use crate::filter::Filter;

pub struct Inverse<'a> {
    filter: &'a Filter,
    /// The step that it has taken last. At first that is one beyond the end.
    pub step: usize,
    /// `N` at that step.
    pub later: Rows,
}

/// What the pass finds for the rows of one step.
pub struct Found {
    /// Their block of `U U'`.
    pub own: Rows,
    /// Their block with an earlier row is this, times the mean that the filter makes of a 1 in that row.
    pub readers: Rows,
}

impl<'a> Inverse<'a> {
    pub fn new(filter: &'a Filter) -> Self {
        let state = filter.matrix.state();
        Self { filter, step: filter.updates.len(), later: Rows::zeros(state, state) }
    }

    /// Takes the step before, if there is one.
    pub fn retreat(&mut self) -> Option<Found> {
        geometry::checkpoint();
        let matrix = &self.filter.matrix;
        if let Some(step) = matrix.steps.get(self.step).filter(|_| self.step > 0) {
            matrix.decay_both_ways(&step.links, &mut self.later);
        }
        self.step = self.step.checked_sub(1)?;
        let (rows, update) = (&matrix.steps[self.step].rows, &self.filter.updates[self.step]);
        let gain = update.whitener.transposed_times(&update.gain);
        let mut readers = gain.times(&self.later);
        let mut own = readers.times(&gain.transposed());
        own.add_gram(1.0, &update.whitener);
        // `N` becomes `N - H'Z - Z'H`, where `H` is half way to the readers.
        matrix.spread_columns(rows, -0.5, &own, &mut readers);
        let mut by_station = Rows::zeros(matrix.stations(), matrix.state());
        for (row, station) in matrix.stations_at(rows).enumerate() {
            add(&mut by_station[station], 1.0, &readers[row]);
        }
        let across = by_station.transposed();
        for row in 0..matrix.state() {
            let along = by_station[row % matrix.stations()].chunks_exact(matrix.stations());
            for (block, along) in self.later[row].chunks_exact_mut(matrix.stations()).zip(along) {
                // One subtraction keeps `N` exactly symmetric.
                itertools::izip!(block, along, &across[row]).for_each(|(entry, a, b)| *entry -= a + b);
            }
        }
        matrix.spread_columns(rows, -0.5, &own, &mut readers);
        Some(Found { own, readers })
    }
}
