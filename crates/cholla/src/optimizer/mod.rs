//! The search for the maximum of the likelihood: Powell's BOBYQA, with the variance profiled out.
//!
//! A [`Search`] does no I/O, and what it asks for depends only on what it has been told, on any CPU. So a
//! node that takes over a fit tells a fresh one the saved evaluations, and finds it where the last was.

mod curvature;
mod ending;
mod frame;
mod rehearsal;
mod scales;
mod space;
#[cfg(test)]
mod tests;
mod vecchia;

use std::collections::VecDeque;

use bobyqa::{Bobyqa, Config, Status};
use covariance::Model;
use serde::{Deserialize, Serialize};

use crate::api::{Code, Error, Estimates, Inference, Mean, Optimize, Parameters, invalid};
use frame::Frame;
use scales::Scales;
pub use scales::unbounded;
use space::Space;

const DEFAULT_EVALUATIONS: u32 = 150;
const MOST_EVALUATIONS: u32 = 1000;
/// A cost that meets BOBYQA's target, and so halts it at a point that has yet to be evaluated.
const STOP: f64 = -1e29;
/// Evaluating at this multiple of the best variance lowers the log-likelihood by about 1 a site.
const AWAY_FROM_ZERO: f64 = 20.0;

/// What the search needs of a saved evaluation.
#[derive(Clone, Debug)]
pub struct Value {
    /// The log-likelihood.
    pub loglik: f64,
    /// The log-determinant of the covariance matrix, with what REML adds to it.
    pub logdet: f64,
    /// `v' inv(Sigma) v`.
    pub quadratic: f64,
    /// Of the mean, unless it is zero.
    pub coefficients: Option<Estimates>,
}

/// The end of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    /// Unless it is the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covariance: Option<String>,
    /// The best point found.
    pub parameters: Parameters,
    /// The log-likelihood there.
    pub loglik: f64,
    /// Whether the optimizer met its tolerance.
    pub converged: bool,
    /// What to know before trusting it.
    pub warnings: Vec<String>,
    /// Coefficients, standard errors and AIC.
    #[serde(default)]
    pub inference: Inference,
}

/// What a search wants next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Evaluate these, side by side, and tell their outcomes in order.
    Evaluate(Vec<Model>),
    /// Nothing: this is the maximum.
    Done(Box<Estimate>),
    /// Nothing: there is no estimate to be had.
    Failed(Error),
}

/// One search for a maximum.
#[derive(Clone, Debug)]
pub struct Search {
    options: Optimize,
    scales: Scales,
    /// Why the likelihood has no maximum, if the data show that.
    unbounded: Option<String>,
    space: Space,
    frame: Frame,
    /// The peak of a rehearsal, if the frame is from one.
    expected: Option<Peak>,
    budget: usize,
    told: usize,
    asked: VecDeque<Query>,
    trials: Vec<Trial>,
    /// The outcome of the evaluation at the estimates themselves.
    confirmation: Option<Result<Value, Error>>,
    /// The outcomes round the estimates, for their standard errors.
    stencil: Vec<Result<Peak, Error>>,
}

#[derive(Clone, Debug)]
struct Query {
    purpose: Purpose,
    model: Model,
}

#[derive(Clone, Debug)]
enum Purpose {
    Trial(Vec<f64>),
    /// The same point at another variance, in case it was refused for a log-likelihood near zero.
    SecondChance(Vec<f64>),
    Confirmation,
    Curvature,
}

/// A point of the space whose outcome is known.
#[derive(Clone, Debug)]
struct Trial {
    x: Vec<f64>,
    outcome: Result<Peak, Error>,
    /// At the peak's variance.
    coefficients: Option<Estimates>,
}

/// The best that a point can do over all variances, or just its value if the variance is not profiled.
#[derive(Clone, Copy, Debug)]
pub struct Peak {
    /// The point, at its best variance.
    pub model: Model,
    /// The log-likelihood there.
    pub loglik: f64,
}

impl Peak {
    /// Scaling the matrix by `s` adds `n log s` to the log-determinant and divides the quadratic by `s`.
    pub fn of(options: &Optimize, sites: f64, at: Model, value: &Value) -> Self {
        if !space::profiles(&options.fixed) {
            return Self { model: at, loglik: value.loglik };
        }
        let n = observations(options, sites);
        let scale = value.quadratic / n;
        Self {
            model: at.scaled(scale),
            loglik: -0.5 * (value.logdet + n * (libm::log(std::f64::consts::TAU * scale) + 1.0)),
        }
    }
}

impl Search {
    /// Guesses the start and the bounds from the data.
    pub fn new(dataset: &geometry::Dataset, options: &Optimize) -> Result<Self, Error> {
        let budget = options.max_evaluations.unwrap_or(DEFAULT_EVALUATIONS);
        if !(2..=MOST_EVALUATIONS).contains(&budget) {
            let message = format!("max_evaluations is {budget}; it must be from 2 to {MOST_EVALUATIONS}");
            return Err(invalid(message));
        }
        let design = covariance::Design::new(dataset, &Mean::model(options.mean.as_ref()));
        let scales = Scales::of(dataset, &design.map_err(invalid)?);
        let space = Space::new(&scales, options)?;
        let frame = Frame::plain(space.limits().0, scales.sites);
        let (expected, asked, trials, confirmation, stencil) = Default::default();
        let unbounded = unbounded(dataset, options);
        let (options, budget) = (options.clone(), budget as usize);
        Ok(Self {
            options,
            scales,
            unbounded,
            space,
            frame,
            expected,
            budget,
            told: 0,
            asked,
            trials,
            confirmation,
            stencil,
        })
    }

    /// The next step. Asking again before telling gives the same one.
    pub fn ask(&mut self) -> Step {
        if self.asked.is_empty() {
            let mut refusals = self.trials.iter().filter_map(|trial| trial.outcome.as_ref().err());
            if let Some(error) = refusals.clone().find(|error| ends_the_search(error)) {
                return Step::Failed(error.clone());
            }
            if let (None, Some(error)) = (self.best(), refusals.next()) {
                // Small blocks can be factored where the whole matrix cannot.
                if self.room() > 0 && self.expected.is_some() {
                    self.forget_the_rehearsal(self.space.limits().0);
                    self.trials.clear();
                    return self.ask();
                }
                let message = format!("every starting point was refused; the first because {error}");
                return Step::Failed(Error { message, ..error.clone() });
            }
            let (wanted, converged) = self.replay();
            if converged && let Some(best) = self.far_from_the_rehearsal() {
                self.forget_the_rehearsal(best);
                return self.ask();
            }
            let queries = wanted
                .into_iter()
                .take(self.room())
                .map(|x| Query { model: self.trial(&x), purpose: Purpose::Trial(x) });
            self.asked = queries.collect();
            if self.asked.is_empty()
                && let Some(end) = self.conclude(converged)
            {
                return end;
            }
        }
        Step::Evaluate(self.asked.iter().map(|query| query.model).collect())
    }

    /// Takes the final outcome of the oldest point that was asked for and not yet told.
    pub fn tell(&mut self, outcome: Result<Value, Error>) {
        let Some(Query { purpose, model }) = self.asked.pop_front() else { return };
        self.told += 1;
        let inaccurate = outcome.as_ref().is_err_and(|error| error.code == Code::Inaccurate);
        let peak = |value: &Value| Peak::of(&self.options, self.scales.sites, model, value);
        match purpose {
            Purpose::Curvature => self.stencil.push(outcome.map(|value| peak(&value))),
            Purpose::Confirmation => self.confirmation = Some(outcome),
            Purpose::Trial(x) if inaccurate && self.space.profiles() && self.room() > 0 => {
                let model = self.space.model(&x, model.variance() * AWAY_FROM_ZERO);
                self.asked.push_back(Query { purpose: Purpose::SecondChance(x), model });
            }
            Purpose::Trial(x) | Purpose::SecondChance(x) => {
                let coefficients = outcome.as_ref().ok().and_then(|value| {
                    let scale = peak(value).model.variance() / model.variance();
                    value.coefficients.clone().map(|coefficients| ending::rescaled(coefficients, scale))
                });
                self.trials.push(Trial { x, outcome: outcome.map(|value| peak(&value)), coefficients });
            }
        }
    }

    /// How many more trials the budget allows, with one evaluation kept for the confirmation.
    fn room(&self) -> usize {
        self.budget.saturating_sub(self.told + self.asked.len() + usize::from(self.space.profiles()))
    }

    fn best(&self) -> Option<(&Trial, Peak)> {
        let peaks = self.trials.iter().filter_map(|t| Some((t, *t.outcome.as_ref().ok()?)));
        peaks.max_by(|(_, a), (_, b)| a.loglik.total_cmp(&b.loglik))
    }

    /// Any variance gives the same profile. But the tolerance is relative to the log-likelihood, so one
    /// near zero is slow or refused, and the search steps aside from it.
    fn trial(&self, x: &[f64]) -> Model {
        let Some(peak) = self.best().map(|(_, peak)| peak).or(self.expected) else {
            return self.space.model(x, self.space.first_variance());
        };
        let aside = if peak.loglik.abs() < 0.5 * self.scales.sites { AWAY_FROM_ZERO } else { 1.0 };
        self.space.model(x, aside * self.space.variance_like(x, peak.model))
    }

    /// Runs BOBYQA from its start over the known trials. Returns the points that it wants next, and
    /// whether it converged instead.
    fn replay(&self) -> (Vec<Vec<f64>>, bool) {
        let (lower, upper) = self.frame.limits(&self.space);
        let dimensions = lower.len();
        let mut y = vec![0.0; dimensions];
        if dimensions == 0 {
            return if self.trials.is_empty() { (vec![y], false) } else { (Vec::new(), true) };
        }
        let mut config = Config::new(dimensions);
        // The start and its neighbours along each axis do not depend on any value.
        let opening = 2 * dimensions + 1;
        // Parameters that are entangled need a full quadratic model.
        config.npt = (dimensions + 1) * (dimensions + 2) / 2;
        config.prima_parity = false;
        (config.rho_begin, config.rho_end) = self.frame.radii;
        match self.expected {
            Some(_) if self.is_as_rehearsed(opening) => config.npt = opening,
            // The frame's units may be far too short along a ridge.
            Some(_) => config.rho_end /= 4.0,
            None => {}
        }
        config.max_fun = 2 * MOST_EVALUATIONS as usize;
        config.f_target = STOP;
        let (mut wanted, mut costs) = (Vec::new(), Vec::new());
        let cost = |y: &[f64]| {
            let (x, outside) = self.frame.point(&self.space, y);
            let cost = match self.trials.iter().find(|trial| trial.x == x).map(|trial| &trial.outcome) {
                Some(Ok(peak)) => outside - peak.loglik,
                Some(Err(_)) => self.penalty(&costs, opening),
                None => {
                    wanted.push(x);
                    if costs.len() + 1 < opening { 0.0 } else { STOP }
                }
            };
            costs.push(cost);
            cost
        };
        let status = Bobyqa::new(dimensions, config)
            .map_or_else(|status| status, |mut solver| solver.minimize(cost, &mut y, &lower, &upper).status);
        let converged = wanted.is_empty() && status == Status::Converged;
        (wanted, converged)
    }

    /// The cost of a refused point: a little worse than its neighbours. Infinity would wreck the model.
    fn penalty(&self, costs: &[f64], opening: usize) -> f64 {
        let worst = if costs.len() < opening {
            let peaks = self.trials.iter().take(opening).filter_map(|trial| trial.outcome.as_ref().ok());
            peaks.map(|peak| -peak.loglik).reduce(f64::max)
        } else {
            costs.iter().rev().take(opening).copied().reduce(f64::max)
        };
        worst.unwrap_or(0.0) + 1.0
    }
}

/// REML is the likelihood of the contrasts that the mean does not enter, and those are fewer.
fn observations(options: &Optimize, sites: f64) -> f64 {
    sites - Mean::model(options.mean.as_ref().filter(|mean| mean.reml)).terms() as f64
}

/// Whether other parameters would fare no better. One point may need the whole factor, and its memory, where the
/// others do not.
fn ends_the_search(error: &Error) -> bool {
    !matches!(error.code, Code::NotPositiveDefinite | Code::Inaccurate | Code::TooLarge)
}
