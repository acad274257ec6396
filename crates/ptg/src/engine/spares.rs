//! Second copies of finished tiles, for a run that outlasts its nodes.
//!
//! An heir usually makes a lost node's tiles again. If nodes are lost faster than that can be done, the run never ends. So
//! once it has lost half as many as it began with, rounded down, each member keeps a *spare* of the [portable](Graph::is_portable) tiles
//! of the member before it. An heir fetches those, and makes only the rest.
//!
//! A tile has the same bits wherever it is made, so a spare is never out of date. And any tile can still be made again, so
//! no message about a spare has to arrive, and a node may drop its spares at any time. One that is short of memory first
//! tries its [`Cellar`].

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::{Engine, Summary, Tile};
use crate::{Action, Form, Graph, Handover, Kernel, Node, Note};

/// Spares on their way to one node. They take none of its receive budget.
const MOST_FETCHED: usize = 8;
/// After this many ticks without an answer, a node does without what it has asked for.
const PATIENCE: u32 = 12;

/// How much memory a node has for spares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// It takes in spares of other nodes' tiles.
    Ample,
    /// It moves them to its cellar. Failing that it keeps those that it has, but fetches only the tiles that it has inherited.
    Tight,
    /// It drops all that its cellar does not take.
    Exhausted,
}

/// A place for the data `D` of spare tiles `T` that takes no memory, such as a disk. The engine waits for each call.
pub trait Cellar<T, D>: Send {
    /// Returns whether it has taken the tile. If not, it is offered no more.
    fn put(&self, tile: T, data: &D) -> bool;

    /// Exactly what was put there, or else nothing.
    fn get(&self, tile: T) -> Option<D>;
}

type Spare<K> = (Summary<K>, Option<<K as Kernel>::Data>);

pub(super) struct Spares<K: Kernel> {
    held: FxHashMap<Tile<K>, Spare<K>>,
    /// Those whose data is in the cellar. They include this node's own tiles that it frees early.
    stowed: FxHashMap<Tile<K>, Summary<K>>,
    /// This node's own tiles that it would free early, and keeps in memory for as long as that is ample.
    reprieved: Vec<Tile<K>>,
    cellar: Option<Box<dyn Cellar<Tile<K>, K::Data>>>,
    has_room_in_cellar: bool,
    /// The tiles to fetch, by rank, each with a node that has it.
    wanted: BTreeMap<(u64, Tile<K>), Node>,
    /// Those of them that have been asked for, and whom.
    fetched: BTreeMap<Tile<K>, Node>,
    /// The members that have yet to say what they hold.
    unheard: BTreeSet<Node>,
    quiet_ticks: u32,
    room: Room,
}

impl<K: Kernel> Default for Spares<K> {
    fn default() -> Self {
        let (held, stowed, cellar, has_room_in_cellar, wanted, fetched, unheard) = Default::default();
        Self {
            held,
            stowed,
            reprieved: Vec::new(),
            cellar,
            has_room_in_cellar,
            wanted,
            fetched,
            unheard,
            quiet_ticks: 0,
            room: Room::Ample,
        }
    }
}

impl<K: Kernel> Spares<K> {
    /// Nothing unless the spare of any `sequel` is sure to be had too.
    pub fn take(&mut self, tile: Tile<K>, sequel: Option<Tile<K>>) -> Option<Spare<K>> {
        if let Some(sequel) = sequel {
            self.held.insert(sequel, self.get(sequel)?);
        }
        let spare = self.get(tile);
        self.held.remove(&tile);
        self.stowed.remove(&tile);
        spare
    }

    fn has(&self, tile: Tile<K>) -> bool {
        self.held.contains_key(&tile) || self.stowed.contains_key(&tile)
    }

    fn get(&self, tile: Tile<K>) -> Option<Spare<K>> {
        let stowed = || Some((self.stowed.get(&tile)?.clone(), Some(self.cellar.as_ref()?.get(tile)?)));
        self.held.get(&tile).cloned().or_else(stowed)
    }

    /// Puts a tile in the cellar if memory is short, and returns whether it did.
    fn stow(&mut self, tile: Tile<K>, (summary, data): &Spare<K>) -> bool {
        let cellar = self.cellar.as_ref().filter(|_| self.room != Room::Ample && self.has_room_in_cellar);
        let Some((cellar, data)) = cellar.zip(data.as_ref()) else { return false };
        self.has_room_in_cellar = cellar.put(tile, data);
        self.stowed.extend(self.has_room_in_cellar.then(|| (tile, summary.clone())));
        self.has_room_in_cellar
    }

    /// Keeps a spare wherever there is room.
    fn keep(&mut self, tile: Tile<K>, spare: Spare<K>) {
        if !self.stow(tile, &spare) && (self.room != Room::Exhausted || self.has_room_in_cellar) {
            self.held.insert(tile, spare);
        }
    }

    pub fn is_fetching(&self, tile: Tile<K>) -> bool {
        self.fetched.contains_key(&tile)
    }

    fn do_without(&mut self, node: Node) {
        self.wanted.retain(|_, holder| *holder != node);
        self.fetched.retain(|_, holder| *holder != node);
        self.unheard.remove(&node);
    }
}

impl<K: Kernel> Engine<K> {
    /// Whether the run has lost so many nodes that its members keep spares of each other's tiles.
    pub fn keeps_spares(&self) -> bool {
        crate::calls_for_spares(self.ownership.version(), self.graph.nodes())
    }

    /// Says how much memory is left for those.
    pub fn set_room_for_spares(&mut self, room: Room) {
        if std::mem::replace(&mut self.spares.room, room) != room && room != Room::Ample {
            for (tile, spare) in std::mem::take(&mut self.spares.held) {
                self.spares.keep(tile, spare);
            }
            for tile in std::mem::take(&mut self.spares.reprieved) {
                let summary = self.catalog.get(tile).expect("a node never forgets its own tiles").clone();
                self.free_early(tile, &summary, self.store.get(&(tile, Form::Whole)).cloned());
            }
            self.advance();
        }
    }

    /// Gives it a place for those that it has no memory for.
    pub fn set_cellar(&mut self, cellar: Box<dyn Cellar<Tile<K>, K::Data>>) {
        (self.spares.cellar, self.spares.has_room_in_cellar) = (Some(cellar), true);
    }

    /// Has one of this node's tiles freed after its last reader. If an heir could use it, it is kept wherever there is room.
    pub(super) fn free_early(&mut self, tile: Tile<K>, summary: &Summary<K>, data: Option<K::Data>) {
        if self.keeps_spares() && self.graph.is_portable(tile) {
            if self.spares.room == Room::Ample {
                return self.spares.reprieved.push(tile);
            }
            self.spares.stow(tile, &(summary.clone(), data));
        }
        self.store.free_after(tile, self.graph.last_reader(tile));
    }

    /// Whether one of this node's tiles has a spare here, or may soon have.
    pub(super) fn expects_spare(&self, tile: Tile<K>) -> bool {
        let Spares { wanted, unheard, .. } = &self.spares;
        let may_be_elsewhere = || self.graph.home(tile).node != self.me && self.graph.is_portable(tile);
        self.keeps_spares()
            && (self.spares.has(tile)
                || wanted.contains_key(&(self.graph.rank(tile), tile))
                || !unheard.is_empty() && may_be_elsewhere())
    }

    /// Whether it has one, and waits for none of its sequel.
    pub(super) fn has_spare_in_hand(&self, tile: Tile<K>) -> bool {
        let is_settled = |sequel| self.spares.has(sequel) || !self.expects_spare(sequel);
        self.spares.has(tile) && self.graph.sequel(tile).is_none_or(is_settled)
    }

    /// Forgets the spare of a tile that this node makes itself, or that cannot be had.
    pub(super) fn forgo_spare(&mut self, tile: Tile<K>) {
        if self.keeps_spares() {
            self.spares.held.remove(&tile);
            self.spares.stowed.remove(&tile);
            self.spares.fetched.remove(&tile);
            self.spares.wanted.remove(&(self.graph.rank(tile), tile));
        }
    }

    /// After a handover, an heir asks every member what it holds. The others ask the one whose spares they now keep.
    pub(super) fn seek_spares(&mut self, handover: &Handover) {
        self.spares.do_without(handover.from);
        if self.keeps_spares() {
            let is_heir = handover.heirs.contains(&self.me);
            let others = self.ownership.members().filter(|&node| node != self.me);
            self.spares.unheard.extend(others.filter(|&it| is_heir || self.ownership.after(it) == self.me));
            self.spares.quiet_ticks = 0;
            self.ask_for_lists();
        }
    }

    fn ask_for_lists(&mut self) {
        for node in self.spares.unheard.clone() {
            self.tell(node, Note::List(self.ownership.version()));
        }
    }

    /// Tells a node which of the tiles here it owns, or is to keep spares of.
    pub(super) fn list_spares(&mut self, asker: Node, version: usize) {
        if version == self.ownership.version() {
            let own = self.catalog.finished().filter(|&tile| self.owner(tile) == self.me);
            let concerns = |owner: Node| owner == asker || self.ownership.after(owner) == asker;
            let all = own.chain(self.spares.held.keys().chain(self.spares.stowed.keys()).copied());
            let tiles = all.filter(|&tile| self.graph.is_portable(tile) && concerns(self.owner(tile)));
            self.tell(asker, Note::Listed(version, tiles.collect()));
        }
    }

    pub(super) fn take_list(&mut self, from: Node, version: usize, tiles: Vec<Tile<K>>) {
        if version == self.ownership.version() && self.spares.unheard.remove(&from) {
            self.spares.quiet_ticks = 0;
            tiles.into_iter().for_each(|tile| self.want_spare(from, tile));
        }
    }

    /// Tells the member that keeps this node's spares of a tile that is now finished.
    pub(super) fn offer_spare(&mut self, tile: Tile<K>) {
        if self.keeps_spares() && self.graph.is_portable(tile) {
            self.tell(self.ownership.after(self.me), Note::Keep(tile));
        }
    }

    pub(super) fn want_spare(&mut self, holder: Node, tile: Tile<K>) {
        let is_begun = self.chains.contains_key(&tile) || self.catalog.get(tile).is_some();
        let is_here = self.spares.has(tile) || is_begun && self.owner(tile) == self.me;
        if self.keeps_spares()
            && !is_here
            && (self.spares.room != Room::Exhausted || self.spares.has_room_in_cellar)
        {
            self.spares.wanted.insert((self.graph.rank(tile), tile), holder);
        }
    }

    /// Asks for the next spares, the earliest first.
    pub(super) fn fetch_spares(&mut self) {
        while self.spares.fetched.len() < MOST_FETCHED
            && let Some((&(_, tile), &holder)) =
                self.spares.wanted.iter().find(|((_, tile), _)| !self.spares.is_fetching(*tile))
        {
            if self.spares.room == Room::Ample
                || self.spares.has_room_in_cellar
                || self.owner(tile) == self.me
            {
                self.spares.fetched.insert(tile, holder);
                self.tell(holder, Note::Fetch(tile));
            } else {
                self.forgo_spare(tile);
            }
        }
    }

    pub(super) fn send_spare(&mut self, to: Node, tile: Tile<K>) {
        let own = self.catalog.get(tile).filter(|_| self.owner(tile) == self.me);
        let own = own.map(|summary| (summary.clone(), self.store.get(&(tile, Form::Whole)).cloned()));
        // Its data may have been freed.
        let own = own.filter(|(_, data)| data.is_some() || !self.is_read_only_here(tile));
        match own.or_else(|| self.spares.get(tile)) {
            Some((summary, Some(data))) => self.actions.push(Action::Offer(to, tile, summary, data)),
            without_data => self.tell(to, Note::Fetched(tile, without_data.map(|(summary, _)| summary))),
        }
    }

    /// Takes in the answer to a fetch. There is no `spare` if its holder has dropped it.
    pub(super) fn take_spare(&mut self, tile: Tile<K>, spare: Option<Spare<K>>) {
        if self.spares.is_fetching(tile) {
            (self.quiet_ticks, self.spares.quiet_ticks) = (0, 0);
            self.forgo_spare(tile);
            if let Some(spare) = spare.filter(|(summary, _)| !self.graph.has_failed(summary)) {
                self.spares.keep(tile, spare);
            }
            self.advance();
        }
    }

    /// Asks again for the lists that have not come, and in the end gives up on the nodes that do not answer.
    pub(super) fn tick_spares(&mut self) {
        let silent = Vec::from_iter(self.spares.fetched.values().chain(&self.spares.unheard).copied());
        self.spares.quiet_ticks = if silent.is_empty() { 0 } else { self.spares.quiet_ticks + 1 };
        if self.spares.quiet_ticks > PATIENCE {
            self.spares.quiet_ticks = 0;
            silent.into_iter().for_each(|node| self.spares.do_without(node));
            self.advance();
        }
        self.ask_for_lists();
    }
}
