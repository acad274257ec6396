//! A stand-in for the likelihood that takes a fraction of a second: Vecchia's, by blocks.
//!
//! Each block of neighbouring sites is conditioned on the nearest earlier sites, in a coarse-to-fine order. It only
//! guides the search; nothing that a fit reports comes from it.

use std::f64::consts::TAU;
use std::sync::Arc;

use api::{Code, Error};
use covariance::{Model, SmallFactor};
use geometry::Metric;
use itertools::Itertools;
use likelihood::{Gradient, ShiftSums};
use tokio_util::sync::CancellationToken;

use super::blocks::Blocks;
use super::crew::{self, Chore, Crew};
use super::sums::Sums;
use super::terms::{Rows, Term, scale_for};
use super::totals::{Addends, NUMBERS_AT_ONCE, Wanted};
use crate::scoring::{Climb, Next};
use crate::surplus::Surplus;
use crate::{Scale, Value};

/// A part has at least so many terms, and there are at most so many parts.
const PARTS: (usize, usize) = (24, 128);
/// If the sums have more numbers than this, the terms are all one part.
const MOST_NUMBERS_OF_A_PART: usize = 2_048;
/// A log-likelihood with a larger error than this is no guide.
const BLURRED: f64 = 1e-5;

/// A row's place along four axes, and its value.
pub type Row = ([f64; 4], f64);

#[derive(Clone)]
pub struct Vecchia {
    rows: Arc<Rows>,
    terms: Arc<[Term]>,
    wanted: Wanted,
    restricted: bool,
    /// The number of sites, less that of coefficients if the likelihood is restricted.
    observations: f64,
    /// Once this is cancelled, every evaluation fails at once.
    stop: CancellationToken,
    crew: Arc<dyn Crew>,
    chore: Chore,
    surplus: Option<Arc<Surplus>>,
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
            wanted: Wanted { parameters, information: true },
            crew: Arc::new(()),
            chore: Arc::new(|| false),
            surplus: None,
            restricted,
            stop: stop.clone(),
        }
    }

    /// The same, with its gradient by other parameters. It is several times quicker with none.
    pub fn by(&self, parameters: Vec<usize>) -> Self {
        Self { wanted: Wanted { parameters, ..self.wanted }, ..self.clone() }
    }

    /// The same, with the help of other nodes, and a `chore` to do while they work.
    pub fn with(self, crew: Arc<dyn Crew>, chore: Chore) -> Self {
        Self { crew, chore, ..self }
    }

    /// The same, with this added to every value.
    pub fn plus(self, surplus: Option<Arc<Surplus>>) -> Self {
        Self { surplus, ..self }
    }

    /// The same from other terms of its blocks.
    pub fn of(&self, terms: Vec<Term>) -> Self {
        Self { terms: terms.into(), ..self.clone() }
    }

    /// The same in half the time, with an information that means nothing.
    pub fn without_information(&self) -> Self {
        Self { wanted: Wanted { information: false, ..self.wanted.clone() }, ..self.clone() }
    }

    /// Whether it is the exact likelihood, but for rounding.
    pub fn is_exact(&self) -> bool {
        self.terms.first().is_some_and(|term| term.sites.len() == self.rows.len())
    }

    /// Where each row lies under a metric, and its value less the mean by ordinary least squares. None if it is out of scale.
    pub fn rows(&self, metric: &Metric) -> Vec<Row> {
        let Ok(sites) = self.rows.marked.place(metric) else { return Vec::new() };
        let values = &self.rows.vectors[self.rows.vectors.len() - 1];
        (0..sites.len()).map(|site| (sites.placed(site).map(|it| it.hi), values.at(site))).collect()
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
        let whole = Addends {
            rows: &self.rows,
            terms: &self.terms,
            part: self.terms.len().max(1),
            wanted: &self.wanted,
        };
        let numbers = whole.numbers(self.rows.effects());
        let is_whole = numbers > MOST_NUMBERS_OF_A_PART || self.rows.are_transformed();
        let part = if is_whole { whole.part } else { self.terms.len().div_ceil(PARTS.1).max(PARTS.0) };
        let evaluate = |models: &[Model]| {
            let all = crew::parts(Addends { part, ..whole }, models, (&*self.crew, &self.chore), &self.stop);
            let totals = all.into_iter().map(|parts| parts?.into_iter().reduce(Sums::joined));
            models.iter().zip(totals).map(|(&model, total)| self.value(model, total)).collect_vec()
        };
        models
            .chunks((NUMBERS_AT_ONCE / (numbers * whole.part.div_ceil(part))).max(1))
            .flat_map(evaluate)
            .collect()
    }

    /// From the total of the terms, unless a block was singular. Its derivatives are by the parameters of the model for values
    /// that are multiplied by `scale`.
    fn value(&self, model: Model, total: Option<Sums>) -> Result<Value, Error> {
        let (scale, logs) = (scale_for(&model), self.rows.logs(&model).map_err(api::invalid)?);
        let singular = || Error::new(Code::NotPositiveDefinite, "a block is singular");
        let variances = model.scaled(scale * scale).block_variances();
        let of_block = |(place, &index)| Some((place, self.rows.block_of(&model, index)?));
        let places = self.wanted.parameters.iter().enumerate().filter_map(of_block).collect_vec();
        let integrated = |total: Sums| match self.rows.effects() {
            0 => Some(total),
            _ => super::effects::integrated(total, (self.rows.blocks(), variances), &places),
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
            parameters: self.wanted.parameters.clone(),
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
            let sums = ShiftSums {
                effects: places.iter().map(|&(place, block)| (place, variances[block])).collect(),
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
        let value = self.surplus.iter().fold(value, |value, surplus| surplus.added_to(value));
        (loglik.is_finite() && value.gradient.is_finite()).then_some(value).ok_or_else(singular)
    }
}
