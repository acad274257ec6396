//! What the rounding of the matrix's entries can do to the log-determinant, however the roundings line up.
//!
//! Let `E` be the errors of the entries, none larger than `e`, and `U` the inverse factor. The check sees
//! `F + U'EU` where it should see `F`. Both the trace and the Frobenius norm of `U'EU` are at most `e` times the
//! *sensitivity* that is measured here.

use std::array::from_fn;

use geometry::{Hierarchy, Level};
use serde::{Deserialize, Serialize};
use tile::{Cast, PANEL, QUAD, QUADS_IN_PANEL, Square};

use super::probes::Probes;
use super::{PROBES, accumulate};

/// Multiplying by an orthogonal matrix of order `k` adds at most `k^1.5` roundoffs to the error of a square, as a
/// share of its Frobenius norm. This is for both sides, and a cell's rotation.
const ROTATION_ROUNDINGS: f64 = 2.0 * 64.0;
/// Likewise for a mixing, whose order is 32.
const MIXING_ROUNDINGS: f64 = 2.0 * 182.0;

/// How much the inverse factor magnifies errors in the entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sensitivity {
    /// `Ug . Uh` for each pair of different probes, where `U` is the inverse of the Cholesky factor.
    overlaps: Vec<f64>,
    /// Over the regressions: what each makes of the errors of its covariances, in units of the error of an entry.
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

    /// Counts a block of regressions at the last of these `levels`, given its quads and the panels of its weights.
    ///
    /// The quads fall into groups with the same [support](Level::support). Between groups on `s` and `t` sites the
    /// errors have a Frobenius norm of at most `sqrt(s t)` entries' errors, times what the rotations add. So each
    /// group's weights count by their Euclidean norm.
    pub fn add_regressions(&mut self, levels: &[Level], quads: &[u32], weights: &[Square]) {
        let level = levels.len() - 1;
        let support = |&(_, quad): &(usize, &u32)| levels[level].support(*quad as usize / QUADS_IN_PANEL);
        let mut members: Vec<_> = quads.iter().enumerate().collect();
        members.sort_unstable_by_key(|&(_, quad)| quad);
        let mixed = levels.iter().filter(|level| level.grains.start.is_finite()).count();
        let roundings = levels.len() as f64 * ROTATION_ROUNDINGS + mixed as f64 * MIXING_ROUNDINGS;
        for panel in weights.as_flattened().chunks(quads.len() * QUAD) {
            let mut norms = [0.0; PANEL];
            for group in members.chunk_by(|a, b| support(a) == support(b)) {
                let rows = group.iter().flat_map(|(nth, _)| &panel[nth * QUAD..][..QUAD]);
                let squares = rows.fold([0.0; PANEL], |sums, row| from_fn(|k| sums[k] + row[k] * row[k]));
                let sites = (support(&group[0]).len() * Hierarchy::sites_in_cell(level)) as f64;
                norms = from_fn(|k| norms[k] + (sites * squares[k]).sqrt());
            }
            self.regressions += (1.0 + roundings / 2.5) * tile::dot(&norms, &norms);
        }
    }

    pub fn add(&mut self, other: &Self) {
        accumulate(&mut self.overlaps, &other.overlaps);
        self.regressions += other.regressions;
    }

    /// A bound on the Frobenius norm of the inverse of the matrix that has a Cholesky factor.
    pub(super) fn inverse_norm(&self) -> f64 {
        let squares: f64 = self.overlaps.iter().map(|overlap| overlap * overlap).sum();
        Probes::FEWEST.overlap_margin * (squares / self.overlaps.len().max(1) as f64).sqrt()
    }

    /// A matrix's entries add up, in size, to at most its order times its Frobenius norm.
    pub(super) fn total(&self, sites: f64) -> f64 {
        sites * self.inverse_norm() + self.regressions
    }
}
