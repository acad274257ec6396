//! Where noise is unequal, each site is multiplied by a *scale* before it is rotated, so that all have the same noise.
//!
//! A detail holds little of a smooth field, with or without the scales. But without them its noise is correlated with that
//! of the smooth variables, and a regression needs the field's own value to undo that, which takes hundreds of predictors.
//! The scales are folded into the rotations of the finest level, so they are part of the factor, and the matrix is left as
//! it is (Lemma 25). See `journal/unequal-noise.md`.

use check::Scaling;
use covariance::Covariance;
use geometry::{Cells, Hierarchy, SIBLINGS};
use problem::Ordered;
use problem::setup::{HIDDEN_NOISE, SCALE_BITS, Setup};
use serde::Serialize;
use tile::{PANEL, Twofold};

use super::detail::detail_variance;

/// The sites in a block of the finest level.
pub(super) const BLOCK: usize = PANEL * SIBLINGS;
/// A noise counts as hidden by the field if it is below this share of the variance of the field's details.
const HIDDEN_SHARE: f64 = 0.25;
/// No site counts as more than this many times as precise as its block's median. A lower limit needs more predictors, and
/// a higher one widens the bound on rounding (`journal/unequal-noise.md`).
const MOST_PRECISION: f64 = 1e4;

#[derive(Serialize)]
pub(super) struct Scales {
    /// For each site in order. The padding's are 1.
    of_sites: Vec<f64>,
    /// By level and cell, the root of the cell's *mass*. A site's mass is the square of its scale, or 1 if that is more.
    roots: Vec<Vec<f64>>,
    pub scaling: Scaling,
}

impl Scales {
    /// A scale for each site, and then 1 for the padding. Returns `None` if all would be 1.
    ///
    /// A scale is the root of the usual noise over the site's own. But a small noise is first raised to [`HIDDEN_SHARE`] of
    /// the variance of the field's details, and to its block's median over [`MOST_PRECISION`].
    pub fn choose(setup: &Setup, order: &Ordered, finest: &Cells) -> Option<Vec<f64>> {
        if !order.sites.has_own_noise() {
            return None;
        }
        let (covariance, count): (&Covariance, _) = (&setup.covariance, order.rows.len());
        let mut scales = Vec::with_capacity(order.sites.len());
        for first in (0..count).step_by(BLOCK) {
            let noises = Vec::from_iter(
                (first..count.min(first + BLOCK)).map(|site| covariance.noise(&order.sites, site).hi),
            );
            let median = *noises.clone().select_nth_unstable_by(noises.len() / 2, f64::total_cmp).1;
            let detail = detail_variance(covariance, finest.grain(first / BLOCK)).abs();
            let hidden =
                power_of_four_below((HIDDEN_SHARE * detail).min(HIDDEN_NOISE * covariance.model().sill()));
            let (usual, least) =
                (setup.noise.usual.max(hidden), hidden.max(median.min(setup.diagonal) / MOST_PRECISION));
            scales.extend(noises.into_iter().map(|noise| rounded((usual / noise.max(least)).sqrt())));
        }
        scales.resize(order.sites.len(), 1.0);
        scales.iter().any(|&scale| scale != 1.0).then_some(scales)
    }

    /// For a basis with this many levels.
    pub fn new(of_sites: Vec<f64>, levels: usize) -> Self {
        let masses = |level: usize| {
            let cells = of_sites.chunks(Hierarchy::sites_in_cell(level));
            cells.map(|cell| cell.iter().map(|scale| (scale * scale).max(1.0)).sum::<f64>())
        };
        let logarithms = of_sites.iter().map(|&scale| -2.0 * libm::log(scale));
        let (logdet, logdet_size) =
            logarithms.fold((Twofold::ZERO, 0.0), |(sum, size), term| (sum + term, size + 2.0 * term.abs()));
        Self {
            roots: (0..=levels).map(|level| masses(level).map(f64::sqrt).collect()).collect(),
            scaling: Scaling { mass: masses(levels).sum(), logdet, logdet_size },
            of_sites,
        }
    }

    pub fn of_sites(&self) -> &[f64] {
        &self.of_sites
    }

    pub fn root_of_mass(&self, level: usize, cell: usize) -> f64 {
        self.roots[level][cell]
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.of_sites) + self.roots.iter().map(|roots| size_of_val(&**roots)).sum::<usize>()
    }
}

/// Rounds down to a power of four, so that nearby models have the same scales where the field decides them. The result is
/// never zero.
fn power_of_four_below(number: f64) -> f64 {
    const LEAST: f64 = 1e-30;
    libm::scalbn(1.0, libm::ilogb(number.max(LEAST)) & !1)
}

/// Rounds to [`SCALE_BITS`], so that the scales of stations do not change with the rounding of the nugget.
fn rounded(scale: f64) -> f64 {
    let dropped = f64::MANTISSA_DIGITS - SCALE_BITS;
    f64::from_bits((scale.to_bits() + (1 << (dropped - 1))) >> dropped << dropped)
}
