//! A socket with a read buffer that takes memory only while it holds bytes. A leader has thousands of connections, and nearly
//! all of them are waiting.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_read_buf;

use crate::net::TcpStream;

/// Left to itself, rustls reads 4 KiB at a system call. This is about one record.
const CAPACITY: usize = 16 << 10;

pub(crate) struct Buffered {
    pub socket: TcpStream,
    bytes: Vec<u8>,
    /// How many of them have been passed on.
    taken: usize,
}

impl Buffered {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, bytes: Vec::new(), taken: 0 }
    }
}

impl AsyncRead for Buffered {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.bytes.is_empty() {
            let mut bytes = Vec::with_capacity(CAPACITY);
            ready!(poll_read_buf(Pin::new(&mut this.socket), task, &mut bytes))?;
            this.bytes = bytes;
        }
        let count = out.remaining().min(this.bytes.len() - this.taken);
        out.put_slice(&this.bytes[this.taken..][..count]);
        this.taken += count;
        if this.taken == this.bytes.len() {
            (this.bytes, this.taken) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Buffered {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}
