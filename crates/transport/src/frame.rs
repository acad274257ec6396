//! The wire format: a fixed header, a head and a body.
//!
//! ```text
//! kind u32 | head length u32 | body length u32 | call u64 | CRC of head and body u32 | CRC of the above u32
//! ```
//!
//! The header has a checksum of its own, so that a damaged length is never allocated or waited for.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

/// The largest head of a parcel.
pub const MAX_HEAD: usize = 4 << 20;
/// The largest body of a parcel, request or reply: a 4,096 x 4,096 tile of doubles and some slack.
pub const MAX_BODY: usize = 129 << 20;

const HEADER: usize = 28;
/// Holds many small frames; large bodies bypass it.
const READ_BUFFER: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// From the dialler: asks for a sign of life. From the listener: is one.
    Beat,
    Parcel,
    Request,
    Reply,
    Declined,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub kind: Kind,
    /// Pairs a reply with its request.
    pub call: u64,
    pub head: Bytes,
    pub body: Bytes,
}

impl Frame {
    pub fn new(kind: Kind, call: u64, body: Bytes) -> Self {
        Self { kind, call, head: Bytes::new(), body }
    }

    pub fn beat() -> Self {
        Self::new(Kind::Beat, 0, Bytes::new())
    }

    pub fn size(&self) -> usize {
        HEADER + self.head.len() + self.body.len()
    }

    pub fn fits(&self) -> bool {
        self.head.len() <= MAX_HEAD && self.body.len() <= MAX_BODY
    }

    fn header(&self) -> [u8; HEADER] {
        let mut payload = crc32fast::Hasher::new();
        payload.update(&self.head);
        payload.update(&self.body);
        let mut header = [0; HEADER];
        let (fields, check) = header.split_at_mut(HEADER - 4);
        let mut out = &mut *fields;
        out.put_u32_le(self.kind as u32);
        out.put_u32_le(self.head.len() as u32);
        out.put_u32_le(self.body.len() as u32);
        out.put_u64_le(self.call);
        out.put_u32_le(payload.finalize());
        check.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
        header
    }
}

/// Writes the frames with as few system calls as the socket allows, and returns their size.
pub(crate) async fn write(stream: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<usize> {
    let headers: Vec<_> = frames.iter().map(Frame::header).collect();
    let mut slices: Vec<_> = (frames.iter().zip(&headers))
        .flat_map(|(frame, header)| [&header[..], &frame.head, &frame.body])
        .filter(|part| !part.is_empty())
        .map(IoSlice::new)
        .collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match stream.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    stream.flush().await?;
    Ok(frames.iter().map(Frame::size).sum())
}

/// Reads frames, and tells `progress` of each arrival of bytes, so that a slow body is not taken for silence.
pub(crate) struct Reader<R, P> {
    stream: BufReader<R>,
    progress: P,
}

impl<R: AsyncRead + Unpin, P: FnMut()> Reader<R, P> {
    pub fn new(stream: R, progress: P) -> Self {
        Self { stream: BufReader::with_capacity(READ_BUFFER, stream), progress }
    }

    /// The next frame. Damage is reported as [`io::ErrorKind::InvalidData`].
    pub async fn next(&mut self) -> io::Result<Frame> {
        let mut header = [0; HEADER];
        self.stream.read_exact(&mut header).await?;
        let (mut fields, mut check) = header.split_at(HEADER - 4);
        if crc32fast::hash(fields) != check.get_u32_le() {
            return Err(corrupt("a frame's header fails its checksum"));
        }
        let kinds = [Kind::Beat, Kind::Parcel, Kind::Request, Kind::Reply, Kind::Declined];
        let kind = *kinds.get(fields.get_u32_le() as usize).ok_or_else(|| corrupt("unknown frame kind"))?;
        let (head, body) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
        if head > MAX_HEAD || body > MAX_BODY {
            return Err(corrupt("a frame is longer than allowed"));
        }
        (self.progress)();
        let call = fields.get_u64_le();
        let mut payload = crc32fast::Hasher::new();
        let head = self.part(head, &mut payload).await?;
        let body = self.part(body, &mut payload).await?;
        if payload.finalize() != fields.get_u32_le() {
            return Err(corrupt("a frame fails its checksum"));
        }
        Ok(Frame { kind, call, head, body })
    }

    /// Reads into memory that was never zeroed, and sums each piece while it is still in cache.
    async fn part(&mut self, length: usize, sum: &mut crc32fast::Hasher) -> io::Result<Bytes> {
        let mut part = Vec::with_capacity(length);
        while part.len() < length {
            let start = part.len();
            let read = self.stream.read_buf(&mut (&mut part).limit(length - start)).await?;
            if read == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            sum.update(&part[start..]);
            (self.progress)();
        }
        Ok(part.into())
    }
}

pub(crate) fn corrupt(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn decode(wire: &[u8]) -> io::Result<Frame> {
        Reader::new(wire, || ()).next().await
    }

    #[tokio::test]
    async fn every_flipped_bit_and_every_truncation_is_caught() {
        let frame = Frame { kind: Kind::Parcel, call: 7, head: "tile".into(), body: vec![3; 200].into() };
        let mut wire = Vec::new();
        write(&mut wire, std::slice::from_ref(&frame)).await.unwrap();
        assert_eq!(decode(&wire).await.unwrap(), frame);
        for bit in 0..8 * wire.len() {
            let mut damaged = wire.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&damaged).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
            assert!(decode(&wire[..bit / 8]).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_huge_length_is_refused_even_with_a_right_checksum() {
        for field in [0, 4, 8] {
            let mut header = Frame::beat().header();
            header[field..field + 4].fill(0xff);
            let check = crc32fast::hash(&header[..HEADER - 4]);
            header[HEADER - 4..].copy_from_slice(&check.to_le_bytes());
            assert_eq!(decode(&header).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
    }
}
