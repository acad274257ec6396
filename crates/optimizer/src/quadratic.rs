//! A quadratic model of the log-likelihood round one point, and its maximum within a box.

use covariance::SmallFactor;
use tile::dot;

/// Added to the diagonal of the curvature, as a share of it and outright, so that a flat direction has a solution.
const RIDGE: (f64, f64) = (1e-11, 1e-7);

/// The gain of a step `d` is `gradient . d - d' curvature d / 2`.
#[derive(Clone, Debug)]
pub struct Quadratic {
    pub gradient: Vec<f64>,
    /// Symmetric and positive semi-definite.
    pub curvature: Vec<Vec<f64>>,
}

/// The least and the greatest step along each axis. Zero lies between them.
pub type Room = Vec<(f64, f64)>;

impl Quadratic {
    /// What the model expects of a step.
    pub fn gain(&self, step: &[f64]) -> f64 {
        dot(&self.gradient, step) - self.squared_length(step) / 2.0
    }

    /// In standard errors.
    pub fn squared_length(&self, step: &[f64]) -> f64 {
        self.product(step, step)
    }

    /// The inner product that goes with that length.
    pub fn product(&self, a: &[f64], b: &[f64]) -> f64 {
        dot(&self.times(a), b)
    }

    fn times(&self, step: &[f64]) -> Vec<f64> {
        self.curvature.iter().map(|row| dot(row, step)).collect()
    }

    /// Multiplies the curvature along `step` by `factor`, and keeps that of the directions conjugate to it.
    pub fn stiffen(&mut self, step: &[f64], factor: f64) {
        self.update(step, &self.times(step).iter().map(|entry| factor * entry).collect::<Vec<_>>());
    }

    /// The BFGS update, after which the gradient falls by `change` over `step`.
    pub fn update(&mut self, step: &[f64], change: &[f64]) {
        for (vector, sign) in [(self.times(step), -1.0), (change.to_vec(), 1.0)] {
            let weight = sign / dot(&vector, step);
            for (row, a) in self.curvature.iter_mut().zip(&vector) {
                row.iter_mut().zip(&vector).for_each(|(entry, b)| *entry += weight * a * b);
            }
        }
    }

    /// The factor of the curvature among some axes.
    pub fn factor(&self, axes: &[usize]) -> Option<SmallFactor> {
        SmallFactor::new(axes.len(), axes.len(), |r, c| {
            let entry = self.curvature[axes[r]][axes[c]];
            if r == c { entry * (1.0 + RIDGE.0) + RIDGE.1 } else { entry }
        })
    }

    /// The step of greatest gain, by the active-set method.
    pub fn best_step(&self, room: &Room) -> Vec<f64> {
        let (mut step, mut is_held) = (vec![0.0; room.len()], vec![false; room.len()]);
        // No set of held axes comes twice, but for rounding.
        for _ in 0..8 * room.len() {
            let free: Vec<_> = (0..room.len()).filter(|&axis| !is_held[axis]).collect();
            let Some(factor) = self.factor(&free) else { break };
            let slope = self.slope(&step);
            let moves = factor.solve(free.iter().map(|&axis| slope[axis]).collect());
            let end = |axis: usize, by: f64| if by < 0.0 { room[axis].0 } else { room[axis].1 };
            let shares = free.iter().zip(&moves).filter(|pair| *pair.1 != 0.0);
            let shares = shares.map(|(&axis, &by)| ((end(axis, by) - step[axis]) / by, axis, by));
            let blocked = shares.filter(|it| it.0 < 1.0).min_by(|a, b| a.0.total_cmp(&b.0));
            let share = blocked.map_or(1.0, |it| it.0);
            free.iter().zip(&moves).for_each(|(&axis, by)| step[axis] += share * by);
            if let Some((_, axis, by)) = blocked {
                (step[axis], is_held[axis]) = (end(axis, by), true);
                continue;
            }
            let slope = self.slope(&step);
            let pulls_inward = |&axis: &usize| is_held[axis] && end(axis, slope[axis]) != step[axis];
            let Some(axis) = (0..room.len()).find(pulls_inward) else { break };
            is_held[axis] = false;
        }
        step
    }

    /// The gradient after a step.
    pub fn slope(&self, step: &[f64]) -> Vec<f64> {
        self.gradient.iter().zip(self.times(step)).map(|(gradient, bend)| gradient - bend).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_point_of_the_box_gains_more_than_the_best_step() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for rank in (1..=5).cycle().take(300) {
            let mut draw = |count| (0..count).map(|_| rng.random_range(-2.0..2.0)).collect::<Vec<f64>>();
            let roots: Vec<_> = (0..4).map(|_| draw(rank)).collect();
            let curvature = roots.iter().map(|a| roots.iter().map(|b| dot(a, b)).collect()).collect();
            let model = Quadratic { gradient: draw(4), curvature };
            let room: Room = draw(4).iter().map(|end| (end.min(0.0), 1.0)).collect();
            let best = model.best_step(&room);
            assert!(best.iter().zip(&room).all(|(x, room)| (room.0 - 1e-12..=room.1 + 1e-12).contains(x)));
            for _ in 0..100 {
                let near = best
                    .iter()
                    .zip(draw(4))
                    .zip(&room)
                    .map(|((x, by), room)| (x + by / 20.0).clamp(room.0, room.1));
                assert!(model.gain(&near.collect::<Vec<_>>()) <= model.gain(&best) + 1e-6);
            }
        }
    }
}
