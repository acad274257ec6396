//! What an application tells the runtime: the shape of its graph, and how to run a task.

use std::fmt::Debug;
use std::hash::Hash;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::{Home, Slice};

/// The finished tiles that one task depends on.
pub type Inputs<G> = ArrayVec<<G as Graph>::Tile, MAX_INPUTS>;

/// The copies that one task reads: each input, in as many forms as it needs.
pub type Reads<G> = ArrayVec<Read<G>, MAX_READS>;

/// A tile in one form.
pub type Read<G> = (<G as Graph>::Tile, Form<<G as Graph>::Format>);

/// Priorities from this one up are routine. Smaller ones are on the critical path: their inputs are sent
/// unasked as soon as they are finished, by the owner itself, and ahead of other transfers.
pub const ROUTINE: u64 = 1 << 63;

/// The most tiles that one task can depend on.
pub const MAX_INPUTS: usize = 4;

/// The most copies that one task can read.
pub const MAX_READS: usize = 6;

/// A task graph, described from indices and never unrolled.
///
/// Each tile is written by a chain of tasks, numbered from zero, that run in order where the tile lives.
/// Tasks read only finished tiles, and a finished tile never changes. An edge is stated once, at its reader.
pub trait Graph: Sized + 'static {
    /// A task class with its indices: the name of the tile that it writes.
    type Tile: Copy + Ord + Hash + Debug + Send;
    /// What is announced about a finished tile: enough to decide whether and how to read it.
    type Summary: Clone + Send;
    /// A format that a tile can be narrowed to.
    type Format: Copy + Ord + Hash + Debug + Send;
    /// What the kernel is to do in one step.
    type Task: Send;

    /// How many nodes the graph is laid out for.
    fn nodes(&self) -> usize;

    /// Where a tile lives.
    fn home(&self, tile: Self::Tile) -> Home;

    /// The tiles whose home is `node`, in order of [`rank`](Self::rank).
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = Self::Tile> + Send>;

    /// A tile's place in one order of all tiles, in which inputs come before their readers.
    fn rank(&self, tile: Self::Tile) -> u64;

    /// A rank after which no tile is expected to read this one. For a copy it is only a hint.
    fn last_reader(&self, tile: Self::Tile) -> u64;

    /// Whether every tile that reads this one's data has the same [`Home`], and ranks no later than its
    /// [last reader](Self::last_reader). The owner then frees the data once they are finished. Recovery never needs
    /// it: if the owner is lost, the readers are lost with it, and all are made again by one heir.
    fn is_private(&self, _tile: Self::Tile) -> bool {
        false
    }

    /// The same, if the readers only have their homes on the same node. That node frees the data, and so does a sole heir.
    /// Several keep it, as they may read each other's.
    fn is_local(&self, _tile: Self::Tile) -> bool {
        false
    }

    /// Tiles that read only their inputs' summaries. A node that is alone opens them at the start, so that each runs as soon
    /// as it can, and then keeps only a [remnant](Self::remnant) of those summaries. In a gang, an heir may need them again.
    fn accumulators(&self) -> Vec<Self::Tile> {
        Vec::new()
    }

    /// What any other readers need of a summary that an [accumulator](Self::accumulators) has read, if that is less than all.
    fn remnant(&self, _summary: &Self::Summary) -> Option<Self::Summary> {
        None
    }

    /// Whether an idle node may make this tile for its owner. It must have one step, read no private or local tile, and have the
    /// same bits wherever it is made. That pays if the tile takes far longer to make than to send.
    fn may_lend(&self, _tile: Self::Tile) -> bool {
        false
    }

    /// For such a tile that takes a borrower much longer than its owner: how many of the owner's stints must come before it. It is
    /// then lent only when no other can be.
    fn backlog_to_lend(&self, _tile: Self::Tile) -> usize {
        0
    }

    /// Whether an heir may take a copy of this tile in place of making it again. Its tasks must leave nothing on their
    /// node that later tasks cannot do without, except those of its [sequel](Self::sequel).
    fn is_portable(&self, _tile: Self::Tile) -> bool {
        false
    }

    /// The one portable tile that is made from what this one leaves on its node. It must have the same home and the next
    /// rank. An heir takes copies of both, or makes the first again.
    fn sequel(&self, _tile: Self::Tile) -> Option<Self::Tile> {
        None
    }

    /// Whether this summary says that its tile could not be made. An heir then tries for itself.
    fn has_failed(&self, _summary: &Self::Summary) -> bool {
        false
    }

    /// Orders a task, its claim to room and its transfers among others that are ready. Smaller goes first.
    fn priority(&self, tile: Self::Tile, step: u32) -> u64;

    /// The news that a tile is finished waits while its owner has tasks whose priority is below this, ready or running. The
    /// news of many tiles then goes in one message, and so do their copies. That pays if its readers need them all anyway.
    fn news_waits_until(&self, _tile: Self::Tile) -> u64 {
        0
    }

    /// The length of a tile's chain. Its last task must finish the tile.
    fn steps(&self, tile: Self::Tile) -> u32;

    /// The tiles that must be finished before this step is planned.
    fn inputs(&self, tile: Self::Tile, step: u32) -> Inputs<Self>;

    /// Whether this summary of one input shows that a step is skipped, whatever its other input comes to. The engine then
    /// neither waits for the other nor asks about it, so the two need not be on one critical path. Step 0 is never cancelled.
    fn cancels(&self, _tile: Self::Tile, _step: u32, _input: &Self::Summary) -> bool {
        false
    }

    /// Whether a step's first input, which has this summary, is worth pulling whole while the step waits for its second.
    /// It must have data.
    fn reads_ahead(&self, _tile: Self::Tile, _step: u32, _first: &Self::Summary) -> bool {
        false
    }

    /// Whether a chain's first step often concludes it. If so, and it has inputs, the engine asks about no others until
    /// that step is planned. That saves notes, and costs a round trip.
    fn often_ends_at_once(&self, _tile: Self::Tile) -> bool {
        true
    }

    /// The step that may [list](Self::listed) the later ones. Until it is planned, the engine asks nothing about their inputs.
    /// It must not be one that is [cancelled](Self::cancels) or jumped over.
    fn gate(&self, _tile: Self::Tile) -> u32 {
        0
    }

    /// The only later steps that may run, in order, given the summaries of that step's inputs. `None` stands for all.
    /// The engine skips the others without a look at their inputs. The list must have every step that finishes the tile or
    /// is jumped to.
    fn listed(&self, _tile: Self::Tile, _inputs: &[&Self::Summary]) -> Option<Vec<u32>> {
        None
    }

    /// Copies that later steps will read, whatever the summaries of those tiles come to. Their owners then ship them with
    /// the news, which saves a round trip. A wrong guess wastes its bytes.
    ///
    /// The engine asks when it opens the tile, and when it has planned a first step with inputs or the [gate](Self::gate).
    /// It gives the number of steps that are `planned`, and the summaries of the last one's inputs.
    fn standing_orders(
        &self,
        _tile: Self::Tile,
        _planned: u32,
        _inputs: &[&Self::Summary],
    ) -> Vec<Read<Self>> {
        Vec::new()
    }

    /// What a [standing order](Self::standing_orders) comes to, now that its tile has data and this summary. So an order can
    /// name parts whose places in the tile are not known yet. The tile's owner is asked, and must be able to send the result.
    fn fill(
        &self,
        _tile: Self::Tile,
        order: Form<Self::Format>,
        _: &Self::Summary,
    ) -> Option<Form<Self::Format>> {
        Some(order)
    }

    /// Decides what a step does, from the summaries of its inputs. Must depend on nothing else.
    fn plan(&self, tile: Self::Tile, step: u32, inputs: &[&Self::Summary]) -> Plan<Self>;

    /// The most bytes that a received copy can occupy.
    fn room(&self, read: &Read<Self>, summary: &Self::Summary) -> u64;
}

/// The form in which a task wants a tile.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Form<F> {
    /// Bit for bit what the owner keeps. This serves for any other form too.
    Whole,
    /// Narrowed by the owner before it is sent.
    Narrowed(F),
    /// Only these parts, bit for bit. The owner cuts them out as it sends them.
    Sliced(Slice),
}

impl<F> Form<F> {
    /// Whether it is cut for one reader, and so is dropped with that.
    pub(crate) fn is_slice(&self) -> bool {
        matches!(self, Self::Sliced(_))
    }
}

/// What a step comes to, once its inputs are known.
pub enum Plan<G: Graph> {
    /// Nothing: no transfer and no kernel.
    Skip,
    /// Fetch these copies and run the task.
    Run(G::Task, Reads<G>),
    /// The same, but plan no further until it has run: its kernel may finish the tile, or [jump](Outcome::Jump).
    Branch(G::Task, Reads<G>),
    /// Run a task that finishes the tile early, from no copies. The rest of the chain is dropped.
    Conclude(G::Task),
}

/// The arithmetic behind a graph.
pub trait Kernel {
    /// The graph whose tasks this runs.
    type Graph: Graph;
    /// A tile that is being worked on.
    type State: Send;
    /// A finished tile, or a copy of one. Cloning must be cheap.
    type Data: Clone + Send;

    /// Applies consecutive steps of one chain. The bits of the result must not depend on how a chain is cut
    /// into stints, or a tile rebuilt after a loss would differ from the one that others have already read.
    fn run(&self, stint: Stint<Self>) -> Outcome<Self>;
}

/// Consecutive steps of one chain, with all that they read: what a worker does at a time.
pub struct Stint<K: Kernel + ?Sized> {
    /// The tile being written.
    pub tile: <K::Graph as Graph>::Tile,
    /// What the previous stint left; nothing before the first.
    pub state: Option<K::State>,
    /// The steps that were not skipped, in order.
    pub steps: Vec<Step<K>>,
}

/// One task, ready to run.
pub struct Step<K: Kernel + ?Sized> {
    /// Its number in the chain.
    pub index: u32,
    /// What to do.
    pub task: <K::Graph as Graph>::Task,
    /// One for each planned read: the form asked for, or else the whole tile.
    pub operands: ArrayVec<K::Data, MAX_READS>,
}

/// What a stint leaves.
pub enum Outcome<K: Kernel + ?Sized> {
    /// More steps are to come.
    Open(K::State),
    /// The last step was a [branch](Plan::Branch), and the chain goes on at this later step.
    Jump(K::State, u32),
    /// The tile is finished. It has no data if its summary says all.
    Finished(<K::Graph as Graph>::Summary, Option<K::Data>),
}
