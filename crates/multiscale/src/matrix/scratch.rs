//! The room in which the pairs between two blocks are made. Clearing it each time would take as long as some of them do.

use std::cell::RefCell;

use bytemuck::Zeroable;
use tile::{BLOCK_QUADS, BlockSquares, Fingerprint, Quad};

use super::pair::Pair;

/// It has whatever its last user left.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct Scratch {
    pub squares: BlockSquares,
    pub quads: [Quad; BLOCK_QUADS],
    pub seals: [Fingerprint; BLOCK_QUADS],
    pub pair: Pair,
}

thread_local! {
    /// A near pair is made while its parent is, so a thread has up to one for each level.
    static IDLE: RefCell<Vec<Box<Scratch>>> = RefCell::default();
}

impl Scratch {
    #[cold]
    fn boxed() -> Box<Self> {
        Box::new(Self::zeroed())
    }

    #[inline]
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        let mut scratch = IDLE.with_borrow_mut(Vec::pop).unwrap_or_else(Self::boxed);
        let result = work(&mut scratch);
        IDLE.with_borrow_mut(|idle| idle.push(scratch));
        result
    }
}
