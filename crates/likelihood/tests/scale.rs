//! The first user's graph on the first user's cluster, with real engines and stand-in kernels.
//!
//! The full size takes minutes: `cargo test --release --test scale -- --ignored --nocapture`.

mod common;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use covariance::simulate::Case;
use likelihood::Mode;
use likelihood::graph::{Class, LikelihoodGraph, Norms, Summary, Task, Tile};
use ptg::sim::{Cluster, Costs, Faults, Measures, Simulation, Time};
use ptg::{Graph, Home, Inputs, Kernel, Limits, Outcome, Plan, Read, Stint};
use tile::Precision;

const TILE: usize = 1_250;
const FLOPS_PER_NANOSECOND: f64 = 100.0;

/// The all-double graph, with the option of serving tasks in the order that they become ready.
struct Scheduled {
    graph: Arc<LikelihoodGraph>,
    arrivals: Option<AtomicU64>,
}

impl Graph for Scheduled {
    type Tile = Tile;
    type Summary = Summary;
    type Format = Precision;
    type Task = Task;

    fn nodes(&self) -> usize {
        self.graph.nodes()
    }
    fn home(&self, tile: Tile) -> Home {
        self.graph.home(tile)
    }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = Tile> + Send> {
        self.graph.tiles(node)
    }
    fn rank(&self, tile: Tile) -> u64 {
        self.graph.rank(tile)
    }
    fn last_reader(&self, tile: Tile) -> u64 {
        self.graph.last_reader(tile)
    }
    fn priority(&self, tile: Tile, step: u32) -> u64 {
        self.arrivals.as_ref().map_or_else(
            || self.graph.priority(tile, step),
            |count| ptg::ROUTINE + count.fetch_add(1, Relaxed),
        )
    }
    fn steps(&self, tile: Tile) -> u32 {
        self.graph.steps(tile)
    }
    fn inputs(&self, tile: Tile, step: u32) -> Inputs<Self> {
        self.graph.inputs(tile, step)
    }
    fn plan(&self, tile: Tile, step: u32, inputs: &[&Summary]) -> Plan<Self> {
        match self.graph.plan(tile, step, inputs) {
            Plan::Skip => Plan::Skip,
            Plan::Run(task, reads) => Plan::Run(task, reads),
            Plan::Branch(task, reads) => Plan::Branch(task, reads),
            Plan::Conclude(task) => Plan::Conclude(task),
        }
    }
    fn room(&self, read: &Read<Self>, summary: &Summary) -> u64 {
        self.graph.room(read, summary)
    }
}

/// Computes nothing. A tile's state is the step that it expects next.
struct StandIn {
    graph: Arc<Scheduled>,
    tasks: Rc<Cell<u64>>,
    /// When the last stint ended, of each tile on or next to the diagonal.
    ended: Rc<RefCell<HashMap<(usize, usize), Time>>>,
}

impl StandIn {
    fn summary(tile: Tile) -> Summary {
        match tile.class {
            Class::Factor => {
                Summary::Factor(Norms { bands: [1.0; 16], kept: Precision::F64, low_rank: None })
            }
            _ => Summary::Vectors { checksum: 0 },
        }
    }
}

impl Kernel for StandIn {
    type Graph = Scheduled;
    type State = u32;
    type Data = ();

    fn run(&self, stint: Stint<Self>) -> Outcome<Self> {
        let first = stint.state.unwrap_or(0);
        let next = first + stint.steps.len() as u32;
        assert!(
            stint.steps.iter().map(|step| step.index).eq(first..next),
            "{} lost or repeated a task",
            stint.tile
        );
        if stint.tile.class == Class::Factor {
            self.tasks.set(self.tasks.get() + stint.steps.len() as u64);
        }
        let is_concluded = stint.steps.last().is_some_and(|step| matches!(step.task, Task::Announce(_)));
        if is_concluded || next == self.graph.steps(stint.tile) {
            Outcome::Finished(Self::summary(stint.tile), Some(()))
        } else {
            Outcome::Open(next)
        }
    }
}

impl Costs for StandIn {
    fn duration(&self, stint: &Stint<Self>, now: Time) -> Time {
        let side = TILE as f64;
        let (is_factor, [i, j]) = (stint.tile.class == Class::Factor, stint.tile.indices());
        let flops_per_entry = |step: usize| match step {
            _ if !is_factor || step == 0 => 128.0,
            _ if step <= j && i != j => 2.0 * side,
            _ if step <= j || i != j => side,
            _ => side / 3.0,
        };
        let flops: f64 =
            stint.steps.iter().map(|step| flops_per_entry(step.index as usize) * side * side).sum();
        let duration = (flops / FLOPS_PER_NANOSECOND) as Time;
        if is_factor && i - j <= 1 {
            self.ended.borrow_mut().insert((i, j), now + duration);
        }
        duration
    }

    fn transfer(&self, read: Read<Scheduled>, (): &()) -> ((), u64) {
        ((), self.graph.room(&read, &Self::summary(read.0)))
    }
}

#[derive(Clone, Copy, Debug)]
enum Design {
    AsBuilt,
    /// As built for all double: right-looking.
    AsBuiltForDouble,
    /// Every tile is open, and every copy is pulled as soon as it is announced.
    NoFlowControl,
    /// The same, and tasks run one by one in the order that they became ready.
    FirstInFirstOut,
}

/// Also returns the mean seconds from the last input of a diagonal tile to its factor.
fn simulate(tiles: usize, nodes: usize, budget: u64, design: Design) -> (Measures, f64) {
    let mode = if matches!(design, Design::AsBuiltForDouble) { Mode::Double } else { Mode::Mixed };
    let attempt = common::attempt(Case::Medium.model(), mode, TILE).at_its_densest();
    let evaluation = common::evaluation(&common::lattice(tiles * TILE), &attempt, nodes);
    let built = Limits {
        receive_bytes: budget,
        pull_bytes: 128 << 20,
        order_bytes: 0,
        open_tiles: evaluation.open_tiles(1),
        stint_length: 4,
        fan_out: 4,
        borrowing_reach: 0,
    };
    let unbounded =
        Limits { receive_bytes: u64::MAX / 2, pull_bytes: u64::MAX, open_tiles: usize::MAX, ..built };
    let limits = match design {
        Design::AsBuilt | Design::AsBuiltForDouble => built,
        Design::NoFlowControl => Limits { stint_length: usize::MAX, ..unbounded },
        Design::FirstInFirstOut => Limits { stint_length: 1, ..unbounded },
    };
    let arrivals = matches!(design, Design::FirstInFirstOut).then(AtomicU64::default);
    let graph = Arc::new(Scheduled { graph: evaluation.graph(), arrivals });
    let cluster =
        Cluster { workers: 1, latency: 50_000, bytes_per_second: 1.25e9, tick: 60_000_000_000, limits };
    let (tasks, ended) = (Rc::new(Cell::new(0)), Rc::<RefCell<HashMap<_, _>>>::default());
    let kernel = |_| StandIn { graph: graph.clone(), tasks: tasks.clone(), ended: ended.clone() };
    let (_, measures) = Simulation::new(
        (0..graph.nodes()).map(|node| (graph.clone(), kernel(node))),
        cluster,
        Faults::default(),
    )
    .run(Class::Ending.at([]), Time::MAX, || Time::MAX)
    .unwrap();
    assert_eq!(tasks.get(), ((tiles.pow(3) - tiles) / 6 + tiles * (tiles + 1)) as u64);
    let ended = ended.take();
    let waits = (1..tiles).map(|j| ended[&(j, j)] - ended[&(j, j - 1)]);
    let pivot_delay = waits.sum::<Time>() as f64 / 1e9 / (tiles - 1) as f64;
    println!(
        "{design:?}, {tiles} tiles a side on {:?}: {} tasks, {:.0} s, idle {:.3}, pivot delay {pivot_delay:.2} s, \
         moved {:.1} TB, peak receive {:.2} GiB",
        evaluation.tiling().grid,
        tasks.get(),
        measures.elapsed as f64 / 1e9,
        measures.idle_fraction,
        measures.bytes_moved as f64 / 1e12,
        measures.peak_receive_bytes as f64 / f64::from(1 << 30),
    );
    (measures, pivot_delay)
}

fn compare(tiles: usize, nodes: usize) {
    let budget = 1 << 30;
    let [built, double, flooded, starved] = std::thread::scope(|scope| {
        let designs =
            [Design::AsBuilt, Design::AsBuiltForDouble, Design::NoFlowControl, Design::FirstInFirstOut];
        designs
            .map(|design| scope.spawn(move || simulate(tiles, nodes, budget, design)))
            .map(|run| run.join().unwrap())
    });
    assert!(built.0.peak_receive_bytes <= budget && flooded.0.peak_receive_bytes > 4 * budget);
    assert!(starved.0.idle_fraction > built.0.idle_fraction && starved.1 > 2.0 * built.1);
    assert!(starved.1 > flooded.1 && double.0.peak_receive_bytes <= budget);
}

#[test]
fn a_sixth_of_the_size() {
    compare(108, 24);
}

#[test]
#[ignore = "takes minutes and 20 GB"]
fn full_size() {
    compare(640, 512);
}
