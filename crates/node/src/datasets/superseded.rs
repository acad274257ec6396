//! Setting aside the files that a recovery has forgotten. They may be the only copies of acknowledged datasets.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use ledger::Digest;

/// Names the recovery that the files in a `folder` have been sorted after.
fn note_beside(folder: &Path) -> PathBuf {
    folder.with_extension("recoveries")
}

/// Whether the `folder` has yet to be sorted after this `recovery`.
pub fn is_due(folder: &Path, recovery: &str) -> bool {
    fs::read_to_string(note_beside(folder)).ok().as_deref() != Some(recovery)
}

/// Gives those of the `forgotten` files that are in the `folder` a second name outside it, so that they may be erased there.
pub fn set_aside(folder: &Path, forgotten: &[Digest], recovery: &str) -> io::Result<()> {
    let aside = folder.with_extension("superseded");
    let names = forgotten.iter().map(|&hash| blake3::Hash::from(hash).to_string());
    for name in names.filter(|name| folder.join(name).exists() && !aside.join(name).exists()) {
        fs::create_dir_all(&aside)?;
        fs::hard_link(folder.join(&name), aside.join(&name))?;
        File::open(&aside)?.sync_all()?;
        tracing::warn!(path = %aside.join(name).display(), "set aside a file that the recovery does not name");
    }
    fs::write(note_beside(folder), recovery)
}
