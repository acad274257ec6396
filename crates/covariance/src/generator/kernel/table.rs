//! The usual octaves side by side, so that a squared distance's bits are the address of its piece.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};

use tile::checksum_of;

use crate::octave::{OCTAVE_SHIFT, Octave, PIECE_SHIFT, PIECES, Piece};

/// Distances from a millionth of the range to four thousand ranges.
const SLOTS: usize = 64;
const SLOTS_BELOW_RANGE: usize = 40;

/// The upper half of a squared distance, shifted by this and masked, is the offset of its piece in bytes.
pub(super) const OFFSET_SHIFT: u32 = PIECE_SHIFT - 32 - size_of::<Piece>().ilog2();
pub(super) const OFFSET_MASK: u32 = ((SLOTS * PIECES - 1) * size_of::<Piece>()) as u32;

/// An octave is copied in when it is first wanted, to the slot of its exponent modulo [`SLOTS`].
pub(in crate::generator) struct Table {
    slots: Box<[MaybeUninit<UnsafeCell<Octave>>]>,
    copied: [Once; SLOTS],
    /// Bit `k` says that the octave `first + k` is in its slot.
    ready: AtomicU64,
    first: usize,
    /// From this octave on, every correlation is zero.
    vanishing: usize,
}

// SAFETY: a slot is written once, under its `Once`, and read only after its bit in `ready` is seen.
unsafe impl Sync for Table {}

/// Where the entries of a block are to come from.
pub(super) enum Source {
    /// Offsets from this address, which is good for as long as the table.
    Pieces(*const u8),
    /// Every correlation is zero.
    FarAway,
    /// Some sites coincide, or are very close or very far apart, or an octave has no table.
    Elsewhere,
}

impl Table {
    /// For a function that is zero where `(distance / range)^2` is `reach` or more.
    pub fn new(range: f64, reach: f64) -> Self {
        Self {
            slots: Box::new_uninit_slice(SLOTS),
            copied: [const { Once::new() }; SLOTS],
            ready: AtomicU64::new(0),
            first: octave_of(range * range).saturating_sub(SLOTS_BELOW_RANGE),
            // One to round up, and one to be clear of rounding errors.
            vanishing: octave_of(range * range * reach) + 2,
        }
    }

    /// Prepares for squared distances whose upper halves lie from `least` to `most`.
    #[inline(always)]
    pub(super) fn source<'a>(
        &self,
        least: u32,
        most: u32,
        octave: impl Fn(usize) -> Option<&'a Octave>,
    ) -> Source {
        let [least, most] = [least, most].map(|half| (half >> (OCTAVE_SHIFT - 32)) as usize);
        if least >= self.vanishing {
            return Source::FarAway;
        } else if least < self.first || most >= self.first + SLOTS {
            return Source::Elsewhere;
        }
        let wanted = u64::MAX >> (SLOTS - 1 - (most - least)) << (least - self.first);
        if wanted & !self.ready.load(Ordering::Acquire) != 0 {
            for exponent in least..=most {
                let Some(octave) = octave(exponent) else { return Source::Elsewhere };
                self.copy(exponent, octave);
            }
        }
        Source::Pieces(self.slots.as_ptr().cast())
    }

    /// Whether each slot that is in use still has the bits of the `octave` that it was copied from.
    pub fn agrees_with<'a>(&self, octave: impl Fn(usize) -> Option<&'a Octave>) -> bool {
        let ready = self.ready.load(Ordering::Acquire);
        (0..SLOTS).filter(|nth| ready >> nth & 1 == 1).map(|nth| self.first + nth).all(|exponent| {
            // SAFETY: its bit is set, so the slot has been written, and is not written again.
            let copy = unsafe { &*UnsafeCell::raw_get(self.slots[exponent % SLOTS].as_ptr()) };
            octave(exponent).is_some_and(|octave| checksum_of(octave) == checksum_of(copy))
        })
    }

    #[cold]
    fn copy(&self, exponent: usize, octave: &Octave) {
        let slot = UnsafeCell::raw_get(self.slots[exponent % SLOTS].as_ptr());
        // SAFETY: no one reads the slot before its bit is set, and no one else writes it.
        self.copied[exponent % SLOTS].call_once(|| unsafe { slot.write(octave.clone()) });
        self.ready.fetch_or(1 << (exponent - self.first), Ordering::Release);
    }
}

fn octave_of(square: f64) -> usize {
    (square.to_bits() >> OCTAVE_SHIFT) as usize
}
