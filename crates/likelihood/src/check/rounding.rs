//! What the rounding of the matrix's entries can do to the log-determinant, however the roundings line up.
//!
//! Let `E` be the errors of the entries, none larger than `e`, and `U` the inverse factor. The check sees
//! `F + U'EU` where it should see `F`. Both the trace and the Frobenius norm of `U'EU` are at most `e` times the
//! *sensitivity* that is measured here.

use geometry::Hierarchy;
use serde::{Deserialize, Serialize};
use tile::{Cast, PANEL, Square};

use super::moments::OVERLAP_MARGIN;
use super::{PROBES, accumulate};

/// Rotating a square rounds 32 times on the way to each result, and four variables of the level below stand behind
/// each smooth one.
const ROTATION_ROUNDINGS: f64 = 4.0 * 2.0 * PANEL as f64;

/// How much the inverse factor magnifies errors in the entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sensitivity {
    /// `Ug . Uh` for each pair of different probes, where `U` is the inverse of the Cholesky factor.
    overlaps: Vec<f64>,
    /// Over the regressions: the squared 1-norm of each one's weights, times the error of the entries that it
    /// weighs, in units of the error of an entry between sites.
    regressions: f64,
}

impl Sensitivity {
    /// Of some rows of the Cholesky factor, from `X = U [w G]`.
    pub fn of_probes(x: &Cast) -> Self {
        let mut overlaps = vec![0.0; PROBES * (PROBES - 1) / 2];
        for c in 0..x.cols() {
            let probes: [f64; PROBES] = std::array::from_fn(|probe| x.get(x.rows() - PROBES + probe, c));
            for a in 1..PROBES {
                let sums = overlaps[a * (a - 1) / 2..].iter_mut();
                sums.zip(&probes[..a]).for_each(|(sum, other)| *sum += probes[a] * other);
            }
        }
        Self { overlaps, regressions: 0.0 }
    }

    /// Counts one panel of regressions at a level.
    pub fn add_regressions(&mut self, level: usize, weights: &[Square]) {
        let add = |sums: [f64; PANEL], row: &[f64; PANEL]| std::array::from_fn(|k| sums[k] + row[k].abs());
        let norms = weights.as_flattened().iter().fold([0.0; PANEL], add);
        let error = Hierarchy::sites_in_cell(level) as f64 * after_rotations(level + 1);
        self.regressions += error * norms.iter().map(|norm| norm * norm).sum::<f64>();
    }

    pub fn add(&mut self, other: &Self) {
        accumulate(&mut self.overlaps, &other.overlaps);
        self.regressions += other.regressions;
    }

    /// A bound on the Frobenius norm of the inverse of the matrix that has a Cholesky factor.
    pub(super) fn inverse_norm(&self) -> f64 {
        let squares: f64 = self.overlaps.iter().map(|overlap| overlap * overlap).sum();
        OVERLAP_MARGIN * (squares / self.overlaps.len().max(1) as f64).sqrt()
    }

    /// A matrix's entries add up, in size, to at most its order times its Frobenius norm.
    pub(super) fn total(&self, sites: f64) -> f64 {
        sites * self.inverse_norm() + self.regressions
    }
}

/// How many times larger an entry's error has become, for each site behind it, after this many rotations.
fn after_rotations(count: usize) -> f64 {
    1.0 + count as f64 * ROTATION_ROUNDINGS / 2.5
}
