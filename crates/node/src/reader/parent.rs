//! The node's side of reading a table.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{self, Command, ExitStatus, Stdio};
use std::time::Duration;

use api::{Code, Error, invalid};
use bytes::Bytes;
use rustix::process::Signal;

use super::allocator;
use super::protocol::{COMMAND, Job, Limits, Message, PIECE, receive, send};
use crate::datasets::Content;
use crate::memory::CountedChild;

/// How often a thread that waits for the child looks whether the answer is still wanted.
const GLANCE: Duration = Duration::from_millis(100);
/// The child gets a thread for each so many bytes of its memory.
const BYTES_A_THREAD: u64 = 8 << 20;
const MOST_THREADS: u64 = 8;

/// How a child ended, unless it refused the table or failed.
pub enum Ending {
    Answered,
    /// It needs more memory than it had, and at least this many bytes.
    OutOfMemory(u64),
    OutOfTime,
}

/// Has a child answer the `question`, and gives the answer to `keep` piece by piece. It blocks. If it is
/// [interrupted](geometry::interruptible), the child has ended by the time that it has unwound.
pub fn read(
    question: &Content,
    limits: Limits,
    mut keep: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<Ending, Error> {
    let mut child = Child::start(limits).map_err(unable)?;
    let mut sent = send(&mut child, &Job { question_bytes: question.size(), limits });
    while let Ok(message) = sent.and_then(|()| receive(&mut child)) {
        sent = Ok(());
        match message {
            Message::Wanted { offset, most } => {
                let bytes = Bytes::from(question.chunk(offset, most.min(PIECE)).map_err(unable)?);
                sent = send(&mut child, &bytes);
            }
            Message::Piece(bytes) => keep(&bytes)?,
            Message::Refused(why) => return Err(invalid(why)),
            Message::Done => return Ok(Ending::Answered),
        }
    }
    judge(child.end().map_err(unable)?)
}

/// What it means that a child has ended with this `status` before its last message.
fn judge(status: ExitStatus) -> Result<Ending, Error> {
    match (status.code().and_then(allocator::needed), status.signal().and_then(Signal::from_named_raw)) {
        (Some(bytes), _) => Ok(Ending::OutOfMemory(bytes)),
        (_, Some(Signal::XCPU)) => Ok(Ending::OutOfTime),
        // These come from outside. A terminal or a service manager sends them to all of a node's processes.
        (_, Some(Signal::INT | Signal::TERM | Signal::HUP | Signal::KILL)) => Err(unable(status)),
        _ => {
            tracing::warn!(%status, "a table made its reader crash");
            Err(invalid(format!(
                "the file is damaged, and made its reader crash ({status}); write it again, or save it as CSV"
            )))
        }
    }
}

fn unable(cause: impl std::fmt::Display) -> Error {
    Error::new(Code::Unavailable, format!("this node cannot read the table now ({cause}); try another"))
}

/// The process, and the socket to it. The kernel ends the process with the thread that has started it.
struct Child {
    process: process::Child,
    socket: UnixStream,
    _counted: CountedChild,
}

impl Child {
    fn start(limits: Limits) -> io::Result<Self> {
        let (socket, other_end) = UnixStream::pair()?;
        socket.set_read_timeout(Some(GLANCE))?;
        socket.set_write_timeout(Some(GLANCE))?;
        let threads = (limits.bytes / BYTES_A_THREAD).clamp(1, MOST_THREADS).min(crate::cores() as u64);
        // This path is the running program even after an upgrade has replaced its file.
        let process = Command::new("/proc/self/exe")
            .arg0("cholla")
            .arg(COMMAND)
            .env_clear()
            .env("RAYON_NUM_THREADS", threads.to_string())
            // Only allocated bytes count towards the limit, so no others may stay resident.
            .envs([("MIMALLOC_PURGE_DELAY", "0"), ("MIMALLOC_ALLOW_THP", "0")])
            .stdin(OwnedFd::from(other_end))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self { _counted: CountedChild::new(process.id()), process, socket })
    }

    /// A process that has closed its socket by ending keeps its own status.
    fn end(&mut self) -> io::Result<ExitStatus> {
        self.process.kill()?;
        self.process.wait()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        drop(self.end());
    }
}

impl Read for Child {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while_wanted(|| self.socket.read(buffer))
    }
}

impl Write for Child {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        while_wanted(|| self.socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn while_wanted(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        geometry::checkpoint();
        match call() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            outcome => return outcome,
        }
    }
}
