//! One node's part in running a graph.
//!
//! State is kept for tiles, not tasks. A node opens its tiles in the graph's order, a few at a time, and each
//! open tile's chain moves through three stages:
//!
//! 1. *planned*, once the step's inputs are finished and there is room for the copies that it reads;
//! 2. *ready*, once those copies have come;
//! 3. *applied*, by a worker, in a *stint* with the ready steps that follow it.
//!
//! This cannot deadlock. Room is only given to steps whose inputs are finished and whose predecessors have
//! room, so all room comes back. And the first unfinished tile of the whole graph is always open.

mod catalog;
mod chain;
mod copies;
mod loans;
mod mail;
mod planning;
mod spares;
mod standing;
mod store;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use self::catalog::Catalog;
use self::chain::{Chain, Lane};
use self::copies::Copies;
use self::loans::Loans;
pub use self::loans::TRIAL;
use self::mail::{Letter, Mail};
use self::spares::Spares;
pub use self::spares::{Cellar, Room};
use self::standing::Standing;
use self::store::Store;
use crate::protocol::{NoteOf, OrderOf};
use crate::{
    Action, Form, Graph, Handover, Kernel, Node, Note, Outcome, Ownership, ROUTINE, Read, Step, Stint,
};

type Tile<K> = <<K as Kernel>::Graph as Graph>::Tile;
type Summary<K> = <<K as Kernel>::Graph as Graph>::Summary;
type Queue<K> = BinaryHeap<Reverse<(u64, Tile<K>)>>;

/// Most waits are for a slow node, and few for a lost message. So before this many quiet ticks, an engine asks again only
/// when it has nothing to run, and only the node that it has waited for longest. But once it has done that as many times, it
/// asks all: each answer ends the quiet, so hundreds of lost messages would otherwise be asked for one by one.
const ASKS_ALL: u32 = 4;
/// After this many quiet ticks an engine stops backing off and asks again at a steady pace.
const LONGEST_BACKOFF: u32 = 8;

/// The bounds on what an engine holds.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Bytes of received copies, held or on their way. A single step may exceed it, if it alone needs more.
    pub receive_bytes: u64,
    /// Bytes of copies that are asked for at a time, besides critical ones.
    pub pull_bytes: u64,
    /// Bytes of the receive budget that each [standing order](Graph::standing_orders) sets aside. With none, all is pulled.
    pub order_bytes: u64,
    /// Tiles being worked on at once: the look-ahead. As many again for each handover whose tiles are being rebuilt.
    pub open_tiles: usize,
    /// Steps of one chain planned ahead, and so the longest that a worker is kept from more urgent work.
    pub stint_length: usize,
    /// Readers of one copy that any one node serves; further readers are served by earlier ones.
    pub fan_out: usize,
    /// An idle node offers to [borrow](Graph::may_lend) from this many nodes on either side of it in the gang.
    pub borrowing_reach: usize,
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
    ownership: Ownership,
    limits: Limits,
    lanes: Vec<Lane<K::Graph>>,
    /// The lane of the [accumulators](Graph::accumulators), if this node is alone.
    accumulating: Option<usize>,
    chains: FxHashMap<Tile<K>, Chain<K>>,
    open_ranks: BTreeSet<u64>,
    to_plan: Queue<K>,
    to_run: Queue<K>,
    catalog: Catalog<K::Graph>,
    copies: Copies<K>,
    store: Store<K>,
    loans: Loans<Tile<K>>,
    spares: Spares<K>,
    standing: Standing<K::Graph>,
    /// The stints that workers have, with their priorities.
    running: Vec<(u64, Tile<K>)>,
    actions: Vec<Action<K>>,
    mail: Mail<K::Graph>,
    quiet_ticks: u32,
    /// How often it has asked one node again since it last asked all.
    lone_questions: u32,
    /// See [`Self::set_frugal`].
    is_frugal: bool,
}

impl<K: Kernel> Engine<K> {
    /// Starts node `me`'s part of a graph. A node that the graph is not laid out for has none until it inherits one.
    pub fn new(graph: Arc<K::Graph>, me: Node, limits: Limits) -> Self {
        let accumulators = if (me, graph.nodes()) == (0, 1) { graph.accumulators() } else { Vec::new() };
        let early = FxHashSet::from_iter(accumulators.iter().copied());
        let in_turn = || Lane::new(Box::new(graph.tiles(me).filter(move |tile| !early.contains(tile))));
        let mut engine = Self {
            me,
            ownership: Ownership::new(graph.nodes(), []),
            limits,
            loans: Loans::new(me, graph.nodes(), limits.borrowing_reach),
            spares: Spares::default(),
            standing: Standing::default(),
            running: Vec::new(),
            lanes: Vec::from_iter((me < graph.nodes()).then(in_turn)),
            accumulating: None,
            graph,
            chains: FxHashMap::default(),
            open_ranks: BTreeSet::new(),
            to_plan: Queue::<K>::new(),
            to_run: Queue::<K>::new(),
            catalog: Catalog::default(),
            copies: Copies::default(),
            store: Store::default(),
            actions: Vec::new(),
            mail: Mail::new(),
            quiet_ticks: 0,
            lone_questions: 0,
            is_frugal: false,
        };
        if !accumulators.is_empty() {
            let lane = *engine.accumulating.insert(engine.lanes.len());
            engine.lanes.push(Lane::new(Box::new(std::iter::empty())));
            accumulators.into_iter().for_each(|tile| engine.open(tile, lane));
        }
        engine.advance();
        engine
    }

    /// Takes what is to be sent. Call it after any other method that takes `&mut self`, or after several, whose
    /// messages then share parcels. The notes for a node must be sent before its copies.
    pub fn actions(&mut self) -> std::vec::Drain<'_, Action<K>> {
        self.post_mail();
        self.actions.drain(..)
    }

    /// The priority of the stint that [`Self::take_stint`] would give.
    pub fn next_priority(&self) -> Option<u64> {
        self.to_run.peek().map(|Reverse((priority, _))| *priority)
    }

    /// Hands out the most urgent ready steps. The tile's state goes with them, so they can be applied only
    /// once, and the chain waits for [`Self::complete`].
    pub fn take_stint(&mut self) -> Option<Stint<K>> {
        let Reverse(entry @ (_, tile)) = self.to_run.pop()?;
        self.loans.ready.remove(&entry);
        self.running.push(entry);
        let chain = self.chains.get_mut(&tile).expect("only open tiles are queued");
        let mut steps = Vec::new();
        while let Some(planned) = chain.planned.pop_front_if(|planned| self.copies.have_come(&planned.pins)) {
            let operand = |read| self.store.get(read).or_else(|| self.copies.get(read)).cloned();
            let operands = planned.reads.iter().map(|read| {
                operand(read).unwrap_or_else(|| panic!("{tile:?} reads {read:?}, which has no data"))
            });
            steps.push(Step { index: planned.index, task: planned.task, operands: operands.collect() });
            chain.applied = planned.next;
            chain.pins_in_use.extend(planned.pins);
        }
        Some(Stint { tile, state: chain.state.take(), steps })
    }

    /// Takes back a tile from the worker that ran it.
    pub fn complete(&mut self, tile: Tile<K>, outcome: Outcome<K>) {
        self.quiet_ticks = 0;
        self.running.retain(|&(_, other)| other != tile);
        let chain = self.chains.get_mut(&tile).expect("a running tile is open");
        chain.pins_in_use.drain(..).for_each(|read| self.copies.unpin(read));
        let has_branched = chain.branch.take_if(|&mut step| step < chain.applied).is_some();
        if let Outcome::Jump(_, step) = outcome {
            assert!(
                has_branched && (chain.next..chain.steps).contains(&step),
                "{tile:?} cannot jump to {step}"
            );
            (chain.applied, chain.next) = (step, step);
        }
        match outcome {
            Outcome::Open(state) | Outcome::Jump(state, _) => {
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
        if !self.ownership.is_member(from) {
            return;
        }
        match note {
            Note::Watch(tile) => self.add_watcher(tile, from, false),
            Note::Await(tile) => self.add_watcher(tile, from, true),
            Note::Standing(tile, form, room) => self.standing.take(from, (tile, form), room),
            Note::Shipped(tile, summary, forms) if self.owner(tile) == from => {
                self.hear_finished(tile, summary, forms)
            }
            Note::Shipped(..) => {}
            Note::Finished(tile, summary) if self.owner(tile) == from => {
                self.hear_finished(tile, summary, Vec::new())
            }
            Note::Finished(tile, summary) => self.take_loaned(from, tile, summary, None),
            Note::Pull(order) if order.priority < ROUTINE => self.deliver(order),
            Note::Pull(order) => match self.store.relay_for(&order, self.limits.fan_out) {
                Some(relay) if self.ownership.is_member(relay) => self.tell(relay, Note::Deliver(order)),
                _ => self.deliver(order),
            },
            Note::Deliver(order) => self.deliver(order),
            Note::Idle => {
                self.loans.idle.insert(from);
                self.trade();
            }
            Note::Lend(tile) => {
                self.borrow(from, tile);
                self.advance();
            }
            Note::Decline(tile) if self.end_loan(tile, from) => {
                self.take_back(tile);
                self.trade();
            }
            Note::Decline(_) => {}
            Note::List(version) => self.list_spares(from, version),
            Note::Listed(version, tiles) => {
                self.take_list(from, version, tiles);
                self.advance();
            }
            Note::Keep(tile) => {
                self.want_spare(from, tile);
                self.fetch_spares();
            }
            Note::Fetch(tile) => self.send_spare(from, tile),
            Note::Fetched(tile, summary) => self.take_spare(tile, summary.map(|summary| (summary, None))),
        }
    }

    /// Takes in a copy. One that has no room reserved, such as a duplicate, is dropped.
    pub fn receive(&mut self, from: Node, read: Read<K::Graph>, data: K::Data) {
        if !self.ownership.is_member(from) {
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
    /// A borrower returns a tile in the same way, and a spare comes so too.
    pub fn accept(&mut self, from: Node, tile: Tile<K>, summary: Summary<K>, data: K::Data) {
        if !self.ownership.is_member(from) {
            return;
        }
        if self.spares.is_fetching(tile) {
            self.take_spare(tile, Some((summary.clone(), Some(data.clone()))));
        }
        if self.owner(tile) != from {
            return self.take_loaned(from, tile, summary, Some(data));
        }
        let read = (tile, Form::Whole);
        let (room, last_reader) = (self.graph.room(&read, &summary), self.graph.last_reader(tile));
        self.copies.keep(read, data, room, last_reader, self.room_for_pulls());
        if !self.keeps_spares() {
            self.hear(from, Note::Finished(tile, summary));
        } else if self.catalog.is_awaited(tile) {
            // It may be a spare that its heir has yet to finish. A pull of that would hold its room, and never be answered.
            self.tell(from, Note::Await(tile));
        }
    }

    /// Who owns what, by the handovers that this engine has been told of.
    pub fn ownership(&self) -> &Ownership {
        &self.ownership
    }

    /// Carries on without a node. Its heirs make its tiles again or fetch their spares, including any that it had inherited.
    ///
    /// A member never gives up a tile, so what it has finished stays true whatever the others have heard. A node that has
    /// yet to hear of a handover asks the wrong owner at worst, and asks again when it has heard.
    ///
    /// # Panics
    /// If the handover is from this node, which then has no more use for its engine.
    pub fn hand_over(&mut self, handover: &Handover) {
        assert_ne!(handover.from, self.me);
        let (graph, before) = (self.graph.clone(), self.ownership.clone());
        let has_moved = |tile| before.owner(graph.home(tile)) == handover.from;
        self.ownership.apply(handover);
        if handover.heirs.contains(&self.me) {
            let homes =
                before.with_predecessors(handover.from).into_iter().filter(|&node| node < graph.nodes());
            let is_inherited = |&tile: &Tile<K>| has_moved(tile) && self.owner(tile) == self.me;
            let mut tiles = Vec::from_iter(homes.flat_map(|node| graph.tiles(node)).filter(is_inherited));
            tiles.sort_by_cached_key(|&tile| graph.rank(tile));
            self.lanes.push(Lane::new(Box::new(tiles.into_iter())));
        }
        // Room held for a lost tile would never come back, so all planning starts over.
        self.catalog.forget(has_moved);
        self.standing.do_without(handover.from);
        self.seek_spares(handover);
        self.recall_loans();
        self.loans.idle.remove(&handover.from);
        self.loans.ready.clear();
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
            self.watch_inputs(tile, 0);
            self.queue_to_plan(tile);
        }
        self.advance();
    }

    /// Marks the passing of time. An engine that has got nowhere for a tick asks again, less and less often.
    pub fn tick(&mut self) {
        self.tick_spares();
        let quiet = self.quiet_ticks;
        self.quiet_ticks += 1;
        if quiet > 0 && self.waits_for_loans() {
            self.loans.idle.clear();
            self.recall_loans();
        }
        if quiet == 0 || !(quiet.is_power_of_two() || quiet.is_multiple_of(LONGEST_BACKOFF)) {
            return;
        }
        let watches = self.catalog.awaited().map(|tile| (tile, Note::Watch(tile)));
        let pulls = self.copies.in_transit().map(|order| (order.tile, Note::Deliver(order)));
        let stall = self.stall().filter(|_| self.has_nothing_to_run());
        let awaited = stall.map(|(Stall::Unfinished(_, node) | Stall::InTransit(_, node))| node);
        let asks_all = quiet >= ASKS_ALL || awaited.is_some() && self.lone_questions >= ASKS_ALL;
        let is_asked = |&(tile, _): &(Tile<K>, _)| asks_all || Some(self.owner(tile)) == awaited;
        let questions = Vec::from_iter(watches.chain(pulls).filter(is_asked));
        self.lone_questions = if asks_all { 0 } else { self.lone_questions + u32::from(awaited.is_some()) };
        for (tile, note) in questions {
            self.tell(self.owner(tile), note);
        }
    }

    /// [Ticks](Self::tick), and takes the notes that ask again out of the actions. Any of them may be left unsent.
    pub fn repeats_after_tick(&mut self) -> Vec<(Node, NoteOf<K::Graph>)> {
        let before = self.actions.len();
        self.tick();
        let mut repeats = Vec::new();
        for action in self.actions.split_off(before) {
            match action {
                Action::Tell(to, note) => repeats.push((to, note)),
                action => self.actions.push(action),
            }
        }
        repeats
    }

    /// For how many ticks this engine has got nowhere. None while it has anything to run.
    pub fn idle_ticks(&self) -> u32 {
        if self.has_nothing_to_run() { self.quiet_ticks } else { 0 }
    }

    /// Changes [`Limits::receive_bytes`]. Copies in use are kept until their tasks have run.
    pub fn set_receive_bytes(&mut self, bytes: u64) {
        self.limits.receive_bytes = bytes;
        self.copies.make_room(0, bytes);
        self.advance();
    }

    /// For a node that is out of memory. A frugal engine keeps no copy for later, and pulls one only when it has nothing
    /// to run and none on its way. So it still comes to an end.
    pub fn set_frugal(&mut self, is_frugal: bool) {
        if std::mem::replace(&mut self.is_frugal, is_frugal) != is_frugal {
            self.advance();
        }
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
        let own = self.chains.iter().filter(|(_, chain)| chain.lane.is_some()).map(|(&tile, _)| tile);
        own.chain(self.lanes.iter().filter_map(|lane| lane.halted_at))
            .min_by_key(|&tile| self.graph.rank(tile))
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
        self.ownership.owner(self.graph.home(tile))
    }

    fn has_nothing_to_run(&self) -> bool {
        self.running.is_empty() && self.to_run.is_empty()
    }

    /// The receive budget, less what is set aside for standing orders. Those never take over half, though it may have shrunk since.
    fn room_for_pulls(&self) -> u64 {
        self.limits.receive_bytes - self.standing.room.min(self.limits.receive_bytes / 2)
    }

    fn tell(&mut self, to: Node, note: NoteOf<K::Graph>) {
        if to != self.me && self.ownership.is_member(to) {
            self.actions.push(Action::Tell(to, note));
        }
    }

    fn finish(&mut self, tile: Tile<K>, summary: Summary<K>, data: Option<K::Data>) {
        let mut chain = self.chains.remove(&tile).expect("a running tile is open");
        chain.unplan().for_each(|read| self.copies.unpin(read));
        let Some(lane) = chain.lane else {
            self.stop_borrowing(tile);
            return self.hand_back(tile, summary, data);
        };
        self.lanes[lane].open -= 1;
        self.open_ranks.remove(&self.graph.rank(tile));
        if self.accumulating == Some(lane) {
            for input in (0..chain.steps).flat_map(|step| self.graph.inputs(tile, step)) {
                self.catalog.reduce(input, |summary| self.graph.remnant(summary));
            }
        }
        self.publish(tile, summary, data);
    }

    /// Stores one of this node's own tiles, and tells those who wait for it.
    fn publish(&mut self, tile: Tile<K>, summary: Summary<K>, data: Option<K::Data>) {
        if self.is_read_only_here(tile) {
            self.free_early(tile, &summary, data.clone());
        }
        let until = self.graph.news_waits_until(tile);
        for (watcher, awaits) in self.store.finish(tile, data.clone()) {
            match data.as_ref().filter(|_| awaits && self.ownership.is_member(watcher)) {
                Some(data) => self.actions.push(Action::Offer(watcher, tile, summary.clone(), data.clone())),
                None => self.hold(watcher, Letter::News(tile), if awaits { 0 } else { until }),
            }
        }
        self.offer_spare(tile);
        self.learn(tile, summary);
    }

    fn is_read_only_here(&self, tile: Tile<K>) -> bool {
        self.graph.is_private(tile)
            || self.graph.is_local(tile)
                && self.ownership.sole_owner(self.graph.home(tile).node) == Some(self.me)
    }

    fn take_loaned(&mut self, from: Node, tile: Tile<K>, summary: Summary<K>, data: Option<K::Data>) {
        if self.end_loan(tile, from) {
            self.quiet_ticks = 0;
            self.finish(tile, summary, data);
            self.advance();
        }
    }

    fn add_watcher(&mut self, tile: Tile<K>, watcher: Node, awaits: bool) {
        if self.catalog.get(tile).is_none() || self.owner(tile) != self.me {
            return self.store.add_watcher(tile, watcher, awaits);
        }
        self.hold(watcher, Letter::News(tile), if awaits { 0 } else { self.graph.news_waits_until(tile) });
    }

    fn learn(&mut self, tile: Tile<K>, summary: Summary<K>) {
        if let Some(waiting) = self.catalog.record(tile, summary) {
            self.quiet_ticks = 0;
            waiting.into_iter().for_each(|tile| self.queue_to_plan(tile));
        }
    }

    fn deliver(&mut self, order: OrderOf<K::Graph>) {
        if order.reader == self.me || !self.ownership.is_member(order.reader) {
            return;
        }
        let read = order.read();
        if let Some(data) = self.store.get(&read).or_else(|| self.copies.get(&read)) {
            self.actions.push(Action::Send(order, data.clone()));
        } else if !self.copies.relay_on_arrival(&order) {
            self.tell(self.owner(order.tile), Note::Deliver(order));
        }
    }
}
