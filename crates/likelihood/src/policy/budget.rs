//! The error budget of an attempt: for the whole factor what each tile may be off by, and for the multiscale
//! method `|F|^2` itself.

use std::f64::consts::TAU;

use super::attempt::{Attempt, Budget, Layout};
use super::pilot::Pilot;
use crate::check::{self, NORM_MARGIN, VARIANCE_TOLERANCE};
use crate::problem::Problem;
use crate::setup::Setup;
use crate::tiled::Tiling;

/// The whole factor's predicted budget is stretched by this, to where the bound is about a third of the tolerance
/// and seldom all of it.
const WHOLE_STRETCH: f64 = 1.4;
/// Likewise, for the multiscale method. More saves about what the second attempts cost (`journal/multiscale.md`).
const MULTISCALE_STRETCH: f64 = 0.8;
/// How far the pilot's log-likelihood may be off, for each site.
const PILOT_DOUBT: f64 = 0.05;
/// The log-likelihood for each site that is assumed when the pilot cannot tell it from zero.
pub(super) const NEAR_ZERO: f64 = 0.02;
/// Data that the model fits badly make the log-likelihood huge, but a factor must still be a factor.
const MOST_SIZE: f64 = 30.0;

/// Zero stands for all double.
pub(crate) fn choose(problem: &Problem, setup: &Setup, attempt: &Attempt, layout: &Layout) -> f64 {
    let n = problem.dataset().len();
    let known = match attempt.budget {
        Budget::Predicted => None,
        Budget::Informed(size) => Some(size / n as f64),
        Budget::Given(budget) => return budget,
        Budget::AllDouble => return 0.0,
    };
    let Some(pilot) = Pilot::run(problem, setup) else { return 0.0 };
    let size = known.unwrap_or_else(|| guess_size(&pilot, setup.log_scale())).min(MOST_SIZE) * n as f64;
    match layout {
        Layout::Multiscale(_) => MULTISCALE_STRETCH * check::tolerated_squared_norm(size, n),
        Layout::Whole(tiling) => for_each_tile(&pilot, tiling, size, attempt.request.predict.is_some()),
    }
}

/// A cautious guess at the size of the log-likelihood, for each site.
fn guess_size(pilot: &Pilot, log_scale: f64) -> f64 {
    let per_site = (0.5 * (TAU.ln() + log_scale + pilot.deviance)).abs();
    (0.8 * per_site - PILOT_DOUBT).max(NEAR_ZERO)
}

/// The error that each tile may have, if all `tiles^2` of them are to add up to what the check tolerates.
fn for_each_tile(pilot: &Pilot, tiling: &Tiling, loglik: f64, predicts: bool) -> f64 {
    let for_variances = if predicts { VARIANCE_TOLERANCE / NORM_MARGIN } else { f64::INFINITY };
    let tolerated = check::tolerated_norm(loglik).min(for_variances);
    // The rule counts on rounding errors averaging out over a strip of columns, which a tiny tile lacks.
    let strip = (tiling.tile.min(tile::STRIP) as f64 / tile::STRIP as f64).sqrt();
    let budget = strip * WHOLE_STRETCH * tolerated / (pilot.precision * tiling.tiles() as f64);
    if budget > f64::EPSILON { budget } else { 0.0 }
}
