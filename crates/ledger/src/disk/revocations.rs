//! The revoked tokens of a cluster of one, as an empty file each, named by the token's id.
//!
//! No other voter can tell that node that it has been given an older copy of its ledger. These files outlast that, even if a
//! whole older folder is copied over this one.

use std::fs::{self, File};
use std::io;
use std::path::Path;

pub const FOLDER: &str = "revoked";

/// Blocks.
pub fn note(dir: &Path, token: u64) -> io::Result<()> {
    let folder = dir.join(FOLDER);
    fs::create_dir_all(&folder)?;
    File::create(folder.join(token.to_string()))?;
    File::open(folder)?.sync_all()?;
    File::open(dir)?.sync_all()
}

/// It also makes the folder, so that a note needs no room once the disk is full. Blocks.
pub fn noted(dir: &Path) -> io::Result<Vec<u64>> {
    drop(fs::create_dir(dir.join(FOLDER)));
    let files = match fs::read_dir(dir.join(FOLDER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        listing => listing?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(files.iter().filter_map(|file| file.file_name().to_str()?.parse().ok()).collect())
}
