//! Quads that many threads add to, and read in place without a lock.
//!
//! Tens of millions are made in an evaluation, and each is looked up several times. So they are laid end to end in chunks,
//! and a lookup reads one word. That has the mask of a slot's quads, and above it the number of their first line in the address
//! space. Before the quads lies their *head*. From its end backwards, it has the two [`Note`]s and then the seals.

use std::mem::MaybeUninit;
use std::num::Wrapping;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{Arc, Mutex, PoisonError};

use super::named::QuadId;
use super::prefetch;
use crate::buffer::LINE;
use crate::{Aligned, Fingerprint, Mask, PANEL, Quad};

/// What is said of a slot's first quad, or of all its others.
pub type Note = [f64; 2];

type Line = Aligned<[u8; LINE]>;
type Chunk = [MaybeUninit<Line>; CHUNK];

/// The lines of a chunk.
const CHUNK: usize = 256;
/// A quad's tag has its place among those of its slot, this bit, and the next unless it is the first of the sixteen.
const IN_A_SLOT: usize = PANEL;

#[derive(Default)]
struct Chunks {
    all: Vec<NonNull<Chunk>>,
    /// The lines of the last that are still free.
    left: usize,
}

// SAFETY: it owns its chunks, which hold plain numbers.
unsafe impl Send for Chunks {}

impl Drop for Chunks {
    fn drop(&mut self) {
        // SAFETY: each came from a box, and no slot is left that could lend a quad of it.
        self.all.iter().for_each(|chunk| drop(unsafe { Box::from_raw(chunk.as_ptr()) }));
    }
}

/// The memory of some [`Slots`]. It is freed with the last of them.
#[derive(Clone, Default)]
pub struct Arena(Arc<Mutex<Chunks>>);

impl Arena {
    /// At most a chunk of lines, which nobody else is given.
    #[inline]
    fn take(&self, lines: usize) -> *mut Line {
        let chunks = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if chunks.left < lines {
            chunks.all.push(NonNull::from(Box::leak(Box::<Chunk>::new_uninit())).cast());
            chunks.left = CHUNK;
        }
        chunks.left -= lines;
        let chunk = chunks.all.last().expect("there is room in one").cast::<Line>();
        chunk.as_ptr().wrapping_add(CHUNK - chunks.left - lines)
    }
}

/// Sixteen slots, each of which has some of the quads of a square. A quad stays where it is, even if its slot gains others.
pub struct Slots {
    words: [AtomicU64; PANEL],
    arena: Arena,
}

impl Slots {
    /// Each with no quads.
    pub fn new(arena: &Arena) -> Self {
        Self { words: Default::default(), arena: arena.clone() }
    }

    /// What a slot with these quads takes of its arena.
    #[inline]
    pub fn bytes(mask: Mask) -> usize {
        lines(mask).iter().sum::<usize>() * LINE
    }

    /// The quads that a slot has.
    #[inline(always)]
    pub fn mask(&self, slot: usize) -> Mask {
        self.words[slot].load(Acquire) as Mask
    }

    /// One of the sixteen quads of a slot, if it has that.
    #[inline(always)]
    pub fn get(&self, slot: usize, bit: usize) -> Option<QuadId<'_>> {
        let (word, bit) = (self.words[slot % PANEL].load(Acquire), 1 << (bit % PANEL));
        let place = u64::from((word & (bit - 1)).count_ones());
        let address = (word >> Mask::BITS) * LINE as u64 + place * size_of::<Quad>() as u64;
        let tag = place + IN_A_SLOT as u64 * if bit == 1 { 1 } else { 3 };
        // SAFETY: the quad was written before the word was. It is never written again, and `self` keeps its arena.
        (word & bit != 0).then(|| unsafe { QuadId::tagged(address, tag) })
    }

    /// Room for the quads of a mask, and for those that the slot has. It is fetched into the cache while they are made.
    #[inline]
    pub fn reserve(&self, slot: usize, mask: Mask) -> Reserved<'_> {
        let all = mask | self.mask(slot);
        let [head, body] = lines(all);
        let first = self.arena.take(head + body);
        (0..head + body).for_each(|line| prefetch::into_l2(first.wrapping_add(line)));
        Reserved { slots: self, slot, all, quads: first.wrapping_add(head).cast() }
    }
}

/// The lines of a head, and of its quads.
#[inline]
fn lines(mask: Mask) -> [usize; 2] {
    let count = mask.count_ones() as usize;
    [
        (size_of::<[Note; 2]>() + count * size_of::<Fingerprint>()).div_ceil(LINE),
        count * size_of::<Quad>() / LINE,
    ]
}

/// Where one of the two notes of some quads lies.
#[inline(always)]
fn note_before(quads: *const Quad, nth: usize) -> *mut Note {
    quads.cast::<Note>().cast_mut().wrapping_sub(1 + nth)
}

/// Where the seal of one of them lies.
#[inline(always)]
fn seal_before(quads: *const Quad, place: usize) -> *mut Fingerprint {
    note_before(quads, 1).cast::<Fingerprint>().wrapping_sub(1 + place)
}

/// What [`Slots::reserve`] gives.
pub struct Reserved<'a> {
    slots: &'a Slots,
    slot: usize,
    all: Mask,
    quads: *mut Quad,
}

impl Reserved<'_> {
    /// Gives the slot those of the reserved `quads` that it lacks, with their `seals` and `notes`.
    pub fn fill(mut self, (quads, seals): (&[Quad], &[Fingerprint]), mut notes: [Note; 2]) {
        loop {
            let (Self { slots, slot, all, quads: to }, mut place) = (self, 0);
            let mut left = all;
            while left != 0 {
                let bit = left.trailing_zeros() as usize;
                // SAFETY: these lines were reserved for so many quads, and nobody else reaches them yet.
                unsafe {
                    if let Some(kept) = slots.get(slot, bit) {
                        to.add(place).copy_from_nonoverlapping(kept.address(), 1);
                        seal_before(to, place).write(*kept.seal());
                        notes[bit.min(1)] = *kept.note();
                    } else {
                        to.add(place).write(quads[bit]);
                        seal_before(to, place).write(seals[bit]);
                    }
                }
                (left, place) = (left & (left - 1), place + 1);
            }
            // SAFETY: likewise.
            (0..2).for_each(|nth| unsafe { note_before(to, nth).write(notes[nth]) });
            let number = (to.expose_provenance() / LINE) as u64;
            assert!(number.leading_zeros() >= Mask::BITS);
            let word = |old: u64| (old as Mask & !all == 0).then_some(number << Mask::BITS | u64::from(all));
            if slots.words[slot].fetch_update(AcqRel, Acquire, word).is_ok() {
                return;
            }
            // Another thread has given it other quads meanwhile.
            self = slots.reserve(slot, all);
        }
    }
}

impl<'a> QuadId<'a> {
    /// The seal that it has in its slot, or else zero.
    #[inline(always)]
    pub fn seal(self) -> &'a Fingerprint {
        // SAFETY: a head is written with its quads, and lives as long.
        self.first().map_or(&Wrapping(0), |first| unsafe { &*seal_before(first, self.tag() % PANEL) })
    }

    /// Likewise its note.
    #[inline(always)]
    pub fn note(self) -> &'a Note {
        // SAFETY: as for the seal.
        self.first().map_or(&[0.0; 2], |first| unsafe { &*note_before(first, self.tag() / (2 * IN_A_SLOT)) })
    }

    /// The first quad that its slot had.
    #[inline(always)]
    fn first(self) -> Option<*const Quad> {
        (self.tag() & IN_A_SLOT != 0).then(|| self.address().wrapping_sub(self.tag() % PANEL))
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;

    fn fill(reserved: Reserved) {
        let quads: [Quad; PANEL] = from_fn(|bit| [[bit as f64; 4]; 4]);
        reserved
            .fill((&quads, &from_fn::<_, PANEL, _>(|bit| Wrapping(bit as u64))), [[1.0, 2.0], [3.0, 4.0]]);
    }

    fn assert_whole(id: QuadId, bit: usize) {
        let note = if bit == 0 { [1.0, 2.0] } else { [3.0, 4.0] };
        assert_eq!((id.get(), id.seal().0, *id.note()), ([[bit as f64; 4]; 4], bit as u64, note));
    }

    #[test]
    fn a_quad_outlasts_its_replacement_and_no_writer_is_lost() {
        let arena = Arena::default();
        let all = Vec::from_iter((0..125).map(|_| Slots::new(&arena)));
        let add = |first: usize| {
            let mut seen = Vec::new();
            for (slots, bit) in all.iter().flat_map(|it| (first..PANEL).step_by(4).map(move |bit| (it, bit)))
            {
                fill(slots.reserve(3, 1 << bit));
                seen.push((slots.get(3, bit).unwrap(), bit));
            }
            seen.into_iter().for_each(|(id, bit)| assert_whole(id, bit));
        };
        std::thread::scope(|scope| (0..4).for_each(|first| _ = scope.spawn(move || add(first))));
        assert!(all.iter().all(|slots| [slots.mask(3), slots.mask(2)] == [Mask::MAX, 0]));
    }

    #[test]
    fn a_writer_that_is_overtaken_keeps_what_the_other_added() {
        let slots = Slots::new(&Arena::default());
        let slow = slots.reserve(7, 0x8001);
        fill(slots.reserve(7, 0x0ff0));
        fill(slow);
        assert_eq!((slots.mask(7), slots.get(7, 1)), (0x8ff1, None));
        [0, 4, 11, 15].into_iter().for_each(|bit| assert_whole(slots.get(7, bit).unwrap(), bit));
    }
}
