//! What an application gives the executor for one run, besides its graph and its kernel.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ptg::{Form, Graph, Kernel, Room};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::busy::BusyClock;

pub(crate) type GraphOf<P> = <<P as Program>::Kernel as Kernel>::Graph;
pub(crate) type Tile<P> = <GraphOf<P> as Graph>::Tile;
pub(crate) type Summary<P> = <GraphOf<P> as Graph>::Summary;
pub(crate) type Format<P> = <GraphOf<P> as Graph>::Format;
pub(crate) type Data<P> = <<P as Program>::Kernel as Kernel>::Data;

/// Something that can be sent to another node.
pub trait Wire: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Wire for T {}

/// Why the bytes that another node sent are not a tile.
pub type Malformed = Box<dyn std::error::Error>;

/// One node's part in one run of a graph.
pub trait Program: Send + Sync + Sized + 'static {
    /// The arithmetic, which names the graph.
    type Kernel: Kernel<Graph: Graph<Tile: Wire + Display, Summary: Wire, Format: Wire> + Send + Sync>
        + 'static;
    /// What a run comes to.
    type Output: Send;

    /// Every node of the gang must have the same one.
    fn graph(&self) -> Arc<GraphOf<Self>>;

    /// What the workers call.
    fn kernel(&self) -> &Self::Kernel;

    /// The run's output, if this is the summary of its last tile. It may take its time: it is asked on a worker.
    fn output(&self, tile: Tile<Self>, summary: &Summary<Self>) -> Option<Self::Output>;

    /// The output of a run whose kernel has panicked. The node goes on with its other runs.
    fn panicked(message: String) -> Self::Output;

    /// Runs a `task` of this run on a worker's thread, for a program that watches over those.
    fn attend<T>(_run: u64, task: impl FnOnce() -> T) -> T {
        task()
    }

    /// The bytes of a tile in the form that a reader asked for. Nothing if `data` cannot give that form.
    fn encode(&self, tile: Tile<Self>, form: Form<Format<Self>>, data: &Data<Self>) -> Option<Bytes>;

    /// The inverse of [`encode`](Self::encode).
    fn decode(form: Form<Format<Self>>, bytes: &[u8]) -> Result<Data<Self>, Malformed>;

    /// How many tiles a node with this many workers should work on at once.
    fn open_tiles(&self, workers: usize) -> usize {
        4 * workers
    }

    /// See [`Limits::borrowing_reach`](ptg::Limits::borrowing_reach).
    fn borrowing_reach(&self) -> usize {
        0
    }

    /// Whether the run should [take in as little as it can](ptg::Engine::set_frugal). The node waits meanwhile.
    fn is_short_of_memory(&self) -> bool {
        false
    }

    /// How much memory the node has for [second copies](ptg::Engine::keeps_spares) of finished tiles.
    fn room_for_spares(&self) -> Room {
        Room::Ample
    }

    /// Is [`Cellar::put`](ptg::Cellar::put), for second copies that have no room in memory. The node waits meanwhile.
    fn stow(&self, _: Tile<Self>, _: &Data<Self>) -> bool {
        false
    }

    /// Is [`Cellar::get`](ptg::Cellar::get).
    fn stowed(&self, _: Tile<Self>) -> Option<Data<Self>> {
        None
    }

    /// Is told what the run costs, in case it keeps count.
    fn observe(&self, _: Observation<Tile<Self>>) {}
}

/// What a program is told when it is made.
pub struct Place {
    /// This node's number in the gang.
    pub me: usize,
    /// The most bytes of other nodes' tiles that the run could be given room for.
    pub receive_budget: u64,
    /// The time that the node's workers spend in tasks of any run.
    pub busy: Arc<BusyClock>,
}

/// The processor time that this thread has used. It stands still while the process is paused or kept from its cores.
pub fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Something that a run has done on this node.
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Observation<T> {
    /// A worker has run some tasks of one tile. They `took` so long by the clock, and `used` so much [`thread_time`].
    Ran { worker: usize, tile: T, tasks: usize, started: Instant, took: Duration, used: Duration },
    /// This many bytes were sent besides those of tiles.
    SentNotes(usize),
    /// The node holds, or has asked for, this many bytes of other nodes' tiles.
    Holds(u64),
    /// A quarter of a second has passed.
    Tick,
}
