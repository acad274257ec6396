//! Which regressions of a node read each quad of variables, as far as their predictors are known.
//!
//! Two quads' covariances are wanted just if some regression has both. So a pair is made once, with all that will be
//! read of it and no more, and its row is freed after its last reader. These are only hints, and change no bit.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use geometry::SIBLINGS;
use itertools::Itertools;
use problem::Cached;
use tile::PANEL;

use super::pair::{Mask, Masks, slot};
use crate::lazy::Lazy;
use crate::shape::Shape;

/// A set of regressions has a bit for each remainder of their blocks, in this many words. Neighbours seldom share one.
const WORDS: usize = 4;

#[derive(Default)]
struct OfBlock {
    /// By word, and then by cell and quad.
    sets: [[AtomicU64; PANEL]; WORDS],
    /// Their union.
    any: [AtomicU64; WORDS],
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
                let (OfBlock { sets, any, .. }, word) = (of_block(quad / PANEL), block / 64 % WORDS);
                for set in [&sets[word][quad % PANEL], &any[word]] {
                    if set.load(Relaxed) >> (block % 64) & 1 == 0 {
                        set.fetch_or(1 << (block % 64), Relaxed);
                    }
                }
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
        self.masks(level, cells.map(|cell| cell / SIBLINGS))[slot(cells)]
    }

    /// The same for all the cells of two blocks.
    pub(super) fn masks(&self, level: usize, blocks: [usize; 2]) -> Masks {
        let [Some(rows), Some(columns)] = blocks.map(|block| self.blocks.get(level, block)) else {
            return Masks::default();
        };
        tile::vectorized(
            #[inline(always)]
            || {
                // For each quad of the columns, a bit for each quad of the rows.
                let (mut met, mut masks) = ([0_u64; PANEL], Masks::default());
                for word in
                    (0..WORDS).filter(|&it| rows.any[it].load(Relaxed) & columns.any[it].load(Relaxed) != 0)
                {
                    let mut sets = [0; PANEL];
                    sets.iter_mut().zip(&columns.sets[word]).for_each(|(to, set)| *to = set.load(Relaxed));
                    for (quad, row) in rows.sets[word].iter().enumerate() {
                        // Each cell of the rows has a mask's room.
                        let (row, bit) =
                            (row.load(Relaxed), 1 << (quad / SIBLINGS * PANEL + quad % SIBLINGS));
                        met.iter_mut()
                            .zip(&sets)
                            .for_each(|(met, set)| *met |= if row & set == 0 { 0 } else { bit });
                    }
                }
                for (masks, [a, b, c, d]) in masks.as_chunks_mut().0.iter_mut().zip(met.as_chunks().0) {
                    let all = a | b << 4 | c << 8 | d << 12;
                    *masks = [all as Mask, (all >> 16) as Mask, (all >> 32) as Mask, (all >> 48) as Mask];
                }
                masks
            },
        )
    }

    /// How many tasks read a block.
    pub(super) fn tasks(&self, level: usize, block: usize) -> usize {
        self.blocks.get(level, block).map_or(usize::MAX, |it| it.tasks.load(Relaxed))
    }
}
