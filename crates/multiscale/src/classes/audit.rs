//! Another generation of what a patch's trace was taken from, to cancel its fingerprint in the total, and how far
//! the errors in that can have moved the trace.

use std::sync::Arc;

use check::{Group, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, inputs};
use graph::{Class, Patch, Stage, Summary};
use ptg::{Form, Home};
use tile::Precision;

use super::columns::{Block, announced, blocks};
use super::patch::is_finest;
use crate::context::Context;
use crate::matrix::audit::Audit;

pub(super) struct Audits(pub Arc<Context>);

impl TaskClass<1> for Audits {
    type Task = Arc<Patch>;
    type State = ();

    const CLASS: Class = Class::Audit;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.shape.patches()).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    /// Nothing waits for it but the total, so a node does it whenever it would otherwise be idle.
    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        Stage::Audit.rank(patch, 0, 0)
    }

    fn progress(&self, [patch]: [usize; 1]) -> f64 {
        patch as f64 / self.0.shape.patches() as f64
    }

    fn may_lend(&self, [patch]: [usize; 1]) -> bool {
        is_finest(&self.0.shape, patch)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Patch.at(at)])
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Arc<Patch>> {
        Plan::Run(announced(inputs[0]))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [nth]: [usize; 1], (): &mut (), steps: &[Step<Arc<Patch>>]) -> Ran {
        let (Context { setup, basis, shape, matrix, .. }, patch) = (&*self.0, steps[0].task);
        let level = shape.patch(nth).0;
        let weigh = |(Block { places, weights, .. }, quads): (Block, &Vec<u32>)| {
            (places, Group::all(&basis.levels[level], quads, &weights))
        };
        let weighed = blocks(patch, steps[0].operand(0), setup.panels())?.zip(&patch.quads).map(weigh);
        let Audit { sources, expansions, rounding } = matrix.audit(level, &patch.cells, weighed);
        matrix.check_what_was_used()?;
        let mut sums = Sums { unmatched: -sources, expanded: expansions, ..Sums::default() };
        sums.sensitivity.add_rounding_of_matrix(level, rounding);
        announce(Summary::of_sums(sums))
    }
}
