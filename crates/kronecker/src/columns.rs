//! One region's columns of a sparse inverse factor. They are kept in single, and their traces are those of what is kept.

use itertools::Itertools;
use tile::rows::{Rows, add};
use tile::{Cast, Dense, Intact, Strided, Twofold, add_matrix_product};
use twox_hash::XxHash3_64;

use crate::ROUNDOFF;

/// The products behind a trace add up this many terms, and then add those sums.
const RUN: usize = 64;

/// The columns of one regression, with a row for each variable of its window. The last rows are a triangle.
pub struct Regression(pub Rows);

impl Regression {
    /// For the last `own` variables, from the Cholesky factor of their window's matrix. Also gives the sum of their pivots'
    /// logarithms, which is what [`Self::share`] would be if the columns were exact.
    pub fn new(factor: &Cast, own: usize) -> (Self, f64) {
        let first = factor.rows() - own;
        let mut rows = Dense::zeros(own, factor.rows());
        (0..own).for_each(|nth| rows.set(nth, first + nth, 1.0));
        rows.solve(factor);
        let mut columns = Rows::of_dense(&rows).transposed();
        columns.entries_mut().iter_mut().for_each(|entry| *entry = f64::from(*entry as f32));
        (0..own).for_each(|nth| columns[first + nth][..nth].fill(0.0));
        (Self(columns), (first..factor.rows()).map(|it| 2.0 * libm::log(factor.get(it, it))).sum())
    }

    /// Its form with a symmetric matrix, summed over its columns. Its error is at most the second number, plus
    /// [`Self::roundings`] times the same sum for the absolute values.
    pub fn trace(&self, matrix: &Rows) -> (Twofold, f64) {
        let (order, mut product) = (self.0.count(), Rows::zeros(self.0.count(), self.0.width()));
        for first in (0..order).step_by(RUN) {
            let (left, right) = (&matrix.entries()[first..], self.0.part(first..order.min(first + RUN)));
            add_matrix_product(product.entries_mut(), Strided::by_rows(left, order), right, self.0.width());
        }
        let (mut sum, mut size) = (Twofold::ZERO, 0.0);
        for (own, image) in (0..order).map(|row| (&self.0[row], &product[row])) {
            sum += tile::rows::dot(own, image);
            size += (tile::rows::dot(own, own) * tile::rows::dot(image, image)).sqrt();
        }
        (sum, (self.0.width() + 1) as f64 * ROUNDOFF * size)
    }

    pub fn roundings(&self) -> f64 {
        (RUN + self.0.count().div_ceil(RUN)) as f64 * ROUNDOFF
    }

    /// Its share of `tr F - 2 log det U`, if its form with the matrix is `trace`; and a bound on the logarithms' errors.
    pub fn share(&self, trace: Twofold) -> (Twofold, f64) {
        let (own, first) = (self.0.width(), self.0.count() - self.0.width());
        let logarithms = (0..own).map(|nth| -2.0 * libm::log(self.0[first + nth][nth])).collect_vec();
        let size: f64 = logarithms.iter().map(|it| it.abs()).sum();
        (logarithms.into_iter().sum::<Twofold>() + trace - own as f64, 2.0 * ROUNDOFF * size)
    }

    pub fn in_single(&self) -> Vec<f32> {
        self.0.entries().iter().map(|&entry| entry as f32).collect()
    }
}

/// The regressions that share a window: one for each mode of the complete panel, or just one for the gaps.
pub struct Block {
    /// The variables or the gaps that are its rows.
    pub rows: Vec<u32>,
    pub layers: Vec<Vec<f32>>,
}

impl Block {
    fn columns(&self) -> usize {
        self.layers[0].len() / self.rows.len()
    }
}

pub struct Columns {
    /// All the rows of its blocks, in order. Theirs are places in this.
    pub reach: Vec<u32>,
    blocks: Vec<Block>,
    pub checksum: u64,
}

/// The probes vouch for the columns that they met, so those must be the ones whose traces were taken.
impl Intact for Columns {
    fn is_intact(&self) -> bool {
        self.hash() == self.checksum
    }
}

impl Columns {
    pub fn new(mut blocks: Vec<Block>) -> Self {
        let reach = union(blocks.iter().map(|block| &block.rows));
        blocks
            .iter_mut()
            .for_each(|block| block.rows = places_in(&reach, &block.rows).map(|it| it as u32).collect());
        let columns = Self { reach, blocks, checksum: 0 };
        Self { checksum: columns.hash(), ..columns }
    }

    fn hash(&self) -> u64 {
        let of_block = |block: &'_ Block| {
            let first = XxHash3_64::oneshot(bytemuck::cast_slice(&block.rows));
            block
                .layers
                .iter()
                .fold(first, |seed, it| XxHash3_64::oneshot_with_seed(seed, bytemuck::cast_slice(it)))
        };
        tile::checksum_of(&(&self.reach, self.blocks.iter().map(of_block).collect_vec()))
    }

    pub fn bytes(&self) -> u64 {
        self.blocks.iter().flat_map(|block| &block.layers).map(|layer| size_of_val(&**layer) as u64).sum()
    }

    /// In each layer.
    pub fn count(&self) -> usize {
        self.blocks.iter().map(Block::columns).sum()
    }

    /// Gives `work` each block's rows, its place among the columns, and its weights in one layer.
    fn each_block(&self, layer: usize, mut work: impl FnMut(&[u32], std::ops::Range<usize>, Strided)) {
        geometry::checkpoint();
        let (mut first, mut weights) = (0, Vec::new());
        for block in &self.blocks {
            weights.clear();
            tile::vectorized(
                #[inline(always)]
                || weights.extend(block.layers[layer].iter().map(|&weight| f64::from(weight))),
            );
            work(&block.rows, first..first + block.columns(), Strided::by_rows(&weights, block.columns()));
            first += block.columns();
        }
    }

    /// The products of its columns with some vectors on its reach.
    pub fn whiten(&self, layer: usize, values: &Rows) -> Rows {
        let mut whitened = Rows::zeros(self.count(), values.width());
        self.each_block(layer, |rows, own, weights| {
            let gathered = values.select(rows.iter().map(|&row| row as usize));
            tile::rows::add_product(whitened.part_mut(own), weights.transposed(), &gathered);
        });
        whitened
    }

    /// Sums of its columns, on its reach.
    pub fn colour(&self, layer: usize, whitened: &Rows) -> Rows {
        let mut sums = Rows::zeros(self.reach.len(), whitened.width());
        self.each_block(layer, |rows, own, weights| {
            let mut part = Rows::zeros(rows.len(), whitened.width());
            add_matrix_product(part.entries_mut(), weights, whitened.part(own), whitened.width());
            rows.iter().enumerate().for_each(|(nth, &row)| add(&mut sums[row as usize], 1.0, &part[nth]));
        });
        sums
    }
}

/// In order.
pub fn union<'a>(lists: impl Iterator<Item = &'a Vec<u32>>) -> Vec<u32> {
    lists.flatten().copied().sorted_unstable().dedup().collect()
}

/// The places of `some` in such a union.
pub fn places_in<'a>(all: &'a [u32], some: &'a [u32]) -> impl ExactSizeIterator<Item = usize> + 'a {
    some.iter().map(|one| all.binary_search(one).expect("it is in the union"))
}
