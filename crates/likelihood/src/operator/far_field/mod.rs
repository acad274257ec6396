//! `Sigma X` by the [far field](farfield), in time linear in the sites. `journal/far-field.md` has the argument.
//!
//! There are two operators. A *rough* one multiplies all the vectors, and a *fine* one the data's few again. The check
//! is given the rough product of the probes and the fine product of the data. The two products of the data share no
//! entry, node or sum, so their difference is the witness against faults.
//!
//! Each derivative of `Sigma` is one more *matrix*, with two operators of its own. Of its product only `X' D X` is kept.
//!
//! | class           | a step for each | reads                      | holds                                    |
//! |-----------------|-----------------|----------------------------|------------------------------------------|
//! | `RegionProbes`  | span            | its `Probes`               | `X` on a region, in the tree's order     |
//! | `Tolerances`    | region          | the size of `X` there      | what each operator may be off by         |
//! | `Package`       |                 | its `RegionProbes`         | those, and the moments of its clusters   |
//! | `Export`        |                 | its `Package`              | the part that one other node needs       |
//! | `Distant`       | region          | its `Package`, or `Export` | what the pairs of whole regions give     |
//! | `RegionProduct` | neighbour       | likewise, and `Distant`    | `Sigma X` on a region, and the witness   |
//! | `SpanProduct`   | region          | its `RegionProduct`        | `Sigma X` on a span                      |

mod gather;
mod matrix;
mod packages;
mod products;
mod regions;
mod scatter;
mod tolerances;

use std::ops::Range;
use std::sync::Arc;

use ptg::Home;
use tile::{Dense, STRIP};

use self::matrix::Matrix;
use self::regions::Places;
pub(crate) use self::regions::{FEWEST_SITES, Regions};
pub(crate) use self::tolerances::Aim;
use super::{Operator, Spans};
use crate::graph::class::{Node, Ran, doubles, finish};
use crate::graph::{Class, LikelihoodGraph, Summary, Tile};
use crate::problem::{Ordered, Problem};
use crate::setup::Setup;

/// A package has at most about this many rows for each site of its region.
const PACKAGE_ROWS: usize = 8;

/// The product by the far field, for one attempt.
#[derive(Clone)]
pub(crate) struct FarField {
    setup: Arc<Setup>,
    regions: Arc<Regions>,
    places: Arc<Places>,
    spans: Spans,
    aim: Aim,
}

/// `Sigma`, and then each derivative. One node's classes share these.
type Matrices = Arc<[Matrix]>;

impl FarField {
    /// For vectors on sites in this order.
    pub fn new(problem: &Problem, setup: Arc<Setup>, order: &Arc<Ordered>, spans: Spans, aim: Aim) -> Self {
        let regions = Regions::of(problem);
        let places = Places::of(problem, &regions, order, spans.size);
        Self { setup, regions, places, spans, aim }
    }

    /// The most bytes that one step reads from another node.
    pub fn most_read(&self) -> u64 {
        let data = farfield::Operator::width(self.setup.data_vectors());
        bytes(PACKAGE_ROWS * self.regions.tree.rows(0).len() * (self.width() + data))
    }

    /// The numbers in a row of `X`.
    fn width(&self) -> usize {
        farfield::Operator::width(self.setup.vectors())
    }

    /// The numbers of `X` on a region.
    fn numbers_on(&self, region: usize) -> usize {
        self.regions.tree.rows(region).len() * self.width()
    }

    fn count(&self) -> usize {
        self.regions.tree.regions()
    }

    fn all(&self) -> impl Iterator<Item = [usize; 1]> + Send + use<> {
        (0..self.count()).map(|region| [region])
    }

    /// A node has a stretch of regions, so that many of their neighbours and their spans are its own.
    fn home(&self, region: usize) -> Home {
        Home { node: region * self.spans.nodes / self.count(), strand: region }
    }

    fn regions_of(&self, node: usize) -> Range<usize> {
        let first = |node: usize| (node * self.count()).div_ceil(self.spans.nodes);
        first(node)..first(node + 1)
    }
}

impl Operator for FarField {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        let matrices = Matrix::all(self);
        graph.add(gather::Gather(self.clone()));
        graph.add(tolerances::Tolerances(self.clone()));
        graph.add(packages::Packages(matrices.clone()));
        graph.add(packages::Exports(matrices.clone()));
        graph.add(products::Distant(matrices.clone()));
        graph.add(products::Products(matrices));
        graph.add(scatter::Scatter(self.clone()));
        self.all().map(|[region]| Class::RegionProduct.at([0, region])).collect()
    }

    /// The product's classes take them.
    fn add_forms(&self, _: &mut LikelihoodGraph) -> Vec<Tile> {
        let all = itertools::iproduct!(1..=self.setup.derivatives().count(), 0..self.count());
        all.map(|(matrix, region)| Class::RegionProduct.at([matrix, region])).collect()
    }

    fn terms(&self, span: usize) -> Vec<Tile> {
        vec![Class::SpanProduct.at([span])]
    }
}

/// The numbers of a summary that has some.
fn numbers(summary: &Summary) -> &Arc<[f64]> {
    let Summary::Numbers(numbers) = summary else { unreachable!("this class announces numbers") };
    numbers
}

/// Finishes a tile that carries some lists of numbers.
fn carry(node: &Node, summary: Summary, parts: &[&[f64]]) -> Ran {
    finish(summary, node.keep(Dense::carrying_numbers(parts))?)
}

/// Of a tile that carries this many numbers.
fn bytes(numbers: usize) -> u64 {
    doubles(STRIP, numbers.div_ceil(STRIP).max(1))
}
