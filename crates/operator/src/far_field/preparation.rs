//! Plans and tables that a member of a gang makes while it waits for the last regressions (`journal/decisions/lent-products.md`).
//!
//! They depend on the tolerances, which are not known yet. But those are powers of two, and from one point of a fit to the next the
//! solution's size changes little. So the node [foresees](super::Matrix::foreseen) them. If it is wrong, its work goes unused.

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce};
use graph::{Class, Stage, Summary, note_kept};
use itertools::iproduct;
use ptg::{Form, Home, Room};
use tile::Precision;

use super::Matrices;
use super::sources::expose;

/// The first index is 0 for the plans and 1 for the tables, and the second is the span. No tile reads these.
pub(super) struct Preparations(pub Matrices);

impl TaskClass<2> for Preparations {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Preparation;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        iproduct!(0..2, self.0[0].field.last_spans(node)).map(Into::into)
    }

    fn home(&self, [_, span]: [usize; 2]) -> Home {
        self.0[0].field.home(span)
    }

    fn rank(&self, [part, span]: [usize; 2]) -> u64 {
        Stage::Preparation.rank(part, span, 0)
    }

    fn steps(&self, _: [usize; 2]) -> usize {
        1
    }

    fn inputs(&self, _: [usize; 2], _: usize) -> Inputs {
        Inputs::new()
    }

    fn plan(&self, _: [usize; 2], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, [part, span]: [usize; 2], (): &mut (), _: &[Step<()>]) -> Ran {
        let has_room = node.memory.room_for_spares() == Room::Ample;
        for operator in has_room.then(|| self.0[0].foreseen()).flatten().into_iter().flatten() {
            match part {
                0 => operator.plan_ahead(span),
                _ => note_kept(operator.tabulate(span, &expose)),
            }
        }
        announce(Summary::Nothing)
    }
}
