//! The search for the maximum of the likelihood, and for what a fit says besides.
//!
//! | file          | subject                                                                    |
//! |---------------|----------------------------------------------------------------------------|
//! | `space`       | the coordinates and their bounds, from the `scales` of the data            |
//! | `components`  | the starts and the bounds that each part of a richer model states          |
//! | `shift`       | the start, the bounds and the axis of the shift of a model of logarithms   |
//! | `surplus`     | the part of the Jacobian that the search for that shift leaves out         |
//! | `start`       | the warm start: a survey of the peaks, on Vecchia's approximation          |
//! | `panel_start` | the same for a model of panels, on a sample, and then on a draft           |
//! | `peaks`       | the exact climbs to those that may be the highest                          |
//! | `scoring`     | Fisher scoring, with steps from a `quadratic` model                        |
//! | `correction`  | the true curvature for those steps, as the warm start has measured it      |
//! | `newton`      | the same, measured by a climb itself once it has stalled                   |
//! | `tip`         | its steps where the likelihood has no gradient                             |
//! | `closer`      | a closer approach to the peak, for the observed information                |
//! | `uncertainty` | standard errors                                                            |
//! | `intervals`   | profile likelihood intervals                                               |
//! | `hypothesis`  | what a likelihood-ratio test assumes, and its null distribution            |
//! | `ending`      | what follows the climb: those three, and the result                        |
//! | `smooth_terms` | the note on coefficients whose standard errors may be too small           |
//! | `scores`      | how well a fitted model predicts, for a validation                         |
//! | `coverage`    | whether a validation's intervals cover alike all over the map              |
//!
//! A [`Search`] does no I/O, and what it asks for depends only on its [`Start`] and on what it has been told, on
//! any CPU. So a node that takes over a fit tells a fresh one the saved evaluations, and finds it where the last was.

pub mod chi_squared;
mod closer;
mod components;
mod correction;
pub mod coverage;
mod ending;
mod hypothesis;
mod intervals;
mod newton;
mod orthogonal;
mod panel_start;
mod peaks;
mod quadratic;
mod scales;
pub mod scores;
mod scoring;
mod shift;
mod smooth_terms;
mod space;
mod start;
mod surplus;
#[cfg(test)]
mod tests;
mod tip;
mod uncertainty;
mod value;

use std::collections::VecDeque;

use api::{Code, Error, Inference, Information, Optimize, Parameters, invalid};
use covariance::{Design, Local, MAX_KNOTS, MAX_LEVELS, MeanError, Model, check_knots};
use geometry::MarkedSites;
use serde::{Deserialize, Serialize};

use self::closer::Closer;
pub use self::correction::Correction;
use self::ending::Ending;
pub use self::intervals::DEFAULT_LEVEL;
pub use self::panel_start::bytes_for_large_panel;
use self::peaks::Peaks;
use self::scales::Scales;
use self::scoring::Climb;
use self::space::Space;
pub use self::start::crew::{Crew, Errand, Helper, Receipt, Subtotals};
pub use self::value::{PROMISED, Scale, Value};

const DEFAULT_EVALUATIONS: u32 = 400;
const MOST_EVALUATIONS: u32 = 1000;
/// How often a fit goes on from a higher model that a test or an interval has met.
const MOST_RESUMPTIONS: u32 = 3;
/// A climb ends when it predicts less gain in log-likelihood: it is then within 0.06 standard errors of the peak.
const TOLERANCE: f64 = 0.002;
/// An evaluation's tolerance is relative, so a log-likelihood below this much for each site is slow to vouch for.
const NEAR_ZERO: f64 = 0.25;
/// The matrix is then evaluated times this, which lowers the log-likelihood by 0.8 for each site. The errors of that
/// evaluation do not grow when it is scaled back.
const ASIDE: f64 = 0.25;
/// But a point that may be the peak should vouch for the fit's log-likelihood. An evaluation's bound is within half of the
/// promise, so the log-likelihood is lowered only to this multiple of its size.
const WIDENING: f64 = 1.9;
/// That is too dear below this much for each site: for a point with a gradient, and for a step that is expected to be the last.
const VOUCHING: [f64; 2] = [0.02, 1e-3];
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
    /// The dataset's names for its coordinates. Earlier releases did not save them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub axes: Vec<String>,
    /// That of the model's scale, if it has one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale_centre: Vec<f64>,
}

/// The columns of a dataset that a search reads.
pub struct Data {
    marked: MarkedSites,
    design: Design,
    /// Only for a model of panels.
    dataset: Option<geometry::Dataset>,
}

/// Where a search begins.
#[derive(Clone, Debug, PartialEq)]
pub struct Start {
    /// The first model to evaluate.
    pub model: Model,
    /// For the steps near it.
    pub correction: Option<Correction>,
    /// Nothing unless it comes from a survey.
    pub leads: Option<Leads>,
}

/// Further models that the warm start has found worth a climb, each by its values. The ledger keeps these field names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leads {
    /// Those that may lead to a higher peak than the first.
    rivals: Vec<Vec<f64>>,
    /// Those for the maximum under the user's hypothesis, and under isotropy.
    under: [Vec<Vec<f64>>; 2],
    /// Those on a ridge that takes the end of an interval further, each with the number of that end.
    ends: Vec<(usize, Vec<f64>)>,
    /// Sought only for a test or an interval.
    #[serde(default)]
    doubtful: Vec<Doubtful>,
    /// Whether the warm start had all the data, and has made the [second starts](Peaks::try_again) itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_tried_again: bool,
}

/// A field that the data hardly tell from none, so that its range and shape may be those of a peak of chance. See
/// `journal/bugs/doubtful-fields.md`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Doubtful {
    /// The place of its variance in the model.
    variance: usize,
    /// How much lower the log-likelihood is without it.
    worth: f64,
}

impl From<Model> for Start {
    fn from(model: Model) -> Self {
        Self { model, correction: None, leads: None }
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
    axes: Vec<String>,
    scales: Scales,
    /// Why the likelihood has no maximum, if the data show that.
    unbounded: Option<String>,
    /// Why the model has no effects if the data need them, or why some stations lack theirs.
    lacks_effects: Option<String>,
    peaks: Peaks,
    leads: Leads,
    resumptions: u32,
    /// How many more evaluations the climbs may have.
    budget: u32,
    closer: Option<Closer>,
    ending: Option<Ending>,
    asked: VecDeque<Query>,
    /// An error that other parameters would meet too.
    failure: Option<Error>,
}

/// A model whose likelihood is wanted, and the factor on its matrix in the evaluation.
#[derive(Clone, Debug)]
struct Query {
    purpose: Purpose,
    model: Model,
    factor: f64,
    /// Whether the model is the best multiple of one that was just evaluated.
    is_best: bool,
}

/// What an evaluation is for.
#[derive(Clone, Copy, Debug)]
enum Purpose {
    /// The climb with this number.
    Climb(usize),
    Closer,
    Ending(ending::Errand),
}

impl Search {
    /// Checks the options, and guesses the start and the bounds from the data.
    pub fn new(dataset: &geometry::Dataset, options: &Optimize) -> Result<Self, Error> {
        Ok(Self::with_data(dataset, options)?.0)
    }

    /// The same, with what it has read of the dataset, for a [warm start](Self::warm_start).
    pub fn with_data(dataset: &geometry::Dataset, options: &Optimize) -> Result<(Self, Data), Error> {
        let budget = options.max_evaluations.unwrap_or(DEFAULT_EVALUATIONS);
        if !(2..=MOST_EVALUATIONS).contains(&budget) {
            let message = format!("max_evaluations is {budget}; it must be from 2 to {MOST_EVALUATIONS}");
            return Err(invalid(message));
        }
        let (model, mean) = (options.model()?, api::Mean::model(options.mean.as_ref()));
        let localize =
            |term| Local::new(term, dataset, (&mean, options.noise.as_ref()), model.shift().is_some());
        let localized = model.local_term().map(localize).transpose().map_err(invalid)?;
        let marked = marked(localized.as_ref().map_or(dataset, |it| &it.1), options)?;
        let (options, of_scale) = components::scale::decided(options, dataset, marked.sites())?;
        let options = &options;
        let unbounded = scales::unbounded(&marked, dataset.values(), options);
        let (options, lacks_effects) =
            &components::effects::decided(&Optimize { kinds: marked.kinds(), ..options.clone() }, &marked)?;
        let levels = options.model()?.effect_variance().map_or(0, |_| marked.levels().count);
        let indicators = if components::effects::join(&marked, levels) { 0 } else { levels };
        if options.model()?.is_of_panels() {
            components::panel::check(&options.model()?, &marked)?;
        } else if indicators > MAX_LEVELS {
            return Err(invalid(MeanError::TooManyLevels(levels)));
        }
        let knots = check_knots(marked.knots(MAX_KNOTS), indicators).map_err(invalid)?;
        let (design, shifts) = shift::design(dataset, options, marked.sites().noise().map(|it| &**it))?;
        let mut scales = Scales::of(&marked, &design, unbounded.is_some()).with_slopes(&marked, &knots);
        if options.model()?.has(covariance::Extension::Bivariate) {
            options.model()?.check_noise(&options.marks()).map_err(invalid)?;
            scales = scales.of_pollutants(&marked, &design);
        }
        if options.model()?.has(covariance::Extension::Nested)
            || !options.test.is_empty()
            || !options.intervals.is_empty()
        {
            scales = scales.with_finest_variance(&marked, &design, levels > 0);
        }
        let scales =
            Scales { levels_a_row: levels as f64 / dataset.len() as f64, of_scale, shifts, ..scales };
        let space = Space::new(&scales, options)?;
        ending::check(options, &scales, &space)?;
        let start = space.nearest(&space.guess);
        let centre = marked.resolved_marks(&start.metric()).map_err(invalid)?.centre;
        let climb = Climb::new(space, start, TOLERANCE);
        // Those take further steps from the peak.
        let goes_on = !options.intervals.is_empty()
            || !options.test.is_empty()
            || options.information == Some(Information::Observed);
        let search = Self {
            options: Optimize { centre, ..options.clone() },
            axes: dataset.axes(),
            scales,
            unbounded,
            lacks_effects: lacks_effects.clone(),
            peaks: Peaks::new(if goes_on { climb } else { climb.skipping_last_gradient() }),
            leads: Leads::default(),
            resumptions: 0,
            budget,
            closer: None,
            ending: None,
            asked: VecDeque::new(),
            failure: None,
        };
        Ok((search, Data { marked, design, dataset: start.is_of_panels().then(|| dataset.clone()) }))
    }

    /// Its options, with the centre filled in if the model has one.
    pub fn options(&self) -> &Optimize {
        &self.options
    }

    /// A new search over all the `rows` of a dataset, with the scales and the bounds that this one has from a sample of them.
    pub fn over(mut self, rows: usize) -> Self {
        let mut climb = self.peaks.first().clone();
        (self.scales.sites, climb.space.scale) = (rows, value::Scale::new(&self.options, rows));
        Self { peaks: Peaks::new(climb), ..self }
    }

    /// Makes a new search begin at its warm start, or at what an earlier driver submitted.
    pub fn starting_at(self, start: impl Into<Start>) -> Self {
        let Start { model: first, correction, leads } = start.into();
        let (space, leads) = (self.space(), leads.unwrap_or_default());
        let factor = space.scale.fixed(&first).map_or(1.0, f64::recip);
        let query =
            Query { purpose: Purpose::Climb(0), model: first.scaled(1.0 / factor), factor, is_best: false };
        let mut peaks = Peaks::new(self.peaks.first().clone().starting_at(query.model, correction));
        peaks.has_tried_again = leads.has_tried_again;
        for rival in &leads.rivals {
            peaks.add(Climb::from(&first.with_values(rival), space.clone(), TOLERANCE));
        }
        Self { peaks, leads, asked: [query].into(), ..self }
    }

    fn space(&self) -> &Space {
        &self.peaks.first().space
    }

    /// The parameters whose derivatives it needs at the models that it has just asked for.
    pub fn derivatives(&self) -> Vec<String> {
        let space = self.space();
        let is_needed = self.ending.is_some() || self.peaks.first().needs_gradient();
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
        while self.asked.is_empty() {
            self.peaks.try_again(&self.scales);
            let climbs = self.peaks.wanted().into_iter().take(self.budget as usize);
            let mut wanted = Vec::from_iter(climbs.map(|(nth, model)| (Purpose::Climb(nth), model)));
            let best = self.peaks.highest().best().map(|best| self.space().as_evaluated(&best.value).loglik);
            if wanted.is_empty() && best.is_none() {
                let error = &self.peaks.first().refusals()[0];
                let message = format!("every starting point was refused; the first because {error}");
                return Step::Failed(components::effects::advised(
                    Error { message, ..error.clone() },
                    &self.space().guess,
                ));
            } else if let Some(model) = wanted.is_empty().then(|| self.closing_in()).flatten() {
                wanted.push((Purpose::Closer, model));
            } else if wanted.is_empty() {
                let climb = self
                    .closer
                    .as_ref()
                    .and_then(Closer::arrived)
                    .unwrap_or_else(|| self.peaks.highest().clone());
                let Self { options, scales, peaks, leads, .. } = self;
                let ending =
                    self.ending.get_or_insert_with(|| Ending::new(options, scales, &climb, peaks, leads));
                wanted.extend(ending.wanted().into_iter().map(|(it, model)| (Purpose::Ending(it), model)));
                match (wanted.is_empty(), ending.higher()) {
                    (false, _) => {}
                    (_, Some(_)) if self.resumptions == MOST_RESUMPTIONS => ending.give_up(),
                    (_, Some(model)) => {
                        let mut space = Space::new(scales, options).expect("it was made before");
                        space.keeps_order = false;
                        peaks.add(Climb::from(&model, space, TOLERANCE));
                        (self.closer, self.ending, self.resumptions) = (None, None, self.resumptions + 1);
                    }
                    (_, None) if let Some(error) = ending.refusal() => return Step::Failed(error),
                    (_, None) => {
                        let mut estimate =
                            Estimate { axes: self.axes.clone(), ..ending.estimate(options, scales) };
                        estimate.warnings.extend(scales.warning().into_iter().chain(self.unbounded.clone()));
                        estimate.warnings.extend(self.lacks_effects.clone());
                        return Step::Done(Box::new(estimate));
                    }
                }
            }
            let is_first_climb = matches!(wanted[..], [(Purpose::Climb(0), _)]);
            let least = is_first_climb.then(|| VOUCHING[usize::from(!self.peaks.first().needs_gradient())]);
            let factor = best.map_or(1.0, |loglik| self.factor_for(loglik, least));
            self.asked = wanted
                .into_iter()
                .map(|(purpose, model)| Query { purpose, model, factor, is_best: false })
                .collect();
        }
        Step::Evaluate(self.asked.iter().map(|query| query.model.scaled(query.factor)).collect())
    }

    /// The next model of the closer approach to the summit, if the fit needs one and it is not over.
    fn closing_in(&mut self) -> Option<Model> {
        let is_observed =
            self.options.standard_errors && self.options.information == Some(Information::Observed);
        if is_observed && self.closer.is_none() && self.ending.is_none() {
            self.closer = Closer::new(self.peaks.summit()?);
        }
        self.closer.as_ref()?.wanted()
    }

    /// Takes the final outcome of the oldest model that was asked for and not yet told.
    pub fn tell(&mut self, mut outcome: Result<Value, Error>) {
        let Some(query) = self.asked.pop_front() else { return };
        let is_climb = matches!(query.purpose, Purpose::Climb(_));
        self.budget = self.budget.saturating_sub(is_climb.into());
        let may_repeat = !query.is_best && (self.budget as usize > self.asked.len() || !is_climb);
        if let (true, Ok(value)) = (is_climb, &outcome)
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
                if query.factor != SECOND_CHANCE && !self.space().scale.is_rigid && may_repeat =>
            {
                return self.asked.push_back(Query { factor: SECOND_CHANCE, ..query });
            }
            // One model may need the whole factor, and its memory, where the others do not.
            Ok(_) | Err(Code::NotPositiveDefinite | Code::Inaccurate | Code::TooLarge) => {}
            Err(_) => self.failure = outcome.as_ref().err().cloned(),
        }
        let space = self.space();
        let outcome = outcome.map(|value| space.as_searched(space.scale.times(value, 1.0 / query.factor)));
        match (query.purpose, &mut self.ending) {
            (Purpose::Climb(nth), _) => self.peaks.tell(nth, outcome),
            (Purpose::Closer, _) => self.closer.as_mut().expect("it has asked").climb.tell(outcome),
            (Purpose::Ending(errand), Some(ending)) => ending.tell(errand, outcome, &self.scales),
            (Purpose::Ending(_), None) => unreachable!("only an ending has errands"),
        }
    }

    /// The best multiple of an evaluated model, if that is so far away that the likelihood there does not follow from this one.
    fn sharpening(&self, value: &Value) -> Option<Model> {
        let scale = &self.space().scale;
        let best = scale.best(value.clone());
        let is_sharp = best.error / (best.loglik.abs() + scale.observations) <= BLURRED;
        (!is_sharp).then_some(best.model)
    }

    /// The factor on the matrix for an evaluation whose log-likelihood would otherwise be about this. It can vouch for that
    /// log-likelihood if its size is at `least` so much for each site.
    fn factor_for(&self, loglik: f64, least: Option<f64>) -> f64 {
        let each = loglik / self.scales.sites as f64;
        if each.abs() >= NEAR_ZERO || self.space().scale.is_rigid {
            return 1.0;
        } else if least.is_none_or(|least| each.abs() < least) {
            return ASIDE;
        } else if self.space().scale.fixed(&self.space().guess).is_some() {
            // Only a power of two would give a fixed variance back to the bit.
            return 1.0;
        }
        let lowered = |factor: f64| each - (libm::log(factor) + 1.0 / factor - 1.0) / 2.0;
        let mut factors = std::iter::successors(Some(ASIDE), |factor| Some(factor + 1.0 / 128.0));
        factors.find(|&factor| lowered(factor) >= -WIDENING * each.abs()).expect("a factor of 1 will do")
    }
}

/// The dataset's sites, with the further columns that a search with these options reads.
fn marked(dataset: &geometry::Dataset, options: &Optimize) -> Result<MarkedSites, Error> {
    let has_time = options.model()?.has_time();
    MarkedSites::read(dataset, &options.marks(), has_time).map_err(invalid)
}

/// Why the likelihood has no maximum, if repeated rows show that.
pub fn unbounded(dataset: &geometry::Dataset, options: &Optimize) -> Option<String> {
    let plain = Optimize { scale: Vec::new(), scale_centre: Vec::new(), ..options.clone() };
    scales::unbounded(&marked(dataset, &plain).ok()?, dataset.values(), options)
}
