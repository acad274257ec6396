//! A guard on Parquet's pages. Memory is reserved by the sizes in the footer, but the library unpacks each page to the size
//! that the page's own header states, and does not compare the two. So each header is read here first.

use std::io::{self, BufReader, Read};

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

use crate::source::Cursor;

/// The number of the field `uncompressed_page_size` in Thrift's `PageHeader`.
const UNPACKED_SIZE: i64 = 2;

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
        match (unpacked_size(&mut self.file.get_read(start)?, 0)?, chunk) {
            (size, Some(&(_, most))) if size <= most => self.file.get_read(start),
            _ => Err(ParquetError::General("a page is larger than its column".into())),
        }
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.file.get_bytes(start, length)
    }
}

/// Reads a struct in Thrift's compact protocol, of the types that a page's header has.
fn unpacked_size(bytes: &mut impl Read, depth: usize) -> io::Result<i64> {
    let (mut field, mut size) = (0_i64, 0);
    loop {
        let head = byte(bytes)?;
        field = match (head >> 4, head & 15) {
            (_, 0) => return Ok(size),
            (0, _) => (signed(bytes)? as i16).into(),
            (step, _) => field + i64::from(step),
        };
        match head & 15 {
            5 if field == UNPACKED_SIZE => size = size.max((signed(bytes)? as i32).into()),
            _ if field == UNPACKED_SIZE && depth == 0 => return Err(io::ErrorKind::InvalidData.into()),
            1 | 2 => {}
            4..=6 => _ = signed(bytes)?,
            8 => {
                let length = unsigned(bytes)?;
                io::copy(&mut bytes.take(length), &mut io::sink())?;
            }
            12 if depth < 4 => _ = unpacked_size(bytes, depth + 1)?,
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

fn byte(bytes: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    bytes.read_exact(&mut byte).map(|()| byte[0])
}

fn unsigned(bytes: &mut impl Read) -> io::Result<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = byte(bytes)?;
        number |= u64::from(byte & 127) << shift;
        if byte < 128 {
            return Ok(number);
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}

fn signed(bytes: &mut impl Read) -> io::Result<i64> {
    unsigned(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
