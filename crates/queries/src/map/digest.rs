//! A *digest* stands in for a [parcel](super::parcels) of the data that is far from a node's targets. Every node is sent
//! all digests.

use std::sync::Arc;

use farfield::Rows;
use geometry::Detached;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, inputs};
use graph::{Class, Seal, Stage, Summary};
use ptg::{Form, Home};
use tile::{Dense, Precision, STRIP};

use super::parcels::Parcels;

/// The numbers of one site.
const POINT: usize = size_of::<Detached>() / size_of::<f64>();

/// The parts of a digest's tile, in their order.
pub(super) struct Digest<'a> {
    /// The 1-norm of each column of `X` on the parcel.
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

    pub fn numbers(parcels: &Parcels, parcel: usize) -> usize {
        let (width, sample) = (parcels.mapping.width(), Self::SAMPLE.min(parcels.sites(parcel).len()));
        let nodes = parcels.mapping.new.as_ref().map_or(0, |_| parcels.treecode.nodes_of(parcel));
        POINT * sample + width * (1 + sample + nodes)
    }

    pub fn read(parcels: &Parcels, parcel: usize, numbers: &'a [f64]) -> Self {
        let (width, sample) = (parcels.mapping.width(), Self::SAMPLE.min(parcels.sites(parcel).len()));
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

/// A step for the check's sums, and then one for each tile of the parcel.
pub(super) struct Digests {
    pub parcels: Arc<Parcels>,
    /// Where each parcel's tiles live.
    pub homes: Vec<Home>,
}

impl TaskClass<1> for Digests {
    /// The seal of the tile that a step reads. The last step reads none.
    type Task = Option<Seal>;
    /// The rows of `X`, and of `Sigma X`.
    type State = [Vec<f64>; 2];

    const CLASS: Class = Class::Digest;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.parcels.count()).map(|parcel| [parcel])
    }

    fn home(&self, [parcel]: [usize; 1]) -> Home {
        self.homes[parcel]
    }

    fn rank(&self, [parcel]: [usize; 1]) -> u64 {
        Stage::Solutions.rank(0, parcel, 0)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Solutions.end()
    }

    fn steps(&self, [parcel]: [usize; 1]) -> usize {
        self.parcels.parts[parcel].len() + 2
    }

    fn inputs(&self, [parcel]: [usize; 1], step: usize) -> Inputs {
        let part = |nth: usize| self.parcels.parts[parcel].get(nth).map(|part| part.tile);
        inputs(step.checked_sub(1).map_or(Some(Class::Remeasured.at([])), part))
    }

    fn plan(&self, _: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        match inputs {
            [total] if step == 0 && self.parcels.mapping.checked(total).is_none() => {
                Plan::Conclude(Summary::Nothing)
            }
            _ if step == 0 => Plan::Skip,
            [Summary::Nothing] => Plan::Skip,
            [] => Plan::Run(None),
            _ => Plan::Run(Some(Seal::of_last(inputs))),
        }
    }

    fn bytes(&self, [parcel]: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(STRIP, Digest::numbers(&self.parcels, parcel).div_ceil(STRIP))
    }

    fn run(
        &self,
        node: &Node,
        [parcel]: [usize; 1],
        rows: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        let (parcels, width) = (&*self.parcels, self.parcels.mapping.width());
        rows.iter_mut().for_each(|rows| rows.resize(parcels.sites(parcel).len() * width, 0.0));
        for step in steps {
            let Some(seal) = step.task else { return Seal::finish(node.keep(self.digest(parcel, rows))?) };
            parcels
                .add(step.operand(0), &mut rows[usize::from(parcels.parts[parcel][step.index - 1].is_image)]);
            seal.check(step.operand(0))?;
        }
        Ok(None)
    }
}

impl Digests {
    fn digest(&self, parcel: usize, [x, images]: &mut [Vec<f64>; 2]) -> Dense {
        let (Parcels { mapping, treecode, .. }, sites) = (&*self.parcels, self.parcels.sites(parcel));
        let (width, sample) = (mapping.width(), Digest::sample(sites.len()));
        self.parcels.subtract_data(parcel, images);
        let points = Vec::from_iter(sample.clone().flat_map(|place| self.parcels.point(sites.start + place)));
        let residuals = Vec::from_iter(sample.flat_map(|place| &images[place * width..][..width]).copied());
        let rows = Rows { numbers: x, first: sites.start, width };
        let moments = mapping.new.as_ref().map_or(Vec::new(), |_| treecode.moments_of(parcel, &rows));
        Dense::carrying_numbers(&[&mapping.norms(x), &points, &residuals, &moments])
    }
}
