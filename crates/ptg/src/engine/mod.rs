//! One node's part in running a graph.
//!
//! State is kept for tiles, not tasks. A node opens its tiles in the graph's order, a few at a time, and each
//! open tile's chain moves through three stages:
//!
//! 1. *planned*, once the step's inputs are finished and there is room for the copies that it reads;
//! 2. *ready*, once those copies have come;
//! 3. *applied*, by a worker, in a run with the ready steps that follow it.
//!
//! This cannot deadlock. Room is only given to steps whose inputs are finished and whose predecessors have
//! room, so all room comes back. And the first unfinished tile of the whole graph is always open.

mod catalog;
mod chain;
mod copies;
mod store;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;

use arrayvec::ArrayVec;
use rustc_hash::FxHashMap;

use self::catalog::Catalog;
use self::chain::{Chain, Lane, Planned};
use self::copies::Copies;
use self::store::Store;
use crate::placement::Placement;
use crate::protocol::{NoteOf, OrderOf};
use crate::{Action, Form, Graph, Kernel, Node, Note, Order, Outcome, Plan, ROUTINE, Read, Reads, Run, Step};

type Tile<K> = <<K as Kernel>::Graph as Graph>::Tile;
type Summary<K> = <<K as Kernel>::Graph as Graph>::Summary;
type Queue<K> = BinaryHeap<Reverse<(u64, Tile<K>)>>;

/// After this many quiet ticks an engine stops backing off and asks again at a steady pace.
const LONGEST_BACKOFF: u32 = 8;

/// The bounds on what an engine holds.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Bytes of received copies, held or on their way. A single step may exceed it, if it alone needs more.
    pub receive_bytes: u64,
    /// Bytes of copies that are asked for at a time, besides critical ones.
    pub pull_bytes: u64,
    /// Tiles being worked on at once: the look-ahead. Twice this while a lost node's tiles are rebuilt.
    pub open_tiles: usize,
    /// Steps of one chain planned ahead, and so the longest that a worker is kept from more urgent work.
    pub run_length: usize,
    /// Readers of one copy that any one node serves; further readers are served by earlier ones.
    pub fan_out: usize,
}

/// What an engine with nothing to run is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall<T> {
    /// For this node to finish this tile.
    Unfinished(T, Node),
    /// For a copy of this node's tile.
    InTransit(T, Node),
}

/// One node's scheduler for one graph.
pub struct Engine<K: Kernel> {
    graph: Arc<K::Graph>,
    me: Node,
    placement: Placement,
    limits: Limits,
    lanes: Vec<Lane<K::Graph>>,
    chains: FxHashMap<Tile<K>, Chain<K>>,
    open_ranks: BTreeSet<u64>,
    to_plan: Queue<K>,
    to_run: Queue<K>,
    catalog: Catalog<K::Graph>,
    copies: Copies<K>,
    store: Store<K>,
    actions: Vec<Action<K>>,
    quiet_ticks: u32,
}

impl<K: Kernel> Engine<K> {
    /// Starts node `me`'s part of a graph.
    pub fn new(graph: Arc<K::Graph>, me: Node, limits: Limits) -> Self {
        let mut engine = Self {
            me,
            placement: Placement { nodes: graph.nodes(), lost: None },
            limits,
            lanes: vec![Lane::new(graph.tiles(me))],
            graph,
            chains: FxHashMap::default(),
            open_ranks: BTreeSet::new(),
            to_plan: Queue::<K>::new(),
            to_run: Queue::<K>::new(),
            catalog: Catalog::default(),
            copies: Copies::default(),
            store: Store::default(),
            actions: Vec::new(),
            quiet_ticks: 0,
        };
        engine.advance();
        engine
    }

    /// Takes what is to be sent. Call it after any other method that takes `&mut self`.
    pub fn actions(&mut self) -> std::vec::Drain<'_, Action<K>> {
        self.actions.drain(..)
    }

    /// The priority of the run that [`Self::take_run`] would give.
    pub fn next_priority(&self) -> Option<u64> {
        self.to_run.peek().map(|Reverse((priority, _))| *priority)
    }

    /// Hands out the most urgent ready steps. The tile's state goes with them, so they can be applied only
    /// once, and the chain waits for [`Self::complete`].
    pub fn take_run(&mut self) -> Option<Run<K>> {
        let Reverse((_, tile)) = self.to_run.pop()?;
        let chain = self.chains.get_mut(&tile).expect("only open tiles are queued");
        let mut steps = Vec::new();
        while let Some(planned) = chain.planned.pop_front_if(|planned| self.copies.have_come(&planned.pins)) {
            let operand = |&read| self.store.get(read).or_else(|| self.copies.get(read)).cloned();
            let operands = planned.reads.iter().map(|read| operand(read).expect("a planned read has data"));
            steps.push(Step { index: planned.index, task: planned.task, operands: operands.collect() });
            chain.applied = planned.index + 1;
            chain.pins_in_use.extend(planned.pins);
        }
        Some(Run { tile, state: chain.state.take(), steps })
    }

    /// Takes back a tile from the worker that ran it.
    pub fn complete(&mut self, tile: Tile<K>, outcome: Outcome<K>) {
        self.quiet_ticks = 0;
        let chain = self.chains.get_mut(&tile).expect("a running tile is open");
        chain.pins_in_use.drain(..).for_each(|read| self.copies.unpin(read));
        match outcome {
            Outcome::Open(state) => {
                chain.state = Some(state);
                chain.busy = false;
                self.queue_to_run(tile);
                self.queue_to_plan(tile);
            }
            Outcome::Finished(summary, data) => self.finish(tile, summary, data),
        }
        self.advance();
    }

    /// Takes in a note. Nothing that a lost node says is heard.
    pub fn hear(&mut self, from: Node, note: NoteOf<K::Graph>) {
        if !self.placement.is_member(from) {
            return;
        }
        match note {
            Note::Watch(tile) => self.add_watcher(tile, from, false),
            Note::Await(tile) => self.add_watcher(tile, from, true),
            Note::Finished(tile, summary) if self.owner(tile) == from => {
                self.learn(tile, summary);
                self.advance();
            }
            Note::Finished(..) => {}
            Note::Pull(order) if order.priority < ROUTINE => self.deliver(order),
            Note::Pull(order) => match self.store.relay_for(order, self.limits.fan_out) {
                Some(relay) if self.placement.is_member(relay) => self.tell(relay, Note::Deliver(order)),
                _ => self.deliver(order),
            },
            Note::Deliver(order) => self.deliver(order),
        }
    }

    /// Takes in a copy. One that has no room reserved, such as a duplicate, is dropped.
    pub fn receive(&mut self, from: Node, read: Read<K::Graph>, data: K::Data) {
        if !self.placement.is_member(from) {
            return;
        }
        let Some(waiting) = self.copies.arrive(read, &data) else { return };
        self.quiet_ticks = 0;
        self.actions.extend(waiting.orders.into_iter().map(|order| Action::Send(order, data.clone())));
        waiting.tiles.into_iter().for_each(|tile| self.queue_to_run(tile));
        // The next can be pulled; and if its readers finished without it, it has just given up its room.
        self.advance();
    }

    /// Takes in a tile that its owner has offered: the news that it is finished, and the copy if there is room.
    pub fn accept(&mut self, from: Node, tile: Tile<K>, summary: Summary<K>, data: K::Data) {
        if !self.placement.is_member(from) || self.owner(tile) != from {
            return;
        }
        let read = (tile, Form::Whole);
        let (room, last_reader) = (self.graph.room(read, &summary), self.graph.last_reader(tile));
        self.copies.keep(read, data, room, last_reader, self.limits.receive_bytes);
        self.hear(from, Note::Finished(tile, summary));
    }

    /// Carries on without a node: its tiles are dealt out among the rest and made again.
    ///
    /// # Panics
    /// On a second loss, or the loss of this node. Those end the run, and are not the engine's to handle.
    pub fn lose(&mut self, node: Node) {
        assert!(self.placement.lost.is_none() && node != self.me && node < self.placement.nodes);
        self.placement.lost = Some(node);
        self.lanes.push(Lane::new(self.graph.tiles(node)));
        // Room held for a lost tile would never come back, so all planning starts over.
        self.catalog.forget(|tile| self.graph.home(tile).node == node);
        self.to_run.drain().for_each(|Reverse((_, tile))| {
            self.chains.get_mut(&tile).expect("only open tiles are queued").busy = false;
        });
        let open: Vec<_> = self.chains.keys().copied().collect();
        for &tile in &open {
            let chain = self.chains.get_mut(&tile).expect("just listed");
            chain.unplan().for_each(|read| self.copies.unpin(read));
        }
        self.copies.abandon_transfers().into_iter().for_each(|order| self.deliver(order));
        for tile in open {
            self.watch_inputs(tile);
            self.queue_to_plan(tile);
        }
        self.advance();
    }

    /// Marks the passing of time. An engine that has got nowhere for a tick asks again, less and less often.
    pub fn tick(&mut self) {
        let quiet = self.quiet_ticks;
        self.quiet_ticks += 1;
        if quiet == 0 || !(quiet.is_power_of_two() || quiet.is_multiple_of(LONGEST_BACKOFF)) {
            return;
        }
        let watches = self.catalog.awaited().map(|tile| (tile, Note::Watch(tile)));
        let pulls = self.copies.in_transit().map(|order| (order.tile, Note::Deliver(order)));
        for (tile, note) in watches.chain(pulls).collect::<Vec<_>>() {
            self.tell(self.owner(tile), note);
        }
    }

    /// Changes [`Limits::receive_bytes`]. Copies in use are kept until their tasks have run.
    pub fn set_receive_bytes(&mut self, bytes: u64) {
        self.limits.receive_bytes = bytes;
        self.copies.make_room(0, bytes);
        self.advance();
    }

    /// Bytes of copies that are held or on their way.
    pub fn received_bytes(&self) -> u64 {
        self.copies.bytes()
    }

    /// A finished tile's summary, if this node has made it or heard of it.
    pub fn summary(&self, tile: Tile<K>) -> Option<&Summary<K>> {
        self.catalog.get(tile)
    }

    /// The oldest tile that this node has yet to finish.
    pub fn frontier(&self) -> Option<Tile<K>> {
        self.chains.keys().copied().min_by_key(|&tile| self.graph.rank(tile))
    }

    /// The oldest thing that this node awaits from another, if it has got nowhere for a whole tick.
    pub fn stall(&self) -> Option<Stall<Tile<K>>> {
        if self.quiet_ticks < 2 {
            return None;
        }
        let rank = |tile: &Tile<K>| self.graph.rank(*tile);
        let in_transit = self.copies.in_transit().map(|order| order.tile).min_by_key(rank);
        let unfinished = self.catalog.awaited().filter(|&tile| self.owner(tile) != self.me).min_by_key(rank);
        in_transit
            .map(|tile| Stall::InTransit(tile, self.owner(tile)))
            .or(unfinished.map(|tile| Stall::Unfinished(tile, self.owner(tile))))
    }

    fn owner(&self, tile: Tile<K>) -> Node {
        self.placement.owner(self.graph.home(tile))
    }

    fn tell(&mut self, to: Node, note: NoteOf<K::Graph>) {
        if to != self.me && self.placement.is_member(to) {
            self.actions.push(Action::Tell(to, note));
        }
    }

    /// Opens tiles and plans steps, most urgent first, until something has to be waited for.
    fn advance(&mut self) {
        for lane in 0..self.lanes.len() {
            while let Some(tile) = self.lanes[lane].next(self.limits.open_tiles) {
                if self.owner(tile) == self.me {
                    self.open(tile, lane);
                }
            }
        }
        self.copies.expire(self.open_ranks.first().copied().unwrap_or(u64::MAX));
        while let Some(Reverse((priority, tile))) = self.to_plan.pop() {
            let had_room = self.plan(tile, priority);
            self.queue_to_run(tile);
            if !had_room {
                // Nothing less urgent may take the room that this tile waits for.
                self.to_plan.push(Reverse((priority, tile)));
                break;
            }
        }
        while let Some(order) = self.copies.next_pull(self.limits.pull_bytes) {
            self.tell(self.owner(order.tile), Note::Pull(order));
        }
    }

    fn open(&mut self, tile: Tile<K>, lane: usize) {
        self.lanes[lane].open += 1;
        self.open_ranks.insert(self.graph.rank(tile));
        self.chains.insert(tile, Chain::new(lane, self.graph.steps(tile)));
        self.watch_inputs(tile);
        self.queue_to_plan(tile);
    }

    /// Asks about all of a chain's inputs at once, so that planning does not pay a round trip a step.
    fn watch_inputs(&mut self, tile: Tile<K>) {
        if self.placement.nodes == 1 {
            return;
        }
        let chain = &self.chains[&tile];
        for step in chain.next..chain.steps {
            let is_critical = self.graph.priority(tile, step) < ROUTINE;
            for input in self.graph.inputs(tile, step) {
                if self.catalog.expect(input, is_critical) {
                    self.tell(
                        self.owner(input),
                        if is_critical { Note::Await(input) } else { Note::Watch(input) },
                    );
                }
            }
        }
    }

    /// Plans a chain as far as it goes at this priority. False if it stopped for want of room.
    fn plan(&mut self, tile: Tile<K>, priority: u64) -> bool {
        let mut has_had_turn = false;
        loop {
            let Some(chain) = self.chains.get_mut(&tile) else { return true };
            let index = chain.next;
            if index == chain.steps || chain.planned.len() >= self.limits.run_length {
                chain.planning = false;
                return true;
            }
            if has_had_turn && self.graph.priority(tile, index) > priority {
                chain.planning = false;
                self.queue_to_plan(tile);
                return true;
            }
            let inputs = self.graph.inputs(tile, index);
            let summaries: ArrayVec<_, 2> =
                inputs.iter().map_while(|&input| self.catalog.get(input)).collect();
            if let Some(&unfinished) = inputs.get(summaries.len()) {
                drop(summaries);
                self.catalog.wait(unfinished, tile);
                chain.planning = false;
                return true;
            }
            let plan = self.graph.plan(tile, index, &summaries);
            drop(summaries);
            let (task, reads, next) = match plan {
                Plan::Skip => {
                    chain.next += 1;
                    continue;
                }
                Plan::Run(task, reads) => (task, reads, index + 1),
                Plan::Conclude(task) => (task, Reads::<K::Graph>::new(), chain.steps),
            };
            let Some([reads, pins]) = self.reserve(tile, reads, priority) else { return false };
            let chain = self.chains.get_mut(&tile).expect("looked up above");
            chain.planned.push_back(Planned { index, task, reads, pins });
            chain.next = next;
            has_had_turn = true;
        }
    }

    /// Pins a copy for each read of another node's tile, all or none, and pulls those that are new.
    /// Returns the reads as they will be served, and the pins.
    fn reserve(
        &mut self,
        tile: Tile<K>,
        mut reads: Reads<K::Graph>,
        priority: u64,
    ) -> Option<[Reads<K::Graph>; 2]> {
        let mut pins = Reads::<K::Graph>::new();
        for read in &mut reads {
            if self.owner(read.0) != self.me {
                if !self.copies.contains(*read) && self.copies.contains((read.0, Form::Whole)) {
                    read.1 = Form::Whole;
                }
                if !pins.contains(read) {
                    pins.push(*read);
                }
            }
        }
        let room = |read: Read<K::Graph>| {
            self.graph.room(read, self.catalog.get(read.0).expect("a step reads only its inputs"))
        };
        if !self.copies.admits(&pins, room, self.limits.receive_bytes) {
            return None;
        }
        let new: Reads<K::Graph> =
            pins.iter().copied().filter(|&read| !self.copies.pin(read, tile, priority)).collect();
        let rooms: ArrayVec<u64, { crate::graph::MAX_READS }> = new.iter().map(|&read| room(read)).collect();
        self.copies.make_room(rooms.iter().sum(), self.limits.receive_bytes);
        for ((input, form), room) in new.into_iter().zip(rooms) {
            let order = Order { tile: input, form, reader: self.me, priority };
            self.copies.reserve(order, room, self.graph.last_reader(input), tile);
        }
        Some([reads, pins])
    }

    fn queue_to_plan(&mut self, tile: Tile<K>) {
        if let Some(chain) = self.chains.get_mut(&tile).filter(|chain| !chain.planning) {
            chain.planning = true;
            self.to_plan.push(Reverse((self.graph.priority(tile, chain.next), tile)));
        }
    }

    fn queue_to_run(&mut self, tile: Tile<K>) {
        let Some(chain) = self.chains.get_mut(&tile) else { return };
        if let Some(first) = chain.planned.front()
            && !chain.busy
            && self.copies.have_come(&first.pins)
        {
            chain.busy = true;
            self.to_run.push(Reverse((self.graph.priority(tile, first.index), tile)));
        }
    }

    fn finish(&mut self, tile: Tile<K>, summary: Summary<K>, data: Option<K::Data>) {
        let mut chain = self.chains.remove(&tile).expect("a running tile is open");
        chain.unplan().for_each(|read| self.copies.unpin(read));
        self.lanes[chain.lane].open -= 1;
        self.open_ranks.remove(&self.graph.rank(tile));
        for (watcher, awaits) in self.store.finish(tile, data.clone()) {
            match data.as_ref().filter(|_| awaits && self.placement.is_member(watcher)) {
                Some(data) => self.actions.push(Action::Offer(watcher, tile, summary.clone(), data.clone())),
                None => self.tell(watcher, Note::Finished(tile, summary.clone())),
            }
        }
        self.learn(tile, summary);
    }

    fn add_watcher(&mut self, tile: Tile<K>, watcher: Node, awaits: bool) {
        match self.catalog.get(tile).filter(|_| self.owner(tile) == self.me) {
            Some(summary) => self.tell(watcher, Note::Finished(tile, summary.clone())),
            None => self.store.add_watcher(tile, watcher, awaits),
        }
    }

    fn learn(&mut self, tile: Tile<K>, summary: Summary<K>) {
        if let Some(waiting) = self.catalog.record(tile, summary) {
            self.quiet_ticks = 0;
            waiting.into_iter().for_each(|tile| self.queue_to_plan(tile));
        }
    }

    fn deliver(&mut self, order: OrderOf<K::Graph>) {
        if order.reader == self.me || !self.placement.is_member(order.reader) {
            return;
        }
        let read = (order.tile, order.form);
        if let Some(data) = self.store.get(read).or_else(|| self.copies.get(read)) {
            self.actions.push(Action::Send(order, data.clone()));
        } else if !self.copies.relay_on_arrival(order) {
            self.tell(self.owner(order.tile), Note::Deliver(order));
        }
    }
}
