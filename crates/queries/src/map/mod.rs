//! Predictions at any number of targets from one checked factor, by either method. See `journal/decisions/maps.md`.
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
//! On a stored problem a node collects only the `parcels` round its targets. It does so for a round of batches at a time, which `nearness` bounds.
//! `MapReads` lists those, and each parcel has a
//! `Digest` for the nodes that are far from it. So has each group of parcels, whose moments are the sum of their `Summand`s.
//!
//! Within a batch, `group` refines a `cover` of the `stations` by boxes. That gives `predictors`, with `quadrature` for
//! their covariances, and a `regression` on them, whose `uses` say what to refine next. For `draws`,
//! the `ties` between close targets then join the groups. Leaving out `whole_sites` ends with a `refit` of the mean for each,
//! which is held against its `cancellation`.

mod batch;
mod cancellation;
mod collected;
mod cover;
mod digest;
mod draws;
mod group;
mod lone;
mod nearness;
mod parcels;
mod predictors;
mod quadrature;
mod refit;
mod regression;
mod solutions;
mod stations;
mod summand;
mod surroundings;
mod ties;
mod uses;
mod whole_sites;

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use check::{Checked, Estimate, Setting, Sums};
use covariance::simulate::Sequence;
use farfield::{Accuracy, Forest, Frame};
use geometry::{Dataset, Half, Paged, Sites, halving_order};
use graph::class::doubles;
use graph::{LikelihoodGraph, Stage, Summary};
use itertools::Itertools;
use operator::Solution;
use problem::Targets;
use problem::request::{Draws, Places, Request};
use problem::setup::Setup;
use problem::stations::Merged;
use problem::{Cached, Ordered, Problem};
use ptg::{Graph, Home};
use tile::{Intact, STRIP, Sealed, checksum_of};
use tiled::Machine;
use tiled::forecast::Cost;

use self::draws::Drawn;
use self::parcels::Parcels;
use self::stations::Stations;
use self::whole_sites::{Kriged, WholeSites};
use super::prediction::Prediction;
use crate::loose::Loose;

/// A target's row has its mean, its variance, and the bounds on their errors. What is [`Drawn`] follows.
const ESTIMATES: usize = 4;
/// The row of a site that is left out, if the other sites do not determine the coefficients of the mean.
const UNDETERMINED: [f64; ESTIMATES] = [0.0, f64::INFINITY, 0.0, 0.0];
/// There are about this many batches, if each then has between the fewest and the most targets.
const BATCHES: usize = 128;
const FEWEST_IN_BATCH: usize = 256;
const MOST_IN_BATCH: usize = 4_096;
/// Judging a result takes a product for each pair of the mean's terms and the effects' levels. So many take about a second,
/// and there are more batches if one would have over twice that.
const MOST_JUDGED: usize = 1 << 27;
/// A target takes about as long as this many flops.
const FLOPS_A_TARGET: f64 = 1.2e7;

/// The treecode aims to move a mean by at most this share of a standard error, for each box.
const INTERPOLATED: f64 = 1e-5;
/// Every node takes the digests of at most this many parcels or groups, wherever its targets are.
const MOST_TOPS: usize = 256;
/// Beside its share, a node of a stored problem collects about this many rows round its targets,
const SURROUNDING_ROWS: f64 = 130_000.0;
/// and digests with this many for each site,
const DIGEST_ROWS: f64 = 0.14;
/// but with no more than this many in all, since distant parcels are taken in groups.
const MOST_DIGEST_ROWS: f64 = 300_000.0;

/// What a site takes while it is simulated, beside its draws.
const SIMULATED_BYTES: usize = 200;
/// How large the simulation's blocks get is not known beforehand. An attempt that asks for more memory adds this on each node,
/// for each time the usual memory that it adds, and up to what the largest block takes.
const FOR_BLOCKS: (f64, f64) = ((80 << 20) as f64, (400 << 20) as f64);

/// Sites in halving order. Those of a stored problem are so within each parcel.
struct Boxes {
    /// The original index of each site.
    rows: Paged<u32>,
    sites: Arc<Sites>,
}

impl Cached for Boxes {
    fn heap_bytes(&self) -> usize {
        self.rows.heap_bytes() + self.sites.heap_bytes()
    }
}

impl Intact for Boxes {
    fn is_intact(&self) -> bool {
        self.rows.is_intact() && self.sites.is_intact()
    }
}

impl Boxes {
    fn of_data(problem: &Problem) -> Arc<Self> {
        problem.cached(|_| true, || Self::new(Dataset::sites(problem.dataset())))
    }

    fn new(sites: &Sites) -> Self {
        let rows = halving_order(sites);
        Self { sites: Arc::new(sites.select(&rows)), rows: rows.into() }
    }

    fn whole(&self) -> Half {
        Half::whole(self.rows.len())
    }
}

/// What all batches read of the check: the fitted mean, and what their bounds are made from.
type Judgement = Arc<Sealed<Checked>>;
/// A total of the sums, and its check if that suffices.
type Judged = (Arc<Sealed<Sums>>, Option<Judgement>);

/// On what a node collects of a stored problem.
pub struct Limits {
    /// A test may name how many parcels or groups stay ungrouped. They are then taken as if there were far more.
    pub most_tops: Option<usize>,
    /// Whether a batch regresses on no more whole parcels where noise dominates than elsewhere.
    pub is_frugal: bool,
}

/// What the task classes share.
pub struct Mapping {
    setup: Arc<Setup>,
    setting: Arc<Sealed<Setting>>,
    nodes: usize,
    draws: Sealed<Draws>,
    data: Arc<Boxes>,
    targets: Arc<Boxes>,
    /// Unless the targets are the data's own sites.
    new: Option<Arc<Targets>>,
    /// If those are left out together with all others at their site.
    whole_sites: Option<Sealed<WholeSites>>,
    /// The numbers in a target's row.
    columns: Sealed<usize>,
    /// See [`Prediction::sites_repeat`].
    sites_repeat: bool,
    /// The data's values, if they are the targets: in the order of the file, or of a stored problem.
    values: Paged<f64>,
    /// Only if the targets are the rows of a stored problem.
    in_file: Option<problem::InFile>,
    /// The sites and the frame of each parcel. There are none unless the problem is stored.
    frames: Paged<(Range<usize>, Frame)>,
    /// Parcels are gathered into groups until there are no more than this.
    most_tops: usize,
    /// See [`Limits::is_frugal`].
    is_frugal: bool,
    /// The [index](Half::index) of each batch among the boxes of the targets, unless the batches are the parcels.
    batches: Sealed<Vec<usize>>,
    /// The most by which a covariance of any two sites is off, new or old.
    entry_error: Sealed<f64>,
    /// The most results that a batch has.
    most_in_batch: usize,
    /// That of the targets, if there are draws.
    sequence: OnceLock<Sealed<Sequence>>,
    /// The rows that are predicted apart, once the `Map` tile is made.
    lone: OnceLock<Sealed<Vec<lone::Lone>>>,
    /// The last total that was [judged](Self::checked), and what it came to.
    judged: Mutex<Option<Judged>>,
}

impl Intact for Mapping {
    fn is_intact(&self) -> bool {
        let judged = self.judged.lock().unwrap_or_else(PoisonError::into_inner).clone();
        self.setting.is_intact()
            && judged.is_none_or(|(_, checked)| checked.is_intact())
            && self.draws.is_intact()
            && self.entry_error.is_intact()
            && self.sequence.is_intact()
            && self.lone.is_intact()
            && self.data.is_intact()
            && self.targets.is_intact()
            && self.new.is_intact()
            && self.whole_sites.is_intact()
            && self.columns.is_intact()
            && self.values.is_intact()
            && self.in_file.is_intact()
            && self.frames.is_intact()
            && self.batches.is_intact()
    }
}

impl Mapping {
    /// Without `new` sites, each of the `rows` from which the `problem` was placed is left out in turn.
    pub fn new(
        [rows, problem]: [&Problem; 2],
        setup: Arc<Setup>,
        setting: Arc<Sealed<Setting>>,
        nodes: usize,
        new: Option<Arc<Targets>>,
        request: &Request,
        Limits { most_tops, is_frugal }: Limits,
    ) -> Self {
        let (data, values, frames) = match problem.stored() {
            Some(stored) => {
                let (rows, sites) =
                    (Ordered::of_stored(&stored.form).rows, Arc::new(problem.dataset().sites().clone()));
                (Arc::new(Boxes { rows, sites }), stored.values.clone(), stored.frames.clone())
            }
            None => {
                let values = if new.is_none() { rows.dataset().values() } else { &[] };
                (Boxes::of_data(problem), values.to_vec().into(), Paged::default())
            }
        };
        let whole_sites = (request.places == Places::SitesLeftOut)
            .then(|| Sealed::from(WholeSites::new(problem.dataset(), &data)));
        let targets = match (&new, &whole_sites) {
            (Some(new), _) => Arc::new(Boxes::new(&new.sites)),
            (None, Some(whole_sites)) => whole_sites.targets(&data),
            (None, None) => data.clone(),
        };
        let sites = (request.places == Places::LeftOut).then(|| match rows.stored() {
            Some(stored) => (stored.form.distinct.max(2), stored.form.rows()),
            None => (rows.dataset().sites().estimate_distinct(), values.len()),
        });
        let sites_repeat =
            sites.is_some_and(|(sites, rows)| sites > 1 && problem::stations::Stations::are_few(sites, rows));
        let stored = problem.stored().filter(|_| new.is_none());
        let in_file =
            stored.map(|it| problem::InFile::new(&it.form, it.frames[0].0.len().next_power_of_two()));
        let columns = numbers_a_target(request, setup.design.regressors()).into();
        let entry_error = setting.entry_error.max(setup.covariance.entry_error(&targets.sites));
        let mapping = Self {
            setup,
            setting,
            nodes,
            draws: request.draws.into(),
            columns,
            sites_repeat,
            whole_sites,
            data,
            targets,
            new,
            values,
            in_file,
            frames,
            most_tops: most_tops.unwrap_or(MOST_TOPS),
            is_frugal,
            batches: Vec::new().into(),
            entry_error: entry_error.into(),
            most_in_batch: 0,
            sequence: OnceLock::new(),
            lone: OnceLock::new(),
            judged: Mutex::default(),
        };
        let mapping = Self { batches: mapping.cut_into_batches().into(), ..mapping };
        let count = |part: Half| {
            let of_stations = |_| {
                mapping
                    .in_file
                    .as_ref()
                    .map_or_else(|| mapping.results_of(part).count(), |it| it.of_run(part.range()).len())
            };
            mapping.left_out_stations().map_or(part.count(), of_stations)
        };
        let counts = (0..mapping.batches()).map(|index| count(mapping.batch(index)));
        Self { most_in_batch: counts.max().unwrap_or(0), ..mapping }
    }

    /// For a factor that takes the sites in this `order`, and has these `parts` of its solutions.
    pub fn add_to(self: &Arc<Self>, graph: &mut LikelihoodGraph, order: &Ordered, parts: Vec<Solution>) {
        graph.add(collected::Collected(self.clone()));
        graph.expect([(Stage::Map, self.targets.rows.len() as f64 / self.data.rows.len() as f64)]);
        if self.has_parcels() {
            return self.add_by_parcels(graph, parts);
        }
        let mut of_row = vec![0; self.data.rows.len()];
        self.data.rows.iter().zip(0..).for_each(|(&row, place)| of_row[row as usize] = place);
        let places = Vec::from_iter(order.rows.iter().map(|&row| of_row[row as usize])).into();
        graph.add(solutions::Solutions { mapping: self.clone(), parts, places });
        graph.add(batch::Batches::on_all_sites(self.clone()));
    }

    /// Sites that are left out stay with their parcel. New sites are dealt in runs, which have much the same surroundings.
    fn add_by_parcels(self: &Arc<Self>, graph: &mut LikelihoodGraph, parts: Vec<Solution>) {
        let by_span = parts.into_iter().chunk_by(|part| part.sites.start);
        let parts =
            by_span.into_iter().map(|(_, parts)| parts.collect_vec()).take(self.frames.len()).collect_vec();
        let of_solution = |parts: &Vec<Solution>| graph.home(parts[parts.len() - 1].tile);
        let owners = parts.iter().map(of_solution).collect_vec();
        let node_of = |batch: usize| match self.new {
            // Both a batch and a target take time, and batches that were cut have fewer targets.
            Some(_) => {
                let (Range { start, end }, all) = (self.batch(batch).range(), self.targets.rows.len());
                let before = (2 * batch + 1) * all + (start + end) * self.batches();
                before * self.working_nodes() / (4 * all * self.batches())
            }
            None => owners[batch].node,
        };
        let homes = (0..self.batches()).map(node_of).collect_vec();
        let forest = Arc::new(Sealed::from(self.forest()));
        let parcels = Arc::new(Parcels {
            mapping: self.clone(),
            treecode: Parcels::new_treecode(self, &forest),
            rounds: nearness::rounds(self, &forest, &homes),
            forest,
            parts,
            homes,
            owners,
        });
        graph.add(summand::Summands(parcels.clone()));
        graph.add(digest::Digests(parcels.clone()));
        graph.add(surroundings::MapReads(parcels.clone()));
        graph.add(surroundings::Surroundings::new(parcels.clone()));
        graph.add(batch::Batches::by_parcels(parcels));
    }

    fn forest(&self) -> Forest {
        Forest::new(&self.frames, self.most_tops)
    }

    fn has_parcels(&self) -> bool {
        !self.frames.is_empty()
    }

    /// What the treecode aims at. It does not depend on the probes.
    fn accuracy(&self, checked: &Checked) -> Accuracy {
        // If the model fits, this is about the diagonal of the inverse.
        let precision = checked.residual.solution.powi(2) / checked.residual.quadratic.hi;
        let tolerance = INTERPOLATED / (precision.max(1.0) * (self.setting.sites as f64).sqrt());
        Accuracy { tolerance: tolerance.max(1e-13), entry_error: *self.entry_error }
    }

    /// The 1-norm of each column of some rows of `X`.
    fn norms(&self, x: &[f64]) -> Vec<f64> {
        let mut norms = vec![0.0; self.width()];
        x.chunks(self.width()).for_each(|row| norms.iter_mut().zip(row).for_each(|(sum, x)| *sum += x.abs()));
        norms
    }

    /// Those at some of the data's sites.
    fn stations(&self, sites: Arc<Sites>) -> Stations {
        let noise = |site| self.setup.covariance.precise_noise(&sites, site).hi;
        let noise = Vec::from_iter((0..sites.len()).map(noise));
        // A site that is left out must be a predictor by itself.
        Stations::new(sites, &noise, self.setup.diagonal, self.new.is_some())
    }

    /// These `kinds` of record, and those that a map adds to a stored form.
    pub fn kinds(kinds: geometry::stored::Kinds) -> geometry::stored::Kinds {
        kinds.survey::<lone::AllPassed>()
    }

    /// From the numbers of the `Map` tile. Nothing unless they are all numbers.
    pub fn prediction(&self, rows: &[f64], checked: &Checked) -> Option<Prediction> {
        if let Some(sites) = &self.whole_sites {
            // No probe would see a fault in this either, so it is worked out until two answers agree.
            let answers = std::iter::repeat_with(|| refit::prediction(self, sites, rows, checked));
            return answers.take(4).tuple_windows().find(|(a, b)| checksum_of(a) == checksum_of(b))?.0;
        }
        // The node with the verdict holds only a part of a stored problem's design.
        let has_design = self.new.is_none() && !self.has_parcels();
        let lone = self.lone.get()?;
        let (mut all, mut loose) =
            (Prediction::default(), Loose::new(self.sill() * self.setup.unit().powi(2)));
        // Copies of a new site may fall into two groups, whose regressions differ. Their draws must still have the same bits.
        let firsts = self.new.as_ref().filter(|_| self.draws.count > 0).map(|new| new.first_copies());
        for index in 0..self.results() {
            let source = firsts.as_ref().map_or(index, |firsts| firsts[index]);
            let row = rows.chunks(self.columns()).nth(source)?;
            let lone = lone.iter().find(|it| it.row == index);
            let estimate = lone.and_then(|it| it.estimate(checked.residual.quadratic.hi));
            let of_lone =
                estimate.zip(lone).map(|(it, lone)| crate::scale::times(self.row_of(Some(it)), lone.scale));
            // A row that is all but undetermined is given up too, so that a hold-out predicts it.
            let is_given_up =
                has_design && self.whole_sites.is_none() && lone::is_huge_and_loose(self, row[1], row[3]);
            let own = if is_given_up { UNDETERMINED } else { *row.first_chunk()? };
            let [mean, variance, mean_error, variance_error] = of_lone.unwrap_or(own);
            if !(mean + mean_error + variance_error).is_finite() || variance.is_nan() {
                return None;
            }
            // A parcel's batch has added the values itself.
            let given =
                estimate.and(lone).map(|it| it.value).or_else(|| has_design.then(|| self.values[index]));
            let [value, rounding] = given.map_or([-0.0; 2], |given| self.gaussian(given));
            let (mean, mean_error) = (value + mean, mean_error + rounding);
            all.push(mean, variance, [mean_error + f64::EPSILON * mean.abs(), variance_error]);
            loose.add(variance, variance_error);
        }
        if let Some(firsts) = firsts {
            (all.draws, all.warnings) = draws::assemble(self, rows, &firsts);
        }
        all.warnings.extend(loose.warning(self.new.is_some()));
        Some(Prediction { sites_repeat: self.sites_repeat, ..all })
    }

    /// The value of a site that is left out, on the scale where the model is Gaussian; and a bound on its rounding.
    fn value(&self, site: usize) -> [f64; 2] {
        self.gaussian(self.values[site])
    }

    /// The same for a value as it was `given`.
    fn gaussian(&self, given: f64) -> [f64; 2] {
        let model = self.setup.covariance.model();
        let value = model.to_gaussian(given);
        [value, model.transformation().map_or(0.0, |_| f64::EPSILON * (1.0 + value.abs()))]
    }

    /// In the data's units.
    fn row_of(&self, estimate: Option<Estimate>) -> [f64; ESTIMATES] {
        let unit = self.setup.unit();
        estimate.map_or(UNDETERMINED, |Estimate { mean, variance, mean_error, variance_error }| {
            [mean * unit, variance * unit * unit, mean_error * unit, variance_error * unit * unit]
        })
    }

    /// The check, if its total says that it suffices. Otherwise there is nothing to predict from.
    ///
    /// Every batch asks while it is planned, and with many covariates the judgement takes long, so it is kept.
    fn checked(&self, total: &Summary) -> Option<Judgement> {
        let (sums, mut judged) = (total.sums()?, self.judged.lock().unwrap_or_else(PoisonError::into_inner));
        judged.take_if(|(judged, _)| !Arc::ptr_eq(judged, sums));
        let judge = || {
            let checked = Arc::new(Sealed::from(Checked::new(sums, &self.setting)));
            (sums.clone(), Some(checked).filter(|it| it.suffices(&self.setting)))
        };
        judged.get_or_insert_with(judge).1.clone()
    }

    fn sequence(&self) -> &Sequence {
        self.sequence.get_or_init(|| Sequence::new(&self.targets.sites).into())
    }

    /// The targets, unless each is a predictor too.
    fn new_sites(&self) -> Option<&Sites> {
        (self.new.is_some() || self.series().is_some()).then_some(&self.targets.sites)
    }

    /// How many of the data's vectors a prediction is made from: the values, and those that they are regressed on.
    fn fitted_vectors(&self) -> usize {
        1 + self.setup.design.regressors()
    }

    /// If whole sites are left out, and each needs regressions of its own.
    fn series(&self) -> Option<&WholeSites> {
        self.whole_sites.as_deref().filter(|sites| sites.are_series)
    }

    /// If the targets are stations, each of whose rows is left out in turn.
    fn left_out_stations(&self) -> Option<&Merged> {
        self.setup.merged.as_ref().filter(|_| self.new.is_none() && self.whole_sites.is_none())
    }

    /// How many results there are: one for each new site, for each station if whole sites are left out, or else for each row.
    fn results(&self) -> usize {
        if self.new.is_some() || self.whole_sites.is_some() {
            self.targets.rows.len()
        } else {
            self.in_file.as_ref().map_or(self.values.len(), problem::InFile::count)
        }
    }

    /// The places of some targets' results among all.
    fn results_of(&self, part: Half) -> impl Iterator<Item = u32> {
        match &self.in_file {
            Some(in_file) => itertools::Either::Left(in_file.of_run(part.range())),
            None => itertools::Either::Right(self.rows_of(part)),
        }
    }

    /// The same, as a stored problem numbers its rows.
    fn rows_of<'a>(&'a self, part: Half) -> impl Iterator<Item = u32> {
        let of_target = |row: &'a u32| match self.left_out_stations() {
            Some(merged) => merged.stations.rows(*row as usize),
            None => std::slice::from_ref(row),
        };
        part.range().map(|target| &self.targets.rows[target]).flat_map(of_target).copied()
    }

    /// See [`Targets::trend`].
    fn trend(&self, target: usize) -> Option<Vec<f64>> {
        Some(self.new.as_ref()?.trend(&self.setup, self.targets.rows[target] as usize))
    }

    /// See [`Targets::sill`].
    fn sill_at(&self, target: usize) -> f64 {
        self.new.as_ref().map_or(self.sill(), |new| new.sill(&self.setup, self.targets.rows[target] as usize))
    }

    fn sill(&self) -> f64 {
        self.setup.covariance.at_squared_distance(0.0)
    }

    /// The numbers in a site's row of `X`.
    fn width(&self) -> usize {
        self.setup.vectors().next_multiple_of(8)
    }

    /// The doubles that the [joint draws](covariance::simulate::joint_draws) take. They hold
    /// two singles each: a row for each site and each target.
    fn simulated(&self) -> usize {
        let rows = self.setting.sites + self.targets.rows.len();
        (rows * self.draws.count).div_ceil(2)
    }

    /// The numbers in a target's row.
    fn columns(&self) -> usize {
        *self.columns
    }

    fn cut_into_batches(&self) -> Vec<usize> {
        if self.new.is_none() && self.has_parcels() {
            return Vec::new();
        }
        let count = self.targets.rows.len();
        let usual = count.div_ceil(2 * (count / BATCHES).clamp(FEWEST_IN_BATCH, MOST_IN_BATCH / 2));
        let results = self.left_out_stations().map_or(count, |_| self.setup.design.vectors()[0].len());
        let for_judging = (results * self.setup.data_vectors().pow(2) / MOST_JUDGED).clamp(1, count);
        let usual = usual.max(1 << for_judging.ilog2());
        let even = usual.next_power_of_two().max(1 << self.frames.len().clamp(1, count).ilog2());
        if !self.has_parcels() {
            return (even..2 * even).collect();
        }
        let (forest, all) = (self.forest(), self.targets.whole());
        let batches = (0..even).flat_map(|nth| nearness::cut(self, &forest, all.part(even.ilog2(), nth)));
        batches.map(|batch| batch.index).collect()
    }

    fn batches(&self) -> usize {
        if self.batches.is_empty() { self.frames.len() } else { self.batches.len() }
    }

    fn batch(&self, index: usize) -> Half {
        match self.batches.get(index) {
            Some(&number) => self.targets.whole().part(number.ilog2(), number),
            None => Half::root(self.frames[index].0.clone(), 0, 1),
        }
    }

    /// The most that a batch's tile takes.
    pub fn batch_bytes(&self) -> u64 {
        let numbers = self.columns() * self.most_in_batch;
        doubles(STRIP, numbers.div_ceil(STRIP))
    }

    fn working_nodes(&self) -> usize {
        self.nodes.min(self.batches())
    }

    /// One strand for all, so that a node's batches stay with its `Solutions` if it is lost.
    fn home_on(node: usize) -> Home {
        Home { node, strand: 0 }
    }
}

/// The numbers in a target's row, if the values come with so many further vectors.
pub fn numbers_a_target(request: &Request, terms: usize) -> usize {
    match request.places {
        Places::SitesLeftOut => Kriged::numbers(1 + terms),
        _ => ESTIMATES + Drawn::numbers(request.draws.count, terms),
    }
}

/// Adds to the `cost` of a factor what predicting at this many `targets` takes, in an attempt that asks for `denser` times
/// the usual memory.
pub fn with_map(
    cost: Cost,
    [sites, targets, vectors, numbers, draws, fields]: [usize; 6],
    (nodes, is_stored): (usize, bool),
    denser: f64,
    machine: Machine,
) -> Cost {
    let copy = (16 * sites * (vectors + 8)) as f64;
    let rows = (8 * numbers * targets) as f64;
    // Each node simulates all the sites, and holds each of the model's fields in single.
    let simulated =
        if draws > 0 { ((sites + targets) * (4 * fields * draws + SIMULATED_BYTES)) as f64 } else { 0.0 };
    let blocks = if draws > 0 { (FOR_BLOCKS.0 * (denser - 1.0)).clamp(0.0, FOR_BLOCKS.1) } else { 0.0 };
    let digests = (DIGEST_ROWS * sites as f64).min(MOST_DIGEST_ROWS);
    let around = ((SURROUNDING_ROWS + digests) / sites as f64).min(2.0) * copy / 2.0;
    let (spread, on_each) = if is_stored { (1.5 * copy, around) } else { (0.0, copy) };
    Cost {
        seconds: cost.seconds
            + FLOPS_A_TARGET * targets as f64 / (machine.flops * (nodes * machine.threads) as f64),
        bytes_moved: cost.bytes_moved + (on_each + spread / nodes as f64) * (nodes - 1) as f64,
        bytes: cost.bytes + rows + spread,
        bytes_per_node: cost.bytes_per_node + on_each + 2.0 * rows + simulated + blocks,
    }
}
