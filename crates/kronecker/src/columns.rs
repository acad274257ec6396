//! One region's columns of a sparse inverse factor. They are kept in single, and their traces are those of what is kept.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Intact, Sealed};
use twox_hash::XxHash3_64;

use crate::knots::Knots;

/// Fewer vectors than this do not fill a register.
const FEW: usize = 4;

/// The regressions that share a window: one for each knot.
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

/// One block's columns in one mode.
struct InMode<'a> {
    mode: usize,
    /// Their rows' places in the reach.
    rows: &'a [u32],
    /// Their own among the region's columns.
    places: Range<usize>,
    columns: &'a Rows,
}

impl InMode<'_> {
    fn whiten(&self, values: &[Rows]) -> Rows {
        let gathered = values[self.mode].select(self.rows.iter().map(|&row| row as usize));
        match gathered.width() {
            ..FEW => gathered.transposed_times(self.columns).transposed(),
            _ => self.columns.transposed_times(&gathered),
        }
    }

    fn colour(&self, whitened: &Rows, sums: &mut [Rows]) {
        let part = match whitened.width() {
            ..FEW => {
                let each = whitened.transposed();
                Rows::from_fn(self.rows.len(), each.count(), |r, c| dot(&self.columns[r], &each[c]))
            }
            _ => self.columns.times(whitened),
        };
        let sums = &mut sums[self.mode];
        self.rows.iter().enumerate().for_each(|(nth, &row)| add(&mut sums[row as usize], 1.0, &part[nth]));
    }
}

pub struct Columns {
    /// All the rows of its blocks, in order. Theirs are places in this.
    pub reach: Vec<u32>,
    blocks: Vec<Block>,
    knots: Arc<Sealed<Knots>>,
    pub checksum: u64,
}

/// The probes vouch for the columns that they met, so those must be the ones whose traces were taken.
impl Intact for Columns {
    fn is_intact(&self) -> bool {
        self.hash() == self.checksum && self.knots.is_intact()
    }
}

impl Columns {
    pub fn new(mut blocks: Vec<Block>, knots: Arc<Sealed<Knots>>) -> Self {
        let reach = union(blocks.iter().map(|block| &block.rows));
        blocks
            .iter_mut()
            .for_each(|block| block.rows = places_in(&reach, &block.rows).map(|it| it as u32).collect());
        let columns = Self { reach, blocks, knots, checksum: 0 };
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

    pub fn modes(&self) -> usize {
        self.knots.weights.count()
    }

    /// In each mode.
    pub fn count(&self) -> usize {
        self.blocks.iter().map(Block::columns).sum()
    }

    fn each(&self, mut work: impl FnMut(InMode)) {
        let mut first = 0;
        for block in &self.blocks {
            geometry::checkpoint();
            let mut columns = Rows::zeros(block.rows.len(), block.columns());
            for mode in 0..self.modes() {
                self.knots.combine(mode, &block.layers, columns.entries_mut());
                work(InMode {
                    mode,
                    rows: &block.rows,
                    places: first..first + block.columns(),
                    columns: &columns,
                });
            }
            first += block.columns();
        }
    }

    /// In each mode, the products of its columns with some vectors on its reach.
    pub fn whiten(&self, values: &[Rows]) -> Vec<Rows> {
        let mut all = zeros(self.count(), values);
        self.each(|it| all[it.mode].part_mut(it.places.clone()).copy_from_slice(it.whiten(values).entries()));
        all
    }

    /// In each mode, sums of its columns, on its reach.
    pub fn colour(&self, whitened: &[Rows]) -> Vec<Rows> {
        let mut sums = zeros(self.reach.len(), whitened);
        self.each(|it| it.colour(&whitened[it.mode].select(it.places.clone()), &mut sums));
        sums
    }

    /// One after the other. `look` is shown all the rows in between.
    pub fn solve(&self, values: &[Rows], mut look: impl FnMut(&Rows)) -> Vec<Rows> {
        let mut sums = zeros(self.reach.len(), values);
        self.each(|it| {
            let whitened = it.whiten(values);
            look(&whitened);
            it.colour(&whitened, &mut sums);
        });
        sums
    }
}

fn zeros(rows: usize, like: &[Rows]) -> Vec<Rows> {
    like.iter().map(|it| Rows::zeros(rows, it.width())).collect()
}

/// In order.
pub fn union<'a>(lists: impl Iterator<Item = &'a Vec<u32>>) -> Vec<u32> {
    lists.flatten().copied().sorted_unstable().dedup().collect()
}

/// The places of `some` in such a union.
pub fn places_in<'a>(all: &'a [u32], some: &'a [u32]) -> impl ExactSizeIterator<Item = usize> + 'a {
    some.iter().map(|one| all.binary_search(one).expect("it is in the union"))
}
