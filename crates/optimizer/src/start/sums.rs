//! What the terms of Vecchia's approximation add up to.

use covariance::Jacobian;
use serde::{Deserialize, Serialize};

/// Of one term, or of many.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sums {
    pub logdet: f64,
    /// The place of each of its vectors among all. One term has the indicators only of the levels that it meets.
    pub vectors: Vec<usize>,
    /// The products of the whitened vectors, row by row.
    pub gram: Vec<f64>,
    /// For each parameter, the derivative of `logdet`, and a matrix whose symmetric part is minus that of `gram`.
    pub derivatives: Vec<(f64, Vec<f64>)>,
    /// Row by row.
    pub information: Vec<f64>,
    /// Zero unless the values are transformed.
    pub jacobian: Jacobian,
}

impl Sums {
    pub fn zeros(vectors: Vec<usize>, derivatives: usize) -> Self {
        let gram = vec![0.0; vectors.len().pow(2)];
        Self {
            logdet: 0.0,
            jacobian: Jacobian::default(),
            vectors,
            derivatives: vec![(0.0, gram.clone()); derivatives],
            information: vec![0.0; derivatives * derivatives],
            gram,
        }
    }

    /// The sum of two that have the same vectors.
    pub fn joined(mut self, other: Self) -> Self {
        self.add([1.0; 2], &other);
        self
    }

    /// Adds other sums so many times, and their information so many times. These must have all the vectors.
    pub fn add(&mut self, [weight, of_information]: [f64; 2], other: &Self) {
        let add_form = |sums: &mut [f64], more: &[f64]| {
            for (&a, more) in other.vectors.iter().zip(more.chunks(other.vectors.len())) {
                let sums = &mut sums[a * self.vectors.len()..];
                other.vectors.iter().zip(more).for_each(|(&b, more)| sums[b] += weight * more);
            }
        };
        self.logdet += weight * other.logdet;
        self.jacobian += other.jacobian.times(weight);
        add_form(&mut self.gram, &other.gram);
        self.information
            .iter_mut()
            .zip(&other.information)
            .for_each(|(sum, more)| *sum += of_information * more);
        for (sums, more) in self.derivatives.iter_mut().zip(&other.derivatives) {
            sums.0 += weight * more.0;
            add_form(&mut sums.1, &more.1);
        }
    }
}
