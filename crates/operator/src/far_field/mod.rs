//! `Sigma X` by the [far field](farfield), in time linear in the sites. `journal/decisions/far-field.md` has the argument.
//!
//! There are two operators. A *rough* one multiplies all the vectors, and a *fine* one the data's few again. The check
//! is given the rough product of the probes and the fine product of the data. The two products of the data share no
//! entry, node or sum, so their difference is the witness against faults.
//!
//! The derivatives `D` of `Sigma` together are a second *matrix*, whose two operators give only `X' D X`.
//!
//! The regions of the tree are the spans, and live with them. A *part* is a region, or a union of regions.
//!
//! | class          | a step for each | reads                                 | holds                                     |
//! |----------------|-----------------|---------------------------------------|-------------------------------------------|
//! | `SolutionSize` |                 | its `Probes`, and perhaps the `MeanFit` | the solution's size, and the vectors' sums |
//! | `Tolerances`   | span            | that size                             | what each operator may be off by          |
//! | `Package`      | source          | its `Probes`, or its halves' packages | the moments of a part's larger clusters   |
//! | `Export`       | source          | its `Package` and its `Probes`        | what one other node reads of a part       |
//! | `Distant`      | source          | `Export`s, or `Package`s and `Probes` | what its pairs give to a union            |
//! | `Bundle`       | source          | likewise, and each `Distant` above    | what the fine product reads of those      |
//! | `FineProduct`  |                 | its `Bundle`                          | the fine product on a span                |
//! | `SpanProduct`  | source          | as a `Bundle`, and any `FineProduct`  | `Sigma X` on a span, and the witness      |
//!
//! Only [a few spans](FarField::lends) have a `Bundle` and a `FineProduct`. On the others one task takes both products.

mod loans;
mod matrix;
mod packages;
mod products;
mod regions;
mod sources;
mod tolerances;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use covariance::Covariance;
use farfield::Tree;
use graph::class::{Node, Ran, doubles, finish};
use graph::{Class, LikelihoodGraph, Summary, Tile};
use problem::request::Product;
use problem::setup::Setup;
use problem::{Ordered, Problem};
use ptg::Home;
use tile::{Dense, Intact, STRIP};

use self::matrix::Matrix;
pub(super) use self::regions::FEWEST_SITES;
pub use self::regions::Regions;
use self::sources::{Collecting, Source};
pub use self::tolerances::Aim;
use super::{Operator, Spans, mean_fit, numbers};

/// The covariance is centred if the sites are at most this many ranges across. Beyond that most entries are nearer to
/// zero than to the sill, and many can be dropped.
const MOST_RANGES: f64 = 16.0;

/// On the spans that a node [lends](FarField::lends), the data's vectors have at most so many numbers. The bundles take up to about
/// 700 bytes for each, until the attempt ends.
const MOST_LENT: usize = 32_768;

/// The product by the far field, for one attempt.
#[derive(Clone)]
pub struct FarField {
    setup: Arc<Setup>,
    regions: Arc<Regions>,
    spans: Spans,
    aim: Aim,
    /// Whether any tile but the residuals reads the [terms](Operator::terms).
    keeps_terms: bool,
    /// What both operators of `Sigma` multiply by. If it is centred, the sill's part is added to their products.
    covariance: Arc<Covariance>,
    /// For each part, what its pairs may read. It is listed when it is first asked for.
    sources: Arc<[OnceLock<Vec<Source>>]>,
}

/// `Sigma`, and then any derivatives. One node's classes share these.
type Matrices = Arc<[Matrix]>;

impl Intact for FarField {
    fn is_intact(&self) -> bool {
        self.regions.tree.is_intact()
    }
}

impl FarField {
    /// For vectors on sites in this order. Nothing if every entry is to be taken.
    pub fn if_chosen(
        problem: &Problem,
        setup: Arc<Setup>,
        (order, spans): (&Arc<Ordered>, Spans),
        asked: Option<Product>,
        aim: Aim,
    ) -> Option<Self> {
        let regions = Regions::if_possible(problem, &setup, (order, spans.size), asked)?;
        let longest = setup.covariance.model().fields().map(|field| field.range()).fold(0.0, f64::max);
        let is_long = regions.tree.diameter() <= MOST_RANGES * longest;
        let covariance = if is_long { setup.centred() } else { &setup.covariance }.clone();
        let tolerances = aim.expected_tolerances(&setup, order.rows.len());
        let sources = (0..regions.tree.parts()).map(|_| OnceLock::new()).collect();
        (asked.is_some() || regions.is_cheaper(&setup, &covariance, tolerances)).then_some(Self {
            setup,
            covariance,
            regions,
            spans,
            aim,
            keeps_terms: false,
            sources,
        })
    }

    /// For a graph in which a map reads the [terms](Operator::terms) too, so that they must be kept.
    pub fn keeping_terms(self, keeps_terms: bool) -> Self {
        Self { keeps_terms, ..self }
    }

    /// For the vectors of a second pass, whose terms no map reads. It is run when `|F|` is above its aim, and the rough
    /// operator's error counts in proportion to that.
    pub fn for_second_pass(self, setup: Arc<Setup>) -> Self {
        let aim = Aim { squared_norm: 100.0 * self.aim.squared_norm, is_retry: true, ..self.aim };
        let sources = self.sources.iter().map(|_| OnceLock::new()).collect();
        Self { setup, aim, keeps_terms: false, sources, ..self }
    }

    /// The most bytes that one step reads from another node. An export never has more rows than its span has sites.
    pub fn most_read(&self) -> u64 {
        let widths = [self.setup.vectors(), self.setup.data_vectors()].map(farfield::Operator::width);
        bytes(self.spans.size * (widths[0] + widths[1]))
    }

    fn tree(&self) -> &Tree {
        &self.regions.tree
    }

    /// A union lives with the first span of its second half. So no span has more than one.
    fn home(&self, part: usize) -> Home {
        let second = self.tree().halves(part).map_or(part, |[_, second]| second);
        self.spans.home(self.tree().run(second).start / self.spans.size)
    }

    fn regions_of(&self, node: usize) -> Range<usize> {
        let (spans, regions) = (self.spans.of_node(node), self.tree().regions());
        spans.start.min(regions)..spans.end.min(regions)
    }

    /// The last spans of a member of a gang, whose fine products are tiles of their own. It leaves those to the end, and idle nodes may
    /// borrow them. A second pass has none. No bit depends on it.
    fn lends(&self, node: usize) -> Range<usize> {
        let (own, vectors) = (self.regions_of(node), self.setup.data_vectors());
        let pays = self.spans.nodes > 1 && self.setup.deflated == 0 && farfield::Operator::are_few(vectors);
        own.end - own.len().min(if pays { MOST_LENT / (self.spans.size * vectors) } else { 0 })..own.end
    }
}

impl Operator for FarField {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        let matrices = Matrix::all(self);
        mean_fit::add_to(graph, &self.setup, &self.regions.order, self.spans);
        graph.add(tolerances::SolutionSizes(self.clone()));
        graph.add(tolerances::Tolerances(self.clone()));
        graph.add(Collecting(packages::Packages(matrices.clone())));
        graph.add(Collecting(packages::Exports(matrices.clone())));
        graph.add(Collecting(products::Distant(matrices.clone())));
        graph.add(Collecting(loans::Bundles(matrices.clone())));
        graph.add(loans::FineProducts(matrices.clone()));
        graph.add(Collecting(products::Products(matrices)));
        (0..self.tree().regions()).map(|span| Class::SpanProduct.at([0, span])).collect()
    }

    /// The product's classes take them.
    fn add_forms(&self, _: &mut LikelihoodGraph) -> Vec<Tile> {
        let all =
            itertools::iproduct!(0..self.tree().regions(), 1..=self.setup.derivatives().take(1).count());
        all.map(|(span, matrix)| Class::SpanProduct.at([matrix, span])).collect()
    }

    /// A site of the padding has variance 1, and is independent of all.
    fn terms(&self, span: usize) -> Vec<Tile> {
        let has_sites = span < self.tree().regions();
        vec![if has_sites { Class::SpanProduct.at([0, span]) } else { Class::Probes.at([span]) }]
    }
}

/// Finishes a tile that carries some lists of numbers. Those of an export may be packed, so every bit is kept.
fn carry(node: &Node, summary: Summary, parts: &[&[f64]]) -> Ran {
    finish(summary, node.keep_verbatim(Dense::carrying_numbers(parts))?)
}

/// Of a tile that carries this many numbers.
fn bytes(numbers: usize) -> u64 {
    doubles(STRIP, numbers.div_ceil(STRIP).max(1))
}
