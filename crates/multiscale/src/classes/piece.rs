//! The predictors of one node's patches, as a [piece](problem::pieces) that stays on that node.

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use graph::{Class, Stage, Summary};
use problem::predictors::Choice;
use problem::predictors::pieces::{Depot, Left, Piece};
use ptg::{Form, Home};
use rustc_hash::FxHashMap;
use tile::Precision;

use super::columns::announced;
use crate::context::Context;

/// It has a step for each of the node's patches, and one to finish.
pub(super) struct Pieces(pub Arc<Context>, pub Arc<dyn Depot>);

impl Pieces {
    fn patches(&self, node: usize) -> impl Iterator<Item = usize> {
        let shape = &self.0.shape;
        self.0.levels_in_pieces().flat_map(move |level| shape.patches_of_node(level, node))
    }
}

impl TaskClass<1> for Pieces {
    /// The last step has none.
    type Task = Option<Arc<Choice>>;
    type State = Vec<Arc<Choice>>;

    const CLASS: Class = Class::Piece;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        [[node]].into_iter()
    }

    fn home(&self, [node]: [usize; 1]) -> Home {
        Home { node, strand: 0 }
    }

    fn rank(&self, [node]: [usize; 1]) -> u64 {
        Stage::Choice.rank(node, 0, 0)
    }

    fn steps(&self, [node]: [usize; 1]) -> usize {
        self.patches(node).count() + 1
    }

    fn inputs(&self, [node]: [usize; 1], step: usize) -> Inputs {
        inputs(self.patches(node).nth(step).map(|patch| Class::Patch.at([patch])))
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        match inputs.first().map(|patch| announced(patch).choice.clone()) {
            Some(choice) if choice.blocks.is_empty() => Plan::Skip,
            choice => Plan::RunOn(choice, Reads::new()),
        }
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(
        &self,
        _: &Node,
        [node]: [usize; 1],
        choices: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        choices.extend(steps.iter().flat_map(|step| step.task.clone()));
        if steps.iter().all(|step| step.task.is_some()) {
            return Ok(None);
        }
        let Context { setup, shape, .. } = &*self.0;
        self.0.fetch_predictors(node, self.0.levels_in_pieces())?;
        let mut searched = FxHashMap::default();
        for choice in &*choices {
            searched.extend(choice.blocks.iter().map(|(block, list)| ((choice.level, *block), list)));
        }
        let list = |level: usize, block: usize| {
            let kept = || setup.predictors.kept(level, block).map(|(list, _)| list);
            searched.get(&(level, block)).copied().or_else(kept).cloned().unwrap_or_default()
        };
        let piece =
            Piece::new(self.0.levels_in_pieces().map(|level| shape.blocks_of_node(level, node)), list);
        announce(Summary::Piece(Arc::new(Left { label: self.1.leave(piece), searched: searched.len() })))
    }
}
