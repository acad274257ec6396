//! The error budget of an attempt: for the whole factor what each tile may be off by, and for the multiscale
//! method `|F|^2` itself.

use geometry::Sites;

use super::attempt::{Attempt, Budget, Layout};
use super::pilot::{Guess, Pilot, Singular};
use super::repeats;
use super::tuning::{Tuning, dearness_of_vectors};
use super::verdict::Refusal;
use crate::check::{self, NORM_MARGIN, Probes, TOLERANCE, VARIANCE_TOLERANCE};
use crate::methods::extended;
use crate::operator::Aim;
use crate::problem::Problem;
use crate::setup::Setup;
use crate::tiled::{Arithmetic, Tiling};

/// The whole factor's predicted budget is stretched by this, to where the bound is about a third of the tolerance
/// and seldom all of it.
const WHOLE_STRETCH: f64 = 1.2;
/// In low rank, accuracy costs so much less than a second attempt that a sparse factor aims lower (`journal/low-rank.md`).
const SPARSE_STRETCH: f64 = 0.6;
/// The multiscale method's budget takes `F^2` to have an effective rank of one for this many sites. On even sites it
/// has one for about 20, so this leaves room for a factor whose errors gather in a few places (`journal/policy.md`).
const SITES_A_RANK: f64 = 320.0;
/// The rank stops growing at last, as what every block misses of a long-range field adds up in the same directions.
const MOST_RANK: f64 = 1_000.0;
/// The share of the tolerance that each order of the check's terms may then take.
const SHARE: f64 = 0.7;
/// The far field may add this share of what the terms of second order are expected to. A tenth as much costs a
/// quarter more of its time.
const FAR_FIELD_SHARE: f64 = 0.15;
/// With a smaller log-likelihood for each site, the regressions are so dear that more probes are worth having.
/// On many sites a probe costs more, and the limit is lower.
pub(crate) const SMALL: f64 = 0.1;
/// A layer's box has a side that is at most this share of two others.
const FLAT: f64 = 0.5;
/// The same for a thin layer.
const THIN: f64 = 0.1;
/// Data that the model fits badly make the log-likelihood huge, but a factor must still be a factor.
const MOST_SIZE: f64 = 30.0;
/// A gradient is off by about an eigenvalue of `F` times the misfit, in standard errors. That is to stay below this.
const GRADIENT_AIM: f64 = 0.01;
/// It scatters, and has been nearly twice its aim. On [few sites](FEW_SITES) a margin for that costs little.
const GRADIENT_MARGIN: f64 = 4.0;
/// But far from any maximum, the budget is tightened for it by no more than this.
const MOST_FOR_GRADIENT: f64 = 100.0;
/// With at most this many sites a block can be regressed on all earlier variables, in double, at little cost. The budget
/// may then be tightened by the cube of that.
const FEW_SITES: f64 = 1_200.0;

/// Also sets how many probes the check takes. A budget of zero stands for all double, to which the multiscale method must give way.
/// Fails if the matrix is plainly singular in double, and too large for double-double.
pub(crate) fn choose(
    problem: &Problem,
    setup: &mut Setup,
    attempt: &Attempt,
    layout: &Layout,
) -> Result<f64, Refusal> {
    if attempt.request.model.nugget() == 0.0 && setup.merged.is_none() {
        repeats::refuse(problem)?;
    }
    setup.probes = attempt.probes();
    let n = problem.dataset().len() as f64;
    let known = match attempt.budget {
        Budget::Predicted => None,
        Budget::Informed(size) => Some(Guess { size: size / n, misfit: 1.0 }),
        Budget::Given(budget) => {
            // The fit's next evaluation will want this budget in proportion to the pilot's.
            setup.guess = Pilot::new(problem, setup).guess().ok();
            return Ok(budget);
        }
        Budget::AllDouble | Budget::Extended => return Ok(0.0),
    };
    let pilot = Pilot::new(problem, setup);
    let guess = known.map_or_else(|| pilot.guess(), Ok);
    match layout {
        Layout::Multiscale(_) => {
            let guess @ Guess { size, misfit } = match guess {
                Ok(guess) => guess,
                Err(_) if n <= extended::MOST_SITES as f64 => return Ok(0.0),
                Err(Singular { row }) => return Err(Refusal::NotPositiveDefinite { row: row + 1 }),
            };
            if setup.probes == Probes::USUAL && size < SMALL / dearness_of_vectors(n) {
                setup.probes = Probes::MANY;
            }
            setup.guess = Some(guess);
            let aim = if n <= FEW_SITES { GRADIENT_AIM / GRADIENT_MARGIN } else { GRADIENT_AIM };
            let for_gradient = (aim / misfit.max(1.0)).powi(2) * rank(n);
            let needed = |setup: &mut Setup, tuning: Option<Tuning>| {
                let budget = match tuning {
                    Some(tuning) => tuning.apply(setup, n as usize, guess),
                    None => predicted(setup.probes, n as usize, guess),
                };
                let least = budget / MOST_FOR_GRADIENT.powi(if n <= FEW_SITES { 3 } else { 1 });
                if setup.gradient.is_empty() { budget } else { for_gradient.clamp(least, budget) }
            };
            // A layer's basis turns with the model, so predictors that were kept would be other variables.
            if matches!(Extent::of(problem.dataset().sites()), Extent::Layer { .. }) {
                return Ok(needed(setup, attempt.tuning()));
            }
            Ok(attempt.choose_predictors((setup, n as usize), needed))
        }
        Layout::Extended(_) => Ok(0.0),
        Layout::Whole(tiling) => {
            let predicts = attempt.sweeps_new_sites();
            let budget = |Guess { size, .. }| {
                Ok(for_each_tile(tiling, n * size.min(MOST_SIZE), pilot.precision()?, predicts))
            };
            Ok(guess.and_then(budget).unwrap_or(0.0))
        }
    }
}

/// The error in twice the log-likelihood that each order of the check's terms may take, by the pilot's guess.
pub(super) fn allowed_by_pilot(n: usize, guess: Guess) -> f64 {
    SHARE * 2.0 * TOLERANCE * n as f64 * guess.size.min(MOST_SIZE)
}

/// The multiscale method's budget for these probes, if nothing is known but the pilot's guess.
pub(super) fn predicted(probes: Probes, n: usize, guess: Guess) -> f64 {
    let misfit = guess.misfit.max(1.0) * (MOST_SIZE / guess.size).min(1.0);
    probes.tolerated(allowed_by_pilot(n, guess), rank(n as f64), misfit)
}

/// The errors in twice the log-likelihood from which the multiscale method's two approximations of the matrix take their
/// tolerances. Each aims at a fixed share of its own.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Aims {
    pub expansions: f64,
    pub far_field: f64,
}

impl Aims {
    /// Those that the attempt was tuned to, or else those that go with its budget.
    pub fn of(setup: &Setup, n: usize, budget: f64) -> Self {
        let allowed = allowed(setup, n, budget);
        setup.aims.unwrap_or(Self { expansions: allowed, far_field: allowed })
    }
}

/// How far the sites fill space.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Extent {
    /// They lie in the plane or on the sphere.
    Surface,
    /// They lie in space, and their box is flat along this axis.
    Layer {
        across: usize,
        is_thin: bool,
    },
    Cloud,
}

impl Extent {
    pub fn of(sites: &Sites) -> Self {
        if sites.parts_used() <= 2 || sites.degrees().is_some() {
            return Self::Surface;
        }
        let sides = sites.bounds().sides();
        // With four coordinates, only time can be the thin one.
        let thinnest = (0..3).min_by(|&a, &b| sides[a].total_cmp(&sides[b])).filter(|_| !sites.has_fourth());
        let across = thinnest.unwrap_or(2);
        let is_within = |share: f64| sides.iter().filter(|&&side| sides[across] <= share * side).count() >= 2;
        match is_within(FLAT) && !sites.is_stacked() {
            true => Self::Layer { across, is_thin: is_within(THIN) },
            false => Self::Cloud,
        }
    }
}

/// The error in twice the log-likelihood that a budget for `|F|^2` stands for, on `n` sites.
fn allowed(setup: &Setup, n: usize, budget: f64) -> f64 {
    budget * setup.probes.spread_margin / 2.0 / rank(n as f64).sqrt()
}

/// What the far field aims at, if the multiscale method has this budget. A retry tightens both alike.
pub(crate) fn for_far_field(problem: &Problem, setup: &Setup, budget: f64) -> Aim {
    let is_in_space = Extent::of(problem.dataset().sites()) != Extent::Surface;
    Aim {
        precision: is_in_space.then(|| Pilot::new(problem, setup).precision().ok()).flatten(),
        error: FAR_FIELD_SHARE * Aims::of(setup, problem.dataset().len(), budget).far_field,
        squared_norm: (1.0 - FAR_FIELD_SHARE) * budget,
    }
}

/// What a sample of entries aims to keep their rounding below, in the product by every entry. The far field's has as much.
pub(crate) fn for_rounding(setup: &Setup, n: usize, budget: f64) -> f64 {
    FAR_FIELD_SHARE / 3.0 * Aims::of(setup, n, budget).far_field
}

/// The effective rank that `F^2` is taken to have on `n` sites.
fn rank(n: f64) -> f64 {
    (n / SITES_A_RANK).min(MOST_RANK)
}

/// The error that each tile may have, if all `tiles^2` of them are to add up to what the check tolerates.
fn for_each_tile(tiling: &Tiling, loglik: f64, precision: f64, predicts: bool) -> f64 {
    let for_variances = if predicts { VARIANCE_TOLERANCE / NORM_MARGIN } else { f64::INFINITY };
    let tolerated = check::tolerated_norm(loglik).min(for_variances);
    // The rule counts on rounding errors averaging out over a strip of columns, which a tiny tile lacks.
    let strip = (tiling.tile.min(tile::STRIP) as f64 / tile::STRIP as f64).sqrt();
    let stretch = if tiling.arithmetic == Arithmetic::Sparse { SPARSE_STRETCH } else { WHOLE_STRETCH };
    let budget = strip * stretch * tolerated / (precision * tiling.tiles() as f64);
    if budget > f64::EPSILON { budget } else { 0.0 }
}
