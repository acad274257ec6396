//! Accepts HTTP connections, and bounds what each can hold.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::room::{Pass, Room};
use super::socket::Socket;

/// Also the size of a connection's buffers.
const LONGEST_HEAD: usize = 64 << 10;
/// The most that the system queues for a client that does not read, beyond what is in flight.
#[cfg(target_os = "linux")]
const MOST_UNSENT: u32 = 64 << 10;
/// Also how long an idle connection is kept.
const HEAD_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const LINGER: Duration = Duration::from_secs(2);

pub async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, router: Router, connections: usize) {
    let room = Room::new(connections);
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let (place, tls, router) = (room.enter().await, tls.clone(), router.clone());
                tokio::spawn(async move { place.keep_for(attend(stream, tls, router, place.pass())).await });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

async fn attend(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router, pass: Pass) {
    drop(stream.set_nodelay(true));
    // A client that stops reading must not keep its place for ever.
    #[cfg(target_os = "linux")]
    drop(socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(HEAD_TIMEOUT)));
    #[cfg(target_os = "linux")]
    drop(socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MOST_UNSENT));
    let socket = Socket(stream.into());
    tokio::select! {
        () = socket.hung_up() => {}
        () = greet(socket.clone(), tls, router, pass) => {}
    }
}

async fn greet(stream: Socket, tls: Option<TlsAcceptor>, router: Router, pass: Pass) {
    let Some(tls) = tls else { return converse(stream, router, pass).await };
    match timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(stream) => converse(stream, router, pass).await,
        Err(error) => tracing::debug!(%error, "a client's TLS handshake failed"),
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, pass: Pass) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(pass.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .max_buf_size(LONGEST_HEAD)
        .serve_connection(TokioIo::new(stream), service);
    // Closing over a refused upload's unread bytes would reset the connection, and lose the refusal.
    if let Ok(parts) = connection.without_shutdown().await {
        let mut stream = parts.io.into_inner();
        drop(stream.shutdown().await);
        drop(timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await);
    }
}
