//! A small Cholesky factorization with the same bits on every CPU.
//!
//! The tile kernels fuse their products where the CPU can, and a search must not depend on that. The simulator
//! has a factorization of its own, which floors its pivots and whose rounding is part of what a seed names.

/// A symmetric matrix's lower half, with perhaps more rows `B` below it, column after column.
pub struct LowerHalf {
    rows: usize,
    entries: Vec<f64>,
}

impl LowerHalf {
    /// `entry` is asked only on and below the diagonal.
    pub fn from_fn(rows: usize, cols: usize, entry: impl Fn(usize, usize) -> f64) -> Self {
        let mut entries = vec![0.0; rows * cols];
        for (c, column) in entries.chunks_exact_mut(rows.max(1)).enumerate() {
            (c..rows).for_each(|r| column[r] = entry(r, c));
        }
        Self { rows, entries }
    }

    pub fn get(&self, r: usize, c: usize) -> f64 {
        self.entries[c * self.rows + r]
    }

    /// The factor `L`, with `B inv(L)'` below it. Nothing unless the matrix is positive definite.
    pub fn factored(mut self) -> Option<Self> {
        let rows = self.rows.max(1);
        for c in 0..self.entries.len() / rows {
            let (done, rest) = self.entries.split_at_mut(c * rows);
            let column = &mut rest[c..rows];
            let mut fours = done.chunks_exact(4 * rows);
            for four in &mut fours {
                let [p, q, r, s] = [0, 1, 2, 3].map(|k| &four[k * rows + c..][..column.len()]);
                for (i, entry) in column.iter_mut().enumerate() {
                    *entry -= (p[0] * p[i] + q[0] * q[i]) + (r[0] * r[i] + s[0] * s[i]);
                }
            }
            for earlier in fours.remainder().chunks_exact(rows) {
                column.iter_mut().zip(&earlier[c..]).for_each(|(entry, its)| *entry -= earlier[c] * its);
            }
            let scale = (column[0] > 0.0).then(|| 1.0 / column[0].sqrt())?;
            column.iter_mut().for_each(|entry| *entry *= scale);
        }
        Some(self)
    }
}
