//! Making a pair of cells, each step with its witness, and choosing what to keep of it.

use std::num::Wrapping;

use farfield::Plan;
use geometry::SIBLINGS;
use graph::faults::{self, Place};
use tile::{Aligned, BLANK, Fingerprint, PANEL, QUAD, Quad, Square};

use super::errors::norm;
use super::pair::{ALL, Mask, Pair, SMOOTH, mark};
use super::store::{Row, Tile};
use super::{Errors, Matrix, Readers};
use crate::shape::FIRST_SHARED;

/// A rotation is wrong if it misses its sums by more than this many times the [mass](crate::basis::Basis::mass) of its cells.
/// In practice rounding does under a quarter of that.
pub(super) const ROTATION_SLACK: f64 = 64.0 * f64::EPSILON;
/// Without expansions all pairs are near. A row then keeps no more of them unasked once it takes this much.
const LONGEST_ROW: usize = 2 << 20;

/// For variables that are rotated already, or never are.
pub(super) static UNROTATED: Aligned<[Square; SIBLINGS]> = {
    let (mut identity, mut d) = (BLANK, 0);
    while d < PANEL {
        identity[d][d] = 1.0;
        d += 1;
    }
    Aligned([identity; SIBLINGS])
};

/// What is known of a square that is about to be rotated.
#[derive(Clone, Copy, Default)]
pub(crate) struct Given {
    /// What its fingerprint must be.
    pub fingerprint: Fingerprint,
    pub errors: Errors,
    /// Its norm. That of entries is taken with the sites' scales.
    pub(super) size: f64,
}

/// A matrix, with what is known of those who will read it.
#[derive(Clone, Copy)]
pub(crate) struct Maker<'a> {
    pub matrix: &'a Matrix,
    /// Nothing while the regressions are choosing their predictors.
    pub readers: Option<&'a Readers>,
}

/// The pairs of cells of two blocks, by their places. Within one block they are the lower half.
pub(super) fn children([a, b]: [usize; 2]) -> impl Iterator<Item = ([usize; 2], [usize; 2])> + Clone {
    let places =
        (0..PANEL).map(|nth| [nth / SIBLINGS, nth % SIBLINGS]).filter(move |[r, c]| a != b || r >= c);
    places.map(move |[r, c]| ([r, c], [a * SIBLINGS + r, b * SIBLINGS + c]))
}

impl Maker<'_> {
    /// Writes the square of the coarse matrix between cells `a >= b`.
    pub fn coarse(self, cells: [usize; 2], square: &mut Square) -> Given {
        self.square(self.matrix.levels().len(), cells, square)
    }

    /// Counts a task as done with these blocks.
    pub fn release(self, level: usize, blocks: impl Iterator<Item = usize>) {
        if let Some(readers) = self.readers.filter(|_| level < FIRST_SHARED) {
            self.matrix.store.release(level, blocks.map(|block| (block, readers.tasks(level, block))));
        }
    }

    /// Likewise for the regressions of a patch, or their traces.
    pub fn release_patch(self, level: usize, patch: usize) {
        self.release(level, self.readers.iter().flat_map(|readers| readers.blocks_of(patch)).copied());
    }

    /// All of a pair above the finest level, as one square.
    pub(super) fn square(self, level: usize, cells: [usize; 2], square: &mut Square) -> Given {
        let (row, mut pair) = (self.matrix.store.row(level, cells[0] / SIBLINGS), Pair::default());
        let errors = self.fetch((&row, row.tile(cells[1] / SIBLINGS, false)), (level, cells), ALL, &mut pair);
        let mut fingerprint = Wrapping(0);
        for (nth, (quad, seal)) in pair.quads.iter().zip(pair.seals).enumerate() {
            place(square, [nth % SIBLINGS, nth / SIBLINGS], quad);
            fingerprint += seal - mark(cells, nth);
        }
        Given { fingerprint, errors, size: self.size(square) }
    }

    /// Writes the `wanted` quads of a pair above the finest level, and keeps what others are likely to want.
    pub(super) fn fetch(
        self,
        (row, tile): (&Row, &Tile),
        (level, cells): (usize, [usize; 2]),
        wanted: Mask,
        pair: &mut Pair,
    ) -> Errors {
        tile.slot(cells).copy(wanted, pair).unwrap_or_else(|| {
            let plan = self.plan(tile, level, cells);
            let has_room = self.matrix.has_expansions() || row.bytes() < LONGEST_ROW;
            let kept = if has_room { self.foreseen(level, cells, plan.is_none()) } else { 0 };
            let place = place_of(level, plan.is_none());
            let errors = self.make((level, cells), plan, wanted | kept, pair);
            row.keep(tile.slot(cells), kept, (&pair.quads, &pair.seals), errors, place);
            errors
        })
    }

    /// Keeps one quad of a pair for a reader, and those that others are likely to want. If that quad was not foreseen, the
    /// reader has to `guess` at those.
    pub(super) fn learn(
        self,
        (row, tile): (&Row, &Tile),
        (level, cells): (usize, [usize; 2]),
        bit: usize,
        guess: impl FnOnce() -> Mask,
    ) {
        let plan = if level > 0 { self.plan(tile, level, cells) } else { None };
        let mut kept = self.foreseen(level, cells, plan.is_none());
        if kept >> bit & 1 == 0 || kept == SMOOTH && self.readers.is_none() {
            kept |= guess();
        }
        kept |= if tile.is_near.get() == Some(&true) { SMOOTH } else { 0 };
        let (kept, mut pair) = (kept & !tile.slot(cells).mask(), Pair::default());
        let place = place_of(level, plan.is_none());
        let errors = self.make((level, cells), plan, kept, &mut pair);
        row.keep(tile.slot(cells), kept, (&pair.quads, &pair.seals), errors, place);
    }

    /// The quads of a pair that are worth keeping before they are asked for.
    fn foreseen(self, level: usize, cells: [usize; 2], is_near: bool) -> Mask {
        let matrix = self.matrix;
        let is_read =
            level < matrix.levels().len() && !matrix.is_mixed(level, cells.map(|cell| cell / SIBLINGS));
        match self.readers {
            _ if is_near && level >= FIRST_SHARED => ALL,
            Some(readers) if is_read => readers.mask(level, cells),
            // Without expansions the next level asks for every pair of the first, and for each only once.
            None if level > 0 && matrix.has_expansions() && is_near => ALL,
            None if level > 0 && matrix.has_expansions() && is_read => SMOOTH,
            _ => 0,
        }
    }

    fn plan(self, tile: &Tile, level: usize, cells: [usize; 2]) -> Option<Plan> {
        self.matrix.plan(level, cells, self.are_near(tile, level, cells.map(|cell| cell / SIBLINGS)))
    }

    /// Whether a tile's blocks are near, as cells of the next level.
    pub(super) fn are_near(self, tile: &Tile, level: usize, blocks: [usize; 2]) -> bool {
        *tile
            .is_near
            .get_or_init(|| level < self.matrix.levels().len() && self.matrix.is_near(level + 1, blocks))
    }

    /// Writes at least the quads of a mask. Their bits and the errors do not depend on the mask.
    fn make(
        self,
        (level, cells): (usize, [usize; 2]),
        plan: Option<Plan>,
        mask: Mask,
        pair: &mut Pair,
    ) -> Errors {
        if let Some(plan) = plan {
            return self.expand((level, cells), &plan, mask, pair);
        }
        let Aligned(squares) = &mut Aligned([BLANK]);
        let [given] = match level {
            0 => self.generate(cells, squares),
            _ => [self.assemble(level - 1, cells, &mut squares[0])],
        };
        let rotations = cells.map(|cell| self.rotation(level, cell));
        self.rotate(rotations, (level, cells), (&squares[0], given), mask, pair);
        // The coarse variables are not rotated.
        let is_rotated = level < self.matrix.levels().len();
        if is_rotated { given.errors.rotated(given.size, cells[0] == cells[1]) } else { given.errors }
    }

    /// The seals come from a second expansion.
    fn expand(self, (level, cells): (usize, [usize; 2]), plan: &Plan, mask: Mask, pair: &mut Pair) -> Errors {
        let (far, count) =
            (self.matrix.far.as_ref().expect("it has a plan"), if mask == SMOOTH { 1 } else { PANEL });
        let mut expansions = 0.0;
        if self.matrix.is_audited() {
            expansions = far.expand(level, cells, plan, &mut pair.quads[..count]);
            for (nth, (seal, quad)) in pair.seals.iter_mut().zip(&pair.quads[..count]).enumerate() {
                *seal = tile::fingerprint(quad.as_flattened()) + mark(cells, nth);
            }
        }
        let again = far.expand(level, cells, plan, &mut pair.quads[..count]);
        self.matrix.witness(again == expansions);
        self.matrix.note_use(level, cells);
        Errors { expansions, rounding: 0.0 }
    }

    /// The smooth part of the covariance of two near blocks, which is that of two cells of the next level.
    fn assemble(self, level: usize, blocks @ [a, b]: [usize; 2], square: &mut Square) -> Given {
        let (mut fingerprint, mut pair, mut all) = (Wrapping(0), Pair::default(), [Errors::default(); PANEL]);
        let mut put = |(at, cells): ([usize; 2], [usize; 2]), quad: &Quad, seal: Fingerprint| {
            place(square, at, quad);
            fingerprint += seal - mark(cells, 0);
        };
        let of_block = |all: [Errors; PANEL]| {
            Errors::of_block(children(blocks).map(|(at @ [r, c], _)| (at, all[r * SIBLINGS + c])), a == b)
        };
        let errors = if self.matrix.is_mixed(level, blocks) {
            let errors = self.hand_up_mixed(level, blocks, &mut pair);
            for child @ ([r, c], _) in children(blocks) {
                put(child, &pair.quads[c * SIBLINGS + r], pair.seals[c * SIBLINGS + r]);
            }
            errors
        } else if level == 0 {
            let Aligned(entries) = &mut Aligned([BLANK; SIBLINGS]);
            let mut given = [Given::default(); SIBLINGS];
            for child @ ([r, c], cells) in children(blocks) {
                if c == 0 {
                    given = self.generate(cells, &mut entries[..if a == b { r + 1 } else { SIBLINGS }]);
                }
                let rotations = cells.map(|cell| self.rotation(0, cell));
                self.rotate(rotations, (0, cells), (&entries[c], given[c]), SMOOTH, &mut pair);
                all[r * SIBLINGS + c] = given[c].errors.rotated(given[c].size, cells[0] == cells[1]);
                put(child, &pair.quads[0], pair.seals[0]);
            }
            of_block(all)
        } else {
            let row = self.matrix.store.row(level, a);
            let tile = row.tile(b, false);
            _ = tile.is_near.set(true);
            for child @ ([r, c], cells) in children(blocks) {
                all[r * SIBLINGS + c] = self.fetch((&row, tile), (level, cells), SMOOTH, &mut pair);
                put(child, &pair.quads[0], pair.seals[0]);
            }
            drop(row);
            self.matrix.store.trim();
            of_block(all)
        };
        if a == b {
            fingerprint += mirror(square);
        }
        Given { fingerprint, errors, size: self.size(square) }
    }

    /// The entries between cell `a` of the finest level and at most `N` cells from `first` on. Their witness is a second
    /// generation, since an entry has the same bits each time.
    pub(super) fn generate<const N: usize>(
        self,
        [a, first]: [usize; 2],
        squares: &mut [Square],
    ) -> [Given; N] {
        let (Matrix { basis, entries, precise, accuracy, .. }, mut given) =
            (self.matrix, [Given::default(); N]);
        if self.matrix.is_audited() {
            entries.generate(a, first, squares);
            for (b, given, square) in itertools::izip!(first.., &mut given, &mut *squares) {
                let fingerprint = tile::fingerprint(square.as_flattened());
                if basis.scales.is_some() {
                    let [rows, columns] = [a, b].map(|cell| {
                        &basis.scales_of(cell / SIBLINGS).as_chunks::<PANEL>().0[cell % SIBLINGS]
                    });
                    for (entries, column) in square.iter_mut().zip(columns) {
                        entries.iter_mut().zip(rows).for_each(|(entry, row)| *entry *= row * column);
                    }
                }
                let size = norm(square.as_flattened());
                *given = Given {
                    fingerprint,
                    errors: Errors::of_entries(size, basis.mass(0, [a, b]), *accuracy),
                    size,
                };
            }
        }
        entries.generate(a, first, squares);
        precise.iter().for_each(|precise| entries.sharpen(precise, a, first, squares));
        faults::expose(Place::Generated, squares.as_flattened_mut().as_flattened_mut());
        given
    }

    fn size(self, square: &Square) -> f64 {
        if self.matrix.is_audited() { norm(square.as_flattened()) } else { 0.0 }
    }

    /// That of a cell. The coarse variables have none.
    pub(super) fn rotation(&self, level: usize, cell: usize) -> &Square {
        match level < self.matrix.levels().len() {
            true => &self.matrix.basis.rotations(level, cell / SIBLINGS).cells[cell % SIBLINGS],
            false => &UNROTATED.0[0],
        }
    }

    /// Writes and seals at least the quads of a mask. The witness reviews them, and the square that they came from.
    #[inline]
    pub(super) fn rotate(
        self,
        [rows, columns]: [&Square; 2],
        (level, cells): (usize, [usize; 2]),
        (square, given): (&Square, Given),
        mask: Mask,
        Pair { quads, seals }: &mut Pair,
    ) {
        let matrix = self.matrix;
        let mut settle = |gap: f64, fingerprint: Fingerprint, own: &[Fingerprint]| {
            matrix.witness(
                gap <= ROTATION_SLACK * matrix.basis.mass(level, cells) && fingerprint == given.fingerprint,
            );
            seals
                .iter_mut()
                .zip(own)
                .enumerate()
                .for_each(|(nth, (seal, own))| *seal = own + mark(cells, nth));
        };
        if mask == SMOOTH {
            let smooth: &mut [Quad; 1] = quads.first_chunk_mut().expect("a pair has a quad");
            match matrix.rotates_exactly {
                true => tile::rotate_exactly(smooth, square, rows, columns),
                false => *smooth = [tile::project(square, rows, columns)],
            }
            faults::expose(Place::Projected, smooth[0].as_flattened_mut());
            if matrix.is_audited() {
                let review = tile::review(smooth, square, rows, columns);
                settle(review.gap, review.square, &review.quads);
            }
        } else {
            match matrix.rotates_exactly {
                true => tile::rotate_exactly(quads, square, rows, columns),
                false => tile::rotate(quads, square, rows, columns),
            }
            faults::expose(Place::Rotated, quads.as_flattened_mut().as_flattened_mut());
            if matrix.is_audited() {
                let review = tile::review(quads, square, rows, columns);
                settle(review.gap, review.square, &review.quads);
            }
        }
        matrix.note_use(level, cells);
    }
}

/// Where a test sees a pair that is being kept.
pub(super) fn place_of(level: usize, is_near: bool) -> Place {
    if level > 0 && is_near { Place::Remembered } else { Place::Kept }
}

fn place(square: &mut Square, [r, c]: [usize; 2], quad: &Quad) {
    square[c * QUAD..].iter_mut().zip(quad).for_each(|(column, part)| column.as_chunks_mut().0[r] = *part);
}

/// Copies the lower half of a square to the upper, and returns what that adds to its fingerprint.
fn mirror(square: &mut Square) -> Fingerprint {
    let mut change = Wrapping(0);
    for (c, r) in (0..PANEL).flat_map(|c| (0..c).map(move |r| (c, r))) {
        change += tile::fingerprint(&[square[r][c]]) - tile::fingerprint(&[square[c][r]]);
        square[c][r] = square[r][c];
    }
    change
}
