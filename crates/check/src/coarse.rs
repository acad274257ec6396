//! What the errors `E` of the coarse matrix do to its trace `tr C'EC`, where `C` is its inverse factor (Lemma 29).

use serde::{Deserialize, Serialize};
use tile::{BLANK, Dense, Original, PANEL, add_products, add_products_transposed, dot};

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
    /// The sums over both halves of the matrix, of the `weight` of each square times a `power` of its error: for the expansions, and for rounding.
    fn sums(all: &[Self], weight: impl Fn(&Self) -> f64, power: i32) -> [f64; 2] {
        all.iter().fold([0.0; 2], |sums, square @ &Self { cells, expansions, rounding, .. }| {
            let weight = weight(square) * if cells[0] == cells[1] { 1.0 } else { 2.0 };
            [sums[0] + weight * expansions.powi(power), sums[1] + weight * rounding.powi(power)]
        })
    }

    /// The squared Frobenius norms of the expansions' errors and of the rounding errors. Times the norm of the inverse, which the
    /// probes estimate, the norms bound the trace. That estimate includes the densities, so they are divided out here.
    pub fn squared_norms(all: &[Self]) -> [f64; 2] {
        Self::sums(all, |square| square.density.powi(-2), 2)
    }
}

/// Bounds on `|tr C'EC|`, for the expansions and for rounding, from the blocks of `CC'`.
///
/// `C` is computed from the Cholesky `factor`. The rows of `solved` are the check's own `C` times those of `probes`, and
/// measure how far the two are apart.
pub fn weigh_by_inverse(errors: &[CoarseError], [factor, probes, mut solved]: [Dense; 3]) -> [f64; 2] {
    let norm = |matrix: &Dense| matrix.strip_squares().iter().sum::<f64>().sqrt();
    let (order, count) = (factor.rows(), probes.rows() as f64);
    let inverse = transposed_inverse(&factor);
    let (size, lengths, rounding) = (norm(&inverse), norm(&probes), (order + 1) as f64 * ROUNDOFF);
    let (inverse, given) = (Original::from(inverse), norm(&solved));
    solved.add_product_transposed(-1.0, Original::from(probes).whole(), inverse.whole());
    let apart = NORM_MARGIN * (norm(&solved) + rounding * (given + size * lengths)) / count.sqrt();
    let doubt = apart * (2.0 * size + apart) + rounding * size * size;

    let weighed = CoarseError::sums(
        errors,
        |square| {
            let [a, b] = square.cells.map(usize::from);
            let (mut square, [left, right]) =
                (BLANK, [a, b].map(|panel| &inverse.whole().squares(panel)[a.max(b)..]));
            add_products_transposed(&mut square, left, right);
            dot(square.as_flattened(), square.as_flattened()).sqrt()
        },
        1,
    );
    let norms = CoarseError::sums(errors, |_| 1.0, 2).map(f64::sqrt);
    [0, 1].map(|source| weighed[source] + doubt * norms[source])
}

/// That of a lower triangle of whole squares. It skips the zeros, which are two thirds of a plain solve.
fn transposed_inverse(factor: &Dense) -> Dense {
    let (mut inverse, panels) = (Dense::zeros(factor.rows(), factor.cols()), factor.rows() / PANEL);
    for k in 0..panels {
        let mut diagonal = Dense::from_fn(PANEL, PANEL, |r, c| f64::from(r == c));
        diagonal.solve_transposed(
            Original::from(Dense::from_fn(PANEL, PANEL, |r, c| factor.squares(k)[k][c][r])).whole(),
        );
        let negated = [diagonal.squares(0)[0].map(|column| column.map(|entry| -entry))];
        inverse.squares_mut(k)[k] = diagonal.squares(0)[0];
        for row in 0..k {
            let (mut sum, squares) = ([BLANK], inverse.squares_mut(row));
            add_products_transposed(&mut sum[0], &squares[row..k], &factor.squares(k)[row..k]);
            add_products(&mut squares[k], &sum, &negated, 1);
        }
    }
    inverse
}
