//! Tables are read in a child process of this program. See `journal/reader-process.md`.
//!
//! The parsers of Parquet, workbooks and archives are libraries, and nothing tells beforehand what a file makes them take.
//! In a process of their own they can be held to a limit, be ended at any moment, and crash without harm to the node.
//!
//! | File | Subject |
//! |---|---|
//! | `parent` | the node's side: it starts the child, feeds it the question, and judges how it ended |
//! | `child` | the child's side |
//! | `allocator` | the limit on the child's memory |
//!
//! The child is given no key, no path and none of the node's environment: only a socket, on which it sends [`Message`]s.

#[allow(unsafe_code)]
mod allocator;
mod child;
mod parent;

use std::io::{self, Read, Write};

pub use allocator::Allocator;
use bytes::Bytes;
pub use child::serve;
pub(crate) use parent::{Ending, read};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The hidden command that makes this program the child.
pub const COMMAND: &str = "read-table";
/// The least memory in which a table is tried.
pub(crate) const LEAST_BYTES: u64 = 6 << 20;
/// The most bytes of the question or the answer in one message.
const PIECE: usize = 128 << 10;

/// What the child may take.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub bytes: u64,
    /// Of processor time.
    pub seconds: u64,
}

/// The node's first message.
#[derive(Serialize, Deserialize)]
struct Job {
    question_bytes: u64,
    limits: Limits,
}

/// From the child.
#[derive(Serialize, Deserialize)]
enum Message {
    /// Asks for some bytes of the question, which the node sends back.
    Wanted {
        offset: u64,
        most: usize,
    },
    /// The next bytes of the answer.
    Piece(Bytes),
    Refused(String),
    Done,
}

fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    socket.write_all(&frame)
}

fn receive<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > 2 * PIECE {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut frame = vec![0; length];
    socket.read_exact(&mut frame)?;
    postcard::from_bytes(&frame).map_err(io::Error::other)
}
