//! The sweep down the factor that whitens the data, and the sweep back with the probes beside them.

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use graph::{Class, Seal, Stage, Summary};
use ptg::{Form, Home};
use tile::{Cast, PANEL, Precision};

use super::Extended;
use super::rows::{self, Rows, View};

pub(super) struct Solution(pub Extended);

impl Extended {
    /// `[w G]` and `X`, in their tile.
    pub(super) fn solution<'a>(&self, tile: &'a Cast) -> [View<'a>; 2] {
        View::of(tile, self.setup.vectors(), self.width())
    }
}

impl Solution {
    /// The block of the factor that a step reads.
    fn block(&self, step: usize) -> usize {
        step.min(2 * self.0.blocks() - 1 - step)
    }
}

impl TaskClass<0> for Solution {
    type Task = ();
    type State = [Rows; 2];

    const CLASS: Class = Class::ExtendedSolution;

    fn home(&self, []: [usize; 0]) -> Home {
        self.0.home(0)
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Back.start()
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        2 * self.0.blocks()
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        inputs([Class::ExtendedFactor.at([self.block(step)])])
    }

    fn plan(&self, []: [usize; 0], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        rows::bytes(2 * self.0.setup.panels() * PANEL, self.0.width())
    }

    fn run(&self, node: &Node, []: [usize; 0], [g, x]: &mut [Rows; 2], steps: &[Step<()>]) -> Ran {
        let (extended @ Extended { setup, order, tiling, .. }, blocks) = (&self.0, self.0.blocks());
        for step in steps {
            let j = self.block(step.index);
            let (columns, block) = (extended.columns(j), extended.block(j, step.operand(0)));
            if step.index == 0 {
                *g = Rows::zeros(setup.vectors(), extended.width());
                for (vector, site) in itertools::iproduct!(0..setup.data_vectors(), 0..tiling.n) {
                    g.set(vector, site, setup.value(order, vector, site).into());
                }
            } else if step.index == blocks {
                let mut draw = setup.draw(0);
                for (probe, site) in itertools::iproduct!(setup.data_vectors()..setup.vectors(), 0..tiling.n)
                {
                    g.set(probe, site, draw().into());
                }
                x.clone_from(g);
            }
            if step.index < blocks {
                g.solve_forward(columns, block);
            } else {
                x.solve_backward(columns, block);
            }
            if step.index + 1 == 2 * blocks {
                return Seal::finish(node.keep(Rows::tile(&[g, x]))?);
            }
        }
        Ok(None)
    }
}
