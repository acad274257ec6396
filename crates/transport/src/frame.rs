//! The wire format: a fixed header, a head and a body.
//!
//! ```text
//! kind u32 | head length u32 | body length u32 | call u64 | CRC of head and body u32 | CRC of the above u32
//! ```
//!
//! The header has a checksum of its own, so that a damaged length is never allocated or waited for.
//!
//! A parcel that is too long for one frame is written as several in a row, and the reader joins them again.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Receipt;

/// The largest head of a frame.
const MAX_HEAD: usize = 4 << 20;
/// The largest body of a frame, and so of a request or reply: a 4,096 x 4,096 tile of doubles and some slack.
pub const MAX_BODY: usize = 129 << 20;
/// How much of a parcel's head, and of its body, goes in one piece.
const PIECE: usize = 1 << 20;

/// The head of a [held](Frame::is_held) request. A listener that does not know it passes over it.
pub(crate) const HELD: Bytes = Bytes::from_static(b"h");
/// The head of a sign of life that [asks the dialler to close](crate::census) the connection, unless it is in use. A dialler that
/// does not know it passes over it.
pub(crate) const DISMISSAL: Bytes = Bytes::from_static(b"d");

const HEADER: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// From the dialler: asks for a sign of life. From the listener: is one, and counts the parcels that it has taken.
    /// One with a body is a [trial](crate::trial), and is sent back.
    Beat,
    Parcel,
    Request,
    Reply,
    Declined,
    /// Some of a parcel, which goes on in the next frame.
    Piece,
}

#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub kind: Kind,
    /// Pairs a reply with its request. A piece has the length of its parcel's body here.
    pub call: u64,
    pub head: Bytes,
    pub body: Bytes,
    /// Stays with the sender.
    pub receipt: Option<Receipt>,
}

impl Frame {
    pub fn new(kind: Kind, call: u64, body: Bytes) -> Self {
        Self { kind, call, head: Bytes::new(), body, receipt: None }
    }

    pub fn beat() -> Self {
        Self::new(Kind::Beat, 0, Bytes::new())
    }

    /// Whether it is a request whose dialler wants no sign of life until it pings.
    pub fn is_held(&self) -> bool {
        self.kind == Kind::Request && self.head == HELD
    }

    pub fn size(&self) -> usize {
        HEADER + self.head.len() + self.body.len()
    }

    pub fn fits(&self) -> bool {
        self.head.len() <= MAX_HEAD && self.body.len() <= MAX_BODY
    }

    /// Takes the next piece off a parcel. The last one has the parcel's kind.
    fn cut(&mut self, length: u64) -> Self {
        let [head, body] = [&mut self.head, &mut self.body].map(|part| part.split_to(PIECE.min(part.len())));
        let kind = if self.size() == HEADER { self.kind } else { Kind::Piece };
        Self { head, ..Self::new(kind, length, body) }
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

/// Writes the frames, in pieces if they do not fit, and returns their size.
pub(crate) async fn write(stream: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<usize> {
    let mut written = 0;
    for some in frames.chunk_by(|a, b| a.fits() && b.fits()) {
        if some[0].fits() {
            written += write_whole(stream, some).await?;
            continue;
        }
        tracing::debug!(bytes = some[0].size(), "a parcel goes in pieces");
        let mut rest = some[0].clone();
        while rest.size() > HEADER {
            written += write_whole(stream, &[rest.cut(some[0].body.len() as u64)]).await?;
        }
    }
    Ok(written)
}

/// Takes as few system calls as the socket allows.
async fn write_whole(stream: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<usize> {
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

/// Reads frames, and tells `progress` of each arrival, so that a slow body is not taken for silence. It is given the
/// number of bytes, not counting headers.
///
/// It needs no buffer, since TLS keeps the rest of a record. So another reader can go on after any frame.
pub(crate) struct Reader<R, P> {
    stream: R,
    progress: P,
}

impl<R: AsyncRead + Unpin, P: FnMut(usize)> Reader<R, P> {
    pub fn new(stream: R, progress: P) -> Self {
        Self { stream, progress }
    }

    /// The next frame, with its pieces joined. Damage is reported as [`io::ErrorKind::InvalidData`].
    pub async fn next(&mut self) -> io::Result<Frame> {
        let mut frame = self.one().await?;
        if frame.kind != Kind::Piece {
            return Ok(frame);
        }
        let (mut head, mut body) = (Vec::new(), Vec::new());
        body.try_reserve_exact(frame.call as usize).map_err(|_| corrupt("a parcel is longer than memory"))?;
        loop {
            head.extend_from_slice(&frame.head);
            body.extend_from_slice(&frame.body);
            match frame.kind {
                Kind::Piece if body.len() as u64 <= frame.call => frame = self.one().await?,
                Kind::Parcel if body.len() as u64 == frame.call => break,
                _ => return Err(corrupt("a parcel's pieces do not add up")),
            }
        }
        Ok(Frame { head: head.into(), ..Frame::new(Kind::Parcel, 0, body.into()) })
    }

    async fn one(&mut self) -> io::Result<Frame> {
        let mut header = [0; HEADER];
        self.stream.read_exact(&mut header).await?;
        let (mut fields, mut check) = header.split_at(HEADER - 4);
        if crc32fast::hash(fields) != check.get_u32_le() {
            return Err(corrupt("a frame's header fails its checksum"));
        }
        let kinds = [Kind::Beat, Kind::Parcel, Kind::Request, Kind::Reply, Kind::Declined, Kind::Piece];
        let kind = *kinds.get(fields.get_u32_le() as usize).ok_or_else(|| corrupt("unknown frame kind"))?;
        let (head, body) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
        if head > MAX_HEAD || body > MAX_BODY {
            return Err(corrupt("a frame is longer than allowed"));
        }
        (self.progress)(0);
        let call = fields.get_u64_le();
        let mut payload = crc32fast::Hasher::new();
        let head = self.part(head, &mut payload).await?;
        let body = self.part(body, &mut payload).await?;
        if payload.finalize() != fields.get_u32_le() {
            return Err(corrupt("a frame fails its checksum"));
        }
        Ok(Frame { head, ..Frame::new(kind, call, body) })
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
            (self.progress)(read);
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
        Reader::new(wire, drop).next().await
    }

    #[tokio::test]
    async fn every_flipped_bit_and_every_truncation_is_caught() {
        let frame = Frame { head: "tile".into(), ..Frame::new(Kind::Parcel, 7, vec![3; 200].into()) };
        let mut wire = Vec::new();
        write(&mut wire, std::slice::from_ref(&frame)).await.unwrap();
        let Frame { kind, call, head, body, .. } = decode(&wire).await.unwrap();
        assert_eq!((kind, call, head, body), (frame.kind, frame.call, frame.head, frame.body));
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
