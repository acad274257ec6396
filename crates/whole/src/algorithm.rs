//! What the whole factor tells the policy: its tiling, its budget for each tile, its cost and its fallback.

use std::sync::Arc;

use check::{Checked, NORM_MARGIN, TOLERANCE, VARIANCE_TOLERANCE};
use method::{
    Algorithm, Budget, CheckOrder, Factor, Ingredients, Job, Layout, Pilot, Predicts, Singular, Workload,
};
use problem::aims::{Guess, MOST_SIZE};
use problem::request::{Method, Request};
use tiled::forecast::Cost;
use tiled::{Arithmetic, Rule, Tiling, grid, regions};

use super::{Whole, forecast};

/// Tile indices are 16 bits wide. No cluster could hold this many tiles anyway.
const MOST_TILES: usize = 30_000;
/// With fewer tiles a side, few of them vanish, and compressing the rest costs more than it saves.
const FEWEST_SPARSE: usize = 64;
/// The whole factor's predicted budget is stretched by this, to where the bound is about a third of the tolerance
/// and seldom all of it.
const WHOLE_STRETCH: f64 = 1.2;
/// In low rank, accuracy costs so much less than a second attempt that a sparse factor aims lower (`journal/decisions/low-rank.md`).
const SPARSE_STRETCH: f64 = 0.6;
/// A whole factor whose bound is this many tolerances has more wrong with it than its budget.
const WIDE_MISS: f64 = 5.0;

/// This method.
pub struct ByTiles;

impl Algorithm for ByTiles {
    fn is_first_choice(&self, _: &Request, _: usize) -> bool {
        true
    }

    fn check_order(&self) -> CheckOrder {
        CheckOrder::First
    }

    fn predicts(&self) -> Predicts {
        Predicts::BySweeps
    }

    fn runs_in_all_double(&self) -> bool {
        true
    }

    fn layout(&self, job: &Job) -> Layout {
        let tiling = tiling(job);
        Layout {
            busy_nodes: tiling.grid.nodes(),
            spans: tiling.tiles(),
            takes_shares: tiling.arithmetic == Arithmetic::Sparse,
        }
    }

    fn cost(&self, job: &Job, &Workload { machine, vectors, new_sites, denser, .. }: &Workload) -> Cost {
        forecast::cost(&tiling(job), machine, vectors, new_sites, denser)
    }

    fn with_gradient(&self, job: &Job, workload: &Workload, cost: Cost) -> Cost {
        forecast::with_gradient(cost, &tiling(job), workload.denser)
    }

    fn resident_bytes(&self, set_aside: f64, received: f64) -> f64 {
        forecast::resident_bytes(set_aside, received)
    }

    fn describe(&self, job: &Job) -> &'static str {
        match job.budget {
            Budget::AllDouble => "the whole matrix is being factored in double precision",
            _ => "the whole matrix is being factored in mixed precision",
        }
    }

    fn budget(&self, job: &Job, pilot: &Pilot, guess: Guess) -> Result<f64, Singular> {
        let loglik = job.sites as f64 * guess.size.min(MOST_SIZE);
        let sweeps = job.request.predict.is_some() && !job.maps;
        Ok(for_each_tile(&tiling(job), loglik, pilot.precision()?, sweeps))
    }

    fn factor(
        &self,
        job: &Job,
        Ingredients { problem, setup, budget, gang, .. }: Ingredients,
    ) -> Arc<dyn Factor> {
        let tiling = tiling(job);
        let whole = Whole::new(problem, setup, tiling, Rule::new(tiling.tile, budget, gang.fast_bf16));
        Arc::new(whole.shared_out(gang.shares).shielded(trusts_shields(job.widest_miss)))
    }

    fn most_tightening(&self, _: usize, budget: f64) -> f64 {
        budget / f64::EPSILON
    }

    fn fallback(&self, budget: f64, _: Option<&Checked>) -> Option<(Method, Budget)> {
        Some((if budget == 0.0 { Method::DoubleDouble } else { Method::Cholesky }, Budget::AllDouble))
    }
}

/// A tiling is sparse only if it has enough tiles. The size of a tile does not depend on the gang, so that neither do the factor's bits.
fn tiling(&Job { sites: n, nodes, request, budget, overrides, .. }: &Job) -> Tiling {
    // Smaller tiles need fewer flops, and more bookkeeping and messages.
    let automatic = match n {
        ..32_000 => 192,
        32_000..120_000 => 256,
        120_000..200_000 => 384,
        _ => 512,
    };
    let tile = request.tile.unwrap_or(automatic).clamp(n.div_ceil(MOST_TILES), n);
    if budget == Budget::AllDouble {
        Tiling::new(n, tile, nodes, grid(nodes), Arithmetic::Double)
    } else if !overrides.is_dense && n.div_ceil(tile) >= FEWEST_SPARSE {
        Tiling::new(n, tile, nodes, regions(nodes), Arithmetic::Sparse)
    } else {
        Tiling::new(n, tile, nodes, grid(nodes), Arithmetic::Mixed)
    }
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

/// Whether a sparse factor may leave out the tiles and updates behind its shields. Rounding seldom misses the tolerance by much,
/// so a wide miss is put down to them.
fn trusts_shields(widest_miss: f64) -> bool {
    widest_miss <= WIDE_MISS * TOLERANCE
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_wide_miss_is_put_down_to_the_shields() {
        assert_eq!([0.0, 7e-9, 1e-6].map(super::trusts_shields), [true, true, false]);
    }
}
