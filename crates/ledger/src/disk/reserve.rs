//! Room on the disk for the ledger's file to grow into.
//!
//! The blocks are allocated to the file itself, beyond its end, so neither datasets nor other programs can take them. On a
//! full disk they let a voter go on with elections and deletions.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::watch;

use super::pulse::Pulse;

/// A node with less room than this does not become a voter.
pub const LEAST: u64 = 16 << 20;
/// redb grows a file by doubling it until it is this long, and then by such regions. It may write anywhere in the new part.
const REGION: u64 = 4 << 30;
/// The unit in which the system counts a file's blocks.
const BLOCK: u64 = 512;

pub struct Reserve {
    file: File,
    pulse: Pulse,
    pub gauge: Arc<Gauge>,
}

/// What other threads see of the reserve, and ask of it.
#[derive(Default)]
pub struct Gauge {
    /// Whether the disk is too full to make the reserve whole.
    pub is_short: watch::Sender<bool>,
    /// The bytes of a value that waits to be written, or zero.
    pub awaited: AtomicU64,
    /// The longest value for which there is room even if the reserve is short.
    pub longest: AtomicU64,
}

impl Reserve {
    pub fn of(path: &Path, pulse: Pulse) -> io::Result<Self> {
        Ok(Self { file: File::options().write(true).open(path)?, pulse, gauge: Arc::default() })
    }

    /// Makes the reserve whole after the file has grown or shrunk. For a file that `has_no_log`, it only looks whether it
    /// could. Blocks.
    pub fn top_up(&self, has_no_log: bool) {
        let is_short = self.pulse.during(|| match has_no_log {
            true => free_bytes(&self.file) < LEAST,
            false => self.make_whole().is_err_and(|error| is_lack_of_room(&error)),
        });
        if self.gauge.is_short.send_if_modified(|was| std::mem::replace(was, is_short) != is_short)
            && is_short
        {
            tracing::error!("the disk is too full for the ledger's reserve");
        }
    }

    fn make_whole(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        let (length, held) = (metadata.len(), metadata.blocks() * BLOCK);
        let wanted = length + next_growth(length, self.gauge.awaited.load(Relaxed));
        // A short reserve has gone into the last doubling, so most of the file's second half is free.
        self.gauge.longest.store(length.clamp(LEAST / 2, REGION) / 8, Relaxed);
        if held >= wanted {
            Ok(())
        } else if free_bytes(&self.file) >= wanted - held {
            allocate(&self.file, wanted)
        } else {
            // A request that fails may still take all that is free.
            drop(allocate(&self.file, length + LEAST));
            Err(io::ErrorKind::StorageFull.into())
        }
    }
}

/// The most by which redb may next grow a file of this `length`, while a value of `awaited` bytes waits to be written.
fn next_growth(length: u64, awaited: u64) -> u64 {
    // redb gives a value a power of two, and wants room for twice that.
    let for_value = (2 * awaited.next_power_of_two()).max(LEAST);
    // If the rest of the last region is less than that, it adds the rest and one more region.
    if length < REGION { length.max(for_value) } else { REGION + for_value }
}

/// Whether a file can be shortened. That frees its reserve, which on a full disk another program would take at once.
pub fn may_shorten(file: &File) -> bool {
    free_bytes(file) >= LEAST
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// On the file's disk. Some file systems do not tell their size.
fn free_bytes(file: &File) -> u64 {
    let disk = rustix::fs::fstatvfs(file).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

#[cfg(target_os = "linux")]
fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)?)
}

#[cfg(not(target_os = "linux"))]
fn allocate(_: &File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_of_a_long_file_covers_the_rest_of_a_region_and_one_more() {
        let (rest, value) = (100 << 20, 60 << 20);
        assert!(next_growth(2 * REGION - rest, value) >= rest + REGION);
        assert_eq!([1 << 20, 1 << 30].map(|length| next_growth(length, 0)), [LEAST, 1 << 30]);
    }
}
