//! What the handlers share: the node, and each analyst's share of what a request can hold on it.

use std::sync::Arc;
use std::time::Duration;

use api::{Code, Error, invalid};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use ledger::{Caller, Ledger};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::time::timeout;

use super::holding::{Holding, LONGEST_WAIT};
use crate::shares::{Claim, Shares};
use crate::{Node, blocking};

const CHECKS: u64 = 16;
/// One analyst may have this many of them.
const OWN_CHECKS: u64 = 2;
/// Threads that read requests at once, and how many of them one analyst may have.
const READERS: u64 = 4;
const OWN_READERS: u64 = 2;

/// A handler takes this as an argument, and gets a copy that belongs to its request.
#[derive(Clone)]
pub struct App {
    pub node: Arc<Node>,
    /// Reserves each long answer in the `holding`, before the leader sends it. Refuses a token that was revoked since
    /// the request began.
    pub ledger: Ledger,
    /// The memory of this request.
    pub holding: Arc<Holding>,
    /// Long polls.
    pub waiters: Limit,
    /// Requests that examine a dataset, such as a new fit whose options are checked.
    pub checks: Limit,
    /// Requests that are being parsed or priced.
    pub readers: Limit,
    /// Held while the ledger is copied.
    pub backups: Arc<tokio::sync::Mutex<()>>,
    pub requests: Requests,
}

/// The route is its pattern, such as `/v1/fits/{id}`, so that no client can make new series.
#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
pub struct Exchange {
    pub route: String,
    pub status: u16,
}

pub type Requests = Family<Exchange, Counter>;

/// A shared resource, with the words that a refusal uses for its unit.
#[derive(Clone)]
pub struct Limit {
    shares: Shares,
    unit: &'static str,
}

impl App {
    pub fn new(node: Arc<Node>) -> Self {
        let waiters =
            Limit { shares: Shares::new(node.account.budget.connections / 2), unit: "waiting requests" };
        let checks = Limit { shares: Shares::with_limit(CHECKS, OWN_CHECKS), unit: "fits being opened" };
        let readers = Limit { shares: Shares::with_limit(READERS, OWN_READERS), unit: "requests being read" };
        let (ledger, holding) = (node.ledger.clone(), Holding::new(&node.account));
        Self {
            node,
            ledger,
            holding,
            waiters,
            checks,
            readers,
            backups: Arc::default(),
            requests: Requests::default(),
        }
    }

    /// Does work that grows with a request's body, in the caller's turn and off the threads that serve sockets.
    pub async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (caller, _) = self.holding.bearer.get().expect("the token is checked before the body is read");
        // The work goes on if the client hangs up, so it must keep its turn and its memory.
        let held = (self.readers.take(caller, 1).await?, self.holding.clone());
        blocking(move || {
            let _held = held;
            work()
        })
        .await
    }

    /// How long a long poll may last, and its place among those that wait.
    pub fn wait(&self, caller: &Caller, seconds: Option<f64>) -> Result<(Duration, Option<Claim>), Error> {
        let seconds = seconds.unwrap_or(0.0);
        if seconds.is_nan() || seconds < 0.0 {
            return Err(invalid("wait must be a number of seconds, zero or more"));
        }
        let place = (seconds > 0.0).then(|| self.waiters.try_take(caller)).transpose()?;
        Ok((Duration::from_secs_f64(seconds.min(LONGEST_WAIT.as_secs_f64())), place))
    }
}

impl FromRequestParts<App> for App {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Self::Rejection> {
        let holding = Holding::of(&parts.extensions);
        Ok(Self { ledger: app.node.ledger.within(holding.clone()), holding, ..app.clone() })
    }
}

impl Limit {
    /// Waits for the caller's turn to have `amount`.
    pub async fn take(&self, caller: &Caller, amount: u64) -> Result<Claim, Error> {
        timeout(LONGEST_WAIT, self.shares.take(&caller.owner, amount)).await.map_err(|_| self.refusal(caller))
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
