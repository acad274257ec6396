//! Where a node keeps what it has made of its fits' [precedents](likelihood::precedents).
//!
//! The sheets are a cache in the node's [account](crate::memory), so they give way to any reservation. They are freed when their fit
//! ends, or has not used them for a while. After each run, a member copies its new dear sheets to one other, its *partner*.

mod exchange;
mod room;
mod stock;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use itertools::Itertools;
use ledger::{Caller, FitState, Ledger, Role, Run};
use likelihood::precedents::{Sheet, Shelf};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use transport::Endpoint;

use self::stock::{OfFit, RESTING, Stock};
use super::blocking;
use super::datasets::wait_for;
use super::memory::{Account, Cache};

/// A fit that stays away for this long has lost its gang too.
const FORGOTTEN: Duration = Duration::from_secs(120);
/// Of a fit's present and former members, so many are asked for its sheets.
const MOST_MEMBERS: usize = 256;

pub struct Shelves {
    stock: Mutex<Stock>,
    /// Those of all members, and when they were read.
    memories: Mutex<Option<(Instant, Vec<u64>)>>,
    account: Arc<Account>,
    endpoint: Endpoint,
    ledger: Ledger,
}

impl Shelves {
    pub fn start(account: Arc<Account>, endpoint: Endpoint, ledger: Ledger) -> Arc<Self> {
        let (stock, memories) = Default::default();
        let shelves = Arc::new(Self { stock, memories, account, endpoint, ledger });
        shelves.account.add_cache(&shelves);
        shelves.answer();
        shelves
    }

    /// The shelf of a run's fit. It costs nothing until the run uses it.
    pub fn for_run(self: &Arc<Self>, run: &Run) -> Arc<dyn Shelf> {
        let (shelves, run, runtime) = (self.clone(), run.clone(), Handle::current());
        Arc::new(ForRun { shelves, run, runtime, is_used: false.into() })
    }

    /// Drops a fit's sheets. A run that has found damage may have made some of them from it.
    pub fn forget(&self, fit: ledger::FitId) {
        let sheets = self.stock.lock().0.remove(&fit);
        drop(sheets);
    }

    pub async fn keep_clearing(self: Arc<Self>) {
        loop {
            sleep(RESTING / 2).await;
            let fits = self.stock.lock().0.keys().copied().collect_vec();
            for fit in fits {
                if self.is_abandoned(fit).await {
                    let sheets = self.stock.lock().0.remove(&fit);
                    blocking(move || drop(sheets)).await;
                }
            }
        }
    }

    async fn is_abandoned(&self, fit: ledger::FitId) -> bool {
        let runs = self.ledger.assignments().borrow().runs.iter().map(|it| it.run).collect_vec();
        let look = |it: &mut OfFit| {
            it.used = if runs.contains(&it.last_run()) { Instant::now() } else { it.used };
            (it.used.elapsed(), Caller { owner: it.analyst.clone(), role: Role::Analyst })
        };
        let Some((unused, owner)) = self.stock.lock().0.get_mut(&fit).map(look) else { return false };
        let has_ended = async || match timeout(RESTING, self.ledger.fit(&owner, fit, Duration::ZERO)).await {
            Ok(Ok(fit)) => fit.state != FitState::Open,
            Ok(Err(error)) => !api::Error::from(error).retryable,
            Err(_) => false,
        };
        unused > FORGOTTEN || unused > RESTING && has_ended().await
    }
}

impl Cache for Shelves {
    fn bytes(&self) -> u64 {
        self.stock.lock().bytes()
    }

    fn evict(&self) {
        let sheets = self.stock.lock().evict(Instant::now());
        drop(sheets);
    }
}

/// A task may reach the node's ceiling before the account has seen it coming.
impl likelihood::graph::Cache for Shelves {
    fn evict(&self) -> bool {
        let has_any = self.bytes() > 0;
        Cache::evict(self);
        has_any
    }
}

struct ForRun {
    shelves: Arc<Shelves>,
    run: Run,
    runtime: Handle,
    is_used: AtomicBool,
}

impl ForRun {
    fn with<T>(&self, act: impl FnOnce(&mut OfFit) -> T) -> T {
        let (mut stock, Run { fit, analyst, gang, .. }) = (self.shelves.stock.lock(), &self.run);
        let of_fit = stock.in_use(*fit, analyst, Instant::now());
        if !self.is_used.swap(true, Relaxed) {
            let members = gang.iter().map(|peer| peer.address).chain(of_fit.members.iter().copied());
            of_fit.members = members.unique().take(MOST_MEMBERS).collect();
            self.runtime.spawn(self.shelves.clone().copy_after(self.run.clone()));
        }
        act(of_fit)
    }

    /// Shares change with the members' speeds, which must change no bit. So this takes the mean one, and only real want counts beyond that.
    fn is_being_repaired(&self) -> bool {
        let assignments = self.shelves.ledger.assignments();
        assignments.borrow().runs.iter().any(|it| it.run == self.run.run && !it.handovers.is_empty())
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let (Shelves { stock, account, .. }, fit) = (&*self.shelves, self.run.fit);
        let own = bytes / self.run.width as u64;
        let is_cramped = stock.lock().0.get(&fit).is_some_and(|it| it.is_cramped);
        let of_others = stock.lock().bytes_of_others(fit, Instant::now());
        !is_cramped && own + of_others + account.reserved_bytes() <= account.capacity
    }
}

impl fmt::Debug for ForRun {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the shelf of fit {}", self.run.fit)
    }
}

impl Shelf for ForRun {
    fn can_serve(&self, bytes: u64, has_earlier: bool) -> bool {
        let (shelves, run) = (&self.shelves, &self.run);
        let is_stocked =
            || shelves.has_sheets_of(run.fit) || wait_for(&self.runtime, shelves.is_gang_stocked(run));
        // A repair must give the bits that the run began to make.
        let can_serve =
            !run.handovers.is_empty() || self.has_room_for(bytes) && (!has_earlier || is_stocked());
        if !can_serve {
            tracing::info!(
                run = run.run,
                bytes,
                "doing without precedents, for want of memory or of their sheets"
            );
            shelves.forget(run.fit);
        }
        can_serve
    }

    fn sheets(&self, part: usize) -> Vec<Arc<Sheet>> {
        self.with(|of_fit| {
            of_fit.touch(part, self.run.run);
            of_fit.sheets(part).to_vec()
        })
    }

    fn keep(&self, part: usize, sheets: Vec<Arc<Sheet>>, is_dear: bool) {
        self.with(|of_fit| of_fit.keep((part, self.run.run), sheets, is_dear));
        self.shelves.account.make_room(0);
    }

    fn fetch(&self, part: usize, names: &[u64], is_dear: bool) -> Vec<Arc<Sheet>> {
        // Only a lost member has had its other parts. After its repair, its heirs have them.
        if !is_dear && self.is_being_repaired() {
            return Vec::new();
        }
        let members = self.with(|of_fit| of_fit.members.clone());
        wait_for(&self.runtime, self.shelves.fetch((self.run.fit, part), names, members, is_dear))
    }
}
