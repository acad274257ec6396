//! What the errors `E` of the coarse matrix do to its trace `tr C'EC`, where `C` is its inverse factor (Lemma 29).

use serde::{Deserialize, Serialize};
use tile::{Dense, Original, dot};

use super::{NORM_MARGIN, ROUNDOFF};

/// Bounds on the Frobenius norm of the error of one square in the lower half of the coarse matrix, by its source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CoarseError {
    /// The two cells of that square.
    pub cells: [u16; 2],
    /// From the expansions between far cells.
    pub expansions: f64,
    /// From rounding.
    pub rounding: f64,
    /// The mean mass of the two cells' sites (Lemma 25).
    pub density: f64,
}

impl CoarseError {
    /// The sums over both halves of the matrix, of a `term` of each square and its error: for the expansions, and for rounding.
    fn sums(all: &[Self], term: impl Fn(&Self, f64) -> f64) -> [f64; 2] {
        all.iter().fold([0.0; 2], |sums, square @ &Self { cells, expansions, rounding, .. }| {
            let both = |error| term(square, error) * if cells[0] == cells[1] { 1.0 } else { 2.0 };
            [sums[0] + both(expansions), sums[1] + both(rounding)]
        })
    }

    /// The Frobenius norms of the expansions' errors and of the rounding errors. Times the norm of the inverse, which the
    /// probes estimate, they bound the trace. That estimate includes the densities, so they are divided out here.
    pub fn norms(all: &[Self]) -> [f64; 2] {
        Self::sums(all, |square, error| (error / square.density).powi(2)).map(f64::sqrt)
    }
}

/// Bounds on `|tr C'EC|`, for the expansions and for rounding, from the blocks of `CC'`.
///
/// `C` is computed from the Cholesky `factor`. The rows of `solved` are the check's own `C` times those of `probes`, and
/// measure how far the two are apart.
pub fn weigh_by_inverse(errors: &[CoarseError], [factor, probes, mut solved]: [Dense; 3]) -> [f64; 2] {
    let norm = |matrix: &Dense| matrix.strip_squares().iter().sum::<f64>().sqrt();
    let (order, count) = (factor.rows(), probes.rows() as f64);
    let mut inverse = Dense::from_fn(order, order, |r, c| f64::from(r == c));
    inverse.solve_transposed(Original::from(factor).whole());
    let (size, lengths, rounding) = (norm(&inverse), norm(&probes), (order + 1) as f64 * ROUNDOFF);
    let (inverse, given) = (Original::from(inverse), norm(&solved));
    solved.add_product_transposed(-1.0, Original::from(probes).whole(), inverse.whole());
    let apart = NORM_MARGIN * (norm(&solved) + rounding * (given + size * lengths)) / count.sqrt();
    let doubt = apart * (2.0 * size + apart) + rounding * size * size;

    let product = Dense::product_transposed(inverse.whole(), inverse.whole());
    let weighed = CoarseError::sums(errors, |square, error| {
        let [a, b] = square.cells.map(usize::from);
        let square = product.squares(a)[b].as_flattened();
        dot(square, square).sqrt() * error
    });
    let norms = CoarseError::sums(errors, |_, error| error * error).map(f64::sqrt);
    [0, 1].map(|source| weighed[source] + doubt * norms[source])
}
