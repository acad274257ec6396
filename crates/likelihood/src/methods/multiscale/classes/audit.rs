//! Another generation of the entries that a patch's trace was taken from, to cancel its fingerprint in the total.

use std::sync::Arc;

use ptg::{Form, Home};
use tile::Precision;

use super::columns::announced;
use crate::check::Sums;
use crate::graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use crate::graph::{Class, Patch, Stage, Summary};
use crate::methods::multiscale::context::Context;

pub(super) struct Audits(pub Arc<Context>);

impl TaskClass<1> for Audits {
    type Task = Arc<Patch>;
    type State = ();

    const CLASS: Class = Class::Audit;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.shape.patches()).map(|patch| [patch])
    }

    /// Early audits go to the nodes that the coarse factor leaves idle, if those are at least half.
    fn home(&self, [patch]: [usize; 1]) -> Home {
        let (shape, busy) = (&self.0.shape, self.0.shape.tiling.grid.nodes());
        if shape.audits_early() && 2 * busy <= shape.nodes {
            return Home { node: busy + patch % (shape.nodes - busy), strand: patch };
        }
        shape.home_of_patch(patch)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        if self.0.shape.audits_early() { Stage::EarlyAudit } else { Stage::LateAudit }.rank(patch, 0, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    /// A late audit waits for the patch's check, which shows that the products are done.
    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        let check = (!self.0.shape.audits_early()).then(|| Class::PatchCheck.at(at));
        inputs([Class::Patch.at(at)].into_iter().chain(check))
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Arc<Patch>> {
        Plan::RunOn(announced(inputs[0]), Reads::new())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [nth]: [usize; 1], (): &mut (), steps: &[Step<Arc<Patch>>]) -> Ran {
        let (level, patch) = (self.0.shape.patch(nth).0, steps[0].task);
        let entries = self.0.witnessed().of_blocks(&self.0.matrix, level, &patch.cells, patch.places());
        announce(Summary::of_sums(Sums { unmatched: -entries, ..Sums::default() }))
    }
}
