//! What the node and its child agree on.

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The hidden command that makes this program the child.
pub const COMMAND: &str = "read-table";
/// The least memory in which a table is tried.
pub const LEAST_BYTES: u64 = 6 << 20;
/// The most bytes of the question or the answer in one message.
pub const PIECE: usize = 128 << 10;

/// What the child may take.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Limits {
    pub bytes: u64,
    /// Of processor time.
    pub seconds: u64,
}

/// The node's first message.
#[derive(Serialize, Deserialize)]
pub struct Job {
    pub question_bytes: u64,
    pub limits: Limits,
}

/// From the child.
#[derive(Serialize, Deserialize)]
pub enum Message {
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

pub fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    socket.write_all(&frame)
}

pub fn receive<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<T> {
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
