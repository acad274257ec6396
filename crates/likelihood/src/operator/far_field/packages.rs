//! The package of each region for both operators, and the part of it that each other node needs.

use std::sync::Arc;

use farfield::{Package, Packing};
use ptg::{Form, Home};
use tile::Precision;

use super::{Matrices, Matrix, bytes, carry, numbers};
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs, whole};
use crate::graph::{Class, Held, Stage, Summary, Tile};

/// What a tile of packages announces: the contents of the rough operator's, and then of the fine one's.
pub(super) type Listing = Arc<[farfield::Contents; 2]>;

pub(super) fn listing(summary: &Summary) -> &Listing {
    let Summary::Packages(listing) = summary else { unreachable!("this class announces packages") };
    listing
}

impl Matrix {
    /// The tile from which a node reads a region's packages.
    pub(super) fn packages_for(&self, region: usize, node: usize) -> Tile {
        if self.field.home(region).node == node {
            Class::Package.at([self.index, region])
        } else {
            Class::Export.at([self.index, region, node])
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

/// A region's whole packages. Its indices are the matrix and the region.
pub(super) struct Packages(pub Matrices);

impl TaskClass<2> for Packages {
    /// The tolerances.
    type Task = Arc<[f64]>;
    type State = ();

    const CLASS: Class = Class::Package;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        itertools::iproduct!(0..self.0.len(), 0..self.0[0].field.count()).map(Into::into)
    }

    fn home(&self, [matrix, region]: [usize; 2]) -> Home {
        self.0[matrix].field.home(region)
    }

    fn rank(&self, [matrix, region]: [usize; 2]) -> u64 {
        Stage::Packages.rank(2 + 2 * matrix, region, 0)
    }

    fn last_reader(&self, _: [usize; 2]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, _: [usize; 2]) -> usize {
        1
    }

    fn inputs(&self, [_, region]: [usize; 2], _: usize) -> Inputs {
        inputs([Class::Tolerances.at([]), Class::RegionProbes.at([region])])
    }

    fn plan(&self, [_, region]: [usize; 2], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(numbers(inputs[0]).clone(), whole([Class::RegionProbes.at([region])]))
    }

    fn bytes(&self, [matrix, _]: [usize; 2], _: Form<Precision>, summary: &Summary) -> u64 {
        self.0[matrix].bytes_of_packages(summary)
    }

    fn run(&self, node: &Node, [matrix, region]: [usize; 2], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let matrix = &self.0[matrix];
        let x = &steps[0].operand(0).carried()[..matrix.field.numbers_on(region)];
        let (operators, vectors) =
            (matrix.operators(steps[0].task), [0, 1].map(|nth| matrix.vectors_of(nth, x)));
        pack(node, [0, 1].map(|nth| operators[nth].prepare(region, &vectors[nth])))
    }
}

/// Its indices are the matrix, the region, and the node that reads it.
pub(super) struct Exports(pub Matrices);

impl TaskClass<3> for Exports {
    /// The tolerances, and what the whole packages have.
    type Task = (Arc<[f64]>, Listing);
    type State = ();

    const CLASS: Class = Class::Export;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 3]> + Send + 'static {
        let field = &self.0[0].field;
        let readers =
            (0..field.spans.nodes).filter(|&other| other != node && !field.regions_of(other).is_empty());
        itertools::iproduct!(0..self.0.len(), field.regions_of(node), readers.collect::<Vec<_>>())
            .map(Into::into)
    }

    fn home(&self, [matrix, region, _]: [usize; 3]) -> Home {
        self.0[matrix].field.home(region)
    }

    fn rank(&self, [matrix, region, reader]: [usize; 3]) -> u64 {
        Stage::Packages.rank(2 + 2 * matrix, region, 1 + reader)
    }

    fn last_reader(&self, _: [usize; 3]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, _: [usize; 3]) -> usize {
        1
    }

    fn inputs(&self, [matrix, region, _]: [usize; 3], _: usize) -> Inputs {
        inputs([Class::Tolerances.at([]), Class::Package.at([matrix, region])])
    }

    fn plan(&self, [matrix, region, _]: [usize; 3], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(
            (numbers(inputs[0]).clone(), listing(inputs[1]).clone()),
            whole([Class::Package.at([matrix, region])]),
        )
    }

    fn bytes(&self, [matrix, ..]: [usize; 3], _: Form<Precision>, summary: &Summary) -> u64 {
        self.0[matrix].bytes_of_packages(summary)
    }

    fn run(
        &self,
        node: &Node,
        [matrix, region, reader]: [usize; 3],
        (): &mut (),
        steps: &[Step<Self::Task>],
    ) -> Ran {
        let ((tolerances, listing), tile) = (steps[0].task, &steps[0].operands[0]);
        let matrix = &self.0[matrix];
        let export = |nth: usize| {
            matrix.operators(tolerances)[nth].export(
                region,
                matrix.open(nth, listing, tile),
                matrix.field.regions_of(reader),
            )
        };
        pack(node, [0, 1].map(export))
    }
}
