//! The covariances between two blocks of which either is [mixed](geometry::Hierarchy).
//!
//! A mixed variable has weight in all of its block, so it takes all sixteen pairs of cells, and its errors are those of
//! the two blocks. But most pairs of blocks are wanted only for their smooth variables. Those are two cells of the next
//! level, and are taken from there if they are far apart.

use std::array::from_fn;
use std::num::Wrapping;

use geometry::SIBLINGS;
use graph::faults::{self, Place};
use tile::{Aligned, BLANK, BLOCK_QUADS, BlockBasis, Fingerprint, MIXED_QUADS, PANEL, QUAD, Quad, Square};

use super::Errors;
use super::errors::norm;
use super::maker::{Given, Maker, UNROTATED, children, place_of};
use super::pair::{ALL, Mask, Pair, SMOOTH, mark};
use super::store::{Row, Tile};

/// A mixing is wrong if it misses its sums by more than this many times the [mass](crate::basis::Basis::mass) of its blocks. In
/// practice rounding does under a quarter of that.
const MIXING_SLACK: f64 = 128.0 * f64::EPSILON;

/// The quads of a pair that a mixing takes. The smooth variables are made of those alone.
const MIXED: Mask = 0x0033;

/// For each pair of cells of two blocks, column after column.
type Masks = [Mask; PANEL];

impl Maker<'_> {
    /// As [`Self::learn`], for all the cells of two blocks at once.
    pub(super) fn learn_mixed(
        self,
        (row, tile): (&Row, &Tile),
        (level, cells): (usize, [usize; 2]),
        bit: usize,
        guess: impl FnOnce() -> Mask,
    ) {
        let blocks = cells.map(|cell| cell / SIBLINGS);
        let mut masks = self.foreseen_mixed(level, blocks);
        if masks[cells[1] % SIBLINGS * SIBLINGS + cells[0] % SIBLINGS] >> bit & 1 == 0 {
            let guess = guess();
            masks = masks.map(|mask| mask | guess);
        }
        if level == 0 || self.above(tile, level, blocks).is_some() {
            // The next level will want all the smooth quads.
            let masks = masks.map(|mask| mask | if level > 0 { SMOOTH } else { 0 });
            self.mix_and_keep((row, tile), (level, blocks), masks, None);
            return;
        }
        let kept = children(blocks).map(|(_, cells)| tile.slot(cells).get(0).map(|kept| *kept.errors));
        let of_smooth = kept.reduce(Option::and).flatten().unwrap_or_else(|| {
            let mut smooth = Pair::default();
            let errors = self.undo(level + 1, blocks, &mut smooth);
            keep(
                (row, tile),
                blocks,
                [SMOOTH; PANEL],
                (&mut smooth.quads, &smooth.seals),
                [errors; 2],
                Place::Kept,
            );
            errors
        });
        if bit > 0 {
            let masks = masks.map(|mask| mask & !SMOOTH);
            self.mix_and_keep((row, tile), (level, blocks), masks, Some(of_smooth));
        }
    }

    /// Writes the sixteen smooth quads between two near blocks.
    pub(super) fn hand_up_mixed(self, level: usize, blocks: [usize; 2], smooth: &mut Pair) -> Errors {
        // The finest level is regressed long after, so nothing is kept for it.
        if level == 0 {
            return self.mix(level, blocks, (&mut smooth.quads, &mut smooth.seals), ALL)[0];
        }
        let row = self.matrix.store.row(level, blocks[0]);
        let (tile, mut errors) = (row.tile(blocks[1], true), Errors::default());
        if children(blocks).any(|(_, cells)| tile.slot(cells).get(0).is_none()) {
            let masks = self.foreseen_mixed(level, blocks).map(|mask| mask | SMOOTH);
            self.mix_and_keep((&row, tile), (level, blocks), masks, None);
        }
        for ([r, c], cells) in children(blocks) {
            let (kept, nth) = (tile.slot(cells).get(0).expect("it was just made"), c * SIBLINGS + r);
            (smooth.quads[nth], smooth.seals[nth], errors) = (*kept.quad, *kept.seal, *kept.errors);
        }
        drop(row);
        self.matrix.store.trim();
        errors
    }

    /// What will be read between two blocks, as far as that is known.
    fn foreseen_mixed(self, level: usize, [a, b]: [usize; 2]) -> Masks {
        let cells = |nth: usize| [a * SIBLINGS + nth % SIBLINGS, b * SIBLINGS + nth / SIBLINGS];
        from_fn(|nth| self.readers.map_or(0, |readers| readers.mask(level, cells(nth))))
    }

    /// If the smooth quads came from the next level, the errors of the details include theirs.
    fn mix_and_keep(
        self,
        to: (&Row, &Tile),
        (level, blocks): (usize, [usize; 2]),
        masks: Masks,
        of_smooth: Option<Errors>,
    ) {
        if masks.iter().all(|&mask| mask <= SMOOTH) {
            let Pair { quads, seals } = &mut Pair::default();
            let errors = self.mix(level, blocks, (quads, seals), ALL);
            keep(to, blocks, masks, (quads, seals), errors, place_of(level, of_smooth.is_none()));
        } else {
            let (Aligned(quads), seals) =
                (&mut Aligned([Quad::default(); BLOCK_QUADS]), &mut [Wrapping(0); BLOCK_QUADS]);
            let has_column = |column: usize| {
                masks.as_chunks::<SIBLINGS>().0[column / QUAD]
                    .iter()
                    .any(|mask| mask >> (column % QUAD * QUAD) & 0xf != 0)
            };
            let columns = (0..PANEL).map(|column| Mask::from(has_column(column)) << column).sum();
            let errors = self.mix(level, blocks, (quads, seals), columns);
            let errors = of_smooth.map_or(errors, |of_smooth| [of_smooth, errors[1].beside(of_smooth)]);
            keep(to, blocks, masks, (quads, seals), errors, place_of(level, of_smooth.is_none()));
        }
    }

    /// Writes the quads of a far pair as they were before its rotation, which are the smooth ones of the blocks below.
    fn undo(self, level: usize, cells: [usize; 2], smooth: &mut Pair) -> Errors {
        let Aligned(square) = &mut Aligned(BLANK);
        let given = self.square((level, cells), ALL, square);
        let Aligned([rows, columns]) = &Aligned(cells.map(|cell| transposed(self.rotation(level, cell))));
        self.rotate_given([rows, columns], (level, cells), (square, given), ALL, smooth);
        for ([r, c], child) in children(cells) {
            smooth.seals[c * SIBLINGS + r] += mark(child, 0) - mark(cells, c * SIBLINGS + r);
        }
        given.errors.undone(norm(square.as_flattened()))
    }

    /// Writes and seals some `columns` of the quads between blocks `a >= b`, as [`tile::rotate_blocks`] orders them. Returns the errors of the smooth ones
    /// alone, and of all that it wrote.
    #[inline(never)]
    fn mix<const N: usize>(
        self,
        level: usize,
        blocks @ [a, b]: [usize; 2],
        (quads, seals): (&mut [Quad; N], &mut [Fingerprint; N]),
        columns: Mask,
    ) -> [Errors; 2] {
        let (matrix, Aligned(squares)) = (self.matrix, &mut Aligned([[BLANK; SIBLINGS]; SIBLINGS]));
        let mut given = [[Given::default(); SIBLINGS]; SIBLINGS];
        let witnessed = if level == 0 { matrix.witnessed(blocks) } else { None };
        for ([r, c], cells) in children(blocks) {
            if level > 0 {
                given[r][c] =
                    self.square((level, cells), if N == PANEL { MIXED } else { ALL }, &mut squares[r][c]);
            } else if c == 0 {
                let squares = &mut squares[r][..if a == b { r + 1 } else { SIBLINGS }];
                if matrix.is_audited() && witnessed.is_none() {
                    self.generate(cells, squares);
                    for (b, given, square) in itertools::izip!(cells[1].., &mut given[r], &*squares) {
                        let (errors, size) = self.of_entries([cells[0], b], square);
                        *given =
                            Given { fingerprint: tile::fingerprint(square.as_flattened()), errors, size };
                    }
                }
                self.generate(cells, squares);
            }
        }
        for ([r, c], _) in children(blocks).filter(|&([r, c], _)| a == b && r > c) {
            (squares[c][r], given[c][r]) = (transposed(&squares[r][c]), given[r][c]);
        }
        let all @ Given { fingerprint, errors, size } = witnessed.unwrap_or_else(|| Given {
            fingerprint: given.as_flattened().iter().map(|given| given.fingerprint).sum(),
            errors: Errors::of_block(
                children(blocks).map(|(at @ [r, c], _)| (at, given[r][c].errors)),
                a == b,
            ),
            size: given.as_flattened().iter().map(|given| given.size * given.size).sum::<f64>().sqrt(),
        });
        if level == 0 && N == PANEL && witnessed.is_none() {
            matrix.note_witnessed(blocks, all);
        }
        let bases = blocks.map(|block| match matrix.basis.rotations(level, block).basis() {
            basis if level == 0 => basis,
            basis => BlockBasis { rotations: &UNROTATED.0, ..basis },
        });
        match matrix.rotates_exactly {
            true => tile::rotate_blocks_exactly(quads, squares, bases),
            false => tile::rotate_blocks((quads, columns), squares, bases),
        }
        let place = if N == BLOCK_QUADS { Place::Rotated } else { Place::Projected };
        faults::expose(place, quads.as_flattened_mut().as_flattened_mut());
        if !matrix.is_audited() {
            return [errors; 2];
        }
        let (review, each) = (tile::review_blocks((quads, columns), squares, bases), N / PANEL);
        matrix.note_use(level, blocks.map(|block| block * SIBLINGS));
        matrix.witness(
            review.gap <= MIXING_SLACK * matrix.basis.mass(level + 1, blocks) && review.square == fingerprint,
        );
        for ([r, c], cells) in children(blocks) {
            let first = (c * SIBLINGS + r) * each;
            (0..each).for_each(|quad| seals[first + quad] = review.quads[first + quad] + mark(cells, quad));
        }
        let squares_of_mixed = |square: &Square| {
            let columns = square[..MIXED_QUADS * QUAD].iter().map(|column| &column[..MIXED_QUADS * QUAD]);
            columns.map(|column| tile::dot(column, column)).sum::<f64>()
        };
        let of_mixed = if level > 0 {
            squares.as_flattened().iter().map(squares_of_mixed).sum::<f64>().sqrt()
        } else {
            size
        };
        [of_mixed, size].map(|size| errors.mixed(size, a == b))
    }
}

/// Keeps some of the quads between two blocks, which are given with their seals: the smooth ones, or all.
fn keep(
    (row, tile): (&Row, &Tile),
    blocks: [usize; 2],
    masks: Masks,
    (quads, seals): (&mut [Quad], &[Fingerprint]),
    errors: [Errors; 2],
    place: Place,
) {
    for ([r, c], cells) in children(blocks) {
        let (nth, each) = (c * SIBLINGS + r, quads.len() / PANEL);
        row.keep(
            tile.slot(cells),
            masks[nth],
            (&mut quads[nth * each..], &seals[nth * each..]),
            errors,
            place,
        );
    }
}

pub(crate) fn transposed(square: &Square) -> Square {
    from_fn(|c| from_fn(|r| square[r][c]))
}
