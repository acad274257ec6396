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
    totals::add_to(graph, measured, judge);
    let last = if graph.has(Class::Map) { Class::Map } else { Class::WithGradient };
    graph.add(Done(last.at([])));
    graph.add(Counters { nodes, trusted });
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
struct Counters {
    nodes: usize,
    trusted: Arc<dyn Intact + Send + Sync>,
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

    fn priority(&self, _: [usize; 1], _: usize) -> u64 {
        ROUTINE
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, _: [usize; 1], _: usize) -> Inputs {
        // The tiles that end as soon as they have seen the total then come first.
        inputs([Class::Done.at([]), Class::Total.at([])])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::RunOn((), Reads::new())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, _: [usize; 1], (): &mut (), _: &[Step<()>]) -> Ran {
        let is_intact = self.trusted.is_intact() && node.passes_inspection();
        announce(Summary::Tally(Arc::new(node.take_tally()), is_intact))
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
                seconds: Vec::new(),
                choices: Vec::new(),
                map: None,
            })
        };
        for step in steps {
            match (step.task, &mut *ending) {
                (first, Some(ending)) if step.index == 2 => ending.first = first.sums().cloned(),
                (Summary::Sums(sums), _) => *ending = start(Ok(sums.clone())),
                (Summary::Choice(choice), Some(ending)) => ending.choices.push(choice.clone()),
                // A patch may have failed after its sums were taken, when it was made again for a lost node.
                (&Summary::Failed(failure), Some(ending)) if step.index >= 3 + self.nodes => {
                    ending.sums = ending.sums.clone().and(Err(failure));
                }
                (&Summary::Failed(failure), _) => *ending = start(Err(failure)),
                (Summary::Something, Some(ending)) => ending.map = Some(step.operand(0).clone()),
                (Summary::Tally(tally, is_intact), Some(ending)) => {
                    // Damage also explains any other failure.
                    if !is_intact {
                        ending.sums = Err(Failure::Damaged);
                    }
                    ending.tally.add(tally);
                    ending.seconds.push(tally.task_seconds);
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
