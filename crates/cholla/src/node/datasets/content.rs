//! The bytes of a dataset's file, wherever they are. A small file is kept in memory, and a large one on disk.
//! Every call here blocks.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledger::Digest;
use parking_lot::RwLock;

use crate::node::calls::CHUNK;

/// A longer file goes to disk.
const MOST_IN_MEMORY: usize = 64 << 20;
/// What a node with a full disk still takes.
pub const MOST_WITHOUT_A_DISK: usize = 256 << 20;

/// Clones share it. It can be read while a [`Draft`] is still adding to it.
#[derive(Clone, Default)]
pub struct Content(Arc<RwLock<Parts>>);

/// The first `on_disk` bytes of `file`, and then `in_memory`.
#[derive(Default)]
struct Parts {
    file: Option<File>,
    on_disk: u64,
    in_memory: Vec<u8>,
    /// A reading has failed, or has found another hash.
    damaged: AtomicBool,
}

/// Content that is arriving.
pub struct Draft {
    content: Content,
    hasher: blake3::Hasher,
    /// Where a nameless file is made if one is needed. The system erases it when it is closed, even by a crash.
    folder: PathBuf,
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

    pub fn bytes_in_memory(&self) -> usize {
        self.0.read().in_memory.capacity()
    }

    /// Whether it has changed on the disk since it was verified, as far as any reading has shown.
    pub fn is_damaged(&self) -> bool {
        self.0.read().damaged.load(Ordering::Relaxed)
    }

    /// Up to one chunk, unverified. It is empty only at the end.
    pub fn chunk(&self, offset: u64) -> io::Result<Vec<u8>> {
        let parts = self.0.read();
        let Some(file) = parts.file.as_ref().filter(|_| offset < parts.on_disk) else {
            let rest = parts.in_memory.get((offset - parts.on_disk) as usize..).unwrap_or_default();
            return Ok(rest[..rest.len().min(CHUNK)].to_vec());
        };
        let mut chunk = vec![0; (parts.on_disk - offset).min(CHUNK as u64) as usize];
        file.read_exact_at(&mut chunk, offset).map(|()| chunk)
    }
}

impl Draft {
    pub fn new(folder: PathBuf) -> Self {
        Self { content: Content::default(), hasher: blake3::Hasher::new(), folder }
    }

    pub fn content(&self) -> &Content {
        &self.content
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        let parts = &mut *self.content.0.write();
        parts.in_memory.extend_from_slice(bytes);
        if parts.on_disk == 0 && parts.in_memory.len() <= MOST_IN_MEMORY {
            return Ok(());
        }
        let mut flush = || {
            let file = match &mut parts.file {
                Some(file) => file,
                none => none.insert(
                    fs::create_dir_all(&self.folder).and_then(|()| tempfile::tempfile_in(&self.folder))?,
                ),
            };
            file.write_all_at(&parts.in_memory, parts.on_disk)?;
            parts.on_disk += std::mem::take(&mut parts.in_memory).len() as u64;
            Ok(())
        };
        flush()
            .or_else(|error| if parts.in_memory.len() <= MOST_WITHOUT_A_DISK { Ok(()) } else { Err(error) })
    }

    pub fn finish(self) -> Verified {
        self.content.0.write().in_memory.shrink_to_fit();
        Verified { hash: self.hasher.finalize().into(), content: self.content }
    }
}

impl Verified {
    /// Fails with [`io::ErrorKind::InvalidData`] if the file has another hash.
    pub fn open(mut file: File, hash: Digest) -> io::Result<Self> {
        let mut parts = Parts { on_disk: file.metadata()?.len(), ..Parts::default() };
        if parts.on_disk <= MOST_IN_MEMORY as u64 {
            file.read_to_end(&mut parts.in_memory)?;
            parts.on_disk = 0;
        } else {
            parts.file = Some(file);
        }
        let opened = Self { hash, content: Content(Arc::new(RwLock::new(parts))) };
        opened.check().map(|()| opened)
    }

    /// Reads it through, to see that it still has its hash.
    pub fn check(&self) -> io::Result<()> {
        io::copy(&mut self.reader(), &mut io::sink()).map(drop)
    }

    /// A disk can damage a file after it was verified. So every reading hashes it again, and fails at the end if
    /// the hash differs.
    pub fn reader(&self) -> impl BufRead + use<> {
        let (chunk, hasher) = Default::default();
        BufReader::new(Reader { file: self.clone(), chunk, hasher })
    }
}

impl geometry::Source for Verified {
    fn open(&self) -> Box<dyn BufRead + '_> {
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
    /// Has taken all chunks so far, and so also counts them.
    hasher: blake3::Hasher,
}

impl Reader {
    fn next_chunk(&mut self) -> io::Result<Vec<u8>> {
        let chunk = self.file.content.chunk(self.hasher.count())?;
        if chunk.is_empty() && self.hasher.finalize() != self.file.hash {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a node's copy of the file is damaged"));
        }
        self.hasher.update(&chunk);
        Ok(chunk)
    }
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
        let mut draft = Draft::new(std::env::temp_dir());
        draft.append(bytes).unwrap();
        draft.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn large(folder: PathBuf) -> Verified {
        let mut draft = Draft::new(folder);
        (0..70).for_each(|byte| draft.append(&vec![byte; 1_000_000]).unwrap());
        draft.finish()
    }

    #[test]
    fn a_large_file_leaves_memory_and_later_damage_is_noticed() {
        let file = large(std::env::temp_dir());
        assert_eq!(file.content.bytes_in_memory(), 0);
        assert_eq!(io::copy(&mut file.reader(), &mut io::sink()).unwrap(), 70_000_000);
        file.content.0.read().file.as_ref().unwrap().write_all_at(b"!", 12_345_678).unwrap();
        assert!(io::copy(&mut file.reader(), &mut io::sink()).is_err());
    }

    #[test]
    fn without_a_disk_it_stays_in_memory() {
        let file = large("/dev/null/folder".into());
        assert_eq!(io::copy(&mut file.reader(), &mut io::sink()).unwrap(), 70_000_000);
    }
}
