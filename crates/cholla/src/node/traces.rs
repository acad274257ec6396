//! Timelines are too large for the ledger. The node that got the verdict keeps the last few in memory.

use std::collections::VecDeque;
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

const MOST_TRACES: usize = 16;
/// What may be kept beside the newest trace.
const MOST_BYTES: usize = 64 << 20;
const LARGEST_TRACE: usize = 1 << 30;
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
    kept: Arc<Mutex<VecDeque<(RunId, Bytes)>>>,
}

impl Traces {
    pub fn start(endpoint: Endpoint) -> Self {
        let traces = Self { endpoint, kept: Arc::default() };
        let kept = traces.kept.clone();
        calls::answer(&traces.endpoint, move |Chunk { run, offset }| {
            let kept = kept.lock();
            let trace = kept.iter().find(|(kept, _)| *kept == run);
            std::future::ready(trace.map(|(_, json)| calls::chunk_of(json, offset)))
        });
        traces
    }

    pub async fn keep(&self, run: RunId, timeline: Vec<Interval>) -> Location {
        let json = blocking(move || super::evaluating::chrome_trace(&timeline)).await.into();
        let mut kept = self.kept.lock();
        let mut bytes = 0;
        kept.retain(|(_, json)| {
            bytes += json.len();
            bytes <= MOST_BYTES
        });
        kept.push_front((run, json));
        kept.truncate(MOST_TRACES);
        Location { node: self.endpoint.me().address, run }
    }

    /// The trace, unless its node has dropped it or is gone.
    pub async fn fetch(&self, Location { node, run }: Location) -> Option<Vec<u8>> {
        let mut json = Vec::new();
        while json.len() < LARGEST_TRACE {
            let chunk = calls::ask(&self.endpoint, node, &Chunk { run, offset: json.len() as u64 }, TIMEOUT)
                .await??;
            if chunk.is_empty() {
                return Some(json);
            }
            json.extend_from_slice(&chunk);
        }
        None
    }
}
