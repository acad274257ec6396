//! What the process and its children really have in memory, whatever the account says.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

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
    let portably = || memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64);
    own_bytes().unwrap_or_else(portably) + children.into_iter().filter_map(private_bytes).sum::<u64>()
}

/// As Linux shows it. Every task asks, so the file stays open, and a look takes one system call where it would take six.
fn own_bytes() -> Option<u64> {
    static STATM: OnceLock<File> = OnceLock::new();
    let file = match STATM.get() {
        Some(file) => file,
        None => File::open("/proc/self/statm").map(|file| STATM.get_or_init(|| file)).ok()?,
    };
    let mut line = [0; 128];
    let length = file.read_at(&mut line, 0).ok()?;
    let pages: u64 = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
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
