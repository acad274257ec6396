//! Dataset files on this node's disk, named by their hashes. Every call here blocks.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;

use ledger::Digest;
use parking_lot::Mutex;

use super::content::{Draft, Verified};
use crate::node::calls::CHUNK;

const UNFINISHED: &str = "part";

#[derive(Clone)]
pub struct Disk {
    folder: PathBuf,
    /// How many saves have begun. Held while erasing.
    saves: Arc<Mutex<u64>>,
}

/// The files that were on the disk at one moment.
pub struct Inventory {
    pub hashes: Vec<Digest>,
    saves: u64,
}

impl Disk {
    /// Clears away writes that a crash cut short. It cannot fail: a node with a bad disk still computes.
    pub fn open(folder: PathBuf) -> Self {
        let paths = fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let drafts = paths.filter(|path| path.extension().is_some_and(|extension| extension == UNFINISHED));
        drafts.for_each(|draft| drop(fs::remove_file(draft)));
        Self { folder, saves: Arc::default() }
    }

    /// For a file that is about to arrive.
    pub fn draft(&self) -> Draft {
        Draft::new(self.folder.clone())
    }

    /// The whole file, if it is there and undamaged.
    pub fn read(&self, hash: &Digest) -> Option<Verified> {
        let path = self.path(hash);
        let damaged = |error: &io::Error| tracing::warn!(path = %path.display(), %error, "a dataset is damaged, and will be fetched again");
        Verified::open(File::open(&path).ok()?, *hash).inspect_err(damaged).ok()
    }

    /// One piece, unverified: whoever assembles the file checks it.
    pub fn chunk(&self, hash: &Digest, offset: u64) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.path(hash))?;
        file.seek(SeekFrom::Start(offset))?;
        let mut chunk = Vec::new();
        file.take(CHUNK as u64).read_to_end(&mut chunk)?;
        Ok(chunk)
    }

    /// Returns once the file would survive a loss of power.
    pub fn save(&self, file: &Verified) -> io::Result<()> {
        *self.saves.lock() += 1;
        fs::create_dir_all(&self.folder)?;
        let path = self.path(&file.hash);
        if self.read(&file.hash).is_some() {
            // It may have been copied here, or renamed a moment ago, and not be synced yet.
            File::open(&path)?.sync_all()?;
        } else {
            let draft = path.with_extension(format!("{:x}.{UNFINISHED}", rand::random::<u64>()));
            let written = File::create(&draft).and_then(|mut out| {
                io::copy(&mut file.reader(), &mut out)?;
                out.sync_all()?;
                fs::rename(&draft, &path)
            });
            written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        }
        // The file's name must last too, and so must the folder's.
        File::open(&self.folder)?.sync_all()?;
        File::open(self.folder.join(".."))?.sync_all()
    }

    pub fn inventory(&self) -> Inventory {
        let saves = *self.saves.lock();
        let names = fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|entry| entry.file_name());
        let hashes = names.filter_map(|name| blake3::Hash::from_hex(name.as_encoded_bytes()).ok());
        Inventory { hashes: hashes.map(Digest::from).collect(), saves }
    }

    /// Erases nothing, and returns false, if a save has begun since `inventory`: it may be for a new upload of
    /// a file that was condemned a moment ago.
    pub fn erase(&self, condemned: &[Digest], inventory: &Inventory) -> bool {
        let saves = self.saves.lock();
        if *saves != inventory.saves {
            return condemned.is_empty();
        }
        for path in condemned.iter().map(|hash| self.path(hash)) {
            match fs::remove_file(&path) {
                Ok(()) => tracing::info!(path = %path.display(), "erased a deleted dataset"),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "cannot erase a deleted dataset")
                }
            }
        }
        true
    }

    fn path(&self, hash: &Digest) -> PathBuf {
        self.folder.join(blake3::Hash::from(*hash).to_hex().as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_was_saved_during_a_sweep_is_spared() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, file) = (Disk::open(folder.path().join("datasets")), Verified::of(b"file"));
        disk.save(&file).unwrap();
        let inventory = disk.inventory();
        disk.save(&file).unwrap();
        assert!(!disk.erase(&inventory.hashes, &inventory) && disk.read(&file.hash).is_some());
        assert!(disk.erase(&inventory.hashes, &disk.inventory()) && disk.read(&file.hash).is_none());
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
        assert_eq!(disk.read(hash).unwrap().content.chunk(0).unwrap(), bytes);
        assert_eq!(disk.chunk(hash, 10).unwrap(), &bytes[10..]);
    }
}
