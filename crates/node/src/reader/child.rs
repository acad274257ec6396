//! The process that reads one table.

use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, set_parent_process_death_signal, setrlimit};
use table::Allowance;

use super::allocator;
use super::protocol::{Job, Limits, Message, PIECE, receive, send};

/// The process's stacks and static data, and the node's buffers for talking to it.
const UNCOUNTED: u64 = 3 << 20;

/// Answers the question of the node that is at the other end of standard input.
pub fn serve() -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let Job { question_bytes, limits: Limits { bytes, seconds } } = receive(&socket)?;
    lower(Resource::Cpu, seconds)?;
    // A dump would hold the analyst's data.
    lower(Resource::Core, 0)?;
    // The allocator rounds sizes up, and keeps pages that are partly in use.
    let heap = bytes.saturating_sub(UNCOUNTED) / 5 * 4;
    allocator::limit(heap, bytes)?;

    let node = Arc::new(Node { question_bytes, from: socket.try_clone()?.into(), to: socket.into() });
    let pass_on = |bytes: Vec<u8>| {
        let mut pieces = bytes.chunks(PIECE).map(|piece| Message::Piece(Bytes::copy_from_slice(piece)));
        pieces
            .try_for_each(|piece| node.tell(&piece))
            .map_err(|error| table::Error::Refused(error.to_string()))
    };
    node.tell(&match table::wire::answer(node.clone(), Allowance::new(heap), pass_on) {
        Ok(()) => Message::Done,
        Err(refusal) => Message::Refused(refusal.to_string()),
    })
}

fn lower(resource: Resource, most: u64) -> io::Result<()> {
    let limit = getrlimit(resource);
    Ok(setrlimit(resource, Rlimit { current: Some(most.min(limit.current.unwrap_or(most))), ..limit })?)
}

/// One thread reads the question from it while another sends it the answer.
struct Node {
    question_bytes: u64,
    from: Mutex<UnixStream>,
    to: Mutex<UnixStream>,
}

impl Node {
    fn tell(&self, message: &Message) -> io::Result<()> {
        send(&*self.to.lock(), message)
    }
}

impl table::Source for Node {
    fn size(&self) -> u64 {
        self.question_bytes
    }

    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let from = self.from.lock();
        self.tell(&Message::Wanted { offset, most: buffer.len() })?;
        receive::<Bytes>(&*from)?.as_ref().read(buffer)
    }
}
