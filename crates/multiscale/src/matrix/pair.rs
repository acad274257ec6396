//! The covariances of two cells, as they are made.

use std::num::Wrapping;

use bytemuck::{Pod, Zeroable};
use geometry::SIBLINGS;
pub(crate) use tile::Mask;
use tile::{Fingerprint, PANEL, QUADS_IN_PANEL, Quad};

/// The first quad, between the smooth variables.
pub(crate) const SMOOTH: Mask = 1;
/// The quads of the later cell's smooth variables. Only earlier details are predictors, so most readers want no others.
pub(crate) const FIRST_ROW: Mask = 0x1111;
pub(crate) const ALL: Mask = Mask::MAX;

/// One for each pair of cells of two blocks, by its [`slot`].
pub(crate) type Masks = [Mask; PANEL];

/// The place of two cells among the pairs of their blocks, which go column after column.
#[inline(always)]
pub(crate) fn slot([a, b]: [usize; 2]) -> usize {
    b % SIBLINGS * SIBLINGS + a % SIBLINGS
}

/// The pairs of cells of two blocks in that order, each with its place in them. Within one block they are the lower half.
#[inline]
pub(crate) fn children([a, b]: [usize; 2]) -> impl Iterator<Item = ([usize; 2], [usize; 2])> {
    let places = bits(if a == b { 0x8cef } else { ALL }).map(|slot| [slot % SIBLINGS, slot / SIBLINGS]);
    places.map(move |[r, c]| ([r, c], [a * SIBLINGS + r, b * SIBLINGS + c]))
}

/// The quads that a mask has.
#[inline]
pub(crate) fn bits(mut mask: Mask) -> impl Iterator<Item = usize> {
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

impl Pair {
    /// The sum of the seals of a mask.
    pub fn seal_of(&self, mask: Mask) -> Fingerprint {
        bits(mask).map(|bit| self.seals[bit]).sum()
    }

    /// Takes the seals of a mask from the quads as they are now.
    #[inline]
    pub fn seal(&mut self, cells: [usize; 2], mask: Mask) {
        tile::fingerprints(&mut self.seals, &self.quads, mask);
        bits(mask).for_each(|bit| self.seals[bit] += mark(cells, bit));
    }
}
