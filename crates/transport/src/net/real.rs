//! The system's sockets, and their options.

use std::net::SocketAddr;
use std::{io, time::Duration};

use socket2::SockRef;
use tokio::net::TcpSocket;
pub(crate) use tokio::net::{TcpListener, TcpStream};

/// Room for a whole cluster that starts at once.
const BACKLOG: u32 = 4096;

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Sets the options of a fresh connection.
pub(crate) fn tune(stream: &TcpStream) -> io::Result<()> {
    // What the kernel holds cannot be overtaken, so it gets little beyond what is in flight.
    // This only sharpens priorities: a kernel without the option still works.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(stream).set_tcp_notsent_lowat(256 << 10);
    stream.set_nodelay(true)
}

/// Has the kernel drop what it has not delivered when the stream is closed.
pub(crate) fn reset_on_close(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
}
