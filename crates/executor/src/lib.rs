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
//! 4. If a node dies, give the others that duty again with its `lost` set. They make the lost tiles again.
//!
//! This is `examples/heat.rs`, which the tests run:
//!
//! ```no_run
#![doc = include_str!("../examples/heat.rs")]
//! ```

mod board;
mod busy;
mod duty;
mod program;
mod run;
mod shared;
mod wire;
mod worker;

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use ptg::Engine;
use tokio::sync::mpsc;
use transport::Endpoint;

use self::board::Board;
pub use self::busy::BusyClock;
pub use self::duty::{Config, Duty, Event};
pub use self::program::{Malformed, Observation, Place, Program, Wire};
pub use self::run::RunStatus;
use self::shared::Shared;
use self::worker::or_die;

/// An engine that has got nowhere for this long asks again.
const TICK: Duration = Duration::from_millis(250);
const MOST_EVENTS: usize = 1024;

/// What a node is doing.
#[derive(Clone, Debug)]
pub struct Status {
    /// Time spent in tasks, over all workers, since the node started.
    pub busy_seconds: f64,
    /// Every run that it has a part in.
    pub runs: Vec<RunStatus>,
}

/// Runs a node's duties until it is dropped.
pub struct Executor<P: Program>(Arc<Shared<P>>);

impl<P: Program> Executor<P> {
    /// Starts the workers and takes over the endpoint's parcels. Needs a tokio runtime.
    pub fn start(config: Config, endpoint: Endpoint) -> (Self, mpsc::Receiver<Event<P>>) {
        let (events, receiver) = mpsc::channel(MOST_EVENTS);
        let shared = Arc::new(Shared {
            config,
            endpoint,
            events,
            busy: Arc::new(BusyClock::new(config.threads)),
            board: Mutex::new(Board::new(config.receive_budget)),
            work: Condvar::new(),
        });
        let weak = Arc::downgrade(&shared);
        shared.endpoint.on_parcel(move |from, head, body| {
            if let Some(shared) = weak.upgrade() {
                or_die(|| shared.on_parcel(from, &head, &body));
            }
        });
        tokio::spawn(keep_ticking(Arc::downgrade(&shared)));
        for number in 0..config.threads {
            let shared = shared.clone();
            let thread = std::thread::Builder::new().name(format!("worker-{number}"));
            thread
                .spawn(move || or_die(|| worker::serve(&shared, number)))
                .expect("a node can start its workers");
        }
        (Self(shared), receiver)
    }

    /// Makes these the node's duties: starts those that are new, applies losses, and drops the rest.
    pub fn reconcile(&self, duties: Vec<Duty<P>>) {
        let mut board = self.0.board.lock();
        board.reconcile(duties, self.0.endpoint.me());
        self.0.release(board);
    }

    /// The number of worker threads.
    pub fn workers(&self) -> usize {
        self.0.config.threads
    }

    /// Looks at a run that has started. The node waits meanwhile, so `look` must be quick.
    pub fn inspect<T>(&self, run: u64, look: impl FnOnce(&P, &Engine<P::Kernel>) -> T) -> Option<T> {
        self.0.board.lock().run(run).map(|run| look(&run.program, &run.engine))
    }

    /// What the node is doing.
    pub fn status(&self) -> Status {
        Status { busy_seconds: self.0.busy.seconds(), runs: self.0.board.lock().statuses() }
    }
}

impl<P: Program> Drop for Executor<P> {
    fn drop(&mut self) {
        self.0.board.lock().closed = true;
        self.0.work.notify_all();
    }
}

async fn keep_ticking<P: Program>(shared: Weak<Shared<P>>) {
    loop {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        or_die(|| shared.tick());
    }
}
