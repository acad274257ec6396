//! What the process and its children really have in memory, whatever the account says.

use parking_lot::Mutex;

static CHILDREN: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// While this lasts, the memory of a child process counts as the node's.
pub struct CountedChild(u32);

impl CountedChild {
    pub fn new(id: u32) -> Self {
        CHILDREN.lock().push(id);
        Self(id)
    }
}

impl Drop for CountedChild {
    fn drop(&mut self) {
        CHILDREN.lock().retain(|&id| id != self.0);
    }
}

/// The memory that this process and its children have resident, or 0 where the system does not say.
pub fn resident_bytes() -> u64 {
    let children = CHILDREN.lock().clone();
    let own = memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64);
    own + children.into_iter().filter_map(private_bytes).sum::<u64>()
}

/// What a child has resident beside the program's code, which it shares with this process.
fn private_bytes(id: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{id}/status")).ok()?;
    let kibibytes: u64 = status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes << 10)
}

/// Returns freed pages to the system: all of them, or those whose delay is over.
pub fn release(all: bool) {
    // The allocator would ignore the second of two callers.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    mimalloc::collect(all);
}
