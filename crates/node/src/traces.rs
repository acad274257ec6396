//! Timelines are too large for the ledger. The node that got the verdict keeps the last few on its disk.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::RunId;
use likelihood::Interval;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use transport::Endpoint;

use super::blocking;
use super::calls::{self, Question, Service};
use super::datasets::{Content, Draft};

const MOST_TRACES: usize = 16;
/// What may be kept beside the newest trace.
const MOST_BYTES: u64 = 64 << 20;
/// A trace is written and sent in pieces of this size.
const PIECE: usize = 64 << 10;
const TIMEOUT: Duration = Duration::from_secs(5);

/// Where a trace was left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Location {
    node: SocketAddr,
    run: RunId,
}

#[derive(Serialize, Deserialize)]
struct Chunk {
    run: RunId,
    offset: u64,
}

impl Question for Chunk {
    const SERVICE: Service = Service::Trace;
    type Answer = Option<Bytes>;
}

pub struct Traces {
    endpoint: Endpoint,
    /// Newest first.
    kept: Arc<Mutex<VecDeque<(RunId, Content)>>>,
}

impl Traces {
    pub fn start(endpoint: Endpoint) -> Self {
        let traces = Self { endpoint, kept: Arc::default() };
        let kept = traces.kept.clone();
        calls::answer(&traces.endpoint, move |Chunk { run, offset }| {
            let trace = kept.lock().iter().find(|(kept, _)| *kept == run).map(|(_, json)| json.clone());
            blocking(move || trace?.chunk(offset, PIECE).ok().map(Bytes::from))
        });
        traces
    }

    /// Writes the timeline to `draft`. Returns nothing if there is no room for it.
    pub async fn keep(&self, run: RunId, timeline: Vec<Interval>, mut draft: Draft) -> Option<Location> {
        let write = move || -> io::Result<Content> {
            let mut text = String::new();
            for event in super::evaluating::chrome_trace(&timeline) {
                text += &event;
                if text.len() > PIECE {
                    draft.append(std::mem::take(&mut text).as_bytes())?;
                }
            }
            draft.append(text.as_bytes()).map(|()| draft.finish().content)
        };
        // On a full disk it would keep memory from runs for as long as it is here.
        let json = blocking(write).await.ok().filter(|json| !json.holds_a_reservation())?;
        let mut kept = self.kept.lock();
        let mut bytes = 0;
        kept.retain(|(_, json)| {
            bytes += json.size();
            bytes <= MOST_BYTES
        });
        kept.push_front((run, json));
        kept.truncate(MOST_TRACES);
        Some(Location { node: self.endpoint.me().address, run })
    }

    /// A piece of the trace, which is empty at its end. Nothing if its node has dropped it or is gone.
    pub async fn piece(&self, Location { node, run }: Location, offset: u64) -> Option<Bytes> {
        calls::ask(&self.endpoint, node, &Chunk { run, offset }, TIMEOUT).await?
    }
}
