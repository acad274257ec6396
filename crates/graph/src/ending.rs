//! The end of every graph: [add up the check's sums](super::totals), then ask every node what the attempt cost it, and
//! whether all that it took on trust is still intact.
//!
//! These tiles are all summary and no data. Since they are tiles, they survive a loss like any other, and a
//! gang needs no coordinator.

use std::sync::Arc;

use ptg::{Form, Home, ROUTINE};
use tile::{Intact, Precision};

use super::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use super::classes::LikelihoodGraph;
use super::failure::Failure;
use super::loads::Loads;
use super::order::Stage;
use super::summary::{Ending, Summary};
use super::tally::Tally;
use super::tile::{Class, Tile};
use super::totals::{self, FIRST_NODE, Judge};

/// Ends a graph whose `measured` tiles announce parts of the check's sums, and which takes the `trusted` numbers as given.
pub fn add_to(
    graph: &mut LikelihoodGraph,
    nodes: usize,
    measured: Vec<Tile>,
    judge: Arc<dyn Judge>,
    trusted: Arc<dyn Intact + Send + Sync>,
) {
    let mut last_tasks = vec![Vec::new(); nodes];
    for &tile in measured.iter().chain(&graph.for_gradient).filter(|_| nodes > 1) {
        last_tasks[graph.place(tile).node].push(tile);
    }
    totals::add_to(graph, measured, judge);
    let last = if graph.has(Class::Map) { Class::Map } else { Class::WithGradient };
    graph.add(Done(last.at([])));
    graph.add(Counters { last_tasks, trusted });
    let choices = std::mem::take(&mut graph.choices);
    graph.add(Outcome { nodes, last: last.at([]), choices });
}

/// Tells every node that the last tile of the work is finished. That tile's own summary can take hundreds of kilobytes.
struct Done(Tile);

impl TaskClass<0> for Done {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Done;
    const CAN_FAIL: bool = false;

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Verdict.start()
    }

    fn priority(&self, []: [usize; 0], _: usize) -> u64 {
        ROUTINE
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        1
    }

    fn inputs(&self, []: [usize; 0], _: usize) -> Inputs {
        inputs([self.0])
    }

    fn plan(&self, []: [usize; 0], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Conclude(Summary::Nothing)
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], (): &mut (), _: &[Step<()>]) -> Ran {
        unreachable!("its plan concludes it")
    }
}

/// One node's counters and seals, read once the work is done.
///
/// To look at the seals takes tens of milliseconds. So a member of a gang does it when its own work seems to be done, while it
/// waits for the others. It looks again at the end only if it has run a further task.
///
/// There is a step to begin, one for each of the `last_tasks`, one for that early look, and one to finish.
struct Counters {
    /// By node, its tiles that have a part of the sums.
    last_tasks: Vec<Vec<Tile>>,
    trusted: Arc<dyn Intact + Send + Sync>,
}

impl TaskClass<1> for Counters {
    /// Whether it looks at the seals.
    type Task = bool;
    /// How many tasks had run when the seals were found intact.
    type State = Option<u64>;

    const CLASS: Class = Class::Tally;
    const CAN_FAIL: bool = false;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (node < self.last_tasks.len()).then_some([node]).into_iter()
    }

    fn home(&self, [node]: [usize; 1]) -> Home {
        Home { node, strand: 0 }
    }

    fn rank(&self, [node]: [usize; 1]) -> u64 {
        Stage::Verdict.rank(1, 0, node)
    }

    fn priority(&self, at: [usize; 1], step: usize) -> u64 {
        ROUTINE + if step + 2 == self.steps(at) { self.rank(at) } else { 0 }
    }

    fn steps(&self, [node]: [usize; 1]) -> usize {
        self.last_tasks[node].len() + 3
    }

    fn inputs(&self, at @ [node]: [usize; 1], step: usize) -> Inputs {
        match step.checked_sub(1).and_then(|nth| self.last_tasks[node].get(nth)) {
            Some(&own) => inputs([own, Class::Done.at([])]),
            // The tiles that end as soon as they have seen the total then come first.
            None if step + 1 == self.steps(at) => inputs([Class::Done.at([]), Class::Total.at([])]),
            None => Inputs::new(),
        }
    }

    /// An attempt that has failed does not wait for the node's own work.
    fn cancels(&self, at: [usize; 1], step: usize, _: &Summary) -> bool {
        step + 1 < self.steps(at)
    }

    fn plan(&self, at @ [node]: [usize; 1], step: usize, _: &[&Summary]) -> Plan<bool> {
        let is_early_look = step + 2 == self.steps(at) && !self.last_tasks[node].is_empty();
        Plan::RunOn(is_early_look || step + 1 == self.steps(at), Reads::new())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, at: [usize; 1], intact_at: &mut Option<u64>, steps: &[Step<bool>]) -> Ran {
        if !steps.iter().any(|step| *step.task) {
            return Ok(None);
        }
        let uses = node.uses.settled();
        let is_intact = uses.is_some() && uses == *intact_at || self.trusted.is_intact();
        if steps.iter().all(|step| step.index + 1 < self.steps(at)) {
            *intact_at = uses.filter(|_| is_intact);
            return Ok(None);
        }
        let is_intact = is_intact && node.passes_inspection();
        announce(Summary::Tally(Arc::new(node.take_tally()), Arc::new(node.take_loads()), is_intact))
    }
}

/// The graph's goal. Step 0 takes the last total, step 1 the map if that is the `last` tile, step 2 the first total, and
/// step `3 + k` the counters of node `k`. Any further steps take the `choices`.
struct Outcome {
    nodes: usize,
    last: Tile,
    choices: Vec<Tile>,
}

impl TaskClass<0> for Outcome {
    type Task = Summary;
    type State = Option<Ending>;

    const CLASS: Class = Class::Ending;
    const CAN_FAIL: bool = false;

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Verdict.rank(2, 0, 0)
    }

    /// The choices are finished long before the end, so their news may wait for other messages.
    fn priority(&self, []: [usize; 0], step: usize) -> u64 {
        if step < 3 + self.nodes { self.rank([]) } else { ROUTINE }
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        3 + self.nodes + self.choices.len()
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        inputs([match step {
            0 => Class::WithGradient.at([]),
            1 => self.last,
            2 => Class::Total.at([]),
            _ if step < 3 + self.nodes => Class::Tally.at([step - 3]),
            _ => self.choices[step - 3 - self.nodes],
        }])
    }

    fn often_ends_at_once(&self) -> bool {
        false
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Summary> {
        match inputs[0] {
            Summary::Nothing => Plan::Skip,
            Summary::Something => Plan::Run(Summary::Something),
            summary => Plan::RunOn(summary.clone(), Reads::new()),
        }
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], ending: &mut Option<Ending>, steps: &[Step<Summary>]) -> Ran {
        let start = |sums| {
            Some(Ending {
                sums,
                first: None,
                tally: Tally::default(),
                loads: Loads::default(),
                choices: Vec::new(),
                pieces: Vec::new(),
                map: None,
            })
        };
        for step in steps {
            match (step.task, &mut *ending) {
                (first, Some(ending)) if step.index == 2 => ending.first = first.sums().cloned(),
                (Summary::Sums(sums), _) => *ending = start(Ok(sums.clone())),
                (Summary::Choice(choice), Some(ending)) => ending.choices.push(choice.clone()),
                (Summary::Piece(piece), Some(ending)) => ending.pieces.push(piece.clone()),
                // A patch may have failed after its sums were taken, when it was made again for a lost node.
                (&Summary::Failed(failure), Some(ending)) if step.index >= 3 + self.nodes => {
                    ending.sums = ending.sums.clone().and(Err(failure));
                }
                (&Summary::Failed(failure), _) => *ending = start(Err(failure)),
                (Summary::Something, Some(ending)) => ending.map = Some(step.operand(0).clone()),
                (Summary::Tally(tally, loads, is_intact), Some(ending)) => {
                    // Damage also explains any other failure.
                    if !is_intact {
                        ending.sums = Err(Failure::Damaged);
                    }
                    ending.tally.add(tally);
                    ending.loads.add(loads);
                }
                _ => unreachable!("the ending reads the total, the map, and then counters"),
            }
            if let Some(ending) = ending.take_if(|_| step.index + 1 == self.steps([])) {
                return announce(Summary::Ending(Arc::new(ending)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

    use ptg::{Kernel, Stint};

    use super::*;
    use crate::{Allowance, Ceiling, Kernels, Pool, Task};

    #[derive(Default)]
    struct Watched {
        is_damaged: AtomicBool,
        looks: AtomicUsize,
    }

    impl Intact for Watched {
        fn is_intact(&self) -> bool {
            self.looks.fetch_add(1, Relaxed);
            !self.is_damaged.load(Relaxed)
        }
    }

    /// A task of node 1 that damages what is trusted.
    struct Damaging(Arc<Watched>);

    impl TaskClass<0> for Damaging {
        type Task = ();
        type State = ();

        const CLASS: Class = Class::Map;

        fn home(&self, []: [usize; 0]) -> Home {
            Home { node: 1, strand: 0 }
        }

        fn rank(&self, []: [usize; 0]) -> u64 {
            Stage::Map.start()
        }

        fn steps(&self, []: [usize; 0]) -> usize {
            1
        }

        fn inputs(&self, []: [usize; 0], _: usize) -> Inputs {
            Inputs::new()
        }

        fn plan(&self, []: [usize; 0], _: usize, _: &[&Summary]) -> Plan<()> {
            Plan::Run(())
        }

        fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
            0
        }

        fn run(&self, _: &Node, []: [usize; 0], (): &mut (), _: &[Step<()>]) -> Ran {
            self.0.is_damaged.store(true, Relaxed);
            announce(Summary::Nothing)
        }
    }

    /// The counters of node 0, which may make that tile for node 1 after its early look. Also returns how often it has looked.
    fn counters(borrows: bool) -> (Summary, usize) {
        let (trusted, mut graph) = (Arc::<Watched>::default(), LikelihoodGraph::new(2));
        graph.add(Counters { last_tasks: vec![Vec::new(); 2], trusted: trusted.clone() });
        graph.add(Damaging(trusted.clone()));
        let memory = Allowance::new(Pool::new(u64::MAX, 1, Ceiling::NONE), 0);
        let kernels = Kernels::new(Arc::new(graph), memory, Tally::default);
        let run = |tile: Tile, index, state| {
            let task = Task::Run(if tile.class == Class::Tally { Arc::new(true) } else { Arc::new(()) });
            let step = ptg::Step { index, task, operands: Default::default() };
            let outcome = kernels.run(Stint { tile, state, steps: vec![step] });
            kernels.note_time(tile, 1.0);
            outcome
        };
        let ptg::Outcome::Open(state) = run(Class::Tally.at([0]), 1, None) else { panic!("it has ended") };
        if borrows {
            run(Class::Map.at([]), 0, None);
        }
        let ptg::Outcome::Finished(summary, _) = run(Class::Tally.at([0]), 2, Some(state)) else {
            panic!("it has not ended")
        };
        (summary, trusted.looks.load(Relaxed))
    }

    #[test]
    fn a_node_looks_at_its_seals_again_just_if_it_has_run_a_further_task() {
        assert!(matches!(counters(false), (Summary::Tally(.., true), 1)));
        assert!(matches!(counters(true), (Summary::Tally(.., false), 2)));
    }

    #[test]
    fn a_borrowed_task_counts_for_the_load_of_its_owner() {
        let (Summary::Tally(_, loads, _), _) = counters(true) else { panic!("they are counters") };
        assert_eq!(loads.by_node(2), [1.0, 1.0]);
    }
}
