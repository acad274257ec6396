//! Where noise is unequal, each site is multiplied by a *scale* before it is rotated, so that all have the same noise.
//!
//! A detail holds little of a smooth field, with or without the scales. But without them its noise is correlated with that
//! of the smooth variables, and a regression needs the field's own value to undo that, which takes hundreds of predictors.
//! The scales are folded into the rotations of the finest level, so they are part of the factor, and the matrix is left as
//! it is (Lemma 25). See `journal/decisions/unequal-noise.md`.

use std::ops::Range;
use std::sync::Arc;

use check::Scaling;
use geometry::stored::{CHUNK, Form, Life, Survey, require};
use geometry::{Cells, Hierarchy, Paged, SIBLINGS};
use problem::Ordered;
use problem::setup::{HIDDEN_NOISE, Point, SCALE_BITS, Setup};
use serde::{Deserialize, Serialize};
use tile::{Intact, PANEL, Sealed, Twofold, checksum};

use super::detail::detail_variance;

/// The sites in a block of the finest level.
pub(super) const BLOCK: usize = PANEL * SIBLINGS;
/// A noise counts as hidden by the field if it is below this share of the variance of the field's details.
const HIDDEN_SHARE: f64 = 0.25;
/// No site counts as more than this many times as precise as its block's median. A lower limit needs more predictors, and
/// a higher one widens the bound on rounding (`journal/decisions/unequal-noise.md`).
const MOST_PRECISION: f64 = 1e4;

/// Those of a stored form are made as they are read.
pub(super) struct Scales {
    /// For each site in order. The padding's are 1.
    of_sites: Paged<f64>,
    /// By level and cell, the root of the cell's *mass*. A site's mass is the square of its scale, or 1 if that is more.
    roots: Vec<Paged<f64>>,
    totals: Sealed<Totals>,
}

/// What every node knows of the scales of some chunks.
#[derive(Serialize, Deserialize)]
pub(super) struct Totals {
    are_ones: bool,
    /// See [`Scaling`].
    logdet: (Twofold, f64),
    /// Of each chunk.
    checksums: Vec<u64>,
    /// Of each cell of the level above the [`LOWER`] ones.
    masses: Vec<f64>,
}

/// The masses of this many levels are added up from the sites'.
const LOWER: usize = 2;

impl Totals {
    fn of(scales: &[f64]) -> Self {
        let logarithms = scales.iter().map(|&scale| -2.0 * libm::log(scale));
        Self {
            are_ones: scales.iter().all(|&scale| scale == 1.0),
            logdet: logarithms
                .fold((Twofold::ZERO, 0.0), |(sum, size), term| (sum + term, size + 2.0 * term.abs())),
            checksums: scales.chunks(CHUNK).map(checksum).collect(),
            masses: masses(scales, LOWER).collect(),
        }
    }

    fn joined(mut self, next: Self) -> Self {
        self.are_ones &= next.are_ones;
        self.logdet = (self.logdet.0 + next.logdet.0, self.logdet.1 + next.logdet.1);
        self.checksums.extend(next.checksums);
        self.masses.extend(next.masses);
        self
    }
}

fn masses(scales: &[f64], level: usize) -> impl Iterator<Item = f64> {
    let cells = scales.chunks(Hierarchy::sites_in_cell(level));
    cells.map(|cell| cell.iter().map(|scale| (scale * scale).max(1.0)).sum())
}

/// The totals of a stored form.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AllScales(Point);

impl Survey for AllScales {
    type Part = Totals;
    type Total = Totals;
    const LIFE: Life = Life::Run;

    fn of_piece(&self, form: &Form, run: Range<usize>) -> Totals {
        let grains = form.finest_grains(run.clone());
        let grain = |block: usize| grains.get(block - run.start / BLOCK).copied().unwrap_or(f64::INFINITY);
        self.0.with_setup(form, |setup, order| {
            Totals::of(&rule(setup)(order, form.with_padding(run.clone()), &grain))
        })
    }

    fn total(&self, _: &Form, parts: Vec<Totals>) -> Totals {
        parts.into_iter().reduce(Totals::joined).expect("there is a piece")
    }
}

/// Gives the scales of a run of whole blocks, from the grain of each.
///
/// A scale is the root of the usual noise over the site's own. But a small noise is first raised to [`HIDDEN_SHARE`] of
/// the variance of the field's details, and to its block's median over [`MOST_PRECISION`].
fn rule(setup: &Setup) -> impl Fn(&Ordered, Range<usize>, &dyn Fn(usize) -> f64) -> Vec<f64> + use<> {
    let (covariance, usual, diagonal) = (setup.covariance.clone(), setup.noise.usual, setup.diagonal);
    move |order, run, grain| {
        let (mut scales, end) = (Vec::with_capacity(run.len()), run.end.min(order.rows.len()));
        for first in (run.start..end).step_by(BLOCK) {
            let noises = Vec::from_iter(
                (first..end.min(first + BLOCK)).map(|site| covariance.noise(&order.sites, site).hi),
            );
            let median = *noises.clone().select_nth_unstable_by(noises.len() / 2, f64::total_cmp).1;
            let detail = detail_variance(&covariance, grain(first / BLOCK)).abs();
            let hidden =
                power_of_four_below((HIDDEN_SHARE * detail).min(HIDDEN_NOISE * covariance.model().sill()));
            let (usual, least) = (usual.max(hidden), hidden.max(median.min(diagonal) / MOST_PRECISION));
            scales.extend(noises.into_iter().map(|noise| rounded((usual / noise.max(least)).sqrt())));
        }
        scales.resize(run.len(), 1.0);
        scales
    }
}

impl Scales {
    /// For a basis whose levels have these `cells`. Returns `None` if all would be 1.
    pub fn choose(setup: &Setup, order: &Arc<Ordered>, cells: &[Arc<Cells>]) -> Option<Self> {
        let (count, finest, own) =
            (order.sites.has_own_noise().then(|| order.sites.len())?, cells[0].clone(), order.clone());
        let rule = rule(setup);
        let on = move |run: Range<usize>| rule(&own, run, &|block| finest.grain(block));
        let (totals, of_sites) = match &setup.form {
            None => {
                let all = on(0..count);
                (Totals::of(&all), all.into())
            }
            Some(form) => {
                let totals = form.survey(AllScales(setup.point()));
                // The logarithms that were added up must be those of the scales that are used.
                let checksums = totals.checksums.clone();
                let checked = move |run: Range<usize>| {
                    let (expected, scales) = (checksums[run.start / CHUNK], on(run));
                    require(checksum(&scales) == expected);
                    scales
                };
                (totals, Paged::lazy(count, CHUNK, checked))
            }
        };
        (!totals.are_ones).then_some(())?;
        let lower = (0..LOWER).map(|level| {
            of_sites.map_runs(Hierarchy::sites_in_cell(level), move |cell| {
                masses(cell, level).sum::<f64>().sqrt()
            })
        });
        let upper = itertools::iterate(totals.masses.clone(), |below| {
            below.chunks(SIBLINGS).map(|it| it.iter().sum()).collect()
        });
        let roots = lower.chain(upper.map(|masses| masses.into_iter().map(f64::sqrt).collect()));
        Some(Self { roots: roots.take(cells.len() + 1).collect(), of_sites, totals: totals.into() })
    }

    pub fn of_sites(&self) -> &Paged<f64> {
        &self.of_sites
    }

    /// Those of the sites in a block of the finest level.
    pub fn of_block(scales: Option<&Self>, block: usize) -> &[f64; BLOCK] {
        scales
            .and_then(|it| it.of_sites[block * BLOCK..(block + 1) * BLOCK].first_chunk())
            .unwrap_or(&[1.0; BLOCK])
    }

    /// Whether a block is known to have the same scales in both. It reads no chunk that the first has not read.
    pub fn agree([a, b]: [Option<&Self>; 2], block: usize) -> bool {
        let site = block * BLOCK;
        let (checksum, is_read) = (
            |it: &Self| it.totals.checksums[site / CHUNK],
            a.or(b).is_some_and(|it| it.of_sites.holds(site)),
        );
        a.map(checksum) == b.map(checksum) || is_read && Self::of_block(a, block) == Self::of_block(b, block)
    }

    /// Scales with the same checksums are the same.
    pub fn checksums(&self) -> &[u64] {
        &self.totals.checksums
    }

    pub fn scaling(&self) -> Scaling {
        let Totals { logdet: (logdet, logdet_size), masses, .. } = &*self.totals;
        Scaling { mass: masses.iter().sum(), logdet: *logdet, logdet_size: *logdet_size }
    }

    pub fn root_of_mass(&self, level: usize, cell: usize) -> f64 {
        self.roots[level][cell]
    }

    pub fn heap_bytes(&self) -> usize {
        self.roots.iter().chain([&self.of_sites]).map(Paged::heap_bytes).sum()
    }
}

impl Intact for Scales {
    fn is_intact(&self) -> bool {
        self.of_sites.is_intact() && self.roots.is_intact() && self.totals.is_intact()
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
