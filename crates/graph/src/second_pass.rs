//! A second copy of some task classes, which runs only if the check's total asks for it.
//!
//! The classes are written as for a graph of their own. Here each of their tiles is marked as the second pass's, is ranked
//! after the total, and is given a first step that reads the total. An input is taken from the second pass if that has its
//! class, and otherwise from the first.

use std::sync::Arc;

use check::Parts;
use ptg::{Form, Home, Stint};
use tile::Precision;

use super::class::{Inputs, Node, Read, inputs};
use super::classes::{AnyClass, Kernels, LikelihoodGraph, Task};
use super::order::Stage;
use super::summary::Summary;
use super::tile::{Class, Tile};

impl LikelihoodGraph {
    /// Takes over the classes of the second pass.
    pub(super) fn join(&mut self, pass: Self) {
        let has = pass.classes.each_ref().map(Option::is_some);
        self.second_classes = pass.classes.map(|class| Some(Arc::new(Second { class: class?, has }) as _));
    }
}

/// One class of the second pass.
struct Second {
    pub class: Arc<dyn AnyClass>,
    /// By class, whether the second pass has it.
    pub has: [bool; Class::COUNT],
}

impl Second {
    /// The name in the whole graph of a tile that the class names.
    fn named(&self, tile: Tile) -> Tile {
        if self.has[tile.class as usize] { tile.of_other_pass() } else { tile }
    }
}

fn later(rank: u64) -> u64 {
    rank + Stage::SecondPass.start()
}

impl AnyClass for Second {
    fn ranked(self: Arc<Self>, node: usize) -> Box<dyn Iterator<Item = (u64, Tile)> + Send> {
        Box::new(self.class.clone().ranked(node).map(|(rank, tile)| (later(rank), tile.of_other_pass())))
    }

    fn home(&self, tile: Tile) -> Home {
        self.class.home(tile)
    }

    fn rank(&self, tile: Tile) -> u64 {
        later(self.class.rank(tile))
    }

    fn last_reader(&self, tile: Tile) -> u64 {
        later(self.class.last_reader(tile))
    }

    fn is_private(&self, tile: Tile) -> bool {
        self.class.is_private(tile)
    }

    fn is_local(&self, tile: Tile) -> bool {
        self.class.is_local(tile)
    }

    fn sequel(&self, tile: Tile) -> Option<Tile> {
        self.class.sequel(tile).map(|sequel| self.named(sequel))
    }

    /// None has only one step.
    fn may_lend(&self, _: Tile) -> bool {
        false
    }

    fn backlog_to_lend(&self, _: Tile) -> usize {
        0
    }

    fn priority(&self, tile: Tile, step: usize) -> u64 {
        // Most tiles end with their first step, which takes no time. It goes before the node's counters are read.
        step.checked_sub(1).map_or(Stage::SecondPass.start(), |step| later(self.class.priority(tile, step)))
    }

    fn progress(&self, tile: Tile) -> f64 {
        self.class.progress(tile)
    }

    fn steps(&self, tile: Tile) -> usize {
        1 + self.class.steps(tile)
    }

    fn inputs(&self, tile: Tile, step: usize) -> Inputs {
        match step.checked_sub(1) {
            None => inputs([Class::Total.at([])]),
            Some(step) => inputs(self.class.inputs(tile, step).into_iter().map(|input| self.named(input))),
        }
    }

    /// Step 1 is the class's first.
    fn cancels(&self, tile: Tile, step: usize, input: &Summary) -> bool {
        step > 1 && self.class.cancels(tile, step - 1, input)
    }

    fn reads_ahead(&self, tile: Tile, step: usize, first: &Summary) -> bool {
        step > 0 && self.class.reads_ahead(tile, step - 1, first)
    }

    fn often_ends_at_once(&self) -> bool {
        true
    }

    fn gate(&self, tile: Tile) -> usize {
        1 + self.class.gate(tile)
    }

    fn listed(&self, tile: Tile, inputs: &[&Summary]) -> Option<Vec<u32>> {
        Some(self.class.listed(tile, inputs)?.into_iter().map(|step| 1 + step).collect())
    }

    /// None are placed until the total has asked for the pass.
    fn standing_orders(&self, tile: Tile, planned: usize, inputs: &[&Summary]) -> Vec<Read> {
        let orders = match planned {
            0 => Vec::new(),
            1 => self.class.standing_orders(tile, 0, &[]),
            _ => self.class.standing_orders(tile, planned - 1, inputs),
        };
        orders.into_iter().map(|(input, form)| (self.named(input), form)).collect()
    }

    fn fill(&self, tile: Tile, order: Form<Precision>, summary: &Summary) -> Option<Form<Precision>> {
        self.class.fill(tile, order, summary)
    }

    fn plan(&self, tile: Tile, step: usize, inputs: &[&Summary]) -> ptg::Plan<LikelihoodGraph> {
        let mut plan = match (step.checked_sub(1), inputs) {
            (Some(step), _) => self.class.plan(tile, step, inputs),
            (None, [Summary::Sums(total)]) if total.remeasured.parts.has(Parts::DEFLATED) => ptg::Plan::Skip,
            (None, _) => ptg::Plan::Conclude(Task::Announce(Summary::Nothing)),
        };
        if let ptg::Plan::Run(_, reads) | ptg::Plan::Branch(_, reads) = &mut plan {
            reads.iter_mut().for_each(|(read, _)| *read = self.named(*read));
        }
        plan
    }

    fn bytes(&self, tile: Tile, form: Form<Precision>, summary: &Summary) -> u64 {
        self.class.bytes(tile, form, summary)
    }

    fn run(&self, node: &Node, mut stint: Stint<Kernels>) -> ptg::Outcome<Kernels> {
        stint.steps.iter_mut().for_each(|step| step.index -= 1);
        match self.class.run(node, stint) {
            ptg::Outcome::Jump(state, step) => ptg::Outcome::Jump(state, step + 1),
            other => other,
        }
    }
}
