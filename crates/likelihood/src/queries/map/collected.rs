//! The rows of all batches, in the order in which the targets were given.

use std::sync::Arc;

use ptg::{Form, Home};
use tile::{Dense, Precision};

use super::Mapping;
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, finish, inputs};
use crate::graph::totals::FIRST_NODE;
use crate::graph::{Class, Seal, Stage, Summary};

/// A step for each batch.
pub(super) struct Collected(pub Arc<Mapping>);

impl TaskClass<0> for Collected {
    type Task = Seal;
    type State = Option<Dense>;

    const CLASS: Class = Class::Map;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 0]> + Send + 'static {
        std::iter::once([])
    }

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Map.rank(self.0.batches(), 0, 0)
    }

    fn progress(&self, []: [usize; 0]) -> f64 {
        1.0
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.0.batches()
    }

    fn inputs(&self, []: [usize; 0], batch: usize) -> Inputs {
        inputs([Class::MapBatch.at([batch])])
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Seal> {
        if let [Summary::Nothing] = inputs {
            Plan::Conclude(Summary::Nothing)
        } else {
            Plan::Run(Seal::of_last(inputs))
        }
    }

    /// It never travels: the graph's last tile lives where it does.
    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, []: [usize; 0], open: &mut Self::State, steps: &[Step<Seal>]) -> Ran {
        let columns = self.0.columns();
        let mut tile = open.take().unwrap_or_else(|| Dense::carrying_zeros(self.0.results() * columns));
        for step in steps {
            let (all, batch) = (tile.carried_mut(), self.0.results_of(self.0.batch(step.index)));
            for (row, numbers) in batch.zip(step.operand(0).carried().chunks(columns)) {
                all[row as usize * columns..][..columns].copy_from_slice(numbers);
            }
            step.task.check(step.operand(0))?;
            if step.index + 1 == self.0.batches() {
                return finish(Summary::Something, node.keep_verbatim(tile)?);
            }
        }
        *open = Some(tile);
        Ok(None)
    }
}
