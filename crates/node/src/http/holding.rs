//! The memory that one request holds, from its body to the last byte of its answer.
//!
//! It comes from the account's part for requests, in the name of the request's token. Short bodies and answers need none:
//! the allowance for each connection covers them.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use api::{Code, Error};
use futures_util::future::BoxFuture;
use ledger::{CallKind, Digest, LONGEST_PAGE, Outcome};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::sessions::{Bearer, Session};
use crate::memory::Account;
use crate::shares::{Claim, Shares};

/// The longest that a request waits, for an answer or for its turn.
pub const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// An answer of the ledger's is held this many times over: as it came, decoded, and as JSON that is growing.
const COPIES_OF_AN_ANSWER: u64 = 4;
/// How long a request that holds memory waits for more. If it waited for long, requests could wait for each other.
const GROWTH_PATIENCE: Duration = Duration::from_secs(2);
/// How long a request waits for the memory that evaluations have, since those can last for hours.
pub const PATIENCE_WITH_RUNS: Duration = Duration::from_secs(2);
/// How long slow work goes on before it gives way.
const LEAST_TURN: Duration = Duration::from_secs(2);
/// How often slow work looks whether it is in the way.
const GLANCE: Duration = Duration::from_millis(250);

/// Asked again and again while an answer is being sent. The connection is closed once it says no.
pub type Condition = Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

pub struct Holding {
    shares: Shares,
    /// The most that one request may hold, which leaves a quarter for the others.
    pub largest: u64,
    pub bearer: Bearer,
    /// The idempotency key of a POST, if no try had used it when this one began.
    pub unused_key: Mutex<Option<String>>,
    pub condition: OnceLock<Condition>,
    claims: Mutex<Vec<Claim>>,
}

impl Holding {
    pub fn new(account: &Account, session: Arc<Session>) -> Arc<Self> {
        let (shares, largest) = (account.requests.clone(), account.budget.requests / 4 * 3);
        Arc::new(Self {
            shares,
            largest,
            bearer: Bearer::new(session),
            unused_key: Mutex::default(),
            condition: OnceLock::new(),
            claims: Mutex::default(),
        })
    }

    /// Waits until the request holds at least `bytes`.
    pub async fn reserve(&self, bytes: u64) -> Result<(), Error> {
        let (held, owner) = (self.held(), &self.bearer.session.caller.owner);
        if bytes > self.largest {
            let (needed, largest) = (bytes.div_ceil(1 << 20), self.largest >> 20);
            let message = format!(
                "this request would take {needed} MiB of a node's memory, and one may have {largest} MiB; send less, or \
                 upload new sites as a dataset"
            );
            return Err(Error::new(Code::TooLarge, message));
        } else if bytes <= held {
            return Ok(());
        }
        let patience = if held == 0 { LONGEST_WAIT } else { GROWTH_PATIENCE };
        let claim = timeout(patience, self.shares.take(owner, bytes - held)).await.map_err(|_| {
            let (held, share) = self.shares.standing(owner);
            let message = format!(
                "your share of this node is {} MiB for requests, and you have {}; wait, or try another node",
                share >> 20,
                held >> 20
            );
            Error::new(Code::Unavailable, message)
        })?;
        self.claims.lock().push(claim);
        Ok(())
    }

    /// Slow work that holds more is never spared, so two of its kind would [displace](Self::giving_way) each other for ever.
    pub fn largest_for_slow_work(&self) -> u64 {
        self.shares.largest_spared()
    }

    /// Does slow work of the node's own in `bytes`. Whenever that keeps another analyst waiting, it gives them up, and
    /// begins again in its turn. The oldest claim never has to, so every request ends.
    pub async fn giving_way<T, F: Future<Output = Result<T, Error>>>(
        &self,
        bytes: u64,
        work: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            self.reserve(bytes).await?;
            let is_in_the_way = async {
                sleep(LEAST_TURN).await;
                while !self.is_in_the_way() {
                    sleep(GLANCE).await;
                }
            };
            tokio::select! {
                outcome = work() => return outcome,
                () = is_in_the_way => self.keep(0),
            }
        }
    }

    /// For a request that has reserved `bytes`, and is not using them at this moment. If they are all that it holds and
    /// another analyst waits for them, it gives them up, and waits for its turn to have them again.
    pub async fn make_way(&self, bytes: u64) -> Result<(), Error> {
        if self.held() <= bytes && self.is_in_the_way() {
            self.keep(0);
        }
        self.reserve(bytes).await
    }

    /// Gives back all but `bytes`.
    pub fn keep(&self, mut bytes: u64) {
        self.claims.lock().retain_mut(|claim| {
            let kept = bytes.min(claim.amount());
            bytes -= kept;
            kept > 0 && {
                claim.shrink_to(kept);
                true
            }
        });
    }

    /// Whether another analyst, who holds nothing, waits for its memory.
    pub fn is_in_the_way(&self) -> bool {
        self.claims.lock().iter().any(Claim::is_in_the_way)
    }

    fn held(&self) -> u64 {
        self.claims.lock().iter().map(Claim::amount).sum()
    }
}

impl ledger::Room for Holding {
    fn make(&self, bytes: u64) -> BoxFuture<'_, bool> {
        // It may be a page of a listing, and the next may be a little longer.
        let bytes =
            if bytes > LONGEST_PAGE / 4 { bytes.max(LONGEST_PAGE + LONGEST_PAGE / 64) } else { bytes };
        Box::pin(async move { self.reserve((COPIES_OF_AN_ANSWER * bytes).min(self.largest)).await.is_ok() })
    }

    fn token(&self) -> Option<Digest> {
        self.bearer.session.token
    }

    fn call<'a>(&'a self, kind: CallKind, call: BoxFuture<'a, Outcome>) -> BoxFuture<'a, Outcome> {
        if kind == CallKind::Wait {
            self.keep(0);
        }
        Box::pin(self.bearer.call(kind, call))
    }
}
