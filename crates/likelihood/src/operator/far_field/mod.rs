//! `Sigma X` by the [far field](farfield), in time linear in the sites. `journal/far-field.md` has the argument.
//!
//! There are two operators. A *rough* one multiplies all the vectors, and a *fine* one the data's few again. The check
//! is given the rough product of the probes and the fine product of the data. The two products of the data share no
//! entry, node or sum, so their difference is the witness against faults.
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
mod packages;
mod products;
mod regions;
mod scatter;
mod tolerances;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ptg::Home;
use tile::{Dense, STRIP};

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
    /// The rough operator and the fine, once their tolerances are known.
    operators: Arc<OnceLock<[farfield::Operator; 2]>>,
}

impl FarField {
    /// For vectors on sites in this order.
    pub fn new(problem: &Problem, setup: Arc<Setup>, order: &Arc<Ordered>, spans: Spans, aim: Aim) -> Self {
        let regions = Regions::of(problem);
        let places = Places::of(problem, &regions, order, spans.size);
        Self { setup, regions, places, spans, aim, operators: Arc::default() }
    }

    /// The most bytes that one step reads from another node.
    pub fn most_read(&self) -> u64 {
        bytes(PACKAGE_ROWS * self.regions.tree.rows(0).len() * self.widths().iter().sum::<usize>())
    }

    /// The numbers in a row of each operator's vectors.
    fn widths(&self) -> [usize; 2] {
        [self.setup.vectors(), self.setup.data_vectors()].map(farfield::Operator::width)
    }

    /// The numbers in a region's vectors, for the rough operator.
    fn numbers_on(&self, region: usize) -> usize {
        self.regions.tree.rows(region).len() * self.widths()[0]
    }

    /// The data's vectors among all, with the fine operator's width.
    fn data_of(&self, x: &[f64]) -> Vec<f64> {
        let ([all, width], data) = (self.widths(), self.setup.data_vectors());
        let row = |row: &[f64], lane: usize| if lane < data { row[lane] } else { 0.0 };
        x.chunks(all).flat_map(|all| (0..width).map(move |lane| row(all, lane))).collect()
    }

    /// From the summary of the `Tolerances`.
    fn operators(&self, tolerances: &[f64]) -> &[farfield::Operator; 2] {
        let operator = |nth: usize| {
            farfield::Operator::new(
                self.regions.tree.clone(),
                self.setup.covariance.clone(),
                tolerances[nth],
                self.widths()[nth],
            )
        };
        self.operators
            .get_or_init(|| [0, 1].map(|nth| operator(nth).expect("it was chosen, so it has a bound")))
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
        // Each node's graph has operators of its own.
        let own = Self { operators: Arc::default(), ..self.clone() };
        graph.add(gather::Gather(own.clone()));
        graph.add(tolerances::Tolerances(own.clone()));
        graph.add(packages::Packages(own.clone()));
        graph.add(packages::Exports(own.clone()));
        graph.add(products::Distant(own.clone()));
        graph.add(products::Products(own.clone()));
        graph.add(scatter::Scatter(own));
        self.all().map(|at| Class::RegionProduct.at(at)).collect()
    }

    fn add_forms(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        let (products, order) = (super::Products::new(self.spans), self.places.order().clone());
        graph.add(super::forms::Forms { products, setup: self.setup.clone(), order });
        products.all().map(|at| Class::DerivativeForm.at(at)).collect()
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
