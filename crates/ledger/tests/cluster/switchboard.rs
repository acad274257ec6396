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
use transport::Endpoint;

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
    Withholding(&'static str),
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

pub fn contains(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

async fn relay(
    mut near: TcpStream,
    hidden: SocketAddr,
    to: usize,
    wiring: Arc<Mutex<Wiring>>,
) -> io::Result<()> {
    let mut far = TcpStream::connect(hidden).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((mut calls, mut back), (mut answers, mut onward)) = (near.split(), far.split());
    let forward = async {
        // A dialler begins with its lane and its id.
        let (lane, caller) = (calls.read_u16_le().await?, calls.read_u64_le().await?);
        let mut bytes = [&lane.to_le_bytes()[..], &caller.to_le_bytes()].concat();
        while !bytes.is_empty() {
            let line = wiring.lock().line(caller, to);
            match line {
                Line::Cut => break,
                Line::Withholding(text) if contains(&bytes, text) => break,
                Line::Open | Line::Withholding(_) => {}
                Line::Silent => return tokio::io::copy(&mut calls, &mut tokio::io::sink()).await.map(drop),
                Line::Slow(delay) => tokio::time::sleep(delay).await,
            }
            onward.write_all(&bytes).await?;
            bytes = Vec::with_capacity(1 << 16);
            calls.read_buf(&mut bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = forward => ended,
        ended = tokio::io::copy(&mut answers, &mut back) => ended.map(drop),
    }
}
