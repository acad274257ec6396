//! The folder of files that are set aside. Each may be the only copy of a dataset that the ledger has forgotten.
//!
//! A file is kept for [`KEPT_FOR`] from its time of modification, which is set when it arrives. Only the time counts in which
//! the node was running, since a long stop looks just like a clock that has jumped ahead.
//!
//! A file is set aside by a second name, which takes no room. If the datasets have a disk of their own, the folder is therefore
//! on that disk, and a symbolic link leads to it. Every call here blocks.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use ledger::Digest;

use super::Disk;

const KEPT_FOR: Duration = Duration::from_secs(14 * 24 * 3600);
/// A longer time between two reviews means that the node was down, or that its clock has jumped.
const LONGEST_GAP: Duration = Duration::from_secs(3600);
/// The status names this many files of each node.
const MOST_LISTED: usize = 20;
/// The name of the folder within that of the datasets, if it is there.
const INNER: &str = "superseded";
const NOTICE: &str = "README";
const NOTICE_TEXT: &str = "These files may belong to datasets that the cluster has forgotten. `cholla status` lists them.\n\
    Each is erased once the node has run for 14 days. Upload again what you want of them, or move it elsewhere.\n";

#[derive(Clone)]
pub struct Aside {
    datasets: Disk,
    aside: Disk,
}

impl Aside {
    pub fn of(datasets: &Disk) -> Self {
        Self { datasets: datasets.clone(), aside: Disk::open(datasets.aside_folder()).leaving_room() }
    }

    /// Fails if the folder has files where it is now.
    fn move_within(&self) -> io::Result<()> {
        let (outer, inner) = (self.aside.folder(), self.datasets.folder().join(INNER));
        if !self.aside.list()?.is_empty() {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        fs::create_dir_all(inner)?;
        if !outer.is_symlink() {
            drop(fs::remove_file(outer.join(NOTICE)));
            drop(fs::remove_dir(outer));
            let name = self.datasets.folder().file_name().unwrap_or_default();
            std::os::unix::fs::symlink(Path::new(name).join(INNER), outer)?;
        }
        Ok(())
    }

    pub fn files(&self) -> Vec<Digest> {
        // The link may have been removed, or the datasets' disk may have come to a new data folder.
        if !self.aside.folder().is_symlink() && self.datasets.folder().join(INNER).exists() {
            drop(self.move_within());
        }
        self.aside.list().unwrap_or_default()
    }

    /// Keeps these files of the datasets' folder here as well. Returns those for which that failed.
    pub fn take(&self, mut files: HashSet<Digest>) -> HashSet<Digest> {
        let warn = |error: &io::Error| tracing::warn!(%error, "cannot set a file aside");
        files.retain(|hash| self.take_one(hash).inspect_err(warn).is_err());
        files
    }

    fn take_one(&self, hash: &Digest) -> io::Result<()> {
        let (from, to) = (self.datasets.path(hash), self.aside.path(hash));
        if !from.try_exists()? {
            return Ok(());
        }
        let is_on_another_disk = |error: io::Error| error.kind() == io::ErrorKind::CrossesDevices;
        let leads_nowhere = self.aside.folder().is_symlink() && !self.aside.folder().exists();
        let linked = self.aside.link(&from, hash);
        if linked.is_err() {
            if leads_nowhere || linked.is_err_and(is_on_another_disk) {
                drop(self.move_within());
            }
            self.aside.link_or_copy(&from, hash)?;
        }
        let file = File::open(&to)?;
        file.set_modified(SystemTime::now())?;
        tracing::warn!(path = %to.display(), "set aside a file that the ledger may have forgotten");
        self.aside.sync(&file)
    }

    /// Of these `files`, brings back those that the ledger wants, and erases those whose time is up. Returns what is then
    /// here and not among the datasets.
    pub fn review(&self, files: &[Digest], unwanted: &HashSet<Digest>) -> Option<api::SetAside> {
        if files.is_empty() {
            return None;
        }
        let notice = self.aside.folder().join(NOTICE);
        if !notice.exists() {
            drop(fs::write(&notice, NOTICE_TEXT));
        }
        let (now, mut kept) = (SystemTime::now(), Vec::new());
        let is_timed = self.skip_gap(files, now).is_ok();
        for hash in files {
            let path = self.aside.path(hash);
            let left = KEPT_FOR.saturating_sub(age(&path, now).filter(|_| is_timed).unwrap_or_default());
            let is_wanted = !unwanted.contains(hash);
            let is_in_use = || self.datasets.path(hash).exists();
            // Confirming a copy brings it back.
            let is_needed =
                is_wanted && (left.is_zero() || !is_in_use()) && self.datasets.confirm(hash).is_err();
            if left.is_zero() && !is_needed && fs::remove_file(&path).is_ok() {
                tracing::warn!(path = %path.display(), "erased a file that was set aside 14 days ago");
            } else if !is_in_use()
                && let Ok(metadata) = path.metadata()
            {
                let name = blake3::Hash::from(*hash).to_string();
                kept.push(api::FileAside { name, bytes: metadata.len(), seconds_left: left.as_secs() });
            }
        }
        kept.sort_by_key(|file| file.seconds_left);
        let (count, bytes) = (kept.len() as u64, kept.iter().map(|file| file.bytes).sum());
        kept.truncate(MOST_LISTED);
        // To remove a link would erase nothing.
        let folder = self.aside.folder();
        let folder = fs::read_link(folder).map_or(folder.into(), |target| folder.with_file_name(target));
        let folder = folder.display().to_string();
        (count > 0).then_some(api::SetAside { folder, count, bytes, files: kept })
    }

    /// Makes the `files` younger by the time since the last review, if that is long. An empty file has that review's time.
    /// If there is none, their days begin now: earlier releases kept them for good.
    fn skip_gap(&self, files: &[Digest], now: SystemTime) -> io::Result<()> {
        let reviewed = self.datasets.folder().with_extension("reviewed");
        let gap = Some(age(&reviewed, now).unwrap_or(Duration::MAX)).filter(|&gap| gap > LONGEST_GAP);
        for path in files.iter().map(|hash| self.aside.path(hash)) {
            // A clock that was ahead has left dates in the future, which have no age.
            if let Some(age) = age(&path, now).filter(|age| gap.is_some() || age.is_zero()) {
                File::open(path)?.set_modified(now - age.saturating_sub(gap.unwrap_or_default()))?;
            }
        }
        File::create(reviewed)?.set_modified(now)
    }
}

/// Nothing if there is no such file.
fn age(path: &Path, now: SystemTime) -> Option<Duration> {
    let modified = path.metadata().and_then(|metadata| metadata.modified()).ok()?;
    Some(now.duration_since(modified).unwrap_or_default())
}
