//! Profile likelihood intervals.
//!
//! An end of an interval is the extreme value of its parameter among all models whose log-likelihood reaches a
//! *floor*. As in Venzon and Moolgavkar (1988), each step solves that problem for the quadratic model, and so moves
//! all parameters at once. That follows one ridge, so an end is also sought from each other peak above the floor, and
//! from wherever the warm start has found another ridge. The furthest counts.
//!
//! Where the mean has absorbed much of the field, the floor sinks until the restricted likelihood has fallen as far. For the
//! shift it also sinks by an [allowance](super::shift::Shifts::allowance) for the pole.

use std::sync::Arc;

use api::{Error, Optimize};
use covariance::{Model, Role};
use tile::dot;

use super::hypothesis::describing;
use super::quadratic::{Quadratic, Room};
use super::scoring::{corrected, longest};
use super::space::{Point, Space, moved};
use super::value::Value;
use super::{Doubtful, chi_squared};

/// The probability of an interval, unless another is given.
pub const DEFAULT_LEVEL: f64 = 0.95;
const MOST_EVALUATIONS: usize = 40;
/// The longest step along an axis.
const RADIUS: f64 = 2.0;
/// A step that is shorter, in squared standard errors, is the last, and is taken without an evaluation.
const LAST_STEP: f64 = 0.01;
/// It must also [move](End::advance) the parameter by less than this. On a plateau any step is short in standard errors.
const LAST_MOVE: f64 = 0.05;
/// The least nugget that is tried is kept below this many of the nugget's standard errors.
const UNFELT: f64 = 0.01;
/// A point whose log-likelihood is this much below what was expected halves the trust region.
const SURPRISE: f64 = 1.0;
/// One that is this much below is not stepped from either.
const SHOCK: f64 = 20.0;
/// A point this near to the floor shows the bias at the end.
const NEAR_FLOOR: f64 = 0.5;
/// A ratio whose logarithm is smaller than this is as good as 1.
const AT_ISOTROPY: f64 = 0.01;

/// The search for one end of one interval.
#[derive(Clone, Debug)]
pub struct End {
    space: Space,
    axis: usize,
    /// -1 for the lower end, and 1 for the upper.
    side: f64,
    pub floor: f64,
    /// How far that has sunk for the [bias](super::Scale::bias) against this end.
    sunk: f64,
    /// How far it has sunk besides for the pole of the shift.
    sunk_for_pole: f64,
    /// Whether the last point has lowered it much. The end is then further on, however short the step to the new floor is.
    is_sinking: bool,
    /// How much lower it is once a shape has driven the nugget on to its bound. A test counts a degree of freedom for that.
    for_lost_nugget: f64,
    peak: Arc<Value>,
    /// Whether it has yet to evaluate the model that it starts from.
    is_led: bool,
    /// The parameter at the peak.
    estimate: f64,
    /// The furthest model that is known to reach the floor.
    pub inside: Model,
    /// The highest value that it has met. That should be the peak's.
    pub highest: Value,
    radius: f64,
    evaluations: usize,
    /// The last point that was stepped from.
    last: Point,
    /// That step, its Lagrange multiplier, and the log-likelihood expected at its end.
    step: Vec<f64>,
    tilt: f64,
    expected: f64,
    pub state: State,
}

/// How far the search for an end has come.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a search has few ends")]
pub enum State {
    /// It wants this model evaluated.
    Try(Model),
    /// The parameter's value at the end.
    Found(f64),
    /// The interval reaches a bound of the search.
    Open,
    /// The parameter is an angle, and the data do not exclude isotropy.
    Anywhere,
    /// It has given up.
    Lost,
}

impl End {
    /// The lower and the upper end of each interval that the options ask for, in turn.
    ///
    /// With a `doubtful` field the floor is that for two degrees of freedom. If it is reached without that field, then it is
    /// reached at any range and shape.
    pub fn all(options: &Optimize, space: &Space, peak: &Point, doubtful: &[Doubtful]) -> Vec<Self> {
        let level = options.level.unwrap_or(DEFAULT_LEVEL);
        let for_two = -libm::log1p(-level);
        let drop = if doubtful.is_empty() { chi_squared::quantile(level) / 2.0 } else { for_two };
        let has_nugget = space.axis("nugget").is_some_and(|axis| space.bound(&peak.x, axis).is_none());
        let end = |axis: usize, side: f64| {
            let end = Self::new(space, peak, axis, side, drop);
            let is_open = doubtful.iter().filter(|field| field.worth < drop).any(|field| {
                space.parameters()[axis] == field.variance && side < 0.0
                    || describing(&space.guess, field.variance).any(|name| name == end.name())
            });
            let is_shape = matches!(space.guess.role(space.parameters()[axis]), Role::Shape(_));
            let for_lost_nugget = if is_shape && has_nugget { for_two - drop } else { 0.0 };
            Self { state: if is_open { State::Open } else { end.state }, for_lost_nugget, ..end }
        };
        let both_ends = |axis| [-1.0, 1.0].map(|side| end(axis, side));
        options.intervals.iter().filter_map(|name| space.axis(name)).flat_map(both_ends).collect()
    }

    /// For the parameter of an `axis`, where the log-likelihood has fallen by `drop` from the `peak`.
    fn new(space: &Space, peak: &Point, axis: usize, side: f64, drop: f64) -> Self {
        let (floor, last) = (peak.value.loglik - drop, peak.clone());
        let (evaluations, step, tilt, expected) = Default::default();
        let estimate = space.reported(&peak.value.model).values()[space.parameters()[axis]];
        let mut end = Self {
            space: space.clone(),
            axis,
            side,
            floor,
            sunk: 0.0,
            sunk_for_pole: 0.0,
            is_sinking: false,
            for_lost_nugget: 0.0,
            peak: Arc::new(peak.value.clone()),
            is_led: false,
            estimate,
            inside: peak.value.model,
            highest: peak.value.clone(),
            radius: RADIUS,
            evaluations,
            last,
            step,
            tilt,
            expected,
            state: State::Lost,
        };
        end.centre_on(peak.value.clone());
        end.state = end.plan(&end.last.local.clone());
        end
    }

    /// A search for the same end, from another model.
    pub fn led_to(&self, model: &Model) -> Self {
        let mut space = self.space.clone();
        let state = State::Try(space.enter(model));
        Self { space, state, is_led: true, radius: RADIUS, evaluations: 0, step: Vec::new(), ..self.clone() }
    }

    /// The last model that it has stepped from.
    pub fn last(&self) -> Model {
        self.last.value.model
    }

    /// That of its parameter.
    pub fn name(&self) -> &str {
        self.space.guess.names().nth(self.space.parameters()[self.axis]).expect("it is a parameter")
    }

    /// The parameter's value in a model. An angle is taken within 90 degrees of its estimate, so that its interval holds
    /// the estimate.
    pub fn value_in(&self, model: &Model) -> f64 {
        let index = self.space.parameters()[self.axis];
        match (model.role(index), model.values()[index]) {
            (Role::Angle(_), angle) => self.estimate + libm::remainder(angle - self.estimate, 180.0),
            (_, value) => value,
        }
    }

    /// Whether the parameter is further out in this model than `value` is.
    pub fn is_beyond(&self, model: &Model, value: f64) -> bool {
        self.side * (self.value_in(model) - value) > 0.0
    }

    /// The end, given the `others` that sought it too. One that is lost matters only if it has got further.
    pub fn outcome<'a>(&self, others: impl Iterator<Item = &'a Self>) -> State {
        let combined = |state, other: &Self| match (state, other.state) {
            (State::Anywhere, _) => state,
            (_, State::Open) => State::Open,
            (State::Found(own), State::Found(its)) if self.side * (its - own) > 0.0 => other.state,
            (State::Found(own), State::Lost) if self.is_beyond(&other.inside, own) => State::Lost,
            _ => state,
        };
        others.fold(self.state, combined)
    }

    /// For data that do not exclude isotropy. That is one point in the two dimensions of ratio and angle,
    /// so a floor for one degree of freedom would miss it too often, and every angle meets there.
    pub fn admit_isotropy(&mut self) {
        match self.space.guess.role(self.space.parameters()[self.axis]) {
            Role::Ratio(_) if self.side > 0.0 => self.state = State::Found(1.0),
            Role::Angle(_) => self.state = State::Anywhere,
            _ => {}
        }
    }

    /// Takes the outcome of what it wanted to try.
    pub fn tell(&mut self, outcome: Result<Value, Error>) {
        (self.evaluations, self.is_sinking) = (self.evaluations + 1, false);
        if let Some(near) = outcome.as_ref().ok().filter(|it| (it.loglik - self.floor).abs() < NEAR_FLOOR) {
            self.allow_for_bias(near);
            let x = self.space.coordinates(&near.model);
            if self.space.axis("nugget").is_some_and(|axis| self.space.bound(&x, axis).is_some()) {
                self.floor -= std::mem::take(&mut self.for_lost_nugget);
            }
        }
        if let Some(reached) = outcome.as_ref().ok().filter(|it| it.loglik >= self.floor) {
            if self.is_beyond(&reached.model, self.value_in(&self.inside)) {
                self.inside = reached.model;
            }
            if reached.loglik > self.highest.loglik {
                self.highest = reached.clone();
            }
        }
        if std::mem::take(&mut self.is_led) {
            let Ok(value) = outcome else {
                // The interval reaches that model for all that is known, so no nearer end may be claimed.
                if let State::Try(lead) = std::mem::replace(&mut self.state, State::Lost) {
                    self.inside = lead;
                }
                return;
            };
            self.centre_on(value);
            return self.state = self.plan(&self.last.local.clone());
        }
        let value = outcome.ok().filter(|it| it.loglik > self.expected - SHOCK);
        let is_as_expected = value.as_ref().is_some_and(|it| it.loglik > self.expected - SURPRISE);
        self.radius = if is_as_expected { RADIUS.min(1.5 * self.radius) } else { longest(&self.step) / 2.0 };
        let mut model = self.last.local.clone();
        if let Some(value) = value {
            let before = self.last.value.clone();
            self.centre_on(value);
            // What bends is the Lagrangian: the parameter is itself curved in the coordinates.
            let [point, before] = [&self.last, &self.space.point(before)].map(|point| self.tilted(point));
            let curvature = corrected(self.last.local.clone(), &point, &before).curvature;
            model = Quadratic { curvature, gradient: self.last.local.gradient.clone() };
        }
        self.state = self.plan(&model);
    }

    /// Makes this the point that it steps from. The least nugget is a share of the sill, so it is lowered as the variance
    /// grows. Otherwise it would push the nugget up, and use up the drop.
    fn centre_on(&mut self, value: Value) {
        self.space.floor /= (self.space.floor_in_errors(&value) / UNFELT).max(1.0);
        self.space.centre_on(&value);
        self.last = self.space.point(value);
    }

    /// Lowers the floor by the bias that is to be expected there. That grows about as the root of the drop from the peak.
    fn allow_for_bias(&mut self, near: &Value) {
        let bias = self.space.scale.bias(&self.peak, near, |model| self.space.stretch(model));
        let top = self.peak.loglik;
        let (drop, slope) =
            (top - self.floor - self.sunk, bias / (2.0 * (top - near.loglik)).max(1.0).sqrt());
        let further = (slope * (slope + (slope * slope + 2.0 * drop).sqrt()) - self.sunk).max(0.0);
        (self.floor, self.sunk) = (self.floor - further, self.sunk + further);
        let shift = near.model.shift().filter(|_| self.name() == "shift");
        let allowance = shift.map_or(0.0, |shift| self.space.shifts().allowance(self.estimate, shift));
        let for_pole = (allowance - self.sunk_for_pole).max(0.0);
        (self.floor, self.sunk_for_pole) = (self.floor - for_pole, self.sunk_for_pole + for_pole);
        self.is_sinking = further + for_pole > LAST_STEP;
    }

    /// The direction in which the parameter moves fastest towards this end.
    fn outward(&self, x: &[f64]) -> Vec<f64> {
        let space = &self.space;
        let slopes: Vec<_> = space.jacobian(x).iter().map(|row| row[space.parameters()[self.axis]]).collect();
        let length = dot(&slopes, &slopes).sqrt();
        slopes.iter().map(|slope| self.side * slope / length).collect()
    }

    fn tilted(&self, point: &Point) -> Point {
        let mut point = point.clone();
        point.local.gradient = moved(&point.local.gradient, &self.outward(&point.x), self.tilt);
        point
    }

    /// Whether the last step has crossed isotropy and ended close beside it, and this `next` one would cross back. The longest
    /// range has a sharp tip there, so the end is on that tip.
    fn circles_isotropy(&self, [a, b]: [usize; 2], next: &[f64]) -> bool {
        let x = &self.last.x;
        let crosses = |to: Vec<f64>| x[a] * to[a] + x[b] * to[b] < 0.0;
        libm::hypot(x[a], x[b]) < AT_ISOTROPY
            && !self.step.is_empty()
            && crosses(moved(x, &self.step, -1.0))
            && crosses(moved(x, next, 1.0))
    }

    /// How far a step from the last point moves the parameter outward: in the coordinates, or for the variance, which has
    /// none of its own, in its logarithm.
    fn advance(&self, step: &[f64]) -> f64 {
        let (Point { x, value, .. }, index) = (&self.last, self.space.parameters()[self.axis]);
        if index > 0 {
            return dot(&self.outward(x), step);
        }
        self.side * dot(step, self.space.jacobian(x).iter().map(|row| &row[index])) / value.model.variance()
    }

    /// What it has found, if this step is the last one within this room.
    fn conclude(&self, model: &Quadratic, step: &[f64], room: Room) -> State {
        let (x, needed) = (&self.last.x, self.floor - self.last.value.loglik);
        let (further, _) = furthest(model, &self.outward(x), needed, &self.space.widened(room, RADIUS));
        let value = self.value_in(&self.space.model(&moved(x, step, 1.0)));
        if self.advance(&further) > self.advance(step) + 2.0 * LAST_MOVE {
            // Only the bound on another parameter has stopped it, as that on the range may stop the variance.
            State::Open
        } else if !self.is_beyond(&self.inside, value) {
            State::Found(value)
        } else if self.is_near(&self.inside) {
            State::Found(self.value_in(&self.inside))
        } else {
            // It has strayed on to a lower ridge.
            State::Lost
        }
    }

    /// Whether one step from the last point could reach this model.
    fn is_near(&self, model: &Model) -> bool {
        longest(&moved(&self.space.coordinates(model), &self.last.x, -1.0)) < RADIUS
    }

    fn plan(&mut self, model: &Quadratic) -> State {
        let space = &self.space;
        let (x, needed) = (&self.last.x, self.floor - self.last.value.loglik);
        if needed <= 0.0 && space.bound(x, self.axis) == Some(self.side) {
            return State::Open;
        }
        let (outward, mut room) = (self.outward(x), space.room(x, RADIUS));
        let (mut whole, _) = furthest(model, &outward, needed, &room);
        if let Some(polar) = space.polar.filter(|&polar| self.circles_isotropy(polar, &whole)) {
            polar.iter().for_each(|&axis| room[axis] = (0.0, 0.0));
            whole = furthest(model, &outward, needed, &room).0;
        }
        let is_on_floor = (model.gain(&whole) - needed).abs() < LAST_STEP && !self.is_sinking;
        let is_short = model.squared_length(&whole) < LAST_STEP && self.advance(&whole).abs() < LAST_MOVE;
        if is_on_floor && is_short && self.evaluations > 0 {
            return self.conclude(model, &whole, room);
        }
        // A step that turns back has overshot.
        if model.product(&whole, &self.step) < 0.0 {
            self.radius = self.radius.min(longest(&self.step) / 2.0);
        }
        (self.step, self.tilt) = furthest(model, &outward, needed, &space.room(x, self.radius));
        self.expected = self.last.value.loglik + model.gain(&self.step);
        let next = space.model(&moved(x, &self.step, 1.0));
        if self.evaluations < MOST_EVALUATIONS && next.validate().is_ok() {
            State::Try(next)
        } else {
            State::Lost
        }
    }
}

/// The step that goes furthest `outward` and still gains what is `needed`; or the best step, if none gains that much.
/// It is the best step of the model tilted by a Lagrange multiplier, which is found by bisection and returned too.
fn furthest(model: &Quadratic, outward: &[f64], needed: f64, room: &Room) -> (Vec<f64>, f64) {
    let step = |tilt: f64| {
        let gradient = moved(&model.gradient, outward, tilt);
        Quadratic { gradient, curvature: model.curvature.clone() }.best_step(room)
    };
    let halve = |(low, high): (f64, f64), _| {
        let middle = (low * high).sqrt();
        if model.gain(&step(middle)) > needed { (middle, high) } else { (low, middle) }
    };
    let tilt = (0..40).fold((1e-6, 1e6), halve).0;
    // If the room ends first, the multiplier says nothing.
    (step(tilt), if tilt < 1e5 { tilt } else { 0.0 })
}
