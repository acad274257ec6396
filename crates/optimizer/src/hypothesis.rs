//! The hypothesis of a likelihood-ratio test: the models that it allows, and the null distribution of its statistic.
//!
//! The statistic is chi-squared, with a degree of freedom for each tested parameter, only if the hypothesis lies inside
//! the space of models and leaves every other parameter its meaning. This file handles the other cases, which
//! `journal/decisions/hypothesis-tests.md` derives and checks by simulation.

use api::{Error, Optimize, Parameters, RatioTest, invalid};
use covariance::{Extension, Model, Role};
use itertools::Itertools;

use super::chi_squared;
use super::scales::Scales;
use super::space::{LOG_SHAPE_WEIGHT, Point, Space, is_smoothness};
use super::uncertainty::{Directions, Isotropy};
use super::value::Value;

/// A tested ratio within this many standard errors of 1 leaves the angle too poorly known for one degree of freedom.
const NEARLY_ISOTROPIC: f64 = 2.0;

/// A range that is this many times shorter than the gaps between sites is far below them.
const FAR_BELOW: f64 = 10.0;
/// With a larger standard error than this for the logarithm of the ratio, the highest peak is often one of chance.
const POORLY_KNOWN: f64 = 0.3;
/// The highest of all those peaks exceeds a level no more often than one of this many independent ones would.
const CHANCE_PEAKS: f64 = 1e4;
/// A larger p-value than this rejects at no level, and needs no second opinion.
const NO_EVIDENCE: f64 = 0.5;
/// The score is taken at a ratio of at most this, as the derivative by the angle vanishes at 1.
const SCORED_RATIO: f64 = 0.999;
/// How far a parameter that is not tested may move to explain a slope, in the space's coordinates.
const NUISANCE_RADIUS: f64 = 1.5;
/// A tested nugget that is out of reach is moved this share of the way to the estimate.
const NEARER: f64 = 0.1;

const BY_CHANCE: &str = "few pairs of sites show the anisotropy, so the likelihood has peaks of chance; the p-value \
                         allows for them, and is larger than the statistic alone would make it";
const NEAR_POLE: &str = "the shift is close to where the least value loses its logarithm, which inflates the statistic; \
                         the p-value allows for that";
const ABSORBED: &str = "the mean absorbs part of the field, which inflates the statistic; the p-value allows for that, \
                        and a fit by REML would give a sharper one";

/// That some parameters have given values.
#[derive(Clone, Debug)]
pub struct Hypothesis {
    tested: Parameters,
    /// The models that it allows, and the options of a fit over those.
    pub space: Space,
    pub held: Optimize,
    /// A variance of at most this is taken for zero.
    least_variance: f64,
    /// At a shorter range, most sites are uncorrelated with all others.
    short_range: f64,
    /// Whether the fit has a [doubtful](super::Doubtful) field.
    pub has_doubtful_field: bool,
    /// Whether its models are those of a [nearer](Self::nearer) hypothesis.
    pub is_nearer: bool,
}

/// What the likelihood's slope and information say of the ratio and the angle, at the maximum under a hypothesis.
#[derive(Clone, Copy, Debug)]
pub struct Score {
    /// Rao's statistic. It has the likelihood ratio's null distribution, and knows nothing of other peaks.
    statistic: f64,
    /// The largest standard error of the ratio's logarithm, along any angle.
    error: f64,
}

/// The distribution that a statistic is referred to.
#[derive(Clone, Copy, Debug)]
struct Null {
    degrees: usize,
    /// Whether it is an even mixture with one degree of freedom fewer.
    is_mixture: bool,
    /// Whether its tail is only an upper bound on the true one.
    is_conservative: bool,
}

impl Hypothesis {
    /// That of `options`, in a fit over the `whole` space. It is refused if its statistic has no known distribution.
    pub fn new(options: &Optimize, scales: &Scales, whole: &Space) -> Result<Self, Error> {
        let (model, least_variance) = (whole.guess, scales.least_variance());
        let is_fixed = |name: &str| options.fixed.get(name).is_some();
        let mut held = Vec::from_iter(options.fixed.iter());
        for (name, value) in options.test.iter() {
            let index = model.index(name).map_err(invalid)?;
            let is_zero_variance =
                model.role(index) == Role::Variance && (0.0..=least_variance).contains(&value);
            let is_zero_range = model.role(index) == Role::Range && value < scales.spacing.short / FAR_BELOW;
            if is_zero_range {
                return Err(invalid(format!(
                    "a {name} of {value:?} is far below the spacing of the sites, so the field could not be told from \
                     the nugget and the test has no known distribution; test that the field's variance is 0 instead"
                )));
            }
            let lost = Vec::from_iter(describing(&model, index).filter(|name| !is_fixed(name)));
            if is_zero_variance && !lost.is_empty() {
                return Err(invalid(format!(
                    "there is no p-value for {name}=0, as a field without variance has no {lost}, and the likelihood \
                     ratio is then not chi-squared; fix {lost} at values chosen before seeing the data, or compare \
                     the log-likelihoods of fits with and without that field",
                    lost = lost.iter().join(", ")
                )));
            }
            let own_range =
                model.terms().into_iter().find(|term| term.variance == index).and_then(|term| term.range);
            if let Some(range) =
                own_range.and_then(|it| model.names().nth(it)).filter(|it| value == 0.0 && !is_fixed(it))
            {
                return Err(invalid(format!(
                    "there is no p-value for {name}=0, as a term without variance has no {range}, and the likelihood \
                     ratio is then not chi-squared; fix {range} at a value chosen before seeing the data"
                )));
            }
            held.push((name, if is_zero_variance { least_variance } else { value }));
        }
        let held = Optimize { fixed: held.into_iter().collect(), ..options.clone() };
        let (space, short_range) = (Space::new(scales, &held)?, scales.spacing.median / FAR_BELOW);
        Ok(Self {
            tested: options.test.clone(),
            space,
            held,
            least_variance,
            short_range,
            has_doubtful_field: false,
            is_nearer: false,
        })
    }

    /// What stands in for it if its nugget is too small to evaluate: the same with a nugget nearer to that of the `peak`. The
    /// profile likelihood falls on the way from there, as any interval assumes, so the true statistic is larger.
    pub fn nearer(&self, peak: &Model, scales: &Scales) -> Option<Self> {
        let tested = self.tested.get("nugget").filter(|&it| it < peak.nugget() && !self.is_nearer)?;
        let nugget = tested + NEARER * (peak.nugget() - tested);
        let fixed =
            self.held.fixed.iter().map(|(name, value)| (name, if name == "nugget" { nugget } else { value }));
        let held = Optimize { fixed: fixed.collect(), ..self.held.clone() };
        Some(Self { space: Space::new(scales, &held).ok()?, held, is_nearer: true, ..self.clone() })
    }

    /// Where its [`Score`] is to be taken, given the estimate `under` it. Nowhere unless it is of the ratio or the angle.
    pub fn scored_at(&self, under: &Model) -> Option<Model> {
        let ratio = under.metric().anisotropy?.ratio;
        let is_of_shape = ["ratio", "angle"].iter().any(|name| self.tested.get(name).is_some());
        let is_polar = self.tested.get("ratio").or(self.space.axis("ratio").map(|_| ratio)).is_some();
        is_of_shape.then(|| if is_polar { under.with("ratio", ratio.min(SCORED_RATIO)) } else { *under })
    }

    /// From the value there, whose gradient is by all the parameters of the `whole` space.
    pub fn score(&self, value: Value, whole: &Space) -> Score {
        let mut space = whole.clone();
        space.enter(&value.model);
        space.centre_on(&value);
        let point = space.point(value);
        let shape = Vec::from_iter(["ratio", "angle"].into_iter().filter_map(|name| space.axis(name)));
        let tested = self.tested.iter().filter_map(|(name, _)| space.axis(name)).chain(shape.clone());
        let (mut without, far) = (space.room(&point.x, NUISANCE_RADIUS), space.room(&point.x, f64::MAX));
        let mut with = without.clone();
        tested.for_each(|axis| (with[axis], without[axis]) = (far[axis], (0.0, 0.0)));
        let [with, without] = [with, without].map(|room| point.local.gain(&point.local.best_step(&room)));
        let directions = Directions::new(&space, &point, &point.x);
        let error = match (Isotropy::of(&space, directions.as_ref()), directions) {
            (Some(isotropy), _) => isotropy.error,
            (None, Some(directions)) => directions.error(shape[0]) / LOG_SHAPE_WEIGHT,
            (None, None) => f64::INFINITY,
        };
        tracing::debug!(error, statistic = 2.0 * (with - without), "the score of a hypothesis");
        Score { statistic: 2.0 * (with - without), error }
    }

    /// The test, from the maximum `under` the hypothesis and the `peak` of the `whole` space.
    ///
    /// Where few pairs of sites are strongly correlated, some like values line up by chance along one of the many
    /// angles, and the likelihood has a narrow peak there. So the `score` must then confirm the ratio's verdict, unless
    /// that is beyond any such chance. So must the restricted likelihood, where the mean has absorbed much of the field.
    /// If one of them raises the p-value, a warning comes with the test.
    pub fn test(
        &self,
        (under, score): (&Value, Option<Score>),
        peak: &Point,
        whole: &Space,
        isotropy: Option<Isotropy>,
    ) -> (RatioTest, Option<&'static str>) {
        let (model, loglik) = (under.model, under.loglik);
        let statistic = (2.0 * (peak.value.loglik - loglik)).max(0.0);
        let Null { degrees, is_mixture, is_conservative } = self.null(&model, peak, whole, isotropy);
        let tail = |statistic| tail(statistic, degrees, is_mixture);
        let plain = tail(statistic);
        let by_score = score.filter(|it| it.error > POORLY_KNOWN);
        let by_score = by_score.map_or(0.0, |it| tail(it.statistic).min(CHANCE_PEAKS * plain));
        let absorbed = whole.scale.bias(&peak.value, under, |model| whole.stretch(model));
        let by_pole = peak
            .value
            .model
            .shift()
            .zip(self.tested.get("shift"))
            .map_or(0.0, |(estimate, shift)| whole.shifts().allowance(estimate, shift));
        let (bias, why) = (absorbed + by_pole, if by_pole > absorbed { NEAR_POLE } else { ABSORBED });
        let restricted = tail((statistic - 2.0 * bias).max(0.0));
        let doubt = Some(if by_score > restricted { (by_score, BY_CHANCE) } else { (restricted, why) });
        // Above a statistic of about 1,500, both p-values underflow.
        let doubt = doubt.filter(|doubt| plain < doubt.0.min(NO_EVIDENCE) || doubt.0 == 0.0 && bias > 0.0);
        let test = RatioTest {
            hypothesis: self.tested.clone(),
            parameters: (&self.space.reported(&model)).into(),
            loglik: whole.as_evaluated(under).vouched(),
            statistic,
            degrees_of_freedom: degrees as u64,
            p_value: doubt.map_or(plain, |doubt| doubt.0),
            mixture: is_mixture,
            conservative: is_conservative || doubt.is_some() || self.is_nearer,
        };
        (test, doubt.map(|doubt| doubt.1))
    }

    /// The p-value that a test would have from its statistic alone.
    pub fn plain_p_value(test: &RatioTest) -> f64 {
        tail(test.statistic, test.degrees_of_freedom as usize, test.mixture)
    }

    /// A warning if the estimate under the hypothesis is on a bound that only the search has, or has a range that few sites show.
    pub fn warning(&self, model: &Model, peak: &Model) -> Option<String> {
        let x = self.space.coordinates(model);
        let warning = |(axis, index): (usize, usize)| {
            let is_short = |model: &Model| model.values()[index] < self.short_range;
            let why = match model.role(index) {
                Role::Range | Role::TimeRange if self.space.bound(&x, axis).is_some() => {
                    "ends on a bound of the search"
                }
                Role::Shape(_) if is_smoothness(model, index) && self.space.bound(&x, axis) == Some(-1.0) => {
                    "ends on a bound of the search"
                }
                Role::Range if is_short(model) && !is_short(peak) => "is far below the spacing of most sites",
                _ => return None,
            };
            let name = model.names().nth(index)?;
            Some(format!("under the test's hypothesis the {name} {why}, so the p-value may be too small"))
        };
        self.space.parameters().into_iter().enumerate().find_map(warning)
    }

    /// `model` is the estimate under the hypothesis. There is an `isotropy` if the fit had both ratio and angle free.
    fn null(&self, model: &Model, peak: &Point, whole: &Space, isotropy: Option<Isotropy>) -> Null {
        let (x, mut edges) = (whole.coordinates(model), 0);
        let mut null =
            Null { degrees: self.tested.iter().count(), is_mixture: false, is_conservative: false };
        for (axis, index) in whole.parameters().into_iter().enumerate() {
            let is_on_bound = whole.bound(&x, axis).is_some();
            let Some(value) = model.names().nth(index).and_then(|name| self.tested.get(name)) else {
                // A parameter that the hypothesis drives on to a bound, as a low smoothness does the nugget, is lost
                // to it as if it were tested.
                let is_lost = is_on_bound && whole.bound(&peak.x, axis).is_none();
                null.degrees += usize::from(is_lost);
                null.is_conservative |= is_lost;
                continue;
            };
            match model.role(index) {
                // A field of long range has few independent parts, however many sites there are. Far more than half
                // of the estimates of its variance are then zero (Crainiceanu and Ruppert, 2004).
                Role::Variance if value <= self.least_variance => {
                    (edges, null.is_conservative) = (edges + 1, true)
                }
                Role::Effect
                    if is_on_bound
                        && (model.index("static_variance") == Ok(index)
                            || model.block_of(index) > Some(0)) =>
                {
                    (edges, null.is_conservative) = (edges + 1, true)
                }
                Role::Ratio(_) if isotropy.is_some() => {}
                Role::Nugget | Role::Effect | Role::Shape(_) | Role::Ratio(_) => {
                    edges += usize::from(is_on_bound)
                }
                // Zero and infinity are edges too, but the likelihood has no slope there, so no mixture is claimed.
                Role::Range | Role::TimeRange => null.is_conservative |= is_on_bound,
                Role::Variance | Role::Angle(_) | Role::Scale(_) | Role::Shift => {}
            }
        }
        // On one edge, half of all estimates fall on it (Self and Liang, 1987). On several, the same mixture bounds
        // the true one (Kodde and Palm, 1986).
        null.is_mixture = edges > 0;
        null.is_conservative |= edges > 1;

        // The fit may have found a peak of chance along such a field's range. A score allows for those itself.
        if self.has_doubtful_field && self.scored_at(model).is_none() {
            (null.degrees, null.is_conservative) = (null.degrees + 1, true);
        }

        // Ratio and angle are polar coordinates, and isotropy is their origin: a point inside two dimensions.
        if let (Some(isotropy), Some(under)) = (isotropy, model.metric().anisotropy) {
            let is_origin = under.ratio > 1.0 - 1e-9;
            let (more, is_bound) = match ["ratio", "angle"].map(|name| self.tested.get(name).is_some()) {
                [true, has_angle] if is_origin => (!has_angle, whole.is_conical),
                // A small circle about the origin is much like the origin.
                [true, false] if -libm::log(under.ratio) < NEARLY_ISOTROPIC * isotropy.error => (true, true),
                // The best model along the tested angle is the origin.
                [false, true] if is_origin => (true, true),
                _ => (false, false),
            };
            null.degrees += usize::from(more);
            null.is_conservative |= is_bound;
        }
        null
    }
}

/// The chance of exceeding `statistic`.
fn tail(statistic: f64, degrees: usize, is_mixture: bool) -> f64 {
    let tails = [degrees, degrees - usize::from(is_mixture)].map(|it| chi_squared::tail(statistic, it));
    (tails[0] + tails[1]) / 2.0
}

/// The parameters that mean nothing once the variance at `index` is zero.
pub fn describing(model: &Model, index: usize) -> impl Iterator<Item = &'static str> {
    let is_of_field =
        move |other| !model.has(Extension::Nested) || model.field_of(other).0 == model.field_of(index).0;
    let others =
        model.parameters().enumerate().filter(move |&(other, _)| other != index && is_of_field(other));
    others
        .filter(|(_, it)| {
            !matches!(it.role, Role::Nugget | Role::Effect | Role::Scale(_) | Role::Shift)
                && it.name != "drift_range"
        })
        .map(|(_, it)| it.name)
}
