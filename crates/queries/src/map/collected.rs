//! The rows of all batches, in the order in which the targets were given.

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, finish, inputs};
use graph::totals::FIRST_NODE;
use graph::{Class, Failure, Seal, Stage, Summary};
use ptg::{Form, Home};
use tile::{Dense, Precision, checksum};

use super::Mapping;
use super::lone::Lone;

/// A step for each batch.
pub(super) struct Collected(pub Arc<Mapping>);

impl TaskClass<0> for Collected {
    type Task = Seal;
    /// The rows so far, and the sum of their checksums.
    type State = Option<(Dense, u64)>;

    const CLASS: Class = Class::Map;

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
        let (mut tile, mut seal) =
            open.take().unwrap_or_else(|| (Dense::carrying_zeros(self.0.results() * columns), 0));
        for step in steps {
            let (all, batch) = (tile.carried_mut(), self.0.results_of(self.0.batch(step.index)));
            for (row, numbers) in batch.zip(step.operand(0).carried().chunks(columns)) {
                all[row as usize * columns..][..columns].copy_from_slice(numbers);
                seal = seal.wrapping_add(checksum(numbers));
            }
            step.task.check(step.operand(0))?;
            if step.index + 1 == self.0.batches() {
                let tile = node.keep_verbatim(tile)?;
                let rows = (0..self.0.batches()).flat_map(|batch| self.0.results_of(self.0.batch(batch)));
                let of_row =
                    |row: u32| checksum(&tile.whole().carried()[row as usize * columns..][..columns]);
                if rows.map(of_row).fold(0, u64::wrapping_add) != seal {
                    return Err(Failure::Damaged);
                }
                _ = self.0.lone.set(Lone::all(&self.0, tile.whole().carried()).into());
                return finish(Summary::Something, tile);
            }
        }
        *open = Some((tile, seal));
        Ok(None)
    }
}
