//! One run on one node: an engine, and who its node numbers are.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ptg::{Action, Cellar, Engine, Limits, Note, Stall};
use transport::Peer;

use crate::duty::Duty;
use crate::program::{Data, Observation, Program, Tile};
use crate::traffic::{Backlogs, Link, Load};
use crate::wire::{self, Batch, Label, Message};

/// An engine that has got nowhere for this long asks again.
pub(crate) const TICK: Duration = Duration::from_millis(250);

/// Long enough to keep an accumulator in cache through most of its updates.
const STINT_LENGTH: usize = 64;
/// Enough to keep every link busy. Tighter limits were slower.
const PULL_BYTES: u64 = 64 << 20;
/// A few times the usual copy of the multiscale method. A node there has some hundreds of standing orders.
const ORDER_BYTES: u64 = 256 << 10;
const FAN_OUT: usize = 4;
/// Few bytes can arrive in this time, and measuring the memory more often would be dear.
const MEMORY_LOOK: Duration = Duration::from_millis(2);

/// How one run is going on one node.
#[derive(Clone, Debug, Default)]
pub struct RunStatus {
    /// For how long it has had nothing to run, heard nothing new, and had all its parcels delivered promptly. Time for which
    /// the node was paused or starved does not count. If that is long on every member at once, the run will never end.
    pub still_for: Duration,
    /// What it waits for, if it is stalled.
    pub waiting_for: Option<String>,
}

pub(crate) struct Run<P: Program> {
    pub engine: Engine<P::Kernel>,
    pub program: Arc<P>,
    /// Its share of the node's receive budget.
    pub receive_bytes: u64,
    /// Whether this node has given its output.
    pub has_ended: bool,
    gang: Arc<[Peer]>,
    places: HashMap<u64, usize>,
    links: Arc<[Arc<Link>]>,
    backlogs: Backlogs,
    /// Ticks since a link was backed up.
    clear_ticks: u32,
    /// What the last tick asks again.
    repeats: Vec<(usize, wire::Note<P>)>,
    memory_seen: Instant,
    /// The most bytes of copies that it has had at once.
    most_received: u64,
}

struct CellarOf<P>(Arc<P>);

impl<P: Program> Cellar<Tile<P>, Data<P>> for CellarOf<P> {
    fn put(&self, tile: Tile<P>, data: &Data<P>) -> bool {
        self.0.stow(tile, data)
    }

    fn get(&self, tile: Tile<P>) -> Option<Data<P>> {
        self.0.stowed(tile)
    }
}

impl<P: Program> Run<P> {
    /// The run has no gang until it has [caught up](Self::catch_up), and no receive budget until the board gives it one.
    pub fn new(program: P, me: usize, workers: usize) -> Self {
        let limits = Limits {
            receive_bytes: 0,
            pull_bytes: PULL_BYTES,
            order_bytes: ORDER_BYTES,
            open_tiles: program.open_tiles(workers),
            stint_length: STINT_LENGTH,
            fan_out: FAN_OUT,
            borrowing_reach: program.borrowing_reach(),
        };
        let (mut engine, program) = (Engine::new(program.graph(), me, limits), Arc::new(program));
        engine.set_cellar(Box::new(CellarOf(program.clone())));
        Self {
            engine,
            program,
            receive_bytes: 0,
            gang: Arc::default(),
            places: HashMap::new(),
            has_ended: false,
            links: Arc::default(),
            backlogs: Backlogs(Vec::new()),
            clear_ticks: 0,
            repeats: Vec::new(),
            memory_seen: Instant::now(),
            most_received: 0,
        }
    }

    /// Takes in the members and the handovers of the duty that are new to this run.
    pub fn catch_up(&mut self, Duty { gang, handovers, .. }: &Duty<P>) {
        if gang.len() > self.gang.len() {
            self.gang = gang[..].into();
            self.places = gang.iter().enumerate().map(|(place, peer)| (peer.id, place)).collect();
            self.links = (0..gang.len()).map(|to| self.links.get(to).cloned().unwrap_or_default()).collect();
            self.backlogs.0.resize(gang.len(), [0; 3]);
        }
        for handover in handovers.iter().skip(self.engine.ownership().version()) {
            self.engine.hand_over(handover);
        }
    }

    pub fn set_receive_bytes(&mut self, bytes: u64) {
        self.receive_bytes = bytes;
        self.engine.set_receive_bytes(bytes);
    }

    pub fn has_member(&self, id: u64) -> bool {
        self.places.contains_key(&id)
    }

    fn mind_memory(&mut self) {
        if self.memory_seen.elapsed() > MEMORY_LOOK {
            self.engine.set_frugal(self.program.is_short_of_memory());
            if self.engine.keeps_spares() {
                self.engine.set_room_for_spares(self.program.room_for_spares());
            }
            self.memory_seen = Instant::now();
        }
    }

    pub fn take_in(&mut self, from: u64, message: Message<P>) {
        let Some(&from) = self.places.get(&from) else { return };
        self.mind_memory();
        // What it misses may be on its way. If not, it will ask yet again.
        if message.is_repeat && self.links[from].carries(Load::Bulk) {
            return;
        }
        message.notes.into_iter().for_each(|note| self.engine.hear(from, note));
        for (label, data) in message.copies {
            match label {
                Label::Copy(tile, form) => self.engine.receive(from, (tile, form), data),
                Label::Offer(tile, summary) => self.engine.accept(from, tile, summary, data),
            }
        }
    }

    pub fn take_outgoing(&mut self, id: u64) -> Option<Batch<P>> {
        let actions: Vec<_> = self.engine.actions().collect();
        if self.engine.received_bytes() > self.most_received {
            self.most_received = self.engine.received_bytes();
            self.program.observe(Observation::Holds(self.most_received));
        }
        if actions.is_empty() && self.repeats.is_empty() {
            return None;
        }
        let (gang, links, program) = (self.gang.clone(), self.links.clone(), self.program.clone());
        // Tiles are on their way from now on, though they have yet to be encoded.
        let copies = actions.iter().filter(|action| !matches!(action, Action::Tell(..)));
        let _receipts = copies.map(|action| links[action.addressee()].receipt(Load::Bulk)).collect();
        Some(Batch {
            run: id,
            gang,
            links,
            program,
            actions,
            repeats: std::mem::take(&mut self.repeats),
            _receipts,
        })
    }

    /// Lets time pass, and returns the peer that the run waits for, if it is stalled.
    pub fn tick(&mut self) -> Option<Peer> {
        self.program.observe(Observation::Tick);
        self.mind_memory();
        self.clear_ticks = if self.backlogs.tick(&self.links) { 0 } else { self.clear_ticks + 1 };
        self.repeats = self.engine.repeats_after_tick();
        self.repeats.retain(|(to, note)| {
            // An order that waited behind a tile would be out of date when it came, and be filled twice.
            let would_wait = matches!(note, Note::Deliver(_)) && self.links[*to].carries(Load::Bulk);
            !would_wait && !self.links[*to].carries(Load::Repeats)
        });
        self.engine.stall().map(|(Stall::Unfinished(_, node) | Stall::InTransit(_, node))| self.gang[node])
    }

    pub fn status(&self) -> RunStatus {
        let waiting_for = self.engine.stall().map(|stall| match stall {
            Stall::Unfinished(tile, node) => format!("{} to finish {tile}", self.gang[node].address),
            Stall::InTransit(tile, node) => format!("a copy of {tile} from {}", self.gang[node].address),
        });
        let ticks = if self.has_ended { 0 } else { self.engine.idle_ticks().min(self.clear_ticks) };
        RunStatus { still_for: TICK * ticks, waiting_for }
    }
}
