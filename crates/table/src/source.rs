//! Where a table's bytes are, and what reading them may take.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;

/// Bytes that can be read any number of times, from any offset.
pub trait Source: Send + Sync {
    /// How many there are.
    fn size(&self) -> u64;
    /// Like [`Read::read`], from this offset.
    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
}

impl Source for Bytes {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.get(offset as usize..).unwrap_or_default().read(buffer)
    }
}

impl Source for File {
    fn size(&self) -> u64 {
        self.metadata().map_or(0, |about| about.len())
    }

    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_at(buffer, offset)
    }
}

/// A reader of all that follows `start` in a source.
#[derive(Clone)]
pub struct Cursor {
    source: Arc<dyn Source>,
    start: u64,
    end: u64,
    offset: u64,
}

impl Cursor {
    /// Its offsets count from `start`.
    pub fn new(source: Arc<dyn Source>, start: u64) -> Self {
        Self { source, start, end: u64::MAX, offset: 0 }
    }

    pub(crate) fn at(&self, offset: u64) -> Self {
        Self { offset, ..self.clone() }
    }

    pub(crate) fn size(&self) -> u64 {
        self.source.size().min(self.end).saturating_sub(self.start)
    }

    /// Takes off its first bytes, as a file of their own.
    pub(crate) fn split_off(&mut self, bytes: u64) -> Self {
        let start = self.start;
        self.start = start.saturating_add(bytes);
        Self { start, end: self.start, ..self.at(0) }
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let from = self.start.saturating_add(self.offset);
        let most = self.end.saturating_sub(from).min(buffer.len() as u64) as usize;
        let count = self.source.read_from(from, &mut buffer[..most])?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Seek for Cursor {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let offset = match target {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(step) => self.size().checked_add_signed(step),
            SeekFrom::Current(step) => self.offset.checked_add_signed(step),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

/// The memory that a table is read in. It sets the size of the parts; holding the reader to it is up to the caller.
pub struct Allowance {
    /// A part ends once it takes about this much memory. On a busy machine, handing one to another thread is slow.
    pub(crate) part_bytes: usize,
}

impl Allowance {
    /// For a node.
    pub fn new(bytes: u64) -> Self {
        Self { part_bytes: (bytes / 24).clamp(64 << 10, 4 << 20) as usize }
    }

    /// For the user's own machine.
    pub fn unlimited() -> Self {
        Self::new(u64::MAX)
    }
}

/// A short file that an editor or a shell may have saved: UTF-8, or whatever its byte order mark says.
pub fn read_text(path: &std::path::Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&std::fs::read(path)?) {
        (text, _, false) => Ok(text.into()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text in UTF-8; save it as that")),
    }
}
