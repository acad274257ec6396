//! The room that datasets leave free on a disk.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Weak;

use parking_lot::Mutex;

/// Datasets leave one part in this many of a disk free, so that the ledger can grow.
const FREE_SHARE: u64 = 20;
/// They need leave no more than this, and what the ledger lacks of a voter's least reserve.
const MOST_FREE: u64 = 8 << 20;
/// The unit in which the system counts a file's blocks.
const BLOCK: u64 = 512;

/// A file that only saves time.
pub(super) trait Dispensable: Send + Sync {
    fn empty(&self);
}

static DISPENSABLE: Mutex<Vec<Weak<dyn Dispensable>>> = Mutex::new(Vec::new());

/// Has a `file` emptied whenever another needs its room.
pub(super) fn lend_room_to(file: Weak<dyn Dispensable>) {
    let mut all = DISPENSABLE.lock();
    all.retain(|it| it.strong_count() > 0);
    all.push(file);
}

/// Fails unless the disk of a `folder` can take so many `bytes` of a dataset, if need be in place of dispensable files.
pub(super) fn check_room(folder: &Path, bytes: u64) -> io::Result<()> {
    check_free_room(folder, bytes).or_else(|_| {
        let files = Vec::from_iter(DISPENSABLE.lock().iter().filter_map(Weak::upgrade));
        files.iter().for_each(|file| file.empty());
        check_free_room(folder, bytes)
    })
}

/// The same, but nothing gives way.
pub(super) fn check_free_room(folder: &Path, bytes: u64) -> io::Result<()> {
    // Some file systems do not tell their size.
    let Some(disk) = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0) else { return Ok(()) };
    let ledger = folder.with_file_name(ledger::LEDGER_FILE).metadata().map_or(0, |it| it.blocks() * BLOCK);
    let kept_free = kept_free(disk.f_blocks.saturating_mul(disk.f_frsize), ledger);
    if disk.f_bavail.saturating_mul(disk.f_frsize) < bytes + kept_free {
        let why =
            format!("the disk is full; datasets leave {} MiB for the ledger", kept_free.div_ceil(1 << 20));
        return Err(io::Error::new(io::ErrorKind::StorageFull, why));
    }
    Ok(())
}

/// On a disk of this `size`, of which the `ledger` has taken so many bytes.
fn kept_free(size: u64, ledger: u64) -> u64 {
    (size / FREE_SHARE).min(MOST_FREE + ledger::LEAST_RESERVE.saturating_sub(ledger))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_that_datasets_have_filled_can_still_become_a_voter() {
        assert!(super::kept_free(1 << 30, 1 << 20) > ledger::LEAST_RESERVE);
    }
}
