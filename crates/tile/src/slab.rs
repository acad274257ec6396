//! Packs tiles of one size side by side.
//!
//! A tile is a power of two and a header, which is the worst size for an allocator with size classes: it would
//! waste a third of the memory. So tiles are cut from slabs, and a slab is freed with the last of its tiles.
//!
//! Slices come in many sizes, each only once or twice. So the first slab of a size has one block, and each further one
//! has as many as are in use.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::BytesMut;

/// The bytes in a cache line.
pub(crate) const LINE: usize = 64;

const SLAB_BYTES: usize = 8 << 20;
const MOST_BLOCKS: usize = 64;

static SLABS: Mutex<Slabs> = Mutex::new(Slabs::NONE);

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
    blocks: usize,
}

struct Slabs {
    /// The free blocks of each slab that is partly in use.
    vacant: BTreeMap<SlabId, Vec<BytesMut>>,
    /// By their size, how many blocks are in use.
    in_use: BTreeMap<usize, usize>,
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

fn most_blocks(block_size: usize) -> usize {
    ((SLAB_BYTES - LINE) / block_size).clamp(1, MOST_BLOCKS)
}

impl Slabs {
    const NONE: Self = Self { vacant: BTreeMap::new(), in_use: BTreeMap::new(), made: 0 };

    /// Takes from the oldest slab with room, so that the younger ones drain.
    fn take(&mut self, block_size: usize) -> (SlabId, BytesMut) {
        let [first, last] = [0, u64::MAX].map(|serial| SlabId { block_size, serial, blocks: 0 });
        let oldest = self.vacant.range(first..last).next().map(|(slab, _)| *slab);
        let slab = oldest.unwrap_or_else(|| self.add(block_size));
        *self.in_use.entry(block_size).or_default() += 1;
        let free = self.vacant.entry(slab).or_default();
        let block = free.pop().expect("a vacant slab has a block");
        if free.is_empty() {
            self.vacant.remove(&slab);
        }
        (slab, block)
    }

    fn add(&mut self, block_size: usize) -> SlabId {
        let count = self.in_use.get(&block_size).map_or(1, |&count| count.min(most_blocks(block_size)));
        let mut memory = BytesMut::with_capacity(count * block_size + LINE);
        let skipped = memory.as_ptr().addr().wrapping_neg() % LINE;
        let blocks = (0..count).rev().map(|index| memory.split_off(skipped + index * block_size)).collect();
        self.made += 1;
        let slab = SlabId { block_size, serial: self.made, blocks: count };
        self.vacant.insert(slab, blocks);
        slab
    }

    /// Returns the blocks of the slab if none is in use any more.
    fn give_back(&mut self, slab: SlabId, mut block: BytesMut) -> Option<Vec<BytesMut>> {
        block.clear();
        match self.in_use.get_mut(&slab.block_size) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = self.in_use.remove(&slab.block_size),
        }
        let free = self.vacant.entry(slab).or_default();
        free.push(block);
        if free.len() == slab.blocks { self.vacant.remove(&slab) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_aligned_apart_reused_and_all_freed() {
        for size in [LINE, (1 << 19) + LINE, SLAB_BYTES + LINE] {
            let mut slabs = Slabs::NONE;
            let mut blocks: Vec<_> = (0..4 * most_blocks(size)).map(|_| slabs.take(size)).collect();
            blocks.sort_by_key(|(_, block)| block.as_ptr());
            assert!(
                blocks.iter().all(|(_, block)| block.as_ptr().addr() % LINE == 0 && block.capacity() >= size)
            );
            assert!(blocks.is_sorted_by(|(_, x), (_, y)| x.as_ptr().addr() + size <= y.as_ptr().addr()));

            let (made, (slab, mut block)) = (slabs.made, blocks.swap_remove(1));
            block.resize(size, 1);
            let was_freed = slabs.give_back(slab, block).is_some();
            blocks.push(slabs.take(size));
            assert!(blocks.iter().all(|(_, block)| block.is_empty()));
            assert!(made <= 11 && slabs.made <= made + u64::from(was_freed));

            let freed = blocks.into_iter().filter_map(|(slab, block)| slabs.give_back(slab, block)).count();
            assert_eq!(freed as u64 + u64::from(was_freed), slabs.made);
            assert!(slabs.vacant.is_empty() && slabs.in_use.is_empty());
        }
    }
}
