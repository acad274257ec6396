//! Profile likelihood intervals.
//!
//! An end of an interval is the extreme value of its parameter among all models whose log-likelihood reaches a
//! *floor*. As in Venzon and Moolgavkar (1988), each step solves that problem for the quadratic model, and so moves
//! all parameters at once. No profile is ever maximized on its own.

use covariance::Model;
use tile::dot;

use super::quadratic::{Quadratic, Room};
use super::scoring::corrected;
use super::space::{Point, Space, moved};
use crate::api::Error;

const MOST_EVALUATIONS: usize = 15;
/// The longest step along an axis, at first.
const RADIUS: f64 = 2.0;
/// A step that is shorter, in squared standard errors, is the last, and is taken without an evaluation.
const LAST_STEP: f64 = 0.01;
/// A point that falls this much further below the floor than the last one is not stepped from.
const FAR_BELOW: f64 = 50.0;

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
    /// It has given up.
    Lost,
}

impl End {
    /// For the parameter of an `axis`, where the log-likelihood has fallen by `drop` from the `peak`.
    pub fn new(space: &Space, peak: &Point, axis: usize, side: f64, drop: f64) -> Self {
        let (floor, last) = (peak.value.loglik - drop, peak.clone());
        let mut end = Self { axis, side, floor, radius: RADIUS, evaluations: 0, last, state: State::Lost };
        end.state = end.step(space, &peak.local);
        end
    }

    /// Takes the outcome of what it wanted to try.
    pub fn tell(&mut self, space: &Space, outcome: Result<Point, Error>) {
        self.evaluations += 1;
        let lowest = self.floor.min(self.last.value.loglik) - FAR_BELOW;
        let model = match outcome {
            Ok(point) if point.value.loglik > lowest => {
                let model = corrected(&point, &self.last);
                self.last = point;
                model
            }
            _ => {
                self.radius /= 3.0;
                self.last.local.clone()
            }
        };
        self.state = self.step(space, &model);
    }

    fn step(&self, space: &Space, model: &Quadratic) -> State {
        let (x, parameter) = (&self.last.x, space.parameters()[self.axis]);
        let needed = self.floor - self.last.value.loglik;
        if needed <= 0.0 && space.bound(x, self.axis) == Some(self.side) {
            return State::Open;
        }
        let outward: Vec<_> = space.jacobian(x).iter().map(|row| self.side * row[parameter]).collect();
        let step = furthest(model, &outward, needed, &space.room(x, self.radius));
        let next = space.model(&moved(x, &step, 1.0));
        let is_on_floor = (model.gain(&step) - needed).abs() < LAST_STEP;
        if is_on_floor && model.squared_length(&step) < LAST_STEP && self.evaluations > 0 {
            State::Found(next.values()[parameter])
        } else if self.evaluations < MOST_EVALUATIONS && next.validate().is_ok() {
            State::Try(next)
        } else {
            State::Lost
        }
    }
}

/// The step that goes furthest `outward` and still gains what is `needed`; or the best step, if none gains that much.
/// It is the best step of the model tilted by a Lagrange multiplier, whose logarithm is found by bisection.
fn furthest(model: &Quadratic, outward: &[f64], needed: f64, room: &Room) -> Vec<f64> {
    let length = dot(outward, outward).sqrt();
    let step = |log_tilt: f64| {
        let gradient = moved(&model.gradient, outward, libm::exp(log_tilt) / length);
        Quadratic { gradient, curvature: model.curvature.clone() }.best_step(room)
    };
    let halve = |(low, high): (f64, f64), _| {
        let middle = (low + high) / 2.0;
        if model.gain(&step(middle)) > needed { (middle, high) } else { (low, middle) }
    };
    step((0..40).fold((-15.0, 15.0), halve).0)
}
