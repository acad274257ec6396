//! An allocator that ends the process before it passes a limit.
//!
//! Under the kernel's limit an allocation would fail instead. Libraries report that as a damaged file, and a sound table
//! that only needs more room would be refused.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

/// A process that needed `2^k` bytes, or up to twice that, ends with this status plus `k`.
const SHORT_OF_MEMORY: i32 = 128;

/// Zero in a process that has no limit, where nothing is counted.
static LIMIT: AtomicI64 = AtomicI64::new(0);
static HELD: AtomicI64 = AtomicI64::new(0);

/// The program's global allocator.
pub struct Allocator;

/// From now on the process may hold so many more `bytes`.
pub(super) fn limit(bytes: u64) {
    LIMIT.store(bytes.clamp(1, i64::MAX as u64) as i64, Relaxed);
}

/// The least that a process needed, if its exit `status` says that it met its limit.
pub(super) fn needed(status: i32) -> Option<u64> {
    1_u64.checked_shl((status - SHORT_OF_MEMORY).try_into().ok()?)
}

#[inline]
fn count(bytes: i64) {
    let limit = LIMIT.load(Relaxed);
    if limit > 0 {
        let held = HELD.fetch_add(bytes, Relaxed).saturating_add(bytes);
        if bytes > 0 && held > limit {
            std::process::exit(SHORT_OF_MEMORY + held.ilog2() as i32);
        }
    }
}

// SAFETY: every call goes to `MiMalloc` unchanged, and counting neither allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as i64);
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as i64);
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.dealloc(block, layout) };
        count(-(layout.size() as i64));
    }

    /// A block that moves has both its sizes for a moment.
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as i64);
        // SAFETY: the caller keeps the same contract.
        let moved = unsafe { MiMalloc.realloc(block, layout, size) };
        count(-(layout.size() as i64));
        moved
    }
}
