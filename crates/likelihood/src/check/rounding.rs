//! What rounding can do to the log-likelihood where the probes cannot see it, however the roundings line up.
//!
//! Let `E` be the errors of the entries, none larger than `e`, and `U` the inverse factor. The check sees
//! `F + U'EU` where it should see `F`. `journal/rounding.md` derives the bounds below.

use std::array::from_fn;
use std::ops::AddAssign;

use geometry::{Hierarchy, Level};
use serde::{Deserialize, Serialize};
use tile::{Cast, PANEL, QUAD, QUADS_IN_PANEL, Square};

use super::probes::Probes;
use super::{Parts, ROUNDOFF, Setting, Sums, accumulate};

/// Every partial sum of a product with an orthogonal matrix is, as a matrix, no larger than the other factor. So one
/// of order `k` adds at most `k + sqrt(k)` roundoffs to the error of a square, as a share of its Frobenius norm. This
/// is for both sides, and a cell's rotation.
const ROTATION_ROUNDINGS: f64 = 2.0 * 20.0;
/// Likewise for a mixing, whose order is 32.
const MIXING_ROUNDINGS: f64 = 2.0 * 38.0;

/// How much the inverse factor magnifies errors in the entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sensitivity {
    /// `Ug . Uh` for each pair of different probes, where `U` is the inverse of the Cholesky factor.
    overlaps: Vec<f64>,
    levels: Vec<OfLevel>,
}

/// Sums over the regressions of one level.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct OfLevel {
    /// What each makes of errors of 1 in the entries between sites.
    weights: f64,
    /// The roundoffs that the rotations add to such an error. They are the same for all.
    roundings: f64,
    /// The most by which the rounding of its own sums has moved each one's trace.
    traces: f64,
}

impl AddAssign for OfLevel {
    fn add_assign(&mut self, other: Self) {
        self.weights += other.weights;
        self.roundings = self.roundings.max(other.roundings);
        self.traces += other.traces;
    }
}

impl Sensitivity {
    /// Of some rows of the Cholesky factor, from `X = U [w G]`, which ends with this many probes.
    pub fn of_probes(x: &Cast, count: usize) -> Self {
        let (mut overlaps, mut probes) = (vec![0.0; count * (count - 1) / 2], Vec::new());
        for c in 0..x.cols() {
            probes.clear();
            probes.extend((x.rows() - count..x.rows()).map(|probe| x.get(probe, c)));
            for a in 1..count {
                let sums = overlaps[a * (a - 1) / 2..].iter_mut();
                sums.zip(&probes[..a]).for_each(|(sum, other)| *sum += probes[a] * other);
            }
        }
        Self { overlaps, ..Self::default() }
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
            *self.level(level) += OfLevel { weights: tile::dot(&norms, &norms), roundings, traces: 0.0 };
        }
    }

    pub fn add_rounding_of_trace(&mut self, level: usize, rounding: f64) {
        self.level(level).traces += rounding;
    }

    pub fn add(&mut self, other: &Self) {
        accumulate(&mut self.overlaps, &other.overlaps);
        accumulate(&mut self.levels, &other.levels);
    }

    fn level(&mut self, level: usize) -> &mut OfLevel {
        self.levels.resize(self.levels.len().max(level + 1), OfLevel::default());
        &mut self.levels[level]
    }

    /// A bound on `|U'EU|` for any `E` on this many sites whose entries are at most 1.
    pub(super) fn gain(&self, sites: f64) -> f64 {
        sites * self.inverse_norm() + self.levels.iter().map(|level| level.weights).sum::<f64>()
    }

    /// A bound on the Frobenius norm of the inverse of the matrix that has a Cholesky factor.
    fn inverse_norm(&self) -> f64 {
        let squares: f64 = self.overlaps.iter().map(|overlap| overlap * overlap).sum();
        let has_these = |probes: &Probes| probes.count * (probes.count - 1) / 2 == self.overlaps.len();
        Probes::ALL.into_iter().find(has_these).unwrap_or(Probes::FEWEST).overlap_margin
            * (squares / self.overlaps.len().max(1) as f64).sqrt()
    }
}

/// Bounds on what the errors `E` of the entries do.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unseen {
    /// On the first order of what they do to the log-determinant, `tr U'EU`.
    pub trace: f64,
    /// On `|U'EU|`.
    pub norm: f64,
    /// On `|U'd|`, for any vector `d` whose entries are no larger than the error of an entry.
    pub whitened: f64,
    /// On the Frobenius norm of the inverse of the matrix that has a Cholesky factor.
    pub inverse_norm: f64,
}

impl Unseen {
    /// Where the eigenvalues of the `F` that the check saw are at most `seen`.
    pub fn new(sums: &Sums, setting: &Setting, seen: f64) -> Self {
        let (levels, remeasured) = (&sums.sensitivity.levels, &sums.remeasured);
        let (sites, error) = (setting.padded as f64, setting.entry_error);
        // No eigenvalue of the matrix is below the nugget, or the padding's 1. So none of `UU'` is above this.
        let largest = (1.0 + seen) / (setting.nugget.min(1.0) - sites * error).max(0.0);
        let order = sites / (Hierarchy::sites_in_cell(levels.len()) / PANEL) as f64;
        let inverse_norm = sums.sensitivity.inverse_norm().min(order.sqrt() * largest);
        let roundoff = ROUNDOFF * setting.diagonal.max(1.0);
        let rotated = |level: &OfLevel| error + level.roundings * roundoff;
        // Made again, an entry is rounded once if the family allows, the finest level once, and any other twice.
        let sharpened =
            if setting.measurable.has(Parts::FORMS) { roundoff + setting.precise_error() } else { error };
        let exactly = |level: usize| sharpened + (1 + 2 * level) as f64 * roundoff;

        let of_level = |(nth, level): (usize, &OfLevel)| match remeasured.parts.has(Parts::level(nth)) {
            true => exactly(nth) * level.weights,
            false => rotated(level) * level.weights + level.traces,
        };
        let in_regressions: f64 = levels.iter().enumerate().map(of_level).sum();
        // This bounds `|U'd|^2` for entries of `d` up to 1, and `|U'EU|` for entries of `E` up to 1.
        let gain = (sites * largest)
            .min(sites * inverse_norm + levels.iter().map(|level| level.weights).sum::<f64>());
        let (mut norm, whitened) = (error * gain, error * gain.sqrt());
        let in_factor = match remeasured.of_factor() {
            None => levels.last().map_or(error, rotated) * sites * inverse_norm,
            Some(measured) => {
                let rest = levels.len().checked_sub(1).map_or(setting.precise_error(), exactly)
                    * sites
                    * inverse_norm;
                if levels.is_empty() {
                    norm = norm.min(measured.norm + rest);
                }
                measured.trace + rest
            }
        };
        Self { trace: in_regressions + remeasured.retraced + in_factor, norm, whitened, inverse_norm }
    }
}
