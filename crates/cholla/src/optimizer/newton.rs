//! The true curvature at one point, for a climb that Fisher's information has misled. See `journal/bug-empty-promise.md`.
//!
//! It is measured by differences of the gradient, with one further evaluation for each axis that is free to move.

use covariance::SmallFactor;
use itertools::Itertools;
use tile::dot;

use super::quadratic::Quadratic;
use super::space::{Point, Space, moved};

/// The longest step of a difference: in standard errors, and in coordinates.
const STEP: (f64, f64) = (0.03, 0.003);
/// The tip of a cone has no curvature, so nothing is measured within so many steps of one.
const FROM_A_TIP: f64 = 10.0;
/// Jacobi's method has diagonalized a small matrix after so many sweeps.
const SWEEPS: usize = 12;

/// A measurement of the curvature, under way or complete.
#[derive(Clone, Debug)]
pub struct Gauge {
    centre: Point,
    /// All but those that the gradient presses against a bound.
    axes: Vec<usize>,
    /// Of a metric among those axes in which a step of the longest length is a unit.
    factor: SmallFactor,
    /// Directions that are orthonormal in that metric, each with the share of it that the bounds allow.
    directions: Vec<(Vec<f64>, f64)>,
    /// The curvature between each direction that has been tried and all the directions.
    bends: Vec<Vec<f64>>,
}

impl Gauge {
    /// Nothing where there is no curvature to measure.
    pub fn new(space: &Space, centre: &Point) -> Option<Self> {
        let Point { x, local, .. } = centre;
        if space.is_conical && space.polar.is_some_and(|[a, b]| libm::hypot(x[a], x[b]) < FROM_A_TIP * STEP.1)
        {
            return None;
        }
        let is_free = |&axis: &usize| space.bound(x, axis).is_none_or(|end| end * local.gradient[axis] < 0.0);
        let axes = (0..x.len()).filter(is_free).collect_vec();
        // An axis on a bound has a direction to itself, which can then point inwards.
        let metric = |r: usize, c: usize| {
            let is_coupled = r == c || [r, c].iter().all(|&nth| space.bound(x, axes[nth]).is_none());
            f64::from(is_coupled) * local.curvature[axes[r]][axes[c]] / (STEP.0 * STEP.0)
                + f64::from(r == c) / (STEP.1 * STEP.1)
        };
        let (factor, room) = (SmallFactor::new(axes.len(), axes.len(), metric)?, space.room(x, 1.0));
        let direction = |nth: usize| {
            let mut step = vec![0.0; x.len()];
            let column = factor.backward((0..axes.len()).map(|row| f64::from(row == nth)).collect());
            axes.iter().zip(column).for_each(|(&axis, entry)| step[axis] = entry);
            let [ahead, back] = [1.0, -1.0].map(|sign| {
                let limits = step.iter().zip(&room).filter(|pair| *pair.0 != 0.0);
                limits.map(|(by, (down, up))| (sign * down / by).max(sign * up / by)).fold(1.0, f64::min)
            });
            (step, if ahead >= back { ahead } else { -back })
        };
        let directions = (0..axes.len()).map(direction).collect();
        Some(Self { centre: centre.clone(), axes, factor, directions, bends: Vec::new() })
    }

    /// The coordinates at which it needs the gradient next, unless it is complete.
    pub fn wanted(&self) -> Option<Vec<f64>> {
        self.directions.get(self.bends.len()).map(|(step, share)| moved(&self.centre.x, step, *share))
    }

    /// Takes the point there.
    pub fn tell(&mut self, beside: &Point) {
        let change = moved(&self.centre.local.gradient, &beside.local.gradient, -1.0);
        let share = self.directions[self.bends.len()].1;
        self.bends.push(self.directions.iter().map(|(step, _)| dot(&change, step) / share).collect());
    }

    /// The model at its centre, once it is complete. Where the likelihood curves upwards, the model is straight.
    pub fn model(&self) -> Quadratic {
        let (count, mut model) = (self.axes.len(), self.centre.local.clone());
        for (a, row) in model.curvature.iter_mut().enumerate() {
            let is_kept = |b: usize| a == b && !self.axes.contains(&a);
            row.iter_mut().enumerate().for_each(|(b, entry)| *entry *= f64::from(is_kept(b)));
        }
        let even = |a: usize| (0..count).map(|b| (self.bends[a][b] + self.bends[b][a]) / 2.0).collect();
        for (bend, vector) in eigenpairs((0..count).map(even).collect()) {
            let image = (0..count).map(|r| dot(&self.factor.row(r)[..=r], &vector[..=r])).collect_vec();
            for (r, c) in itertools::iproduct!(0..count, 0..count) {
                model.curvature[self.axes[r]][self.axes[c]] += bend.max(0.0) * image[r] * image[c];
            }
        }
        model
    }
}

/// The eigenvalues of a symmetric matrix, each with its unit vector.
fn eigenpairs(mut matrix: Vec<Vec<f64>>) -> Vec<(f64, Vec<f64>)> {
    let all = 0..matrix.len();
    let mut vectors = all.clone().map(|a| all.clone().map(|b| f64::from(a == b)).collect_vec()).collect_vec();
    for (a, b) in (0..SWEEPS).flat_map(|_| all.clone().tuple_combinations()) {
        let slope =
            if matrix[a][b] == 0.0 { 0.0 } else { 2.0 * matrix[a][b] / (matrix[a][a] - matrix[b][b]) };
        let (sin, cos) = libm::sincos(libm::atan(slope) / 2.0);
        let turned = |x: f64, y: f64| (cos * x + sin * y, cos * y - sin * x);
        for rows in [&mut matrix, &mut vectors] {
            all.clone().for_each(|c| (rows[a][c], rows[b][c]) = turned(rows[a][c], rows[b][c]));
        }
        matrix.iter_mut().for_each(|row| (row[a], row[b]) = turned(row[a], row[b]));
    }
    all.map(|nth| matrix[nth][nth]).zip(vectors).collect()
}
