//! What follows the climb: standard errors, intervals and a likelihood-ratio test, side by side, and then the result.

use covariance::{Model, Role};

use super::hypothesis::Hypothesis;
use super::intervals::{End, State};
use super::scales::Scales;
use super::scoring::{Climb, Next};
use super::space::{Point, Space};
use super::uncertainty::{Directions, Isotropy};
use super::value::Value;
use super::{Estimate, TOLERANCE, chi_squared};
use crate::api::{
    Error, Estimates, Inference, Information, Interval, Mean, Optimize, RatioTest, covariance_of, invalid,
};

const DEFAULT_LEVEL: f64 = 0.95;
/// The most evaluations of the climb under a test's hypothesis.
const MOST_FOR_A_TEST: usize = 50;
/// A maximum under a hypothesis that is this far above the fit's shows that the fit found a lesser peak.
const HIGHER_PEAK: f64 = 0.1;

/// Below this ratio, a turn of one degree moves a site that is one long range away by about a short range.
const NARROW: f64 = 0.02;

/// What an evaluation after the climb is for.
#[derive(Clone, Copy, Debug)]
pub enum Errand {
    /// This point of the observed information's stencil.
    Stencil(usize),
    /// This end of an interval.
    End(usize),
    /// The maximum under the test's hypothesis.
    Test,
}

/// The work after a climb. There is none unless the climb found a peak.
#[derive(Clone, Debug)]
pub struct Ending {
    space: Space,
    best: Point,
    converged: bool,
    warnings: Vec<String>,
    directions: Option<Directions>,
    /// Each model, and its outcome once that is known.
    stencil: Vec<(Model, Option<Result<Point, Error>>)>,
    /// The lower and the upper end of each interval in turn.
    ends: Vec<End>,
    isotropy: Option<Isotropy>,
    test: Option<Test>,
}

/// The climb to the maximum under a hypothesis.
#[derive(Clone, Debug)]
struct Test {
    hypothesis: Hypothesis,
    climb: Climb,
    evaluations: usize,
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
    /// After a climb that has a best point.
    pub fn new(options: &Optimize, scales: &Scales, climb: &Climb) -> Self {
        let (space, best) = (climb.space.clone(), climb.best().expect("the climb has a point").clone());
        let (directions, stencil, ends, isotropy, test) = Default::default();
        let warnings = space.bounds_met(&best.x);
        let mut ending =
            Self { space, best, converged: false, warnings, directions, stencil, ends, isotropy, test };
        match (climb.next(), climb.refusals().last()) {
            (Next::Peak(limit), _) => ending.plan(options, scales, limit),
            (Next::Stuck, Some(error)) => {
                ending
                    .warnings
                    .push(format!("the peak may lie beyond a refused point beside this one: {error}"));
            }
            _ => ending
                .warnings
                .push("the search had not converged; start another from these estimates".into()),
        }
        ending
    }

    fn plan(&mut self, options: &Optimize, scales: &Scales, limit: &[f64]) {
        let (space, best) = (&self.space, &self.best);
        (self.converged, self.warnings) = (true, space.bounds_met(limit));
        let directions = Directions::new(space, best, limit);
        self.isotropy = Isotropy::of(space, best, directions.as_ref());
        self.directions = directions.filter(|_| options.standard_errors);
        if let (Some(directions), Some(Information::Observed)) = (&self.directions, options.information) {
            self.stencil = directions.stencil(space, best).into_iter().map(|model| (model, None)).collect();
        }
        let level = options.level.unwrap_or(DEFAULT_LEVEL);
        let drop = chi_squared::quantile(level) / 2.0;
        let axis =
            |name: &String| space.parameters().iter().position(|&it| space.guess.index(name) == Ok(it));
        let both_ends = |axis| [-1.0, 1.0].map(|side| End::new(space, best, axis, side, drop));
        self.ends = options.intervals.iter().filter_map(axis).flat_map(both_ends).collect();
        if self.isotropy.is_some_and(|it| chi_squared::tail(it.statistic, 2) > 1.0 - level) {
            self.ends = self.ends.drain(..).map(|end| end.admitting_isotropy(space)).collect();
        }
        let hypothesis = Hypothesis::new(options, scales, space).ok().filter(|_| !options.test.is_empty());
        self.test = hypothesis.map(|hypothesis| {
            let mut space = hypothesis.space.clone();
            space.centre_on(&best.value);
            let start = space.nearest(&best.value.model);
            Test { hypothesis, climb: Climb::new(space, start, TOLERANCE), evaluations: 0 }
        });
    }

    /// The evaluations that it needs next. None when it is over.
    pub fn wanted(&self) -> Vec<(Errand, Model)> {
        let stencil = self.stencil.iter().enumerate().filter(|(_, (_, outcome))| outcome.is_none());
        let ends = self.ends.iter().enumerate().filter_map(|(nth, end)| match end.state {
            State::Try(model) => Some((Errand::End(nth), model)),
            _ => None,
        });
        let test = self.test.iter().filter_map(|test| match test.climb.next() {
            &Next::Try(model) if test.evaluations < MOST_FOR_A_TEST => Some((Errand::Test, model)),
            _ => None,
        });
        stencil.map(|(nth, &(model, _))| (Errand::Stencil(nth), model)).chain(ends).chain(test).collect()
    }

    /// Takes the outcome of one of those.
    pub fn tell(&mut self, errand: Errand, outcome: Result<Value, Error>) {
        let point = |outcome: Result<Value, Error>| outcome.map(|value| self.space.point(value));
        match (errand, &mut self.test) {
            (Errand::Stencil(nth), _) => self.stencil[nth].1 = Some(point(outcome)),
            (Errand::End(nth), _) => self.ends[nth].tell(&self.space, point(outcome)),
            (Errand::Test, Some(test)) => {
                test.climb.tell(outcome);
                test.evaluations += 1;
            }
            (Errand::Test, None) => unreachable!("only a test has such errands"),
        }
    }

    /// The result, once nothing more is wanted.
    pub fn estimate(&self, options: &Optimize) -> Estimate {
        let (Value { model, loglik, error, coefficients, .. }, mut warnings) =
            (self.best.value.clone(), self.warnings.clone());
        let wants_errors = self.converged && options.standard_errors;
        if self.space.polar.is_some() && model.metric().anisotropy.is_some_and(|it| it.ratio < NARROW) {
            warnings.push(format!(
                "at a ratio below {NARROW} the likelihood can have many narrow peaks in the angle, and this may not be \
                 the highest; fit again from other starts"
            ));
        }
        let uncertainty = wants_errors.then(|| self.uncertainty().map_err(|why| warnings.push(why)));
        let uncertainty = uncertainty.and_then(Result::ok).filter(|some| !some.names.is_empty());
        let freedom = self.space.parameters().len() + Mean::model(options.mean.as_ref()).terms();
        let inference = Inference {
            mean: options.mean.clone(),
            coefficients,
            information: uncertainty.as_ref().map(|_| options.information.unwrap_or_default()),
            uncertainty,
            degrees_of_freedom: Some(freedom as u64),
            aic: Some(2.0 * (freedom as f64 - loglik)),
            error_bound: Some(error / loglik.abs()).filter(|bound| bound.is_finite()),
            intervals: self.intervals(options, &mut warnings),
            test: self.test(&mut warnings),
        };
        let (covariance, parameters) = (covariance_of(&model), (&model).into());
        let (converged, withholds_loglik) = (self.converged, self.best.value.vouched().is_none());
        Estimate { covariance, parameters, loglik, withholds_loglik, converged, warnings, inference }
    }

    fn uncertainty(&self) -> Result<Estimates, String> {
        let none = "the covariance parameters have no standard errors";
        let stencil: Vec<_> = self.stencil.iter().filter_map(|(_, outcome)| outcome.clone()).collect();
        if let Some(error) = stencil.iter().find_map(|outcome| outcome.as_ref().err()) {
            return Err(format!("{none}, as a point beside them was refused: {error}"));
        }
        let directions = match self.directions.clone() {
            Some(expected) if !stencil.is_empty() => expected.observed(&self.space, &self.best, &stencil),
            expected => expected,
        };
        let estimates = directions.and_then(|directions| directions.estimates(&self.space, &self.best));
        estimates
            .ok_or_else(|| format!("{none}, as the likelihood is flat in some direction; fix one of them"))
    }

    fn intervals(&self, options: &Optimize, warnings: &mut Vec<String>) -> Vec<Interval> {
        let interval = |(name, ends): (&String, &[End])| {
            let [lower, upper] = [(&ends[0], "lower"), (&ends[1], "upper")].map(|(end, side)| {
                let why = match end.state {
                    State::Found(value) => return Some(self.unwrapped(name, value)),
                    State::Anywhere => "does not exist, as the data do not exclude isotropy",
                    State::Open => "lies beyond the bound of the search",
                    State::Try(_) | State::Lost => "was not found; the likelihood may be too flat there",
                };
                warnings.push(format!("the {side} end of the interval for the {name} {why}"));
                None
            });
            Interval { name: name.clone(), level: options.level.unwrap_or(DEFAULT_LEVEL), lower, upper }
        };
        options.intervals.iter().zip(self.ends.chunks(2)).map(interval).collect()
    }

    /// An angle is taken within 90 degrees of its estimate, so that its interval holds the estimate.
    fn unwrapped(&self, name: &str, value: f64) -> f64 {
        let model = &self.best.value.model;
        match model.parameters().zip(model.values()).find(|(its, _)| its.name == name) {
            Some((its, estimate)) if matches!(its.role, Role::Angle(_)) => {
                estimate + libm::remainder(value - estimate, 180.0)
            }
            _ => value,
        }
    }

    fn test(&self, warnings: &mut Vec<String>) -> Option<RatioTest> {
        let Test { hypothesis, climb, .. } = self.test.as_ref()?;
        let (Next::Peak(_), Some(Point { value, .. })) = (climb.next(), climb.best()) else {
            let why = climb.refusals().last().map(|error| format!(": {error}")).unwrap_or_default();
            warnings
                .push(format!("there is no test, as the maximum under its hypothesis was not found{why}"));
            return None;
        };
        if value.loglik > self.best.value.loglik + HIGHER_PEAK {
            warnings.push(
                "the likelihood is higher under the test's hypothesis, so the fit found a lesser peak; start another \
                 from the test's parameters"
                    .into(),
            );
        }
        warnings.extend(hypothesis.warning(&value.model));
        Some(hypothesis.test(value, &self.best, &self.space, self.isotropy))
    }
}
