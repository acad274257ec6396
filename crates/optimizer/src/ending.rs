//! What follows the climb: standard errors, intervals and a likelihood-ratio test, side by side, and then the result.

use api::{
    Error, Estimates, Inference, Information, Interval, LOST_IN_ROUNDING, Mean, Optimize, Parameters,
    RatioTest, covariance_of, invalid,
};
use covariance::Model;

use super::hypothesis::{Hypothesis, Score};
use super::intervals::{DEFAULT_LEVEL, End, State};
use super::peaks::Peaks;
use super::scales::Scales;
use super::scoring::{Climb, Next};
use super::space::{Point, Space};
use super::uncertainty::{Directions, Isotropy};
use super::value::Value;
use super::{Estimate, Leads, TOLERANCE};

/// The most evaluations of the climbs under a test's hypothesis.
const MOST_FOR_A_TEST: usize = 300;
/// A maximum under a hypothesis that is this far above the fit's shows that the fit found a lesser peak.
const HIGHER_PEAK: f64 = 0.01;
/// A nearer hypothesis gives only a bound on the p-value. That is reported if it is below this.
const DECISIVE: f64 = 1e-3;

/// Below this ratio, a turn of one degree moves a site that is one long range away by about a short range.
const NARROW: f64 = 0.02;

const NOT_CONVERGED: &str = "the search had not converged; start another from these estimates";
const OUT_OF_REACH: &str = "the best model with the tested nugget could not be evaluated";
const DOUBTFUL: &str =
    "the data hardly tell a field from none, so its peak may be one of chance; the p-value allows for that";

/// What an evaluation after the climb is for.
#[derive(Clone, Copy, Debug)]
pub enum Errand {
    /// This point of the observed information's stencil, or this repeat of the expected one.
    Stencil(usize),
    /// This search for the end of an interval.
    End(usize),
    /// This test's climb with this number.
    Test(usize, usize),
    /// This test's score.
    Score(usize),
}

/// The work after a climb. There is none unless the climb found a peak.
#[derive(Clone, Debug)]
pub struct Ending {
    space: Space,
    best: Point,
    converged: bool,
    warnings: Vec<String>,
    refusal: Option<Error>,
    directions: Option<Directions>,
    /// Each model, and its outcome once that is known.
    stencil: Vec<(Model, Option<Result<Point, Error>>)>,
    /// Each with the number of its end: the lower and the upper of each interval in turn. Those from the peak come first.
    ends: Vec<(usize, End)>,
    level: f64,
    isotropy: Option<Isotropy>,
    /// As [`tests`] lists them.
    tests: [Option<Test>; 2],
}

/// The climbs to the maximum under a hypothesis.
#[derive(Clone, Debug)]
struct Test {
    hypothesis: Hypothesis,
    peaks: Peaks,
    score: Option<Result<Score, Error>>,
    /// How high the climbs under the user's hypothesis got, if a [nearer](Hypothesis::nearer) one has replaced it.
    reached: f64,
}

impl Test {
    /// What it needs next, if it is the test with this number.
    fn wanted(&self, nth: usize) -> Vec<(Errand, Model)> {
        let climbs = self.peaks.wanted().into_iter().filter(|_| self.peaks.evaluations() < MOST_FOR_A_TEST);
        let under = self.peaks.summit().and_then(Climb::best).filter(|_| self.score.is_none());
        let score = under.and_then(|under| self.hypothesis.scored_at(&under.value.model));
        let climbs = climbs.map(|(climb, model)| (Errand::Test(nth, climb), model));
        climbs.chain(score.map(|model| (Errand::Score(nth), model))).collect()
    }
}

/// The options of each test that a fit over this space makes: the user's, and one of isotropy for any intervals.
pub fn tests(options: &Optimize, space: &Space) -> [Option<Optimize>; 2] {
    let isotropy = Optimize { test: Parameters::from_iter([("ratio", 1.0)]), ..options.clone() };
    [
        (!options.test.is_empty()).then(|| options.clone()),
        (!options.intervals.is_empty() && space.polar.is_some()).then_some(isotropy),
    ]
}

/// Refuses intervals and tests that could not be carried out.
pub fn check(options: &Optimize, scales: &Scales, space: &Space) -> Result<(), Error> {
    if options.level.is_some_and(|level| !(0.5..=0.9999).contains(&level)) {
        return Err(invalid("level must be from 0.5 to 0.9999"));
    } else if options.intervals.len() > space.parameters().len() {
        return Err(invalid("there are more intervals than free parameters; name each once"));
    }
    for name in options.intervals.iter().map(String::as_str).chain(options.test.iter().map(|pair| pair.0)) {
        let index = space.guess.index(name).map_err(invalid)?;
        if options.fixed.get(name).is_some() {
            return Err(invalid(format!("`{name}` is fixed, so it has no interval or test; free it")));
        } else if !space.parameters().contains(&index) {
            return Err(invalid(format!(
                "`{name}` means nothing while the ratio is fixed at 1; free the ratio"
            )));
        }
    }
    Hypothesis::new(options, scales, space).map(drop)
}

impl Ending {
    /// After the highest `climb` of the `peaks`, which has a best point.
    pub fn new(options: &Optimize, scales: &Scales, climb: &Climb, peaks: &Peaks, leads: &Leads) -> Self {
        let (space, best) = (climb.space.clone(), climb.best().expect("the climb has a point").clone());
        let (directions, stencil, ends, isotropy, tests) = Default::default();
        let (warnings, level) =
            (space.bounds_met(&best.x, &best.value), options.level.unwrap_or(DEFAULT_LEVEL));
        let mut ending = Self {
            space,
            best,
            converged: false,
            warnings,
            refusal: None,
            directions,
            stencil,
            ends,
            level,
            isotropy,
            tests,
        };
        match (climb.next(), climb.refusals().last()) {
            (Next::Peak(limit), _) if peaks.summit().is_some() => {
                ending.plan(options, scales, limit, leads);
                ending.plan_intervals(options, peaks, leads);
            }
            (Next::Stuck, Some(error)) => {
                ending
                    .warnings
                    .push(format!("the peak may lie beyond a refused point beside this one: {error}"));
            }
            _ => ending.warnings.push(NOT_CONVERGED.into()),
        }
        ending
    }

    fn plan(&mut self, options: &Optimize, scales: &Scales, limit: &[f64], leads: &Leads) {
        let (space, best) = (&self.space, &self.best);
        (self.converged, self.warnings) = (true, space.bounds_met(limit, &best.value));
        self.warnings.extend(space.vanished_fields(best));
        self.warnings.extend(space.short_ranges(limit, &best.value.model, scales));
        if space.axis("shift").is_some_and(|axis| space.bound(limit, axis) == Some(-1.0)) {
            self.refusal = space.shifts().refusal_of_lower_bound();
        }
        let directions = Directions::new(space, best, limit);
        self.isotropy = Isotropy::of(space, directions.as_ref());
        self.directions = directions.filter(|_| options.standard_errors);
        if let Some(directions) = &self.directions {
            let models = match options.information {
                Some(Information::Observed) => directions.stencil(space, best),
                _ => directions.repeats(space, best),
            };
            self.stencil = models.into_iter().map(|model| (model, None)).collect();
        }
        for (nth, options) in tests(options, space).iter().enumerate() {
            let hypothesis = options.as_ref().and_then(|it| Hypothesis::new(it, scales, space).ok());
            self.tests[nth] = hypothesis.map(|mut hypothesis| {
                hypothesis.has_doubtful_field = !leads.doubtful.is_empty();
                let climb = |start: &Model| Climb::from(start, hypothesis.space.clone(), TOLERANCE);
                let mut peaks = Peaks::new(climb(&best.value.model));
                leads.under[nth].iter().for_each(|lead| peaks.add(climb(&space.guess.with_values(lead))));
                Test { hypothesis, peaks, score: None, reached: f64::NEG_INFINITY }
            });
        }
    }

    fn plan_intervals(&mut self, options: &Optimize, peaks: &Peaks, leads: &Leads) {
        let own = End::all(options, &self.space, &self.best, &leads.doubtful);
        self.ends = own.iter().cloned().enumerate().collect();
        for (nth, end) in own.iter().enumerate().filter(|(_, end)| end.state != State::Open) {
            let ridges = leads.ends.iter().filter(|lead| lead.0 == nth);
            let ridges = ridges.map(|lead| self.space.guess.with_values(&lead.1));
            self.ends
                .extend(ridges.chain(peaks.others_above(end.floor)).map(|model| (nth, end.led_to(&model))));
        }
    }

    /// The evaluations that it needs next. None when it is over.
    pub fn wanted(&self) -> Vec<(Errand, Model)> {
        let stencil = self.stencil.iter().enumerate().filter(|(_, (_, outcome))| outcome.is_none());
        let [test, isotropy] =
            [0, 1].map(|nth| self.tests[nth].as_ref().map(|it| it.wanted(nth)).unwrap_or_default());
        let ends = self.ends.iter().enumerate().filter_map(|(nth, (_, end))| match end.state {
            State::Try(model) if isotropy.is_empty() => Some((Errand::End(nth), model)),
            _ => None,
        });
        let stencil = stencil.map(|(nth, &(model, _))| (Errand::Stencil(nth), model));
        stencil.chain(ends).chain(test).chain(isotropy.iter().copied()).collect()
    }

    /// Takes the outcome of one of those.
    pub fn tell(&mut self, errand: Errand, outcome: Result<Value, Error>, scales: &Scales) {
        let nth = match errand {
            Errand::Stencil(nth) => {
                return self.stencil[nth].1 = Some(outcome.map(|it| self.space.point(it)));
            }
            Errand::End(nth) => return self.ends[nth].1.tell(outcome),
            Errand::Test(nth, _) | Errand::Score(nth) => nth,
        };
        let test = self.tests[nth].as_mut().expect("only a test has such errands");
        match errand {
            Errand::Test(_, climb) => {
                test.peaks.tell(climb, outcome);
                test.peaks.try_again(scales);
                let (top, peak) = (test.peaks.highest(), &self.best.value.model);
                let is_walled = matches!(top.next(), Next::Stuck) && !top.refusals().is_empty();
                if is_walled
                    && test.wanted(nth).is_empty()
                    && let Some(hypothesis) = test.hypothesis.nearer(peak, scales)
                {
                    let peaks = Peaks::new(Climb::from(peak, hypothesis.space.clone(), TOLERANCE));
                    *test = Test { reached: top.height(), hypothesis, peaks, score: None };
                }
            }
            _ => test.score = Some(outcome.map(|value| test.hypothesis.score(value, &self.space))),
        }
        if nth == 1 && test.wanted(nth).is_empty() {
            self.weigh_isotropy();
        }
    }

    /// Widens the intervals, unless the test of isotropy has rejected it.
    fn weigh_isotropy(&mut self) {
        let (test, size) = (self.ratio_test(1).map(|it| it.0), 1.0 - self.level);
        if test.as_ref().is_some_and(|test| test.p_value <= size) {
            return;
        }
        // The peak may then be one of chance, and its height is no measure for the floor.
        let isotropic = self.tests[1].as_ref().and_then(|test| test.peaks.highest().best());
        if let (Some(test), Some(isotropic)) =
            (test.filter(|it| Hypothesis::plain_p_value(it) <= size), isotropic)
        {
            self.ends.iter_mut().for_each(|(_, end)| end.floor -= test.statistic / 2.0);
            let own = self.ends.iter().enumerate().filter(|(place, (nth, _))| place == nth);
            self.ends
                .extend(Vec::from_iter(own.map(|(nth, (_, end))| (nth, end.led_to(&isotropic.value.model)))));
        }
        self.ends.iter_mut().for_each(|(_, end)| end.admit_isotropy());
    }

    /// A model that has turned out higher than the peak, so that the fit must go on from there.
    pub fn higher(&self) -> Option<Model> {
        let under = self.tests.iter().flatten().filter_map(|test| Some(&test.peaks.highest().best()?.value));
        let all = under.chain(self.ends.iter().map(|(_, end)| &end.highest));
        let highest = all.max_by(|a, b| a.loglik.total_cmp(&b.loglik))?;
        (highest.loglik > self.best.value.loglik + HIGHER_PEAK).then_some(highest.model)
    }

    /// Takes back the claim of a peak, and all that rests on it.
    pub fn give_up(&mut self) {
        (self.converged, self.stencil, self.ends, self.tests) = Default::default();
        self.warnings.push(NOT_CONVERGED.into());
    }

    /// Why the peak is no estimate, if it is none.
    pub fn refusal(&self) -> Option<Error> {
        self.refusal.clone()
    }

    /// The result, once nothing more is wanted.
    pub fn estimate(&self, options: &Optimize, scales: &Scales) -> Estimate {
        let (best, mut warnings) = (self.space.as_evaluated(&self.best.value), self.warnings.clone());
        let (converged, withholds_loglik) = (self.converged, best.vouched().is_none());
        let Value { model, loglik, error, coefficients, .. } = best;
        let wants_errors = self.converged && options.standard_errors;
        if self.space.polar.is_some() && model.metric().anisotropy.is_some_and(|it| it.ratio < NARROW) {
            warnings.push(format!(
                "at a ratio below {NARROW} the likelihood can have many narrow peaks in the angle, and this may not be \
                 the highest; fit again from other starts"
            ));
        }
        let uncertainty = wants_errors.then(|| self.uncertainty(options).map_err(|why| warnings.push(why)));
        let mut uncertainty = uncertainty.and_then(Result::ok);
        if let Some(all) = &uncertainty
            && let Some(at) = all.names.iter().position(|name| name == "shift")
            && let Some(doubt) = self.space.shifts().doubt(all.estimates[at], all.standard_errors[at])
        {
            warnings.push(doubt);
            uncertainty = Some(all.without(at));
        }
        let uncertainty = uncertainty.filter(|some| !some.names.is_empty());
        let freedom = self.space.parameters().len() + Mean::model(options.mean.as_ref()).terms();
        let is_estimated = !self.space.parameters().is_empty();
        let note = |it: &Estimates| scales.if_independent.note(&model, it, scales.sites);
        let notes = Vec::from_iter(coefficients.as_ref().filter(|_| is_estimated).and_then(note));
        let mut inference = Inference {
            mean: options.mean.clone(),
            coefficients,
            information: uncertainty.as_ref().map(|_| options.information.unwrap_or_default()),
            uncertainty,
            degrees_of_freedom: Some(freedom as u64),
            surplus: self.space.surplus_at(&model),
            aic: None,
            error_bound: Some(error / loglik.abs()).filter(|bound| bound.is_finite()),
            intervals: self.intervals(options, &mut warnings),
            test: self.test(&mut warnings),
            notes,
        };
        if model.local_term().is_some() {
            inference.degrees_of_freedom = None;
            inference.notes.push(
                "the `local` term is worked out from the values, so the log-likelihood and the standard errors flatter this \
                 model, and it has no AIC; compare it with others by validation in folds"
                    .into(),
            );
        }
        inference.aic = inference.degrees_of_freedom.map(|_| inference.aic_at(loglik));
        let (covariance, parameters) = (covariance_of(&model), (&self.space.reported(&model)).into());
        Estimate {
            covariance,
            parameters,
            loglik,
            withholds_loglik,
            converged,
            warnings,
            inference,
            axes: Vec::new(),
            scale_centre: model.scale_centre().to_vec(),
        }
    }

    fn uncertainty(&self, options: &Optimize) -> Result<Estimates, String> {
        let none = "the covariance parameters have no standard errors";
        let stencil: Vec<_> = self.stencil.iter().filter_map(|(_, outcome)| outcome.clone()).collect();
        let is_observed = options.information == Some(Information::Observed);
        if let Some(error) = stencil.iter().find_map(|outcome| outcome.as_ref().err().filter(|_| is_observed))
        {
            return Err(format!("{none}, as a point beside them was refused: {error}"));
        }
        if self.directions.as_ref().is_some_and(|it| !it.are_resolved(&self.space, &self.best)) {
            return Err(format!("{none}, as {LOST_IN_ROUNDING}; fix one of them"));
        }
        let directions = match self.directions.clone() {
            Some(expected) if is_observed => expected.observed(&self.space, &self.best, &stencil),
            expected => expected.and_then(|it| it.averaged(&self.best, &stencil)),
        };
        let estimates = directions.and_then(|directions| directions.estimates(&self.space, &self.best));
        estimates
            .ok_or_else(|| format!("{none}, as the likelihood is flat in some direction; fix one of them"))
    }

    fn intervals(&self, options: &Optimize, warnings: &mut Vec<String>) -> Vec<Interval> {
        let interval = |(nth, name): (usize, &String)| {
            let [lower, upper] = [(2 * nth, "lower"), (2 * nth + 1, "upper")].map(|(nth, side)| {
                let searches = self.ends.iter().filter(|it| it.0 == nth).map(|it| &it.1);
                let why = match self.ends[nth].1.outcome(searches) {
                    State::Found(value) => return Some(value),
                    State::Anywhere => "does not exist, as the data do not exclude isotropy",
                    State::Open => "lies beyond the bound of the search",
                    State::Try(_) | State::Lost => "was not found; the likelihood may be too flat there",
                };
                warnings.push(format!("the {side} end of the interval for the {name} {why}"));
                None
            });
            Interval { name: name.clone(), level: self.level, lower, upper }
        };
        options.intervals.iter().enumerate().filter(|_| self.converged).map(interval).collect()
    }

    /// Nothing unless the test with this number has all that it needs.
    fn ratio_test(&self, nth: usize) -> Option<(RatioTest, Option<&'static str>)> {
        let Test { hypothesis, peaks, score, reached } = self.tests[nth].as_ref()?;
        let under = (&peaks.summit()?.best()?.value, score.clone().transpose().ok()?);
        let stands_in = |test: &RatioTest| test.p_value < DECISIVE && under.0.loglik > *reached;
        Some(hypothesis.test(under, &self.best, &self.space, self.isotropy))
            .filter(|it| !hypothesis.is_nearer || stands_in(&it.0))
    }

    fn test(&self, warnings: &mut Vec<String>) -> Option<RatioTest> {
        let Test { hypothesis, peaks, score, .. } = self.tests[0].as_ref()?;
        let Some((test, doubt)) = self.ratio_test(0) else {
            let refusal =
                score.as_ref().and_then(|it| it.as_ref().err()).or(peaks.highest().refusals().last());
            let why = refusal.map(Error::to_string).or(hypothesis.is_nearer.then(|| OUT_OF_REACH.into()));
            let why = why.map(|why| format!(": {why}")).unwrap_or_default();
            warnings
                .push(format!("there is no test, as the maximum under its hypothesis was not found{why}"));
            return None;
        };
        warnings.extend(hypothesis.warning(&peaks.highest().best()?.value.model, &self.best.value.model));
        warnings.extend(doubt.map(Into::into));
        warnings.extend(hypothesis.is_nearer.then(|| {
            format!("{OUT_OF_REACH}; the test is that of a nugget a little nearer to the estimate, which is rejected too")
        }));
        warnings.extend(hypothesis.has_doubtful_field.then(|| DOUBTFUL.into()));
        Some(test)
    }
}
