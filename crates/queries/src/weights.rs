//! Combinations of the vectors that an evaluation solves for.

/// Weights of the data's vectors, as weights of all the vectors.
pub(super) fn padded(weights: &[f64], vectors: usize) -> Vec<f64> {
    weights.iter().copied().chain(std::iter::repeat(0.0)).take(vectors).collect()
}
