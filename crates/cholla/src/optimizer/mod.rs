//! The search for the maximum of the likelihood, and for what a fit says besides.
//!
//! | file          | subject                                                                    |
//! |---------------|----------------------------------------------------------------------------|
//! | `space`       | the coordinates and their bounds, from the `scales` of the data            |
//! | `start`       | the warm start, on Vecchia's approximation                                 |
//! | `scoring`     | Fisher scoring, with steps from a `quadratic` model                        |
//! | `correction`  | the true curvature for those steps, as the warm start has measured it      |
//! | `tip`         | its steps where the likelihood has no gradient                             |
//! | `uncertainty` | standard errors                                                            |
//! | `intervals`   | profile likelihood intervals                                               |
//! | `hypothesis`  | what a likelihood-ratio test assumes, and its null distribution            |
//! | `ending`      | what follows the climb: those three, and the result                        |
//!
//! A [`Search`] does no I/O, and what it asks for depends only on its first model and on what it has been told, on
//! any CPU. So a node that takes over a fit tells a fresh one the saved evaluations, and finds it where the last was.

pub mod chi_squared;
mod correction;
mod ending;
mod hypothesis;
mod intervals;
mod quadratic;
mod scales;
mod scoring;
mod space;
mod start;
#[cfg(test)]
mod tests;
mod tip;
mod uncertainty;
mod value;

use std::collections::VecDeque;

use covariance::{Extension, Model};
use geometry::MarkedSites;
use serde::{Deserialize, Serialize};

pub use self::correction::Correction;
use self::ending::{Ending, Errand};
use self::scales::Scales;
pub use self::scales::unbounded;
use self::scoring::{Climb, Next};
use self::space::Space;
pub use self::value::{Scale, Value};
use crate::api::{Code, Error, Inference, Information, Mean, Optimize, Parameters, invalid, model_named};

const DEFAULT_EVALUATIONS: u32 = 150;
const MOST_EVALUATIONS: u32 = 1000;
/// A climb ends when it predicts less gain in log-likelihood: it is then within 0.06 standard errors of the peak.
const TOLERANCE: f64 = 0.002;
/// An evaluation's tolerance is relative, so a log-likelihood below this much for each site is slow to vouch for.
const NEAR_ZERO: f64 = 0.25;
/// The matrix is then evaluated times this, which lowers the log-likelihood by 0.8 for each site. The errors of that
/// evaluation do not grow when it is scaled back.
const ASIDE: f64 = 0.25;
/// A model that is refused as inaccurate is tried again times this. That lowers the log-likelihood by 0.9 for each
/// site, and shrinks the quadratic form with its rounding errors.
const SECOND_CHANCE: f64 = 16.0;

/// A value is too blurred to steer by if rescaling leaves an error above this share of the log-likelihood and the sites.
const BLURRED: f64 = 1e-6;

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
    /// Whether that is not to be shown, because it could not be vouched for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withholds_loglik: bool,
    /// Whether the optimizer met its tolerance.
    pub converged: bool,
    /// What to know before trusting it.
    pub warnings: Vec<String>,
    /// Coefficients, standard errors and AIC.
    #[serde(default)]
    pub inference: Inference,
}

/// Where a search begins.
#[derive(Clone, Debug, PartialEq)]
pub struct Start {
    /// The first model to evaluate.
    pub model: Model,
    /// For the steps near it.
    pub correction: Option<Correction>,
}

impl From<Model> for Start {
    fn from(model: Model) -> Self {
        Self { model, correction: None }
    }
}

/// What a search wants next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Evaluate these with the [derivatives](Search::derivatives) that it needs, side by side, and tell their outcomes in order.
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
    climb: Climb,
    /// How many more evaluations the climb may have.
    budget: u32,
    ending: Option<Ending>,
    asked: VecDeque<Query>,
    /// An error that other parameters would meet too.
    failure: Option<Error>,
}

/// A model whose likelihood is wanted, and the factor on its matrix in the evaluation.
#[derive(Clone, Debug)]
struct Query {
    /// None for the climb.
    errand: Option<Errand>,
    model: Model,
    factor: f64,
    /// Whether the model is the best multiple of one that was just evaluated.
    is_best: bool,
}

impl Search {
    /// Checks the options, and guesses the start and the bounds from the data.
    pub fn new(dataset: &geometry::Dataset, options: &Optimize) -> Result<Self, Error> {
        let budget = options.max_evaluations.unwrap_or(DEFAULT_EVALUATIONS);
        if !(2..=MOST_EVALUATIONS).contains(&budget) {
            let message = format!("max_evaluations is {budget}; it must be from 2 to {MOST_EVALUATIONS}");
            return Err(invalid(message));
        }
        let design = covariance::Design::with_noise(
            dataset,
            &Mean::model(options.mean.as_ref()),
            options.noise.as_ref(),
        );
        let marked = marked(dataset, options)?;
        let scales = Scales::of(&marked, &design.map_err(invalid)?);
        let space = Space::new(&scales, options)?;
        ending::check(options, &scales, &space)?;
        let start = space.nearest(&space.guess);
        let centre = marked.resolved_marks(&start.metric()).map_err(invalid)?.centre;
        let climb = Climb::new(space, start, TOLERANCE);
        // Those take further steps from the peak.
        let goes_on = !options.intervals.is_empty()
            || !options.test.is_empty()
            || options.information == Some(Information::Observed);
        Ok(Self {
            options: Optimize { centre, ..options.clone() },
            scales,
            unbounded: unbounded(dataset, options),
            climb: if goes_on { climb } else { climb.skipping_last_gradient() },
            budget,
            ending: None,
            asked: VecDeque::new(),
            failure: None,
        })
    }

    /// Its options, with the centre filled in if the model has one.
    pub fn options(&self) -> &Optimize {
        &self.options
    }

    /// A new search over all the `rows` of a dataset, with the scales and the bounds that this one has from a sample of them.
    pub fn over(mut self, rows: usize) -> Self {
        (self.scales.sites, self.climb.space.scale) = (rows, value::Scale::new(&self.options, rows));
        self
    }

    /// Makes a new search begin at its warm start, or at what an earlier driver submitted.
    pub fn starting_at(self, start: impl Into<Start>) -> Self {
        let Start { model: first, correction } = start.into();
        let factor = self.climb.space.scale.fixed(&first).map_or(1.0, f64::recip);
        let query = Query { errand: None, model: first.scaled(1.0 / factor), factor, is_best: false };
        Self { climb: self.climb.starting_at(query.model, correction), asked: [query].into(), ..self }
    }

    /// The parameters whose derivatives it needs at the models that it has just asked for.
    pub fn derivatives(&self) -> Vec<String> {
        let space = &self.climb.space;
        let is_needed = self.ending.is_some() || self.climb.needs_gradient();
        space
            .parameters()
            .into_iter()
            .filter(|_| is_needed)
            .filter_map(|index| space.guess.names().nth(index))
            .map(Into::into)
            .collect()
    }

    /// The next step. Asking again before telling gives the same one.
    pub fn ask(&mut self) -> Step {
        if let Some(error) = &self.failure {
            return Step::Failed(error.clone());
        }
        if self.asked.is_empty() {
            let wanted = match (self.climb.next(), self.climb.best()) {
                (&Next::Try(model), _) if self.budget > 0 => vec![(None, model)],
                (_, None) => {
                    let error = &self.climb.refusals()[0];
                    let message = format!("every starting point was refused; the first because {error}");
                    return Step::Failed(Error { message, ..error.clone() });
                }
                (_, Some(_)) => {
                    let ending = self
                        .ending
                        .get_or_insert_with(|| Ending::new(&self.options, &self.scales, &self.climb));
                    let wanted = ending.wanted();
                    if wanted.is_empty() {
                        let mut estimate = ending.estimate(&self.options);
                        estimate
                            .warnings
                            .extend(self.scales.warning().into_iter().chain(self.unbounded.clone()));
                        return Step::Done(Box::new(estimate));
                    }
                    wanted.into_iter().map(|(errand, model)| (Some(errand), model)).collect()
                }
            };
            let factor = self.climb.best().map_or(1.0, |best| self.factor_for(best.value.loglik));
            self.asked = wanted
                .into_iter()
                .map(|(errand, model)| Query { errand, model, factor, is_best: false })
                .collect();
        }
        Step::Evaluate(self.asked.iter().map(|query| query.model.scaled(query.factor)).collect())
    }

    /// Takes the final outcome of the oldest model that was asked for and not yet told.
    pub fn tell(&mut self, mut outcome: Result<Value, Error>) {
        let Some(query) = self.asked.pop_front() else { return };
        self.budget = self.budget.saturating_sub(1);
        let may_repeat = !query.is_best && (self.budget > 0 || query.errand.is_some());
        if let (None, Ok(value)) = (query.errand, &outcome)
            && let Some(model) = self.sharpening(value)
        {
            match model.validate() {
                Ok(()) if may_repeat => {
                    return self.asked.push_back(Query { model, factor: 1.0, is_best: true, ..query });
                }
                Ok(()) => {}
                Err(why) => {
                    let message = format!("the best variance is out of range ({why}); rescale the values");
                    outcome = Err(Error::new(Code::Inaccurate, message));
                }
            }
        }
        match outcome.as_ref().map_err(|error| error.code) {
            Err(Code::Inaccurate)
                if query.factor != SECOND_CHANCE && !self.climb.space.scale.is_rigid && may_repeat =>
            {
                return self.asked.push_back(Query { factor: SECOND_CHANCE, ..query });
            }
            // One model may need the whole factor, and its memory, where the others do not.
            Ok(_) | Err(Code::NotPositiveDefinite | Code::Inaccurate | Code::TooLarge) => {}
            Err(_) => self.failure = outcome.as_ref().err().cloned(),
        }
        let outcome = outcome.map(|value| self.climb.space.scale.times(value, 1.0 / query.factor));
        match (query.errand, &mut self.ending) {
            (Some(errand), Some(ending)) => ending.tell(errand, outcome),
            _ => self.climb.tell(outcome),
        }
    }

    /// The best multiple of an evaluated model, if that is so far away that the likelihood there does not follow from this one.
    fn sharpening(&self, value: &Value) -> Option<Model> {
        let scale = &self.climb.space.scale;
        let best = scale.best(value.clone());
        let is_sharp = best.error / (best.loglik.abs() + scale.observations) <= BLURRED;
        (!is_sharp).then_some(best.model)
    }

    /// The factor on the matrix for an evaluation whose log-likelihood would otherwise be about this.
    fn factor_for(&self, loglik: f64) -> f64 {
        let is_near_zero = loglik.abs() < NEAR_ZERO * self.scales.sites as f64;
        if is_near_zero && !self.climb.space.scale.is_rigid { ASIDE } else { 1.0 }
    }
}

/// The dataset's sites, with the further columns that a search with these options reads.
fn marked(dataset: &geometry::Dataset, options: &Optimize) -> Result<MarkedSites, Error> {
    let has_time = model_named(options.covariance.as_deref())?.has(Extension::Spacetime);
    MarkedSites::read(dataset, &options.marks(), has_time).map_err(invalid)
}
