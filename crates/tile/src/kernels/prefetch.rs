//! Fetches cold operands a little at a time, while the arithmetic of earlier ones runs.

use crate::buffer::LINE;

/// The cache lines that are fetched while one square is multiplied.
pub(super) const LINES: usize = 4;

/// Asks for a line that is needed very soon. Any address is allowed.
#[inline(always)]
pub(super) fn into_l1<T>(_address: *const T) {
    // SAFETY: a prefetch never faults, and every x86-64 has SSE.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

/// Asks for a line that is needed later. Any address is allowed.
#[inline(always)]
pub(super) fn into_l2<T>(_address: *const T) {
    // SAFETY: a prefetch never faults, and every x86-64 has SSE.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address.cast());
    }
}

/// Asks for all of a value to be brought into the cache.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    let (first, last) =
        (std::ptr::from_ref(value).cast::<u8>(), size_of::<T>().saturating_sub(align_of::<T>()));
    (0..last.div_ceil(LINE)).for_each(|line| into_l1(first.wrapping_add(line * LINE)));
    into_l1(first.wrapping_add(last));
}

/// The memory that the next pass of a kernel will read, in pieces of [`LINES`] lines.
#[derive(Default)]
pub(super) struct Wanted(Vec<*const u8>);

impl Wanted {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline(always)]
    pub fn push(&mut self, start: *const u8, bytes: usize) {
        self.0.extend((0..bytes / (LINES * LINE)).map(|piece| start.wrapping_add(piece * LINES * LINE)));
    }

    #[inline(always)]
    pub fn ahead(&self) -> Ahead<'_> {
        Ahead(self.0.iter())
    }
}

/// The pieces that have yet to be asked for.
#[derive(Default)]
pub(super) struct Ahead<'a>(std::slice::Iter<'a, *const u8>);

impl Ahead<'_> {
    /// The next piece, or else `idle`, which is in cache already: the inner loop then needs no branch.
    #[inline(always)]
    pub fn next_or(&mut self, idle: *const u8) -> *const u8 {
        self.0.next().copied().unwrap_or(idle)
    }
}
