//! The predictions at one batch of targets.

use std::sync::{Arc, OnceLock};

use farfield::{Sources, Treecode};
use geometry::{Bounds, Half};
use itertools::Itertools;
use ptg::{Form, Home};
use tile::{Dense, Precision};

use super::Mapping;
use super::cover::{Cover, flops};
use super::knob;
use super::loose::{LEAST_VARIANCE, TOLERANCE};
use super::predictors::Predictors;
use super::regression::{Group, Regression};
use super::stations::{Stations, point};
use crate::check::{Checked, Estimate, Judge, Regressed};
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, finish, inputs, whole};
use crate::graph::{Class, Failure, Stage, Summary};

/// A small map is given about this many flops whatever the tolerance, as nobody waits for them.
const FREE_FLOPS: f64 = 5e10;
/// A regression takes at most this many flops for each target, and for [`MORE_TARGETS`] more.
const MOST_FLOPS: f64 = 1e8;
const MORE_TARGETS: usize = 100;
/// A group is halved if it has more targets than this,
const MOST_TARGETS: usize = 512;
/// or more first predictors than this.
const MOST_AT_FIRST: usize = 400;
/// The treecode aims to move a mean by at most this share of a standard error, for each box.
const INTERPOLATED: f64 = 1e-5;

pub(super) struct Batches {
    mapping: Arc<Mapping>,
    treecode: Treecode,
    sizes: OnceLock<Sizes>,
    stations: OnceLock<Stations>,
}

/// What is taken once from all of `X`.
struct Sizes {
    /// The largest 1-norm of a probe's column.
    absolute: f64,
    /// For the treecode. It does not depend on the probes.
    tolerance: f64,
}

/// One batch under way.
struct Batch<'a> {
    mapping: &'a Mapping,
    stations: &'a Stations,
    judge: Judge<'a>,
    part: Half,
    /// `Sigma X - [v 0]`.
    residuals: &'a [f64],
    /// See [`Mapping::simulated`].
    simulated: &'a [f32],
    unsettled: f64,
    /// `c'X` for each target.
    products: &'a [f64],
    /// A bound on the Euclidean norm of the errors of any `c` in that.
    slip: f64,
}

impl Batches {
    pub fn new(mapping: Arc<Mapping>) -> Self {
        let treecode = Treecode::new(mapping.data.sites.clone(), mapping.setup.covariance.clone());
        Self { mapping, treecode, sizes: OnceLock::new(), stations: OnceLock::new() }
    }

    fn stations(&self) -> &Stations {
        self.stations.get_or_init(|| {
            let Mapping { setup, data, new, .. } = &*self.mapping;
            let noise = Vec::from_iter((0..data.rows.len()).map(|site| setup.noise(&data.sites, site).hi));
            // A site that is left out must be a predictor by itself.
            Stations::new(data.sites.clone(), &noise, new.is_some())
        })
    }

    fn sizes(&self, x: &[f64], checked: &Checked) -> &Sizes {
        self.sizes.get_or_init(|| {
            let (Mapping { setup, setting, .. }, width) = (&*self.mapping, self.mapping.width());
            let mut norms = vec![0.0; width];
            x.chunks(width).for_each(|row| norms.iter_mut().zip(row).for_each(|(sum, x)| *sum += x.abs()));
            // If the model fits, this is about the diagonal of the inverse.
            let precision = checked.residual.solution.powi(2) / checked.residual.quadratic.hi;
            let tolerance = INTERPOLATED / (precision.max(1.0) * (setting.sites as f64).sqrt());
            let absolute = norms[setup.data_vectors()..].iter().copied().fold(0.0, f64::max);
            Sizes { absolute, tolerance: tolerance.max(1e-13) }
        })
    }
}

impl TaskClass<1> for Batches {
    type Task = Checked;
    type State = ();

    const CLASS: Class = Class::MapBatch;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.mapping.batches()).map(|batch| [batch])
    }

    fn home(&self, [batch]: [usize; 1]) -> Home {
        Mapping::home_on(batch % self.mapping.working_nodes())
    }

    fn rank(&self, [batch]: [usize; 1]) -> u64 {
        Stage::Map.rank(batch, 0, 0)
    }

    fn progress(&self, [batch]: [usize; 1]) -> f64 {
        batch as f64 / self.mapping.batches() as f64
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Solutions.at([self.home(at).node]), Class::Remeasured.at([])])
    }

    fn plan(&self, at: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Checked> {
        let solutions = whole([Class::Solutions.at([self.home(at).node])]);
        self.mapping
            .checked(inputs[1])
            .map_or(Plan::Conclude(Summary::Nothing), |it| Plan::RunOn(it, solutions))
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Map.end()
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        self.mapping.batch_bytes()
    }

    fn run(&self, node: &Node, [index]: [usize; 1], (): &mut (), steps: &[Step<Checked>]) -> Ran {
        let (mapping, checked) = (&*self.mapping, steps[0].task);
        let (Mapping { setup, setting, .. }, width, part) = (mapping, mapping.width(), mapping.batch(index));
        let (x, rest) = steps[0].operand(0).carried().split_at(setting.sites * width);
        let (residuals, simulated) = rest.split_at(x.len());
        let (unsettled, simulated) = (simulated[0], bytemuck::cast_slice(&simulated[1..]));
        let &Sizes { absolute, tolerance } = self.sizes(x, checked);
        let (products, slip) = match mapping.new_sites() {
            Some(sites) => {
                let sources = Sources { x, width, tolerance, entry_error: mapping.entry_error };
                self.treecode.multiply(sources, sites, part, index)
            }
            None => (x[part.range().start * width..part.range().end * width].to_vec(), 0.0),
        };
        let judge = Judge::new(checked, setup.probes.count, absolute, setting.diagonal);
        let mut rows = Vec::with_capacity(part.count() * mapping.columns());
        Batch {
            mapping,
            stations: self.stations(),
            judge,
            part,
            residuals,
            simulated,
            unsettled,
            products: &products,
            slip,
        }
        .predict(part, &mut rows)?;
        finish(Summary::Something, node.keep(Dense::carrying_numbers(&[&rows]))?)
    }
}

impl Batch<'_> {
    /// Appends a row for each target of a part, which is first cut into groups.
    fn predict(&self, part: Half, rows: &mut Vec<f64>) -> Result<(), Failure> {
        let Some(cover) = self.first_cover(part) else {
            return part.halves().into_iter().try_for_each(|half| self.predict(half, rows));
        };
        let (regression, gaps) = self.regress(part, cover)?;
        let Mapping { setup, draws, .. } = self.mapping;
        let kriged =
            if draws.count > 0 { regression.predict(self.simulated, draws.count) } else { Vec::new() };
        for (nth, (target, gaps)) in part.range().zip(gaps.chunks(self.mapping.width())).enumerate() {
            let site = Regressed {
                gaps: &gaps[..setup.vectors()],
                explained: regression.explained[nth],
                rounding: regression.error[nth],
                deviation: regression.deviation[nth],
                slip: self.slip,
                length: regression.length[nth],
                absolute: regression.absolute[nth],
            };
            let trend = self.mapping.trend(target);
            let estimate = match &trend {
                Some(trend) => Some(self.judge.new_site(&site, trend, self.mapping.sill())),
                None => self.judge.left_out(&site),
            };
            let unit = setup.unit();
            rows.extend(estimate.map_or(super::UNDETERMINED, |it| {
                let Estimate { mean, variance, mean_error, variance_error } = it;
                [mean * unit, variance * unit * unit, mean_error * unit, variance_error * unit * unit]
            }));
            if let Some((estimate, trend)) = estimate.zip(trend).filter(|_| draws.count > 0) {
                let errors =
                    self.errors(target, &kriged[nth * draws.count..], self.judge.doubts(gaps, &trend));
                rows.extend(errors.into_iter().map(|error| (estimate.mean + error) * unit));
                rows.push(self.unsettled);
            }
        }
        Ok(())
    }

    /// Draws of a prediction's error: the simulated field less its regression on the simulated data, which gave `kriged`,
    /// and what the `doubts` about the mean's coefficients add.
    fn errors(&self, target: usize, kriged: &[f64], doubts: impl Iterator<Item = f64>) -> Vec<f64> {
        let Mapping { setting, targets, draws, .. } = self.mapping;
        let row = |row: usize| &self.simulated[(setting.sites + row) * draws.count..][..draws.count];
        let mut errors =
            Vec::from_iter(row(target).iter().zip(kriged).map(|(&field, kriged)| f64::from(field) - kriged));
        for (doubt, normals) in doubts.zip((targets.rows.len()..).map(row)) {
            errors.iter_mut().zip(normals).for_each(|(error, &normal)| *error += doubt * f64::from(normal));
        }
        errors
    }

    /// Nothing if the part is better taken as two groups.
    fn first_cover(&self, part: Half) -> Option<Cover> {
        let stations = self.stations.whole().count();
        if part.count() > knob("MT", 2048.0) as usize {
            return None;
        } else if flops(stations, stations, part.count()) <= 2.0 * self.free_flops(part) {
            return Some(Cover::all(self.stations));
        }
        let most = if part.count() > 1 { knob("FIRST", 1200.0) as usize } else { usize::MAX };
        let cover = self.cover_around(part, most)?;
        let (gk, gs) = (knob("GK", 1.5), knob("GS", 2.0));
        let cost = |cover: &Cover, part: Half| {
            let more = knob("MORE", 600.0);
            flops(
                (gk * cover.predictors() as f64 + more) as usize,
                (gs * (gk * cover.predictors() as f64 + more)) as usize,
                part.count(),
            )
        };
        let of_half = |half| self.cover_around(half, most).map_or(f64::INFINITY, |it| cost(&it, half));
        let is_best =
            part.count() == 1 || cost(&cover, part) <= part.halves().map(of_half).iter().sum::<f64>();
        is_best.then_some(cover)
    }

    fn cover_around(&self, part: Half, most: usize) -> Option<Cover> {
        let Mapping { setup, targets, new, .. } = self.mapping;
        let bounds = Bounds::of(part.range().map(|target| point(&targets.sites, target)));
        let left_out = match new {
            Some(_) => Vec::new(),
            None => part.range().map(|site| self.stations.of_site(site)).sorted_unstable().collect(),
        };
        Cover::around((self.stations, &setup.covariance), &bounds, &left_out, most)
    }

    fn most_flops(&self, part: Half) -> f64 {
        let share = part.count() as f64 / self.mapping.targets.rows.len() as f64;
        (MOST_FLOPS * (part.count() + MORE_TARGETS) as f64).max((knob("PATIENT", 1e13) * share).min(4e11))
    }

    fn free_flops(&self, part: Half) -> f64 {
        (FREE_FLOPS * part.count() as f64 / self.mapping.targets.rows.len() as f64).min(FREE_FLOPS / 4.0)
    }

    /// Refines the predictors until they will do. The probes say only when to stop, so they stay independent of the
    /// weights that they judge. Returns the [gaps](Regressed::gaps) too.
    fn regress(&self, part: Half, mut cover: Cover) -> Result<(Regression<'_>, Vec<f64>), Failure> {
        let (Mapping { setup, setting, entry_error, .. }, width) = (self.mapping, self.mapping.width());
        let group = Group { new_sites: self.mapping.new_sites(), part };
        let products = &self.products[(part.range().start - self.part.range().start) * width..];
        let (field, mut best) = ((&*setup.covariance, *entry_error), None);
        let (mut total, mut least) = (0.0, f64::INFINITY);
        loop {
            let predictors = Predictors::new(self.stations, &cover, field);
            let spent = predictors.flops(part.count());
            if spent > self.most_flops(part) && cover.thin() {
                continue;
            }
            let Some(regression) = Regression::new(field, setting.diagonal, predictors, group) else { break };
            let mut gaps = regression.predict(self.residuals, width);
            gaps.iter_mut().zip(products).for_each(|(gap, product)| *gap = product - *gap);
            let scales: Vec<_> =
                regression.explained.iter().map(|&explained| self.scale(explained)).collect();
            let excesses =
                gaps.chunks(width).map(|gaps| self.judge.reducible_excess(&gaps[..setup.vectors()]));
            let worst = itertools::izip!(excesses, &regression.error, &scales)
                .map(|(excess, error, scale)| (excess + (2.0 * error).min(0.004 * scale)) / scale)
                .fold(0.0, f64::max);
            let will_do = worst <= 0.95 * TOLERANCE;
            let missed = regression.error.iter().zip(&scales).map(|(e, s)| e / s).fold(0.0, f64::max);
            if let Ok(path) = std::env::var("TRACE") {
                use std::io::Write;
                std::fs::OpenOptions::new().append(true).create(true).open(path).unwrap().write_all(format!("TRACE {} m {} k {} s {} worst {worst:.4} flops {:.2e} nodes {} missed {missed:.1e}\n", part.index, part.count(), regression.predictors.count(), cover.samples(), spent, regression.predictors.nodes()).as_bytes()).unwrap();
            }
            // The next regression takes about three times as long, and all before it half as much again.
            let free = self.free_flops(part) / 4.5;
            total += spent;
            let next = ((spent < free || !will_do && total < self.most_flops(part))
                && cover.predictors() < 3_000)
                .then(|| {
                    cover.refined(
                        self.stations,
                        &regression.uses(
                            &cover,
                            &scales,
                            &super::gains::gains(field.0, (&regression, &cover), group, &scales),
                            self.judge.margin,
                        ),
                    )
                });
            if best.is_none() || worst < least {
                (best, least) = (Some((regression, gaps)), worst);
            }
            let Some(Some(next)) = next else { break };
            cover = next;
        }
        best.ok_or(Failure::Unpredictable)
    }

    /// What a target's excess is measured against: its variance, or for a site that is left out its precision.
    fn scale(&self, explained: f64) -> f64 {
        let sill = self.mapping.sill();
        self.mapping.new_sites().map_or(explained, |_| (sill - explained).max(LEAST_VARIANCE * sill))
    }
}
