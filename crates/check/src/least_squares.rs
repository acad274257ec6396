//! Gram-Schmidt on the data's vectors, from their Gram matrix alone (Lemma 18).
//!
//! That matrix may be nearly singular, and one pass then leaves overlaps that no count of roundings bounds. So the overlaps are
//! measured after each pass, in double-double, and the bound is charged for those that are left.

use tile::rows::dot;
use tile::{Twofold, vectorized};

use super::ROUNDOFF;

/// A pass gains many digits or none, so this only ends the work on numbers that mean nothing.
const MOST_PASSES: usize = 12;

/// A combination of the vectors, and what was measured of it.
pub(super) struct Measured {
    /// One for each vector.
    pub weights: Vec<f64>,
    /// Its product with itself.
    pub square: Twofold,
    /// Its product with each combination of the basis so far.
    overlaps: Vec<f64>,
}

impl Measured {
    /// The length of its overlaps.
    pub fn skew(&self) -> f64 {
        dot(&self.overlaps, &self.overlaps).sqrt()
    }
}

/// A symmetric Gram matrix, and a triangular basis of its vectors from the second on.
pub(super) struct GramSchmidt {
    gram: Vec<Twofold>,
    /// A row for each vector, with its weight in each combination of the basis.
    weights: Vec<Vec<f64>>,
}

impl GramSchmidt {
    /// With the symmetric part of a matrix that is given row by row, and no basis yet.
    pub fn new(gram: &[Twofold]) -> Self {
        let vectors = gram.len().isqrt();
        let entry = |(r, c): (usize, usize)| (gram[r * vectors + c] + gram[c * vectors + r]) * 0.5;
        let gram = itertools::iproduct!(0..vectors, 0..vectors).map(entry).collect();
        Self { gram, weights: vec![Vec::new(); vectors] }
    }

    /// Adds a combination to the basis. The `nth` may have only the vectors 1 to `nth`.
    pub fn push(&mut self, weights: &[f64]) {
        self.weights.iter_mut().zip(weights).for_each(|(row, &weight)| row.push(weight));
    }

    /// What the basis leaves of the next vector, with a length of 1. Nothing if it leaves no length.
    pub fn next_unit(&self) -> Option<Measured> {
        let mut now = self.measure_vector(1 + self.weights[0].len());
        for _ in 0..MOST_PASSES {
            // Where this cancels to nothing, the next pass finds the length.
            let left = now.square.hi - now.skew().powi(2);
            let scale = if left > 0.0 { left.sqrt().recip() } else { 1.0 };
            let before = now.skew() * scale;
            now = self.measure(self.less_overlaps(&now).map(|weight| weight * scale).collect());
            let has_fallen = now.skew() < before / 2.0;
            if !has_fallen || now.skew() + (now.square - 1.0).hi.abs() <= self.rounding_of(&now.weights) {
                break;
            }
        }
        (now.square.hi > 0.0).then_some(now)
    }

    /// What the basis leaves of a `vector` that is no part of it. The weight of that vector stays 1.
    pub fn residual(&self, vector: usize) -> Measured {
        let mut now = self.measure_vector(vector);
        for _ in 0..MOST_PASSES {
            let next = self.measure(self.less_overlaps(&now).collect());
            let has_fallen = next.skew() < now.skew() / 2.0;
            if !has_fallen {
                break;
            }
            now = next;
        }
        now
    }

    /// The product of two combinations.
    pub fn between(&self, a: &[f64], b: &[f64]) -> Twofold {
        self.image(b, a.len()).into_iter().zip(a).map(|(entry, &weight)| entry * weight).sum()
    }

    /// About the overlaps that the rounding of these `weights` leaves, so that another pass would gain nothing.
    fn rounding_of(&self, weights: &[f64]) -> f64 {
        let squares = self.gram.iter().step_by(weights.len() + 1);
        let reach: f64 = weights.iter().zip(squares).map(|(by, it)| by.abs() * it.hi.abs().sqrt()).sum();
        4.0 * weights.len() as f64 * ROUNDOFF * reach
    }

    fn less_overlaps<'a>(&'a self, given: &'a Measured) -> impl Iterator<Item = f64> + 'a {
        given.weights.iter().zip(&self.weights).enumerate().map(|(vector, (weight, row))| {
            let first = vector.saturating_sub(1).min(row.len());
            weight - dot(&row[first..], &given.overlaps[first..])
        })
    }

    fn measure_vector(&self, vector: usize) -> Measured {
        self.measure((0..self.weights.len()).map(|other| f64::from(other == vector)).collect())
    }

    fn measure(&self, weights: Vec<f64>) -> Measured {
        let count = self.weights[0].len();
        let used = weights.iter().rposition(|&weight| weight != 0.0).unwrap_or(0).max(count) + 1;
        let image = self.image(&weights, used);
        let overlaps = vectorized(
            #[inline(always)]
            || {
                let mut sums = vec![Twofold::ZERO; count];
                for (first, (&entry, row)) in image[1..=count].iter().zip(&self.weights[1..]).enumerate() {
                    for (sum, &weight) in sums[first..].iter_mut().zip(&row[first..]) {
                        *sum += entry * weight;
                    }
                }
                sums.iter().map(|sum| sum.hi).collect()
            },
        );
        let square = image.iter().zip(&weights).map(|(&entry, &weight)| entry * weight).sum();
        Measured { weights, square, overlaps }
    }

    /// The first `count` entries of the matrix times the `weights`. The processor can add to these side by side.
    fn image(&self, weights: &[f64], count: usize) -> Vec<Twofold> {
        vectorized(
            #[inline(always)]
            || {
                let mut sums = vec![Twofold::ZERO; count];
                for (row, &weight) in self.gram.chunks(weights.len()).zip(weights).filter(|it| *it.1 != 0.0) {
                    for (sum, &entry) in sums.iter_mut().zip(row) {
                        *sum += entry * weight;
                    }
                }
                sums
            },
        )
    }
}
