//! How the ledger's types are encoded on disk, so that later releases can read them.
//!
//! The encoding is MessagePack with the names of fields and variants. To change a stored type:
//!
//! - Give a new field `#[serde(default, skip_serializing_if = ...)]`, with a default that means "as before" and is left
//!   out. Add new variants at the end.
//! - Never remove a variant or a field, or change a field's type. A renamed field keeps `#[serde(rename = "old_name")]`.
//! - A command that is already in a log must still do what it did, because the log is replayed at every start.
//!   So a new rule takes effect through a new field of the command, or through state that only a new command sets.
//! - Raise [`FORMAT`] once in each release that changes any of this, and add a folder to `tests/old_folders`.
//!
//! The same types [travel between nodes](crate::wire) of two releases, where the earlier refuses what it does not know.

pub mod format8;

use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::record::Evaluation;

/// A file is marked with this number when it is opened. A release refuses a file with a higher number than its own,
/// because it would silently drop the fields that it does not know.
pub const FORMAT: u32 = 26;

/// Begins every page since format 9. A page of format 8 begins with its number of evaluations, which is never zero.
const PAGE_MARK: u8 = 0;

pub fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(256);
    append(&mut bytes, value);
    bytes.into()
}

/// Two values, one after the other. They are measured first, because a buffer that grows leaves all its earlier
/// sizes with the allocator.
pub fn encode_pair(first: &impl Serialize, second: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(length(first) + length(second));
    append(&mut bytes, first);
    append(&mut bytes, second);
    bytes.into()
}

/// The length that [`encode`] would give.
pub(crate) fn length(value: &impl Serialize) -> usize {
    let mut length = Length(0);
    append(&mut length, value);
    length.0
}

/// Decodes the first value in `bytes`, and ignores whatever follows.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(bytes).map_err(io::Error::other)
}

pub fn decode_pair<A: DeserializeOwned, B: DeserializeOwned>(mut bytes: &[u8]) -> io::Result<(A, B)> {
    let first = rmp_serde::from_read(&mut bytes).map_err(io::Error::other)?;
    Ok((first, decode(bytes)?))
}

pub fn encode_page(evaluations: &[Evaluation]) -> Bytes {
    encode_pair(&PAGE_MARK, &evaluations)
}

/// Pages are named by their checksums, so an old one is never rewritten. It is converted each time it is read.
pub fn decode_page(page: &[u8]) -> io::Result<Vec<Evaluation>> {
    match page {
        [PAGE_MARK, evaluations @ ..] => decode(evaluations),
        old => decode(&format8::page(old)?),
    }
}

fn append(to: &mut impl io::Write, value: &impl Serialize) {
    rmp_serde::encode::write_named(to, value).expect("the ledger's types are plain data");
}

/// Counts the bytes written to it.
struct Length(usize);

impl io::Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
