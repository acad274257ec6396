//! One node of a cluster: it joins the ledger, the executor and the datasets. It knows nothing of HTTP.

mod calls;
pub(crate) mod datasets;
mod driver;
mod duties;
mod host;
pub(crate) mod inquiries;
mod options;
pub(crate) mod records;
pub(crate) mod secrets;
pub(crate) mod shares;
mod speed;
mod startup;
mod tile_maps;
pub(crate) mod tls;
mod traces;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use executor::{Event, Executor};
use ledger::Ledger;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinHandle;
use transport::Endpoint;

pub use host::{cores, receive_budget, usable_memory};
pub use options::{Options, USUAL_NETWORK_RATE, parse_size};
pub(crate) use startup::start;
pub use tls::TlsError;

/// Why a node cannot start or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A secret is missing or too short.
    #[error("give {flag} or set {variable}, with at least {shortest} characters and the same on every node")]
    NoSecret {
        /// The flag that names its file.
        flag: &'static str,
        /// The environment variable that can hold it.
        variable: &'static str,
        /// The least length.
        shortest: usize,
    },
    /// The node listens on every interface, and does not say which to dial.
    #[error("other nodes cannot dial {0}; give --advertise HOST:PORT")]
    Unadvertised(std::net::SocketAddr),
    /// The certificate or its key will not do.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The system refused something.
    #[error("cannot {what}: {cause}")]
    System {
        /// What was being done.
        what: String,
        /// What the system said.
        cause: io::Error,
    },
    /// The ledger or the executor ended by itself.
    #[error("the node has broken down; see the log above, and start it again")]
    Broken,
}

impl Error {
    pub(crate) fn doing(what: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::System { what: what.into(), cause }
    }
}

/// The parts of a running node.
pub(crate) struct Node {
    /// What this node takes all nodes to be like, when it prices an evaluation.
    pub machine: likelihood::Machine,
    pub ledger: Ledger,
    pub datasets: datasets::Datasets,
    pub traces: traces::Traces,
    pub secrets: secrets::Secrets,
    /// Attempts that ended here without an answer, by their reason.
    pub retries: Family<[(&'static str, &'static str); 1], Counter>,
    endpoint: Endpoint,
    executor: Executor,
    /// How long a run waits for a holder of its dataset to come back.
    dataset_patience: Duration,
    /// Turns at searching for a fit's starting point.
    searches: shares::Shares,
    asked_to_leave: Notify,
}

impl Node {
    /// Makes [`leave_when_asked`](Self::leave_when_asked) go on.
    pub fn ask_to_leave(&self) {
        self.asked_to_leave.notify_one();
    }

    /// Returns once the node has been asked to leave the cluster, and has left.
    pub async fn leave_when_asked(&self) {
        self.asked_to_leave.notified().await;
        tracing::info!("leaving: finishing runs and handing over copies");
        if let Err(error) = self.ledger.leave().await {
            tracing::warn!(%error, "cannot leave in good order; the others will count this node as lost");
        }
    }
}

/// Sets a node to work. The task that is returned ends only if the node breaks down.
pub(crate) fn work(node: &Arc<Node>, events: mpsc::Receiver<Event>) -> JoinHandle<()> {
    inquiries::answer(node);
    tile_maps::answer(node);
    tokio::spawn(datasets::keep_sweeping(node.clone()));
    tokio::spawn(host::keep_releasing());
    tokio::spawn(speed::keep_measuring(node.clone()));
    tokio::spawn(duties::follow(node.clone(), events))
}

/// Runs slow work off the threads that serve sockets.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}
