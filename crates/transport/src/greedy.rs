//! A socket that is read in large pieces, and has no buffer while it is quiet.
//!
//! Left to itself, rustls reads 4 KiB at a system call. Small reads also make the kernel send more acknowledgements, as the
//! window opens bit by bit. But a leader has thousands of connections, so none may keep a large buffer.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const MOST_READ: usize = 256 << 10;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; MOST_READ]);
}

pub(crate) struct Greedy<S> {
    pub socket: S,
    /// Read from the socket, and not yet taken.
    unread: Bytes,
}

impl<S> Greedy<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, unread: Bytes::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Greedy<S> {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            self.unread = ready!(SCRATCH.with_borrow_mut(|scratch| {
                let mut read = ReadBuf::new(scratch);
                let polled = Pin::new(&mut self.socket).poll_read(task, &mut read);
                polled.map_ok(|()| Bytes::copy_from_slice(read.filled()))
            }))?;
        }
        let length = self.unread.len().min(out.remaining());
        out.put_slice(&self.unread.split_to(length));
        if self.unread.is_empty() {
            // What is left of it would keep the memory.
            self.unread = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Greedy<S> {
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_small_read_takes_much_from_the_socket_and_no_byte_is_lost() {
        let sent = Vec::from_iter((0..2 * MOST_READ + 5).map(|nth| (nth % 251) as u8));
        let (mut greedy, mut got) = (Greedy::new(&sent[..]), vec![0; 3]);
        greedy.read_exact(&mut got).await.unwrap();
        assert_eq!(greedy.socket.len(), MOST_READ + 5);
        greedy.read_to_end(&mut got).await.unwrap();
        assert!(got == sent);
    }
}
