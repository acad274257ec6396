//! The covariances of two cells, as they are made and as they are kept.

use std::num::Wrapping;
use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable};
use graph::faults::{self, Place};
use tile::{Fingerprint, PANEL, QUADS_IN_PANEL, Quad};

use super::Errors;

/// A bit for each of a pair's sixteen quads, column after column.
pub(crate) type Mask = u16;
/// The first quad, between the smooth variables.
pub(crate) const SMOOTH: Mask = 1;
pub(crate) const ALL: Mask = Mask::MAX;

/// The quads that a mask has.
#[inline]
pub(super) fn bits(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then_some(mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        bit
    })
}

/// Tells one quad of a level from all others. It is part of the quad's seal, so a wrong quad is as bad as a damaged one.
#[inline(always)]
pub(crate) fn mark([a, b]: [usize; 2], bit: usize) -> Fingerprint {
    factor_of_mark(a, bit % QUADS_IN_PANEL) * factor_of_mark(b, bit / QUADS_IN_PANEL)
}

/// A mark is the product of these for its row and its column, so those of a whole row add up quickly.
#[inline(always)]
pub(crate) fn factor_of_mark(cell: usize, quad: usize) -> Fingerprint {
    let spread = Wrapping((cell * QUADS_IN_PANEL + quad) as u64 + 1) * Wrapping(0x9e37_79b9_7f4a_7c15);
    spread ^ spread >> 29 | Wrapping(1)
}

/// Room for the quads of two cells, of which a [`Mask`] says which are written.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Pair {
    pub quads: [Quad; PANEL],
    /// Each quad's fingerprint as its witness found it, plus its [`mark`].
    pub seals: [Fingerprint; PANEL],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([Fingerprint; 8]);

/// The words that a piece's errors take.
const ERRORS: usize = size_of::<Errors>() / size_of::<Fingerprint>();

/// Some quads of a pair, which were made together.
pub(super) struct Piece {
    /// The quads, and then the errors and the seals, which seldom take more than one line.
    lines: Box<[Line]>,
    mask: Mask,
    later: OnceLock<Box<Self>>,
}

/// How many bits are set in each byte. Few CPUs lack that instruction, but a portable build may not use it.
static COUNTS: [u8; 256] = {
    let (mut counts, mut byte) = ([0; 256], 0);
    while byte < 256 {
        counts[byte] = byte.count_ones() as u8;
        byte += 1;
    }
    counts
};

#[inline(always)]
fn count(mask: Mask) -> usize {
    mask.to_le_bytes().into_iter().map(|byte| usize::from(COUNTS[usize::from(byte)])).sum()
}

impl Piece {
    /// What one with these quads takes.
    pub(super) fn bytes(mask: Mask) -> usize {
        count(mask) * size_of::<Quad>() + (ERRORS + count(mask)).div_ceil(8) * size_of::<Line>()
    }

    /// Copies the `quads` and the `seals` that the mask has.
    pub(super) fn new(
        mask: Mask,
        (quads, seals): (&[Quad], &[Fingerprint]),
        errors: Errors,
        place: Place,
    ) -> Self {
        let (mut lines, mut rest) =
            (Vec::with_capacity(Self::bytes(mask) / size_of::<Line>()), [Wrapping(0); 24]);
        rest[..ERRORS].copy_from_slice(&bytemuck::cast::<_, [Fingerprint; ERRORS]>(errors));
        for (bit, seal) in bits(mask).zip(&mut rest[ERRORS..]) {
            lines.extend_from_slice(&bytemuck::cast::<_, [Line; 2]>(quads[bit]));
            *seal = seals[bit];
        }
        faults::expose(place, bytemuck::cast_slice_mut(&mut lines));
        for line in rest.as_chunks().0.iter().take((ERRORS + count(mask)).div_ceil(8)) {
            lines.push(Line(*line));
        }
        Self { lines: lines.into(), mask, later: OnceLock::new() }
    }

    /// One of the quads that it has.
    #[inline(always)]
    fn get(&self, bit: usize) -> Kept<'_> {
        let (quads, rest) = self.lines.split_at(2 * count(self.mask));
        let (place, rest): (_, &[Fingerprint]) =
            (count(self.mask & ((1 << bit) - 1)), bytemuck::cast_slice(rest));
        Kept {
            quad: bytemuck::cast_ref(&quads.as_chunks::<2>().0[place]),
            seal: &rest[ERRORS + place],
            errors: bytemuck::cast_ref(&rest.as_chunks::<ERRORS>().0[0]),
        }
    }
}

/// A quad in a node's store.
#[derive(Clone, Copy)]
pub(crate) struct Kept<'a> {
    pub quad: &'a Quad,
    pub seal: &'a Fingerprint,
    /// Of its whole pair.
    pub errors: &'a Errors,
}

/// What a node has of one pair. It only grows. Nearly always it is one piece.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Slot(OnceLock<Piece>);

impl Slot {
    #[inline(always)]
    fn pieces(&self) -> impl Iterator<Item = &Piece> {
        std::iter::successors(self.0.get(), |piece| piece.later.get().map(|later| &**later))
    }

    #[inline(always)]
    pub fn get(&self, bit: usize) -> Option<Kept<'_>> {
        let mut piece = self.0.get()?;
        while piece.mask >> bit & 1 == 0 {
            piece = piece.later.get()?;
        }
        Some(piece.get(bit))
    }

    /// The quads that it has.
    pub fn mask(&self) -> Mask {
        self.pieces().fold(0, |mask, piece| mask | piece.mask)
    }

    /// Copies the `wanted` quads if it has them all, and returns the pair's errors.
    pub(super) fn copy(&self, wanted: Mask, to: &mut Pair) -> Option<Errors> {
        let mut errors = None;
        for bit in bits(wanted) {
            let kept = self.get(bit)?;
            (to.quads[bit], to.seals[bit], errors) = (*kept.quad, *kept.seal, Some(*kept.errors));
        }
        errors
    }

    pub(super) fn push(&self, piece: Piece) {
        let Err(piece) = self.0.set(piece) else { return };
        let mut piece = Box::new(piece);
        while let Some(Err(refused)) = self.pieces().last().map(|last| last.later.set(piece)) {
            piece = refused;
        }
    }
}
