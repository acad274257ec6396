//! One reader's hold on a level of a matrix.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use geometry::SIBLINGS;
use tile::Quad;

use super::pair::{ALL, Mask, SMOOTH, bits};
use super::store::{Row, Tile};
use super::table::Table;
use super::{Maker, Matrix};

/// Enough for the blocks that one regression usually looks at.
const ROWS: usize = 128;

/// What is read through it stays where it is for as long as it lives. So it is for one block of regressions.
pub(crate) struct View<'a> {
    maker: Maker<'a>,
    pub level: usize,
    rows: Table<Arc<Row>>,
}

/// One block of a [`View`].
#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    number: u32,
    is_mixed: bool,
    row: &'a Row,
}

impl<'a> Block<'a> {
    /// That of the two blocks, in either order.
    #[inline]
    pub fn tile(self, other: Self) -> &'a Tile {
        self.later(other).row.tile(self.number.min(other.number) as usize, self.is_mixed | other.is_mixed)
    }

    /// Asks for that to be brought into the cache.
    #[inline]
    pub fn prefetch(self, other: Self) {
        self.later(other)
            .row
            .prefetch(self.number.min(other.number) as usize, self.is_mixed | other.is_mixed);
    }

    #[inline]
    fn later(self, other: Self) -> Self {
        std::hint::select_unpredictable(self.number < other.number, other, self)
    }
}

impl<'a> Maker<'a> {
    pub fn view(self, level: usize) -> View<'a> {
        self.matrix.store.readers.fetch_add(1, Relaxed);
        View { maker: self, level, rows: Table::new(ROWS) }
    }
}

impl Drop for View<'_> {
    /// Its rows are still held, as the next block will want most of them.
    fn drop(&mut self) {
        self.matrix().store.trim();
        self.matrix().store.readers.fetch_sub(1, Relaxed);
    }
}

impl<'a> View<'a> {
    pub fn matrix(&self) -> &'a Matrix {
        self.maker.matrix
    }

    pub fn block(&self, block: usize) -> Block<'_> {
        Block {
            number: block as u32,
            is_mixed: self.matrix().is_mixed(self.level, [block; 2]),
            row: self.row(block),
        }
    }

    /// That of the blocks `a >= b`.
    fn tile(&self, blocks @ [a, b]: [usize; 2]) -> &Tile {
        self.row(a).tile(b, self.matrix().is_mixed(self.level, blocks))
    }

    /// Puts one quad of the cells `a >= b` into their tile. Unless it was foreseen, so go those of a `guess`, which must include it.
    pub fn learn(&self, tile: &Tile, cells: [usize; 2], bit: usize, guess: impl FnOnce() -> Mask) {
        let blocks = cells.map(|cell| cell / SIBLINGS);
        self.maker.between((self.row(blocks[0]), tile), self.level, blocks).learn(cells, bit, guess);
    }

    /// Writes some quads of the cells `a >= b`, each in its place among their sixteen.
    pub fn copy(&self, cells: [usize; 2], wanted: Mask, quads: &mut [Quad]) {
        for bit in bits(wanted) {
            let tile = self.tile(cells.map(|cell| cell / SIBLINGS));
            if tile.get(cells, bit).is_none() {
                self.learn(tile, cells, bit, || if wanted == SMOOTH { SMOOTH } else { ALL });
            }
            quads[bit] = tile.get(cells, bit).expect("it was just made").get();
        }
    }

    fn row(&self, block: usize) -> &Row {
        self.rows.get_or_make(block as u32, || self.matrix().store.row(self.level, block))
    }
}
