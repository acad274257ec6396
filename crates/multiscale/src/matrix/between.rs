//! Choosing what to make and to keep of the pairs of cells between two blocks.

use std::hint::select_unpredictable;
use std::num::Wrapping;

use farfield::Plan;
use geometry::SIBLINGS;
use graph::faults::Place;
use tile::{PANEL, Square};

use super::Errors;
use super::far::Above;
use super::maker::{Given, Maker, place};
use super::pair::{ALL, Mask, Masks, Pair, SMOOTH, bits, children, mark, slot};
use super::store::{Row, Tile};
use crate::shape::FIRST_SHARED;

/// Without expansions all pairs are near. A row then keeps no more of them unasked once it takes this much.
const LONGEST_ROW: usize = 2 << 20;

/// The blocks `a >= b`, and all that their pairs of cells have in common.
pub(super) struct Between<'a> {
    pub maker: Maker<'a>,
    pub row: &'a Row,
    pub tile: &'a Tile,
    pub level: usize,
    pub blocks: [usize; 2],
    /// What the regressions will read of the tile, if that is known.
    pub read: Option<Masks>,
}

impl<'a> Maker<'a> {
    /// With the tile that the regressions read.
    pub(super) fn between(
        self,
        (row, tile): (&'a Row, &'a Tile),
        level: usize,
        blocks: [usize; 2],
    ) -> Between<'a> {
        let read = self.readers.map(|readers| readers.masks(level, blocks));
        Between { maker: self, row, tile, level, blocks, read }
    }

    /// With the tile of the cells' own variables. No regression reads it if those are mixed, or coarse.
    pub(super) fn unmixed(self, row: &'a Row, level: usize, blocks: [usize; 2]) -> Between<'a> {
        let tile = row.tile(blocks[1], false);
        match level < self.matrix.levels().len() && !self.matrix.is_mixed(level, blocks) {
            true => self.between((row, tile), level, blocks),
            false => Between { maker: self, row, tile, level, blocks, read: Some([0; PANEL]) },
        }
    }
}

impl Between<'_> {
    /// Keeps one quad of a pair for a reader, and those that others are likely to want. If that quad was not foreseen, the
    /// reader has to `guess` at those.
    pub fn learn(&self, cells: [usize; 2], bit: usize, guess: impl FnOnce() -> Mask) {
        let (read, own) = (self.read.unwrap_or_default(), slot(cells));
        let guess = if read[own] >> bit & 1 == 0 { guess() } else { 0 };
        if self.maker.matrix.is_mixed(self.level, self.blocks) {
            return self.learn_mixed(read.map(|mask| mask | guess), bit);
        }
        // Pairs that are made together find their cells in the cache. But at the shared levels one too many would be dear.
        let mut masks = if self.level < FIRST_SHARED { read } else { [0; PANEL] };
        masks[own] = read[own] | guess;
        self.complete(masks);
    }

    /// Keeps at least these quads of blocks that are not mixed.
    fn complete(&self, mut masks: Masks) {
        // The next level wants the smooth quads of near blocks. At the finest, one costs less than finding out if they are near.
        let handed_up = if self.level == 0 || self.is_near() { SMOOTH } else { 0 };
        for (mask, has) in masks.iter_mut().zip(self.tile.masks()) {
            *mask = select_unpredictable(*mask & !has == 0, 0, (*mask | handed_up) & !has);
        }
        if self.level == 0 {
            let room = |cells| self.row.room(self.tile, cells, masks[slot(cells)]);
            return self.maker.make_finest(self.blocks, &masks, room, |room, pair, errors| {
                room.keep((&mut pair.quads, &pair.seals), [errors; 2], Place::Kept);
            });
        }
        let mut pair = Pair::default();
        for (_, cells) in children(self.blocks).filter(|&(_, cells)| masks[slot(cells)] != 0) {
            let plan = self.plan(cells);
            let kept = (masks[slot(cells)] | self.foreseen(cells, plan.is_none())) & !self.tile.mask(cells);
            if kept != 0 {
                self.make_and_keep(cells, plan, [kept; 2], &mut pair);
            }
        }
    }

    /// Keeps all that is known to be wanted of a near pair, by way of some `room`.
    pub fn keep_near(&self, cells: [usize; 2], room: &mut Pair) {
        let is_mixed = self.maker.matrix.is_mixed(self.level, self.blocks);
        let kept = if is_mixed { ALL } else { self.foreseen(cells, true) | SMOOTH };
        if kept & !self.tile.mask(cells) != 0 {
            self.make_and_keep(cells, None, [kept; 2], room);
        }
    }

    /// Keeps all the smooth quads between near blocks, and what is known to be read besides.
    pub fn complete_smooth(&self) {
        if children(self.blocks).any(|(_, cells)| self.tile.mask(cells) & SMOOTH == 0) {
            let masks = self.read.unwrap_or_default().map(|mask| mask | SMOOTH);
            match self.maker.matrix.is_mixed(self.level, self.blocks) {
                true => self.mix_and_keep(masks, None),
                false => self.complete(masks),
            }
        }
    }

    /// Writes the `wanted` quads of a pair above the finest level, and keeps what others are likely to want.
    pub fn fetch(&self, cells: [usize; 2], wanted: Mask, pair: &mut Pair) -> Errors {
        self.tile.copy(cells, wanted, pair).unwrap_or_else(|| {
            let plan = self.plan(cells);
            let has_room = self.maker.matrix.has_expansions() || self.row.bytes() < LONGEST_ROW;
            let kept = if has_room { self.foreseen(cells, plan.is_none()) } else { 0 };
            self.make_and_keep(cells, plan, [wanted, kept], pair)
        })
    }

    /// The same into a square, by way of some `room`. The other quads are left as they are.
    pub fn square(&self, cells: [usize; 2], wanted: Mask, room: &mut Pair, square: &mut Square) -> Given {
        let (errors, mut fingerprint) = (self.fetch(cells, wanted, room), Wrapping(0));
        for bit in bits(wanted) {
            place(square, [bit % SIBLINGS, bit / SIBLINGS], &room.quads[bit]);
            fingerprint += room.seals[bit] - mark(cells, bit);
        }
        Given { fingerprint, errors, size: self.maker.size(square) }
    }

    /// Whether the blocks are near, as cells of the next level.
    pub fn is_near(&self) -> bool {
        self.above().tolerance.is_some()
    }

    fn above(&self) -> Above {
        *self.tile.above.get_or_init(|| self.maker.matrix.handed_down(self.level, self.blocks))
    }

    fn make_and_keep(
        &self,
        cells: [usize; 2],
        plan: Option<Plan>,
        [wanted, kept]: [Mask; 2],
        pair: &mut Pair,
    ) -> Errors {
        let (room, place) = (self.row.room(self.tile, cells, kept), place_of(self.level, plan.is_none()));
        let errors = self.maker.make((self.level, cells), plan, wanted | kept, pair);
        room.keep((&mut pair.quads, &pair.seals), [errors; 2], place);
        errors
    }

    /// The quads of a pair above the finest level that are worth keeping before they are asked for.
    fn foreseen(&self, cells: [usize; 2], is_near: bool) -> Mask {
        // Without expansions the next level asks for every pair of the first, and for each only once.
        let may_guess = self.maker.readers.is_none() && self.maker.matrix.has_expansions();
        // Most near pairs of a solid are read only by the next level.
        let is_near = is_near && self.maker.matrix.is_likely_read(self.level, cells);
        match self.read {
            _ if is_near && (may_guess || self.level >= FIRST_SHARED) => ALL,
            Some(read) => read[slot(cells)],
            None if may_guess => SMOOTH,
            None => 0,
        }
    }

    fn plan(&self, cells: [usize; 2]) -> Option<Plan> {
        self.maker.matrix.plan(self.level, cells, self.above()).0
    }
}

/// Where a test sees a pair that is being kept.
pub(super) fn place_of(level: usize, is_near: bool) -> Place {
    if level > 0 && is_near { Place::Remembered } else { Place::Kept }
}
