//! What the process really has in memory, whatever the account says.

use parking_lot::Mutex;

/// The memory that this process has resident, or 0 where the system does not say.
pub fn resident_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64)
}

/// Returns freed pages to the system: all of them, or those whose delay is over.
pub fn release(all: bool) {
    // The allocator would ignore the second of two callers.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    mimalloc::collect(all);
}
