//! One run on one node: an engine, and who its node numbers are.

use std::collections::HashMap;
use std::sync::Arc;

use likelihood::graph::{LikelihoodGraph, Summary, Tile};
use likelihood::{Allowance, Evaluation, Gang, Kernels, Refusal, Verdict};
use ptg::{Engine, Limits, Outcome, Stall};
use transport::Peer;

use crate::meter::Meter;
use crate::wire::{Batch, Message};
use crate::{Duty, RunStatus, Shared, TileMap};

/// Long enough to keep an accumulator in cache through most of its updates.
const STINT_LENGTH: usize = 64;
/// Enough to keep every link busy. Tighter limits were slower.
const PULL_BYTES: u64 = 64 << 20;
const FAN_OUT: usize = 4;

/// What a worker needs of a run, without holding the board.
#[derive(Clone)]
pub(crate) struct Tools {
    pub kernels: Arc<Kernels>,
    pub meter: Arc<Meter>,
}

pub(crate) struct Run {
    pub engine: Engine<Kernels>,
    pub tools: Tools,
    /// Its share of the node's receive budget.
    pub receive_bytes: u64,
    evaluation: Evaluation,
    graph: Arc<LikelihoodGraph>,
    gang: Arc<[Peer]>,
    places: HashMap<u64, usize>,
}

impl Run {
    /// Builds the graph. The run has no receive budget until the board gives it one.
    pub fn prepare(shared: &Shared, duty: &Duty, me: usize) -> Result<Self, Refusal> {
        let meter = Arc::new(Meter::new(shared.busy.clone(), me, duty.attempt.request().trace));
        let gang = Gang { nodes: duty.gang.len(), fast_bf16: duty.bf16 };
        let evaluation = Evaluation::new(&duty.problem, duty.attempt.clone(), gang)?;
        let (needed, budget) = (evaluation.least_receive_bytes(), shared.config.receive_budget);
        if gang.nodes > 1 && budget < needed {
            return Err(Refusal::ReceiveBudget { tile: evaluation.tiling().tile, needed, budget });
        }
        let limits = Limits {
            receive_bytes: 0,
            pull_bytes: PULL_BYTES,
            open_tiles: evaluation.open_tiles(shared.config.threads),
            stint_length: STINT_LENGTH,
            fan_out: FAN_OUT,
        };
        let memory = Allowance::new(shared.pool.clone(), duty.memory);
        let (graph, counters) = (evaluation.graph(), meter.clone());
        let kernels = Arc::new(Kernels::new(graph.clone(), memory, move || counters.take()));
        Ok(Self {
            engine: Engine::new(graph.clone(), me, limits),
            tools: Tools { kernels, meter },
            receive_bytes: 0,
            evaluation,
            graph,
            gang: duty.gang.as_slice().into(),
            places: duty.gang.iter().enumerate().map(|(place, peer)| (peer.id, place)).collect(),
        })
    }

    pub fn set_receive_bytes(&mut self, bytes: u64) {
        self.receive_bytes = bytes;
        self.engine.set_receive_bytes(bytes);
    }

    pub fn take_in(&mut self, from: u64, message: Message) {
        let Some(&from) = self.places.get(&from) else { return };
        match message {
            Message::Notes(notes) => notes.into_iter().for_each(|note| self.engine.hear(from, note)),
            Message::Copy(read, held) => self.engine.receive(from, read, held),
            Message::Offer(tile, summary, held) => self.engine.accept(from, tile, summary, held),
        }
    }

    /// Hands back what a worker made. If that was the graph's last tile, there is a verdict.
    pub fn complete(&mut self, tile: Tile, outcome: Outcome<Kernels>) -> Option<Verdict> {
        let verdict = match &outcome {
            Outcome::Finished(Summary::Ending(ending), _) => Some(self.evaluation.verdict(ending)),
            _ => None,
        };
        self.engine.complete(tile, outcome);
        verdict
    }

    pub fn take_outgoing(&mut self, id: u64) -> Option<Batch> {
        let actions: Vec<_> = self.engine.actions().collect();
        if actions.is_empty() {
            return None;
        }
        // Room is only ever taken together with a pull, so this sees every peak.
        self.tools.meter.holds(self.engine.received_bytes());
        Some(Batch { run: id, gang: self.gang.clone(), meter: self.tools.meter.clone(), actions })
    }

    /// Lets time pass, and returns the peer that the run waits for, if it is stalled.
    pub fn tick(&mut self) -> Option<Peer> {
        self.tools.meter.sample_memory();
        self.engine.tick();
        self.engine.stall().map(|(Stall::Unfinished(_, node) | Stall::InTransit(_, node))| self.gang[node])
    }

    pub fn tile_map(&self) -> TileMap {
        TileMap::take(self.evaluation.tiling().tiles(), |tile| self.engine.summary(tile))
    }

    pub fn status(&self, run: u64) -> RunStatus {
        let progress = self.engine.frontier().map_or(1.0, |tile| self.graph.progress(tile));
        let waiting_for = self.engine.stall().map(|stall| match stall {
            Stall::Unfinished(tile, node) => format!("{} to finish {tile}", self.gang[node].address),
            Stall::InTransit(tile, node) => format!("a copy of {tile} from {}", self.gang[node].address),
        });
        RunStatus { run, progress, waiting_for }
    }
}
