//! Products of small matrices of any size, stored row by row without padding.

use super::family::{Family, Job};
use super::simd::{AddTo, Isa, Solving, Vector};
use crate::PANEL;

/// The most doubles in a register.
const WIDEST: usize = 8;

/// A matrix that is read one entry at a time, so that it may lie either way round.
#[derive(Clone, Copy)]
pub struct Strided<'a> {
    entries: &'a [f64],
    to_next_row: usize,
    to_next_column: usize,
}

impl<'a> Strided<'a> {
    /// A matrix whose rows start this far apart.
    pub fn by_rows(entries: &'a [f64], stride: usize) -> Self {
        Self { entries, to_next_row: stride, to_next_column: 1 }
    }

    /// Its transpose.
    pub fn transposed(self) -> Self {
        Self { to_next_row: self.to_next_column, to_next_column: self.to_next_row, ..self }
    }
}

/// `c += a b`, where the rows of `b` and `c` are `width` long. Their lengths give the shape of `a`. The bits of
/// an entry do not depend on how many rows or columns there are.
pub fn add_matrix_product(c: &mut [f64], a: Strided, b: &[f64], width: usize) {
    let (rows, depth) = (c.len() / width, b.len() / width);
    if rows > 0 && depth > 0 {
        let last = ((rows - 1).saturating_mul(a.to_next_row))
            .saturating_add((depth - 1).saturating_mul(a.to_next_column));
        assert!(last < a.entries.len(), "a is too small for {rows} rows and {depth} columns");
        Family::current().run(Product { c, a, b, width, rows, depth });
    }
}

struct Product<'a> {
    c: &'a mut [f64],
    a: Strided<'a>,
    b: &'a [f64],
    width: usize,
    rows: usize,
    depth: usize,
}

impl Job for Product<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(mut self, _: I) {
        // SAFETY: the argument proves the features.
        unsafe {
            if self.width < I::Double::LANES { self.bands::<I::Lane>() } else { self.bands::<I::Double>() }
        }
    }
}

/// # Safety
/// The CPU has the features of `V`, and the rows are at least as long as it.
impl Product<'_> {
    #[inline(always)]
    unsafe fn bands<V: Solving<Word = f64> + AddTo<f64>>(&mut self) {
        let mut row = 0;
        // With 32 registers, four to a row take fewer loads for each product.
        while V::COLUMNS == 8 && self.width.is_multiple_of(4 * V::LANES) && row < self.rows {
            // SAFETY: as below, and the rows are whole fours of vectors.
            row += unsafe {
                match self.rows - row {
                    6 | 9.. => self.wide_band::<V, 6>(row),
                    5 => self.wide_band::<V, 5>(row),
                    4 | 7 | 8 => self.wide_band::<V, 4>(row),
                    3 => self.wide_band::<V, 3>(row),
                    2 => self.wide_band::<V, 2>(row),
                    _ => self.wide_band::<V, 1>(row),
                }
            };
        }
        while row < self.rows {
            // SAFETY: the caller vouches for `V`, and no band has more rows than are left.
            row += unsafe {
                match (self.rows - row, V::COLUMNS) {
                    (8.., 8) => self.band::<V, 8>(row),
                    (6 | 7 | 9.., 6..) => self.band::<V, 6>(row),
                    (4.., _) => self.band::<V, 4>(row),
                    (2.., _) => self.band::<V, 2>(row),
                    _ => self.band::<V, 1>(row),
                }
            };
        }
    }

    /// As [`Self::band`], for rows whose length is a multiple of four vectors.
    #[inline(always)]
    unsafe fn wide_band<V: Solving<Word = f64> + AddTo<f64>, const N: usize>(&mut self, row: usize) -> usize {
        let (lanes, width) = (V::LANES, self.width);
        for column in (0..width).step_by(4 * lanes) {
            // SAFETY: the caller vouches for `V`. The shapes were checked, and each vector is within a row.
            unsafe {
                let mut sums = [[V::zero(); 4]; N];
                let mut a = self.a.entries.as_ptr().add(row * self.a.to_next_row);
                let mut b = self.b.as_ptr().add(column);
                for _ in 0..self.depth {
                    let vectors = [
                        V::load(b),
                        V::load(b.add(lanes)),
                        V::load(b.add(2 * lanes)),
                        V::load(b.add(3 * lanes)),
                    ];
                    for (n, sums) in sums.iter_mut().enumerate() {
                        let word = V::splat(*a.add(n * self.a.to_next_row));
                        for (sum, vector) in sums.iter_mut().zip(vectors) {
                            *sum = vector.mul_add(word, *sum);
                        }
                    }
                    (a, b) = (a.wrapping_add(self.a.to_next_column), b.wrapping_add(width));
                }
                for (n, sums) in sums.iter().enumerate() {
                    for (nth, sum) in sums.iter().enumerate() {
                        sum.add_to(self.c.as_mut_ptr().add((row + n) * width + column + nth * lanes), 1.0);
                    }
                }
            }
        }
        N
    }

    /// Updates `N` rows that exist, from `row` on, and returns `N`.
    #[inline(always)]
    unsafe fn band<V: Solving<Word = f64> + AddTo<f64>, const N: usize>(&mut self, row: usize) -> usize {
        let (lanes, width) = (V::LANES, self.width);
        for column in (0..width).step_by(2 * lanes) {
            // A vector that would reach past the end of a row is moved back, and its first lanes are not used.
            let starts = [column.min(width - lanes), (column + lanes).min(width - lanes)];
            // SAFETY: the caller vouches for `V`. The shapes were checked, and each vector is within a row.
            unsafe {
                let mut sums = [[V::zero(); 2]; N];
                let (mut a, mut b) = (self.a.entries.as_ptr().add(row * self.a.to_next_row), self.b.as_ptr());
                for _ in 0..self.depth {
                    let vectors = [V::load(b.add(starts[0])), V::load(b.add(starts[1]))];
                    for (n, sums) in sums.iter_mut().enumerate() {
                        let word = V::splat(*a.add(n * self.a.to_next_row));
                        *sums = [vectors[0].mul_add(word, sums[0]), vectors[1].mul_add(word, sums[1])];
                    }
                    (a, b) = (a.wrapping_add(self.a.to_next_column), b.wrapping_add(width));
                }
                let c = self.c.as_mut_ptr().add(row * width);
                if column + 2 * lanes <= width {
                    for (n, sums) in sums.iter().enumerate() {
                        sums[0].add_to(c.add(n * width + column), 1.0);
                        sums[1].add_to(c.add(n * width + column + lanes), 1.0);
                    }
                    continue;
                }
                let mut spilled = [[0.0; 2 * WIDEST]; N];
                for (sums, spilled) in sums.iter().zip(&mut spilled) {
                    sums[0].store(spilled.as_mut_ptr());
                    sums[1].store(spilled.as_mut_ptr().add(starts[1] - starts[0]));
                }
                for (n, spilled) in spilled.iter().enumerate() {
                    (column..width)
                        .for_each(|at| *c.add(n * width + at) += *spilled.get_unchecked(at - starts[0]));
                }
            }
        }
        N
    }
}

/// The product of a panel's column with a vector, before its lanes are added up.
pub type LaneSums = [f64; WIDEST];

/// Multiplies a panel by one vector each way. Returns the panel times `by_column`, and adds each column's product with
/// `by_row` to its `sums`.
pub fn multiply_both_ways(
    panel: &[[f64; PANEL]],
    (by_row, by_column): (&[f64; PANEL], &[f64]),
    sums: &mut [LaneSums],
) -> [f64; PANEL] {
    Family::current().run(BothWays { panel, by_row, by_column, sums })
}

struct BothWays<'a> {
    panel: &'a [[f64; PANEL]],
    by_row: &'a [f64; PANEL],
    by_column: &'a [f64],
    sums: &'a mut [LaneSums],
}

impl Job for BothWays<'_> {
    type Output = [f64; PANEL];

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> [f64; PANEL] {
        let (lanes, mut product) = (I::Double::LANES, [0.0; PANEL]);
        // SAFETY: the argument proves the features, and every vector lies within an array of whole vectors.
        unsafe {
            // Two sets of sums take turns, to hide the latency of a multiply-add.
            let [mut now, mut next] = [[I::Double::zero(); PANEL / 2]; 2];
            for ((column, &factor), sum) in self.panel.iter().zip(self.by_column).zip(self.sums) {
                let (factor, mut across) = (I::Double::splat(factor), I::Double::load(sum.as_ptr()));
                for part in 0..PANEL / lanes {
                    let entries = I::Double::load(column.as_ptr().add(part * lanes));
                    (now[part], next[part]) = (next[part], entries.mul_add(factor, now[part]));
                    across = entries.mul_add(I::Double::load(self.by_row.as_ptr().add(part * lanes)), across);
                }
                across.store(sum.as_mut_ptr());
            }
            for part in 0..PANEL / lanes {
                now[part].add_to(product.as_mut_ptr().add(part * lanes), 1.0);
                next[part].add_to(product.as_mut_ptr().add(part * lanes), 1.0);
            }
        }
        product
    }
}
