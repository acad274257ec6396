//! The bytes of a dataset's file, wherever they are. A few small files are kept in memory, and the rest on disk.
//! Every call here blocks.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledger::Digest;
use parking_lot::{Mutex, RwLock};

use super::ailments::Ailments;
use super::backing::{Backing, Short};
use super::room::{Dispensable, check_free_room, check_room, lend_room_to};
use crate::memory::{Account, Reservation};

/// The owner of the memory that files take for want of a disk.
pub(super) const FILES: &str = "";
/// What a reader has in hand.
const READ_BYTES: usize = 128 << 10;

/// Clones share it. It can be read while a [`Draft`] is still adding to it.
#[derive(Clone, Default)]
pub struct Content(Arc<RwLock<Parts>>);

/// The first `on_disk` bytes of `file`, and then `in_memory`.
#[derive(Default)]
struct Parts {
    file: Option<Backing>,
    on_disk: u64,
    in_memory: Vec<u8>,
    short: Short,
    /// For `in_memory`, if that is there only because the disk is full.
    reservation: Option<Reservation>,
    /// `file` has been offered a lasting name.
    was_linked: AtomicBool,
    /// A reading has failed, or has found another hash.
    damaged: AtomicBool,
    /// For each chunk, a short hash of all up to its end, from the first reading that got so far. A parser that stops at
    /// a bad row never comes to the file's own hash, so only a second reading can show that it was given a wrong byte.
    seen: Mutex<Vec<[u8; 8]>>,
    /// Of the disk that `file` is on.
    ailments: Ailments,
}

impl Dispensable for RwLock<Parts> {
    fn empty(&self) {
        // The write that lacks room may be its own.
        if let Some(mut parts) = self.try_write_for(Duration::from_secs(1)) {
            *parts = Parts { ailments: parts.ailments.clone(), ..Parts::default() };
        }
    }
}

/// Content that is arriving.
pub struct Draft {
    content: Content,
    hasher: blake3::Hasher,
    /// Where a temporary file is made if one is needed.
    folder: PathBuf,
    /// Asked for memory if the disk is full.
    account: Option<Arc<Account>>,
}

/// A whole file, with the hash that it was seen to have.
#[derive(Clone)]
pub struct Verified {
    pub hash: Digest,
    pub content: Content,
}

impl Content {
    pub fn size(&self) -> u64 {
        let parts = self.0.read();
        parts.on_disk + parts.in_memory.len() as u64
    }

    /// Whether it has had to stay in memory for want of a disk.
    pub fn holds_a_reservation(&self) -> bool {
        self.0.read().reservation.is_some()
    }

    /// Whether it has changed on the disk since it was verified, as far as any reading has shown.
    pub fn is_damaged(&self) -> bool {
        self.0.read().damaged.load(Ordering::Relaxed)
    }

    /// Up to `most` bytes, unverified. It is empty only at the end.
    pub fn chunk(&self, offset: u64, most: usize) -> io::Result<Vec<u8>> {
        let parts = self.0.read();
        let Some(file) = parts.file.as_ref().filter(|_| offset < parts.on_disk) else {
            let rest = parts.in_memory.get((offset - parts.on_disk) as usize..).unwrap_or_default();
            return Ok(rest[..rest.len().min(most)].to_vec());
        };
        let mut chunk = vec![0; (parts.on_disk - offset).min(most as u64) as usize];
        parts
            .ailments
            .pulse
            .during(|| file.with(|file| file.read_exact_at(&mut chunk, offset)))
            .map(|()| chunk)
    }
}

impl Draft {
    pub fn new(folder: PathBuf, account: Option<Arc<Account>>) -> Self {
        Self { content: Content::default(), hasher: blake3::Hasher::new(), folder, account }
    }

    pub(super) fn watched_by(self, ailments: &Ailments) -> Self {
        self.content.0.write().ailments = ailments.clone();
        self
    }

    /// It may then lose all its bytes at any time, and start again from none.
    pub fn dispensable(self) -> Self {
        lend_room_to(Arc::<RwLock<Parts>>::downgrade(&self.content.0));
        self
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        check_free_room(&self.folder, bytes).is_ok()
    }

    pub fn content(&self) -> &Content {
        &self.content
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        let parts = &mut *self.content.0.write();
        parts.in_memory.extend_from_slice(bytes);
        if parts.on_disk == 0 && parts.short.grows_to(parts.in_memory.len() as u64) {
            return Ok(());
        }
        let ailments = parts.ailments.clone();
        let flush = || -> io::Result<()> {
            let file = match &mut parts.file {
                Some(file) => file,
                none => none.insert(Backing::temporary(&self.folder)?),
            };
            check_room(&self.folder, parts.in_memory.len() as u64)?;
            file.with(|file| file.write_all_at(&parts.in_memory, parts.on_disk))?;
            parts.on_disk += std::mem::take(&mut parts.in_memory).len() as u64;
            Ok(())
        };
        let Err(error) = ailments.unless_hung(flush) else { return Ok(()) };
        if parts.reservation.as_ref().is_none_or(|it| it.bytes() < 2 * parts.in_memory.len() as u64) {
            // The vector doubles as it grows, and has both its sizes for a moment.
            parts.reservation = None;
            let bytes = 3 * parts.in_memory.len() as u64;
            let reservation = self.account.as_ref().and_then(|it| it.try_reserve(FILES, bytes));
            parts.reservation = Some(reservation.ok_or(error).inspect_err(|_| ailments.note_shortage())?);
        }
        Ok(())
    }

    /// The hash of what has been appended.
    pub fn hasher(&self) -> &blake3::Hasher {
        &self.hasher
    }

    pub fn finish(self) -> Verified {
        self.content.0.write().in_memory.shrink_to_fit();
        Verified { hash: self.hasher.finalize().into(), content: self.content }
    }
}

impl Verified {
    /// Fails with [`io::ErrorKind::InvalidData`] if the file has another hash.
    pub fn open(path: &Path, hash: Digest) -> io::Result<Self> {
        Self::open_watched(path, hash, &Ailments::default())
    }

    pub(super) fn open_watched(path: &Path, hash: Digest, ailments: &Ailments) -> io::Result<Self> {
        let mut file = ailments.unless_hung(|| File::open(path))?;
        let mut parts = Parts {
            on_disk: ailments.pulse.during(|| file.metadata())?.len(),
            ailments: ailments.clone(),
            ..Parts::default()
        };
        if parts.short.grows_to(parts.on_disk) {
            ailments.pulse.during(|| file.read_to_end(&mut parts.in_memory))?;
            parts.on_disk = 0;
        } else {
            parts.file = Some(Backing::stored(file, path));
        }
        let opened = Self { hash, content: Content(Arc::new(RwLock::new(parts))) };
        opened.check().map(|()| opened)
    }

    /// Reads it through, to see that it still has its hash.
    pub fn check(&self) -> io::Result<()> {
        io::copy(&mut self.reader(), &mut io::sink()).map(drop)
    }

    /// Gives a draft's file this name, if the system can. That spares the disk a second copy.
    ///
    /// It works only once. If that sync fails, a later one would succeed without writing the same pages.
    pub fn link(&self, path: &Path) -> io::Result<File> {
        let parts = self.content.0.read();
        let is_first = !parts.was_linked.swap(true, Ordering::Relaxed);
        let file = parts.file.as_ref().filter(|_| is_first && parts.in_memory.is_empty());
        file.ok_or(io::ErrorKind::Unsupported)?.link(path)?;
        File::open(path)
    }

    /// A disk can damage a file after it was verified. So every reading hashes it again, and fails at the end if
    /// the hash differs.
    pub fn reader(&self) -> impl BufRead + use<> {
        let (chunk, hasher) = Default::default();
        BufReader::new(Reader { file: self.clone(), chunk, chunks: 0, hasher })
    }
}

impl geometry::Source for Verified {
    fn text(&self, _: usize) -> Box<dyn BufRead + '_> {
        Box::new(self.reader())
    }
}

impl fmt::Debug for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a file of {} bytes", self.content.size())
    }
}

struct Reader {
    file: Verified,
    chunk: io::Cursor<Vec<u8>>,
    chunks: usize,
    /// Has taken all chunks so far, and so also counts their bytes.
    hasher: blake3::Hasher,
}

impl Reader {
    fn next_chunk(&mut self) -> io::Result<Vec<u8>> {
        geometry::checkpoint();
        let chunk = self.file.content.chunk(self.hasher.count(), READ_BYTES)?;
        let hash = self.hasher.update(&chunk).finalize();
        let is_sound = if chunk.is_empty() { hash == self.file.hash } else { self.agrees_with_others(hash) };
        if is_sound { Ok(chunk) } else { Err(damage()) }
    }

    /// About the chunks so far, which have this `hash`.
    fn agrees_with_others(&mut self, hash: blake3::Hash) -> bool {
        let (parts, own) = (self.file.content.0.read(), std::array::from_fn(|byte| hash.as_bytes()[byte]));
        let mut seen = parts.seen.lock();
        if seen.len() == self.chunks {
            seen.push(own);
        }
        self.chunks += 1;
        seen[self.chunks - 1] == own
    }
}

pub(super) fn damage() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a node's copy of the file is damaged, or could not be read")
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.fill_buf()?.is_empty() {
            let chunk = self.next_chunk();
            let mark = |_: &_| self.file.content.0.read().damaged.store(true, Ordering::Relaxed);
            self.chunk = io::Cursor::new(chunk.inspect_err(mark)?);
        }
        self.chunk.read(buffer)
    }
}

#[cfg(test)]
impl Verified {
    pub fn of(bytes: &[u8]) -> Self {
        let mut draft = Draft::new(std::env::temp_dir(), None);
        draft.append(bytes).unwrap();
        draft.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn large(folder: PathBuf) -> Verified {
        let budget = crate::Budget::new(1 << 30, None).unwrap();
        let mut draft = Draft::new(folder, Some(Account::new(budget, 1)));
        (0..70).for_each(|byte| draft.append(&vec![byte; 1_000_000]).unwrap());
        draft.finish()
    }

    #[test]
    fn a_large_file_leaves_memory_and_later_damage_is_noticed() {
        let file = large(std::env::temp_dir());
        assert!(file.content.0.read().in_memory.is_empty());
        assert_eq!(io::copy(&mut file.reader(), &mut io::sink()).unwrap(), 70_000_000);
        file.content.0.read().file.as_ref().unwrap().with(|it| it.write_all_at(b"!", 12_345_678)).unwrap();
        assert!(io::copy(&mut file.reader(), &mut io::sink()).is_err());
    }

    #[test]
    fn a_wrong_byte_is_noticed_though_its_reading_stops_early_and_it_does_not_recur() {
        let file = large(std::env::temp_dir());
        let write = |byte: &[u8]| {
            file.content.0.read().file.as_ref().unwrap().with(|it| it.write_all_at(byte, 5)).unwrap()
        };
        write(b"!");
        file.reader().read_exact(&mut [0; 10]).unwrap();
        write(&[0]);
        assert!(file.check().is_err());
    }

    #[test]
    fn only_a_dispensable_draft_is_emptied_for_a_file_that_lacks_room() {
        let draft = || Draft::new(std::env::temp_dir(), None);
        let mut drafts = [draft(), draft().dispensable()];
        drafts.iter_mut().for_each(|it| it.append(&vec![1; 1 << 20]).unwrap());
        assert!(check_room(&std::env::temp_dir(), 1 << 60).is_err());
        assert_eq!(drafts.map(|it| it.content().size()), [1 << 20, 0]);
    }

    #[test]
    fn a_draft_is_not_linked_again_after_a_save_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        let (named, path) = (tempfile::NamedTempFile::new_in(&folder).unwrap(), folder.path().join("saved"));
        let file = Verified::of(b"");
        file.content.0.write().file = Some(Backing::Temporary(named.into_temp_path()));
        file.link(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        assert!(file.link(&path).is_err());
    }

    #[test]
    fn without_a_disk_it_stays_in_memory() {
        let file = large("/dev/null/folder".into());
        assert_eq!(io::copy(&mut file.reader(), &mut io::sink()).unwrap(), 70_000_000);
        assert!(file.content.holds_a_reservation());
    }
}
