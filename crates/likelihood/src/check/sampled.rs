//! What the rounding of generated entries does to the quadratic forms: measured on a sample for the values, and at its
//! worst for the terms of the mean (Lemma 24).

use covariance::Sample;

use super::{Direction, Setting};

/// Bounds on `x_a' E x_b`, where `E` has the errors of the entries that the data's vectors were multiplied by.
#[derive(Clone, Debug)]
pub(super) struct EntryRounding {
    /// For each of the data's vectors. The worst case for two of them is the product of theirs.
    weights: Vec<f64>,
    /// For the first vector with itself.
    of_values: f64,
}

impl EntryRounding {
    /// From the worst case of each vector with itself, and perhaps a sample with its quantum.
    pub fn new(worst: &[f64], sample: Option<(f64, Sample)>, setting: &Setting) -> Self {
        let of_values = worst.first().copied().unwrap_or(0.0);
        let unseen = (Sample::ROUNDING + setting.precise_error() / setting.entry_error) * of_values;
        Self {
            weights: worst.iter().map(|square| square.sqrt()).collect(),
            of_values: sample
                .map_or(of_values, |(quantum, sample)| of_values.min(sample.bound(quantum) + unseen)),
        }
    }

    /// The bound for two directions.
    pub fn form(&self, a: &Direction, b: &Direction) -> f64 {
        let [first_a, first_b] = [a, b].map(|direction| direction.weights[0].abs());
        let [rest_a, rest_b] = [a, b].map(|direction| -> f64 {
            let terms = direction.weights.iter().zip(&self.weights).skip(1);
            terms.map(|(weight, norm)| weight.abs() * norm).sum()
        });
        let across = (first_a * rest_b + first_b * rest_a) * self.weights[0];
        first_a * first_b * self.of_values + across + rest_a * rest_b
    }
}
