//! Reservations, and the caches that make way for them.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use api::{Code, Error};
use ledger::Ledger;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::Budget;
use super::book::{Book, Kind};
use super::resident::{release, resident_bytes};
use crate::blocking;
use crate::shares::Shares;

/// How often the resident memory is measured while anything is reserved, and while nothing is.
const BUSY_WATCH: Duration = Duration::from_millis(100);
const IDLE_WATCH: Duration = Duration::from_secs(1);
/// About what a thread can bring into memory between two of those measurements.
const GROWTH: u64 = 64 << 20;

/// Something that is kept only because it may be wanted again.
pub trait Cache: Send + Sync {
    /// What it holds that no reservation covers.
    fn bytes(&self) -> u64;
    /// Frees some of that, and may block meanwhile.
    fn evict(&self);
}

pub struct Account {
    pub budget: Budget,
    /// The bytes of bodies and answers.
    pub requests: Shares,
    /// What runs and chores may have, beside the small lane.
    pub capacity: u64,
    book: Mutex<Book>,
    /// Those that are cheapest to fill again come first.
    caches: Mutex<Vec<Weak<dyn Cache>>>,
    changed: Notify,
}

/// Memory for a run or a chore, which is given back when this is dropped.
pub struct Reservation {
    account: Arc<Account>,
    ticket: u64,
    bytes: u64,
    pub(super) outgrown: AtomicBool,
}

impl Account {
    pub fn new(budget: Budget, threads: usize) -> Arc<Self> {
        let capacity = budget.for_runs(threads);
        let (requests, book) =
            (Shares::new(budget.requests), Mutex::new(Book::new(capacity, budget.small_lane)));
        Arc::new(Self { budget, requests, capacity, book, caches: Mutex::default(), changed: Notify::new() })
    }

    pub fn add_cache(&self, cache: &Arc<impl Cache + 'static>) {
        self.caches.lock().push(Arc::downgrade(cache) as Weak<dyn Cache>);
    }

    /// Waits for the memory that the ledger has admitted a run to. The caller takes what the run needs from the
    /// caches, and then has [room made](Reservation::make_room).
    pub async fn reserve_for_run(self: &Arc<Self>, owner: &str, bytes: u64) -> Reservation {
        let (reservation, granted) = self.request(owner, Kind::Run, bytes);
        _ = granted.await;
        reservation
    }

    /// Waits for the memory for a chore, which a refusal calls `what`. The same holds for the caches.
    pub async fn reserve(
        self: &Arc<Self>,
        owner: &str,
        bytes: u64,
        what: &str,
    ) -> Result<Reservation, Error> {
        self.check_size(bytes, what)?;
        let (reservation, granted) = self.request(owner, Kind::Chore, bytes);
        _ = granted.await;
        Ok(reservation)
    }

    /// Refuses a chore that would not fit even if the node had nothing else.
    pub fn check_size(&self, bytes: u64, what: &str) -> Result<(), Error> {
        let (needed, capacity) = (bytes.div_ceil(1 << 20), self.capacity >> 20);
        let message = format!(
            "{what} takes {needed} MiB on one node, which has only {capacity} MiB for work; use larger nodes, or fewer \
             sites or covariates"
        );
        if bytes <= self.capacity { Ok(()) } else { Err(Error::new(Code::TooLarge, message)) }
    }

    /// Reserves and makes room, unless that takes waiting for others. It blocks.
    pub fn try_reserve(self: &Arc<Self>, owner: &str, bytes: u64) -> Option<Reservation> {
        let (reservation, mut granted) = self.request(owner, Kind::Chore, bytes);
        granted.try_recv().ok()?;
        self.make_room(bytes);
        Some(reservation)
    }

    /// Whether a run waits for memory.
    pub fn has_waiting_run(&self) -> bool {
        self.book.lock().has_waiting_run()
    }

    /// Whether the chores of this `owner` hold memory that a waiting run could use. The run may be theirs too.
    pub fn is_in_the_way(&self, owner: &str) -> bool {
        self.book.lock().is_in_the_way(owner)
    }

    /// Whether the chores of this `owner` hold more than fits in the small lane.
    pub fn holds_much(&self, owner: &str) -> bool {
        self.book.lock().held_by_chores_of(owner) > self.budget.small_lane / 2
    }

    /// Empties caches, which may be all that keeps such chores' memory. Returns whether that was enough. It blocks.
    pub fn evict_chores_of(&self, owner: &str) -> bool {
        self.evict_while(|| self.holds_much(owner));
        !self.holds_much(owner)
    }

    pub fn reserved_bytes(&self) -> u64 {
        self.book.lock().reserved()
    }

    pub fn cached_bytes(&self) -> u64 {
        self.caches().iter().map(|cache| cache.bytes()).sum()
    }

    /// Tells admission what the chores take. And it looks at what is really resident, which includes pages that
    /// were freed: those go first, and then the caches, before any evaluation has to be stopped.
    pub async fn keep_watch(self: Arc<Self>, ledger: Ledger) {
        let high = self.budget.ceiling() - self.budget.memory / 32;
        let wary = self.budget.ceiling() - GROWTH.min(self.budget.memory / 4);
        loop {
            let is_busy = self.reserved_bytes() > 0 || self.requests.used() > 0;
            _ = timeout(if is_busy { BUSY_WATCH } else { IDLE_WATCH }, self.changed.notified()).await;
            ledger.report_occupied(self.book.lock().occupied());
            if self.is_overdrawn() || resident_bytes() > wary {
                let this = self.clone();
                blocking(move || {
                    this.evict_while(|| this.is_overdrawn());
                    if resident_bytes() > wary {
                        release(true);
                    }
                    this.gets_below(high);
                })
                .await;
            }
        }
    }

    /// Returns freed pages, and then empties caches, until no more than this is resident. False if more still is. It blocks.
    pub(super) fn gets_below(&self, bytes: u64) -> bool {
        let is_above = || {
            resident_bytes() > bytes && {
                release(true);
                resident_bytes() > bytes
            }
        };
        self.evict_while(is_above);
        resident_bytes() <= bytes
    }

    fn request(
        self: &Arc<Self>,
        owner: &str,
        kind: Kind,
        bytes: u64,
    ) -> (Reservation, oneshot::Receiver<()>) {
        let (ticket, granted) = self.book.lock().request(owner, kind, bytes);
        self.changed.notify_one();
        (Reservation { account: self.clone(), ticket, bytes, outgrown: false.into() }, granted)
    }

    fn caches(&self) -> Vec<Arc<dyn Cache>> {
        self.caches.lock().iter().filter_map(Weak::upgrade).collect()
    }

    fn is_overdrawn(&self) -> bool {
        self.reserved_bytes() + self.cached_bytes() > self.capacity + self.budget.small_lane
    }

    /// Whether this many more bytes might not fit beside the pages that the allocator keeps for later.
    fn is_cramped(&self, bytes: u64) -> bool {
        resident_bytes() + bytes + GROWTH > self.budget.ceiling()
    }

    fn make_room(&self, bytes: u64) {
        self.evict_while(|| self.is_overdrawn());
        if self.is_cramped(bytes) {
            release(true);
        }
    }

    fn evict_while(&self, is_short: impl Fn() -> bool) {
        while is_short()
            && let Some(cache) = self.caches().into_iter().find(|cache| cache.bytes() > 0)
        {
            cache.evict();
        }
    }
}

impl Reservation {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn account(&self) -> &Account {
        &self.account
    }

    /// An empty one of the same owner, for what this one's work takes beyond it.
    pub(super) fn supplement(&self) -> Self {
        Self {
            account: self.account.clone(),
            ticket: self.account.book.lock().supplement(self.ticket),
            bytes: 0,
            outgrown: false.into(),
        }
    }

    /// Has the account count so many `bytes` for it, without waiting. They are in use already.
    pub(super) fn seize(&self, bytes: u64) {
        self.account.book.lock().resize(self.ticket, bytes);
    }

    /// Evicts what is in the way of its bytes. Call it before allocating them.
    pub async fn make_room(&self) {
        let (account, bytes) = (self.account.clone(), self.bytes);
        if account.is_overdrawn() || account.is_cramped(bytes) {
            blocking(move || account.make_room(bytes)).await;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.account.book.lock().release(self.ticket);
    }
}

/// The workspace that the workers keep between tasks.
impl Cache for likelihood::Pool {
    fn bytes(&self) -> u64 {
        self.kept_bytes()
    }

    fn evict(&self) {
        self.free_kept();
    }
}
