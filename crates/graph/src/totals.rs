//! Adding up the sums that tiles announce.
//!
//! | class          | adds                                                                       |
//! |----------------|----------------------------------------------------------------------------|
//! | `Subtotal`     | a few measured tiles, or a few subtotals                                   |
//! | `Total`        | the last subtotals of the check's sums. It says what to measure again      |
//! | `Deflated`     | the last subtotals of the second pass, and announces what they show        |
//! | `Remeasured`   | to the total, what was measured again                                      |
//! | `WithGradient` | to that, the gradient's subtotals, unless the check has failed             |
//!
//! The tree of subtotals follows the order in which the tiles are listed, and not the gang. So the totals have the same
//! bits on any gang, and no node receives more than a few sums. A lone node drops each term once it is in its subtotal.

use std::sync::Arc;

use check::{Parts, Sums};
use ptg::{Form, Home, ROUTINE};
use tile::{Intact, Precision, Sealed, checksum_of};

use super::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use super::classes::LikelihoodGraph;
use super::failure::Failure;
use super::order::Stage;
use super::summary::Summary;
use super::tile::{Class, Tile};

/// Where the total and the result live.
pub const FIRST_NODE: Home = Home { node: 0, strand: 0 };
/// The terms of a subtotal. Some sums take a quarter of a megabyte.
const FAN_IN: usize = 4;

/// Reads the check's sums.
pub trait Judge: Send + Sync {
    /// Which parts are to be measured again.
    fn worth_remeasuring(&self, sums: &Sums) -> Parts;

    /// What the sums of the second pass add to them.
    fn deflated(&self, second: &Sums) -> Sums;

    /// Whether they vouch for the answer.
    fn passes(&self, sums: &Sums) -> bool;
}

pub(super) fn add_to(graph: &mut LikelihoodGraph, measured: Vec<Tile>, judge: Arc<dyn Judge>) {
    if let Some((mut pass, measured)) = graph.second_pass.take() {
        let mut subtotals = Subtotals::default();
        let terms = subtotals.add_tree(&pass, measured);
        pass.add(subtotals);
        pass.add(Total::<DEFLATED> { terms, judge: judge.clone() });
        graph.join(*pass);
        graph.after_total.push(Class::Deflated.at([]).of_other_pass());
    }
    let (mut subtotals, for_gradient) = (Subtotals::default(), std::mem::take(&mut graph.for_gradient));
    let [measured, for_gradient] = [measured, for_gradient].map(|tiles| subtotals.add_tree(graph, tiles));
    let after = |first: Class, more: Vec<Tile>| [first.at([])].into_iter().chain(more).collect();
    let remeasured = after(Class::Total, graph.after_total.clone());
    graph.subtotals = subtotals.0.len();
    graph.add(subtotals);
    graph.add(Total::<CHECK> { terms: measured, judge: judge.clone() });
    graph.add(Total::<REMEASURED> { terms: remeasured, judge: judge.clone() });
    graph.add(Total::<WITH_GRADIENT> { terms: after(Class::Remeasured, for_gradient), judge });
}

/// Plans a step that adds a tile's sums.
fn adding(input: &Summary) -> Plan<Option<Arc<Sealed<Sums>>>> {
    match input {
        &Summary::Failed(failure) => Plan::Conclude(Summary::Failed(failure)),
        Summary::Added => unreachable!("each tile's sums go into one subtotal"),
        summary => Plan::RunOn(summary.sums().cloned(), Reads::new()),
    }
}

/// A sum that waits for its next term.
#[derive(Default)]
struct Running {
    total: Sums,
    /// How many terms it has taken. Nothing else would show that one was lost, or added twice.
    taken: usize,
    /// The total's checksum after the last of those.
    seal: Option<u64>,
}

impl Running {
    /// Takes a step's term by `add`. It fails if the term or the total has changed while it waited.
    fn take(
        &mut self,
        step: &Step<Option<Arc<Sealed<Sums>>>>,
        add: impl FnOnce(&mut Sums, &Sums),
    ) -> Result<(), Failure> {
        let was_sound =
            self.taken == step.index && self.seal.is_none_or(|seal| seal == checksum_of(&self.total));
        step.task.as_ref().inspect(|term| add(&mut self.total, term));
        (self.taken, self.seal) = (self.taken + 1, Some(checksum_of(&self.total)));
        if was_sound && step.task.is_intact() { Ok(()) } else { Err(Failure::Damaged) }
    }
}

/// Each with its terms. It lives with the first of them.
#[derive(Default)]
struct Subtotals(Vec<(Home, Vec<Tile>)>);

impl Subtotals {
    /// Returns the few tiles at the top of the tree.
    fn add_tree(&mut self, graph: &LikelihoodGraph, tiles: Vec<Tile>) -> Vec<Tile> {
        let mut row: Vec<_> = tiles.into_iter().map(|tile| (graph.place(tile), tile)).collect();
        while row.len() > FAN_IN {
            let mut subtotal = |terms: &[(Home, Tile)]| {
                self.0.push((terms[0].0, terms.iter().map(|term| term.1).collect()));
                (terms[0].0, Class::Subtotal.at([self.0.len() - 1]))
            };
            row = row.chunks(FAN_IN).map(&mut subtotal).collect();
        }
        row.into_iter().map(|(_, tile)| tile).collect()
    }
}

impl TaskClass<1> for Subtotals {
    type Task = Option<Arc<Sealed<Sums>>>;
    type State = Running;

    const CLASS: Class = Class::Subtotal;
    const CAN_FAIL: bool = false;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.len()).map(|part| [part])
    }

    fn home(&self, [part]: [usize; 1]) -> Home {
        self.0[part].0
    }

    fn rank(&self, [part]: [usize; 1]) -> u64 {
        Stage::End.rank(0, 0, part)
    }

    /// It takes no time, and brings the news of a failure.
    fn priority(&self, _: [usize; 1], _: usize) -> u64 {
        ROUTINE
    }

    fn steps(&self, [part]: [usize; 1]) -> usize {
        self.0[part].1.len()
    }

    fn inputs(&self, [part]: [usize; 1], step: usize) -> Inputs {
        inputs([self.0[part].1[step]])
    }

    fn often_ends_at_once(&self) -> bool {
        false
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        adding(inputs[0])
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, at: [usize; 1], running: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            running.take(step, Sums::add)?;
        }
        match steps.iter().any(|step| step.index + 1 == self.steps(at)) {
            true => announce(Summary::of_sums(std::mem::take(&mut running.total))),
            false => Ok(None),
        }
    }
}

const CHECK: u8 = 0;
const REMEASURED: u8 = 1;
const WITH_GRADIENT: u8 = 2;
const DEFLATED: u8 = 3;

/// Step `k` adds the `k`th term. The first term of a later total is the total before it, and is often all.
struct Total<const WHICH: u8> {
    terms: Vec<Tile>,
    judge: Arc<dyn Judge>,
}

impl<const WHICH: u8> TaskClass<0> for Total<WHICH> {
    type Task = Option<Arc<Sealed<Sums>>>;
    type State = Running;

    const CLASS: Class =
        [Class::Total, Class::Remeasured, Class::WithGradient, Class::Deflated][WHICH as usize];
    const CAN_FAIL: bool = false;

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        [Stage::End, Stage::Remeasured, Stage::WithGradient, Stage::End][WHICH as usize].rank(1, 0, 0)
    }

    fn priority(&self, []: [usize; 0], _: usize) -> u64 {
        ROUTINE + 1
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.terms.len()
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        inputs([self.terms[step]])
    }

    fn often_ends_at_once(&self) -> bool {
        WHICH != CHECK
    }

    fn plan(&self, []: [usize; 0], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let is_all = |first: &Sums| match WHICH {
            REMEASURED => first.remeasured.parts == Parts::NONE,
            WITH_GRADIENT => self.terms.len() == 1,
            _ => false,
        };
        match inputs[0] {
            Summary::Sums(first) if step == 0 && is_all(first) => Plan::Conclude(inputs[0].clone()),
            input => adding(input),
        }
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], running: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            running.take(step, |total, term| match WHICH {
                // A copy rounds nothing, so the verdict reads the very sums that were judged here.
                WITH_GRADIENT if step.index == 0 => total.clone_from(term),
                WITH_GRADIENT => total.derivatives.add(&term.derivatives),
                _ => total.add(term),
            })?;
            let total = &mut running.total;
            let has_failed = WHICH == WITH_GRADIENT && step.index == 0 && !self.judge.passes(total);
            if has_failed || step.index + 1 == self.terms.len() {
                if WHICH == CHECK {
                    total.remeasured.parts = self.judge.worth_remeasuring(total);
                } else if WHICH == DEFLATED {
                    *total = self.judge.deflated(total);
                }
                return announce(Summary::of_sums(std::mem::take(total)));
            }
        }
        Ok(None)
    }
}
