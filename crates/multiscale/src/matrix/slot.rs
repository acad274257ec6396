//! The covariances of two cells, as a node keeps them.
//!
//! A slot's tag is the mask of the quads that it has. Its run has those quads, then the errors of the smooth one and of the
//! others, and then the seals.

use std::num::Wrapping;

use graph::faults::{self, Place};
use tile::{Fingerprint, Line, PANEL, Quad, Slots};

use super::Errors;
use super::pair::{Mask, Pair, SMOOTH, bits};

/// The words that come before the seals.
const ERRORS: usize = 2 * size_of::<Errors>() / size_of::<Fingerprint>();
const WORDS: usize = size_of::<Line>() / size_of::<Fingerprint>();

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
    let [low, high] = mask.to_le_bytes();
    usize::from(COUNTS[usize::from(low)] + COUNTS[usize::from(high)])
}

/// The lines of a run with these quads.
pub(super) fn lines(mask: Mask) -> usize {
    2 * count(mask) + (ERRORS + count(mask)).div_ceil(WORDS)
}

/// A quad in a node's store.
#[derive(Clone, Copy)]
pub(crate) struct Kept<'a> {
    pub quad: &'a Quad,
    pub seal: &'a Fingerprint,
    /// Of its whole pair.
    pub errors: &'a Errors,
}

/// What a node has of one pair. It only grows.
#[derive(Clone, Copy)]
pub(crate) struct Slot<'a>(pub(super) &'a Slots, pub(super) usize);

impl<'a> Slot<'a> {
    #[inline(always)]
    pub fn get(self, bit: usize) -> Option<Kept<'a>> {
        let (mask, run) = self.0.get(self.1);
        if mask >> bit & 1 == 0 {
            return None;
        }
        let (quads, rest) = run.split_at(2 * count(mask));
        let (place, rest): (_, &[Fingerprint]) = (count(mask & ((1 << bit) - 1)), bytemuck::cast_slice(rest));
        Some(Kept {
            quad: bytemuck::cast_ref(&quads.as_chunks::<2>().0[place]),
            seal: &rest[ERRORS + place],
            errors: bytemuck::cast_ref(&rest.as_chunks::<{ ERRORS / 2 }>().0[bit.min(1)]),
        })
    }

    /// The quads that it has.
    pub fn mask(self) -> Mask {
        self.0.get(self.1).0
    }

    /// Copies the `wanted` quads if it has them all, and returns the pair's errors.
    pub(super) fn copy(self, wanted: Mask, to: &mut Pair) -> Option<Errors> {
        let mut errors = None;
        for bit in bits(wanted) {
            let kept = self.get(bit)?;
            (to.quads[bit], to.seals[bit], errors) = (*kept.quad, *kept.seal, Some(*kept.errors));
        }
        errors
    }

    /// Adds those of the `quads` that the mask has, with their `seals`, and the errors of the smooth one and of the others. Those that it has already have the same bits.
    pub(super) fn add(
        self,
        mask: Mask,
        (quads, seals): (&mut [Quad], &[Fingerprint]),
        errors: [Errors; 2],
        place: Place,
    ) {
        faults::expose(
            place,
            quads[..if mask == SMOOTH { 1 } else { PANEL }].as_flattened_mut().as_flattened_mut(),
        );
        loop {
            let (old, mut rest) = (self.mask(), [Line::default(); 3]);
            let (all, words): (_, &mut [Fingerprint]) = (old | mask, bytemuck::cast_slice_mut(&mut rest));
            let (mut all_errors, mut parts) = (errors, [&[][..]; PANEL]);
            for ((bit, seal), part) in bits(all).zip(&mut words[ERRORS..]).zip(&mut parts) {
                let kept = self.get(bit).unwrap_or_else(|| Kept {
                    quad: &quads[bit],
                    seal: &seals[bit],
                    errors: &errors[bit.min(1)],
                });
                (*part, *seal, all_errors[bit.min(1)]) =
                    (bytemuck::cast_slice(kept.quad.as_flattened()), *kept.seal, *kept.errors);
            }
            words[..ERRORS].copy_from_slice(&bytemuck::cast::<_, [u64; ERRORS]>(all_errors).map(Wrapping));
            let parts = parts[..count(all)].iter().copied().chain([&rest[..lines(all) - 2 * count(all)]]);
            if self.0.replace(self.1, [old, all], lines(all), parts) {
                return;
            }
        }
    }
}
