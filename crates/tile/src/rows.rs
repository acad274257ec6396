//! Small matrices, stored by rows. A set of vectors has a column for each vector.

use std::ops::{Index, IndexMut, Range};

use crate::{Dense, Original, PANEL, Pivot, Strided, add_matrix_product, vectorized};

/// A right operand with more entries than this does not stay in the cache, and is cut into strips.
const CACHED: usize = 1 << 16;
/// The columns of such a strip.
const STRIP: usize = 32;

/// A matrix with at least one column.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Rows {
    width: usize,
    entries: Vec<f64>,
}

impl Rows {
    /// All zeros. A large one asks the thread's [watch](crate::watch).
    pub fn zeros(rows: usize, width: usize) -> Self {
        Self { width, entries: crate::watch::zeros(rows * width) }
    }

    /// Its entries are asked for row by row.
    pub fn from_fn(rows: usize, width: usize, mut entry: impl FnMut(usize, usize) -> f64) -> Self {
        let mut all = Self::zeros(rows, width);
        for (r, row) in all.entries.chunks_exact_mut(width).enumerate() {
            row.iter_mut().enumerate().for_each(|(c, it)| *it = entry(r, c));
        }
        all
    }

    /// A copy of a tile.
    pub fn of_dense(tile: &Dense) -> Self {
        let mut all = Self::zeros(tile.rows(), tile.cols());
        for (panel, rows) in tile.panels().zip(all.entries.chunks_mut(PANEL * tile.cols())) {
            for (lane, row) in rows.chunks_exact_mut(tile.cols()).enumerate() {
                row.iter_mut().zip(panel).for_each(|(entry, column)| *entry = column[lane]);
            }
        }
        all
    }

    /// The transpose of some of its rows, as a tile.
    pub fn transposed_tile(&self, rows: Range<usize>) -> Dense {
        Dense::from_panels(self.width, rows.len(), |nth, panel| {
            let columns = nth * PANEL..self.width.min((nth + 1) * PANEL);
            for (lanes, row) in panel.iter_mut().zip(rows.clone()) {
                lanes[..columns.len()].copy_from_slice(&self[row][columns.clone()]);
            }
        })
    }

    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.entries.len() / self.width
    }

    /// How many columns.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Row by row.
    pub fn entries(&self) -> &[f64] {
        &self.entries
    }

    /// The same, to write.
    pub fn entries_mut(&mut self) -> &mut [f64] {
        &mut self.entries
    }

    /// The entries of some rows.
    pub fn part(&self, rows: Range<usize>) -> &[f64] {
        &self.entries[rows.start * self.width..rows.end * self.width]
    }

    /// The same, to write.
    pub fn part_mut(&mut self, rows: Range<usize>) -> &mut [f64] {
        &mut self.entries[rows.start * self.width..rows.end * self.width]
    }

    /// A copy of some of its rows.
    pub fn select(&self, rows: impl ExactSizeIterator<Item = usize>) -> Self {
        let mut entries = Vec::with_capacity(rows.len() * self.width);
        rows.for_each(|row| entries.extend_from_slice(&self[row]));
        Self { entries, ..*self }
    }

    /// As a left operand.
    pub fn view(&self) -> Strided<'_> {
        Strided::by_rows(&self.entries, self.width)
    }

    /// A copy of its transpose.
    pub fn transposed(&self) -> Self {
        let mut other = Self::zeros(self.width, self.count());
        for (nth, band) in self.entries.chunks(PANEL * self.width).enumerate() {
            for (column, row) in other.entries.chunks_exact_mut(self.count()).enumerate() {
                let entries = band[column..].iter().step_by(self.width);
                row[nth * PANEL..].iter_mut().zip(entries).for_each(|(to, &entry)| *to = entry);
            }
        }
        other
    }

    /// Its first few rows.
    pub fn truncated(mut self, rows: usize) -> Self {
        self.entries.truncate(rows * self.width);
        self
    }

    /// Copies the lower half of a square matrix to the upper.
    pub fn mirror(&mut self) {
        let order = self.width;
        for first in (0..order).step_by(PANEL) {
            for row in first..order {
                for column in first..row.min(first + PANEL) {
                    self.entries[column * order + row] = self.entries[row * order + column];
                }
            }
        }
    }

    /// `-self`.
    pub fn negated(mut self) -> Self {
        scale(&mut self.entries, -1.0);
        self
    }

    /// `self b`.
    pub fn times(&self, b: &Self) -> Self {
        let mut product = Self::zeros(self.count(), b.width);
        product.add_product(self.view(), b);
        product
    }

    /// `self' b`.
    pub fn transposed_times(&self, b: &Self) -> Self {
        let mut product = Self::zeros(self.width, b.width);
        product.add_product(self.view().transposed(), b);
        product
    }

    /// `self += a b`.
    pub fn add_product(&mut self, a: Strided, b: &Self) {
        add_product(&mut self.entries, a, b);
    }

    /// `self += weight a'a`, for a symmetric matrix and a weight of 1 or -1. A large one takes half the products.
    pub fn add_gram(&mut self, weight: f64, a: &Self) {
        let order = self.width;
        if order <= 3 * STRIP {
            let mut weighted = a.clone();
            scale(&mut weighted.entries, weight);
            return self.add_product(a.view().transposed(), &weighted);
        }
        let (mut strip, mut sums) = (Vec::new(), Vec::new());
        // Each strip of the left operand is read once for each earlier one, so all are packed.
        let strips = Vec::from_iter((0..order).step_by(STRIP).map(|first| first..order.min(first + STRIP)));
        let packed = Vec::from_iter(strips.iter().map(|columns| a.strip(columns.clone())));
        for (nth, columns) in strips.iter().enumerate() {
            strip.clear();
            strip.extend(packed[nth].iter().map(|entry| weight * entry));
            for (rows, left) in strips.iter().zip(&packed).take(nth + 1) {
                sums.clear();
                sums.resize(rows.len() * columns.len(), 0.0);
                add_matrix_product(
                    &mut sums,
                    Strided::by_rows(left, rows.len()).transposed(),
                    &strip,
                    columns.len(),
                );
                for (row, sums) in rows.clone().zip(sums.chunks_exact(columns.len())) {
                    add(&mut self[row][columns.clone()], 1.0, sums);
                }
                for (at, column) in columns.clone().enumerate().filter(|_| rows != columns) {
                    let sums = sums[at..].iter().step_by(columns.len());
                    self[column][rows.clone()].iter_mut().zip(sums).for_each(|(entry, sum)| *entry += sum);
                }
            }
        }
    }

    /// The entries of some columns, by rows.
    fn strip(&self, columns: Range<usize>) -> Vec<f64> {
        let mut strip = Vec::with_capacity(self.count() * columns.len());
        self.entries.chunks_exact(self.width).for_each(|row| strip.extend_from_slice(&row[columns.clone()]));
        strip
    }

    /// The sum of the products of its entries with another's.
    pub fn inner(&self, other: &Self) -> f64 {
        dot(&self.entries, &other.entries)
    }

    /// The product of one of its columns with one of another's.
    pub fn between(&self, own: usize, other: &Self, its: usize) -> f64 {
        (0..self.count()).map(|row| self[row][own] * other[row][its]).sum()
    }

    /// The inverse of its lower Cholesky factor, from its upper half. A pivot fails if it is no more than the rounding of its diagonal entry.
    pub fn inverse_factor(&self) -> Result<Self, Pivot> {
        let order = self.width;
        let mut factor = self.transposed_tile(0..order);
        factor.cholesky()?;
        let is_lost =
            |&index: &usize| factor.get(index, index).powi(2) < 8.0 * f64::EPSILON * self[index][index];
        if let Some(index) = (0..order).find(is_lost) {
            return Err(Pivot { index });
        }
        let mut inverse = Dense::zeros(order, order);
        (0..order).for_each(|index| inverse.set(index, index, 1.0));
        inverse.solve(Original::verbatim(factor).whole());
        let mut inverse = Self::of_dense(&inverse);
        (0..order).for_each(|row| inverse[row][row + 1..].fill(0.0));
        Ok(inverse)
    }
}

impl Index<usize> for Rows {
    type Output = [f64];

    #[inline]
    fn index(&self, row: usize) -> &[f64] {
        &self.entries[row * self.width..][..self.width]
    }
}

impl IndexMut<usize> for Rows {
    #[inline]
    fn index_mut(&mut self, row: usize) -> &mut [f64] {
        &mut self.entries[row * self.width..][..self.width]
    }
}

/// `c += a b`, where the rows of `c` are as long as those of `b`.
pub fn add_product(c: &mut [f64], a: Strided, b: &Rows) {
    let width = b.width;
    if b.entries.len() <= CACHED || width <= STRIP {
        return add_matrix_product(c, a, &b.entries, width);
    }
    let mut sums = Vec::new();
    for first in (0..width).step_by(STRIP) {
        let columns = first..width.min(first + STRIP);
        let strip = b.strip(columns.clone());
        sums.clear();
        sums.resize(c.len() / width * columns.len(), 0.0);
        add_matrix_product(&mut sums, a, &strip, columns.len());
        for (row, sums) in c.chunks_exact_mut(width).zip(sums.chunks_exact(columns.len())) {
            row[columns.clone()].iter_mut().zip(sums).for_each(|(entry, sum)| *entry += sum);
        }
    }
}

/// `sums += weight * more`.
#[inline]
pub fn add(sums: &mut [f64], weight: f64, more: &[f64]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += weight * more);
}

/// `entries *= factor`.
#[inline]
pub fn scale(entries: &mut [f64], factor: f64) {
    if factor != 1.0 {
        entries.iter_mut().for_each(|entry| *entry *= factor);
    }
}

/// In several sums at once, unlike [`crate::dot`].
pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    let ((a, a_tail), (b, b_tail)) = (a.as_chunks::<16>(), b[..a.len()].as_chunks::<16>());
    let add =
        |sums: [f64; 16], (a, b): (&[f64; 16], &[f64; 16])| std::array::from_fn(|i| sums[i] + a[i] * b[i]);
    let sums = vectorized(
        #[inline(always)]
        || a.iter().zip(b).fold([0.0; 16], add),
    );
    sums.iter().sum::<f64>() + crate::dot(a_tail, b_tail)
}
