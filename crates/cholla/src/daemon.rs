//! The process behind `cholla node`: a node, with the HTTP API in front of it, until a signal stops it.

use std::time::Duration;

use ledger::Hindrance;
use node::{Error, Options, http};
use rustix::fs::Mode;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// How long a node tries to leave after SIGTERM. Service managers kill at 30 s or later.
const TERMINATION_GRACE: Duration = Duration::from_secs(20);
/// After this long it hands over the runs that have not ended, which leaves it time to retire.
const DRAINING: Duration = Duration::from_secs(15);

/// Runs a node on a runtime of its own. SIGINT stops it at once, and SIGTERM after it has left the cluster.
/// A node that has been told to leave succeeds only if it has, and so its folder can be destroyed.
pub fn run(options: Options) -> Result<(), Error> {
    let _flush_at_the_end = crate::log::start(options.log_json);
    // Datasets and the ledger are for the analysts whom the API admits, not for other users of the machine.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let threads = options.threads.map_or_else(node::cores, usize::from);
    // Clients are served by threads of their own, so that nothing that they send can delay a heartbeat.
    let (own, for_clients) = (runtime("cholla-io", threads)?, runtime("cholla-http", threads)?);
    let outcome = own.block_on(live(&options, threads, for_clients.handle()));
    // They end with the process. A thread that still waits for a file would panic if their timers went first.
    std::mem::forget((own, for_clients));
    crate::log::exit_even_if_stalled(outcome.is_err().into());
    outcome
}

fn runtime(name: &str, threads: usize) -> Result<Runtime, Error> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.min(2))
        .max_blocking_threads(88 + 2 * threads)
        // A sleeping thread keeps pages that others have freed.
        .thread_keep_alive(Duration::from_secs(1))
        .thread_name(name)
        // Only the pages that are used take memory.
        .thread_stack_size(8 << 20)
        .enable_all()
        .build()
        .map_err(Error::doing("start threads"))
}

async fn live(options: &Options, threads: usize, for_clients: &Handle) -> Result<(), Error> {
    let mut interrupt = signal(SignalKind::interrupt()).map_err(Error::doing("catch SIGINT"))?;
    let mut terminate = signal(SignalKind::terminate()).map_err(Error::doing("catch SIGTERM"))?;
    let tls = node::tls::acceptor(options)?;
    let (node, events, listener) = tokio::select! {
        started = node::start(options, threads) => started?,
        _ = interrupt.recv() => return Ok(()),
        _ = terminate.recv() => return Err(Error::NotLeft(Hindrance::OutOfTouch)),
    };
    let work = node::work(&node, events);
    let serving = for_clients.spawn(http::serve(listener, tls, node.clone()));

    let hindrance = || *node.ledger.hindrance().borrow();
    let outcome = tokio::select! {
        _ = work => Err(Error::Broken),
        _ = serving => Err(Error::Broken),
        _ = interrupt.recv() => hindrance().map_or(Ok(()), |why| Err(Error::NotLeft(why))),
        left = node.leave_when_asked() => left,
        () = async {
            terminate.recv().await;
            node.ask_to_leave();
            let mut hindrance = node.ledger.hindrance();
            let hand_over = async {
                tokio::time::sleep(DRAINING).await;
                node.ledger.give_up_runs().await;
                std::future::pending::<()>().await
            };
            tokio::select! {
                _ = tokio::time::timeout(TERMINATION_GRACE, hand_over) => {}
                _ = terminate.recv() => {}
                // The whole cluster is being stopped, so there is nobody to wait for.
                _ = hindrance.wait_for(|why| *why == Some(Hindrance::TooFewStay(0))) => {}
            }
        } => Err(Error::NotLeft(hindrance().unwrap_or(Hindrance::OutOfTouch))),
    };
    drop(tokio::time::timeout(Duration::from_secs(1), node.ledger.shutdown()).await);
    tracing::info!("stopped");
    outcome
}
