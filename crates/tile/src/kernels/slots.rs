//! Runs of cache lines that many threads add to, and read in place without a lock.
//!
//! Tens of millions are made in an evaluation, and each is looked up many times. So they are laid end to end in chunks,
//! and a lookup reads one word.

use std::mem::MaybeUninit;
use std::ptr::{NonNull, with_exposed_provenance};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, PoisonError};

use bytemuck::{Pod, Zeroable};

use super::prefetch;
use crate::PANEL;
use crate::buffer::LINE;

/// The words of one cache line.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line([u64; 8]);

/// The lines of a chunk.
const CHUNK: usize = 256;
/// A slot's word has a tag, then the length of its run, and then the number of its first line in the address space.
const TAG_BITS: u32 = u16::BITS;
const LENGTH_BITS: u32 = 6;

type Chunk = [MaybeUninit<Line>; CHUNK];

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
        // SAFETY: each came from a box, and no slot is left that could lend a run of it.
        self.all.iter().for_each(|chunk| drop(unsafe { Box::from_raw(chunk.as_ptr()) }));
    }
}

/// The memory of some [`Slots`]. It is freed with the last of them.
#[derive(Clone, Default)]
pub struct Arena(Arc<Mutex<Chunks>>);

/// Sixteen slots, each of which names a run of lines and has a tag. A run never changes, even if its slot is given another.
pub struct Slots {
    words: [AtomicU64; PANEL],
    arena: Arena,
}

impl Slots {
    /// Each with no lines, and the tag 0.
    pub fn new(arena: &Arena) -> Self {
        Self { words: Default::default(), arena: arena.clone() }
    }

    /// A slot's tag and its run.
    #[inline(always)]
    pub fn get(&self, slot: usize) -> (u16, &[Line]) {
        let word = self.words[slot].load(Acquire);
        let length = (word >> TAG_BITS) as usize % (1 << LENGTH_BITS);
        // An empty run needs an address too.
        let first = with_exposed_provenance((word >> (TAG_BITS + LENGTH_BITS)).max(1) as usize * LINE);
        // SAFETY: `replace` wrote those lines before it stored the word. They are never written again, and `self` keeps their arena.
        (word as u16, unsafe { std::slice::from_raw_parts(first, length) })
    }

    /// Gives a slot the `new` tag and a run of fewer than 64 lines, which is the `parts` end to end. Does nothing and returns false
    /// unless its tag is still the `old` one.
    #[inline]
    pub fn replace<'a>(
        &self,
        slot: usize,
        [old, new]: [u16; 2],
        length: usize,
        parts: impl Iterator<Item = &'a [Line]>,
    ) -> bool {
        assert!(length < 1 << LENGTH_BITS);
        let chunks = &mut *self.arena.0.lock().unwrap_or_else(PoisonError::into_inner);
        if self.get(slot).0 != old {
            return false;
        } else if chunks.left < length.max(1) {
            chunks.all.push(NonNull::from(Box::leak(Box::<Chunk>::new_uninit())).cast());
            chunks.left = CHUNK;
        }
        let chunk = chunks.all.last().expect("there is room in one").cast::<Line>();
        let (first, mut written) = (chunk.as_ptr().wrapping_add(CHUNK - chunks.left), 0);
        for line in parts.flatten() {
            assert!(written < length);
            // SAFETY: this is among the free lines of the chunk, which only the holder of the lock reaches.
            unsafe { first.add(written).write(*line) };
            written += 1;
        }
        (length..length + 8).for_each(|next| prefetch::into_l2(first.wrapping_add(next)));
        let number = (first.expose_provenance() / LINE) as u64;
        assert!(written == length && number >> (u64::BITS - TAG_BITS - LENGTH_BITS) == 0);
        chunks.left -= length;
        self.words[slot].store((number << LENGTH_BITS | length as u64) << TAG_BITS | u64::from(new), Release);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_outlasts_its_replacement_and_no_writer_is_lost() {
        let slots = Slots::new(&Arena::default());
        let run = |tag: u16| vec![Line([u64::from(tag); 8]); usize::from(tag) % 64];
        let count_up = || {
            let mut seen = Vec::new();
            while seen.len() < 500 {
                let (tag, lines) = slots.get(3);
                let next = run(tag + 1);
                if slots.replace(3, [tag, tag + 1], next.len(), next.chunks(5)) {
                    seen.push((tag, lines));
                }
            }
            for (tag, lines) in seen {
                assert!(lines.iter().map(|line| line.0).eq(run(tag).iter().map(|line| line.0)));
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(count_up)));
        assert_eq!([slots.get(3).0, slots.get(2).0], [2_000, 0]);
    }
}
