//! A *digest* stands in for a [parcel](super::parcels) of the data, or a group of parcels, that is far from a node's targets.

use std::sync::Arc;

use farfield::Rows;
use geometry::Detached;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, inputs};
use graph::{Class, Seal, Stage, Summary, Tile};
use itertools::Itertools;
use ptg::{Form, Home};
use tile::{Dense, Precision, STRIP};

use super::parcels::Parcels;

/// The numbers of one site.
const POINT: usize = size_of::<Detached>() / size_of::<f64>();

/// The parts of a digest's tile, in their order.
pub(super) struct Digest<'a> {
    /// The 1-norm of each column of `X` on its sites.
    pub norms: &'a [f64],
    /// A sample of its sites, in an order in which any first few are evenly spread.
    pub points: &'a [Detached],
    /// The rows of `Sigma X - [v 0]` at those sites.
    pub residuals: &'a [f64],
    /// The treecode's moments of `X`, if there are new sites.
    pub moments: &'a [f64],
}

impl<'a> Digest<'a> {
    /// The sites in a sample.
    pub const SAMPLE: usize = 256;

    pub fn numbers(parcels: &Parcels, number: usize) -> usize {
        let residuals = parcels.mapping.width() * Self::SAMPLE.min(parcels.sites(number).len());
        Self::before_residuals(parcels, number) + residuals + parcels.moments(number)
    }

    pub fn before_residuals(parcels: &Parcels, number: usize) -> usize {
        parcels.mapping.width() + POINT * Self::SAMPLE.min(parcels.sites(number).len())
    }

    pub fn read(parcels: &Parcels, number: usize, numbers: &'a [f64]) -> Self {
        let (width, sample) = (parcels.mapping.width(), Self::SAMPLE.min(parcels.sites(number).len()));
        let (norms, rest) = numbers.split_at(width);
        let (points, rest) = rest.split_at(POINT * sample);
        let (residuals, moments) = rest.split_at(width * sample);
        Self { norms, points: points.as_chunks().0, residuals, moments }
    }

    /// The places of the sample among so many sites.
    fn sample(sites: usize) -> impl Iterator<Item = usize> + Clone {
        let place = move |nth: usize| {
            let spread = nth.reverse_bits() >> (usize::BITS - Self::SAMPLE.ilog2());
            if sites < Self::SAMPLE { nth } else { (2 * spread + 1) * sites / (2 * Self::SAMPLE) }
        };
        (0..Self::SAMPLE.min(sites)).map(place)
    }
}

/// Its index is a box of the forest. It has a step for the check's sums, one for each tile that it is made from, and one to finish.
pub(super) struct Digests(pub Arc<Parcels>);

impl Digests {
    /// A parcel's is made from its solutions. A group's is made from its members' digests, and then its parcels' summands.
    fn source(&self, number: usize, nth: usize) -> Option<Tile> {
        let forest = self.0.forest();
        let (members, (tier, _)) = (forest.members(number), forest.place(number));
        match nth.checked_sub(members.len()) {
            _ if nth >= self.sources(number) => None,
            _ if tier == 0 => Some(self.0.parts[number][nth].tile),
            None => Some(Class::Digest.at([members.start + nth])),
            Some(nth) => Some(Class::Summand.at([forest.runs(number).start + nth, tier])),
        }
    }

    fn sources(&self, number: usize) -> usize {
        let forest = self.0.forest();
        let summands = if self.0.moments(number) > 0 { forest.runs(number).len() } else { 0 };
        self.0.parts.get(number).map_or(forest.members(number).len() + summands, Vec::len)
    }
}

impl TaskClass<1> for Digests {
    /// The seal of the tile that a step reads. The last step reads none.
    type Task = Option<Seal>;
    /// A parcel has the rows of `X`, and of `Sigma X`. A group has its moments, and then its members' digests.
    type State = [Vec<f64>; 2];

    const CLASS: Class = Class::Digest;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.forest().count()).map(|number| [number])
    }

    /// The groups that begin with one parcel live with different ones.
    fn home(&self, [number]: [usize; 1]) -> Home {
        let parcels = self.0.forest().runs(number);
        self.0.owners[parcels.start + parcels.len() / 2]
    }

    fn rank(&self, [number]: [usize; 1]) -> u64 {
        Stage::Solutions.rank(0, number, 0)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Solutions.end()
    }

    fn steps(&self, [number]: [usize; 1]) -> usize {
        self.sources(number) + 2
    }

    fn inputs(&self, [number]: [usize; 1], step: usize) -> Inputs {
        inputs(step.checked_sub(1).map_or(Some(Class::Remeasured.at([])), |nth| self.source(number, nth)))
    }

    fn plan(&self, _: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        self.0.plan_once_checked(step, inputs)
    }

    fn bytes(&self, [number]: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(STRIP, Digest::numbers(&self.0, number).div_ceil(STRIP))
    }

    fn run(
        &self,
        node: &Node,
        [number]: [usize; 1],
        state: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        let (parcels, members) = (&*self.0, self.0.forest().members(number));
        match members.is_empty() {
            true => state
                .iter_mut()
                .for_each(|it| it.resize(parcels.sites(number).len() * parcels.mapping.width(), 0.0)),
            false => state[0].resize(parcels.moments(number), 0.0),
        }
        for step in steps {
            let Some(seal) = step.task else {
                let digest = if members.is_empty() {
                    self.of_parcel(number, state)
                } else {
                    self.of_group(number, state)
                };
                return Seal::finish(node.keep(digest)?);
            };
            let (tile, nth) = (step.operand(0), step.index - 1);
            match members.clone().nth(nth) {
                _ if members.is_empty() => {
                    parcels.add(tile, &mut state[usize::from(parcels.parts[number][nth].is_image)]);
                }
                Some(member) => state[1].extend(&tile.carried()[..Digest::numbers(parcels, member)]),
                None => operator::add(&mut state[0], tile.carried()),
            }
            seal.check(tile)?;
        }
        Ok(None)
    }
}

impl Digests {
    fn of_parcel(&self, parcel: usize, [x, images]: &mut [Vec<f64>; 2]) -> Dense {
        let (Parcels { mapping, treecode, .. }, sites) = (&*self.0, self.0.sites(parcel));
        let (width, sample) = (mapping.width(), Digest::sample(sites.len()));
        self.0.subtract_data(parcel, images);
        let points = Vec::from_iter(sample.clone().flat_map(|place| self.0.point(sites.start + place)));
        let residuals = Vec::from_iter(sample.flat_map(|place| &images[place * width..][..width]).copied());
        let rows = Rows { numbers: x, first: sites.start, width };
        let moments = mapping.new.as_ref().map_or(Vec::new(), |_| treecode.moments_of(parcel, sites, &rows));
        Dense::carrying_numbers(&[&mapping.norms(x), &points, &residuals, &moments])
    }

    /// Its sample takes from its members' in turn.
    fn of_group(&self, group: usize, [moments, of_members]: &[Vec<f64>; 2]) -> Dense {
        let (parcels, width, mut rest) = (&*self.0, self.0.mapping.width(), &of_members[..]);
        let read = |member: usize| {
            let own = rest.split_off(..Digest::numbers(parcels, member)).expect("each has been added");
            Digest::read(parcels, member, own)
        };
        let (members, mut norms) =
            (parcels.forest().members(group).map(read).collect_vec(), vec![0.0; width]);
        members.iter().for_each(|member| operator::add(&mut norms, member.norms));
        let in_turn = itertools::iproduct!(0..Digest::SAMPLE, &members);
        let sample = in_turn.filter(|(nth, it)| *nth < it.points.len()).take(Digest::SAMPLE);
        let points = Vec::from_iter(sample.clone().flat_map(|(nth, it)| it.points[nth]));
        let residuals =
            Vec::from_iter(sample.flat_map(|(nth, it)| &it.residuals[nth * width..][..width]).copied());
        Dense::carrying_numbers(&[&norms, &points, &residuals, moments])
    }
}
