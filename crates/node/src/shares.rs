//! Divides something that a node has a fixed amount of between the analysts who want it.
//!
//! An analyst may hold three quarters of what the others leave. So a lone analyst has most of it, and there is
//! always some left for the next to arrive. Routers share their buffers this way (Choudhury and Hahne's *dynamic
//! thresholds*). Those who have to wait are served in turn, beginning with the one who holds least.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use ledger::share_of;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::interruptible;

/// A request for at most this fraction of the capacity may overtake a larger one that does not fit yet.
const SMALL_FRACTION: u64 = 16;

/// One resource. Clones share it.
#[derive(Clone)]
pub struct Shares(Arc<Mutex<Book>>);

/// Part of a resource, which is given back when this is dropped.
pub struct Claim {
    shares: Shares,
    owner: String,
    ticket: u64,
    amount: u64,
}

struct Book {
    capacity: u64,
    /// The most that one analyst may hold, however much is free.
    most_each: u64,
    used: u64,
    /// Only those who hold something, or wait.
    accounts: HashMap<String, Account>,
    /// The tickets of the claims that are held.
    granted: BTreeSet<u64>,
    /// Counts requests and grants, to put them in order.
    clock: u64,
}

struct Account {
    held: u64,
    /// When it was opened, or last given something.
    served: u64,
    /// Amounts by ticket. Callers bound this queue: each entry is a connection or a fit.
    waiting: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

impl Shares {
    pub fn new(capacity: u64) -> Self {
        Self::with_limit(capacity, capacity)
    }

    /// No analyst gets a further claim that takes them beyond `most_each`.
    pub fn with_limit(capacity: u64, most_each: u64) -> Self {
        let (accounts, granted) = Default::default();
        Self(Arc::new(Mutex::new(Book { capacity, most_each, used: 0, accounts, granted, clock: 0 })))
    }

    /// Waits until `owner` may have `amount`, which must be within the capacity.
    pub async fn take(&self, owner: &str, amount: u64) -> Claim {
        let (claim, granted) = self.request(owner, amount);
        granted.await.expect("a request stays in the book until it is granted or dropped");
        claim
    }

    /// The same, if that takes no waiting.
    pub fn try_take(&self, owner: &str, amount: u64) -> Option<Claim> {
        let (claim, mut granted) = self.request(owner, amount);
        granted.try_recv().ok().map(|()| claim)
    }

    /// The most that the oldest claim may hold without being [in the way](Claim::is_in_the_way).
    pub fn largest_spared(&self) -> u64 {
        self.0.lock().largest_spared()
    }

    /// How much is held in all.
    pub fn used(&self) -> u64 {
        self.0.lock().used
    }

    /// How much `owner` holds, and the most that they may hold at present.
    pub fn standing(&self, owner: &str) -> (u64, u64) {
        let book = self.0.lock();
        let held = book.accounts.get(owner).map_or(0, |account| account.held);
        (held, share_of(book.capacity, book.used - held))
    }

    fn request(&self, owner: &str, amount: u64) -> (Claim, oneshot::Receiver<()>) {
        let (grant, granted) = oneshot::channel();
        let mut book = self.0.lock();
        book.clock += 1;
        let ticket = book.clock;
        let new = || Account { held: 0, served: ticket, waiting: BTreeMap::new() };
        book.accounts.entry(owner.into()).or_insert_with(new).waiting.insert(ticket, (amount, grant));
        while book.grant_next().is_some() {}
        (Claim { shares: self.clone(), owner: owner.into(), ticket, amount }, granted)
    }
}

impl Book {
    fn largest_spared(&self) -> u64 {
        self.capacity / 3
    }

    /// Grants the request whose turn it is, if any may be granted.
    fn grant_next(&mut self) -> Option<()> {
        let mut queue = Vec::from_iter(self.accounts.values_mut().filter(|it| !it.waiting.is_empty()));
        queue.sort_by_key(|account| (account.held, account.served));
        let free = self.capacity - self.used;
        let mut is_overtaking = false;
        for account in queue {
            let most = match (account.held, is_overtaking) {
                (0, false) => free,
                (0, true) => free.min(self.capacity / SMALL_FRACTION),
                (held, false) => {
                    share_of(self.capacity, self.used - held).min(self.most_each).saturating_sub(held)
                }
                // What is freed is kept for the analyst who has nothing.
                (_, true) => return None,
            };
            let fitting = account.waiting.iter().find(|(_, (amount, _))| *amount <= most);
            let Some((&ticket, _)) = fitting else {
                is_overtaking |= account.held == 0;
                continue;
            };
            let (amount, grant) = account.waiting.remove(&ticket)?;
            self.clock += 1;
            (account.held, account.served) = (account.held + amount, self.clock);
            self.used += amount;
            self.granted.insert(ticket);
            // If nobody listens, the claim is about to be dropped.
            _ = grant.send(());
            return Some(());
        }
        None
    }
}

impl Claim {
    /// Runs slow work on another thread. If nobody waits for it any more, it is interrupted. The claim lasts until
    /// it has really ended.
    pub async fn hold_during<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        interruptible(move || {
            let _claim = self;
            work()
        })
        .await
    }

    pub fn amount(&self) -> u64 {
        self.amount
    }

    /// Gives back all but `amount`, which must not be zero.
    pub fn shrink_to(&mut self, amount: u64) {
        let (book, excess) = (&mut *self.shares.0.lock(), self.amount.saturating_sub(amount));
        book.accounts.get_mut(&self.owner).expect("a claim keeps its account open").held -= excess;
        book.used -= excess;
        self.amount -= excess;
        while book.grant_next().is_some() {}
    }

    /// Whether an analyst who holds nothing is waiting. The oldest claim is not in the way, unless it is over a third of
    /// the whole: if all gave way, slow analysts could displace each other for ever.
    pub fn is_in_the_way(&self) -> bool {
        let book = self.shares.0.lock();
        let is_spared = book.granted.first() == Some(&self.ticket) && self.amount <= book.largest_spared();
        !is_spared && book.accounts.values().any(|account| account.held == 0)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let book = &mut *self.shares.0.lock();
        let account = book.accounts.get_mut(&self.owner).expect("a claim keeps its account open");
        account.waiting.remove(&self.ticket);
        if book.granted.remove(&self.ticket) {
            account.held -= self.amount;
            book.used -= self.amount;
        }
        if account.held == 0 && account.waiting.is_empty() {
            book.accounts.remove(&self.owner);
        }
        while book.grant_next().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(shares: &Shares, owner: &str) -> Vec<Claim> {
        std::iter::from_fn(|| shares.try_take(owner, 1)).collect()
    }

    #[test]
    fn each_analyst_leaves_a_quarter_for_the_next() {
        let shares = Shares::new(64);
        let held = ["a", "b", "c", "d", "e"].map(|owner| take_all(&shares, owner));
        assert_eq!(held.each_ref().map(Vec::len), [48, 12, 3, 1, 0]);
        drop(held);
        assert!(shares.0.lock().accounts.is_empty());
    }

    #[test]
    fn a_long_queue_of_one_analyst_does_not_delay_another_by_more_than_a_turn() {
        let shares = Shares::new(1);
        let first = shares.try_take("greedy", 1);
        let mut queue = Vec::from_iter((0..100).map(|_| shares.request("greedy", 1)));
        let (_claim, mut granted) = shares.request("modest", 1);
        drop(first);
        assert!(granted.try_recv().is_err());
        drop(queue.remove(0));
        assert!(granted.try_recv().is_ok());
    }

    #[test]
    fn room_is_gathered_for_a_large_request_while_small_ones_pass() {
        let shares = Shares::new(512);
        let [oldest, second, third] = ["a", "b", "c"].map(|owner| shares.try_take(owner, 160).unwrap());
        assert!(!second.is_in_the_way());
        let (_claim, mut granted) = shares.request("large", 256);
        assert!(second.is_in_the_way() && !oldest.is_in_the_way());
        drop(second);
        assert!(shares.try_take("b", 160).is_none() && shares.try_take("small", 16).is_some());
        drop(third);
        assert!(granted.try_recv().is_ok());
    }
}
