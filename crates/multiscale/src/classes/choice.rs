//! A patch's predictors, on their way to the answer of an evaluation that is to keep them.
//!
//! They are not put among the check's sums, since every node is sent the total of those, and only one needs the predictors.

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use graph::{Class, Stage, Summary};
use ptg::{Form, Home};
use tile::Precision;

use super::columns::announced;
use crate::context::Context;

pub(super) struct Choices(pub Arc<Context>);

impl TaskClass<1> for Choices {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Choice;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.shape.patches_on(node, self.0.levels_in_pieces().end..self.0.shape.levels).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        Stage::Choice.rank(patch, 0, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Patch.at(at)])
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<()> {
        Plan::Conclude(Summary::Choice(announced(inputs[0]).choice.clone()))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, _: [usize; 1], (): &mut (), _: &[Step<()>]) -> Ran {
        unreachable!("its plan concludes it")
    }
}
