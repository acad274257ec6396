//! Standing orders: a reader says early what it will read, and the owner ships that with the news of the tile.
//!
//! Pulling a tile takes three messages once it is finished, and a standing order takes one. For each order the reader sets
//! [some room](super::Limits::order_bytes) aside. An owner may spend all the room of one reader's orders on any of them,
//! and only announces what does not fit.
//!
//! An order is a hint, which is never answered by itself and never repeated. If it is lost, comes late or guesses wrong,
//! the reader pulls as usual. A copy that is shipped counts as pulled, so one that is lost is asked for again.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::mail::Letter;
use super::{Engine, Summary, Tile};
use crate::{Action, Form, Graph, Kernel, Node, Note, Order, ROUTINE, Read};

type FormOf<G> = Form<<G as Graph>::Format>;

/// An order that waits for room.
struct Unplaced<G: Graph> {
    read: Read<G>,
    /// The rank of the tile that will read it.
    reader: u64,
    /// See [`Engine::hold`].
    until: u64,
}

/// A reader's orders with one owner.
struct Account<G: Graph> {
    /// The forms ordered of each tile that is yet to be announced, and the rank of their last reader.
    open: FxHashMap<G::Tile, (Vec<FormOf<G>>, u64)>,
    room: u64,
}

/// One node's orders, and other nodes' orders for its tiles.
pub(super) struct Standing<G: Graph> {
    unplaced: VecDeque<Unplaced<G>>,
    /// By owner.
    accounts: FxHashMap<Node, Account<G>>,
    /// The room of all those.
    pub room: u64,
    /// By tile and reader.
    taken: FxHashMap<(G::Tile, Node), Vec<FormOf<G>>>,
    /// What each reader has room for.
    credits: FxHashMap<Node, u64>,
}

impl<G: Graph> Default for Standing<G> {
    fn default() -> Self {
        let (unplaced, accounts, room, taken, credits) = Default::default();
        Self { unplaced, accounts, room, taken, credits }
    }
}

impl<G: Graph> Standing<G> {
    pub fn room_for(&self, owner: Node) -> u64 {
        self.accounts.get(&owner).map_or(0, |account| account.room)
    }

    pub fn take(&mut self, reader: Node, (tile, form): Read<G>, room: u64) {
        self.credits.insert(reader, room);
        let forms = self.taken.entry((tile, reader)).or_default();
        if !forms.contains(&form) {
            forms.push(form);
        }
    }

    /// Ends the orders for a tile, whose copies took `spent` bytes. Returns the rank of their last reader.
    /// An owner's last order frees all the room that is left for it.
    fn close(&mut self, owner: Node, tile: G::Tile, spent: u64) -> Option<u64> {
        let account = self.accounts.get_mut(&owner)?;
        let (_, last_reader) = account.open.remove(&tile)?;
        let freed = if account.open.is_empty() { account.room } else { spent.min(account.room) };
        account.room -= freed;
        self.room -= freed;
        Some(last_reader)
    }

    /// Ends the orders with a node that is lost. Its tiles will be pulled from their heirs.
    pub fn do_without(&mut self, lost: Node) {
        self.room -= self.accounts.remove(&lost).map_or(0, |account| account.room);
    }
}

impl<K: Kernel> Engine<K> {
    /// Takes up the `reads` that the graph [foresees](Graph::standing_orders) for an open tile.
    pub(super) fn foresee(&mut self, tile: Tile<K>, reads: Vec<Read<K::Graph>>, until: u64) {
        for read in reads {
            if self.owner(read.0) == self.me {
                continue;
            }
            if self.graph.priority(tile, self.graph.steps(tile) - 1) < ROUTINE {
                self.watch(read.0, true, 0);
            } else {
                self.standing.unplaced.push_back(Unplaced { read, reader: self.graph.rank(tile), until });
            }
        }
    }

    /// Places orders in turn. They may take half of the receive budget, of which no copy may be using any.
    pub(super) fn place_orders(&mut self) {
        let (each, budget) = (self.limits.order_bytes, self.limits.receive_bytes);
        while each > 0
            && !self.is_frugal
            && self.standing.room + each <= (budget / 2).min(budget.saturating_sub(self.copies.bytes()))
            && let Some(Unplaced { read: (tile, form), reader, until }) = self.standing.unplaced.pop_front()
        {
            let owner = self.owner(tile);
            if owner == self.me || self.catalog.get(tile).is_some() {
                continue;
            }
            let new = || Account { open: FxHashMap::default(), room: 0 };
            let account = self.standing.accounts.entry(owner).or_insert_with(new);
            let (forms, last_reader) = account.open.entry(tile).or_default();
            *last_reader = reader.max(*last_reader);
            if !forms.contains(&form) {
                forms.push(form.clone());
                account.room += each;
                self.standing.room += each;
                self.hold(owner, Letter::Order((tile, form)), until);
                self.watch(tile, false, until);
            }
        }
    }

    /// Announces a finished tile to a reader, and ships what that has ordered of it and has room for.
    pub(super) fn announce(&mut self, reader: Node, tile: Tile<K>) {
        let summary = self.catalog.get(tile).expect("a node never forgets its own tiles").clone();
        let (mut forms, data) = (Vec::new(), self.store.get(&(tile, Form::Whole)).cloned());
        let ordered = self.standing.taken.remove(&(tile, reader)).filter(|_| data.is_some());
        for form in ordered.into_iter().flatten().filter_map(|form| self.graph.fill(tile, form, &summary)) {
            let credit = self.standing.credits.entry(reader).or_default();
            if let Some(left) = credit.checked_sub(self.graph.room(&(tile, form.clone()), &summary))
                && !forms.contains(&form)
            {
                *credit = left;
                forms.push(form);
            }
        }
        let Some(data) = data.filter(|_| !forms.is_empty()) else {
            return self.tell(reader, Note::Finished(tile, summary));
        };
        self.tell(reader, Note::Shipped(tile, summary, forms.clone()));
        let order = |form| Order { tile, form, reader, priority: ROUTINE };
        self.actions.extend(forms.into_iter().map(|form| Action::Send(order(form), data.clone())));
    }

    /// Hears from its owner that a tile is finished, and gives the copies that follow in these `forms` their room.
    pub(super) fn hear_finished(&mut self, tile: Tile<K>, summary: Summary<K>, forms: Vec<FormOf<K::Graph>>) {
        let rooms = Vec::from_iter(forms.iter().map(|form| self.graph.room(&(tile, form.clone()), &summary)));
        if let Some(reader) = self.standing.close(self.owner(tile), tile, rooms.iter().sum()) {
            for (form, room) in forms.into_iter().zip(rooms).filter(|_| !self.is_frugal) {
                let last_reader = if form.is_slice() { reader } else { self.graph.last_reader(tile) };
                let order = Order { tile, form, reader: self.me, priority: ROUTINE };
                self.copies.expect(order, room, last_reader, self.room_for_pulls());
            }
        }
        self.learn(tile, summary);
        self.advance();
    }
}

#[cfg(test)]
mod tests;
