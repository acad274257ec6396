//! Making a pair of cells, each step with its witness, and choosing what to keep of it.

use std::array::from_fn;
use std::num::Wrapping;

use farfield::{Checksum, Plan};
use geometry::SIBLINGS;
use graph::faults::{self, Place};
use tile::{Aligned, BLANK, Fingerprint, PANEL, QUAD, Quad, Square};

use super::errors::norm;
use super::far::Far;
use super::pair::{ALL, Mask, Pair, SMOOTH, bits, mark};
use super::store::{Row, Tile};
use super::{Errors, Matrix, Readers};
use crate::shape::FIRST_SHARED;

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
        self.square((self.matrix.levels().len(), cells), ALL, square)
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

    /// Writes some quads of a pair above the finest level into a blank square.
    pub(super) fn square(
        self,
        (level, cells): (usize, [usize; 2]),
        mask: Mask,
        square: &mut Square,
    ) -> Given {
        let (row, mut pair) = (self.matrix.store.row(level, cells[0] / SIBLINGS), Pair::default());
        let errors =
            self.fetch((&row, row.tile(cells[1] / SIBLINGS, false)), (level, cells), mask, &mut pair);
        let mut fingerprint = Wrapping(0);
        for bit in bits(mask) {
            place(square, [bit % SIBLINGS, bit / SIBLINGS], &pair.quads[bit]);
            fingerprint += pair.seals[bit] - mark(cells, bit);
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
            row.keep(tile.slot(cells), kept, (&mut pair.quads, &pair.seals), [errors; 2], place);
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
        kept |= if matches!(tile.above.get(), Some(Some(_))) { SMOOTH } else { 0 };
        let (kept, mut pair) = (kept & !tile.slot(cells).mask(), Pair::default());
        let place = place_of(level, plan.is_none());
        let errors = self.make((level, cells), plan, kept, &mut pair);
        row.keep(tile.slot(cells), kept, (&mut pair.quads, &pair.seals), [errors; 2], place);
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
        self.matrix.plan(level, cells, self.above(tile, level, cells.map(|cell| cell / SIBLINGS))).ok()
    }

    /// What a tile's blocks hand down, if they are near as cells of the next level.
    pub(super) fn above(self, tile: &Tile, level: usize, blocks: [usize; 2]) -> Option<f64> {
        let is_coarse = level == self.matrix.levels().len();
        *tile.above.get_or_init(|| if is_coarse { None } else { self.matrix.handed_down(level + 1, blocks) })
    }

    /// Writes at least the quads of a mask. Their bits and the errors do not depend on the mask.
    fn make(
        self,
        (level, cells): (usize, [usize; 2]),
        plan: Option<Plan>,
        mask: Mask,
        pair: &mut Pair,
    ) -> Errors {
        let (matrix, mut errors) = (self.matrix, Errors::default());
        if let Some((far, plan)) = matrix.far.as_ref().zip(plan) {
            return Errors {
                expansions: self.expand((far, &plan), (level, cells), mask, pair),
                rounding: 0.0,
            };
        }
        let Aligned([square]) = &mut Aligned([BLANK]);
        let (rotations, is_diagonal) = (cells.map(|cell| self.rotation(level, cell)), cells[0] == cells[1]);
        if level > 0 {
            let given = self.assemble(level - 1, cells, square);
            self.rotate_given(rotations, (level, cells), (square, given), mask, pair);
            // The coarse variables are not rotated.
            let is_rotated = level < matrix.levels().len();
            return if is_rotated { given.errors.rotated(given.size, is_diagonal) } else { given.errors };
        }
        self.twice(cells, mask, pair, |quads, is_witness| {
            // Only earlier details are predictors, so the later cell's are seldom wanted. It is rotated first.
            let turned = if matrix.rotates_exactly { cells } else { [cells[1], cells[0]] };
            self.generate(turned, std::slice::from_mut(square));
            self.rotate::<true>(quads, mask, square, rotations);
            if is_witness {
                errors = self.of_entries(turned, square).0;
            }
        });
        matrix.note_use(level, cells);
        errors
    }

    /// Writes and seals at least the quads of a mask, and returns their error.
    fn expand(
        self,
        (far, plan): (&Far, &Plan),
        (level, cells): (usize, [usize; 2]),
        mask: Mask,
        pair: &mut Pair,
    ) -> f64 {
        let checksum =
            self.matrix.is_audited().then(|| far.checksum(level, cells, plan, (&mut pair.quads, mask)));
        let Some(Checksum { mut sum, slack, error }) = checksum.flatten() else {
            let mut errors = [0.0; 2];
            self.twice(cells, mask, pair, |quads, is_witness| {
                errors[usize::from(is_witness)] = far.expand(level, cells, plan, (quads, mask))
            });
            self.matrix.witness(errors[0] == errors[1]);
            return errors[0];
        };
        self.matrix.witness(far.expand(level, cells, plan, (&mut pair.quads, tile::hull(mask))) == error);
        // They are sealed first, so that no moment is left in which they could change unseen.
        pair.seal(cells, mask);
        for bit in bits(tile::hull(mask)) {
            sum.as_flattened_mut()
                .iter_mut()
                .zip(pair.quads[bit].as_flattened())
                .for_each(|(sum, entry)| *sum -= entry);
        }
        self.matrix.witness(sum.as_flattened().iter().all(|gap| gap.abs() <= slack));
        error
    }

    /// Has a step write the quads of a mask. If the matrix is audited, it is first done as its own witness, which gives the seals.
    #[inline(always)]
    fn twice(
        self,
        cells: [usize; 2],
        mask: Mask,
        pair: &mut Pair,
        mut step: impl FnMut(&mut [Quad; PANEL], bool),
    ) {
        if self.matrix.is_audited() {
            step(&mut pair.quads, true);
            pair.seal(cells, mask);
        }
        step(std::hint::black_box(&mut pair.quads), false);
    }

    /// The smooth part of the covariance of two near blocks, which is that of two cells of the next level.
    fn assemble(self, level: usize, blocks @ [a, b]: [usize; 2], square: &mut Square) -> Given {
        if a != b && self.matrix.entries.covariance.is_diagonal() {
            *square = BLANK;
            return Given::default();
        }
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
            if self.matrix.is_audited() {
                self.project(blocks, &mut pair, square, Some(&mut all));
                fingerprint = tile::fingerprint(square.as_flattened());
            }
            self.project(blocks, &mut pair, std::hint::black_box(square), None);
            of_block(all)
        } else {
            let row = self.matrix.store.row(level, a);
            let tile = row.tile(b, false);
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

    /// Writes the smooth quads between two blocks of the finest level, and if asked their errors, row after row.
    fn project(
        self,
        blocks @ [a, b]: [usize; 2],
        room: &mut Pair,
        square: &mut Square,
        mut errors: Option<&mut [Errors; PANEL]>,
    ) {
        let Aligned(entries) = &mut Aligned([BLANK; SIBLINGS]);
        let [rows, columns] = blocks.map(|block| &self.matrix.basis.rotations(0, block).cells);
        for ([r, c], cells) in children(blocks) {
            if c == 0 {
                self.generate(cells, &mut entries[..if a == b { r + 1 } else { SIBLINGS }]);
            }
            self.rotate::<false>(&mut room.quads, SMOOTH, &entries[c], [&rows[r], &columns[c]]);
            place(square, [r, c], &room.quads[0]);
            errors
                .iter_mut()
                .for_each(|errors| errors[r * SIBLINGS + c] = self.of_entries(cells, &entries[c]).0);
        }
        self.matrix.note_use(0, blocks.map(|block| block * SIBLINGS));
    }

    /// The entries between cell `a` of the finest level and some cells from `first` on. They have the same bits each time.
    pub(super) fn generate(self, [a, first]: [usize; 2], squares: &mut [Square]) {
        let Matrix { entries, precise, .. } = self.matrix;
        entries.generate(a, first, squares);
        precise.iter().for_each(|precise| entries.sharpen(precise, a, first, squares));
        faults::expose(Place::Generated, squares.as_flattened_mut().as_flattened_mut());
    }

    /// The errors of a square of entries once it is rotated, and its norm with the sites' scales.
    pub(super) fn of_entries(self, cells: [usize; 2], square: &Square) -> (Errors, f64) {
        let Matrix { basis, accuracy, .. } = self.matrix;
        let size = if basis.scales.is_some() {
            let [rows, columns] =
                cells.map(|cell| &basis.scales_of(cell / SIBLINGS).as_chunks::<PANEL>().0[cell % SIBLINGS]);
            let scaled: Square = from_fn(|c| from_fn(|r| rows[r] * square[c][r] * columns[c]));
            norm(scaled.as_flattened())
        } else {
            norm(square.as_flattened())
        };
        (Errors::of_entries(size, basis.mass(0, cells), *accuracy).rotated(size, cells[0] == cells[1]), size)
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

    /// Writes and seals at least the quads of a mask, from a square that must have kept its fingerprint.
    pub(super) fn rotate_given(
        self,
        rotations: [&Square; 2],
        (level, cells): (usize, [usize; 2]),
        (square, given): (&Square, Given),
        mask: Mask,
        pair: &mut Pair,
    ) {
        self.twice(cells, mask, pair, |quads, _| self.rotate::<false>(quads, mask, square, rotations));
        self.matrix.witness(tile::fingerprint(square.as_flattened()) == given.fingerprint);
        self.matrix.note_use(level, cells);
    }

    /// An exact rotation is never given the transpose.
    #[inline]
    fn rotate<const TRANSPOSED: bool>(
        self,
        quads: &mut [Quad; PANEL],
        mask: Mask,
        square: &Square,
        rotations: [&Square; 2],
    ) {
        let (count, place) = if mask == SMOOTH { (1, Place::Projected) } else { (PANEL, Place::Rotated) };
        match self.matrix.rotates_exactly {
            true => tile::rotate_exactly(&mut quads[..count], square, rotations[0], rotations[1]),
            false if TRANSPOSED => tile::rotate_transposed(quads, mask, square, rotations),
            false => tile::rotate(quads, mask, square, rotations),
        }
        faults::expose(place, quads[..count].as_flattened_mut().as_flattened_mut());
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
