//! The package of each region for both operators, and the part of it that each other node needs.

use std::sync::Arc;

use farfield::{Package, Packing};
use ptg::{Form, Home};
use tile::Precision;

use super::{FarField, bytes, carry, numbers};
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs, whole};
use crate::graph::{Class, Held, Stage, Summary, Tile};

/// What a tile of packages announces: the contents of the rough operator's, and then of the fine one's.
pub(super) type Listing = Arc<[farfield::Contents; 2]>;

pub(super) fn listing(summary: &Summary) -> &Listing {
    let Summary::Packages(listing) = summary else { unreachable!("this class announces packages") };
    listing
}

impl FarField {
    /// The tile from which a node reads a region's packages.
    pub(super) fn packages_for(&self, region: usize, node: usize) -> Tile {
        if self.home(region).node == node {
            Class::Package.at([region])
        } else {
            Class::Export.at([region, node])
        }
    }

    /// One operator's package in a tile.
    pub(super) fn open<'a>(&self, operator: usize, listing: &'a Listing, tile: &'a Held) -> Package<'a> {
        let first = operator * listing[0].rows() * self.widths()[0];
        Package { contents: &listing[operator], numbers: &tile.numbers().carried()[first..] }
    }

    fn bytes_of_packages(&self, summary: &Summary) -> u64 {
        bytes(
            listing(summary).iter().zip(self.widths()).map(|(contents, width)| contents.rows() * width).sum(),
        )
    }
}

fn pack(node: &Node, packings: [Packing; 2]) -> Ran {
    let listing = Arc::new(packings.each_ref().map(|packing| packing.contents.clone()));
    carry(node, Summary::Packages(listing), &packings.iter().flat_map(Packing::numbers).collect::<Vec<_>>())
}

/// A region's whole packages.
pub(super) struct Packages(pub FarField);

impl TaskClass<1> for Packages {
    /// The tolerances.
    type Task = Arc<[f64]>;
    type State = ();

    const CLASS: Class = Class::Package;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.all()
    }

    fn home(&self, [region]: [usize; 1]) -> Home {
        self.0.home(region)
    }

    fn rank(&self, [region]: [usize; 1]) -> u64 {
        Stage::Packages.rank(2, region, 0)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Tolerances.at([]), Class::RegionProbes.at(at)])
    }

    fn plan(&self, at: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(numbers(inputs[0]).clone(), whole([Class::RegionProbes.at(at)]))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, summary: &Summary) -> u64 {
        self.0.bytes_of_packages(summary)
    }

    fn run(&self, node: &Node, [region]: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let x = &steps[0].operand(0).carried()[..self.0.numbers_on(region)];
        let ([rough, fine], data) = (self.0.operators(steps[0].task), self.0.data_of(x));
        pack(node, [rough.prepare(region, x), fine.prepare(region, &data)])
    }
}

/// Its indices are the region, and the node that reads it.
pub(super) struct Exports(pub FarField);

impl TaskClass<2> for Exports {
    /// The tolerances, and what the whole packages have.
    type Task = (Arc<[f64]>, Listing);
    type State = ();

    const CLASS: Class = Class::Export;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let readers =
            (0..self.0.spans.nodes).filter(|&other| other != node && !self.0.regions_of(other).is_empty());
        itertools::iproduct!(self.0.regions_of(node), readers.collect::<Vec<_>>()).map(Into::into)
    }

    fn home(&self, [region, _]: [usize; 2]) -> Home {
        self.0.home(region)
    }

    fn rank(&self, [region, reader]: [usize; 2]) -> u64 {
        Stage::Packages.rank(2, region, 1 + reader)
    }

    fn last_reader(&self, _: [usize; 2]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, _: [usize; 2]) -> usize {
        1
    }

    fn inputs(&self, [region, _]: [usize; 2], _: usize) -> Inputs {
        inputs([Class::Tolerances.at([]), Class::Package.at([region])])
    }

    fn plan(&self, [region, _]: [usize; 2], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(
            (numbers(inputs[0]).clone(), listing(inputs[1]).clone()),
            whole([Class::Package.at([region])]),
        )
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, summary: &Summary) -> u64 {
        self.0.bytes_of_packages(summary)
    }

    fn run(&self, node: &Node, [region, reader]: [usize; 2], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let ((tolerances, listing), tile) = (steps[0].task, &steps[0].operands[0]);
        let export = |nth: usize| {
            self.0.operators(tolerances)[nth].export(
                region,
                self.0.open(nth, listing, tile),
                self.0.regions_of(reader),
            )
        };
        pack(node, [0, 1].map(export))
    }
}
