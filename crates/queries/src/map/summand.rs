//! A parcel's *summand* in the moments of a group that it is in. It is taken from the sites, as the moments of any box are.

use std::sync::Arc;

use farfield::Rows;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, inputs};
use graph::{Class, Seal, Stage, Summary, Tile};
use ptg::{Form, Home};
use tile::{Dense, Precision, STRIP};

use super::parcels::Parcels;

/// Its indices are the parcel and the group's tier. It has a step for the check's sums, one for each tile of `X`, and one to finish.
pub(super) struct Summands(pub Arc<Parcels>);

impl Summands {
    fn tiles(&self, parcel: usize) -> impl Iterator<Item = Tile> {
        self.0.parts[parcel].iter().filter(|part| !part.is_image).map(|part| part.tile)
    }

    fn numbers(&self, [parcel, tier]: [usize; 2]) -> usize {
        self.0.moments(self.0.forest().above(parcel, tier))
    }
}

impl TaskClass<2> for Summands {
    /// The seal of the tile that a step reads. The last step reads none.
    type Task = Option<Seal>;
    /// The rows of `X`.
    type State = Vec<f64>;

    const CLASS: Class = Class::Summand;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let own = (0..self.0.count()).filter(|&parcel| self.0.owners[parcel].node == node);
        let all = itertools::iproduct!(own, 1..self.0.forest().tiers()).map(<[usize; 2]>::from);
        Vec::from_iter(all.filter(|&at| self.numbers(at) > 0)).into_iter()
    }

    fn home(&self, [parcel, _]: [usize; 2]) -> Home {
        self.0.owners[parcel]
    }

    fn rank(&self, [parcel, tier]: [usize; 2]) -> u64 {
        Stage::Solutions.rank(0, parcel, tier)
    }

    fn last_reader(&self, _: [usize; 2]) -> u64 {
        Stage::Solutions.end()
    }

    fn steps(&self, [parcel, _]: [usize; 2]) -> usize {
        self.tiles(parcel).count() + 2
    }

    fn inputs(&self, [parcel, _]: [usize; 2], step: usize) -> Inputs {
        inputs(step.checked_sub(1).map_or(Some(Class::Remeasured.at([])), |nth| self.tiles(parcel).nth(nth)))
    }

    fn plan(&self, _: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        self.0.plan_once_checked(step, inputs)
    }

    fn bytes(&self, at: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(STRIP, self.numbers(at).div_ceil(STRIP))
    }

    fn run(
        &self,
        node: &Node,
        [parcel, tier]: [usize; 2],
        x: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        let (parcels, sites, width) = (&*self.0, self.0.sites(parcel), self.0.mapping.width());
        x.resize(sites.len() * width, 0.0);
        for step in steps {
            let Some(seal) = step.task else {
                let rows = Rows { numbers: x, first: sites.start, width };
                let moments = parcels.treecode.moments_of(parcels.forest().above(parcel, tier), sites, &rows);
                return Seal::finish(node.keep(Dense::carrying_numbers(&[&moments]))?);
            };
            parcels.add(step.operand(0), x);
            seal.check(step.operand(0))?;
        }
        Ok(None)
    }
}
