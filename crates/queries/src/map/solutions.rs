//! A node's copy of `X` and of `Sigma X - [v 0]` on all the sites, which every batch of targets reads.

use std::sync::Arc;

use covariance::simulate::{Room, TooSmooth, joint_draws};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use graph::faults::{self, Place};
use graph::{Class, Failure, Seal, Stage, Summary, WORKSPACE_BYTES, note_scratch};
use operator::Solution;
use ptg::{Form, Home};
use tile::{Cast, Dense, Intact, Original, Precision, Sealed, checksum};

use super::Mapping;

/// The simulation takes the place of a workspace, and is stopped before it would take the node beyond its ceiling.
const ROOM: Room = Room { bytes: WORKSPACE_BYTES as usize, before_taking: note_scratch };

/// A step for each [`Solution`]. The tile has a row for each site in halving order, first for `X` and then for the rest.
/// Any simulated draws follow.
pub(super) struct Solutions {
    pub mapping: Arc<Mapping>,
    pub parts: Vec<Solution>,
    /// Where each site of the factor's order is in the halving order.
    pub places: Sealed<Vec<u32>>,
}

impl TaskClass<1> for Solutions {
    type Task = Seal;
    type State = Option<Dense>;

    const CLASS: Class = Class::Solutions;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.mapping.working_nodes()).map(|node| [node])
    }

    fn home(&self, [node]: [usize; 1]) -> Home {
        Mapping::home_on(node)
    }

    fn rank(&self, [node]: [usize; 1]) -> u64 {
        Stage::Solutions.rank(0, 0, node)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        self.parts.len() + 2
    }

    fn inputs(&self, _: [usize; 1], step: usize) -> Inputs {
        let part = |nth: usize| self.parts.get(nth).map(|part| part.tile);
        inputs(step.checked_sub(1).map_or(Some(Class::Remeasured.at([])), part))
    }

    fn plan(&self, _: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Seal> {
        match inputs {
            [total] if step == 0 && self.mapping.checked(total).is_none() => Plan::Conclude(Summary::Nothing),
            _ if step == 0 => Plan::Skip,
            [Summary::Nothing] => Plan::Skip,
            _ => Plan::Run(Seal::of_last(inputs)),
        }
    }

    /// It never travels: its readers live where it does.
    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, _: [usize; 1], open: &mut Self::State, steps: &[Step<Seal>]) -> Ran {
        let Mapping { setup, data, .. } = &*self.mapping;
        let (width, half) = (self.mapping.width(), self.places.len() * self.mapping.width());
        let mut tile = match open.take() {
            Some(tile) => tile,
            None => {
                let numbers = 2 * half + self.mapping.simulated();
                node.memory.take((numbers * size_of::<f64>()) as u64)?;
                Dense::carrying_zeros(numbers)
            }
        };
        for step in steps {
            let (x, rest) = tile.carried_mut().split_at_mut(half);
            let (residuals, simulated) = rest.split_at_mut(half);
            let Some(part) = self.parts.get(step.index - 1) else {
                for (residuals, &row) in residuals.chunks_mut(width).zip(data.rows.iter()) {
                    (0..setup.data_vectors()).for_each(|nth| residuals[nth] -= setup.value_in_row(nth, row));
                }
                // Nothing else would show a fault in the simulation, so it is done twice.
                let simulated = &mut simulated[..self.mapping.simulated()];
                let first = self.simulate(node, simulated)?;
                if self.simulate(node, simulated)? != first || !self.places.is_intact() {
                    return Err(Failure::Damaged);
                }
                return Seal::finish(Original::verbatim(tile));
            };
            self.add(part, step.operand(0), if part.is_image { residuals } else { x });
            step.task.check(step.operand(0))?;
        }
        *open = Some(tile);
        Ok(None)
    }
}

impl Solutions {
    /// Fills in the [simulated](Mapping::simulated) draws, if there are any, and returns their checksum.
    fn simulate(&self, node: &Node, simulated: &mut [f64]) -> Result<u64, Failure> {
        let Mapping { setup, data, targets, draws, .. } = &*self.mapping;
        if draws.count > 0 {
            let model =
                (setup.covariance.model(), |site| setup.covariance.precise_noise(&data.sites, site).hi);
            let (sites, singles) = ([&*data.sites, &targets.sites], bytemuck::cast_slice_mut(simulated));
            let draw = || joint_draws(sites, model, (draws.count, draws.seed), ROOM, singles);
            node.memory.workspaces().lend_room(draw).map_err(|TooSmooth| Failure::TooSmooth)?;
            faults::expose(Place::Simulated, simulated);
        }
        Ok(checksum(simulated))
    }

    fn add(&self, part: &Solution, vectors: &Cast, rows: &mut [f64]) {
        let (width, places) = (self.mapping.width(), self.places.iter().skip(part.sites.start));
        let vectors = vectors.to_dense();
        for (p, panel) in vectors.panels().enumerate() {
            for (column, &place) in panel.iter().zip(places.clone()).take(part.sites.len()) {
                operator::add(&mut rows[place as usize * width..][p * tile::PANEL..width], column);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use graph::{Allowance, Ceiling, Pool};

    /// Only what the larger block took beyond the smaller one was held against the ceiling.
    #[test]
    fn the_largest_block_is_not_made_beyond_the_ceiling() {
        let ceiling = Ceiling {
            bytes: 336 << 20,
            resident: || 60 << 20,
            release: || (),
            least_blamed: 0,
            ..Ceiling::NONE
        };
        let outcome = |megabytes: &[usize]| {
            Allowance::new(Pool::new(ceiling.bytes, 1, ceiling), 1).watching(|| {
                megabytes.iter().for_each(|block| (ROOM.before_taking)(block << 20));
                Ok(())
            })
        };
        assert_eq!([outcome(&[92, 92]), outcome(&[92, 326])], [Ok(()), Err(Failure::Memory)]);
    }
}
