//! The ledger's file, checked at every reading.
//!
//! redb verifies its checksums only when it opens a file. Later it reads a page back unchecked, and may write it out again
//! under a fresh checksum. So this remembers a hash of each block as it was verified or written, and fails a read that differs.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use twox_hash::XxHash3_64;

use super::cache::reload;
use super::pulse::Pulse;
use super::reserve::may_shorten;

/// Every page is a whole number of these. Only the header is not, and it is read once.
const BLOCK: usize = 4096;
const UNKNOWN: u64 = 0;
static ZEROS: [u8; 16 * BLOCK] = [0; 16 * BLOCK];

#[derive(Debug)]
pub struct CheckedFile {
    file: FileBackend,
    /// The same file, for asking about its disk.
    handle: File,
    hashes: Mutex<Vec<u64>>,
    /// Where redb takes the file to end, if it has been left longer than that.
    end: Mutex<Option<u64>>,
    has_been_read: AtomicBool,
    pulse: Pulse,
}

impl CheckedFile {
    pub fn open(path: &Path, pulse: Pulse) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Self::new(file, pulse)
    }

    pub fn new(file: File, pulse: Pulse) -> io::Result<Self> {
        let (handle, hashes, end) = (file.try_clone()?, Mutex::default(), Mutex::default());
        Ok(Self { handle, file: FileBackend::new(file), hashes, end, has_been_read: false.into(), pulse })
    }

    /// Sets the length, but leaves the file longer unless it `may_shorten`. redb takes a tail for free pages, since a crash
    /// can leave one too.
    fn resize(&self, len: u64, may_shorten: bool) -> Result<(), BackendError> {
        self.hashes.lock().truncate(len as usize / BLOCK);
        let (mut end, actual) = (self.end.lock(), self.len()?);
        // What a growth adds must be zeros, also where it comes from such a tail.
        let stale = end.unwrap_or(actual)..len.min(actual);
        for offset in stale.clone().step_by(ZEROS.len()) {
            self.write(offset, &ZEROS[..ZEROS.len().min((stale.end - offset) as usize)])?;
        }
        if len > actual || may_shorten {
            self.pulse.during(|| self.file.set_len(len))?;
        }
        *end = (len < actual && !may_shorten).then_some(len);
        Ok(())
    }

    /// Visits each block that these bytes touch, with what is remembered of it, and its hash if they cover it.
    fn for_blocks(&self, offset: u64, bytes: &[u8], mut visit: impl FnMut(&mut u64, Option<u64>)) {
        let (start, mut hashes) = (offset as usize, self.hashes.lock());
        let blocks = start / BLOCK..(start + bytes.len()).div_ceil(BLOCK);
        if hashes.len() < blocks.end {
            hashes.resize(blocks.end, UNKNOWN);
        }
        for block in blocks {
            let whole = (block * BLOCK).checked_sub(start).and_then(|from| bytes.get(from..from + BLOCK));
            visit(&mut hashes[block], whole.map(XxHash3_64::oneshot));
        }
    }
}

impl StorageBackend for CheckedFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        // A sync may have failed since the file was last opened, even in another process. By now redb has locked it.
        if !self.has_been_read.swap(true, Relaxed) {
            reload(&self.handle, &self.pulse)?;
        }
        self.pulse.during(|| self.file.read(offset, out))?;
        let mut is_sound = true;
        self.for_blocks(offset, out, |known, found| match found {
            Some(found) if *known == UNKNOWN => *known = found,
            Some(found) => is_sound &= *known == found,
            None => {}
        });
        let damage = || io::Error::new(io::ErrorKind::InvalidData, "a page has changed on the disk").into();
        is_sound.then_some(()).ok_or_else(damage)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.for_blocks(offset, data, |known, written| *known = written.unwrap_or(UNKNOWN));
        self.pulse.during(|| self.file.write(offset, data))
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.resize(len, self.pulse.during(|| may_shorten(&self.handle)))
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.pulse.during(|| self.file.len())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.pulse.during(|| self.file.sync_data())
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_growth_adds_zeros_after_a_shortening_that_was_skipped() {
        let file = CheckedFile::new(tempfile::tempfile().unwrap(), Pulse::default()).unwrap();
        let mut bytes = vec![7; 40 * BLOCK];
        file.write(0, &bytes).unwrap();
        for blocks in [2, 1, 20, 50] {
            file.resize(blocks * BLOCK as u64, false).unwrap();
            assert_eq!(file.len().unwrap(), blocks.max(40) * BLOCK as u64);
        }
        file.read(0, &mut bytes).unwrap();
        assert!(bytes[..BLOCK].iter().all(|&it| it == 7) && bytes[BLOCK..].iter().all(|&it| it == 0));
    }
}
