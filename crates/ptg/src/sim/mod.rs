//! Real engines on a simulated clock and network. A seed replays a run exactly.

mod cellar;
mod faults;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::faults::{Cut, Faults, Loss, Pause};
use crate::protocol::NoteOf;
use crate::{Action, Engine, Form, Graph, Kernel, Limits, Node, Note, Outcome, Read, Stint};

/// Simulated time, in nanoseconds.
pub type Time = u64;

type Tile<K> = <<K as Kernel>::Graph as Graph>::Tile;
type Summary<K> = <<K as Kernel>::Graph as Graph>::Summary;

/// What the simulator must know about a kernel, to charge for it.
pub trait Costs: Kernel {
    /// How long a stint takes that starts `now`.
    fn duration(&self, stint: &Stint<Self>, now: Time) -> Time;

    /// What the reader gets when `data` is sent as `read`, and how many bytes travel.
    fn transfer(&self, read: Read<Self::Graph>, data: &Self::Data) -> (Self::Data, u64);
}

/// The simulated machines.
#[derive(Clone, Copy, Debug)]
pub struct Cluster {
    /// Workers on each node.
    pub workers: usize,
    /// One-way delay of any message.
    pub latency: Time,
    /// What one node can send. It sends one copy at a time, most urgent first.
    pub bytes_per_second: f64,
    /// Time between an engine's ticks.
    pub tick: Time,
    /// The bounds of every engine.
    pub limits: Limits,
}

/// What was seen from outside the engines.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measures {
    /// When the goal was finished.
    pub elapsed: Time,
    /// The share of worker time in which no task ran.
    pub idle_fraction: f64,
    /// Bytes of copies sent.
    pub bytes_moved: u64,
    /// How many copies were sent.
    pub copies: u64,
    /// How many of those were for [standing orders](Graph::standing_orders).
    pub copies_shipped: u64,
    /// The most that any node held, or had on its way.
    pub peak_receive_bytes: u64,
}

enum Event<K: Kernel> {
    Note(Node, NoteOf<K::Graph>),
    /// With its summary, if it is an offer.
    Copy(Node, Read<K::Graph>, K::Data, Option<Summary<K>>),
    Ran(Tile<K>, Outcome<K>),
    LinkFree,
    Tick,
    /// The news of the first so many.
    Losses(usize),
}

/// A copy that waits for its sender's link: its reader, what it is, and its summary if it is an offer.
type Outgoing<K> = (Node, Read<<K as Kernel>::Graph>, <K as Kernel>::Data, Option<Summary<K>>);

struct Machine<K: Kernel> {
    engine: Engine<K>,
    kernel: K,
    free_workers: usize,
    outgoing: BTreeMap<(u64, u64), Outgoing<K>>,
    sending: bool,
}

/// One run of one graph.
pub struct Simulation<K: Costs> {
    cluster: Cluster,
    faults: Faults,
    rng: ChaCha8Rng,
    machines: Vec<Machine<K>>,
    /// When, a number that breaks ties, and the event's place in `events`.
    agenda: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<(Node, Event<K>)>>,
    free_places: Vec<usize>,
    sequence: u64,
    now: Time,
    busy: Time,
    measures: Measures,
}

impl<K: Costs> Simulation<K>
where
    Tile<K>: 'static,
    K::Data: 'static,
{
    /// Sets up each of the [machines](Faults::machines), from its own graph and kernel.
    pub fn new(nodes: impl Iterator<Item = (Arc<K::Graph>, K)>, cluster: Cluster, faults: Faults) -> Self {
        let machine = |(node, (graph, kernel))| Machine {
            engine: Engine::new(graph, node, cluster.limits),
            kernel,
            free_workers: cluster.workers,
            outgoing: BTreeMap::new(),
            sending: false,
        };
        let mut simulation = Self {
            cluster,
            rng: ChaCha8Rng::seed_from_u64(faults.seed),
            faults,
            machines: nodes.enumerate().map(machine).collect(),
            agenda: BinaryHeap::new(),
            events: Vec::new(),
            free_places: Vec::new(),
            sequence: 0,
            now: 0,
            busy: 0,
            measures: Measures::default(),
        };
        for node in 0..simulation.machines.len() {
            simulation.schedule(0, node, Event::Tick);
            if simulation.faults.are_nodes_full {
                cellar::fill(&mut simulation.machines[node].engine);
            }
            let losses = simulation.faults.losses.clone();
            for (loss, version) in losses.iter().take_while(|loss| loss.handover.from != node).zip(1..) {
                let heard = loss.at + simulation.rng.random_range(0..=loss.noticed_within);
                simulation.schedule(heard, node, Event::Losses(version));
            }
        }
        simulation
    }

    /// Runs until a node that has not been lost finishes `goal`.
    ///
    /// # Errors
    /// What each node was waiting for, if no task ends anywhere for `patience`, or as soon as the whole has
    /// taken longer than is `allowed` by then.
    pub fn run(
        mut self,
        goal: Tile<K>,
        patience: Time,
        allowed: impl Fn() -> Time,
    ) -> Result<(Summary<K>, Measures), String> {
        let mut due = patience;
        while let Some(Reverse((at, _, place))) =
            self.agenda.pop().filter(|next| next.0.0 <= due.min(allowed()))
        {
            self.now = at;
            let (node, event) = self.events[place].take().expect("each event is on the agenda once");
            self.free_places.push(place);
            if self.faults.loss_of(node, at).is_some_and(|loss| loss.crashed) {
                continue;
            }
            if let Some(wakes) = self.faults.paused_until(node, at) {
                self.schedule(wakes, node, event);
                continue;
            }
            if matches!(event, Event::Ran(..)) {
                due = at.saturating_add(patience);
            }
            let finished = matches!(event, Event::Ran(tile, Outcome::Finished(..)) if tile == goal);
            self.handle(node, event);
            if finished && self.faults.loss_of(node, at).is_none() {
                let summary = self.machines[node].engine.summary(goal).expect("just finished").clone();
                let capacity = (at * (self.machines.len() * self.cluster.workers) as u64).max(1);
                let idle_fraction = 1.0 - self.busy as f64 / capacity as f64;
                return Ok((summary, Measures { elapsed: at, idle_fraction, ..self.measures }));
            }
        }
        let stalls: Vec<_> = self.machines.iter().map(|machine| machine.engine.stall()).collect();
        let allowed = allowed();
        Err(format!("a task was due by {due} ns, and the end by {allowed}; the nodes wait for {stalls:?}"))
    }

    fn handle(&mut self, node: Node, event: Event<K>) {
        let machine = &mut self.machines[node];
        machine.engine.set_frugal(self.faults.shortage.contains(&self.now));
        match event {
            Event::Note(from, note) => machine.engine.hear(from, note),
            Event::Copy(from, read, data, None) => machine.engine.receive(from, read, data),
            Event::Copy(from, (tile, _), data, Some(summary)) => {
                machine.engine.accept(from, tile, summary, data)
            }
            Event::Ran(tile, outcome) => {
                machine.free_workers += 1;
                machine.engine.complete(tile, outcome);
            }
            Event::LinkFree => machine.sending = false,
            Event::Losses(count) => {
                for loss in self.faults.losses[..count].iter().skip(machine.engine.ownership().version()) {
                    machine.engine.hand_over(&loss.handover);
                }
            }
            Event::Tick => {
                machine.engine.tick();
                self.schedule(self.now + self.cluster.tick, node, Event::Tick);
            }
        }
        self.start_stints(node);
        self.send(node);
        let held = self.machines[node].engine.received_bytes();
        self.measures.peak_receive_bytes = self.measures.peak_receive_bytes.max(held);
    }

    fn start_stints(&mut self, node: Node) {
        while self.machines[node].free_workers > 0
            && let Some(stint) = self.machines[node].engine.take_stint()
        {
            let machine = &mut self.machines[node];
            machine.free_workers -= 1;
            let duration = machine.kernel.duration(&stint, self.now);
            let ran = Event::Ran(stint.tile, machine.kernel.run(stint));
            self.busy += duration;
            self.schedule(self.now + duration, node, ran);
        }
    }

    fn send(&mut self, node: Node) {
        for action in self.machines[node].engine.actions().collect::<Vec<_>>() {
            let (priority, outgoing) = match action {
                Action::Tell(to, note) => {
                    if let Note::Shipped(.., forms) = &note {
                        self.measures.copies_shipped += forms.len() as u64;
                    }
                    self.post(node, to, 0, || Event::Note(node, note.clone()));
                    continue;
                }
                Action::Send(order, data) => (order.priority, (order.reader, order.read(), data, None)),
                Action::Offer(to, tile, summary, data) => (0, (to, (tile, Form::Whole), data, Some(summary))),
            };
            self.sequence += 1;
            self.machines[node].outgoing.insert((priority, self.sequence), outgoing);
        }
        let machine = &mut self.machines[node];
        if !machine.sending
            && let Some((_, (to, read, data, summary))) = machine.outgoing.pop_first()
        {
            let (data, bytes) = machine.kernel.transfer(read.clone(), &data);
            machine.sending = true;
            self.measures.bytes_moved += bytes;
            self.measures.copies += 1;
            let on_the_wire = (bytes as f64 * 1e9 / self.cluster.bytes_per_second) as Time;
            self.schedule(self.now + on_the_wire, node, Event::LinkFree);
            self.post(node, to, on_the_wire, || {
                Event::Copy(node, read.clone(), data.clone(), summary.clone())
            });
        }
    }

    fn post(&mut self, from: Node, to: Node, after: Time, event: impl Fn() -> Event<K>) {
        for delay in self.faults.deliveries(from, to, self.now, &mut self.rng) {
            self.schedule(self.now + after + self.cluster.latency + delay, to, event());
        }
    }

    fn schedule(&mut self, at: Time, node: Node, event: Event<K>) {
        let place = self.free_places.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some((node, event));
        self.sequence += 1;
        self.agenda.push(Reverse((at, self.sequence, place)));
    }
}
