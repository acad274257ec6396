//! The error budget of an attempt: for the whole factor what each tile may be off by, and for the multiscale
//! method `|F|^2` itself.

use super::attempt::{Attempt, Budget, Layout};
use super::pilot::{Pilot, Singular};
use super::repeats;
use super::verdict::Refusal;
use crate::check::{self, NORM_MARGIN, VARIANCE_TOLERANCE};
use crate::problem::Problem;
use crate::setup::Setup;
use crate::tiled::Tiling;

/// The whole factor's predicted budget is stretched by this, to where the bound is about a third of the tolerance
/// and seldom all of it.
const WHOLE_STRETCH: f64 = 1.2;
/// Likewise, for the multiscale method. More saves about what the second attempts cost (`journal/multiscale.md`).
const MULTISCALE_STRETCH: f64 = 0.8;
/// Data that the model fits badly make the log-likelihood huge, but a factor must still be a factor.
const MOST_SIZE: f64 = 30.0;

/// Zero stands for all double. Fails if the matrix is plainly singular.
pub(crate) fn choose(
    problem: &Problem,
    setup: &Setup,
    attempt: &Attempt,
    layout: &Layout,
) -> Result<f64, Refusal> {
    if attempt.request.model.nugget() == 0.0 {
        repeats::refuse(problem)?;
    }
    let n = problem.dataset().len();
    let known = match attempt.budget {
        Budget::Predicted => None,
        Budget::Informed(size) => Some(size / n as f64),
        Budget::Given(budget) => return Ok(budget),
        Budget::AllDouble => return Ok(0.0),
    };
    let pilot = Pilot::new(problem, setup);
    let size = known.map_or_else(|| pilot.size(), Ok).map(|size| size.min(MOST_SIZE) * n as f64);
    match layout {
        Layout::Multiscale(_) => match size {
            Ok(size) => Ok(MULTISCALE_STRETCH * check::tolerated_squared_norm(size, n)),
            Err(Singular { row }) => Err(Refusal::NotPositiveDefinite { row: row + 1 }),
        },
        Layout::Whole(tiling) => {
            let predicts = attempt.request.predict.is_some();
            Ok(size
                .and_then(|size| Ok(for_each_tile(tiling, size, pilot.precision()?, predicts)))
                .unwrap_or(0.0))
        }
    }
}

/// The error that each tile may have, if all `tiles^2` of them are to add up to what the check tolerates.
fn for_each_tile(tiling: &Tiling, loglik: f64, precision: f64, predicts: bool) -> f64 {
    let for_variances = if predicts { VARIANCE_TOLERANCE / NORM_MARGIN } else { f64::INFINITY };
    let tolerated = check::tolerated_norm(loglik).min(for_variances);
    // The rule counts on rounding errors averaging out over a strip of columns, which a tiny tile lacks.
    let strip = (tiling.tile.min(tile::STRIP) as f64 / tile::STRIP as f64).sqrt();
    let budget = strip * WHOLE_STRETCH * tolerated / (precision * tiling.tiles() as f64);
    if budget > f64::EPSILON { budget } else { 0.0 }
}
