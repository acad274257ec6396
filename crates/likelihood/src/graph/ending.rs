//! The end of every graph: add up the check's sums, then ask every node what the attempt cost it.
//!
//! These tiles are all summary and no data. Since they are tiles, they survive a loss like any other, and a
//! gang needs no coordinator.

use std::sync::Arc;

use ptg::{Form, Home};
use tile::Precision;

use super::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use super::classes::LikelihoodGraph;
use super::order::Stage;
use super::summary::{Ending, Summary};
use super::tally::Tally;
use super::tile::{Class, Tile};
use crate::check::{Parts, Sums};

/// Where the total and the result live.
const FIRST_NODE: Home = Home { node: 0, strand: 0 };

/// Says from the check's sums which parts are to be measured again.
pub(crate) type Decide = Box<dyn Fn(&Sums) -> Parts + Send + Sync>;

/// Ends a graph whose `measured` tiles announce parts of the check's sums.
pub(crate) fn add_to(graph: &mut LikelihoodGraph, nodes: usize, measured: Vec<Tile>, decide: Decide) {
    let remeasured = [Class::Total.at([])].into_iter().chain(graph.after_total.drain(..)).collect();
    graph.add(Total::<false> { measured, decide: Some(decide) });
    graph.add(Total::<true> { measured: remeasured, decide: None });
    graph.add(Counters { nodes });
    graph.add(Outcome { nodes });
}

/// The check's sums over all sites. Step `k` adds those of the `k`th measured tile.
///
/// The `SECOND` total starts from the first, and ends there unless something is measured again.
struct Total<const SECOND: bool> {
    measured: Vec<Tile>,
    decide: Option<Decide>,
}

impl<const SECOND: bool> TaskClass<0> for Total<SECOND> {
    type Task = Option<Arc<Sums>>;
    type State = Sums;

    const CLASS: Class = if SECOND { Class::Remeasured } else { Class::Total };
    const CAN_FAIL: bool = false;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 0]> + Send + 'static {
        std::iter::once([])
    }

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        if SECOND { Stage::Verdict.start() } else { Stage::End.start() }
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.measured.len()
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        inputs([self.measured[step]])
    }

    fn plan(&self, []: [usize; 0], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        match inputs[0] {
            Summary::Sums(first) if SECOND && step == 0 && first.remeasured.parts == Parts::NONE => {
                Plan::Conclude(inputs[0].clone())
            }
            &Summary::Failed(failure) => Plan::Conclude(Summary::Failed(failure)),
            summary => Plan::RunOn(summary.sums().cloned(), Reads::new()),
        }
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], total: &mut Sums, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            step.task.iter().for_each(|sums| total.add(sums));
            if step.index + 1 == self.measured.len() {
                if let Some(decide) = &self.decide {
                    total.remeasured.parts = decide(total);
                }
                return announce(Summary::of_sums(std::mem::take(total)));
            }
        }
        Ok(None)
    }
}

/// One node's counters, read once the total is known.
struct Counters {
    nodes: usize,
}

impl TaskClass<1> for Counters {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Tally;
    const CAN_FAIL: bool = false;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (node < self.nodes).then_some([node]).into_iter()
    }

    fn home(&self, [node]: [usize; 1]) -> Home {
        Home { node, strand: 0 }
    }

    fn rank(&self, [node]: [usize; 1]) -> u64 {
        Stage::Verdict.rank(1, 0, node)
    }

    fn priority(&self, at: [usize; 1], _: usize) -> u64 {
        self.rank(at)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, _: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Remeasured.at([])])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::RunOn((), Reads::new())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, _: [usize; 1], (): &mut (), _: &[Step<()>]) -> Ran {
        announce(Summary::Tally(Arc::new(node.take_tally())))
    }
}

/// The graph's goal. Step 0 takes the total, and step `1 + k` the counters of node `k`.
struct Outcome {
    nodes: usize,
}

impl TaskClass<0> for Outcome {
    type Task = Summary;
    type State = Option<Ending>;

    const CLASS: Class = Class::Ending;
    const CAN_FAIL: bool = false;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 0]> + Send + 'static {
        std::iter::once([])
    }

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Verdict.rank(2, 0, 0)
    }

    fn priority(&self, []: [usize; 0], _: usize) -> u64 {
        self.rank([])
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        1 + self.nodes
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        inputs([step.checked_sub(1).map_or(Class::Remeasured.at([]), |node| Class::Tally.at([node]))])
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Summary> {
        Plan::RunOn(inputs[0].clone(), Reads::new())
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], ending: &mut Option<Ending>, steps: &[Step<Summary>]) -> Ran {
        let start = |sums| Some(Ending { sums, tally: Tally::default() });
        for step in steps {
            match (step.task, &mut *ending) {
                (Summary::Sums(sums), _) => *ending = start(Ok(sums.clone())),
                (&Summary::Failed(failure), _) => *ending = start(Err(failure)),
                (Summary::Tally(tally), Some(ending)) => ending.tally.add(tally),
                _ => unreachable!("the ending reads the total, and then counters"),
            }
            if let Some(ending) = ending.take_if(|_| step.index == self.nodes) {
                return announce(Summary::Ending(Arc::new(ending)));
            }
        }
        Ok(None)
    }
}
