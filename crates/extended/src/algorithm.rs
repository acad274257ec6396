//! What double-double tells the policy: which requests it accepts, and what they cost.

use std::sync::Arc;

use check::Checked;
use covariance::Role;
use method::{Algorithm, Budget, CheckOrder, Factor, Ingredients, Job, Layout, Predicts, Workload};
use problem::request::{Method, Request};
use tiled::forecast::Cost;
use tiled::{Arithmetic, Machine, Tiling, grid};

use super::{BLOCK, Extended, derivatives, rows};

/// At this size an attempt takes about a minute of one core, and the factor 800 MB.
const MOST_SITES: usize = 10_000;
/// A multiply-add in double-double takes as long as this many flops in a product of double tiles.
const FLOPS_A_TERM: f64 = 30.0;
/// Likewise, generating one entry.
const FLOPS_AN_ENTRY: f64 = 4_000.0;

/// This method.
pub struct InDoubleDouble;

impl Algorithm for InDoubleDouble {
    /// It needs the family's precise entries, and has no map. Only a small matrix gets a gradient, and not by a shift.
    fn accepts(&self, request: &Request, sites: usize) -> bool {
        let is_a_map = !request.predicts_little() && request.targets(1) > 0;
        let is_by_shift = request.gradient.iter().any(|&index| request.model.role(index) == Role::Shift);
        request.model.family().expansions().is_some()
            && sites <= MOST_SITES
            && (request.gradient.is_empty() || sites <= derivatives::MOST_ROWS && !is_by_shift)
            && !is_a_map
    }

    fn is_first_choice(&self, _: &Request, _: usize) -> bool {
        false
    }

    fn check_order(&self) -> CheckOrder {
        CheckOrder::First
    }

    fn predicts(&self) -> Predicts {
        Predicts::ByItself
    }

    fn runs_in_all_double(&self) -> bool {
        true
    }

    fn exceeds_double(&self, sites: usize) -> bool {
        sites <= MOST_SITES
    }

    fn layout(&self, job: &Job) -> Layout {
        Layout { busy_nodes: grid(job.nodes).nodes(), spans: tiling(job).tiles(), takes_shares: false }
    }

    fn cost(&self, job: &Job, workload: &Workload) -> Cost {
        cost(&tiling(job), workload.machine, workload.vectors, workload.new_sites)
    }

    fn with_gradient(&self, job: &Job, workload: &Workload, cost: Cost) -> Cost {
        let (n, parameters) = (job.sites as f64, job.request.gradient.len());
        let flops = (parameters + 1) as f64 * n * n * (FLOPS_A_TERM * n + 2.0 * FLOPS_AN_ENTRY);
        Cost {
            seconds: cost.seconds + flops / workload.machine.flops,
            bytes_per_node: cost.bytes_per_node + derivatives::bytes(job.sites, parameters) as f64,
            ..cost
        }
    }

    fn describe(&self, _: &Job) -> &'static str {
        "the whole matrix is being factored in double-double"
    }

    fn factor(&self, job: &Job, Ingredients { problem, setup, targets, .. }: Ingredients) -> Arc<dyn Factor> {
        Arc::new(Extended::new(problem, setup, tiling(job), targets.map(|it| it.sites.clone())))
    }

    fn fallback(&self, _: f64, _: Option<&Checked>) -> Option<(Method, Budget)> {
        None
    }
}

fn tiling(job: &Job) -> Tiling {
    Tiling::new(job.sites, BLOCK, job.nodes, grid(job.nodes), Arithmetic::Double)
}

/// With this many `vectors` and `new_sites`. The chain of blocks keeps about a third of them busy.
fn cost(tiling: &Tiling, machine: Machine, vectors: usize, new_sites: usize) -> Cost {
    let (n, sides) = (tiling.n as f64, (4 * vectors + new_sites) as f64);
    let flops =
        FLOPS_A_TERM * n * n * (n / 6.0 + sides / 2.0) + FLOPS_AN_ENTRY * n * (1.5 * n + new_sites as f64);
    let workers = (tiling.nodes * machine.threads).min(tiling.tiles().div_ceil(3)) as f64;
    let bytes = rows::bytes(tiling.n, tiling.n + BLOCK) as f64 / 2.0;
    let bytes_moved = bytes * (tiling.nodes - 1) as f64;
    Cost {
        seconds: flops / machine.flops / workers + bytes_moved / tiling.nodes as f64 / machine.network,
        bytes_moved,
        bytes: bytes + 4.0 * rows::bytes(vectors, tiling.n) as f64,
        bytes_per_node: (tiling.tiles().min(64) as u64 * rows::bytes(BLOCK, tiling.n)) as f64,
    }
}
