//! The true curvature at one point, for a climb that Fisher's information has misled. See `journal/bugs/empty-promise.md`.
//!
//! It is measured by differences of the gradient, with one further evaluation for each axis that is free to move.

use covariance::eigenpairs;
use itertools::Itertools;
use tile::dot;

use super::quadratic::Quadratic;
use super::space::{Point, Space, moved};

/// The longest step of a difference: in standard errors, and in coordinates.
const STEP: (f64, f64) = (0.03, 0.003);
/// A step that turns out longer than this, in true standard errors, is taken again at a tenth of its length.
const TOO_LONG: f64 = 0.1;
/// The tip of a cone has no curvature, so nothing is measured within so many steps of one.
const FROM_A_TIP: f64 = 10.0;

/// A measurement of the curvature, under way or complete.
#[derive(Clone, Debug)]
pub struct Gauge {
    centre: Point,
    /// The axes that the gradient presses against a bound.
    held: Vec<usize>,
    /// Orthonormal directions among the others, each with the step that is taken along it. They are the principal axes of
    /// Fisher's information, so that the error along a steep one does not swamp the curvature along a ridge.
    directions: Vec<(Vec<f64>, f64)>,
    /// The curvature between each direction that has been tried and all the directions.
    bends: Vec<Vec<f64>>,
}

impl Gauge {
    /// Nothing where there is no curvature to measure.
    pub fn new(space: &Space, centre: &Point) -> Option<Self> {
        let Point { x, local, .. } = centre;
        let is_at_tip = |[a, b]: [usize; 2]| libm::hypot(x[a], x[b]) < FROM_A_TIP * STEP.1;
        if space.is_conical && space.polar.is_some_and(is_at_tip) {
            return None;
        }
        let (all, room) = (0..x.len(), space.room(x, 1.0));
        let is_held =
            |&axis: &usize| space.bound(x, axis).is_some_and(|end| end * local.gradient[axis] >= 0.0);
        let held = all.clone().filter(is_held).collect_vec();
        // An axis that is at a bound, or next to one, is a direction by itself, which can then point inwards.
        let is_inside = |axis: usize| f64::min(-room[axis].0, room[axis].1) > STEP.1;
        let entry =
            |a: usize, b: usize| f64::from(a == b || is_inside(a) && is_inside(b)) * local.curvature[a][b];
        let information = all.clone().map(|a| all.clone().map(|b| entry(a, b)).collect()).collect();
        let with_step = |(nth, (information, unit)): (usize, (f64, Vec<f64>))| {
            let length = (STEP.0 / information.abs().sqrt()).min(STEP.1);
            (!held.contains(&nth)).then_some((unit, if room[nth].1 > STEP.1 { length } else { -length }))
        };
        let directions = eigenpairs(information).into_iter().enumerate().filter_map(with_step).collect();
        Some(Self { centre: centre.clone(), held, directions, bends: Vec::new() })
    }

    /// The coordinates at which it needs the gradient next, unless it is complete.
    pub fn wanted(&self) -> Option<Vec<f64>> {
        self.directions.get(self.bends.len()).map(|(unit, step)| moved(&self.centre.x, unit, *step))
    }

    /// Takes the point there.
    pub fn tell(&mut self, beside: &Point) {
        let change = moved(&self.centre.local.gradient, &beside.local.gradient, -1.0);
        let (nth, step) = (self.bends.len(), self.directions[self.bends.len()].1);
        let bends = self.directions.iter().map(|(unit, _)| dot(&change, unit) / step).collect_vec();
        if bends[nth].abs() * step * step > TOO_LONG * TOO_LONG {
            self.directions[nth].1 /= 10.0;
        } else {
            self.bends.push(bends);
        }
    }

    /// The model at its centre, once it is complete. Where the likelihood curves upwards, the model is straight.
    pub fn model(&self) -> Quadratic {
        let (all, axes) = (0..self.bends.len(), 0..self.centre.x.len());
        let even = |a: usize| all.clone().map(|b| (self.bends[a][b] + self.bends[b][a]) / 2.0).collect();
        let in_axes = |(bend, mix): (f64, Vec<f64>)| {
            let along = |axis: usize| dot(&mix, self.directions.iter().map(|(unit, _)| &unit[axis]));
            (bend.max(0.0), axes.clone().map(along).collect_vec())
        };
        let bends = eigenpairs(all.clone().map(even).collect()).into_iter().map(in_axes).collect_vec();
        let entry = |a: usize, b: usize| match a == b && self.held.contains(&a) {
            true => self.centre.local.curvature[a][a],
            false => bends.iter().map(|(bend, unit)| bend * unit[a] * unit[b]).sum(),
        };
        let curvature = axes.clone().map(|a| axes.clone().map(|b| entry(a, b)).collect()).collect();
        Quadratic { gradient: self.centre.local.gradient.clone(), curvature }
    }
}
