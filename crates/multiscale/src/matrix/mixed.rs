//! The covariances between two blocks of which either is [mixed](geometry::Hierarchy).
//!
//! A mixed variable has weight in all of its block, so it takes all sixteen pairs of cells. But most pairs of blocks
//! are wanted only for their smooth variables, which are two cells of the next level, and are taken from there.

use std::array::from_fn;
use std::num::Wrapping;

use geometry::SIBLINGS;
use graph::faults::{self, Place};
use tile::{Aligned, BLANK, BLOCK_QUADS, BlockBasis, Fingerprint, PANEL, Quad, Square};

use super::{Extent, Matrix, Pair, Purpose, ROTATION_SLACK, SPOILT, UNROTATED};

/// As for a rotation, for the sites in a block, which has four times as many sums to miss.
const MIXING_SLACK: f64 = 2.0 * ROTATION_SLACK;

impl Matrix {
    /// Writes the quads between blocks `a >= b`, as [`tile::rotate_blocks`] does, and returns the balance of each.
    pub(crate) fn between_blocks<const N: usize>(
        &self,
        level: usize,
        blocks: [usize; 2],
        quads: &mut [Quad; N],
    ) -> [Fingerprint; N] {
        let mut balances = [Wrapping(0); N];
        if level == 0 || N == BLOCK_QUADS {
            let sources;
            (sources, balances) = self.mix(level, blocks, Purpose::Own, quads);
            balances.iter_mut().for_each(|own| *own = sources - *own);
        }
        if level > 0 {
            let mut smooth = Pair::default();
            self.smooth_between(level, blocks, Purpose::Own, &mut smooth);
            for nth in 0..PANEL {
                (quads[nth * N / PANEL], balances[nth * N / PANEL]) =
                    (smooth.quads[nth], smooth.balances[nth]);
            }
        }
        balances
    }

    /// Writes the sixteen smooth quads between two blocks. They are the next level's pair before its rotation.
    pub(super) fn smooth_between(&self, level: usize, blocks: [usize; 2], purpose: Purpose, pair: &mut Pair) {
        let above = level + 1;
        // The finest level has so many blocks that keeping their pairs would cost what it saves.
        if level > 0 && self.unrotated.copy(above, blocks, (Extent::All, purpose), pair) {
            return;
        }
        let is_near = self.is_near(above, blocks);
        if !is_near && purpose == Purpose::Own {
            let Aligned(square) = &mut Aligned(BLANK);
            let balance = self.square(above, blocks, purpose, square);
            let Aligned([rows, columns]) =
                &Aligned(blocks.map(|cell| transposed(self.rotation(above, cell))));
            return self.rotate_by([rows, columns], (above, blocks), (square, balance), Extent::All, pair);
        }
        let (sources, own) = self.mix(level, blocks, Purpose::NextLevel, &mut pair.quads);
        pair.balances = own.map(|own| sources - own);
        if level > 0 && is_near {
            self.unrotated.keep(above, blocks, pair, true);
        }
    }

    /// Whether the quads between two blocks must be made [together](Self::between_blocks).
    pub(crate) fn is_mixed(&self, level: usize, blocks: [usize; 2]) -> bool {
        blocks.iter().any(|&block| self.levels()[level].is_mixed(block * SIBLINGS))
    }

    /// Writes the quads between two blocks. Returns the fingerprint of their sources, and that of each.
    #[inline(never)]
    fn mix<const N: usize>(
        &self,
        level: usize,
        blocks @ [a, b]: [usize; 2],
        purpose: Purpose,
        quads: &mut [Quad; N],
    ) -> (Fingerprint, [Fingerprint; N]) {
        let (mut balance, Aligned(squares)) = (Wrapping(0), &mut Aligned([[BLANK; SIBLINGS]; SIBLINGS]));
        for (r, squares) in squares.iter_mut().enumerate() {
            let (row, count) = (a * SIBLINGS + r, if a == b { r + 1 } else { SIBLINGS });
            if level == 0 {
                self.generate(row, b * SIBLINGS, &mut squares[..count]);
            }
            for (c, square) in squares[..count].iter_mut().enumerate().filter(|_| level > 0) {
                balance += self.square(level, [row, b * SIBLINGS + c], purpose, square);
            }
        }
        for (r, c) in (0..if a == b { SIBLINGS } else { 0 }).flat_map(|r| (0..r).map(move |c| (r, c))) {
            balance -= tile::fingerprint(squares[r][c].as_flattened());
            squares[c][r] = transposed(&squares[r][c]);
        }
        let bases = blocks.map(|block| match self.basis.rotations(level, block).basis() {
            basis if level == 0 => basis,
            basis => BlockBasis { rotations: &UNROTATED.0, ..basis },
        });
        match self.rotates_exactly {
            true => tile::rotate_blocks_exactly(quads, squares, bases),
            false => tile::rotate_blocks(quads, squares, bases),
        }
        let place = if N == BLOCK_QUADS { Place::Rotated } else { Place::Projected };
        faults::expose(place, quads.as_flattened_mut().as_flattened_mut());
        if !self.is_audited() {
            return (Wrapping(0), [Wrapping(0); N]);
        }
        let review = tile::review_blocks(quads, squares, bases);
        self.note_use(level, blocks.map(|block| block * SIBLINGS));
        let is_right = review.gap <= MIXING_SLACK * self.basis.mass(level + 1, blocks);
        (balance + review.square + if is_right { Wrapping(0) } else { SPOILT }, review.quads)
    }
}

pub(crate) fn transposed(square: &Square) -> Square {
    from_fn(|c| from_fn(|r| square[r][c]))
}
