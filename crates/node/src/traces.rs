//! Timelines are too large for the ledger. The node that got the verdict keeps the last few on its disk.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use ledger::{OwnerId, Run, RunId};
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
    kept: Arc<Mutex<VecDeque<Kept>>>,
}

struct Kept {
    run: RunId,
    owner: OwnerId,
    json: Content,
}

impl Traces {
    pub fn start(endpoint: Endpoint) -> Self {
        let traces = Self { endpoint, kept: Arc::default() };
        let kept = traces.kept.clone();
        calls::answer(&traces.endpoint, move |Chunk { run, offset }| {
            let trace = kept.lock().iter().find(|it| it.run == run).map(|it| it.json.clone());
            blocking(move || trace?.chunk(offset, PIECE).ok().map(Bytes::from))
        });
        traces
    }

    /// Writes the timeline to `draft`. Returns nothing if there is no room for it.
    pub async fn keep(
        &self,
        &Run { run, owner, .. }: &Run,
        timeline: Vec<Interval>,
        mut draft: Draft,
    ) -> Option<Location> {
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
        kept.push_front(Kept { run, owner, json });
        while let Some(place) = next_to_go(&Vec::from_iter(kept.iter().map(|it| (it.owner, it.json.size()))))
        {
            kept.remove(place);
        }
        Some(Location { node: self.endpoint.me().address, run })
    }

    /// A piece of the trace, which is empty at its end. Nothing if its node has dropped it or is gone.
    pub async fn piece(&self, Location { node, run }: Location, offset: u64) -> Option<Bytes> {
        calls::ask(&self.endpoint, node, &Chunk { run, offset }, TIMEOUT).await?
    }
}

/// If these traces are too many or too long, the place of the oldest one of the owner who has most. Each is given by its owner and
/// its bytes, newest first. The newest always stays.
fn next_to_go(traces: &[(OwnerId, u64)]) -> Option<usize> {
    let is_too_long = traces.iter().skip(1).map(|(_, bytes)| bytes).sum::<u64>() > MOST_BYTES;
    let weighed = traces.iter().map(|&(owner, bytes)| (owner, if is_too_long { bytes } else { 1 }));
    let held = weighed.into_grouping_map().sum();
    (1..traces.len())
        .max_by_key(|&place| held[&traces[place].0])
        .filter(|_| is_too_long || traces.len() > MOST_TRACES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_analysts_traces_push_out_their_own() {
        let (ann, eve) = ((1, 100), (2, 100));
        let many = Vec::from_iter([eve; MOST_TRACES].into_iter().chain([ann]));
        assert_eq!([next_to_go(&many), next_to_go(&many[1..])], [Some(MOST_TRACES - 1), None]);
        assert_eq!(next_to_go(&[eve, (2, MOST_BYTES), ann, ann, ann]), Some(1));
    }
}
