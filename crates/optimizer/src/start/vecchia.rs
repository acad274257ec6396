//! A stand-in for the likelihood that takes a fraction of a second: Vecchia's, by blocks.
//!
//! Each block of neighbouring sites is conditioned on the nearest earlier sites, in a coarse-to-fine order. It only
//! guides the search; nothing that a fit reports comes from it.

use std::f64::consts::TAU;
use std::sync::Arc;

use api::{Code, Error};
use covariance::{Model, Role, SmallFactor};
use geometry::Metric;
use itertools::{Itertools, iproduct};
use likelihood::{Gradient, ShiftSums};
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

use super::blocks::Blocks;
use super::sums::Sums;
use super::terms::{Prepared, Rows, Term, are_proportional};
use crate::scoring::{Climb, Next};
use crate::{Scale, Value};

/// The sums grow with the square of the vectors. About this many numbers of them are held at once.
const NUMBERS_AT_ONCE: usize = 1 << 19;
/// But only those of so many terms.
const TERMS_AT_ONCE: usize = 1_024;
/// A log-likelihood with a larger error than this is no guide.
const BLURRED: f64 = 1e-5;

/// A row's place along four axes, and its value.
pub type Row = ([f64; 4], f64);

#[derive(Clone)]
pub struct Vecchia {
    rows: Arc<Rows>,
    terms: Arc<[Term]>,
    /// Those that the gradient is by.
    parameters: Vec<usize>,
    wants_information: bool,
    restricted: bool,
    /// The number of sites, less that of coefficients if the likelihood is restricted.
    observations: f64,
    /// Once this is cancelled, every evaluation fails at once.
    stop: CancellationToken,
}

impl Vecchia {
    /// The likelihood from about `most` of the blocks, with its gradient by these parameters.
    pub fn new(
        blocks: &Blocks,
        most: usize,
        restricted: bool,
        parameters: Vec<usize>,
        stop: &CancellationToken,
    ) -> Self {
        let rows = blocks.rows().clone();
        let coefficients = if restricted { rows.vectors.len() - 1 } else { 0 };
        Self {
            terms: blocks.terms(most, stop).into(),
            observations: (rows.len() - coefficients) as f64,
            rows,
            parameters,
            wants_information: true,
            restricted,
            stop: stop.clone(),
        }
    }

    /// The same, with its gradient by other parameters. It is several times quicker with none.
    pub fn by(&self, parameters: Vec<usize>) -> Self {
        Self { parameters, ..self.clone() }
    }

    /// The same from other terms of its blocks.
    pub fn of(&self, terms: Vec<Term>) -> Self {
        Self { terms: terms.into(), ..self.clone() }
    }

    /// The same in half the time, with an information that means nothing.
    pub fn without_information(&self) -> Self {
        Self { wants_information: false, ..self.clone() }
    }

    /// Whether it is the exact likelihood, but for rounding.
    pub fn is_exact(&self) -> bool {
        self.terms.first().is_some_and(|term| term.sites.len() == self.rows.len())
    }

    /// Where each row lies under a metric, and its value less the mean by ordinary least squares. None if it is out of scale.
    pub fn rows(&self, metric: &Metric) -> Vec<Row> {
        let Ok(sites) = self.rows.marked.place(metric) else { return Vec::new() };
        let values = self.rows.vectors[self.rows.vectors.len() - 1].iter().copied();
        (0..sites.len()).map(|site| sites.placed(site).map(|it| it.hi)).zip(values).collect()
    }

    /// Takes some climbs side by side, each until it ends, or has had the `most` evaluations, or `is_over` among them all.
    pub fn climb(&self, climbs: &mut [Climb], most: usize, is_over: impl Fn(&Climb, &[Climb]) -> bool) {
        let mut going = Vec::from_iter(0..climbs.len());
        while !going.is_empty() {
            let wanted = |&nth: &usize| match climbs[nth].next() {
                &Next::Try(model) if climbs[nth].evaluations < most && !is_over(&climbs[nth], climbs) => {
                    Some((nth, (model, climbs[nth].space.scale)))
                }
                _ => None,
            };
            let models: Vec<_>;
            (going, models) = going.iter().filter_map(wanted).unzip();
            going
                .iter()
                .zip(self.evaluate_sharply(&models))
                .for_each(|(&nth, outcome)| climbs[nth].tell(outcome));
        }
    }

    /// The value at each model; or at its best multiple, if that is too far away to follow from the value at the model itself.
    /// A user's start may be in any units.
    fn evaluate_sharply(&self, models: &[(Model, Scale)]) -> Vec<Result<Value, Error>> {
        let mut outcomes = self.evaluate_all(&models.iter().map(|it| it.0).collect_vec());
        let sharper = |(nth, (_, scale)): (usize, &(Model, Scale))| {
            let best = scale.best(outcomes[nth].clone().ok()?);
            (best.error > BLURRED && best.model.validate().is_ok()).then_some((nth, best.model))
        };
        let (places, models): (Vec<_>, Vec<_>) = models.iter().enumerate().filter_map(sharper).unzip();
        places.into_iter().zip(self.evaluate_all(&models)).for_each(|(nth, outcome)| outcomes[nth] = outcome);
        outcomes
    }

    /// Under REML the information is still that of the whole likelihood, which is larger.
    pub fn evaluate(&self, model: Model) -> Result<Value, Error> {
        self.evaluate_all(&[model]).remove(0)
    }

    /// Side by side. Consecutive models that differ only in their variance and nugget share their covariances.
    pub fn evaluate_all(&self, models: &[Model]) -> Vec<Result<Value, Error>> {
        let numbers =
            |levels: usize| (levels + self.rows.vectors.len() + 1).pow(2) * (1 + self.parameters.len());
        let most_met =
            self.terms.iter().map(|term| term.sites.len()).max().unwrap_or(0).min(self.rows.levels.count);
        let most_models = (NUMBERS_AT_ONCE / numbers(self.rows.levels.count)).max(1);
        let groups =
            models.chunk_by(are_proportional).flat_map(|group| group.chunks(most_models)).collect_vec();
        let widest = groups.iter().map(|group| group.len()).max().unwrap_or(1);
        // Each group has tables of its own.
        let side_by_side = (most_models / widest).clamp(1, rayon::current_num_threads());
        let terms_at_once =
            (NUMBERS_AT_ONCE / (numbers(most_met) * widest * side_by_side)).clamp(1, TERMS_AT_ONCE);
        groups.chunks(side_by_side).flat_map(|groups| self.evaluate_groups(groups, terms_at_once)).collect()
    }

    fn evaluate_groups(&self, groups: &[&[Model]], terms_at_once: usize) -> Vec<Result<Value, Error>> {
        let prepare = |model| Prepared::new(model, &self.parameters, &self.rows);
        let prepared: Vec<Result<Vec<_>, _>> =
            groups.iter().map(|group| group.iter().map(prepare).collect()).collect();
        let valid = prepared.iter().flatten().collect_vec();
        let zeros =
            |group: &&Vec<Prepared>| group.iter().map(|model| Some(model.zeros(&self.rows))).collect_vec();
        let mut totals = valid.iter().map(zeros).collect_vec();
        for terms in self.terms.chunks(terms_at_once) {
            let is_live = |&group: &usize| totals[group].iter().any(Option::is_some);
            let tasks = iproduct!((0..valid.len()).filter(is_live).collect_vec(), terms).collect_vec();
            let of_term = |&(group, term): &(usize, &Term)| match self.stop.is_cancelled() {
                true => Vec::new(),
                false => term.sums(&self.rows, valid[group], self.wants_information),
            };
            let each: Vec<_> = tasks.par_iter().map(of_term).collect();
            // In the terms' order, so that the threads leave no trace in the rounding.
            for ((group, term), mut sums) in tasks.into_iter().zip(each.into_iter().map(Vec::into_iter)) {
                for total in &mut totals[group] {
                    match (total.as_mut(), sums.next().flatten()) {
                        (Some(total), Some(sums)) => total.add(term.weights, &sums),
                        _ => *total = None,
                    }
                }
            }
        }
        let mut totals = totals.into_iter().flatten();
        let mut outcomes = Vec::new();
        for (group, prepared) in groups.iter().zip(&prepared) {
            outcomes.extend(group.iter().enumerate().map(|(nth, &model)| {
                let prepared = &prepared.as_ref().map_err(Error::clone)?[nth];
                self.value(model, prepared, totals.next().flatten().filter(|_| !self.stop.is_cancelled()))
            }));
        }
        outcomes
    }

    /// From the total of the terms, unless a block was singular. Its derivatives are by the parameters of the model for values
    /// that are multiplied by `scale`.
    fn value(
        &self,
        model: Model,
        &Prepared { scale, ref logs, .. }: &Prepared,
        total: Option<Sums>,
    ) -> Result<Value, Error> {
        let singular = || Error::new(Code::NotPositiveDefinite, "a block is singular");
        let integrated = |total: Sums| {
            let Some(variance) = model.effect_variance() else { return Some(total) };
            let place = self.parameters.iter().position(|&index| model.role(index) == Role::Effect);
            super::effects::integrated(total, self.rows.levels.count, variance * scale * scale, place)
        };
        let Sums { mut logdet, gram: products, derivatives, information, jacobian, .. } =
            total.and_then(integrated).ok_or_else(singular)?;
        // The residual comes last, so what is orthogonal to the others is what generalized least squares leaves of it.
        let (width, vectors) = (self.rows.vectors.len(), products.len().isqrt());
        let gram = SmallFactor::new(width, width, |a, b| products[a * vectors + b]).ok_or_else(singular)?;
        let pivot = |r: usize| gram.row(r)[r] * gram.row(r)[r];
        let direction = |r: usize| gram.backward((0..width).map(|other| f64::from(other == r)).collect());
        let between = |a: &[f64], form: &[f64], b: &[f64]| -> f64 {
            form.chunks(vectors).zip(a).map(|(row, weight)| weight * tile::dot(&row[..b.len()], b)).sum()
        };
        let along = |r: usize, form: &[f64]| {
            let weights = direction(r);
            between(&weights, form, &weights)
        };
        let (removed, quadratic) = (0..if self.restricted { width - 1 } else { 0 }, pivot(width - 1));
        logdet += removed.clone().map(|r| pivot(r).ln()).sum::<f64>();
        let of_logdet =
            |(trace, form): &(f64, Vec<f64>)| trace - removed.clone().map(|r| along(r, form)).sum::<f64>();
        let mut gradient = Gradient {
            parameters: self.parameters.clone(),
            of_logdet: derivatives.iter().map(of_logdet).collect(),
            of_quadratic: derivatives.iter().map(|(_, form)| -quadratic * along(width - 1, form)).collect(),
            information: information.chunks(derivatives.len().max(1)).map(<[f64]>::to_vec).collect(),
            ..Gradient::default()
        };
        if let Some(logs) = logs.as_ref().filter(|_| vectors > width) {
            let mut in_mean = gram.forward(products[width * vectors..][..width].to_vec());
            in_mean[width - 1] = 0.0;
            let t = Vec::from_iter(gram.backward(in_mean).into_iter().map(|weight| -weight).chain([1.0]));
            let z = Vec::from_iter(direction(width - 1).into_iter().map(|weight| weight * quadratic.sqrt()));
            let both =
                |form: &[f64]| [between(&z, form, &z), between(&t, form, &z).midpoint(between(&z, form, &t))];
            let effects = self.parameters.iter().position(|&index| model.role(index) == Role::Effect);
            let sums = ShiftSums {
                effects: effects.zip(model.scaled(scale * scale).effect_variance()),
                gap: logs.gap(),
                jacobian,
                rows: self.rows.len() as f64,
                observations: self.observations,
                products: [quadratic, both(&products)[1], between(&t, &products, &t)],
                forms: derivatives.iter().map(|(_, form)| both(form)).collect(),
            };
            sums.complete(&mut gradient.of_logdet, &mut gradient.of_quadratic, &mut gradient.information);
        }
        let gradient = gradient.divided(|index| model.unit(index) / model.scaled(scale * scale).unit(index));
        let loglik = -0.5 * (self.observations * TAU.ln() + logdet + quadratic) - jacobian.logs.hi;
        let value = Value { model, loglik, quadratic, error: 0.0, gradient, coefficients: None };
        (loglik.is_finite() && value.gradient.is_finite()).then_some(value).ok_or_else(singular)
    }
}
