//! A ledger's file that cannot be used is renamed, never deleted: it may hold the last copy of something.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::pulse::Pulse;
use super::store::{FILE, Store, load};
use crate::directory::Lineage;

pub const DAMAGED: &str = "ledger.damaged";
const SUPERSEDED: &str = "ledger.superseded";

/// Gives the file this name, with a number after it if an earlier file has the name.
pub fn set_aside(dir: &Path, name: &str) -> io::Result<()> {
    let (mut place, mut number) = (dir.join(name), 1);
    while place.exists() {
        number += 1;
        place = dir.join(format!("{name}.{number}"));
    }
    fs::rename(dir.join(FILE), &place)?;
    // This frees its reserve, for the file that follows it.
    drop(File::options().write(true).open(place).and_then(|file| file.set_len(file.metadata()?.len())));
    Ok(())
}

/// For a node's start, at which a file of no length would be taken for a new one.
pub fn set_aside_if_truncated(dir: &Path) {
    if fs::metadata(dir.join(FILE)).is_ok_and(|file| file.is_file() && file.len() == 0) {
        // If it cannot be renamed, it cannot be written either.
        drop(set_aside(dir, DAMAGED));
    }
}

/// Clears away the file of a closed `store` whose lineage has been replaced. Only one with a log is worth keeping.
pub fn supersede(dir: &Path, store: &Store) -> io::Result<()> {
    let has_log = store.contents().last_log_id().is_some();
    if has_log { set_aside(dir, SUPERSEDED) } else { fs::remove_file(dir.join(FILE)) }
}

/// Replaces a closed file that has no log by the latest [superseded](supersede) log of the `current` lineage or an earlier
/// one. It is of the current one if the node has followed a recovery and turned back. False if there is none. Blocks.
pub fn take_back(dir: &Path, current: Lineage) -> io::Result<bool> {
    let mut latest = None;
    for file in fs::read_dir(dir)? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with(SUPERSEDED) {
            let (_, contents) = load(&file.path(), &Pulse::default())?;
            let is_known = |it: &Lineage| it.cluster() == current.cluster() && *it <= current;
            let place = contents.directory.lineage.filter(is_known).zip(contents.last_log_id());
            latest = latest.max(place.zip(Some(file.path())));
        }
    }
    latest.map_or(Ok(false), |(_, path)| fs::rename(path, dir.join(FILE)).map(|()| true))
}
