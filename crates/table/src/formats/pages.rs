//! A guard on Parquet's pages. The library makes room for each page by the size that the page's own header states, however
//! far that is beyond the size of its column in the footer. So each header is read here first.

use std::io::{self, BufReader, Read};

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

use super::thrift::{I32, Thrift};
use crate::source::Cursor;

/// The number of the field `uncompressed_page_size` in Thrift's `PageHeader`.
const UNPACKED_SIZE: i16 = 2;

pub struct Pages {
    pub file: Cursor,
    /// Where each chunk of a column begins, and what the footer says that it unpacks to, in the order of the file.
    pub chunks: Vec<(u64, i64)>,
}

impl Length for Pages {
    fn len(&self) -> u64 {
        self.file.len()
    }
}

impl ChunkReader for Pages {
    type T = BufReader<Cursor>;

    /// The library calls this for each page's header.
    fn get_read(&self, start: u64) -> Result<Self::T> {
        let chunk = self.chunks[..self.chunks.partition_point(|&(first, _)| first <= start)].last();
        match (unpacked_size(self.file.get_read(start)?)?, chunk) {
            (size, Some(&(_, most))) if size <= most => self.file.get_read(start),
            _ => Err(ParquetError::General("a page is larger than its column".into())),
        }
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.file.get_bytes(start, length)
    }
}

fn unpacked_size(header: impl Read) -> io::Result<i64> {
    let (mut header, mut before, mut size) = (Thrift(header), 0, 0);
    while let Some((field, kind)) = header.field(before)? {
        match (field, kind) {
            (UNPACKED_SIZE, I32) => size = size.max(header.integer()? as i32),
            (UNPACKED_SIZE, _) => return Err(io::ErrorKind::InvalidData.into()),
            _ => header.skip(kind)?,
        }
        before = field;
    }
    Ok(size.into())
}
