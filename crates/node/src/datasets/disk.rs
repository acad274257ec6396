//! Dataset files on this node's disk, named by their hashes. Every call here blocks.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledger::{Digest, Lineage, uncache};
use parking_lot::{Mutex, RwLock};

use super::ailments::Ailments;
use super::backing::UNFINISHED;
use super::content::{Draft, Verified};
use super::history::{Note, NoteFile};
use super::names::Names;
use super::room::check_room;
use crate::memory::Account;

/// Checking this much of a file counts as progress.
const STEP_BYTES: u64 = 4 << 20;
const PAGE: usize = 4096;

type History = Box<dyn Fn() -> Option<Lineage> + Send>;

#[derive(Clone)]
pub struct Disk {
    pub(super) ailments: Ailments,
    folder: PathBuf,
    /// The files that have been saved or confirmed since the last sweep began, even in part. Held while erasing.
    saves: Arc<Mutex<HashSet<Digest>>>,
    /// Shared by the calls that are adding a file.
    adding: Arc<RwLock<()>>,
    /// Says which history new files are of, if the folder has a [note](super::history). Held while that is written.
    history: Arc<Mutex<Option<History>>>,
    names: Arc<Names>,
    progress: Arc<AtomicU64>,
    leaves_room: bool,
}

/// A check of one file that is under way.
pub struct Inspection {
    file: File,
    expected: Digest,
    hasher: blake3::Hasher,
}

impl Inspection {
    /// Hashes up to `bytes` more. Returns false at the end of a sound file, and an error if it is not sound.
    pub fn advance(&mut self, bytes: u64) -> io::Result<bool> {
        let before = self.hasher.count();
        let is_at_end = self.hasher.update_reader((&self.file).take(bytes))?.count() - before < bytes;
        if is_at_end && self.hasher.finalize() != self.expected {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "its bytes have changed"));
        }
        Ok(!is_at_end)
    }
}

impl Disk {
    /// Clears away writes that a crash cut short. It cannot fail: a node with a bad disk still computes.
    pub fn open(folder: PathBuf) -> Self {
        let paths = fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| is_draft(path)).for_each(|draft| drop(fs::remove_file(draft)));
        Self {
            ailments: Ailments::default(),
            folder,
            saves: Arc::default(),
            adding: Arc::default(),
            history: Arc::default(),
            names: Arc::default(),
            progress: Arc::default(),
            leaves_room: false,
        }
    }

    /// For a running node's folder, whose files [leave room](super::room) for its ledger.
    pub(super) fn leaving_room(self) -> Self {
        Self { leaves_room: true, ..self }
    }

    /// For a data folder. The first file that is saved in it begins its note of the `history`.
    pub fn noting(self, history: impl Fn() -> Option<Lineage> + Send + 'static) -> Self {
        *self.history.lock() = Some(Box::new(history));
        self
    }

    pub(super) fn note_file(&self) -> NoteFile {
        NoteFile::in_folder(&self.folder)
    }

    /// Files that have no note are taken for another history's, so it comes before the first of them. A failure costs
    /// no more than that.
    fn begin_note(&self) {
        if self.note_file().exists() {
            return;
        }
        let (lock, file) = (self.history.lock(), self.note_file());
        let is_first = || !file.exists() && self.list().is_ok_and(|files| files.is_empty());
        if let Some(history) = lock.as_ref().and_then(|history| history()).filter(|_| is_first()) {
            drop(file.write(&Note::of(history)));
        }
    }

    /// Returns once the note would survive a loss of power. A folder without files keeps none, unless `even_if_empty`.
    pub(super) fn keep_note(&self, note: &Note, even_if_empty: bool) -> io::Result<()> {
        if !even_if_empty && self.remove_note_if_empty() {
            return Ok(());
        }
        let _lock = self.history.lock();
        self.note_file()
            .write(note)
            .inspect_err(|error| tracing::warn!(%error, "cannot write the note of the history"))
    }

    /// False if there are files, or soon may be.
    pub fn remove_note_if_empty(&self) -> bool {
        let nothing_is_added = self.adding.try_write();
        let is_empty = nothing_is_added.is_some() && self.list().is_ok_and(|files| files.is_empty());
        if is_empty {
            self.note_file().remove();
        }
        is_empty
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Where files are [set aside](super::aside).
    pub(super) fn aside_folder(&self) -> PathBuf {
        self.folder.with_extension("superseded")
    }

    /// A count that grows while copies are being checked or fetched for this disk.
    pub fn progress(&self) -> u64 {
        self.progress.load(Relaxed)
    }

    pub fn note_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
    }

    /// Reads the start of any one file from the disk itself, to see that the disk lives. False if there is no file.
    pub fn probe(&self) -> io::Result<bool> {
        self.ailments.unless_hung(|| {
            let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
            let entries = match fs::read_dir(&self.folder) {
                Err(error) if is_absent(&error) => return Ok(false),
                entries => entries?,
            };
            for entry in entries {
                let entry = entry?;
                if !entry.file_type()?.is_file() || hash_of(&entry).is_none() {
                    continue;
                }
                let mut file = match File::open(entry.path()) {
                    Err(error) if is_absent(&error) => continue,
                    file => file?,
                };
                uncache(&file, NonZero::new(PAGE as u64));
                return file.read(&mut [0; PAGE]).map(|_| true);
            }
            Ok(false)
        })
    }

    /// For a file that is about to arrive.
    pub fn draft(&self, account: &Arc<Account>) -> Draft {
        Draft::new(self.folder.clone(), Some(account.clone())).watched_by(&self.ailments)
    }

    /// For a file that can be done without, and so takes no memory if the disk is full.
    pub fn spare_draft(&self) -> Draft {
        Draft::new(self.folder.clone(), None).watched_by(&self.ailments)
    }

    /// Whether there is a file with this name, sound or not. It may be set aside.
    pub fn has(&self, hash: &Digest) -> bool {
        let look = || fs::metadata(self.path(hash)).or_else(|_| fs::metadata(self.path_aside(hash)));
        self.ailments.unless_hung(look).is_ok()
    }

    pub fn check_room_for(&self, size: u64) -> io::Result<()> {
        self.ailments.unless_hung(|| check_room(&self.folder, size))
    }

    /// The whole file, if it is there and undamaged.
    pub fn read(&self, hash: &Digest) -> Option<Verified> {
        Verified::open_watched(&self.path(hash), *hash, &self.ailments).ok()
    }

    /// Begins to check a file against its hash.
    pub fn inspect(&self, hash: &Digest) -> io::Result<Inspection> {
        let file = self.ailments.unless_hung(|| File::open(self.path(hash)))?;
        uncache(&file, None);
        Ok(Inspection { file, expected: *hash, hasher: blake3::Hasher::new() })
    }

    /// One piece, unverified: whoever uses it checks it.
    pub fn chunk(&self, hash: &Digest, offset: u64, most: usize) -> io::Result<Vec<u8>> {
        self.ailments.unless_hung(|| {
            let mut file = File::open(self.path(hash))?;
            file.seek(SeekFrom::Start(offset))?;
            let mut chunk = Vec::with_capacity(most.min(file.metadata()?.len() as usize));
            file.take(most as u64).read_to_end(&mut chunk)?;
            Ok(chunk)
        })
    }

    /// Succeeds if the file is here, is sound, and would survive a loss of power. One that is set aside is brought back.
    pub fn confirm(&self, hash: &Digest) -> io::Result<()> {
        self.saves.lock().insert(*hash);
        let mut inspection = self.inspect(hash).or_else(|error| {
            let aside = self.path_aside(hash);
            if error.kind() != io::ErrorKind::NotFound || !aside.exists() {
                return Err(error);
            }
            self.link_or_copy(&aside, hash)?;
            tracing::info!(path = %aside.display(), "brought back a file that was set aside");
            self.inspect(hash)
        })?;
        while inspection.advance(STEP_BYTES)? {
            self.note_progress();
        }
        self.sync(&inspection.file)
    }

    /// Gives the file at a `path` a second name in this folder. That takes a copy if it is on another disk.
    pub(super) fn link_or_copy(&self, path: &Path, hash: &Digest) -> io::Result<()> {
        self.link(path, hash).or_else(|_| match self.read(hash) {
            Some(_) => Ok(()),
            None => self.write(&Verified::open(path, *hash)?),
        })
    }

    pub(super) fn link(&self, path: &Path, hash: &Digest) -> io::Result<()> {
        self.add(hash, || fs::hard_link(path, self.path(hash)))
    }

    /// Has `give_name` put a file into the folder. Whenever a sweep lists the folder, it or the next one hears of the file.
    fn add(&self, hash: &Digest, give_name: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _adding = self.adding.read();
        fs::create_dir_all(&self.folder)?;
        self.begin_note();
        self.saves.lock().insert(*hash);
        give_name().map(|()| _ = self.saves.lock().insert(*hash))
    }

    /// A file may have been copied here, or renamed a moment ago, and not be synced yet.
    pub(super) fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_all()?;
        self.names.sync(&self.folder)
    }

    /// Returns once the file would survive a loss of power. A damaged copy stays until a sound one is whole on
    /// the disk and takes its name.
    pub fn save(&self, file: &Verified) -> io::Result<()> {
        self.confirm(&file.hash).or_else(|_| self.write(file))
    }

    fn write(&self, file: &Verified) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let path = self.path(&file.hash);
        let draft = path.with_extension(format!("{:x}.{UNFINISHED}", rand::random::<u64>()));
        let copy = || {
            if self.leaves_room {
                check_room(&self.folder, file.content.size())?;
            }
            let mut out = File::create(&draft)?;
            io::copy(&mut file.reader(), &mut out).map(|_| out)
        };
        let made = match file.link(&draft) {
            Ok(linked) => file.check().map(|()| linked),
            Err(_) => copy(),
        };
        let synced = made.and_then(|out| out.sync_all());
        let written = synced.and_then(|()| self.add(&file.hash, || fs::rename(&draft, &path)));
        // Renaming leaves both names if another save has just linked the same file.
        drop(fs::remove_file(&draft));
        written?;
        self.names.sync(&self.folder)
    }

    /// The files that are here.
    pub(super) fn list(&self) -> io::Result<Vec<Digest>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        Ok(entries.iter().filter_map(hash_of).collect())
    }

    /// Returns the files that have been saved since the last sweep began. Only one sweep may be under way.
    pub(super) fn begin_sweep(&self) -> HashSet<Digest> {
        std::mem::take(&mut self.saves.lock())
    }

    /// Whether a save has begun during this sweep.
    pub(super) fn has_new_saves(&self) -> bool {
        !self.saves.lock().is_empty()
    }

    /// Returns those that may still be on the disk. It spares a file whose saving has begun during this sweep, which may be for
    /// a new upload of a file that was condemned a moment ago.
    pub fn erase(&self, condemned: &[Digest]) -> Vec<Digest> {
        let saves = self.saves.lock();
        let left =
            Vec::from_iter(condemned.iter().copied().filter(|it| saves.contains(it) || !self.remove(it)));
        drop(saves);
        let lasts = left.len() == condemned.len() || self.names.sync(&self.folder).is_ok();
        if lasts { left } else { condemned.to_vec() }
    }

    fn remove(&self, hash: &Digest) -> bool {
        let path = self.path(hash);
        match fs::remove_file(&path) {
            Ok(()) => tracing::info!(path = %path.display(), "removed a file that no dataset has"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot remove a file that no dataset has");
                return false;
            }
        }
        true
    }

    /// Removes a file if its bytes have changed. One that cannot be read stays, since that may pass.
    pub(super) fn discard_if_damaged(&self, hash: &Digest) -> io::Result<()> {
        let mut inspection = self.inspect(hash)?;
        let is_damaged =
            inspection.advance(u64::MAX).is_err_and(|it| it.kind() == io::ErrorKind::InvalidData);
        // A sound copy may be taking its name.
        let nothing_is_added = self.adding.try_write();
        let path = self.path(hash);
        if is_damaged
            && nothing_is_added.is_some()
            && path.metadata()?.ino() == inspection.file.metadata()?.ino()
        {
            fs::remove_file(&path)?;
            tracing::warn!(path = %path.display(), "removed a spare copy that was damaged");
        }
        Ok(())
    }

    pub(super) fn path(&self, hash: &Digest) -> PathBuf {
        self.folder.join(blake3::Hash::from(*hash).to_hex().as_str())
    }

    fn path_aside(&self, hash: &Digest) -> PathBuf {
        self.aside_folder().join(blake3::Hash::from(*hash).to_hex().as_str())
    }
}

fn hash_of(entry: &fs::DirEntry) -> Option<Digest> {
    blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()).ok().map(Digest::from)
}

/// Other programs' unfinished downloads end alike, but their names do not begin with a hash.
fn is_draft(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == UNFINISHED)
        && path.file_prefix().is_some_and(|name| blake3::Hash::from_hex(name.as_encoded_bytes()).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calls::CHUNK;

    #[test]
    fn a_file_that_was_saved_during_a_sweep_is_spared() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, file) = (Disk::open(folder.path().join("datasets")), Verified::of(b"file"));
        disk.save(&file).unwrap();
        disk.begin_sweep();
        disk.save(&file).unwrap();
        assert!(disk.erase(&[file.hash]) == [file.hash] && disk.read(&file.hash).is_some());
        disk.begin_sweep();
        assert!(disk.erase(&disk.list().unwrap()).is_empty() && disk.read(&file.hash).is_none());
    }

    #[test]
    fn a_damaged_file_is_not_read_and_is_saved_anew() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open(folder.path().join("datasets"));
        let bytes = b"x,y,value\n0,0,1\n";
        let file @ Verified { hash, .. } = &Verified::of(bytes);
        disk.save(file).unwrap();
        fs::write(disk.path(hash), b"x,y,value\n0,0,7\n").unwrap();
        assert!(disk.read(hash).is_none());
        disk.save(file).unwrap();
        assert_eq!(disk.read(hash).unwrap().content.chunk(0, CHUNK).unwrap(), bytes);
        assert_eq!(disk.chunk(hash, 10, CHUNK).unwrap(), &bytes[10..]);
    }
}
