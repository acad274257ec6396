//! Who holds the memory for work, and who is next.
//!
//! A *run* is a node's part in an evaluation. The ledger has admitted it, so it fits once the *chores* on the node have
//! ended: searches, and other readings of a dataset. No chore waits for anything while it holds memory, and no run waits
//! behind a request that is itself waiting. So the members of gangs cannot wait for each other in a ring.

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
        self.entries
            .insert(self.last_ticket, Entry { owner: owner.into(), kind, bytes, waiter: Some(waiter) });
        self.grant();
        (self.last_ticket, granted)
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

    /// Whether a run waits, other than those of this `owner`.
    pub fn has_waiting_run(&self, owner: Option<&str>) -> bool {
        self.entries
            .values()
            .any(|it| it.kind == Kind::Run && it.waiter.is_some() && Some(&*it.owner) != owner)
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
        let mut is_gathering = false;
        for ticket in Vec::from_iter(waiting) {
            let entry = &self.entries[&ticket];
            let (all, of_runs) = (self.reserved(), self.held(|other| other.kind == Kind::Run));
            let own = self.held(|other| other.kind == Kind::Chore && other.owner == entry.owner);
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
            if fits && (is_small || !is_gathering) {
                // If nobody listens, the reservation is about to be dropped.
                let waiter = self.entries.get_mut(&ticket).and_then(|entry| entry.waiter.take());
                _ = waiter.map(|waiter| waiter.send(()));
            } else {
                // Holding later chores back is of no use to one that waits for runs, or for its owner's other chores.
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
