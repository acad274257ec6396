//! Packs tiles of one size side by side.
//!
//! A tile is a power of two and a header, which is the worst size for an allocator with size classes: it would
//! waste a third of the memory. So tiles are cut from slabs, and a slab is freed with the last of its tiles.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::BytesMut;

use crate::buffer::LINE;

const SLAB_BYTES: usize = 8 << 20;
const MOST_BLOCKS: usize = 64;

static SLABS: Mutex<Slabs> = Mutex::new(Slabs { vacant: BTreeMap::new(), made: 0 });

/// Room for one tile, aligned to a cache line. It starts empty, and must not grow past its size.
pub(crate) struct Block {
    pub bytes: BytesMut,
    slab: SlabId,
}

/// Orders slabs by the size of their blocks, and then by age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SlabId {
    block_size: usize,
    serial: u64,
}

struct Slabs {
    /// The free blocks of each slab that is partly in use.
    vacant: BTreeMap<SlabId, Vec<BytesMut>>,
    made: u64,
}

impl Block {
    /// `size` is a positive multiple of a cache line.
    pub fn new(size: usize) -> Self {
        let (slab, bytes) = slabs().take(size);
        Self { bytes, slab }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let emptied = slabs().give_back(self.slab, std::mem::take(&mut self.bytes));
        // Outside the lock, as this may call the system.
        drop(emptied);
    }
}

fn slabs() -> MutexGuard<'static, Slabs> {
    SLABS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn blocks_in_slab(block_size: usize) -> usize {
    ((SLAB_BYTES - LINE) / block_size).clamp(1, MOST_BLOCKS)
}

impl Slabs {
    /// Takes from the oldest slab with room, so that the younger ones drain.
    fn take(&mut self, block_size: usize) -> (SlabId, BytesMut) {
        let of_this_size = SlabId { block_size, serial: 0 }..SlabId { block_size, serial: u64::MAX };
        let oldest = self.vacant.range(of_this_size).next().map(|(slab, _)| *slab);
        let slab = oldest.unwrap_or_else(|| self.add(block_size));
        let free = self.vacant.entry(slab).or_default();
        let block = free.pop().expect("a vacant slab has a block");
        if free.is_empty() {
            self.vacant.remove(&slab);
        }
        (slab, block)
    }

    fn add(&mut self, block_size: usize) -> SlabId {
        let count = blocks_in_slab(block_size);
        let mut memory = BytesMut::with_capacity(count * block_size + LINE);
        let skipped = memory.as_ptr().addr().wrapping_neg() % LINE;
        let blocks = (0..count).rev().map(|index| memory.split_off(skipped + index * block_size)).collect();
        self.made += 1;
        let slab = SlabId { block_size, serial: self.made };
        self.vacant.insert(slab, blocks);
        slab
    }

    /// Returns the blocks of the slab if none is in use any more.
    fn give_back(&mut self, slab: SlabId, mut block: BytesMut) -> Option<Vec<BytesMut>> {
        block.clear();
        let free = self.vacant.entry(slab).or_default();
        free.push(block);
        if free.len() == blocks_in_slab(slab.block_size) { self.vacant.remove(&slab) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_aligned_apart_reused_and_all_freed() {
        for size in [LINE, (1 << 19) + LINE, SLAB_BYTES + LINE] {
            let mut slabs = Slabs { vacant: BTreeMap::new(), made: 0 };
            let mut blocks: Vec<_> = (0..3 * blocks_in_slab(size)).map(|_| slabs.take(size)).collect();
            blocks.sort_by_key(|(_, block)| block.as_ptr());
            assert!(
                blocks.iter().all(|(_, block)| block.as_ptr().addr() % LINE == 0 && block.capacity() >= size)
            );
            assert!(blocks.is_sorted_by(|(_, x), (_, y)| x.as_ptr().addr() + size <= y.as_ptr().addr()));

            let (slab, mut block) = blocks.swap_remove(1);
            block.resize(size, 1);
            let was_freed = slabs.give_back(slab, block).is_some();
            blocks.push(slabs.take(size));
            assert!(blocks.iter().all(|(_, block)| block.is_empty()));
            assert_eq!(slabs.made, 3 + u64::from(was_freed));

            assert_eq!(
                blocks.into_iter().filter_map(|(slab, block)| slabs.give_back(slab, block)).count(),
                3
            );
            assert!(slabs.vacant.is_empty());
        }
    }
}
