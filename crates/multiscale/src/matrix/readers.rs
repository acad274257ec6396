//! Which regressions of a node read each quad of variables, as far as their predictors are known.
//!
//! Two quads' covariances are wanted just if some regression has both. So a pair is made once, with all that will be
//! read of it and no more, and its row is freed after its last reader. These are only hints, and change no bit.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use geometry::SIBLINGS;
use itertools::Itertools;
use problem::Cached;
use tile::{PANEL, QUADS_IN_PANEL};

use super::pair::Mask;
use crate::lazy::Lazy;
use crate::shape::Shape;

/// A set of regressions has a bit for each remainder of their blocks, in this many words. Neighbours seldom share one.
const WORDS: usize = 4;

type Set = [AtomicU64; WORDS];

#[derive(Default)]
struct OfBlock {
    /// By cell and quad.
    sets: [[Set; QUADS_IN_PANEL]; SIBLINGS],
    /// How many tasks read any of them.
    tasks: AtomicUsize,
}

impl Cached for OfBlock {
    fn heap_bytes(&self) -> usize {
        0
    }
}

pub(crate) struct Readers {
    shape: Shape,
    blocks: Lazy<OfBlock>,
    /// By patch, the blocks that it is expected to read.
    of_patches: Vec<OnceLock<Vec<usize>>>,
}

impl Readers {
    pub fn new(shape: Shape) -> Self {
        let blocks = Lazy::new((0..shape.levels).map(|level| shape.blocks_in(level)));
        Self { shape, blocks, of_patches: (0..shape.patches()).map(|_| OnceLock::new()).collect() }
    }

    /// Takes note of the numbers of the quads that each regression of a patch reads. More may be added later.
    pub fn add<Q: IntoIterator<Item = u32>>(&self, patch: usize, quads_of: impl Fn(usize) -> Q) {
        let ((level, blocks), mut read) = (self.shape.patch(patch), Vec::new());
        let of_block = |block| self.blocks.get_or_make(level, block, OfBlock::default);
        for block in blocks.clone() {
            for quad in quads_of(block).into_iter().map(|quad| quad as usize) {
                let set = &of_block(quad / PANEL).sets.as_flattened()[quad % PANEL];
                set[block / 64 % WORDS].fetch_or(1 << (block % 64), Relaxed);
                read.push(quad / PANEL);
            }
        }
        self.of_patches[patch].get_or_init(|| {
            let read = read.into_iter().unique().collect_vec();
            // Above the finest level, the patch's band reads its own blocks too.
            let of_band = blocks.filter(|_| level > 0);
            read.iter()
                .copied()
                .chain(of_band)
                .for_each(|block| _ = of_block(block).tasks.fetch_add(1, Relaxed));
            read
        });
    }

    /// The blocks that a patch was first expected to read.
    pub fn blocks_of(&self, patch: usize) -> &[usize] {
        self.of_patches[patch].get().map_or(&[], Vec::as_slice)
    }

    /// The quads of two cells that are read.
    pub fn mask(&self, level: usize, cells: [usize; 2]) -> Mask {
        let sets = |cell: usize| {
            let sets = &self.blocks.get(level, cell / SIBLINGS)?.sets[cell % SIBLINGS];
            Some(sets.each_ref().map(|set| set.each_ref().map(|word| word.load(Relaxed))))
        };
        let (Some(rows), Some(columns), mut mask) = (sets(cells[0]), sets(cells[1]), 0) else { return 0 };
        for bit in 0..PANEL {
            let (row, column) = (&rows[bit % QUADS_IN_PANEL], &columns[bit / QUADS_IN_PANEL]);
            let shared = (0..WORDS).fold(0, |shared, word| shared | row[word] & column[word]);
            mask |= Mask::from(shared != 0) << bit;
        }
        mask
    }

    /// How many tasks read a block.
    pub(super) fn tasks(&self, level: usize, block: usize) -> usize {
        self.blocks.get(level, block).map_or(usize::MAX, |it| it.tasks.load(Relaxed))
    }
}
