//! Worst-case bounds on what the rounding errors of the matrix's entries do to the log-likelihood (Lemmas 10 and 11).
//!
//! The factorization and the check use the same rounded entries, so the probes cannot detect those errors. Let `E` be
//! the errors, none larger than `e`, and `U` the inverse factor. The check then sees `F + U'EU` in place of `F`. We assume
//! nothing about the signs in `E`.

use std::ops::AddAssign;

use geometry::{Hierarchy, Level};
use serde::{Deserialize, Serialize};
use tile::{Cast, PANEL, TARGET_PANELS};

use super::probes::Probes;
use super::{Group, Parts, ROUNDOFF, Setting, Sums, accumulate};

/// Multiplying a matrix by an orthogonal one of order `k` adds at most `k + sqrt(k)` roundoffs of its Frobenius norm
/// (Lemma 11). A cell's rotation has order 16, and is applied on both sides.
pub const ROTATION_ROUNDINGS: f64 = 2.0 * 20.0;
/// Likewise for a mixing, whose order is 32.
pub const MIXING_ROUNDINGS: f64 = 2.0 * 38.0;
/// What the inner product with a derivative's entries adds at the finest level (Lemma 41).
const INNER_PRODUCT_ROUNDINGS: f64 = 6.0;
/// When a trace is taken again, each step that makes the matrix is rounded once, where the first was charged at least this many
/// roundoffs of the same norm (Lemma 19).
const GAIN_OF_RETRACING: f64 = 20.0;

/// Bounds on the rounding error of summing some regressions' traces.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SumRounding {
    /// In the centred matrix's part (Lemma 28).
    pub centred: f64,
    /// In the sill's part, with the rounding of the variables' totals.
    pub totals: f64,
    /// Had the sill been left in the matrix, as it is in a derivative (Lemma 11).
    pub plain: f64,
}

impl AddAssign for SumRounding {
    fn add_assign(&mut self, other: Self) {
        self.centred += other.centred;
        self.totals += other.totals;
        self.plain += other.plain;
    }
}

/// How much the inverse factor magnifies errors in the entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sensitivity {
    /// `Ug . Uh` for each pair of different probes, where `U` is the inverse of the Cholesky factor.
    overlaps: Vec<f64>,
    levels: Vec<OfLevel>,
}

/// Sums over the regressions of one level.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct OfLevel {
    /// The sum of `M` over their blocks. An error of at most 1 in each entry moves a block's trace by at most `M` (Lemma 10).
    weights: f64,
    /// How many roundoffs the rotations up to this level add to the error of an entry.
    roundings: f64,
    /// The most by which the rounding of entries and of rotations has moved their traces (Lemma 28).
    matrix: f64,
    sums: SumRounding,
}

impl AddAssign for OfLevel {
    fn add_assign(&mut self, other: Self) {
        self.weights += other.weights;
        self.roundings = self.roundings.max(other.roundings);
        self.matrix += other.matrix;
        self.sums += other.sums;
    }
}

impl Sensitivity {
    /// The products `Ug . Uh` over one block of `X = U [w G]`, whose last `count` vectors are probes.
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

    /// Counts a block of regressions at the last of these `levels`, given its groups.
    ///
    /// This computes `M` of Lemma 10 in both of its forms, and keeps the smaller. `mass` is that of a cell (Lemma 25).
    pub fn add_regressions(&mut self, levels: &[Level], mass: impl Fn(usize) -> f64, groups: &[Group]) {
        let level = levels.len() - 1;
        let mixed = levels.iter().filter(|level| level.has_mixed()).count();
        let of_products = if level == 0 { INNER_PRODUCT_ROUNDINGS } else { 0.0 };
        let roundings =
            levels.len() as f64 * ROTATION_ROUNDINGS + mixed as f64 * MIXING_ROUNDINGS + of_products;
        let (mut columns, mut together) = ([0.0; TARGET_PANELS * PANEL], 0.0);
        for group in groups {
            let root = group.cells.clone().map(&mass).sum::<f64>().sqrt();
            columns.iter_mut().zip(group.columns.as_flattened()).for_each(|(sum, norm)| *sum += root * norm);
            together += root * group.norm;
        }
        let weights = tile::dot(&columns, &columns).min(together * together);
        *self.level(level) += OfLevel { weights, roundings, ..OfLevel::default() };
    }

    /// Adds to what the rounding of a level's matrix can do.
    pub fn add_rounding_of_matrix(&mut self, level: usize, rounding: f64) {
        self.level(level).matrix += rounding;
    }

    /// Adds to what the rounding of a level's sums can do.
    pub fn add_rounding_of_sums(&mut self, level: usize, rounding: SumRounding) {
        self.level(level).sums += rounding;
    }

    /// Adds another task's part.
    pub fn add(&mut self, other: &Self) {
        accumulate(&mut self.overlaps, &other.overlaps);
        accumulate(&mut self.levels, &other.levels);
    }

    fn level(&mut self, level: usize) -> &mut OfLevel {
        self.levels.resize(self.levels.len().max(level + 1), OfLevel::default());
        &mut self.levels[level]
    }

    /// A bound on `|U'EU|` for any `E` on this many sites whose entries are at most 1 (Lemma 10).
    pub(super) fn gain(&self, sites: f64) -> f64 {
        sites * self.inverse_norm() + self.levels.iter().map(|level| level.weights).sum::<f64>()
    }

    /// A bound on `|UU'|` for the Cholesky factor, whole or coarse: `kappa` of Lemma 10, by Lemma 3.
    pub fn inverse_norm(&self) -> f64 {
        let squares: f64 = self.overlaps.iter().map(|overlap| overlap * overlap).sum();
        let has_these = |probes: &Probes| probes.count * (probes.count - 1) / 2 == self.overlaps.len();
        Probes::ALL.into_iter().find(has_these).unwrap_or(Probes::FEWEST).overlap_margin
            * (squares / self.overlaps.len().max(1) as f64).sqrt()
    }
}

/// Bounds on the effects of the errors `E` of the entries, which the probes do not see.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Unseen {
    /// On the rounding error of the regressions' share of `tr F`: `tr U'EU`, and what the rotations and the sums add (Lemma 11).
    pub in_regressions: f64,
    /// On that of the Cholesky factor's share.
    pub in_factor: f64,
    /// On what the errors of the expansions in a coarse matrix do to that share.
    pub coarse_expansions: f64,
    /// On the rounding error of `tr F`, were every entry and rotation as wrong as the largest can be. A derivative is charged so.
    pub worst_trace: f64,
    /// On `|U'EU|`.
    pub norm: f64,
    /// On `|U'd|`, for any vector `d` whose entries are no larger than the error of an entry.
    pub whitened: f64,
}

impl Unseen {
    /// Lemmas 10 and 11, and Lemma 19 for the parts that were measured again. `seen` bounds the spectral norm of `F + U'EU`.
    pub fn new(sums: &Sums, setting: &Setting, seen: f64) -> Self {
        let (levels, remeasured) = (&sums.sensitivity.levels, &sums.remeasured);
        let (sites, error) = (setting.padded as f64, setting.entry_error);
        // No eigenvalue of the matrix is below the nugget, or the padding's 1. So none of `UU'` is above this.
        let largest = (1.0 + seen) / (setting.nugget.min(1.0) - sites * error).max(0.0);
        let order = sites / (Hierarchy::sites_in_cell(levels.len()) / PANEL) as f64;
        // That says nothing of the coarse factor, if the basis is not orthogonal.
        let most = setting.scaling.map_or(order.sqrt() * largest, |_| f64::INFINITY);
        let inverse_norm = sums.sensitivity.inverse_norm().min(most);
        let roundoff = ROUNDOFF * setting.diagonal.max(1.0);
        let rotated = |level: &OfLevel| error + level.roundings * roundoff;
        // A family without entries in double-double keeps their whole error when a trace is taken again.
        let of_level = |(nth, level): (usize, &OfLevel)| match remeasured.parts.has(Parts::level(nth)) {
            true if setting.measurable.has(Parts::FORMS) => {
                level.matrix / GAIN_OF_RETRACING + setting.precise_error() * level.weights + level.sums.totals
            }
            true => level.matrix / GAIN_OF_RETRACING + error * level.weights,
            false => level.matrix + level.sums.centred + level.sums.totals,
        };
        let in_regressions: f64 = levels.iter().enumerate().map(of_level).sum();
        // This bounds `|U'd|^2` for entries of `d` up to 1, and `|U'EU|` for entries of `E` up to 1.
        let gain = (sites * largest)
            .min(sites * inverse_norm + levels.iter().map(|level| level.weights).sum::<f64>());
        let (mut norm, whitened) = (error * gain, error * gain.sqrt());
        let factor_at_worst = levels.last().map_or(error, rotated) * sites * inverse_norm;
        let [coarse_expansions, in_factor] = match remeasured.of_factor() {
            _ if !levels.is_empty() => {
                let (norms, weighed) = (sums.coarse_squares.map(f64::sqrt), sums.coarse_weighed);
                [0, 1].map(|source| {
                    (inverse_norm * norms[source]).min(weighed.map_or(f64::INFINITY, |it| it[source]))
                })
            }
            None => [0.0, factor_at_worst],
            Some(measured) => {
                let rest = setting.precise_error() * sites * inverse_norm;
                norm = norm.min(measured.norm + rest);
                [0.0, measured.trace + rest]
            }
        };
        let at_worst = |level: &OfLevel| rotated(level) * level.weights + level.sums.plain;
        let worst_trace = levels.iter().map(at_worst).sum::<f64>() + factor_at_worst;
        Self {
            in_regressions: in_regressions + remeasured.retraced,
            in_factor,
            coarse_expansions,
            worst_trace,
            // The relative change of the noise moves no eigenvalue of `F` by more than twice that share (Lemma 25).
            norm: norm + 2.0 * setting.noise_error * sites.sqrt(),
            whitened,
        }
    }
}
