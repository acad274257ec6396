//! What an executor is told, and what it reports.

use std::sync::Arc;
use std::time::Duration;

use ptg::Handover;
use transport::Peer;

use crate::program::{Place, Program};

/// A node's resources.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Worker threads.
    pub threads: usize,
    /// Bytes of other nodes' tiles, over all runs.
    pub receive_budget: u64,
    /// How long a peer that a run waits for may be silent, directly and through relays, before it is reported.
    pub link_patience: Duration,
}

/// This node's part in one run.
pub struct Duty<P: Program> {
    /// Names one start of one attempt, and is never reused.
    pub run: u64,
    /// Workers are shared equally between owners.
    pub owner: u64,
    /// An owner's share is divided equally between their jobs.
    pub job: u64,
    /// All who started the run, and then those who have joined it. This node is among them.
    pub gang: Vec<Peer>,
    /// Those of them that have gone, in order. The list of a run only grows.
    pub handovers: Vec<Handover>,
    /// Makes the program, on a worker's thread. If it cannot, the run ends with that output.
    pub prepare: Arc<Prepare<P>>,
}

type Prepare<P> = dyn Fn(Place) -> Result<P, <P as Program>::Output> + Send + Sync;

/// Something that whoever gives out the duties should know.
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Event<P: Program> {
    /// A run has ended. The node keeps its tiles until the duty is withdrawn.
    Ended { run: u64, output: P::Output },
    /// A run waits for a peer that does not answer. Repeated for as long as that lasts.
    Unreachable { run: u64, peer: Peer },
    /// A run needs a tile that cannot be sent, or that made no sense when it came. Repeated each time that it is asked for.
    Undeliverable { run: u64, why: String },
}
