//! An allocator that ends the process before it passes a limit.
//!
//! Under the kernel's limit an allocation would fail instead. Libraries report that as a damaged file, and a sound table
//! that only needs more room would be refused.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32};

use mimalloc::MiMalloc;

/// A process that needed `2^k` bytes, or up to twice that, ends with this status plus `k`.
const SHORT_OF_MEMORY: i32 = 128;

/// Zero in a process that has no limit.
static LIMIT: AtomicI64 = AtomicI64::new(0);
static HELD: AtomicI64 = AtomicI64::new(0);

static ALLOCATIONS: AtomicU32 = AtomicU32::new(0);
/// The kernel's count of the process's pages, and the most bytes that they may have.
static RESIDENT: OnceLock<(File, u64)> = OnceLock::new();
/// Libraries in C, such as zstd, pass this allocator by. So the kernel is asked too, once in so many allocations.
const BETWEEN_LOOKS: u32 = 128;

/// The program's global allocator.
pub struct Allocator;

/// From now on the process may allocate so many more bytes of `heap`, and have so many `resident`.
pub(super) fn limit(heap: u64, resident: u64) -> io::Result<()> {
    _ = RESIDENT.set((File::open("/proc/self/statm")?, resident));
    LIMIT.store(heap.clamp(1, i64::MAX as u64) as i64, Relaxed);
    Ok(())
}

/// The least that a process needed, if its exit `status` says that it met its limit.
pub(super) fn needed(status: i32) -> Option<u64> {
    1_u64.checked_shl((status - SHORT_OF_MEMORY).try_into().ok()?)
}

#[inline]
fn count(bytes: i64) {
    crate::memory::note_allocated(bytes);
    let limit = LIMIT.load(Relaxed);
    if limit > 0 {
        let held = HELD.fetch_add(bytes, Relaxed).saturating_add(bytes);
        if bytes > 0 && held > limit {
            end_for_lack_of(held as u64);
        } else if bytes > 0
            && ALLOCATIONS.fetch_add(1, Relaxed).is_multiple_of(BETWEEN_LOOKS)
            && let Some(resident) = excess_of_pages()
        {
            end_for_lack_of(resident);
        }
    }
}

/// The bytes that are resident beside the program's code, if they are too many.
#[cold]
fn excess_of_pages() -> Option<u64> {
    let ((counts, most), mut line) = (RESIDENT.get()?, [0; 128]);
    let length = counts.read_at(&mut line, 0).ok()?;
    let mut pages = str::from_utf8(&line[..length]).ok()?.split(' ').flat_map(str::parse::<u64>);
    let (resident, shared) = (pages.nth(1)?, pages.next()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size() as u64).filter(|bytes| bytes > most)
}

/// Ends at once. `std::process::exit` would run destructors, which may allocate, and a second call of it aborts.
fn end_for_lack_of(bytes: u64) -> ! {
    // SAFETY: this is the signature that POSIX gives it, and it takes any status.
    unsafe extern "C" {
        safe fn _exit(status: std::ffi::c_int) -> !;
    }
    _exit(SHORT_OF_MEMORY + bytes.ilog2() as i32)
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
