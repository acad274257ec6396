//! The predictions at one batch of targets.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use check::{Checked, Judge, Regressed};
use farfield::{Rows, Sources, Treecode};
use geometry::Half;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs, whole};
use graph::{Allowance, Class, Failure, Seal, Stage, Summary, Tile};
use operator::add;
use ptg::{Form, Home};
use tile::{Dense, Intact, Precision, Sealed, checksum};

use super::cover::Cover;
use super::draws::Drawn;
use super::group::{Groups, Measured};
use super::parcels::{Gathered, Layout, Parcels};
use super::regression::Errors;
use super::stations::Stations;
use super::ties::{Tie, tie};
use super::{Judgement, Mapping};

/// That of a batch, whose `least` key is 2, or of what is collected just before it.
pub(super) fn rank(batch: usize, least: usize) -> u64 {
    Stage::Map.rank(batch, 0, least)
}

pub(super) struct Batches {
    mapping: Arc<Mapping>,
    collection: Collection,
}

/// What a node's `Solutions` has, and what is worked out from that once for all its batches.
enum Collection {
    AllSites {
        treecode: Box<Treecode>,
        norms: OnceLock<Sealed<Vec<f64>>>,
        stations: OnceLock<Sealed<Box<Stations>>>,
    },
    /// With what the batches of the latest round share.
    Parcels(Arc<Parcels>, Mutex<Option<Arc<Round>>>),
}

struct Round {
    nth: usize,
    layout: OnceLock<Sealed<Layout>>,
    treecode: Treecode,
}

impl Intact for Round {
    fn is_intact(&self) -> bool {
        self.layout.is_intact() && self.treecode.is_intact()
    }
}

impl Intact for Collection {
    fn is_intact(&self) -> bool {
        match self {
            Self::AllSites { treecode, norms, stations } => {
                treecode.is_intact() && norms.is_intact() && stations.is_intact()
            }
            Self::Parcels(parcels, _) => parcels.treecode.is_intact(),
        }
    }
}

/// What a batch reads of that.
struct Collected<'a> {
    treecode: &'a Treecode,
    x: &'a dyn Sources,
    /// The 1-norm of each column of `X`.
    norms: &'a [f64],
    stations: &'a Stations,
    /// `Sigma X - [v 0]` at the stations' sites, [where they say](Stations::row_of).
    residuals: &'a [f64],
    /// See [`Mapping::simulated`].
    simulated: &'a [f64],
}

/// One of the two times that a batch is worked out.
struct Pass<'a> {
    /// See [`Groups::inspect`].
    inspect: &'a dyn Fn() -> Result<(), Failure>,
    /// That of a batch by parcels.
    round: Option<&'a Round>,
    /// The first finds each group and its cover, and the second takes them.
    groups: Vec<(Half, Cover)>,
}

/// One batch under way.
struct Batch<'a> {
    mapping: &'a Mapping,
    groups: Groups<'a>,
    judge: &'a Judge<'a>,
    part: Half,
    /// See [`Mapping::simulated`].
    simulated: &'a [f32],
    /// `c'X` for each target.
    products: &'a [f64],
    /// A bound on the Euclidean norm of the errors of any `c` in that.
    slip: f64,
}

impl Batches {
    pub fn on_all_sites(mapping: Arc<Mapping>) -> Self {
        let treecode = Box::new(Treecode::new(mapping.data.sites.clone(), mapping.setup.covariance.clone()));
        let (norms, stations) = Default::default();
        Self { mapping, collection: Collection::AllSites { treecode, norms, stations } }
    }

    pub fn by_parcels(parcels: Arc<Parcels>) -> Self {
        Self { mapping: parcels.mapping.clone(), collection: Collection::Parcels(parcels, Mutex::default()) }
    }

    /// That of a batch by parcels. What the round before it has made is freed.
    fn round(&self, batch: usize) -> Option<Arc<Round>> {
        let Collection::Parcels(parcels, latest) = &self.collection else { return None };
        let (nth, mut latest) =
            (parcels.round_of(batch), latest.lock().unwrap_or_else(PoisonError::into_inner));
        latest.take_if(|round| round.nth != nth);
        let treecode = || Parcels::new_treecode(&parcels.mapping, &parcels.forest);
        Some(
            latest
                .get_or_insert_with(|| Round { nth, layout: OnceLock::new(), treecode: treecode() }.into())
                .clone(),
        )
    }

    /// Those that a batch reads.
    fn solutions(&self, at @ [batch]: [usize; 1]) -> Tile {
        Class::Solutions.at([match &self.collection {
            Collection::AllSites { .. } => self.home(at).node,
            Collection::Parcels(parcels, _) => parcels.round_of(batch),
        }])
    }

    /// The rows of a batch, from the node's `solutions`.
    fn rows(
        &self,
        memory: &Allowance,
        index: usize,
        checked: &Checked,
        solutions: &[f64],
        pass: &mut Pass,
    ) -> Result<Vec<f64>, Failure> {
        let (mapping, width) = (&*self.mapping, self.mapping.width());
        match &self.collection {
            Collection::AllSites { treecode, norms, stations } => {
                let (both, simulated) = solutions.split_at(2 * mapping.setting.sites * width);
                let (x, residuals) = both.split_at(both.len() / 2);
                let collected = Collected {
                    treecode,
                    x: &Rows { numbers: x, first: 0, width },
                    norms: norms.get_or_init(|| mapping.norms(x).into()),
                    stations: stations
                        .get_or_init(|| Box::new(mapping.stations(mapping.data.sites.clone())).into()),
                    residuals,
                    simulated,
                };
                self.predict(memory, index, checked, collected, pass)
            }
            Collection::Parcels(parcels, _) => {
                let Round { nth, layout, treecode } = pass.round.expect("a batch by parcels has a round");
                let layout = layout.get_or_init(|| parcels.layout(&parcels.reads(*nth, checked)).into());
                let gathered = Gathered { parcels, layout, solutions };
                let (mut norms, stations) = (vec![0.0; width], gathered.stations(index, memory)?);
                parcels.forest.tops().for_each(|top| add(&mut norms, gathered.digest(top).norms));
                let collected = Collected {
                    treecode,
                    x: &gathered,
                    norms: &norms,
                    stations: &stations,
                    residuals: solutions,
                    simulated: &[],
                };
                let mut rows = self.predict(memory, index, checked, collected, pass)?;
                for (row, site) in
                    rows.chunks_mut(mapping.columns()).zip(mapping.rows_of(mapping.batch(index)))
                {
                    let [value, rounding] =
                        if mapping.new.is_none() { mapping.value(site as usize) } else { [0.0; 2] };
                    (row[0], row[2]) = (row[0] + value, row[2] + rounding);
                }
                Ok(rows)
            }
        }
    }

    fn predict(
        &self,
        memory: &Allowance,
        index: usize,
        checked: &Checked,
        collected: Collected,
        pass: &mut Pass,
    ) -> Result<Vec<f64>, Failure> {
        let (mapping, Collected { treecode, x, norms, stations, residuals, simulated }) =
            (&*self.mapping, collected);
        let (Mapping { setup, setting, .. }, part) = (mapping, mapping.batch(index));
        let simulated = bytemuck::cast_slice(simulated);
        let all_x = if mapping.series().is_some() { x.rows(0..setting.sites) } else { &[] };
        let (products, slip) = match mapping.new_sites() {
            _ if let Some(sites) = mapping.series() => {
                (sites.products(mapping, part, [all_x, residuals]), 0.0)
            }
            Some(sites) => treecode.multiply((x, mapping.accuracy(checked)), sites, part, index),
            None => (x.rows(part.range()).to_vec(), 0.0),
        };
        let absolute = norms[setup.data_vectors()..].iter().copied().fold(0.0, f64::max);
        let judge = &Judge::new(checked, setup.probes.count, absolute, setting.diagonal);
        let mut rows = Vec::with_capacity(part.count() * mapping.columns());
        let groups = Groups { mapping, memory, stations, judge, residuals, x: all_x, inspect: pass.inspect };
        let batch = Batch { mapping, groups, judge, part, simulated, products: &products, slip };
        match mapping.series() {
            _ if !pass.groups.is_empty() => batch.repeat(std::mem::take(&mut pass.groups), &mut rows)?,
            Some(sites) => {
                sites.cut(part).try_for_each(|part| batch.predict(part, &mut pass.groups, &mut rows))?
            }
            None => batch.predict(part, &mut pass.groups, &mut rows)?,
        }
        Ok(rows)
    }
}

impl TaskClass<1> for Batches {
    type Task = (Judgement, Seal);
    type State = ();

    const CLASS: Class = Class::MapBatch;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.mapping.batches()).map(|batch| [batch])
    }

    fn home(&self, [batch]: [usize; 1]) -> Home {
        Mapping::home_on(match &self.collection {
            Collection::AllSites { .. } => batch % self.mapping.working_nodes(),
            Collection::Parcels(parcels, _) => parcels.homes[batch],
        })
    }

    fn rank(&self, [batch]: [usize; 1]) -> u64 {
        rank(batch, 2)
    }

    fn progress(&self, [batch]: [usize; 1]) -> f64 {
        batch as f64 / self.mapping.batches() as f64
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([self.solutions(at), Class::Remeasured.at([])])
    }

    fn plan(&self, at: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let solutions = whole([self.solutions(at)]);
        self.mapping.checked(inputs[1]).map_or(Plan::Conclude(Summary::Nothing), |it| {
            Plan::RunOn((it, Seal::of_last(&inputs[..1])), solutions)
        })
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Map.end()
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        self.mapping.batch_bytes()
    }

    fn run(&self, node: &Node, [index]: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let ((checked, seal), solutions) = (steps[0].task, steps[0].operand(0));
        let round = self.round(index);
        let inspect = || {
            let is_intact = checked.is_intact()
                && round.is_intact()
                && self.collection.is_intact()
                && self.mapping.setup.is_intact();
            if is_intact { seal.check(solutions) } else { Err(Failure::Damaged) }
        };
        // No probe sees a fault in the treecode or a regression. So they are worked out twice, and what both times share is sealed.
        let mut pass = Pass { inspect: &inspect, round: round.as_deref(), groups: Vec::new() };
        let mut make = || self.rows(&node.memory, index, checked, solutions.carried(), &mut pass);
        let (first, rows) = (checksum(&make()?), make()?);
        inspect()?;
        if checksum(&rows) != first {
            return Err(Failure::Damaged);
        }
        Seal::finish(node.keep_verbatim(Dense::carrying_numbers(&[&rows]))?)
    }
}

impl Batch<'_> {
    /// Appends a row for each target of a part, which is first cut into `groups`.
    fn predict(
        &self,
        part: Half,
        groups: &mut Vec<(Half, Cover)>,
        rows: &mut Vec<f64>,
    ) -> Result<(), Failure> {
        let as_one = || {
            self.groups
                .regress(part, self.products_from(part))?
                .map(|it| self.write(part, it, rows))
                .transpose()
        };
        match self.groups.memory.workspaces().lend_room(as_one)? {
            Some(cover) => groups.push((part, cover)),
            None => part.halves().into_iter().try_for_each(|half| self.predict(half, groups, rows))?,
        }
        Ok(())
    }

    /// The same for the whole batch, in those groups.
    fn repeat(&self, groups: Vec<(Half, Cover)>, rows: &mut Vec<f64>) -> Result<(), Failure> {
        if !groups.iter().flat_map(|(part, _)| part.range()).eq(self.part.range()) {
            return Err(Failure::Damaged);
        }
        groups.into_iter().try_for_each(|(part, cover)| {
            let again = || self.write(part, self.groups.repeat(part, cover, self.products_from(part))?, rows);
            self.groups.memory.workspaces().lend_room(again).map(drop)
        })
    }

    fn products_from(&self, part: Half) -> &[f64] {
        &self.products[(part.range().start - self.part.range().start) * self.mapping.width()..]
    }

    /// Appends the rows of one group, and returns its cover.
    fn write(&self, part: Half, measured: Measured, rows: &mut Vec<f64>) -> Result<Cover, Failure> {
        let Measured { mut regression, cover, gaps, .. } = measured;
        let Mapping { setup, draws, .. } = self.mapping;
        let (mut ties, mut kriged) = (Vec::new(), Vec::new());
        if draws.count > 0 {
            ties = tie(self.mapping, self.groups.memory, part, &mut regression)?;
            kriged = regression.predict(self.simulated, draws.count);
        } else if self.mapping.whole_sites.is_some() {
            kriged = regression.predict(self.groups.residuals, self.mapping.width());
        }
        for (nth, (target, gaps)) in part.range().zip(gaps.chunks(self.mapping.width())).enumerate() {
            geometry::checkpoint();
            let Errors { rounding, quadrature, deviation } = regression.errors[nth];
            let site = Regressed {
                gaps: &gaps[..setup.vectors()],
                explained: regression.explained[nth],
                rounding: rounding + quadrature,
                deviation,
                slip: self.slip,
                length: regression.length[nth],
                absolute: regression.absolute[nth],
            };
            if let Some(sites) = &self.mapping.whole_sites {
                let found = (target, &site, &kriged[nth * self.mapping.width()..]);
                sites.write((self.mapping, self.judge), found, [self.groups.x, self.groups.residuals], rows);
                continue;
            }
            if let Some(merged) = self.mapping.left_out_stations() {
                let members = merged.members(&setup.design, self.mapping.targets.rows[target] as usize);
                for row in &members {
                    geometry::checkpoint();
                    rows.extend(self.mapping.row_of(self.judge.row_left_out(&site, row)));
                }
                continue;
            }
            let trend = self.mapping.trend(target);
            let estimate = match &trend {
                Some(trend) => Some(self.judge.new_site(&site, trend, self.mapping.sill_at(target))),
                None => self.judge.left_out(&site),
            };
            // The scales of new sites come last, with their draws.
            let row = trend.is_none().then(|| self.mapping.targets.rows[target] as usize);
            let scale = row.map_or(1.0, |row| setup.design.scale_of(row));
            rows.extend(crate::scale::times(self.mapping.row_of(estimate), scale));
            if let Some(trend) = trend.filter(|_| draws.count > 0) {
                let innovations = &self.innovations(target, &ties[nth], &kriged[nth * draws.count..]);
                let doubts = &Vec::from_iter(self.judge.doubts(gaps, &trend));
                Drawn { ties: &ties[nth], innovations, doubts }.write(self.mapping, rows);
            }
        }
        Ok(cover)
    }

    /// Draws of a target's [innovation](super::ties): that of the simulated field, less its regression on the simulated
    /// data, which gave `kriged`.
    fn innovations(&self, target: usize, ties: &[Tie], kriged: &[f64]) -> Vec<f64> {
        let Mapping { setting, draws, .. } = self.mapping;
        let field = |target: usize| &self.simulated[(setting.sites + target) * draws.count..][..draws.count];
        let mut all = Vec::from_iter(field(target).iter().zip(kriged).map(|(&it, by)| f64::from(it) - by));
        for &(earlier, weight) in ties {
            all.iter_mut().zip(field(earlier as usize)).for_each(|(sum, &it)| *sum -= weight * f64::from(it));
        }
        all
    }
}
