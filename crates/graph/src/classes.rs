//! A set of task classes as one graph for the engine, and as one kernel for its workers.

use std::any::Any;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, PoisonError};

use geometry::stored::Unreadable;
use itertools::Itertools;
use ptg::{Form, Graph, Home, Kernel, Outcome, ROUTINE, Stint};
use tile::Precision;

use super::class::{Finished, Inputs, Node, Plan, Read, Reads, Step, TaskClass, whole};
use super::held::Held;
use super::memory::Allowance;
use super::order::Stage;
use super::schedule::Schedule;
use super::summary::Summary;
use super::tally::Tally;
use super::tile::{Class, Tile};

/// What a kernel is asked to do.
#[derive(Clone)]
pub enum Task {
    /// A task of the tile's own class.
    Run(Arc<dyn Any + Send + Sync>),
    /// Finish the tile with this summary and no data.
    Announce(Summary),
}

/// A tile that is being worked on, in the state that its class defines.
pub type Work = Box<dyn Any + Send>;

/// The graph of one attempt.
pub struct LikelihoodGraph {
    nodes: usize,
    /// The node that stands for each one that the classes name. Empty if each stands for itself.
    seats: Vec<usize>,
    pub(super) classes: [Option<Arc<dyn AnyClass>>; Class::COUNT],
    /// Those of the second pass.
    pub(super) second_classes: [Option<Arc<dyn AnyClass>>; Class::COUNT],
    /// The second pass as a graph of its own, with its measured tiles, until the totals are added.
    pub(super) second_pass: Option<(Box<Self>, Vec<Tile>)>,
    /// What its stages are expected to take, for reports of progress.
    pub schedule: Schedule,
    /// The tiles that may add to the check's sums after their total.
    pub(super) after_total: Vec<Tile>,
    /// By class, whether it is one of theirs.
    reads_total: [bool; Class::COUNT],
    /// The tiles whose sums only the gradient needs.
    pub(super) for_gradient: Vec<Tile>,
    /// How many subtotals the first pass has.
    pub(super) subtotals: usize,
    /// The tiles whose predictors go into the answer.
    pub choices: Vec<Tile>,
    /// Whether it has a gradient or predictions.
    pub has_queries: bool,
    /// What a method keeps that can be evicted when memory is short.
    pub cache: Option<Arc<dyn super::Cache>>,
}

impl LikelihoodGraph {
    /// With no classes yet, for a gang of `nodes`.
    pub fn new(nodes: usize) -> Self {
        let (after_total, for_gradient) = Default::default();
        Self {
            nodes,
            seats: Vec::new(),
            classes: std::array::from_fn(|_| None),
            second_classes: std::array::from_fn(|_| None),
            second_pass: None,
            schedule: Schedule::new(),
            after_total,
            reads_total: [false; _],
            for_gradient,
            subtotals: 0,
            choices: Vec::new(),
            has_queries: false,
            cache: None,
        }
    }

    /// Gives node `seats[k]` the tiles that the classes place on node `k`.
    pub fn seat(&mut self, seats: Vec<usize>) {
        self.seats = seats;
    }

    /// Where a tile's class places it.
    pub(super) fn place(&self, tile: Tile) -> Home {
        self.class(tile).home(tile)
    }

    pub(super) fn has(&self, class: Class) -> bool {
        self.classes[class as usize].is_some()
    }

    /// Adds a task class, which it must not have yet.
    pub fn add<const N: usize, C: TaskClass<N>>(&mut self, class: C) {
        let earlier = self.classes[C::CLASS as usize].replace(Arc::new(Erased(class)));
        assert!(earlier.is_none(), "{:?} is defined twice", C::CLASS);
    }

    /// Adds a class whose tiles read the check's total, and may add to it. Its range must list all of them.
    pub fn add_after_total<const N: usize, C: TaskClass<N>>(&mut self, class: C) {
        self.reads_total[C::CLASS as usize] = true;
        self.after_total.extend(class.range(0).map(|at| C::CLASS.at(at)));
        self.add(class);
    }

    /// Adds a second pass. `add_classes` returns its tiles that have a part of its sums.
    pub fn add_second_pass(&mut self, add_classes: impl FnOnce(&mut Self) -> Vec<Tile>) {
        let mut pass = Self::new(self.nodes);
        let measured = add_classes(&mut pass);
        self.second_pass = Some((Box::new(pass), measured));
    }

    /// Lists tiles whose sums only the gradient needs. An attempt that fails its check does not wait for them.
    pub fn measure_for_gradient(&mut self, tiles: impl IntoIterator<Item = Tile>) {
        self.for_gradient.extend(tiles);
    }

    /// Says about how long some stages take beside the others, for [`Self::progress`].
    pub fn expect(&mut self, durations: impl IntoIterator<Item = (Stage, f64)>) {
        self.schedule.durations.extend(durations);
    }

    pub(super) fn class(&self, tile: Tile) -> &dyn AnyClass {
        let classes = if tile.is_second() { &self.second_classes } else { &self.classes };
        classes[tile.class as usize].as_deref().unwrap_or_else(|| panic!("this graph has no {tile}"))
    }
}

impl Graph for LikelihoodGraph {
    type Tile = Tile;
    type Summary = Summary;
    type Format = Precision;
    type Task = Task;

    fn nodes(&self) -> usize {
        self.nodes
    }

    fn home(&self, tile: Tile) -> Home {
        let place = self.place(tile);
        Home { node: self.seats.get(place.node).copied().unwrap_or(place.node), ..place }
    }

    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = Tile> + Send> {
        let node = self.seats.iter().position(|&seated| seated == node).unwrap_or(node);
        let ranges =
            self.classes.iter().chain(&self.second_classes).flatten().map(|class| class.clone().ranked(node));
        Box::new(ranges.kmerge().map(|(_, tile)| tile))
    }

    fn rank(&self, tile: Tile) -> u64 {
        self.class(tile).rank(tile)
    }

    fn last_reader(&self, tile: Tile) -> u64 {
        self.class(tile).last_reader(tile)
    }

    fn is_private(&self, tile: Tile) -> bool {
        self.class(tile).is_private(tile)
    }

    fn is_local(&self, tile: Tile) -> bool {
        self.class(tile).is_local(tile)
    }

    fn accumulators(&self) -> Vec<Tile> {
        (0..self.subtotals).map(|nth| Class::Subtotal.at([nth])).collect()
    }

    /// Beside the subtotals, only `CoarseErrors` reads any of their terms' sums, and only those that come with a checksum.
    fn remnant(&self, summary: &Summary) -> Option<Summary> {
        match *summary {
            Summary::Sums(_) => Some(Summary::Added),
            Summary::Checksummed { checksum, .. } if !self.has(Class::CoarseErrors) => {
                Some(Summary::Checksummed { checksum, sums: Arc::default() })
            }
            _ => None,
        }
    }

    fn may_lend(&self, tile: Tile) -> bool {
        self.class(tile).may_lend(tile)
    }

    fn is_portable(&self, tile: Tile) -> bool {
        tile.class.is_self_contained()
    }

    fn sequel(&self, tile: Tile) -> Option<Tile> {
        self.class(tile).sequel(tile)
    }

    fn has_failed(&self, summary: &Summary) -> bool {
        matches!(summary, Summary::Failed(_))
    }

    fn priority(&self, tile: Tile, step: u32) -> u64 {
        match step == 0 && self.reads_total[tile.class as usize] {
            // That step only looks at the total, and most such tiles end with it, before the node's counters are read.
            true => Stage::Remeasure.start(),
            false => self.class(tile).priority(tile, step as usize),
        }
    }

    /// The end of the tile's stage, if that is announced together. A derivative's bands go a level at a time.
    fn news_waits_until(&self, tile: Tile) -> u64 {
        let pass = if tile.is_second() { Stage::SecondPass.start() } else { 0 };
        let rank = self.rank(tile) - pass;
        let stage = Stage::ANNOUNCED_TOGETHER.into_iter().find(|it| (it.start()..it.end()).contains(&rank));
        let stage = match (tile.class, stage) {
            // The spans add up the two finest levels together.
            (Class::Patch | Class::SentProbes, Some(Stage::EarlyPatches | Stage::Regress)) => {
                Some(Stage::FinestPatches)
            }
            (Class::Band, None) => return ROUTINE + Stage::end_of_first_key(rank),
            _ => stage,
        };
        stage.map_or(0, |stage| ROUTINE + pass + stage.end())
    }

    fn steps(&self, tile: Tile) -> u32 {
        self.class(tile).steps(tile) as u32
    }

    fn inputs(&self, tile: Tile, step: u32) -> Inputs {
        self.class(tile).inputs(tile, step as usize)
    }

    fn cancels(&self, tile: Tile, step: u32, input: &Summary) -> bool {
        self.class(tile).cancels(tile, step as usize, input)
    }

    fn reads_ahead(&self, tile: Tile, step: u32, first: &Summary) -> bool {
        self.class(tile).reads_ahead(tile, step as usize, first)
    }

    fn often_ends_at_once(&self, tile: Tile) -> bool {
        self.class(tile).often_ends_at_once()
    }

    fn gate(&self, tile: Tile) -> u32 {
        self.class(tile).gate(tile) as u32
    }

    fn listed(&self, tile: Tile, inputs: &[&Summary]) -> Option<Vec<u32>> {
        self.class(tile).listed(tile, inputs)
    }

    fn standing_orders(&self, tile: Tile, planned: u32, inputs: &[&Summary]) -> Vec<Read> {
        self.class(tile).standing_orders(tile, planned as usize, inputs)
    }

    fn fill(&self, tile: Tile, order: Form<Precision>, summary: &Summary) -> Option<Form<Precision>> {
        self.class(tile).fill(tile, order, summary)
    }

    fn plan(&self, tile: Tile, step: u32, inputs: &[&Summary]) -> ptg::Plan<Self> {
        if let (0, [Summary::Sums(total)]) = (step, inputs)
            && (tile.is_second() || self.reads_total[tile.class as usize] || tile.class == Class::Remeasured)
        {
            self.schedule.hear(total.remeasured.parts);
        }
        self.class(tile).plan(tile, step as usize, inputs)
    }

    fn room(&self, (tile, form): &Read, summary: &Summary) -> u64 {
        self.class(*tile).bytes(*tile, form.clone(), summary)
    }
}

/// One node's kernels for one attempt.
pub struct Kernels {
    graph: Arc<LikelihoodGraph>,
    node: Node,
    stop: Arc<AtomicBool>,
    bill: Option<geometry::Bill>,
}

impl Kernels {
    /// The graph must be this node's own, as its classes keep the node's caches. `take_tally` gives what the node
    /// has counted since it was last called.
    pub fn new(
        graph: Arc<LikelihoodGraph>,
        memory: Arc<Allowance>,
        take_tally: impl Fn() -> Tally + Send + Sync + 'static,
    ) -> Self {
        graph.cache.iter().for_each(|cache| memory.set_cache(Arc::downgrade(cache)));
        Self { graph, node: Node::new(memory, Box::new(take_tally)), stop: Arc::default(), bill: None }
    }

    /// Once `stop` is set, a long task unwinds at its next [checkpoint](geometry::checkpoint), as a panic would.
    /// Set it only for an attempt that has been withdrawn.
    pub fn stopped_by(self, stop: Arc<AtomicBool>) -> Self {
        Self { stop, ..self }
    }

    /// Tells the `bill` what its tasks spend on [other threads](geometry::on_idle_cores).
    pub fn billed_to(self, bill: geometry::Bill) -> Self {
        Self { bill: Some(bill), ..self }
    }

    /// Does `work` for this attempt on one of the node's workers. It unwinds once the attempt is [stopped](Self::stopped_by).
    pub fn as_a_task<T>(&self, work: impl FnOnce() -> T) -> T {
        geometry::as_a_task(self.bill.clone(), || geometry::interruptible(self.stop.clone(), work))
            .unwrap_or_else(|| withdrawn())
    }

    /// To be told of each tile from which a copy has been made for another node. The copy gets a new seal there.
    pub fn note_copied(&self, tile: &Held) {
        if self.graph.has_queries {
            self.node.inspect(tile);
        }
    }

    /// To be told how long each stint has taken.
    pub fn note_time(&self, tile: Tile, seconds: f64) {
        let (node, rank) = (self.graph.place(tile).node, self.graph.rank(tile));
        self.node.loads.lock().unwrap_or_else(PoisonError::into_inner).note(node, rank, seconds);
    }

    /// Whether the node is above its ceiling, or the attempt has been stopped for want of memory. It is quick.
    pub fn is_short_of_memory(&self) -> bool {
        self.node.memory.is_short()
    }

    /// How much memory the node has for second copies of finished tiles.
    pub fn room_for_spares(&self) -> ptg::Room {
        self.node.memory.room_for_spares()
    }
}

impl Kernel for Kernels {
    type Graph = LikelihoodGraph;
    type State = Work;
    type Data = Held;

    fn run(&self, stint: Stint<Self>) -> Outcome<Self> {
        match stint.steps.last().map(|step| &step.task) {
            Some(Task::Announce(summary)) => Outcome::Finished(summary.clone(), None),
            _ => self.as_a_task(|| {
                let tile = stint.tile;
                let run = || geometry::stored::reading(|| self.graph.class(tile).run(&self.node, stint));
                let outcome = if tile.only_collects() { run() } else { self.node.uses.count(run) };
                self.graph.schedule.note_task(self.graph.rank(tile));
                let failed = |failure| Outcome::Finished(Summary::Failed(failure), None);
                match outcome {
                    Ok(outcome) => outcome,
                    Err(Unreadable::Damaged) => failed(super::Failure::Damaged),
                    Err(Unreadable::Unavailable(_)) => failed(super::Failure::Unavailable),
                    // The rest of the gang goes on, and must not hear that this tile has failed.
                    Err(Unreadable::Withdrawn) => withdrawn(),
                }
            }),
        }
    }
}

fn withdrawn() -> ! {
    std::panic::resume_unwind(Box::new("the attempt was withdrawn"))
}

/// A [`TaskClass`] with its types erased.
pub(super) trait AnyClass: Send + Sync {
    fn ranked(self: Arc<Self>, node: usize) -> Box<dyn Iterator<Item = (u64, Tile)> + Send>;
    fn home(&self, tile: Tile) -> Home;
    fn rank(&self, tile: Tile) -> u64;
    fn last_reader(&self, tile: Tile) -> u64;
    fn is_private(&self, tile: Tile) -> bool;
    fn is_local(&self, tile: Tile) -> bool;
    fn sequel(&self, tile: Tile) -> Option<Tile>;
    fn may_lend(&self, tile: Tile) -> bool;
    fn priority(&self, tile: Tile, step: usize) -> u64;
    fn progress(&self, tile: Tile) -> f64;
    fn steps(&self, tile: Tile) -> usize;
    fn inputs(&self, tile: Tile, step: usize) -> Inputs;
    fn cancels(&self, tile: Tile, step: usize, input: &Summary) -> bool;
    fn reads_ahead(&self, tile: Tile, step: usize, first: &Summary) -> bool;
    fn often_ends_at_once(&self) -> bool;
    fn gate(&self, tile: Tile) -> usize;
    fn listed(&self, tile: Tile, inputs: &[&Summary]) -> Option<Vec<u32>>;
    fn standing_orders(&self, tile: Tile, planned: usize, inputs: &[&Summary]) -> Vec<Read>;
    fn fill(&self, tile: Tile, order: Form<Precision>, summary: &Summary) -> Option<Form<Precision>>;
    fn plan(&self, tile: Tile, step: usize, inputs: &[&Summary]) -> ptg::Plan<LikelihoodGraph>;
    fn bytes(&self, tile: Tile, form: Form<Precision>, summary: &Summary) -> u64;
    fn run(&self, node: &Node, stint: Stint<Kernels>) -> Outcome<Kernels>;
}

struct Erased<const N: usize, C>(C);

impl<const N: usize, C: TaskClass<N>> AnyClass for Erased<N, C> {
    fn ranked(self: Arc<Self>, node: usize) -> Box<dyn Iterator<Item = (u64, Tile)> + Send> {
        let class = self.clone();
        let own = self.0.range(node).filter(move |&at| class.0.home(at).node == node);
        Box::new(own.map(move |at| (self.0.rank(at), C::CLASS.at(at))))
    }

    fn home(&self, tile: Tile) -> Home {
        self.0.home(tile.indices())
    }

    fn rank(&self, tile: Tile) -> u64 {
        self.0.rank(tile.indices())
    }

    fn last_reader(&self, tile: Tile) -> u64 {
        self.0.last_reader(tile.indices())
    }

    fn is_private(&self, tile: Tile) -> bool {
        self.0.is_private(tile.indices())
    }

    fn is_local(&self, tile: Tile) -> bool {
        self.0.is_local(tile.indices())
    }

    fn sequel(&self, tile: Tile) -> Option<Tile> {
        self.0.sequel(tile.indices())
    }

    fn may_lend(&self, tile: Tile) -> bool {
        self.0.may_lend(tile.indices())
    }

    fn priority(&self, tile: Tile, step: usize) -> u64 {
        self.0.priority(tile.indices(), step)
    }

    fn progress(&self, tile: Tile) -> f64 {
        self.0.progress(tile.indices())
    }

    fn steps(&self, tile: Tile) -> usize {
        self.0.steps(tile.indices())
    }

    fn inputs(&self, tile: Tile, step: usize) -> Inputs {
        self.0.inputs(tile.indices(), step)
    }

    fn cancels(&self, tile: Tile, step: usize, input: &Summary) -> bool {
        self.0.cancels(tile.indices(), step, input)
    }

    fn reads_ahead(&self, tile: Tile, step: usize, first: &Summary) -> bool {
        self.0.reads_ahead(tile.indices(), step, first)
    }

    fn often_ends_at_once(&self) -> bool {
        self.0.often_ends_at_once()
    }

    fn gate(&self, tile: Tile) -> usize {
        self.0.gate(tile.indices())
    }

    fn listed(&self, tile: Tile, inputs: &[&Summary]) -> Option<Vec<u32>> {
        self.0.listed(tile.indices(), inputs)
    }

    fn standing_orders(&self, tile: Tile, planned: usize, inputs: &[&Summary]) -> Vec<Read> {
        self.0.standing_orders(tile.indices(), planned, inputs)
    }

    fn fill(&self, tile: Tile, order: Form<Precision>, summary: &Summary) -> Option<Form<Precision>> {
        self.0.fill(tile.indices(), order, summary)
    }

    fn plan(&self, tile: Tile, step: usize, inputs: &[&Summary]) -> ptg::Plan<LikelihoodGraph> {
        let run = |task: C::Task, reads: Reads| ptg::Plan::Run(Task::Run(Arc::new(task)), reads);
        let plan = match inputs.iter().find(|input| C::CAN_FAIL && matches!(input, Summary::Failed(_))) {
            Some(&failed) => Plan::Conclude(failed.clone()),
            None => self.0.plan(tile.indices(), step, inputs),
        };
        match plan {
            Plan::Skip => ptg::Plan::Skip,
            Plan::Run(task) => run(task, whole(AnyClass::inputs(self, tile, step))),
            Plan::RunOn(task, reads) => run(task, reads),
            Plan::Branch(task, reads) => ptg::Plan::Branch(Task::Run(Arc::new(task)), reads),
            Plan::Conclude(summary) => ptg::Plan::Conclude(Task::Announce(summary)),
        }
    }

    fn bytes(&self, tile: Tile, form: Form<Precision>, summary: &Summary) -> u64 {
        self.0.bytes(tile.indices(), form, summary)
    }

    fn run(&self, node: &Node, stint: Stint<Kernels>) -> Outcome<Kernels> {
        const OWN: &str = "a chain keeps to one class";
        let mut state: Box<C::State> = stint.state.map(|it| it.downcast().expect(OWN)).unwrap_or_default();
        let steps = stint.steps.iter().map(|step| {
            let Task::Run(task) = &step.task else { unreachable!("an announcement ends its chain") };
            Step {
                index: step.index as usize,
                task: task.downcast_ref().expect(OWN),
                operands: &step.operands,
            }
        });
        let run = || self.0.run(node, stint.tile.indices(), &mut state, &steps.collect_vec());
        let ran = if C::CAN_FAIL { node.memory.watching(run) } else { run() };
        if stint.tile.lacks_witness() {
            let inspect = if C::CLASS == Class::MapBatch { Node::inspect_at_the_end } else { Node::inspect };
            stint.steps.iter().flat_map(|step| &step.operands).for_each(|tile| inspect(node, tile));
        }
        match ran {
            Ok(None) => match self.0.jump(stint.tile.indices(), &state) {
                Some(step) => Outcome::Jump(state as Work, step as u32),
                None => Outcome::Open(state as Work),
            },
            Ok(Some(Finished(summary, data))) => Outcome::Finished(summary, data),
            Err(failure) => Outcome::Finished(Summary::Failed(failure), None),
        }
    }
}
