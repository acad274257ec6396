//! A relay before every node's port, so that a test can cut one link, or keep one entry from crossing it.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use transport::{Endpoint, Secret, Tap};

/// What becomes of the calls of one node to another.
#[derive(Clone, Copy, Default)]
pub enum Line {
    #[default]
    Open,
    Cut,
    /// Nothing comes out, and nobody is told.
    Silent,
    /// Calls take this much longer.
    Slow(Duration),
    /// Breaks whenever these bytes are about to cross, as if only heartbeats were quick enough.
    Withholding(&'static [u8]),
}

#[derive(Default)]
struct Wiring {
    endpoints: HashMap<usize, Endpoint>,
    lines: HashMap<(usize, usize), Line>,
}

pub struct Switchboard {
    wiring: Arc<Mutex<Wiring>>,
    runtime: Runtime,
}

impl Switchboard {
    pub fn new() -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        Self { wiring: Arc::default(), runtime }
    }

    /// Passes calls to the endpoint's public address on to the one at which it listens.
    pub fn plug_in(&self, node: usize, endpoint: &Endpoint, hidden: SocketAddr) {
        if self.wiring.lock().endpoints.insert(node, endpoint.clone()).is_some() {
            return;
        }
        let listener = self.runtime.block_on(TcpListener::bind(endpoint.me().address)).unwrap();
        let wiring = self.wiring.clone();
        self.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, hidden, node, wiring.clone()));
            }
        });
    }

    pub fn set(&self, from: usize, to: usize, line: Line) {
        self.wiring.lock().lines.insert((from, to), line);
    }

    pub fn heal(&self) {
        self.wiring.lock().lines.clear();
    }
}

impl Wiring {
    fn line(&self, caller: u64, to: usize) -> Line {
        let from = self.endpoints.iter().find(|(_, endpoint)| endpoint.me().id == caller);
        from.map_or(Line::Cut, |(&from, _)| self.lines.get(&(from, to)).copied().unwrap_or_default())
    }
}

/// The same as the nodes have, since the relay must read what they say.
pub fn secret() -> Secret {
    Secret::new(b"a secret for the tests only").unwrap()
}

pub fn contains(bytes: &[u8], text: &[u8]) -> bool {
    bytes.windows(text.len()).any(|window| window == text)
}

async fn relay(near: TcpStream, hidden: SocketAddr, to: usize, wiring: Arc<Mutex<Wiring>>) -> io::Result<()> {
    let peer = wiring.lock().endpoints[&to].me();
    let mut tap = Tap::new(near, &secret(), peer, hidden).await.map_err(io::Error::other)?;
    let (caller, welcome) = (tap.caller, tap.welcome.clone());
    let [(mut calls, mut back), (mut answers, mut onward)] = tap.split();
    // The handshake ends only if the line lets its first bytes through.
    let is_through = Notify::new();
    let forward = async {
        let mut bytes = Vec::new();
        loop {
            let line = wiring.lock().line(caller, to);
            match line {
                Line::Cut => break,
                Line::Withholding(text) if contains(&bytes, text) => break,
                Line::Open | Line::Withholding(_) => {}
                Line::Silent => return tokio::io::copy(&mut calls, &mut tokio::io::sink()).await.map(drop),
                Line::Slow(delay) => tokio::time::sleep(delay).await,
            }
            is_through.notify_one();
            onward.write_all(&bytes).await?;
            onward.flush().await?;
            bytes = Vec::with_capacity(1 << 16);
            if calls.read_buf(&mut bytes).await? == 0 {
                break;
            }
        }
        Ok(())
    };
    let backward = async {
        is_through.notified().await;
        back.write_all(&welcome).await?;
        back.flush().await?;
        tokio::io::copy(&mut answers, &mut back).await.map(drop)
    };
    tokio::select! {
        ended = forward => ended,
        ended = backward => ended,
    }
}
