//! Steps near isotropy, where the likelihood can have a sharp tip and no gradient. See `journal/decisions/hypothesis-tests.md`.
//!
//! A gradient there holds only on its own side of the tip. So this is a bundle method: each point nearby gives a
//! quadratic model, and a step maximizes the least of them.

use tile::dot;

use super::quadratic::{Quadratic, Room};
use super::space::{Point, moved};

/// How often the dual problem shifts weight between two models, and how often each shift is bisected.
const SHIFTS: usize = 60;
const BISECTIONS: usize = 30;
/// A model's value at the best point is taken to be off by at least this much, times the squared distance to its own point
/// in standard errors.
const DOUBT: f64 = 0.25;

/// Quadratic models round one point, all with its curvature.
pub struct Bundle {
    curvature: Vec<Vec<f64>>,
    /// Each model's gradient at that point, and how far its value there is from the true one.
    models: Vec<(Vec<f64>, f64)>,
}

impl Bundle {
    /// The models of all the `points`, expanded round `best`, which is one of them.
    pub fn new(best: &Point, points: &[Point]) -> Self {
        let model = |other: &Point| {
            let step = moved(&best.x, &other.x, -1.0);
            let offset = other.value.loglik + other.local.gain(&step) - best.value.loglik;
            // A model from afar may have the right value by chance, and must not end the climb.
            (other.local.slope(&step), offset.abs().max(DOUBT * other.local.squared_length(&step)))
        };
        Self { curvature: best.local.curvature.clone(), models: points.iter().map(model).collect() }
    }

    /// The best step, and a bound on how much the minimum of the models can rise by any step within the `room`.
    pub fn best_step(&self, room: &Room) -> (Vec<f64>, f64) {
        let all = 0..self.models.len();
        let mut weights = vec![1.0 / all.len() as f64; all.len()];
        for _ in 0..SHIFTS {
            let heights = self.heights(&self.mixed(&weights).best_step(room));
            let by_height = |a: &usize, b: &usize| heights[*a].total_cmp(&heights[*b]);
            let from = all.clone().filter(|&nth| weights[nth] > 0.0).max_by(by_height);
            let (Some(from), Some(to)) = (from, all.clone().min_by(by_height)) else { break };
            let shifted = |amount: f64| {
                let mut weights = weights.clone();
                weights[from] -= amount;
                weights[to] += amount;
                weights
            };
            let (mut low, mut high) = (0.0, weights[from]);
            for _ in 0..BISECTIONS {
                let middle = (low + high) / 2.0;
                let heights = self.heights(&self.mixed(&shifted(middle)).best_step(room));
                *if heights[from] > heights[to] { &mut low } else { &mut high } = middle;
            }
            weights = shifted(high);
        }
        let mixed = self.mixed(&weights);
        let step = mixed.best_step(room);
        let gain = mixed.gain(&step) + dot(&weights, self.models.iter().map(|model| &model.1));
        (step, gain)
    }

    /// The weighted mean of the models, without their offsets.
    fn mixed(&self, weights: &[f64]) -> Quadratic {
        let along = |axis: usize| dot(weights, self.models.iter().map(|model| &model.0[axis]));
        Quadratic {
            gradient: (0..self.curvature.len()).map(along).collect(),
            curvature: self.curvature.clone(),
        }
    }

    /// Each model's value after a step, but for the curvature that they share.
    fn heights(&self, step: &[f64]) -> Vec<f64> {
        self.models.iter().map(|(gradient, offset)| offset + dot(gradient, step)).collect()
    }
}
