//! A small Cholesky factorization with the same bits on every CPU.
//!
//! The tile kernels fuse their products where the CPU can. A seed must name one simulated dataset, and a
//! search must take one path, so neither can use them.

/// A lower factor `L`, with perhaps more rows `B inv(L)'` below it.
pub struct SmallFactor {
    order: usize,
    /// Row after row, with zeros above the diagonal.
    entries: Vec<f64>,
}

impl SmallFactor {
    /// Factors the first `order` of `rows` rows; the rest are `B`. `entry` is asked only on and below the
    /// diagonal. Nothing unless the matrix is positive definite.
    pub fn new(rows: usize, order: usize, entry: impl Fn(usize, usize) -> f64) -> Option<Self> {
        let factor = Self::floored(rows, order, 0.0, entry);
        (0..order).all(|c| factor.row(c)[c] > 0.0).then_some(factor)
    }

    /// Likewise, but a pivot below `floor` is raised to it.
    pub(crate) fn floored(
        rows: usize,
        order: usize,
        floor: f64,
        entry: impl Fn(usize, usize) -> f64,
    ) -> Self {
        let mut entries = vec![0.0; rows * order];
        for c in 0..order {
            let (top, below) = entries[c * order..].split_at_mut(order);
            top[c] = (entry(c, c) - dot_by_fours(&top[..c], top)).max(floor).sqrt();
            for (row, r) in below.chunks_exact_mut(order).zip(c + 1..) {
                row[c] = (entry(r, c) - dot_by_fours(&top[..c], row)) / top[c];
            }
        }
        Self { order, entries }
    }

    /// `inv(L) b`.
    pub fn forward(&self, mut b: Vec<f64>) -> Vec<f64> {
        for r in 0..self.order {
            b[r] = (b[r] - dot_by_fours(&b[..r], self.row(r))) / self.row(r)[r];
        }
        b
    }

    /// `inv(L)' b`.
    pub fn backward(&self, mut b: Vec<f64>) -> Vec<f64> {
        for r in (0..self.order).rev() {
            let solved = b[r] / self.row(r)[r];
            b[..r].iter_mut().zip(self.row(r)).for_each(|(entry, factor)| *entry -= factor * solved);
            b[r] = solved;
        }
        b
    }

    /// `inv(L L') b`.
    pub fn solve(&self, b: Vec<f64>) -> Vec<f64> {
        self.backward(self.forward(b))
    }

    /// Up to the diagonal, if it has one.
    pub fn row(&self, r: usize) -> &[f64] {
        &self.entries[r * self.order..][..self.order.min(r + 1)]
    }
}

/// Over the length of `short`, in four sums that the compiler can keep in one vector, unlike [`tile::dot`]'s one.
#[inline]
pub(crate) fn dot_by_fours(short: &[f64], long: &[f64]) -> f64 {
    let ((a, a_tail), (b, b_tail)) = (short.as_chunks::<4>(), long[..short.len()].as_chunks::<4>());
    let sums = a.iter().zip(b).fold([0.0; 4], |sums, (a, b)| std::array::from_fn(|i| sums[i] + a[i] * b[i]));
    sums.iter().sum::<f64>() + a_tail.iter().zip(b_tail).map(|(a, b)| a * b).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_below_are_solved_and_a_bad_pivot_is_refused() {
        // The factor of min(r, c) + 1 is all ones.
        let factor = SmallFactor::new(11, 9, |r, c| (r.min(c) + 1) as f64).unwrap();
        assert!((0..11).all(|r| factor.row(r) == vec![1.0; 9.min(r + 1)]));
        for pivot in [1.0, 0.5, f64::NAN] {
            assert!(SmallFactor::new(3, 3, |r, c| if r == 1 && c == 1 { pivot } else { 1.0 }).is_none());
        }
    }
}
