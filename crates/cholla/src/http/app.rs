//! What the handlers share: the node, and each analyst's share of what a request can hold on it.

use std::sync::Arc;
use std::time::Duration;

use ledger::Caller;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::time::timeout;

use crate::api::{Code, Error, invalid};
use crate::node::Node;
use crate::node::shares::{Claim, Shares};

/// The longest that a request waits, for an answer or for its turn.
const LONGEST_WAIT: Duration = Duration::from_secs(300);
const WAITERS: u64 = 2048;
const LISTINGS: u64 = 32;
const CHECKS: u64 = 4;
const UPLOAD_MIB: u64 = 512;
const DOCUMENT_MIB: u64 = 64;

#[derive(Clone)]
pub struct App {
    pub node: Arc<Node>,
    /// Long polls.
    pub waiters: Limit,
    /// Answers that grow with a history, and are put together in memory.
    pub listings: Limit,
    /// New fits whose options are being checked against a dataset, which is in memory meanwhile.
    pub checks: Limit,
    /// Datasets that are arriving or being checked and copied.
    pub uploads: Limit,
    /// Large JSON bodies that are arriving.
    pub documents: Limit,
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
        let limit = |capacity, unit| Limit { shares: Shares::new(capacity), unit };
        Self {
            node,
            waiters: limit(WAITERS, "waiting requests"),
            listings: limit(LISTINGS, "listings"),
            checks: limit(CHECKS, "fits being opened"),
            uploads: limit(UPLOAD_MIB, "MiB of uploads"),
            documents: limit(DOCUMENT_MIB, "MiB of JSON bodies"),
            requests: Requests::default(),
        }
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
