//! Who holds the memory for work, and who is next.
//!
//! A *run* is a node's part in an evaluation. The ledger has admitted it, so it fits once the *chores* on the node have
//! ended: searches, and other readings of a dataset. No chore waits for anything while it holds memory, and no run waits
//! behind a request that is itself waiting. So the members of gangs cannot wait for each other in a ring.
//!
//! While a run waits, the ledger keeps its memory from everyone else. So once a run has had to wait beside its owner's
//! chores, that owner is granted no further chore until the run has its memory.

use std::collections::BTreeMap;

use ledger::share_of;
use tokio::sync::oneshot;

/// A chore of at most this fraction of the capacity may overtake a request that does not fit yet.
const SMALL_FRACTION: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Run,
    Chore,
}

struct Entry {
    owner: String,
    kind: Kind,
    bytes: u64,
    /// Until it is granted.
    waiter: Option<oneshot::Sender<()>>,
    /// It is a run that has had to wait while chores of its owner held memory.
    holds_back_owner: bool,
}

pub struct Book {
    capacity: u64,
    small_lane: u64,
    /// In order of arrival. Callers bound it: each entry is a run, a fit or a connection.
    entries: BTreeMap<u64, Entry>,
    last_ticket: u64,
}

impl Book {
    pub fn new(capacity: u64, small_lane: u64) -> Self {
        Self { capacity, small_lane, entries: BTreeMap::new(), last_ticket: 0 }
    }

    /// Returns its ticket, and what tells that it has been granted.
    pub fn request(&mut self, owner: &str, kind: Kind, bytes: u64) -> (u64, oneshot::Receiver<()>) {
        let (waiter, granted) = oneshot::channel();
        self.last_ticket += 1;
        let entry = Entry { owner: owner.into(), kind, bytes, waiter: Some(waiter), holds_back_owner: false };
        self.entries.insert(self.last_ticket, entry);
        self.grant();
        (self.last_ticket, granted)
    }

    /// Enters an empty chore beside the entry with this `ticket`, for the same owner. Returns its own ticket.
    pub fn supplement(&mut self, ticket: u64) -> u64 {
        let owner = self.entries[&ticket].owner.clone();
        self.last_ticket += 1;
        let entry = Entry { owner, kind: Kind::Chore, bytes: 0, waiter: None, holds_back_owner: false };
        self.entries.insert(self.last_ticket, entry);
        self.last_ticket
    }

    /// Whether or not that fits.
    pub fn resize(&mut self, ticket: u64, bytes: u64) {
        let entry = self.entries.get_mut(&ticket).expect("it has not been released");
        if std::mem::replace(&mut entry.bytes, bytes) > bytes {
            self.grant();
        }
    }

    pub fn release(&mut self, ticket: u64) {
        self.entries.remove(&ticket);
        self.grant();
    }

    pub fn reserved(&self) -> u64 {
        self.held(|_| true)
    }

    /// What chores hold, or the largest of them waits for.
    pub fn occupied(&self) -> u64 {
        let chores = self.entries.values().filter(|entry| entry.kind == Kind::Chore);
        self.held(|entry| entry.kind == Kind::Chore).max(chores.map(|entry| entry.bytes).max().unwrap_or(0))
    }

    pub fn has_waiting_run(&self) -> bool {
        self.entries.values().any(|it| it.kind == Kind::Run && it.waiter.is_some())
    }

    /// Whether a run waits that the chores of this `owner` could make room for. What fits in the small lane does not count.
    pub fn is_in_the_way(&self, owner: &str) -> bool {
        self.has_waiting_run() && self.held_by_chores_of(owner) > self.small_lane / 2
    }

    pub fn held_by_chores_of(&self, owner: &str) -> u64 {
        self.held(|entry| entry.kind == Kind::Chore && entry.owner == owner)
    }

    fn held(&self, counts: impl Fn(&Entry) -> bool) -> u64 {
        self.entries
            .values()
            .filter(|entry| entry.waiter.is_none() && counts(entry))
            .map(|entry| entry.bytes)
            .sum()
    }

    fn grant(&mut self) {
        let waiting =
            self.entries.iter().filter(|(_, entry)| entry.waiter.is_some()).map(|(&ticket, _)| ticket);
        let mut waiting = Vec::from_iter(waiting);
        waiting.sort_by_key(|ticket| !self.entries[ticket].holds_back_owner);
        let (mut is_gathering, mut held_back) = (false, Vec::new());
        for ticket in waiting {
            let entry = &self.entries[&ticket];
            if entry.kind == Kind::Chore && held_back.contains(&entry.owner) {
                continue;
            }
            let (all, of_runs) = (self.reserved(), self.held(|other| other.kind == Kind::Run));
            let own = self.held_by_chores_of(&entry.owner);
            let (fits, is_small) = match entry.kind {
                // The ledger does not count chores, so it may have admitted more of this owner than fits beside theirs.
                Kind::Run if own > 0 => (all + entry.bytes <= self.capacity, true),
                Kind::Run => (all + entry.bytes <= self.capacity + self.small_lane, true),
                Kind::Chore => {
                    let most = match own {
                        0 if entry.bytes <= self.small_lane / 2 => {
                            (self.capacity + self.small_lane).saturating_sub(all)
                        }
                        0 => self.capacity.saturating_sub(all),
                        _ => share_of(self.capacity, (all - own).min(self.capacity)).saturating_sub(own),
                    };
                    (entry.bytes <= most, own == 0 && entry.bytes <= self.capacity / SMALL_FRACTION)
                }
            };
            let entry = self.entries.get_mut(&ticket).expect("it is waiting");
            if fits && (is_small || !is_gathering) {
                // If nobody listens, the reservation is about to be dropped.
                _ = entry.waiter.take().map(|waiter| waiter.send(()));
            } else {
                entry.holds_back_owner |= entry.kind == Kind::Run && own > 0;
                held_back.extend(entry.holds_back_owner.then(|| entry.owner.clone()));
                // Holding everyone's later chores back is of no use to one that waits for runs, or for its owner's other chores.
                is_gathering |=
                    own == 0 && (entry.kind == Kind::Run || of_runs + entry.bytes <= self.capacity);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Kind::{Chore, Run};
    use super::*;

    #[test]
    fn a_stream_of_chores_cannot_keep_an_admitted_run_waiting() {
        let mut book = Book::new(160, 10);
        let (first, _) = book.request("mallory", Chore, 100);
        let (_, mut run) = book.request("ann", Run, 150);
        let (_, mut second) = book.request("eve", Chore, 50);
        let (_, mut small) = book.request("bob", Chore, 5);
        assert!(run.try_recv().is_err() && second.try_recv().is_err() && small.try_recv().is_ok());
        book.release(first);
        assert!(run.try_recv().is_ok() && second.try_recv().is_err());
    }

    #[test]
    fn an_analysts_overlapping_chores_cannot_keep_their_own_run_waiting() {
        let mut book = Book::new(160, 10);
        let (first, _) = book.request("mallory", Chore, 50);
        let (second, _) = book.request("mallory", Chore, 50);
        let (_, mut earlier) = book.request("mallory", Chore, 50);
        let (slow, mut run) = book.request("mallory", Run, 150);
        let (_, mut later) = book.request("mallory", Chore, 5);
        book.release(first);
        assert!(earlier.try_recv().is_err() && later.try_recv().is_err());
        let (of_ann, mut granted) = book.request("ann", Chore, 50);
        assert!(granted.try_recv().is_ok());
        book.release(second);
        assert!(earlier.try_recv().is_err() && later.try_recv().is_err());
        book.release(of_ann);
        assert!(run.try_recv().is_ok() && later.try_recv().is_ok());
        book.release(slow);
        assert!(earlier.try_recv().is_ok());
    }

    #[test]
    fn a_search_gets_its_turn_between_its_owners_runs() {
        let mut book = Book::new(160, 10);
        let (first, _) = book.request("ann", Run, 150);
        let (search, mut granted) = book.request("ann", Chore, 100);
        let (_, mut second) = book.request("ann", Run, 150);
        book.release(first);
        assert!(granted.try_recv().is_ok() && book.is_in_the_way("ann"));
        book.release(search);
        assert!(second.try_recv().is_ok());
    }

    #[test]
    fn small_chores_are_in_the_way_together() {
        let mut book = Book::new(160, 10);
        book.request("bob", Chore, 5);
        (0..20).for_each(|_| drop(book.request("mallory", Chore, 5)));
        assert!(!book.is_in_the_way("mallory"));
        book.request("ann", Run, 150);
        assert!(book.is_in_the_way("mallory") && !book.is_in_the_way("bob"));
    }

    #[test]
    fn a_chore_that_waits_for_a_run_holds_up_nobody() {
        let mut book = Book::new(160, 10);
        let (slow, _) = book.request("mallory", Run, 100);
        let (_, mut large) = book.request("mallory", Chore, 100);
        assert!(book.request("ann", Chore, 50).1.try_recv().is_ok());
        assert!(book.request("ann", Run, 10).1.try_recv().is_ok() && large.try_recv().is_err());
        book.release(slow);
        assert!(large.try_recv().is_ok());
    }

    #[test]
    fn an_analyst_with_a_chore_cannot_fill_the_small_lane_with_runs() {
        let mut book = Book::new(160, 10);
        book.request("mallory", Chore, 150);
        assert_eq!((0..8).filter(|_| book.request("mallory", Run, 5).1.try_recv().is_ok()).count(), 2);
        assert!(book.request("ann", Run, 10).1.try_recv().is_ok());
    }

    #[test]
    fn an_analysts_further_chores_leave_a_share_for_others() {
        let mut book = Book::new(160, 10);
        let granted = (0..8).filter(|_| book.request("mallory", Chore, 20).1.try_recv().is_ok()).count();
        assert_eq!(granted, 6);
        assert!(book.request("ann", Chore, 40).1.try_recv().is_ok());
    }
}
