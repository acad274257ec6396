//! What a handler has of the node, and each analyst's share of what a request can hold on it.

use std::sync::Arc;
use std::time::Duration;

use api::{Code, Error, invalid};
use axum::extract::FromRequestParts;
use axum::http::Extensions;
use axum::http::request::Parts;
use ledger::{Caller, Ledger, Tolerance};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::time::timeout;

use super::holding::{Holding, LONGEST_WAIT};
use super::rounds::Rounds;
use super::sessions::{Session, Sessions};
use crate::blocking::StopWhenDropped;
use crate::shares::{Claim, Shares};
use crate::{Node, blocking};

const CHECKS: u64 = 16;
/// One analyst may have this many of them.
const OWN_CHECKS: u64 = 2;
/// One analyst's requests may compute on one thread more than the node has workers, and on as many again wait for its disk.
/// The threads that serve sockets could not feed more than this.
const MOST_OWN_THREADS: u64 = 16;
/// So many more are there for the others.
const FURTHER_THREADS: u64 = 4;

/// What all requests share.
pub struct Common {
    pub node: Arc<Node>,
    pub sessions: Sessions,
    /// Long polls.
    waiters: Limit,
    /// Requests that examine a dataset, such as a new fit whose options are checked.
    checks: Limit,
    /// Threads that parse, price or print.
    computing: Limit,
    /// Threads that write or read a part of a body. A disk that hangs must not hold up requests that do not need it.
    spooling: Limit,
    tolerance: Rounds<Tolerance>,
    /// Held while the ledger is copied.
    pub backups: tokio::sync::Mutex<()>,
    pub requests: Requests,
}

/// The node, as one request with a token may use it. A handler takes this as an argument.
#[derive(Clone)]
pub struct App {
    pub node: Arc<Node>,
    /// Whom the token stands for.
    pub caller: Caller,
    /// Makes each call in the caller's turn, and refuses it if the token is revoked. Reserves each long answer in the
    /// `holding`, before the leader sends it.
    pub ledger: Ledger,
    /// The memory of this request.
    pub holding: Arc<Holding>,
    pub common: Arc<Common>,
}

/// The route is its pattern, such as `/v1/fits/{id}`, so that no client can make new series.
#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
pub struct Exchange {
    pub route: String,
    pub status: u16,
}

pub type Requests = Family<Exchange, Counter>;

/// A shared resource, with the words that a refusal uses for its unit.
struct Limit {
    shares: Shares,
    unit: &'static str,
}

impl Common {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        let own = MOST_OWN_THREADS.min(node.workers() as u64 + 1);
        let threads =
            |unit| Limit { shares: Shares::with_limit(own + FURTHER_THREADS.max(own / 2), own), unit };
        Arc::new(Self {
            sessions: Sessions::new(node.clone()),
            waiters: Limit {
                shares: Shares::new(node.account.budget.connections / 2),
                unit: "waiting requests",
            },
            checks: Limit { shares: Shares::with_limit(CHECKS, OWN_CHECKS), unit: "fits being opened" },
            computing: threads("requests being read"),
            spooling: threads("bodies being stored"),
            tolerance: Rounds::default(),
            backups: Default::default(),
            requests: Requests::default(),
            node,
        })
    }
}

impl App {
    /// Only for the [gate](super::gate).
    pub fn new(common: Arc<Common>, session: Arc<Session>) -> Self {
        let (node, caller) = (common.node.clone(), session.caller.clone());
        let holding = Holding::new(&node.account, session);
        Self { ledger: node.ledger.within(holding.clone()), node, caller, holding, common }
    }

    /// That of a request which has come through the gate.
    pub fn of(extensions: &Extensions) -> Self {
        extensions.get::<Self>().expect("the route is behind the gate").clone()
    }

    /// Does work that grows with a request, in the caller's turn and off the threads that serve sockets. If the request ends
    /// first, the work stops at its next [checkpoint](geometry::checkpoint).
    pub async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        // Until then it must keep its turn and its memory.
        let (held, stop) = (
            (self.common.computing.take(&self.caller).await?, self.holding.clone()),
            StopWhenDropped::default(),
        );
        let flag = stop.flag();
        let done = blocking(move || {
            let _held = held;
            geometry::interruptible(flag, work)
        });
        done.await.expect("it is stopped only when nobody waits")
    }

    /// Does `work` that waits for this node's disk with one part of a body or of an answer, in the caller's turn.
    pub async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let _turn = self.turn_on_disk().await?;
        blocking(work).await
    }

    /// The turn alone, for such work that finds its own thread.
    pub async fn turn_on_disk(&self) -> Result<Claim, Error> {
        self.common.spooling.take(&self.caller).await
    }

    /// A turn at examining a dataset.
    pub async fn turn_to_check(&self) -> Result<Claim, Error> {
        self.common.checks.take(&self.caller).await
    }

    /// What the cluster could lose. The leader goes through every file for that, so all clients share the question.
    pub async fn tolerance(&self) -> Result<Tolerance, Error> {
        let ledger = self.node.ledger.clone();
        self.common.tolerance.join(Duration::ZERO, async move { Ok(ledger.tolerance().await?) }).await
    }

    /// Makes a long `poll` for up to so many `seconds`, in one of the caller's places among those that wait.
    pub async fn long_poll<T, F: Future<Output = Result<T, ledger::Error>>>(
        &self,
        seconds: Option<f64>,
        poll: impl FnOnce(Duration) -> F,
    ) -> Result<T, Error> {
        let seconds = seconds.unwrap_or(0.0);
        if seconds.is_nan() || seconds < 0.0 {
            return Err(invalid("wait must be a number of seconds, zero or more"));
        }
        let place = (seconds > 0.0).then(|| self.common.waiters.try_take(&self.caller)).transpose()?;
        let mut waiting = Waiting { place, slice: self.ledger.longest_hold() };
        let outcome = poll(Duration::from_secs_f64(seconds.min(LONGEST_WAIT.as_secs_f64()))).await;
        waiting.place.take();
        Ok(outcome?)
    }
}

/// A long poll's place. The leader does not hear of a hang-up, and holds the poll's last slice to its end. So the place stays
/// taken for that long, or a client that hangs up again and again could fill the leader's memory.
struct Waiting {
    place: Option<Claim>,
    slice: Duration,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if let Some(place) = self.place.take() {
            let slice = tokio::time::sleep(self.slice);
            tokio::spawn(async move {
                slice.await;
                drop(place);
            });
        }
    }
}

impl FromRequestParts<()> for App {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, (): &()) -> Result<Self, Self::Rejection> {
        Ok(Self::of(&parts.extensions))
    }
}

impl Limit {
    /// Waits for the caller's turn.
    async fn take(&self, caller: &Caller) -> Result<Claim, Error> {
        timeout(LONGEST_WAIT, self.shares.take(&caller.owner, 1)).await.map_err(|_| self.refusal(caller))
    }

    fn try_take(&self, caller: &Caller) -> Result<Claim, Error> {
        self.shares.try_take(&caller.owner, 1).ok_or_else(|| self.refusal(caller))
    }

    fn refusal(&self, caller: &Caller) -> Error {
        let ((held, share), unit) = (self.shares.standing(&caller.owner), self.unit);
        let message = format!(
            "your share of this node is {share} {unit}, and you have {held}; wait, or try another node"
        );
        Error::new(Code::Unavailable, message)
    }
}
