//! One node's share of the evaluations: worker threads, an engine for each run, and their traffic.
//!
//! This is the shell round `ptg`'s engine that has the threads, the sockets and the clock. It decides nothing
//! about gangs or losses: it is told its [`Duty`]s, and reports [`Event`]s.

mod board;
mod meter;
mod run;
mod tile_map;
mod trace;
mod wire;
mod worker;

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use likelihood::{Attempt, Ceiling, Pool, Problem, Verdict};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::mpsc;
use transport::{Endpoint, Peer};

use self::board::Board;
use self::meter::BusyClock;
pub use self::meter::resident_bytes;
pub use self::tile_map::{Cell, TileMap};
pub use self::trace::chrome_trace;
use self::worker::or_die;

/// An engine that has got nowhere for this long asks again.
const TICK: Duration = Duration::from_millis(250);
const MOST_EVENTS: usize = 1024;

/// A node's resources.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Worker threads.
    pub threads: usize,
    /// Bytes of other nodes' tiles, over all runs.
    pub receive_budget: u64,
    /// Bytes of this node's own tiles, over all runs.
    pub memory: u64,
    /// Large runs are stopped if the process reaches this, whatever they were admitted with.
    pub ceiling: Ceiling,
    /// How long a peer that a run waits for may be silent, directly and through relays, before it is reported.
    pub link_patience: Duration,
}

/// This node's part in one run.
#[derive(Clone)]
pub struct Duty {
    /// Names one start of one attempt, and is never reused.
    pub run: u64,
    /// Workers are shared equally between owners.
    pub owner: u64,
    /// An owner's share is divided equally between their fits.
    pub fit: u64,
    /// All who started the run, this node included.
    pub gang: Vec<Peer>,
    /// The one of them that has been lost.
    pub lost: Option<usize>,
    /// The bytes that the run was admitted with on this node.
    pub memory: u64,
    /// What to compute.
    pub attempt: Attempt,
    /// Whether all of the gang have fast bfloat16.
    pub bf16: bool,
    /// The data.
    pub problem: Arc<Problem>,
}

/// Something that the ledger should know.
#[derive(Debug)]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A run has come to a verdict. The node keeps its tiles until the duty is withdrawn.
    Ended { run: u64, verdict: Box<Verdict> },
    /// A run waits for a peer that does not answer. Repeated for as long as that lasts.
    Unreachable { run: u64, peer: Peer },
}

/// What a node is doing.
#[derive(Clone, Debug)]
pub struct Status {
    /// Time spent in tasks, over all workers, since the node started.
    pub busy_seconds: f64,
    /// Every run that it has a part in.
    pub runs: Vec<RunStatus>,
}

/// How one run is going on one node.
#[derive(Clone, Debug)]
pub struct RunStatus {
    /// Which.
    pub run: u64,
    /// From 0 to 1.
    pub progress: f64,
    /// What it waits for, if it is stalled.
    pub waiting_for: Option<String>,
}

struct Shared {
    config: Config,
    endpoint: Endpoint,
    events: mpsc::Sender<Event>,
    pool: Arc<Pool>,
    busy: Arc<BusyClock>,
    board: Mutex<Board>,
    work: Condvar,
}

impl Shared {
    /// Lets go of the board, wakes a worker if there is work, and sends what the engines have asked for.
    fn release(&self, mut board: MutexGuard<'_, Board>) {
        let (outgoing, has_work) = (board.take_outgoing(), board.has_work());
        drop(board);
        outgoing.into_iter().for_each(|batch| batch.post(&self.endpoint));
        if has_work {
            self.work.notify_one();
        }
    }

    fn on_parcel(&self, from: u64, head: &[u8], body: &Bytes) {
        match wire::decode(head, body) {
            Ok((run, message)) => {
                let mut board = self.board.lock();
                board.deliver(run, from, message);
                self.release(board);
            }
            Err(error) => tracing::warn!(from, %error, "dropped a parcel that made no sense"),
        }
    }

    fn tick(&self) {
        let mut board = self.board.lock();
        let awaited = board.tick();
        self.release(board);
        for (run, peer) in awaited {
            if self.endpoint.silence(&peer) > self.config.link_patience {
                // If the queue is full, the next tick says it again.
                _ = self.events.try_send(Event::Unreachable { run, peer });
            }
        }
    }
}

/// Runs a node's duties until it is dropped.
pub struct Executor(Arc<Shared>);

impl Executor {
    /// Starts the workers and takes over the endpoint's parcels. Needs a tokio runtime.
    pub fn start(config: Config, endpoint: Endpoint) -> (Self, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel(MOST_EVENTS);
        let shared = Arc::new(Shared {
            config,
            endpoint,
            events,
            pool: Pool::new(config.memory, config.threads, config.ceiling),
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
    pub fn reconcile(&self, duties: Vec<Duty>) {
        let mut board = self.0.board.lock();
        board.reconcile(duties, self.0.endpoint.me());
        self.0.release(board);
    }

    /// The number of worker threads.
    pub fn workers(&self) -> usize {
        self.0.config.threads
    }

    /// What this node knows of a run's factor. Nothing is recorded for this: it reads the engine's catalog.
    pub fn tile_map(&self, run: u64) -> Option<TileMap> {
        self.0.board.lock().run(run).map(|run| run.tile_map())
    }

    /// What the node is doing.
    pub fn status(&self) -> Status {
        Status { busy_seconds: self.0.busy.seconds(), runs: self.0.board.lock().statuses() }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.0.board.lock().closed = true;
        self.0.work.notify_all();
    }
}

async fn keep_ticking(shared: Weak<Shared>) {
    loop {
        tokio::time::sleep(TICK).await;
        let Some(shared) = shared.upgrade() else { return };
        or_die(|| shared.tick());
    }
}
