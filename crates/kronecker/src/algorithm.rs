//! What this method tells the policy: which requests it accepts, and what they cost.

use std::sync::Arc;

use check::{Checked, PROBES, Probes};
use covariance::{Irregularity, MAX_STATIONS, TooManyStations};
use method::{Algorithm, Budget, CheckOrder, Factor, Ingredients, Job, Layout, Predicts, Workload};
use problem::request::{Method, Places, Request};
use problem::{Ordered, Problem};
use tiled::forecast::Cost;

use crate::aims::{Effort, TRACE_PROBES, information_probes};
use crate::cells::MOMENTS;
use crate::program::Program;
use crate::rounds::Run;
use crate::vectors::Batches;
use crate::windows::MOST_GAPS;

/// The variables of a usual window.
const WINDOW: f64 = 750.0;
/// The usual knots of `U`, and of `H`, unless the times are fewer.
const KNOTS: [f64; 2] = [7.0, 12.0];
/// Choosing a window takes as long as solving it for this many.
const TRIALS: f64 = 4.0;
/// What a task has in hand for each row of a whole vector: of a probe, and of one of the data's.
const VECTOR_BYTES: [f64; 2] = [40.0, 80.0];
/// A vector's way through both factors and the far field takes as long as this many flops for each row.
const VECTOR_FLOPS: f64 = 1.5e4;
/// What every node holds for each row.
const ROW_BYTES: f64 = 60.0;
/// A target's flops in its window, and what a node may hold for it.
const TARGET_FLOPS: f64 = 6e8;
const TARGET_BYTES: f64 = 1_000.0;
/// Windows for a budget that is smaller by more than this would be too wide.
const MOST_TIGHTENING: f64 = 300.0;

/// This method.
pub struct ByModes;

/// Whether a request on a panel goes to this method, and not to the filter; or why neither can answer it.
pub fn takes(request: &Request, problem: &Problem) -> Result<bool, String> {
    if problem.panel(&request.model).stations.len() <= MAX_STATIONS {
        return Ok(request.method == Some(Method::Kronecker) && is_able(request, problem));
    }
    obstacle(request, problem).map_or(Ok(true), Err)
}

/// Whether this method can answer a request on a panel.
pub fn is_able(request: &Request, problem: &Problem) -> bool {
    problem.panel(&request.model).stations.len() >= MOMENTS && obstacle(request, problem).is_none()
}

/// Why it cannot, in words for a panel that has too many stations for the filter.
fn obstacle(request: &Request, problem: &Problem) -> Option<String> {
    let (panel, marked) = (problem.panel(&request.model), problem.dataset().marked());
    let (stations, predicts) = (panel.stations.len(), request.targets(1) > 0);
    let is_beyond = predicts
        && (request.draws.count > 0
            || request.regions.is_some()
            || request.places == Places::SitesLeftOut
            || request.marks.effects.is_some());
    if let Some(why) = Irregularity::of(&marked, &panel, request.model.kinds()) {
        return Some(TooManyStations(stations, why).to_string());
    }
    is_beyond.then(|| {
        format!(
            "the data have {stations} stations, and with more than {MAX_STATIONS} there are no draws, no errors of means \
             over regions or periods, no leaving out of whole sites, and no predictions with a column of `effects`; ask \
             for plain predictions or for folds, or give the fit the stations in and around one region at a time"
        )
    })
}

/// How many regions so many `stations` are cut into. Small ones reach far beyond themselves, but share out the work.
pub fn regions(stations: usize) -> usize {
    let count = (stations / 256).min(16).max(stations / 2_048).clamp(1, 256);
    1 << count.ilog2()
}

fn probes(job: &Job) -> Probes {
    if job.widest_miss > 0.0 { Probes::MANY } else { Probes::USUAL }
}

impl Algorithm for ByModes {
    fn takes_panels(&self) -> bool {
        true
    }

    /// That depends on the number of stations, which an attempt counts first.
    fn is_first_choice(&self, _: &Request, _: usize) -> bool {
        false
    }

    /// Its traces are exact, but it sets its own budget and its own probes.
    fn check_order(&self) -> CheckOrder {
        CheckOrder::First
    }

    fn predicts(&self) -> Predicts {
        Predicts::WithEveryQuery
    }

    fn runs_in_all_double(&self) -> bool {
        false
    }

    fn layout(&self, job: &Job) -> Layout {
        let spans = regions(job.panel.stations);
        Layout { busy_nodes: job.nodes.min(spans), spans, takes_shares: false }
    }

    fn cost(&self, job: &Job, workload: &Workload) -> Cost {
        let (size @ Size { cells, gaps, .. }, data) = (Size::of(job), (workload.vectors - PROBES) as f64);
        let (probes, halo) =
            (probes(job).count as f64, (WINDOW * gaps / job.panel.stations as f64).min(MOST_GAPS as f64));
        let has_gaps = gaps.min(1.0);
        let (stations, knots) = (job.panel.stations as f64, KNOTS.map(|it| it.min(job.panel.visits as f64)));
        let [of_complete, of_gaps] = knots.map(|knots| stations * (knots + TRIALS) * 4.0 * WINDOW * WINDOW);
        let of_gaps = has_gaps * (of_gaps + cells * 8.0 * WINDOW * probes) + gaps * 4.0 * halo * halo;
        let vectors = (1.0 + has_gaps) * (probes + 8.0 * data);
        let targets = job.request.targets(job.sites) as f64;
        let of_map = cells.min(3e3 * targets) * 12.0 * WINDOW * WINDOW + targets * TARGET_FLOPS;
        let flops = of_map + of_complete + of_gaps + cells * vectors * VECTOR_FLOPS;
        let (parcels, threads) = (size.parcels(3.0 * vectors), workload.machine.threads as f64);
        let batches = Batches::new(probes as usize, job.panel.stations, job.panel.visits);
        let at_once = |tasks: f64| threads.min((tasks / job.nodes as f64).ceil());
        let of_batches = cells
            * (VECTOR_BYTES[0] * batches.each as f64 * at_once(batches.count() as f64)
                + VECTOR_BYTES[1] * data);
        let of_region = 16.0 * halo * halo + size.parcels(2.0 * probes) / size.regions;
        let scratch = of_batches.max(at_once(size.regions) * of_region);
        Cost {
            seconds: flops / workload.machine.flops / size.workers(job, workload),
            bytes_moved: parcels * (1.0 - 1.0 / job.nodes as f64),
            bytes: workload.denser * (4.0 * (stations * knots[0] * WINDOW + gaps * halo) + parcels),
            bytes_per_node: ROW_BYTES * cells + TARGET_BYTES * targets + workload.denser * scratch,
        }
    }

    fn with_gradient(&self, job: &Job, workload: &Workload, cost: Cost) -> Cost {
        let (size, images) =
            (Size::of(job), information_probes(job.sites) * (2 + job.request.gradient.len()));
        let vectors = (images + TRACE_PROBES) as f64;
        let parcels = size.parcels(2.0 * vectors);
        Cost {
            seconds: cost.seconds
                + size.cells * vectors * VECTOR_FLOPS / workload.machine.flops / size.workers(job, workload),
            bytes_moved: cost.bytes_moved + parcels * (1.0 - 1.0 / job.nodes as f64),
            bytes: cost.bytes + parcels,
            ..cost
        }
    }

    /// A node that works alone frees each round's parcels after their last reader.
    fn spared_alone(&self, job: &Job, _: usize) -> f64 {
        let size = Size::of(job);
        size.parcels(
            size.gaps.min(1.0)
                * if job.request.gradient.is_empty() { 3.0 } else { 5.0 }
                * probes(job).count as f64,
        )
    }

    fn describe(&self, _: &Job) -> &'static str {
        "the panel is being factored again, with wider windows"
    }

    fn factor(
        &self,
        job: &Job,
        Ingredients { problem, setup, budget, targets, .. }: Ingredients,
    ) -> Arc<dyn Factor> {
        let panel = problem.panel(&setup.model);
        let order = Arc::new(Ordered::new(problem.dataset(), panel.rows.clone()));
        let sizes = (regions(panel.stations.len()), Effort::Checked { budget });
        let run = Run::new(setup, problem.source().clone(), panel, sizes);
        let run = Arc::new(if job.request.targets(1) > 0 { run.predicting(targets) } else { run });
        Arc::new(Program { run, order, probes: probes(job), nodes: job.nodes })
    }

    fn most_tightening(&self, _: usize, budget: f64) -> f64 {
        MOST_TIGHTENING * budget
    }

    fn fallback(&self, _: f64, _: Option<&Checked>) -> Option<(Method, Budget)> {
        Some((Method::Kalman, Budget::AllDouble))
    }
}

#[derive(Clone, Copy)]
struct Size {
    /// Of the complete panel.
    cells: f64,
    gaps: f64,
    regions: f64,
    /// The variables that a region reaches, for each of its stations.
    reach: f64,
}

impl Size {
    fn of(job: &Job) -> Self {
        let (stations, regions) = (job.panel.stations as f64, regions(job.panel.stations) as f64);
        let cells = stations * job.panel.visits as f64;
        Self {
            cells,
            gaps: (cells - job.sites as f64).max(0.0),
            regions,
            reach: 1.0 + (60.0 * (regions / stations).sqrt()).min(regions / 4.0),
        }
    }

    /// The bytes of the parcels that have so many `vectors`.
    fn parcels(self, vectors: f64) -> f64 {
        8.0 * self.cells * self.reach * vectors
    }

    fn workers(self, job: &Job, workload: &Workload) -> f64 {
        self.regions.min((job.nodes * workload.machine.threads) as f64)
    }
}
