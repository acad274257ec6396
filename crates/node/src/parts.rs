//! What a running node consists of.

use std::sync::Arc;
use std::time::Duration;

use executor::Executor;
use ledger::Ledger;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::sync::Notify;
use transport::Endpoint;

use super::{Error, datasets, secrets, shares, traces};

/// The parts of a running node.
pub struct Node {
    /// What this node takes all nodes to be like, when it prices an evaluation.
    pub machine: likelihood::Machine,
    /// The cluster's record, as this node reaches it.
    pub ledger: Ledger,
    pub(crate) account: Arc<super::memory::Account>,
    pub(crate) datasets: Arc<datasets::Datasets>,
    pub(crate) traces: traces::Traces,
    pub(crate) secrets: secrets::Secrets,
    /// Attempts that ended here without an answer, by their reason.
    pub retries: Family<[(&'static str, &'static str); 1], Counter>,
    pub(super) anchors: super::anchors::Anchors,
    pub(super) variances: super::variances::KeptVariances,
    pub(super) recent_points: super::neighbours::RecentPoints,
    pub(super) endpoint: Endpoint,
    pub(super) executor: Executor<super::evaluating::Evaluating>,
    /// The memory for the factors of all its evaluations.
    pub(super) pool: std::sync::Arc<likelihood::Pool>,
    /// How long a run waits for a holder of its dataset to come back.
    pub(super) dataset_patience: Duration,
    /// Turns at searching for a fit's starting point.
    pub(super) searches: shares::Shares,
    /// Turns at helping other nodes with that.
    pub(super) errands: shares::Shares,
    /// How often it has done so.
    pub(crate) errands_run: Counter,
    pub(super) asked_to_leave: Notify,
}

impl Node {
    /// Whether a duty has waited for its dataset so long that a holder which was dead when it `began` has been evicted.
    pub(super) fn is_late(&self, began: tokio::time::Instant) -> bool {
        began.elapsed() > self.dataset_patience / 4
    }

    /// Makes [`leave_when_asked`](Self::leave_when_asked) go on.
    pub fn ask_to_leave(&self) {
        self.asked_to_leave.notify_one();
    }

    /// Returns once the node has been asked to leave the cluster, and has left.
    pub async fn leave_when_asked(&self) -> Result<(), Error> {
        self.asked_to_leave.notified().await;
        tracing::info!("leaving: finishing runs and handing over copies");
        self.ledger.leave_after(|| Box::pin(self.datasets.declare_spares())).await.map_err(|_| Error::Broken)
    }
}
