//! Folders that a command is to fill: when one is free, and the draft in which the command works.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use tempfile::TempDir;

/// How the name of a draft begins.
const DRAFT: &str = ".cholla-draft-";
/// The file in a draft that its command keeps locked.
const LOCK: &str = "in-use";

pub fn is_empty(folder: &Path) -> bool {
    has_only(folder, |_| false)
}

/// Whether it is empty but for hidden things, such as drafts and snapshots, and what a fresh disk has.
pub fn is_free(folder: &Path) -> bool {
    has_only(folder, |name| name == "lost+found" || name.as_encoded_bytes().starts_with(b"."))
}

fn has_only(folder: &Path, is_allowed: impl Fn(&OsStr) -> bool) -> bool {
    match fs::read_dir(folder) {
        Ok(mut entries) => entries.all(|entry| entry.is_ok_and(|entry| is_allowed(&entry.file_name()))),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// A folder that is removed unless it is renamed: by its command or, if that is killed, by the next to begin one beside it.
/// Only its owner can read it, because it holds everyone's data.
pub struct Draft {
    /// Closed first, since a network's file system keeps an open file in its folder.
    lock: File,
    folder: TempDir,
}

impl Draft {
    pub fn begin_in(parent: &Path) -> io::Result<Self> {
        let owner_only = fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix(DRAFT).permissions(owner_only).tempdir_in(parent)?;
        let lock = tempfile::NamedTempFile::new_in(&folder)?;
        // Where there are no locks, no draft is taken for abandoned.
        drop(lock.as_file().try_lock());
        let draft = Self { lock: lock.persist(folder.path().join(LOCK))?, folder };
        fs::read_dir(parent)
            .into_iter()
            .flatten()
            .flatten()
            .for_each(|it| _ = draft.remove_if_abandoned(&it));
        Ok(draft)
    }

    fn remove_if_abandoned(&self, other: &fs::DirEntry) -> io::Result<()> {
        let name = other.file_name();
        let is_draft = name.to_string_lossy().starts_with(DRAFT) && self.path().file_name() != Some(&name);
        let is_mine = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
        if is_draft && is_mine(other.metadata()?) {
            File::options().write(true).open(other.path().join(LOCK))?.try_lock()?;
            // It goes all at once, so a command on a machine that does not share locks fails, and finishes no half of it.
            let taken = self.path().join(name);
            fs::rename(other.path(), &taken)?;
            fs::remove_dir_all(taken)?;
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// The folder, with nothing but what was put in it.
    pub fn finish(self) -> io::Result<TempDir> {
        fs::remove_file(self.path().join(LOCK))?;
        drop(self.lock);
        Ok(self.folder)
    }
}
