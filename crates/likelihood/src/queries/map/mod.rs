//! Predictions at any number of targets from one checked factor, by either method. See `journal/maps.md`.
//!
//! A *target* is a new site, or a site of the data that is left out. A group of targets is regressed on a few hundred
//! local means and slopes of the data. That gives variances that are never too small. The factor's solution `x` corrects the means, and
//! its probes measure by how much the variances are too large.
//!
//! | class       | a step for each            | reads                           | holds                               |
//! |-------------|----------------------------|---------------------------------|-------------------------------------|
//! | `Solutions` | tile of `X` or `Sigma X`   | the check's sums, and that tile | both on all sites, for one node     |
//! | `MapBatch`  |                            | its node's `Solutions`          | a row of numbers for each target    |
//! | `Map`       | batch                      | that batch                      | all rows, for the graph's last tile |
//!
//! Within a batch, `group` refines a `cover` of the `stations` by boxes. That gives `predictors`, with `quadrature` for
//! their covariances, and a `regression` on them, whose `uses` say what to refine next.

mod batch;
mod collected;
mod cover;
mod draws;
mod group;
mod loose;
mod predictors;
mod quadrature;
mod regression;
mod solutions;
mod stations;
mod uses;

use std::sync::Arc;

use geometry::{Dataset, Half, Sites, halving_order};
use ptg::Home;
use tile::STRIP;

use self::loose::Loose;
use super::prediction::{Prediction, Targets};
use crate::check::{Checked, Setting};
use crate::graph::class::doubles;
use crate::graph::{LikelihoodGraph, Stage, Summary};
use crate::operator::Solution;
use crate::problem::{Cached, Ordered, Problem};
use crate::request::Draws;
use crate::setup::Setup;
use crate::tiled::Machine;
use crate::tiled::forecast::Cost;

/// A target's row has its mean, its variance, and the bounds on their errors. Any draws follow, and then how
/// [unsettled](covariance::simulate::joint_draws) their simulation was.
const ESTIMATES: usize = 4;
/// The row of a site that is left out, if the other sites do not determine the coefficients of the mean.
const UNDETERMINED: [f64; ESTIMATES] = [0.0, f64::INFINITY, 0.0, 0.0];
/// There are about this many batches, if each then has between the fewest and the most targets.
const BATCHES: usize = 128;
const FEWEST_IN_BATCH: usize = 256;
const MOST_IN_BATCH: usize = 4_096;
/// A target takes about as long as this many flops.
const FLOPS_A_TARGET: f64 = 6e6;

/// What a site takes while it is simulated, beside its draws.
const SIMULATED_BYTES: usize = 200;

/// Sites in halving order.
struct Boxes {
    /// The original index of each site.
    rows: Vec<u32>,
    sites: Arc<Sites>,
}

impl Cached for Boxes {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.sites.heap_bytes()
    }
}

impl Boxes {
    fn of_data(problem: &Problem) -> Arc<Self> {
        problem.cached(|_| true, || Self::new(Dataset::sites(problem.dataset())))
    }

    fn new(sites: &Sites) -> Self {
        let rows = halving_order(sites);
        Self { sites: Arc::new(sites.select(&rows)), rows }
    }

    fn whole(&self) -> Half {
        Half::whole(self.rows.len())
    }
}

/// What the task classes share.
pub(crate) struct Mapping {
    setup: Arc<Setup>,
    setting: Setting,
    nodes: usize,
    draws: Draws,
    data: Arc<Boxes>,
    targets: Arc<Boxes>,
    /// Unless the targets are the data's own sites.
    new: Option<Arc<Targets>>,
    /// The data's values, if they are the targets.
    values: Vec<f64>,
    /// The most by which a covariance of any two sites is off, new or old.
    entry_error: f64,
}

impl Mapping {
    /// Without `new` sites, each site of the data is left out in turn.
    pub fn new(
        problem: &Problem,
        setup: Arc<Setup>,
        setting: Setting,
        nodes: usize,
        new: Option<Arc<Targets>>,
        draws: Draws,
    ) -> Self {
        let data = Boxes::of_data(problem);
        let targets = new.as_ref().map_or_else(|| data.clone(), |new| Arc::new(Boxes::new(&new.sites)));
        let entry_error = setting.entry_error.max(setup.covariance.entry_error(&targets.sites));
        let values = if new.is_none() { problem.dataset().values().to_vec() } else { Vec::new() };
        Self { setup, setting, nodes, draws, data, targets, new, values, entry_error }
    }

    /// For a factor that takes the sites in this `order`, and has these `parts` of its solutions.
    pub fn add_to(self: &Arc<Self>, graph: &mut LikelihoodGraph, order: &Ordered, parts: Vec<Solution>) {
        let mut of_row = vec![0; self.data.rows.len()];
        self.data.rows.iter().zip(0..).for_each(|(&row, place)| of_row[row as usize] = place);
        let places = order.rows.iter().map(|&row| of_row[row as usize]).collect();
        graph.add(solutions::Solutions { mapping: self.clone(), parts, places });
        graph.add(batch::Batches::new(self.clone()));
        graph.add(collected::Collected(self.clone()));
        graph.expect([(Stage::Map, self.targets.rows.len() as f64 / self.data.rows.len() as f64)]);
    }

    /// From the numbers of the `Map` tile. Nothing unless they are all numbers.
    pub fn prediction(&self, rows: &[f64]) -> Option<Prediction> {
        let (mut all, mut loose) =
            (Prediction::default(), Loose::new(self.sill() * self.setup.unit().powi(2)));
        for (index, row) in rows.chunks(self.columns()).take(self.targets.rows.len()).enumerate() {
            let (&[mean, variance, mean_error, variance_error], draws) = row.split_first_chunk()?;
            if !(mean + mean_error + variance_error).is_finite() || variance.is_nan() {
                return None;
            }
            let mean = if self.new.is_some() { mean } else { self.values[index] + mean };
            all.push(mean, variance, [mean_error + f64::EPSILON * mean.abs(), variance_error]);
            all.draws.extend(&draws[..self.draws.count]);
            loose.add(variance, variance_error);
        }
        if self.draws.count > 0 {
            let (rows, sill) =
                (&rows[..all.mean.len() * self.columns()], self.sill() * self.setup.unit().powi(2));
            all.warnings.extend(draws::warnings(rows, self.draws.count, sill));
        }
        all.warnings.extend(loose.warning(self.new.is_some()));
        Some(all)
    }

    /// The check, if its total says that it has passed. Otherwise there is nothing to predict from.
    fn checked(&self, total: &Summary) -> Option<Checked> {
        Some(Checked::new(total.sums()?, &self.setting)).filter(Checked::passes)
    }

    fn new_sites(&self) -> Option<&Sites> {
        self.new.as_ref().map(|_| &*self.targets.sites)
    }

    /// See [`Targets::trend`].
    fn trend(&self, target: usize) -> Option<Vec<f64>> {
        Some(self.new.as_ref()?.trend(&self.setup, self.targets.rows[target] as usize))
    }

    fn sill(&self) -> f64 {
        self.setup.covariance.at_squared_distance(0.0)
    }

    /// The numbers in a site's row of `X`.
    fn width(&self) -> usize {
        self.setup.vectors().next_multiple_of(8)
    }

    /// The doubles that the [joint draws](covariance::simulate::joint_draws) take. The first says how unsettled they are.
    /// The others hold two singles each: a row for each site, each target and each term of the mean.
    fn simulated(&self) -> usize {
        let rows = self.setting.sites + self.targets.rows.len() + self.setup.data_vectors() - 1;
        1 + (rows * self.draws.count).div_ceil(2)
    }

    /// A checksum of the data's vectors in a `Solutions` tile, from which the means are made. It leaves out the probes,
    /// which are most of the tile and enter only the bounds.
    fn checksum(&self, solutions: &[f64]) -> u64 {
        let rows = solutions.chunks(self.width()).take(2 * self.setting.sites);
        let entries = rows.flat_map(|row| &row[..self.setup.data_vectors()]);
        entries.fold(0, |sum, entry| sum.rotate_left(1) ^ entry.to_bits())
    }

    /// The numbers in a target's row.
    fn columns(&self) -> usize {
        ESTIMATES + self.draws.count + usize::from(self.draws.count > 0)
    }

    fn batches(&self) -> usize {
        let count = self.targets.rows.len();
        count.div_ceil(2 * (count / BATCHES).clamp(FEWEST_IN_BATCH, MOST_IN_BATCH / 2)).next_power_of_two()
    }

    fn batch(&self, index: usize) -> Half {
        self.targets.whole().part(self.batches().ilog2(), index)
    }

    /// The most that a batch's tile takes.
    pub fn batch_bytes(&self) -> u64 {
        let numbers = self.columns() * self.targets.rows.len().div_ceil(self.batches());
        doubles(STRIP, numbers.div_ceil(STRIP))
    }

    fn working_nodes(&self) -> usize {
        self.nodes.min(self.batches())
    }

    /// One strand for all, so that a node's batches stay with its `Solutions` if it is lost.
    fn home_on(node: usize) -> Home {
        Home { node, strand: node }
    }
}

/// Adds to the `cost` of a factor what predicting at this many `targets` takes.
pub(crate) fn with_map(
    cost: Cost,
    [sites, targets, vectors, draws, fields]: [usize; 5],
    nodes: usize,
    machine: Machine,
) -> Cost {
    let (copy, rows) = ((16 * sites * (vectors + 8)) as f64, (8 * (ESTIMATES + draws) * targets) as f64);
    // Each node simulates all the sites, and holds each of the model's fields in single.
    let simulated =
        if draws > 0 { ((sites + targets) * (4 * fields * draws + SIMULATED_BYTES)) as f64 } else { 0.0 };
    Cost {
        seconds: cost.seconds
            + FLOPS_A_TARGET * targets as f64 / (machine.flops * (nodes * machine.threads) as f64),
        bytes_moved: cost.bytes_moved + copy * (nodes - 1) as f64,
        bytes: cost.bytes + rows,
        bytes_per_node: cost.bytes_per_node + copy + 2.0 * rows + simulated,
    }
}
