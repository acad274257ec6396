//! Room on the disk for the ledger's file to grow into.
//!
//! The blocks are allocated to the file itself, beyond its end, so neither datasets nor other programs can take them. On a
//! full disk they let a voter go on with elections and deletions.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::pulse::Pulse;

const RESERVE: u64 = 16 << 20;
/// The unit in which the system counts a file's blocks.
const BLOCK: u64 = 512;

pub struct Reserve {
    file: File,
    pulse: Pulse,
    /// Whether the disk is too full to make the reserve whole.
    pub is_short: Arc<AtomicBool>,
}

impl Reserve {
    pub fn of(path: &Path, pulse: Pulse) -> io::Result<Self> {
        Ok(Self { file: File::options().write(true).open(path)?, pulse, is_short: Arc::default() })
    }

    /// Makes the reserve whole after the file has grown or shrunk. Blocks.
    pub fn top_up(&self) {
        let topped_up = self.pulse.during(|| {
            let metadata = self.file.metadata()?;
            let wanted = metadata.len() + RESERVE;
            if metadata.blocks() * BLOCK < wanted { allocate(&self.file, wanted) } else { Ok(()) }
        });
        let is_short = topped_up.is_err_and(|error| is_lack_of_room(&error));
        if !self.is_short.swap(is_short, Relaxed) && is_short {
            tracing::error!("the disk is full, and the ledger is using up its reserve");
        }
    }
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

#[cfg(target_os = "linux")]
fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, bytes)?)
}

#[cfg(not(target_os = "linux"))]
fn allocate(_: &File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
