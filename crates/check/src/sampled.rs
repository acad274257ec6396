//! What the rounding of generated entries does to the quadratic forms: measured on a sample for one combination of the
//! data's vectors, and at its worst for what differs from that (Lemma 24).

use covariance::{Sample, Sampling};
use serde::Serialize;

use super::Setting;

/// Bounds on `x_a' E x_b`, where `E` has the errors of the entries that the data's vectors were multiplied by.
#[derive(Clone, Debug, Serialize)]
pub(super) struct EntryRounding {
    /// For each of the data's vectors. The worst case for two of them is the product of theirs.
    roots: Vec<f64>,
    /// The combination that was sampled, and the bound for it with itself.
    sampled: Option<(Vec<f64>, f64)>,
}

impl EntryRounding {
    /// From the worst case of each vector with itself, in which no entry was charged less than `least_error`.
    pub fn new(
        worst: &[f64],
        sample: Option<&(Sampling, Sample)>,
        least_error: f64,
        setting: &Setting,
    ) -> Self {
        let plain = Self { roots: worst.iter().map(|square| square.sqrt()).collect(), sampled: None };
        let unseen = Sample::ROUNDING + setting.precise_error() / least_error;
        let sampled = sample.and_then(|(Sampling { quantum, combination }, sample)| {
            let worst = plain.root(combination.iter().copied()).powi(2);
            (worst < Sample::MOST_DRAWS * quantum)
                .then(|| (combination.clone(), sample.bound(*quantum) + unseen * worst))
        });
        Self { sampled, ..plain }
    }

    /// The bound for two combinations, by their weights. Each is a multiple of the sampled combination, plus a rest.
    pub fn form(&self, a: &[f64], b: &[f64]) -> f64 {
        let worst = self.root(a.iter().copied()) * self.root(b.iter().copied());
        let Some((combination, bound)) = &self.sampled else { return worst };
        let [(times_a, rest_a), (times_b, rest_b)] = [a, b].map(|weights| {
            let rest = weights.iter().zip(combination).map(|(weight, sampled)| weight - weights[0] * sampled);
            (weights[0].abs(), self.root(rest))
        });
        let across = (times_a * rest_b + times_b * rest_a) * self.root(combination.iter().copied());
        worst.min(times_a * times_b * bound + across + rest_a * rest_b)
    }

    /// The root of the worst case for a combination with itself, by the triangle inequality.
    fn root(&self, weights: impl Iterator<Item = f64>) -> f64 {
        weights.zip(&self.roots).map(|(weight, root)| weight.abs() * root).sum()
    }
}
