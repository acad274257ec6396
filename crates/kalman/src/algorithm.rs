//! What the filter tells the policy: which requests it accepts, and what they cost.

use std::sync::Arc;

use check::{Checked, PROBES};
use covariance::Extension;
use covariance::simulate::{DRAWS_AT_ONCE, MOST_SIMULATED};
use graph::WORKSPACE_BYTES;
use method::{Algorithm, Budget, CheckOrder, Factor, Ingredients, Job, Layout, Predicts, Workload};
use problem::request::{Method, Places, Request};
use tiled::forecast::Cost;

use crate::classes::Filtering;
use crate::information::BATCH;
use crate::kriging::WAITING;
use crate::map::WITNESSES;
use crate::precise::Extended;

/// What a row takes beside the numbers that are counted below.
const ROW_BYTES: f64 = 160.0;
/// And a step.
const STEP_BYTES: f64 = 400.0;
/// Work on one row, or on one entry of the state's covariance, that is no product takes as long as this many flops.
const SCALAR_FLOPS: [f64; 2] = [1.5e5, 40.0];
/// A flop in double-double takes as long as this many.
const TWOFOLD_FLOPS: f64 = 15.0;
/// As a last resort, the filter may take this many: some minutes of one core.
const MOST_FLOPS: f64 = 1e13;

/// This method.
pub struct ByFilter;

/// Whether the filter is quick enough to stand in for the method for many stations.
pub fn is_worth_waiting_for(job: &Job) -> bool {
    Size::of(job).pass() <= MOST_FLOPS
}

fn extended(job: &Job) -> Extended {
    [Extended::Nothing, Extended::Product, Extended::ProductAndFilter][job.misses.min(2)]
}

impl Algorithm for ByFilter {
    fn takes_panels(&self) -> bool {
        true
    }

    fn is_first_choice(&self, _: &Request, _: usize) -> bool {
        true
    }

    fn check_order(&self) -> CheckOrder {
        CheckOrder::First
    }

    fn predicts(&self) -> Predicts {
        Predicts::WithEveryQuery
    }

    fn runs_in_all_double(&self) -> bool {
        true
    }

    fn layout(&self, _: &Job) -> Layout {
        Layout { busy_nodes: 1, spans: 1, takes_shares: false }
    }

    /// With any predictions.
    fn cost(&self, job: &Job, workload: &Workload) -> Cost {
        let (size @ Size { rows, stations, state, steps }, request) = (Size::of(job), job.request);
        let (vectors, data) = (workload.vectors as f64, (workload.vectors - PROBES) as f64);
        let filter = rows * (state + stations.min(rows / steps + stations / 4.0));
        let (mut flops, mut numbers) =
            (size.pass() + rows * (20.0 * stations * vectors + SCALAR_FLOPS[0]), 0.0);
        let (targets, draws) = (request.targets(job.sites) as f64, request.draws.count as f64);
        let longest = job.panel.longest as f64;
        match request.places {
            Places::LeftOut => flops += 4.0 * size.pass(),
            Places::SitesLeftOut => {
                flops +=
                    4.0 * size.pass() + rows * (2.0 * rows * (state + stations) + 4.0 * longest * longest);
                numbers = filter + 5.0 * longest * longest + 3.0 * state * longest;
            }
            _ if targets > 0.0 => {
                let visits = targets.min(steps);
                flops += 12.0 * size.pass() + 2.0 * targets * (2.0 * stations * stations + 3e4 + 4e3 * draws);
                let waiting =
                    (visits.max(targets / stations) * 2.0 * state * state).min(2.0 * state * targets);
                let simulated =
                    (targets * targets * draws.min(DRAWS_AT_ONCE as f64)).min(MOST_SIMULATED as f64) / 2.0;
                numbers = waiting.min(WAITING as f64 + rows * state)
                    + (targets * state).min(WAITING as f64)
                    + (targets * state * (data + draws)).min(WAITING as f64)
                    + rows * WITNESSES as f64
                    + simulated
                    + draws.min(1.0) * WORKSPACE_BYTES as f64 / 8.0;
            }
            _ => {}
        }
        if extended(job) != Extended::Nothing {
            let of_filter = if extended(job) == Extended::Product { 0.0 } else { size.pass() };
            flops += TWOFOLD_FLOPS * (4.0 * rows * state * vectors + of_filter);
            numbers += 4.0 * stations * state;
            // Draws have the filter in double checked beside it.
            if extended(job) == Extended::ProductAndFilter && draws > 0.0 {
                flops += size.pass() + TWOFOLD_FLOPS * 4.0 * rows * state * vectors;
                numbers += filter + rows * data;
            }
        }
        numbers += targets * (6.0 + 2.0 * draws)
            + filter
            + rows * (4.0 * vectors + 3.0 * data)
            + 8.0 * state * state;
        Cost {
            seconds: flops / workload.machine.flops,
            bytes_moved: 0.0,
            bytes: 0.0,
            bytes_per_node: workload.denser * (8.0 * numbers + ROW_BYTES * rows + STEP_BYTES * steps),
        }
    }

    /// Its vectors take the place of the check's.
    fn with_gradient(&self, job: &Job, workload: &Workload, cost: Cost) -> Cost {
        let (size, parameters) = (Size::of(job), job.request.gradient.len() as f64);
        let images = BATCH as f64 * parameters;
        let flops = 2.0 * size.pass() + size.rows * 12.0 * size.stations * images;
        let numbers = size.rows * images + parameters * (size.stations.powi(2) + size.rows);
        Cost {
            seconds: cost.seconds + flops / workload.machine.flops,
            bytes_per_node: cost.bytes_per_node + 8.0 * numbers,
            ..cost
        }
    }

    fn describe(&self, _: &Job) -> &'static str {
        "the panel is being filtered, one time after another"
    }

    fn factor(&self, job: &Job, Ingredients { problem, setup, targets, .. }: Ingredients) -> Arc<dyn Factor> {
        Arc::new(Filtering::new(
            (job.request, job.nodes, extended(job)),
            self.has_more_digits(job),
            problem,
            setup,
            targets,
        ))
    }

    /// The pass backwards is in double, so it needs a panel that the filter in double can factor.
    fn has_more_digits(&self, job @ Job { request, .. }: &Job) -> bool {
        let is_plain = request.gradient.is_empty() && !request.places.are_left_out();
        match extended(job) {
            Extended::Nothing => request.model.family().expansions().is_some(),
            Extended::Product => is_plain && TWOFOLD_FLOPS * Size::of(job).pass() <= MOST_FLOPS,
            Extended::ProductAndFilter => false,
        }
    }

    fn fallback(&self, _: f64, _: Option<&Checked>) -> Option<(Method, Budget)> {
        None
    }
}

#[derive(Clone, Copy)]
struct Size {
    rows: f64,
    stations: f64,
    state: f64,
    steps: f64,
}

impl Size {
    fn of(job: &Job) -> Self {
        let model = &job.request.model;
        let blocks =
            1 + usize::from(model.effect_variance().is_some()) + usize::from(model.has(Extension::Network));
        let (rows, stations) = (job.sites as f64, job.panel.stations as f64);
        Self { rows, stations, state: blocks as f64 * stations, steps: job.panel.visits as f64 }
    }

    /// The flops of the filter.
    fn pass(self) -> f64 {
        2.0 * self.rows * self.state * (self.state + self.stations)
            + SCALAR_FLOPS[1] * self.steps * self.state.powi(2)
    }
}
