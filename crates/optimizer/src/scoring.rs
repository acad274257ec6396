//! Safeguarded Fisher scoring: the climb to the maximum of one space. See `journal/decisions/scoring.md`.
//!
//! Each step maximizes a quadratic model within the bounds and a trust region. The model's curvature is Fisher's
//! information, corrected by what the gradient did on the last few steps. The climb ends when the model
//! predicts too little gain, or when a short last step has gained what the model predicted. Before that it looks for
//! what its coordinates hide: a slope in a variance that has all but vanished, and a slope below the nugget's floor.
//!
//! A climb that stalls goes on by Newton's method, with the true curvature, and ends by the same rule.

use api::{Code, Error};
use covariance::{Model, Role};
use tile::dot;

use super::correction::Correction;
use super::newton::Gauge;
use super::quadratic::Quadratic;
use super::space::{Point, Space, moved};
use super::tip::Bundle;
use super::value::Value;

/// The trust region at first and at most, in the space's coordinates. Gains are predicted within the first.
const RADIUS: (f64, f64) = (1.5, 6.0);
/// The curvature seen along a step is believed only within this factor of Fisher's.
const MOST_CORRECTION: f64 = 8.0;
/// A far point may make the next step at most twice as long, as the log-likelihood need not be concave between them.
const LEAST_FROM_AFAR: f64 = 0.5;
/// A step that is shorter, in squared standard errors, shows more of the gradient's errors than of the curvature.
const SHORTEST_SECANT: f64 = 1e-3;
/// Within this many squared standard errors, the log-likelihood is taken to be a quadratic.
const NEAR: f64 = 16.0;
/// How many earlier points correct the curvature.
const MEMORY: usize = 5;
/// So many refusals mean a wall, which it is dear to creep up to.
const MOST_REFUSALS: usize = 10;
/// A refusal is put down to the nugget if that is less than this share of the sill.
const SMALL_NUGGET: f64 = 1e-3;
/// The nugget's floor is then this many times as high.
const ABOVE_REFUSAL: f64 = 3.0;
/// How often a vanished field is brought back, each time half as far.
const MOST_REVIVALS: u32 = 4;
/// Two climbs are on one peak if they are within so many squared standard errors, and their ranges within this factor.
const SAME_PEAK: (f64, f64) = (2.0, 2.0);
/// So many steps in a row that gain nothing mean that the model is no guide.
const MOST_SETBACKS: usize = 7;
/// Round a tip it takes so many more, as each shows only its own side.
const SETBACKS_AT_A_TIP: usize = 7;
/// A climb has stalled after so many steps that together gain less than so many tolerances. Along a direction that the
/// data hardly show, the true curvature can be many times Fisher's.
const STALLED: (usize, f64) = (6, 50.0);
/// Newton's method aims at this share of the tolerance. Just beside a ridge that bends, the curvature along it looks
/// larger than it is on it.
const NEWTONS_AIM: f64 = 0.1;
/// Once it has stalled in turn for so many evaluations for each parameter, the whole tolerance will do. After so many it
/// gives up.
const NEWTONS_PATIENCE: [usize; 2] = [12, 28];
/// A step that is expected to gain less than these many tolerances may be the last, and is evaluated without a gradient:
/// with no [`Correction`], and with one. A curvature that is off by 45% or by 14% then leaves one tolerance.
const LAST_GAIN: (f64, f64) = (5.0, 50.0);
/// Its end takes over the information from its start, so it may be only this long along any axis.
const LAST_LENGTH: f64 = 0.1;
/// Where to try when the start is refused: with its sill this many times smaller, and a nugget of at least this share
/// of that. The last resort is the plain guess with the last of these shares.
const RETREATS: [(f64, f64); 3] = [(20.0, 1e-8), (2e3, 1e-5), (1.0, 0.1)];

/// One climb.
#[derive(Clone, Debug)]
pub struct Climb {
    pub space: Space,
    start: Model,
    /// It ends when the predicted gain in log-likelihood is below this.
    tolerance: f64,
    best: Option<Point>,
    /// The last few values, oldest first.
    seen: Vec<Value>,
    radius: f64,
    /// Steps since the best point was found.
    setbacks: usize,
    /// The evaluation by which it had last risen by enough not to have stalled, and the log-likelihood there.
    last_rise: (usize, f64),
    /// The true curvature at the best point, once the climb has stalled.
    gauge: Option<Gauge>,
    /// Whether a short step across a cone's tip has been taken.
    has_met_tip: bool,
    refusals: Vec<Error>,
    /// The height that it had when a refusal last raised the nugget's floor. Far above that, the floor means nothing.
    walled_at: Option<f64>,
    revivals: u32,
    /// How many outcomes it has been told.
    pub evaluations: usize,
    /// It holds only near the start.
    correction: Option<Correction>,
    /// Whether the peak may be a point without a gradient.
    may_skip_gradient: bool,
    /// The step to the model that is being tried, if that needs no gradient.
    last_step: Option<LastStep>,
    next: Next,
}

/// A step from the best point that is expected to end at the peak.
#[derive(Clone, Debug)]
struct LastStep {
    step: Vec<f64>,
    gain: f64,
}

/// What a climb wants.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a climb has one")]
pub enum Next {
    /// An evaluation of this model.
    Try(Model),
    /// Nothing: the best point is the maximum. One more step would end at these coordinates.
    Peak(Vec<f64>),
    /// Nothing: it can get no further, though the model promises more.
    Stuck,
}

impl Climb {
    pub fn new(space: Space, start: Model, tolerance: f64) -> Self {
        let (best, refusals, next) = (None, Vec::new(), Next::Try(start));
        Self {
            space,
            start,
            tolerance,
            best,
            seen: Vec::new(),
            radius: RADIUS.0,
            setbacks: 0,
            last_rise: (0, f64::NEG_INFINITY),
            gauge: None,
            has_met_tip: false,
            refusals,
            walled_at: None,
            revivals: 0,
            evaluations: 0,
            correction: None,
            may_skip_gradient: false,
            last_step: None,
            next,
        }
    }

    /// From the model of the space that is most like `other`.
    pub fn from(other: &Model, mut space: Space, tolerance: f64) -> Self {
        let start = space.enter(other);
        Self::new(space, start, tolerance)
    }

    /// Another climb in the same space, and to the same tolerance.
    pub fn anew_from(&self, other: &Model) -> Self {
        Self::from(other, self.space.clone(), self.tolerance)
    }

    /// For a climb whose peak needs no gradient.
    pub fn skipping_last_gradient(self) -> Self {
        Self { may_skip_gradient: true, ..self }
    }

    /// Starts at `start` instead, where the curvature may be known to need a correction.
    pub fn starting_at(mut self, start: Model, correction: Option<Correction>) -> Self {
        self.space.enter(&start);
        Self { start, next: Next::Try(start), correction, ..self }
    }

    /// Goes on from its best point by Newton's method. Nothing where there is no curvature to measure.
    pub fn with_tolerance(&self, tolerance: f64) -> Option<Self> {
        let best = self.best.as_ref()?;
        let (last_rise, radius) = ((self.evaluations, best.value.loglik), RADIUS.0 / 3.0);
        let mut climb = Self { tolerance, last_rise, radius, setbacks: 0, ..self.clone() };
        climb.next = climb.newton_step(Gauge::new(&self.space, best)?);
        Some(climb)
    }

    /// The same, with its best point taken for the peak.
    pub fn settled(&self) -> Option<Self> {
        Some(Self { next: Next::Peak(self.best.as_ref()?.x.clone()), ..self.clone() })
    }

    /// Takes a correction that was measured at the best point, and places a peak that it has found by that.
    pub fn correct(&mut self, correction: Option<Correction>) {
        self.correction = correction;
        let is_by_other_means = self.has_met_tip || self.gauge.is_some();
        if let (Some(best), Next::Peak(_), false) = (&self.best, &self.next, is_by_other_means) {
            let step = self.model_at(best).best_step(&self.space.room(&best.x, RADIUS.0));
            self.next = Next::Peak(moved(&best.x, &step, 1.0));
        }
    }

    /// Whether the model that it wants to try must be evaluated with its gradient.
    pub fn needs_gradient(&self) -> bool {
        self.last_step.is_none()
    }

    pub fn next(&self) -> &Next {
        &self.next
    }

    /// At its best scale.
    pub fn best(&self) -> Option<&Point> {
        self.best.as_ref()
    }

    /// The log-likelihood of its best point less any [handicap](Space::handicap), or minus infinity.
    pub fn height(&self) -> f64 {
        let height = |Point { value, .. }: &Point| value.loglik - self.space.handicap(&value.model);
        self.best.as_ref().map_or(f64::NEG_INFINITY, height)
    }

    /// Whether its best point is on the slope of the peak that an `other` has found, so that it would end there too.
    pub fn joins(&self, other: &Self) -> bool {
        let (Some(own), Some(peak)) = (&self.best, &other.best) else { return false };
        let (model, top) = (own.value.model, peak.value.model);
        let is_alike = |index: usize| {
            !matches!(model.role(index), Role::Range | Role::TimeRange)
                || (1.0 / SAME_PEAK.1..SAME_PEAK.1).contains(&(model.values()[index] / top.values()[index]))
        };
        let is_close = |point: &Point, space: &Space, to: &Model| {
            point.local.squared_length(&moved(&space.coordinates(to), &point.x, -1.0)) < SAME_PEAK.0
        };
        own.value.loglik <= peak.value.loglik + self.tolerance
            && (0..model.values().len()).all(is_alike)
            && is_close(own, &self.space, &top)
            && is_close(peak, &other.space, &model)
    }

    pub fn refusals(&self) -> &[Error] {
        &self.refusals
    }

    /// Takes the outcome of what it wanted to try.
    pub fn tell(&mut self, outcome: Result<Value, Error>) {
        let Next::Try(tried) = self.next else { return };
        let last_step = self.last_step.take();
        self.evaluations += 1;
        self.next = match outcome {
            Ok(value) => {
                let factor = self.space.scale.best_factor(&value.model, value.quadratic);
                let value = self.space.scale.times(value, factor);
                if let Some(last) = last_step.filter(|_| value.gradient.parameters.is_empty()) {
                    self.next = self.after_last(last, value);
                    return;
                }
                if value.loglik > self.last_rise.1 + STALLED.1 * self.tolerance {
                    self.last_rise = (self.evaluations, value.loglik);
                }
                if let Some(gauge) = self.gauge.take() {
                    self.next = self.after_newton(gauge, value);
                    return;
                }
                if self.best.as_ref().is_none_or(|best| value.loglik > best.value.loglik) {
                    self.space.centre_on(&value);
                    self.best = self.best.take().map(|best| self.space.point(best.value));
                }
                self.seen.drain(..self.seen.len().saturating_sub(MEMORY));
                self.seen.push(value.clone());
                let next = self.after(self.space.point(value));
                self.unless_stalled(next)
            }
            Err(error) => {
                self.refusals.push(error);
                (self.gauge, self.last_rise.0) = (None, self.evaluations);
                self.after_refusal(&tried)
            }
        };
    }

    fn after(&mut self, point: Point) -> Next {
        let Some(best) = self.best.take() else { return self.step_from(self.model_at(&point), point) };
        let step = moved(&point.x, &best.x, -1.0);
        let (gained, length) = (point.value.loglik - best.value.loglik, longest(&step));
        self.has_met_tip |= is_near(&best, &point) && self.space.straddles_tip(&best.x, &point.x);
        if self.has_met_tip && is_near(&best, &point) {
            self.setbacks = if gained > 0.0 { 0 } else { self.setbacks + 1 };
            return self.step_round_tip(if gained > 0.0 { point } else { best });
        }
        if gained > 0.0 {
            if gained > 0.5 * best.local.gain(&step) {
                self.radius = self.radius.max(2.0 * length).min(RADIUS.1);
            }
            self.setbacks = 0;
            self.correction.take_if(|_| length > RADIUS.0 / 3.0);
            return self.step_from(self.model_at(&point), point);
        }
        self.setbacks += 1;
        if is_near(&best, &point) && self.setbacks <= 2 {
            return self.step_from(self.model_at(&best), best);
        }
        let next = if self.setbacks > 1 {
            // The last point may not have been on a line of ascent. Plain scoring is.
            let step = best.local.best_step(&self.space.room(&best.x, self.radius));
            self.backtrack(&best, &step, (1..self.setbacks).fold(1.0, |share, _| share / 3.0))
        } else {
            // A straight step leaves a curved ridge. The point may then be lower, and yet one step from a higher one.
            let back = point.local.best_step(&self.space.room(&point.x, length / 2.0));
            let slope = dot(&best.local.gradient, &step);
            match gained + point.local.gain(&back) > best.local.gain(&step) / 4.0 {
                true => self.attempt(&moved(&point.x, &back, 1.0)),
                // To the peak of the parabola through both values.
                false => self.backtrack(&best, &step, f64::max(0.1, slope / (2.0 * (slope - gained)))),
            }
        };
        self.best = Some(best);
        next
    }

    /// Turns to Newton's method if the climb has long failed to gain what its model promises.
    fn unless_stalled(&mut self, next: Next) -> Next {
        let has_stalled = self.evaluations >= self.last_rise.0 + STALLED.0 && !matches!(next, Next::Peak(_));
        let Some(best) = self.best.clone().filter(|_| has_stalled) else { return next };
        let Some(gauge) = Gauge::new(&self.space, &best) else { return next };
        (self.last_step, self.setbacks, self.radius) = (None, 0, RADIUS.0 / 3.0);
        self.last_rise.0 = self.evaluations;
        self.newton_step(gauge)
    }

    /// The next point that the gauge needs, or else a step by its curvature.
    fn newton_step(&mut self, gauge: Gauge) -> Next {
        let best = self.best.clone().expect("the gauge is at the best point");
        if let Some(beside) = gauge.wanted() {
            self.gauge = Some(gauge);
            return self.attempt(&beside);
        }
        let model = gauge.model();
        let step = model.best_step(&self.space.room(&best.x, RADIUS.0));
        let gain = model.gain(&step);
        tracing::debug!(loglik = best.value.loglik, gain, "a step of Newton's method");
        let [is_late, is_spent] =
            NEWTONS_PATIENCE.map(|each| self.evaluations > self.last_rise.0 + each * best.x.len());
        if gain < self.tolerance * if is_late || self.setbacks > 0 { 1.0 } else { NEWTONS_AIM } {
            let end = moved(&best.x, &step, 1.0);
            let next = self.finish(best, end);
            (self.gauge, self.last_rise.0) =
                (matches!(next, Next::Peak(_)).then_some(gauge), self.evaluations);
            return next;
        } else if is_spent {
            return Next::Stuck;
        }
        self.gauge = Some(gauge);
        self.attempt(&moved(&best.x, &model.best_step(&self.space.room(&best.x, self.radius)), 1.0))
    }

    fn after_newton(&mut self, mut gauge: Gauge, value: Value) -> Next {
        let (best, point) =
            (self.best.clone().expect("the gauge is at the best point"), self.space.point(value));
        if gauge.wanted().is_some() {
            gauge.tell(&point);
            return self.newton_step(gauge);
        }
        let (step, gained) = (moved(&point.x, &best.x, -1.0), point.value.loglik - best.value.loglik);
        let model = gauge.model();
        if gained > 0.0 {
            if gained > 0.5 * model.gain(&step) {
                self.radius = self.radius.max(2.0 * longest(&step)).min(RADIUS.1);
            }
            self.setbacks = 0;
            self.space.centre_on(&point.value);
            let best = self.space.point(point.value);
            let Some(gauge) = Gauge::new(&self.space, &best) else {
                return self.step_from(self.model_at(&best), best);
            };
            self.best = Some(best);
            return self.newton_step(gauge);
        }
        self.setbacks += 1;
        // A straight step leaves a curved ridge, and a short one may lead back to it.
        let here = Quadratic { gradient: point.local.gradient, ..model };
        let back = here.best_step(&self.space.room(&point.x, longest(&step) / 4.0));
        if self.setbacks % 2 == 1 && gained + here.gain(&back) > 0.0 {
            self.gauge = Some(gauge);
            return self.attempt(&moved(&point.x, &back, 1.0));
        }
        self.radius = self.radius.min(longest(&step)) / 4.0;
        self.newton_step(gauge)
    }

    /// The gain shows the true curvature along the step. If that is close to the model's, the value is at the peak.
    fn after_last(&mut self, LastStep { step, gain }: LastStep, mut value: Value) -> Next {
        let from = self.best.take().expect("a step starts at the best point");
        let gained = value.loglik - from.value.loglik;
        let surprise = ((gained - gain).abs() - value.error.max(from.value.error)).max(0.0);
        if surprise * surprise < gain * self.tolerance / 2.0 {
            let x = self.space.coordinates(&value.model);
            let local = Quadratic { gradient: vec![0.0; x.len()], ..from.local };
            value.gradient.scatter = from.value.gradient.scatter;
            self.best = Some(Point { x: x.clone(), value, local });
            return Next::Peak(x);
        }
        // To the peak of the parabola through both values, if that is no further.
        let slope = dot(&from.local.gradient, &step);
        let share = (slope / (2.0 * (slope - gained).max(slope / 2.0))).max(0.1);
        let end = moved(&from.x, &step, share);
        (self.best, self.may_skip_gradient) = (Some(from), false);
        self.attempt(&end)
    }

    /// As [`corrected`], by each near point in turn, or by the last other one if none is near.
    fn model_at(&self, point: &Point) -> Quadratic {
        let others = self.seen.iter().filter(|value| value.model != point.value.model);
        let others = others.map(|value| self.space.point(value.clone()));
        // Across a tip the gradient jumps, which is no sign of curvature.
        let (mut near, mut far): (Vec<_>, Vec<_>) = others
            .filter(|other| !self.space.straddles_tip(&point.x, &other.x))
            .partition(|other| is_near(point, other));
        if near.is_empty() {
            near.extend(far.pop());
        }
        let first = self.correction.as_ref().and_then(|it| it.applied_to(&point.local));
        near.iter()
            .fold(first.unwrap_or_else(|| point.local.clone()), |model, other| corrected(model, point, other))
    }

    fn step_from(&mut self, model: Quadratic, point: Point) -> Next {
        let step = model.best_step(&self.space.room(&point.x, RADIUS.0));
        let (gain, end) = (model.gain(&step), moved(&point.x, &step, 1.0));
        let most = self.tolerance * if self.correction.is_some() { LAST_GAIN.1 } else { LAST_GAIN.0 };
        let is_short =
            longest(&step) < LAST_LENGTH.min(self.radius) && !self.space.straddles_tip(&point.x, &end);
        tracing::debug!(loglik = point.value.loglik, gain, length = longest(&step), "a step of a climb");
        if gain < self.tolerance {
            return self.finish(point, end);
        }
        let may_be_last = self.may_skip_gradient && gain < most && is_short;
        let next = if may_be_last && self.revived(&point).is_none() && !self.is_on_floor(&end) {
            self.last_step = Some(LastStep { step, gain });
            self.attempt(&end)
        } else {
            let step = model.best_step(&self.space.room(&point.x, self.radius));
            self.attempt(&moved(&point.x, &step, 1.0))
        };
        self.best = Some(point);
        next
    }

    /// Where a step to `end` promises too little.
    fn finish(&mut self, point: Point, end: Vec<f64>) -> Next {
        if let Some(model) = self.revived(&point) {
            (self.best, self.revivals) = (Some(point), self.revivals + 1);
            return self.attempt(&self.space.coordinates(&model));
        }
        let mut next = Next::Peak(end.clone());
        if self.is_on_floor(&end) {
            let mut open = self.space.clone();
            open.floor = 0.0;
            open.centre_on(&point.value);
            let freed = open.point(point.value.clone());
            let promise = |Point { x, local, .. }: &Point, space: &Space| {
                local.gain(&local.best_step(&space.room(x, RADIUS.0)))
            };
            let is_hindered = promise(&freed, &open) - promise(&point, &self.space) >= self.tolerance;
            if is_hindered && self.walled_at.is_some_and(|it| point.value.loglik < it + self.tolerance) {
                next = Next::Stuck;
            } else if is_hindered
                || self.walled_at.is_none() && self.space.floor_in_errors(&point.value) > 1.0
            {
                // A floor that the data can tell from zero must not pass for a nugget of none.
                (self.space, self.correction, self.has_met_tip) = (open, None, false);
                return self.step_from(self.model_at(&freed), freed);
            }
        }
        self.best = Some(point);
        next
    }

    /// Whether the nugget is on a floor that could be lower.
    fn is_on_floor(&self, x: &[f64]) -> bool {
        let is_bound = self.space.axis("nugget").is_some_and(|axis| self.space.bound(x, axis).is_some());
        is_bound && self.space.floor > 0.0 && !self.space.is_unbounded
    }

    /// A scoring step in the variances themselves, if that multiplies one of them and gains enough. The logarithm of a
    /// variance that has all but vanished has no slope, however much the data ask for the field.
    fn revived(&self, Point { value, .. }: &Point) -> Option<Model> {
        let (model, known, free) = (value.model, &value.gradient, self.space.parameters());
        let is_variance = |&nth: &usize| {
            let index = known.parameters[nth];
            free.contains(&index) && matches!(model.role(index), Role::Variance | Role::Nugget | Role::Effect)
        };
        let among: Vec<_> = (0..known.parameters.len()).filter(is_variance).collect();
        // In standard errors, so that the units of the values leave no trace.
        let (unit, slopes) = (|nth: usize| known.information[nth][nth].sqrt().recip(), known.of_loglik());
        let row = |&a: &usize| among.iter().map(|&b| known.information[a][b] * unit(a) * unit(b)).collect();
        let linear = Quadratic {
            gradient: among.iter().map(|&nth| slopes[nth] * unit(nth)).collect(),
            curvature: among.iter().map(row).collect(),
        };
        let room = |&nth: &usize| (-0.9 * model.values()[known.parameters[nth]] / unit(nth), f64::MAX);
        let step = linear.best_step(&among.iter().map(room).collect());
        let (mut values, mut has_grown) = (model.values().to_vec(), false);
        for (&nth, along) in among.iter().zip(&step) {
            let (index, change) = (known.parameters[nth], along * unit(nth) / f64::from(1 << self.revivals));
            has_grown |= model.role(index) == Role::Variance && change > values[index];
            values[index] += change;
        }
        (has_grown && linear.gain(&step) > 2.0 * self.tolerance && self.revivals < MOST_REVIVALS)
            .then(|| model.with_values(&values))
    }

    fn step_round_tip(&mut self, best: Point) -> Next {
        let others = self.seen.iter().map(|value| self.space.point(value.clone()));
        let points: Vec<_> = others.filter(|other| is_near(&best, other)).chain([best.clone()]).collect();
        let (step, gain) = Bundle::new(&best, &points).best_step(&self.space.room(&best.x, RADIUS.0));
        let end = moved(&best.x, &step, 1.0);
        if gain < self.tolerance {
            return self.finish(best, end);
        }
        // A point that is far out is doubted too much to change the step, so only a nearer one can end the climb.
        let share = (2..self.setbacks.min(MOST_SETBACKS)).fold(1.0, |share, _| share / 3.0);
        let next = self.attempt(&moved(&best.x, &step, share));
        self.best = Some(best);
        next
    }

    fn backtrack(&mut self, from: &Point, step: &[f64], share: f64) -> Next {
        self.radius = self.radius.min((share * longest(step)).max(self.radius / 4.0));
        self.attempt(&moved(&from.x, step, share))
    }

    fn attempt(&self, x: &[f64]) -> Next {
        let model = self.space.model(x);
        let most_setbacks = MOST_SETBACKS + if self.has_met_tip { SETBACKS_AT_A_TIP } else { 0 };
        let has_hope = self.setbacks < most_setbacks && self.refusals.len() < MOST_REFUSALS;
        if has_hope && model.validate().is_ok() { Next::Try(model) } else { Next::Stuck }
    }

    /// Most refusals are of a matrix that is too nearly singular. So they raise the nugget's floor, and the climb goes
    /// on along that.
    fn after_refusal(&mut self, tried: &Model) -> Next {
        let share = |model: &Model| model.nugget() / model.sill();
        let is_singular = share(tried) < SMALL_NUGGET
            && self.space.axis("nugget").is_some()
            && self.refusals.last().is_some_and(|error| error.code != Code::TooLarge);
        let Some(best) = self.best.clone() else {
            let Some(model) = self.retreat() else { return Next::Stuck };
            if is_singular {
                self.raise_floor((ABOVE_REFUSAL * share(tried)).min(share(&model)));
            }
            return self.attempt(&self.space.coordinates(&model));
        };
        let (refused, safe) = (share(tried), share(&best.value.model));
        if is_singular && refused < 0.99 * safe {
            self.raise_floor((ABOVE_REFUSAL * refused).max(safe / 100.0).min(safe));
            self.space.centre_on(&best.value);
            let best = self.space.point(best.value);
            return self.step_from(self.model_at(&best), best);
        }
        self.backtrack(&best, &moved(&self.space.coordinates(tried), &best.x, -1.0), 1.0 / 3.0)
    }

    fn raise_floor(&mut self, floor: f64) {
        let height = self.best.as_ref().map_or(f64::NEG_INFINITY, |best| best.value.loglik);
        (self.space.floor, self.walled_at, self.correction) = (floor, Some(height), None);
    }

    /// A better conditioned model than the start. Its ranges shrink with its sill, so that a smooth field keeps its slopes.
    fn retreat(&self) -> Option<Model> {
        let &(factor, least) = RETREATS.get(self.refusals.len() - 1)?;
        let from = if self.refusals.len() < RETREATS.len() { self.start } else { self.space.guess };
        let shrunk = |(index, value): (usize, &f64)| match from.role(index) {
            Role::Variance => value / factor,
            Role::Range | Role::TimeRange => value / factor.sqrt(),
            _ => *value,
        };
        let model = from.with_values(&Vec::from_iter(from.values().iter().enumerate().map(shrunk)));
        let model = self.space.holding(&model);
        Some(self.space.holding(&model.with("nugget", model.nugget().max(least * model.sill()))))
    }
}

/// Corrects a model at `point` by the change in the gradient from `other`. Where the covariance does not suit the data,
/// or hardly shows in them, Fisher's information can be far from the true curvature. From a near point the whole change
/// is believed, and from a far one only its part along the step.
pub fn corrected(mut model: Quadratic, point: &Point, other: &Point) -> Quadratic {
    let step = moved(&point.x, &other.x, -1.0);
    let change = moved(&other.local.gradient, &point.local.gradient, -1.0);
    let expected = (point.local.squared_length(&step) + other.local.squared_length(&step)) / 2.0;
    let (ratio, believed) = (dot(&change, &step) / expected, 1.0 / MOST_CORRECTION..=MOST_CORRECTION);
    if model.squared_length(&step) <= SHORTEST_SECANT {
        return model;
    } else if is_near(point, other) && believed.contains(&ratio) && is_plausible(&point.local, &step, &change)
    {
        model.update(&step, &change);
    } else {
        let least = if is_near(point, other) { *believed.start() } else { LEAST_FROM_AFAR };
        let wanted = ratio.clamp(least, MOST_CORRECTION) * point.local.squared_length(&step);
        model.stiffen(&step, wanted / model.squared_length(&step));
    }
    model
}

/// Whether a curvature within the believed factor of this one could give that change. Across a narrow ridge that
/// bends, the gradient changes by far more.
fn is_plausible(model: &Quadratic, step: &[f64], change: &[f64]) -> bool {
    let whitened = model.factor(&Vec::from_iter(0..step.len())).map(|factor| factor.forward(change.to_vec()));
    whitened.is_some_and(|it| dot(&it, &it) < MOST_CORRECTION * dot(change, step))
}

fn is_near(a: &Point, b: &Point) -> bool {
    let step = moved(&a.x, &b.x, -1.0);
    a.local.squared_length(&step).max(b.local.squared_length(&step)) < NEAR && longest(&step) < RADIUS.0 / 3.0
}

/// Along any one axis.
pub fn longest(step: &[f64]) -> f64 {
    step.iter().fold(0.0, |most, along| along.abs().max(most))
}
