//! Copies of other nodes' tiles, within a budget of bytes.
//!
//! A copy takes its room from the moment that a step is planned to read it. It is pinned until those steps have
//! run, and after that is kept for later readers until it expires or its room is needed.
//!
//! Only a few bytes are pulled at a time, most urgent first. More would just fill the network's queues, where
//! nothing can overtake.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::Tile;
use crate::protocol::OrderOf;
use crate::{Kernel, ROUTINE, Read};

/// Who waits for a copy that is on its way.
pub(super) struct Waiting<K: Kernel> {
    pub tiles: Vec<Tile<K>>,
    /// Other nodes' orders, to be relayed.
    pub orders: Vec<OrderOf<K::Graph>>,
}

enum Content<K: Kernel> {
    InTransit(OrderOf<K::Graph>, Waiting<K>),
    Here(K::Data),
}

struct Copy<K: Kernel> {
    content: Content<K>,
    room: u64,
    /// One for each planned step that reads it, and one while it is in transit.
    pins: u32,
    last_reader: u64,
    released: u64,
    /// Its place among the unpulled.
    queued: Option<(u64, u64)>,
}

pub(super) struct Copies<K: Kernel> {
    copies: FxHashMap<Read<K::Graph>, Copy<K>>,
    /// Unpinned copies, by when they were released and by when they expire.
    by_release: BTreeMap<u64, Read<K::Graph>>,
    by_expiry: BTreeSet<(u64, Read<K::Graph>)>,
    releases: u64,
    bytes: u64,
    pinned_bytes: u64,
    /// Copies in transit that are yet to be pulled, by priority and then by age.
    unpulled: BTreeMap<(u64, u64), Read<K::Graph>>,
    reservations: u64,
    /// The room of those that have been.
    pulled_bytes: u64,
}

impl<K: Kernel> Default for Copies<K> {
    fn default() -> Self {
        Self {
            copies: FxHashMap::default(),
            by_release: BTreeMap::new(),
            by_expiry: BTreeSet::new(),
            releases: 0,
            bytes: 0,
            pinned_bytes: 0,
            unpulled: BTreeMap::new(),
            reservations: 0,
            pulled_bytes: 0,
        }
    }
}

impl<K: Kernel> Copies<K> {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_pulling(&self) -> bool {
        self.pulled_bytes > 0
    }

    pub fn contains(&self, read: &Read<K::Graph>) -> bool {
        self.copies.contains_key(read)
    }

    pub fn get(&self, read: &Read<K::Graph>) -> Option<&K::Data> {
        match &self.copies.get(read)?.content {
            Content::Here(data) => Some(data),
            Content::InTransit(..) => None,
        }
    }

    pub fn have_come(&self, reads: &[Read<K::Graph>]) -> bool {
        reads.iter().all(|read| self.get(read).is_some())
    }

    /// The orders that have been sent and not filled.
    pub fn in_transit(&self) -> impl Iterator<Item = OrderOf<K::Graph>> {
        self.copies.values().filter(|copy| copy.queued.is_none()).filter_map(|copy| match &copy.content {
            Content::InTransit(order, _) => Some(order.clone()),
            Content::Here(_) => None,
        })
    }

    /// Whether these can be pinned together. With nothing else pinned they always can, or nothing ever would.
    pub fn admits(
        &self,
        reads: &[Read<K::Graph>],
        room: impl Fn(&Read<K::Graph>) -> u64,
        budget: u64,
    ) -> bool {
        let extra = |read| match self.copies.get(read) {
            Some(copy) if copy.pins > 0 => 0,
            Some(copy) => copy.room,
            None => room(read),
        };
        let extra: u64 = reads.iter().map(extra).sum();
        extra == 0 || self.pinned_bytes == 0 || self.pinned_bytes + extra <= budget
    }

    /// Pins a copy for a step of `reader`. False if there is no such copy yet.
    pub fn pin(&mut self, read: &Read<K::Graph>, reader: Tile<K>, priority: u64) -> bool {
        let Some(copy) = self.copies.get_mut(read) else { return false };
        if copy.pins == 0 {
            self.by_release.remove(&copy.released);
            self.by_expiry.remove(&(copy.last_reader, read.clone()));
            self.pinned_bytes += copy.room;
        }
        copy.pins += 1;
        if let Content::InTransit(order, waiting) = &mut copy.content {
            waiting.tiles.push(reader);
            if let Some(place) = copy.queued.as_mut().filter(|place| priority < place.0) {
                self.unpulled.remove(place);
                (place.0, order.priority) = (priority, priority);
                self.unpulled.insert(*place, read.clone());
            }
        }
        true
    }

    pub fn unpin(&mut self, read: Read<K::Graph>) {
        let copy = self.copies.get_mut(&read).expect("a pinned copy is never dropped");
        copy.pins -= 1;
        if copy.pins == 0 {
            self.releases += 1;
            copy.released = self.releases;
            self.by_release.insert(copy.released, read.clone());
            self.by_expiry.insert((copy.last_reader, read));
            self.pinned_bytes -= copy.room;
        }
    }

    /// Sets room aside for a copy that is being pulled, pinned for a step of `reader`.
    pub fn reserve(&mut self, order: OrderOf<K::Graph>, room: u64, last_reader: u64, reader: Tile<K>) {
        self.reservations += 1;
        let (read, place) = (order.read(), (order.priority, self.reservations));
        let content = Content::InTransit(order, Waiting { tiles: vec![reader], orders: Vec::new() });
        self.copies.insert(
            read.clone(),
            Copy { content, room, pins: 2, last_reader, released: 0, queued: Some(place) },
        );
        self.unpulled.insert(place, read);
        self.bytes += room;
        self.pinned_bytes += room;
    }

    /// The next order to send, if it is critical or fewer than `window` bytes are on their way.
    pub fn next_pull(&mut self, window: u64) -> Option<OrderOf<K::Graph>> {
        let next = self
            .unpulled
            .first_entry()
            .filter(|next| next.key().0 < ROUTINE || self.pulled_bytes < window)?;
        let copy = self.copies.get_mut(&next.remove()).expect("an unpulled copy has its room");
        copy.queued = None;
        self.pulled_bytes += copy.room;
        if let Content::InTransit(order, _) = &copy.content { Some(order.clone()) } else { None }
    }

    /// Sets room aside for a copy that its owner has shipped, if that takes no pinned copy's room. It counts as pulled.
    pub fn expect(&mut self, order: OrderOf<K::Graph>, room: u64, last_reader: u64, budget: u64) {
        let read = order.read();
        if self.contains(&read) || self.pinned_bytes + room > budget {
            return;
        }
        self.make_room(room, budget);
        let content = Content::InTransit(order, Waiting { tiles: Vec::new(), orders: Vec::new() });
        self.copies.insert(read, Copy { content, room, pins: 1, last_reader, released: 0, queued: None });
        self.bytes += room;
        self.pinned_bytes += room;
        self.pulled_bytes += room;
    }

    /// Keeps a copy that no step has asked for yet, if that takes no pinned copy's room.
    pub fn keep(&mut self, read: Read<K::Graph>, data: K::Data, room: u64, last_reader: u64, budget: u64) {
        if self.contains(&read) || self.pinned_bytes + room > budget {
            return;
        }
        self.make_room(room, budget);
        let content = Content::Here(data);
        self.copies
            .insert(read.clone(), Copy { content, room, pins: 1, last_reader, released: 0, queued: None });
        self.bytes += room;
        self.pinned_bytes += room;
        self.unpin(read);
    }

    /// Puts a copy in its room and returns who waited for it, or nothing if it was not awaited.
    pub fn arrive(&mut self, read: Read<K::Graph>, data: &K::Data) -> Option<Waiting<K>> {
        let copy =
            self.copies.get_mut(&read).filter(|copy| matches!(copy.content, Content::InTransit(..)))?;
        match copy.queued.take() {
            Some(place) => _ = self.unpulled.remove(&place),
            None => self.pulled_bytes -= copy.room,
        }
        let before = std::mem::replace(&mut copy.content, Content::Here(data.clone()));
        self.unpin(read);
        match before {
            Content::InTransit(_, waiting) => Some(waiting),
            Content::Here(_) => None,
        }
    }

    /// Holds another node's order until the copy comes. False if it is not coming.
    pub fn relay_on_arrival(&mut self, order: &OrderOf<K::Graph>) -> bool {
        let Some(Copy { content: Content::InTransit(_, waiting), queued: None, .. }) =
            self.copies.get_mut(&order.read())
        else {
            return false;
        };
        waiting.orders.retain(|held| held.reader != order.reader);
        waiting.orders.push(order.clone());
        true
    }

    /// Gives up every copy in transit, which no step may still pin, and returns the orders held for them.
    pub fn abandon_transfers(&mut self) -> Vec<OrderOf<K::Graph>> {
        let mut orders = Vec::new();
        self.unpulled.clear();
        self.pulled_bytes = 0;
        for (_, copy) in self.copies.extract_if(|_, copy| matches!(copy.content, Content::InTransit(..))) {
            assert_eq!(copy.pins, 1, "a step still waits for an abandoned copy");
            self.bytes -= copy.room;
            self.pinned_bytes -= copy.room;
            if let Content::InTransit(_, waiting) = copy.content {
                orders.extend(waiting.orders);
            }
        }
        orders
    }

    /// Drops the longest unused copies until `extra` more bytes fit.
    pub fn make_room(&mut self, extra: u64, budget: u64) {
        while self.bytes + extra > budget
            && let Some((_, read)) = self.by_release.first_key_value()
        {
            self.evict(read.clone());
        }
    }

    /// Drops the copies whose last reader ranks before `frontier`.
    pub fn expire(&mut self, frontier: u64) {
        while let Some((_, read)) = self.by_expiry.first().filter(|(last_reader, _)| *last_reader < frontier)
        {
            self.evict(read.clone());
        }
    }

    fn evict(&mut self, read: Read<K::Graph>) {
        let copy = self.copies.remove(&read).expect("an unpinned copy is held");
        self.by_release.remove(&copy.released);
        self.by_expiry.remove(&(copy.last_reader, read));
        self.bytes -= copy.room;
    }
}
