//! The predictions at one batch of targets.

use std::sync::{Arc, OnceLock};

use farfield::{Sources, Treecode};
use geometry::Half;
use ptg::{Form, Home};
use tile::{Dense, Precision};

use super::Mapping;
use super::group::{Groups, Measured};
use super::regression::Errors;
use super::stations::Stations;
use crate::check::{Checked, Estimate, Judge, Regressed};
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs, whole};
use crate::graph::{Class, Failure, Seal, Stage, Summary};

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
    groups: Groups<'a>,
    judge: &'a Judge<'a>,
    part: Half,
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
            let noise = Vec::from_iter(
                (0..data.rows.len()).map(|site| setup.covariance.precise_noise(&data.sites, site).hi),
            );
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
    type Task = (Checked, Seal);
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

    fn plan(&self, at: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let solutions = whole([Class::Solutions.at([self.home(at).node])]);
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
        let (mapping, (checked, seal)) = (&*self.mapping, steps[0].task);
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
        let judge = &Judge::new(checked, setup.probes.count, absolute, setting.diagonal);
        let mut rows = Vec::with_capacity(part.count() * mapping.columns());
        let groups = Groups { mapping, stations: self.stations(), judge, residuals };
        Batch { mapping, groups, judge, part, simulated, unsettled, products: &products, slip }
            .predict(part, &mut rows)?;
        seal.check_with(|| mapping.checksum(steps[0].operand(0).carried()))?;
        Seal::finish(node.keep(Dense::carrying_numbers(&[&rows]))?)
    }
}

impl Batch<'_> {
    /// Appends a row for each target of a part, which is first cut into groups.
    fn predict(&self, part: Half, rows: &mut Vec<f64>) -> Result<(), Failure> {
        let products =
            &self.products[(part.range().start - self.part.range().start) * self.mapping.width()..];
        let Some(Measured { regression, gaps, .. }) = self.groups.regress(part, products)? else {
            return part.halves().into_iter().try_for_each(|half| self.predict(half, rows));
        };
        let Mapping { setup, draws, .. } = self.mapping;
        let kriged =
            if draws.count > 0 { regression.predict(self.simulated, draws.count) } else { Vec::new() };
        for (nth, (target, gaps)) in part.range().zip(gaps.chunks(self.mapping.width())).enumerate() {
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
}
