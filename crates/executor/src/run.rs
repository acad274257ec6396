//! One run on one node: an engine, and who its node numbers are.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ptg::{Engine, Limits, Outcome, Stall};
use transport::Peer;

use crate::program::{Observation, Program, Tile};
use crate::wire::{Batch, Message};

/// Long enough to keep an accumulator in cache through most of its updates.
const STINT_LENGTH: usize = 64;
/// Enough to keep every link busy. Tighter limits were slower.
const PULL_BYTES: u64 = 64 << 20;
const FAN_OUT: usize = 4;
/// Few bytes can arrive in this time, and measuring the memory more often would be dear.
const MEMORY_LOOK: Duration = Duration::from_millis(2);

/// How one run is going on one node.
#[derive(Clone, Debug)]
pub struct RunStatus {
    /// Which.
    pub run: u64,
    /// What it waits for, if it is stalled.
    pub waiting_for: Option<String>,
}

pub(crate) struct Run<P: Program> {
    pub engine: Engine<P::Kernel>,
    pub program: Arc<P>,
    /// Its share of the node's receive budget.
    pub receive_bytes: u64,
    gang: Arc<[Peer]>,
    places: HashMap<u64, usize>,
    memory_seen: Instant,
}

impl<P: Program> Run<P> {
    /// The run has no receive budget until the board gives it one.
    pub fn new(program: P, gang: &[Peer], me: usize, workers: usize) -> Self {
        let limits = Limits {
            receive_bytes: 0,
            pull_bytes: PULL_BYTES,
            open_tiles: program.open_tiles(workers),
            stint_length: STINT_LENGTH,
            fan_out: FAN_OUT,
            borrowing_reach: program.borrowing_reach(),
        };
        Self {
            engine: Engine::new(program.graph(), me, limits),
            program: Arc::new(program),
            receive_bytes: 0,
            gang: gang.into(),
            places: gang.iter().enumerate().map(|(place, peer)| (peer.id, place)).collect(),
            memory_seen: Instant::now(),
        }
    }

    pub fn set_receive_bytes(&mut self, bytes: u64) {
        self.receive_bytes = bytes;
        self.engine.set_receive_bytes(bytes);
    }

    fn mind_memory(&mut self) {
        if self.memory_seen.elapsed() > MEMORY_LOOK {
            self.engine.set_frugal(self.program.is_short_of_memory());
            self.memory_seen = Instant::now();
        }
    }

    pub fn take_in(&mut self, from: u64, message: Message<P>) {
        let Some(&from) = self.places.get(&from) else { return };
        self.mind_memory();
        match message {
            Message::Notes(notes) => notes.into_iter().for_each(|note| self.engine.hear(from, note)),
            Message::Copy(read, data) => self.engine.receive(from, read, data),
            Message::Offer(tile, summary, data) => self.engine.accept(from, tile, summary, data),
        }
    }

    /// Hands back what a worker made. If that was the graph's last tile, there is an output.
    pub fn complete(&mut self, tile: Tile<P>, outcome: Outcome<P::Kernel>) -> Option<P::Output> {
        let output = match &outcome {
            Outcome::Finished(summary, _) => self.program.output(tile, summary),
            Outcome::Open(_) | Outcome::Jump(..) => None,
        };
        self.engine.complete(tile, outcome);
        output
    }

    pub fn take_outgoing(&mut self, id: u64) -> Option<Batch<P>> {
        let actions: Vec<_> = self.engine.actions().collect();
        if actions.is_empty() {
            return None;
        }
        // Room is only ever taken together with a pull, so this sees every peak.
        self.program.observe(Observation::Holds(self.engine.received_bytes()));
        Some(Batch { run: id, gang: self.gang.clone(), program: self.program.clone(), actions })
    }

    /// Lets time pass, and returns the peer that the run waits for, if it is stalled.
    pub fn tick(&mut self) -> Option<Peer> {
        self.program.observe(Observation::Tick);
        self.mind_memory();
        self.engine.tick();
        self.engine.stall().map(|(Stall::Unfinished(_, node) | Stall::InTransit(_, node))| self.gang[node])
    }

    pub fn status(&self, run: u64) -> RunStatus {
        let waiting_for = self.engine.stall().map(|stall| match stall {
            Stall::Unfinished(tile, node) => format!("{} to finish {tile}", self.gang[node].address),
            Stall::InTransit(tile, node) => format!("a copy of {tile} from {}", self.gang[node].address),
        });
        RunStatus { run, waiting_for }
    }
}
