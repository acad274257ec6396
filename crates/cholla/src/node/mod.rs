//! One node of a cluster: it joins the ledger, the executor and the HTTP API in one process.

mod calls;
pub(crate) mod datasets;
mod driver;
mod duties;
mod host;
pub(crate) mod inquiries;
mod options;
pub(crate) mod records;
pub(crate) mod secrets;
mod startup;
mod tile_maps;
mod tls;
mod traces;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use executor::Executor;
use ledger::Ledger;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;
use tracing_subscriber::EnvFilter;
use transport::Endpoint;

pub use host::{cores, receive_budget, usable_memory};
pub use options::{Options, USUAL_NETWORK_RATE, parse_size};
pub use tls::TlsError;

/// How long a node drains its runs after SIGTERM. Service managers kill at 30 s or later.
const TERMINATION_GRACE: Duration = Duration::from_secs(20);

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
    fn doing(what: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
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
    endpoint: Endpoint,
    executor: Executor,
    /// How long a run waits for a holder of its dataset to come back.
    dataset_patience: Duration,
    asked_to_leave: Notify,
}

/// Runs a node on a runtime of its own. SIGINT stops it at once, and SIGTERM after it has left the cluster.
pub fn run(options: Options) -> Result<(), Error> {
    let filter = EnvFilter::try_from_env("CHOLLA_LOG").unwrap_or_else(|_| "info,openraft=off".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).with_ansi(false);
    // A log on a full disk must not take the node down.
    let log = log.log_internal_errors(false);
    drop(if options.log_json { log.json().try_init() } else { log.try_init() });
    let threads = options.threads.map_or_else(host::cores, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.min(2))
        .max_blocking_threads(32)
        .thread_name("cholla-io")
        .enable_all()
        .build()
        .map_err(Error::doing("start threads"))?;
    let outcome = runtime.block_on(live(&options, threads));
    runtime.shutdown_timeout(Duration::from_millis(500));
    outcome
}

async fn live(options: &Options, threads: usize) -> Result<(), Error> {
    let mut interrupt = signal(SignalKind::interrupt()).map_err(Error::doing("catch SIGINT"))?;
    let mut terminate = signal(SignalKind::terminate()).map_err(Error::doing("catch SIGTERM"))?;
    let tls = tls::acceptor(options)?;
    let (node, events, listener) = tokio::select! {
        started = startup::start(options, threads) => started?,
        _ = interrupt.recv() => return Ok(()),
        _ = terminate.recv() => return Ok(()),
    };
    inquiries::answer(&node);
    tile_maps::answer(&node);
    tokio::spawn(datasets::keep_sweeping(node.clone()));
    tokio::spawn(host::keep_releasing());
    tokio::spawn(crate::http::serve(listener, tls, node.clone()));
    let duties = tokio::spawn(duties::follow(node.clone(), events));

    let outcome = tokio::select! {
        _ = duties => Err(Error::Broken),
        _ = interrupt.recv() => Ok(()),
        () = async { node.asked_to_leave.notified().await; leave(&node).await } => Ok(()),
        () = async {
            terminate.recv().await;
            node.asked_to_leave.notify_one();
            drop(tokio::time::timeout(TERMINATION_GRACE, terminate.recv()).await);
        } => Ok(()),
    };
    drop(tokio::time::timeout(Duration::from_secs(1), node.ledger.shutdown()).await);
    tracing::info!("stopped");
    outcome
}

async fn leave(node: &Arc<Node>) {
    tracing::info!("leaving: finishing runs and handing over copies");
    if let Err(error) = node.ledger.leave().await {
        tracing::warn!(%error, "cannot leave in good order; the others will count this node as lost");
    }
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
