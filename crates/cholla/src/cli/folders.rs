//! Folders that a command is to fill: when one is free, and the draft in which the command works.

use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::TempDir;

/// How the name of a draft's hidden folder begins.
const DRAFT: &str = ".cholla-draft-";
/// The file in that folder which its command keeps locked.
const LOCK: &str = "in-use";
/// The folder beside that file, in which the command works.
const CONTENTS: &str = "contents";
const OWNER_ONLY: u32 = 0o700;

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
///
/// It lies in a hidden folder beside a locked file. A hidden folder without a held lock is abandoned, whatever else it has.
pub struct Draft {
    /// Closed first, since a network's file system keeps an open file in its folder.
    _lock: File,
    hidden: TempDir,
    path: PathBuf,
}

impl Draft {
    pub fn begin_in(parent: &Path) -> io::Result<Self> {
        let draft = loop {
            if let Some(draft) = Self::try_begin_in(parent)? {
                break draft;
            }
        };
        fs::read_dir(parent)
            .into_iter()
            .flatten()
            .flatten()
            .for_each(|it| _ = draft.remove_if_abandoned(&it));
        Ok(draft)
    }

    /// Nothing if another command took the hidden folder for abandoned before it was locked.
    fn try_begin_in(parent: &Path) -> io::Result<Option<Self>> {
        let owner_only = fs::Permissions::from_mode(OWNER_ONLY);
        let hidden = tempfile::Builder::new().prefix(DRAFT).permissions(owner_only).tempdir_in(parent)?;
        let path = hidden.path().join(CONTENTS);
        let locked = open_lock(hidden.path()).and_then(|lock| {
            // Where there are no locks, no draft is taken for abandoned.
            if let Err(TryLockError::WouldBlock) = lock.try_lock() {
                return Ok(None);
            }
            fs::DirBuilder::new().mode(OWNER_ONLY).create(&path).map(|()| Some(lock))
        });
        match locked {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            locked => Ok(locked?.map(|_lock| Self { _lock, hidden, path })),
        }
    }

    fn remove_if_abandoned(&self, other: &fs::DirEntry) -> io::Result<()> {
        let name = other.file_name();
        let is_draft =
            name.to_string_lossy().starts_with(DRAFT) && self.hidden.path().file_name() != Some(&name);
        let is_mine = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
        if is_draft && is_mine(other.metadata()?) {
            let lock = open_lock(&other.path())?;
            lock.try_lock()?;
            // It goes all at once, so a command on a machine that does not share locks fails, and finishes no half of it.
            let taken = self.hidden.path().join(name);
            fs::rename(other.path(), &taken)?;
            drop(lock);
            fs::remove_dir_all(taken)?;
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

fn open_lock(hidden: &Path) -> io::Result<File> {
    File::options().append(true).create(true).open(hidden.join(LOCK))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_whose_command_was_killed_at_any_step_is_removed() {
        let parent = tempfile::tempdir().unwrap();
        for (nth, files) in [&[][..], &[LOCK], &[LOCK, "ledger"], &["ledger"]].into_iter().enumerate() {
            let left = parent.path().join(format!("{DRAFT}{nth}"));
            fs::create_dir(&left).unwrap();
            files.iter().for_each(|name| fs::write(left.join(name), "").unwrap());
        }
        drop(Draft::begin_in(parent.path()).unwrap());
        assert!(is_empty(parent.path()));
    }

    #[test]
    fn drafts_that_begin_together_spare_each_other() {
        let parent = tempfile::tempdir().unwrap();
        let work = || {
            for _ in 0..200 {
                let draft = Draft::begin_in(parent.path()).unwrap();
                assert!(is_empty(draft.path()));
                fs::write(draft.path().join("ledger"), "").unwrap();
                fs::remove_file(draft.path().join("ledger")).unwrap();
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(work)));
    }
}
