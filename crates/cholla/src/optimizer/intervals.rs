//! Profile likelihood intervals.
//!
//! An end of an interval is the extreme value of its parameter among all models whose log-likelihood reaches a
//! *floor*. As in Venzon and Moolgavkar (1988), each step solves that problem for the quadratic model, and so moves
//! all parameters at once. No profile is ever maximized on its own.

use covariance::{Model, Role};
use tile::dot;

use super::quadratic::{Quadratic, Room};
use super::scoring::{corrected, longest};
use super::space::{Point, Space, moved};
use crate::api::Error;

const MOST_EVALUATIONS: usize = 25;
/// The longest step along an axis.
const RADIUS: f64 = 2.0;
/// A step that is shorter, in squared standard errors, is the last, and is taken without an evaluation.
const LAST_STEP: f64 = 0.01;
/// A point whose log-likelihood is this much below what was expected halves the trust region.
const SURPRISE: f64 = 1.0;
/// One that is this much below is not stepped from either.
const SHOCK: f64 = 20.0;

/// The search for one end of one interval.
#[derive(Clone, Debug)]
pub struct End {
    axis: usize,
    /// -1 for the lower end, and 1 for the upper.
    side: f64,
    floor: f64,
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
    /// For the parameter of an `axis`, where the log-likelihood has fallen by `drop` from the `peak`.
    pub fn new(space: &Space, peak: &Point, axis: usize, side: f64, drop: f64) -> Self {
        let (floor, last) = (peak.value.loglik - drop, peak.clone());
        let (evaluations, step, tilt, expected) = Default::default();
        let mut end = Self {
            axis,
            side,
            floor,
            radius: RADIUS,
            evaluations,
            last,
            step,
            tilt,
            expected,
            state: State::Lost,
        };
        end.state = end.plan(space, &peak.local);
        end
    }

    /// The same end, if the data do not exclude isotropy. That is one point in the two dimensions of ratio and angle,
    /// so a floor for one degree of freedom would miss it too often, and every angle meets there.
    pub fn admitting_isotropy(self, space: &Space) -> Self {
        match space.guess.role(space.parameters()[self.axis]) {
            Role::Ratio(_) if self.side > 0.0 => Self { state: State::Found(1.0), ..self },
            Role::Angle(_) => Self { state: State::Anywhere, ..self },
            _ => self,
        }
    }

    /// Takes the outcome of what it wanted to try.
    pub fn tell(&mut self, space: &Space, outcome: Result<Point, Error>) {
        self.evaluations += 1;
        let point = outcome.ok().filter(|point| point.value.loglik > self.expected - SHOCK);
        let is_as_expected =
            point.as_ref().is_some_and(|point| point.value.loglik > self.expected - SURPRISE);
        self.radius = if is_as_expected { RADIUS.min(1.5 * self.radius) } else { longest(&self.step) / 2.0 };
        let mut model = self.last.local.clone();
        if let Some(point) = point {
            // What bends is the Lagrangian: the parameter is itself curved in the coordinates.
            let curvature =
                corrected(point.local.clone(), &self.tilted(space, &point), &self.tilted(space, &self.last))
                    .curvature;
            (model, self.last) = (Quadratic { curvature, gradient: point.local.gradient.clone() }, point);
        }
        self.state = self.plan(space, &model);
    }

    /// The direction in which the parameter moves fastest towards this end.
    fn outward(&self, space: &Space, x: &[f64]) -> Vec<f64> {
        let slopes: Vec<_> = space.jacobian(x).iter().map(|row| row[space.parameters()[self.axis]]).collect();
        let length = dot(&slopes, &slopes).sqrt();
        slopes.iter().map(|slope| self.side * slope / length).collect()
    }

    fn tilted(&self, space: &Space, point: &Point) -> Point {
        let mut point = point.clone();
        point.local.gradient = moved(&point.local.gradient, &self.outward(space, &point.x), self.tilt);
        point
    }

    fn plan(&mut self, space: &Space, model: &Quadratic) -> State {
        let (x, needed) = (&self.last.x, self.floor - self.last.value.loglik);
        if needed <= 0.0 && space.bound(x, self.axis) == Some(self.side) {
            return State::Open;
        }
        let outward = self.outward(space, x);
        let (whole, _) = furthest(model, &outward, needed, &space.room(x, RADIUS));
        let is_on_floor = (model.gain(&whole) - needed).abs() < LAST_STEP;
        if is_on_floor && model.squared_length(&whole) < LAST_STEP && self.evaluations > 0 {
            return State::Found(space.model(&moved(x, &whole, 1.0)).values()[space.parameters()[self.axis]]);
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
