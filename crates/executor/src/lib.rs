//! Runs [`ptg`] graphs on one node of a cluster: worker threads, an engine for each run, and their traffic.
//!
//! This is the shell round `ptg`'s engine that has the threads, the sockets and the clock. It runs any [`Program`],
//! and decides nothing about gangs or losses: it is told its [`Duty`]s, and reports [`Event`]s.
//!
//! # Running a graph of your own
//!
//! 1. Describe the tiles and their tasks as a [`ptg::Graph`], and the arithmetic as a [`ptg::Kernel`].
//! 2. Implement [`Program`], which says how a tile becomes bytes and which tile ends the run.
//! 3. On every node, [start](Executor::start) an executor and give it the same [`Duty`].
//! 4. If a node dies, give the others that duty again with one more [`ptg::Handover`]. Its heirs make the lost tiles again.
//!
//! This is `examples/heat.rs`, which the tests run:
//!
//! ```no_run
#![doc = include_str!("../examples/heat.rs")]
//! ```

mod board;
mod busy;
mod clerk;
mod duty;
mod inbox;
mod parts;
mod program;
mod run;
mod shared;
mod stand_ins;
#[cfg(test)]
mod tests;
mod traffic;
mod wire;
mod worker;

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use ptg::Engine;
use tokio::sync::{mpsc, oneshot};
use transport::Endpoint;

use self::board::Board;
pub use self::busy::BusyClock;
pub use self::duty::{Config, Duty, Event};
use self::inbox::{Arrived, Inbox};
pub use self::program::{Malformed, Observation, Place, Program, Wire, thread_time};
pub use self::run::RunStatus;
use self::shared::Shared;
use self::worker::or_die;

const MOST_EVENTS: usize = 1024;

/// Runs a node's duties until it is dropped. None of its methods blocks a thread on what a run is doing.
pub struct Executor<P: Program>(Arc<Shared<P>>);

impl<P: Program> Executor<P> {
    /// Starts the workers and takes over the endpoint's parcels.
    pub fn start(config: Config, endpoint: Endpoint) -> (Self, mpsc::Receiver<Event<P>>) {
        let (events, receiver) = mpsc::channel(MOST_EVENTS);
        let shared = Arc::new(Shared {
            config,
            endpoint,
            events,
            busy: Arc::new(BusyClock::new(config.threads)),
            inbox: Inbox::new(config.receive_budget),
            board: Mutex::new(Board::new(config.receive_budget)),
            work: Condvar::new(),
            stand_ins: Condvar::new(),
        });
        let weak = Arc::downgrade(&shared);
        shared.endpoint.on_parcel(move |from, head, body| {
            if let Some(shared) = weak.upgrade() {
                shared.inbox.deliver(Arrived { from, head, body });
            }
        });
        let this = Self(shared);
        this.spawn("clerk".into(), clerk::serve);
        for number in 0..config.threads {
            this.spawn(format!("worker-{number}"), move |shared| worker::serve(shared, number));
        }
        (this, receiver)
    }

    /// Makes these the node's duties: starts those that are new, applies handovers, and drops the rest.
    pub fn reconcile(&self, duties: Vec<Duty<P>>) {
        self.0.inbox.reconcile(duties);
    }

    /// The number of worker threads.
    pub fn workers(&self) -> usize {
        self.0.config.threads
    }

    /// Time spent in tasks, over all workers, since the node started.
    pub fn busy_seconds(&self) -> f64 {
        self.0.busy.seconds()
    }

    /// Looks at a run that has started. The workers wait meanwhile, so `look` must be quick.
    pub async fn inspect<T: Send + 'static>(
        &self,
        run: u64,
        look: impl FnOnce(&P, &Engine<P::Kernel>) -> T + Send + 'static,
    ) -> Option<T> {
        self.look(move |board| board.run(run).map(|run| look(&run.program, &run.engine))).await?
    }

    /// How a run is going, if the node has a part in it.
    pub async fn status(&self, run: u64) -> Option<RunStatus> {
        self.look(move |board| board.status(run)).await?
    }

    /// Whether the node has a part in no run.
    pub async fn is_idle(&self) -> bool {
        self.look(|board| board.is_empty()).await == Some(true)
    }

    /// Nothing if too many are looking.
    async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Board<P>) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, seen) = oneshot::channel();
        self.0.inbox.look(Box::new(move |board| {
            if !answer.is_closed() {
                _ = answer.send(look(board));
            }
        }));
        seen.await.ok()
    }

    fn spawn(&self, name: String, serve: impl FnOnce(&Arc<Shared<P>>) + Send + 'static) {
        let (shared, thread) = (self.0.clone(), std::thread::Builder::new().name(name));
        thread.spawn(move || or_die(|| serve(&shared))).expect("a node can start its threads");
    }
}

impl<P: Program> Drop for Executor<P> {
    fn drop(&mut self) {
        self.0.inbox.close();
    }
}
