//! What it takes to define a task class. As in DPLASMA's graphs, all of a class is in one place.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use arrayvec::ArrayVec;
use ptg::{Form, Home, MAX_INPUTS, MAX_READS, ROUTINE, Slice};
use tile::{Cast, Dense, Intact, Original, Precision};

use super::failure::Failure;
use super::held::Held;
use super::loads::Loads;
use super::memory::Allowance;
use super::order::Stage;
use super::seal::Seal;
use super::summary::Summary;
use super::tally::{Regressed, Tally};
use super::tile::{Class, Tile};
use super::uses::Uses;

/// The finished tiles that one step waits for.
pub type Inputs = ArrayVec<Tile, MAX_INPUTS>;
/// A tile in one form.
pub type Read = (Tile, Form<Precision>);
/// The copies that one step reads.
pub type Reads = ArrayVec<Read, MAX_READS>;

/// A family of tiles with `N` indices, and the chain of tasks that writes each.
///
/// Only [`run`](Self::run) may touch numbers. Everything else is a function of the indices, and must give the
/// same result on every node.
pub trait TaskClass<const N: usize>: Send + Sync + 'static {
    /// What one step does, as planned.
    type Task: Send + Sync + 'static;
    /// A tile between two batches of its steps.
    type State: Default + Send + 'static;

    /// Its name.
    const CLASS: Class;
    /// Whether a tile fails when an input has failed or the node is short of memory.
    const CAN_FAIL: bool = true;

    /// The tiles that live on `node`, in order of rank. It may list those of other nodes too.
    ///
    /// A class without indices has one tile.
    fn range(&self, _node: usize) -> impl Iterator<Item = [usize; N]> + Send + 'static {
        const { assert!(N == 0, "a class with indices lists its tiles") };
        std::iter::once([0; N])
    }

    /// Where a tile lives.
    fn home(&self, at: [usize; N]) -> Home;

    /// Its place in the order of all tiles. Its inputs must rank before it.
    fn rank(&self, at: [usize; N]) -> u64;

    /// The length of its chain.
    fn steps(&self, at: [usize; N]) -> usize;

    /// The tiles that must be finished before a step is planned.
    fn inputs(&self, at: [usize; N], step: usize) -> Inputs;

    /// Decides what a step does, from the summaries of its inputs.
    fn plan(&self, at: [usize; N], step: usize, inputs: &[&Summary]) -> Plan<Self::Task>;

    /// The most bytes that another node's copy of a finished tile can take.
    fn bytes(&self, at: [usize; N], form: Form<Precision>, summary: &Summary) -> u64;

    /// The kernel: applies consecutive steps. The last step of a chain must finish the tile.
    fn run(&self, node: &Node, at: [usize; N], state: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran;

    /// Copies that later steps [will read](ptg::Graph::standing_orders), as far as that is known once so many are `planned`.
    fn standing_orders(&self, _at: [usize; N], _planned: usize, _inputs: &[&Summary]) -> Vec<Read> {
        Vec::new()
    }

    /// What a standing order for a tile of this class [comes to](ptg::Graph::fill).
    fn fill(&self, _at: [usize; N], order: Form<Precision>, _: &Summary) -> Option<Form<Precision>> {
        Some(order)
    }

    /// Whether a step's first input is [pulled ahead](ptg::Graph::reads_ahead) of its second.
    fn reads_ahead(&self, _at: [usize; N], _step: usize, _first: &Summary) -> bool {
        false
    }

    /// Whether the first step [often ends the chain](ptg::Graph::often_ends_at_once).
    fn often_ends_at_once(&self) -> bool {
        true
    }

    /// The step that may [list the later ones](ptg::Graph::gate).
    fn gate(&self, _at: [usize; N]) -> usize {
        0
    }

    /// The only later steps that may run, if the summaries of that step's inputs [show that](ptg::Graph::listed).
    fn listed(&self, _at: [usize; N], _inputs: &[&Summary]) -> Option<Vec<u32>> {
        None
    }

    /// Whether a step is skipped as soon as either of its two inputs has come to [nothing](Summary::Nothing).
    fn needs_both(&self, _at: [usize; N], _step: usize) -> bool {
        false
    }

    /// The step at which a chain goes on, if a [branch](Plan::Branch) has just left it in this state.
    fn jump(&self, _at: [usize; N], _state: &Self::State) -> Option<usize> {
        None
    }

    /// Whether the summary of one of a step's two inputs [shows that it is skipped](ptg::Graph::cancels).
    fn cancels(&self, at: [usize; N], step: usize, input: &Summary) -> bool {
        matches!(input, Summary::Nothing) && self.needs_both(at, step)
    }

    /// Smaller goes first. Below [`ROUTINE`] a step is on the critical path, and is sent its inputs unasked.
    fn priority(&self, at: [usize; N], _step: usize) -> u64 {
        ROUTINE + self.rank(at)
    }

    /// A rank after which nodes may drop their copies of a tile.
    fn last_reader(&self, _at: [usize; N]) -> u64 {
        Stage::End.start()
    }

    /// Whether only tiles with the same home read a tile's numbers, none after its [last reader](Self::last_reader).
    /// The numbers are then freed.
    fn is_private(&self, _at: [usize; N]) -> bool {
        false
    }

    /// The same, if those tiles only have their homes on [the same node](ptg::Graph::is_local).
    fn is_local(&self, _at: [usize; N]) -> bool {
        false
    }

    /// The tile that is [made from what this one leaves](ptg::Graph::sequel) on its node.
    fn sequel(&self, _at: [usize; N]) -> Option<Tile> {
        None
    }

    /// Whether an idle node [may make the tile](ptg::Graph::may_lend) for its owner.
    fn may_lend(&self, _at: [usize; N]) -> bool {
        false
    }

    /// See [`ptg::Graph::backlog_to_lend`].
    fn backlog_to_lend(&self, _at: [usize; N]) -> usize {
        0
    }

    /// About what share of the tile's stage is done when a node has come to this tile.
    fn progress(&self, _at: [usize; N]) -> f64 {
        0.0
    }
}

/// What a step comes to, once its inputs are known.
pub enum Plan<T> {
    /// Nothing: no transfer and no kernel.
    Skip,
    /// Run a task on all of the step's inputs, whole.
    Run(T),
    /// Run a task on just these copies.
    RunOn(T, Reads),
    /// The same, but plan no further until it has run. It may finish the tile, or [jump](TaskClass::jump).
    Branch(T, Reads),
    /// Finish the tile with this summary and no data. The rest of the chain is dropped.
    Conclude(Summary),
}

impl<T> Plan<T> {
    /// The copies that it names.
    pub fn named_reads(self) -> Reads {
        if let Self::RunOn(_, reads) | Self::Branch(_, reads) = self { reads } else { Reads::new() }
    }
}

/// One task with its operands.
pub struct Step<'a, T> {
    /// Its number in the chain.
    pub index: usize,
    /// As it was planned.
    pub task: &'a T,
    /// One for each planned read.
    pub operands: &'a [Held],
}

impl<'a, T> Step<'a, T> {
    /// The numbers of one operand.
    pub fn operand(&self, nth: usize) -> &'a Cast {
        self.operands[nth].numbers()
    }
}

/// What a kernel returns: the finished tile, or nothing while more steps are to come.
pub type Ran = Result<Option<Finished>, Failure>;

/// A finished tile. It has no data if its summary says all.
pub struct Finished(pub Summary, pub Option<Held>);

/// Finishes a tile that is all summary.
#[inline]
pub fn announce(summary: Summary) -> Ran {
    Ok(Some(Finished(summary, None)))
}

/// Finishes a tile with these numbers.
pub fn finish(summary: Summary, numbers: Original) -> Ran {
    Ok(Some(Finished(summary, Some(Held::Whole(Arc::new(numbers))))))
}

impl Seal {
    /// Finishes a tile, and announces its seal.
    pub fn finish(numbers: Original) -> Ran {
        finish(Summary::Sealed(Self(Some(numbers.whole().seal()))), numbers)
    }

    /// That of the last of a step's inputs.
    pub fn of_last(inputs: &[&Summary]) -> Self {
        if let Some(&&Summary::Sealed(seal)) = inputs.last() { seal } else { Self(None) }
    }
}

/// Lists a step's inputs.
pub fn inputs(tiles: impl IntoIterator<Item = Tile>) -> Inputs {
    tiles.into_iter().collect()
}

/// Reads some tiles whole.
pub fn whole(tiles: impl IntoIterator<Item = Tile>) -> Reads {
    tiles.into_iter().map(|tile| (tile, Form::Whole)).collect()
}

/// Reads some columns of one tile in double, or nothing if the slice is empty.
pub fn sliced(tile: Tile, columns: &Slice) -> Reads {
    (!columns.is_empty()).then(|| (tile, Form::Sliced(columns.clone()))).into_iter().collect()
}

/// How many columns a copy in this form has, of a tile with `all`.
pub fn columns_in(form: &Form<Precision>, all: usize) -> usize {
    if let Form::Sliced(slice) = form { slice.len() } else { all }
}

/// The bytes of a tile in double.
#[inline]
pub fn doubles(rows: usize, cols: usize) -> u64 {
    Cast::size(rows, cols, Precision::F64) as u64
}

/// What one node gives the kernels of one attempt.
pub struct Node {
    /// The memory that this run may use on the node.
    pub memory: Arc<Allowance>,
    columns: [AtomicU64; 4],
    regressed: Mutex<Regressed>,
    pub(super) loads: Mutex<Loads>,
    pub(super) uses: Uses,
    /// Whether a tile that it has [inspected](Self::inspect) had changed.
    saw_damage: AtomicBool,
    /// See [`Self::inspect_at_the_end`].
    to_inspect: Mutex<Vec<Held>>,
    take_tally: Box<dyn Fn() -> Tally + Send + Sync>,
}

impl Node {
    pub(super) fn new(memory: Arc<Allowance>, take_tally: Box<dyn Fn() -> Tally + Send + Sync>) -> Self {
        let (columns, regressed, loads, uses, saw_damage, to_inspect) = Default::default();
        Self { memory, columns, regressed, loads, uses, saw_damage, to_inspect, take_tally }
    }

    /// Looks at the seal of a tile that has just been used.
    pub(super) fn inspect(&self, tile: &Held) {
        self.saw_damage.fetch_or(!tile.is_intact(), Relaxed);
    }

    /// The same but once, for a large tile that many tasks read, and that is kept until then anyway.
    pub(super) fn inspect_at_the_end(&self, tile: &Held) {
        let mut all = self.to_inspect.lock().unwrap_or_else(PoisonError::into_inner);
        if !all.iter().any(|other| other.numbers().is_same(tile.numbers())) {
            all.push(tile.clone());
        }
    }

    /// Looks at those now, and lets go of them.
    pub fn inspect_what_was_put_off(&self) {
        let last = std::mem::take(&mut *self.to_inspect.lock().unwrap_or_else(PoisonError::into_inner));
        last.iter().for_each(|tile| self.inspect(tile));
    }

    /// Whether all those tiles were intact.
    pub(super) fn passes_inspection(&self) -> bool {
        self.inspect_what_was_put_off();
        !self.saw_damage.load(Relaxed)
    }

    /// Takes the memory to keep a finished tile in double.
    pub fn keep(&self, tile: Dense) -> Result<Original, Failure> {
        let tile = Original::new(tile, Precision::F64);
        self.memory.take_for(&tile)?;
        Ok(tile)
    }

    /// The same for results in the data's own units, where no number is too small to matter.
    pub fn keep_verbatim(&self, tile: Dense) -> Result<Original, Failure> {
        let tile = Original::verbatim(tile);
        self.memory.take_for(&tile)?;
        Ok(tile)
    }

    /// Counts the columns, or the pairs, of tile updates, for the report.
    pub fn count_columns(&self, precision: Precision, columns: usize) {
        self.columns[precision as usize].fetch_add(columns as u64, Relaxed);
    }

    /// Likewise for a regression.
    pub fn count_regression(&self, cost: Regressed) {
        *self.regressed.lock().unwrap_or_else(PoisonError::into_inner) += cost;
    }

    /// What the tasks that have run here took, since this was last called.
    pub(super) fn take_loads(&self) -> Loads {
        std::mem::take(&mut *self.loads.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// All that the node has counted since this was last called.
    pub(super) fn take_tally(&self) -> Tally {
        let regressed = std::mem::take(&mut *self.regressed.lock().unwrap_or_else(PoisonError::into_inner));
        Tally {
            regressed,
            columns: self.columns.each_ref().map(|count| count.swap(0, Relaxed)),
            ..(self.take_tally)()
        }
    }
}
