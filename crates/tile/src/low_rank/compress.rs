//! Finds the pairs of a dense tile, sixteen at a time, by a randomized range finder with one power iteration
//! (Martinsson and Voronin, 2016). Each block is subtracted from the tile, so the error is measured and not estimated. The
//! last seldom needs to be: it is orthonormal, so its norm tells what would be left.

use std::borrow::Cow;

use crate::kernels::convert::keep_lanes_together;
use crate::{Cast, Dense, PANEL, Precision, Strided, add_matrix_product, vectorized};

/// A difference of squared norms is good to this share of the larger.
const CANCELLATION: f64 = 1e-12;

/// Sixteen vectors side by side.
type Block = Vec<[f64; PANEL]>;

/// A tile of low rank that is being worked on.
pub struct Factors {
    /// `U'` and `V'`: a pair's two vectors are a row of each.
    pub(super) u: Dense,
    pub(super) v: Dense,
}

impl Factors {
    /// Factors that are within `tolerance` of a tile in the Frobenius norm, with at least one pair. Returns `None` if that
    /// would take more than `most` pairs. The same tile always gives the same bits.
    pub fn of(tile: &Dense, tolerance: f64, most: usize) -> Option<Self> {
        let (mut rest, mut signs) = (Cow::Borrowed(tile), Signs::default());
        let mut measured = square(tile);
        let (mut us, mut vs) = (Vec::new(), Vec::new());
        let mut left = loop {
            let mut directions = transpose_times(&rest, &signs.block(tile.rows().next_multiple_of(PANEL)));
            orthonormalize(&mut directions);
            let mut u = times(&rest, &directions);
            // The second pass removes what rounding has left of the first.
            orthonormalize(&mut u);
            orthonormalize(&mut u);
            let v = transpose_times(&rest, &u);
            let mut left = (1.0 + CANCELLATION) * measured - squares(&v).iter().sum::<f64>();
            if left > tolerance * tolerance {
                subtract(rest.to_mut(), &u, &v);
                measured = square(&rest);
                left = measured;
            }
            us.push(u);
            vs.push(v);
            if left <= tolerance * tolerance {
                break left;
            } else if PANEL * us.len() >= most {
                return None;
            }
        };
        let mut rank = PANEL * us.len();
        for square in squares(&vs[vs.len() - 1]).into_iter().rev() {
            left += square;
            if left > tolerance * tolerance || rank == 1 {
                break;
            }
            rank -= 1;
        }
        let side = |blocks: &[Block], len: usize| {
            Dense::from_panels(rank, len, |p, panel| panel.copy_from_slice(&blocks[p][..len]))
        };
        (rank <= most).then(|| Self { u: side(&us, tile.rows()), v: side(&vs, tile.cols()) })
    }

    /// `self inv(L)'` in double arithmetic, for a lower triangular `L` in any precision. Only `V` changes.
    pub fn solved_transposed(&self, l: &Cast) -> Self {
        let mut v = self.v.clone();
        match l.precision() {
            Precision::F64 => v.solve_transposed(l),
            _ => v.solve_transposed(&l.to_dense().finished(Precision::F64)),
        }
        Self { u: self.u.clone(), v }
    }

    /// As [`Dense::strip_squares`].
    pub fn strip_squares(&self) -> Vec<f64> {
        self.v.strip_squares()
    }

    /// The norm of each pair.
    pub(super) fn sizes(&self) -> Vec<f64> {
        self.v.panels().flat_map(squares).take(self.v.rows()).map(f64::sqrt).collect()
    }
}

/// A fixed stream of random signs, from a linear congruential generator.
#[derive(Default)]
struct Signs(u64);

impl Signs {
    fn block(&mut self, len: usize) -> Block {
        let row = |_| {
            self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            // Unequal sizes, so that no two rows of a tile can cancel exactly.
            let size = 1.0 + (self.0 >> 32 & 0xffff) as f64 / 65_536.0;
            std::array::from_fn(|lane| if self.0 >> (48 + lane) & 1 == 1 { size } else { -size })
        };
        (0..len).map(row).collect()
    }
}

/// The square of the Frobenius norm.
fn square(tile: &Dense) -> f64 {
    tile.strip_squares().iter().sum()
}

/// `T X`, with the padding of the tile's last panel.
fn times(tile: &Dense, x: &Block) -> Block {
    let mut product = vec![[0.0; PANEL]; tile.rows().next_multiple_of(PANEL)];
    for (panel, rows) in tile.panels().zip(product.chunks_mut(PANEL)) {
        let panel = Strided::by_rows(panel.as_flattened(), PANEL).transposed();
        add_matrix_product(rows.as_flattened_mut(), panel, x.as_flattened(), PANEL);
    }
    product
}

/// `T' X`.
fn transpose_times(tile: &Dense, x: &Block) -> Block {
    let mut product = vec![[0.0; PANEL]; tile.cols()];
    for (panel, rows) in tile.panels().zip(x.chunks(PANEL)) {
        let panel = Strided::by_rows(panel.as_flattened(), PANEL);
        add_matrix_product(product.as_flattened_mut(), panel, rows.as_flattened(), PANEL);
    }
    product
}

/// `T -= U V'`.
fn subtract(tile: &mut Dense, u: &Block, v: &Block) {
    for (panel, rows) in tile.panels_mut().zip(u.chunks(PANEL)) {
        let negated: [[f64; PANEL]; PANEL] = std::array::from_fn(|a| std::array::from_fn(|r| -rows[r][a]));
        let v = Strided::by_rows(v.as_flattened(), PANEL);
        add_matrix_product(panel.as_flattened_mut(), v, negated.as_flattened(), PANEL);
    }
}

/// The squared length of each vector.
fn squares(block: &[[f64; PANEL]]) -> [f64; PANEL] {
    block.iter().fold([0.0; PANEL], |sums, row| std::array::from_fn(|a| sums[a] + row[a] * row[a]))
}

/// Modified Gram-Schmidt. A vector that depends on the earlier ones becomes zero.
fn orthonormalize(block: &mut Block) {
    vectorized(
        #[inline(always)]
        || {
            for a in 0..PANEL {
                let mut dots = [0.0; PANEL];
                for row in block.iter() {
                    let entry = row[a];
                    dots.iter_mut().zip(row).for_each(|(dot, other)| *dot += entry * other);
                }
                let inverse = if dots[a] > 1e-200 { dots[a].recip() } else { 0.0 };
                // Row by row: `row[b] * kept[b] + row[a] * taken[b]`.
                let kept: [f64; PANEL] = std::array::from_fn(|b| if b == a { inverse.sqrt() } else { 1.0 });
                let taken: [f64; PANEL] =
                    std::array::from_fn(|b| if b > a { -dots[b] * inverse } else { 0.0 });
                for row in block.iter_mut() {
                    let (entry, mut new) = (row[a], *row);
                    (0..PANEL).for_each(|b| new[b] = new[b] * kept[b] + entry * taken[b]);
                    *row = new;
                    keep_lanes_together();
                }
            }
        },
    );
}
