//! What the far field keeps with a dataset: its tree, and where the sites of each span lie in that.

use std::sync::Arc;

use farfield::{ErrorBound, Operator, Tree};
use itertools::Itertools;

use crate::problem::{Cached, Ordered, Problem};
use crate::request::Product;
use crate::setup::Setup;

/// A region has at least about this many sites, unless that makes fewer than [`FEWEST_REGIONS`].
const SMALL_REGION: usize = 3_000;
/// Beyond this many regions they grow, up to [`LARGE_REGION`] sites, as each costs every node some messages.
const USUAL_REGIONS: usize = 64;
const LARGE_REGION: usize = 16_384;
/// So that a test on a few hundred sites has distant regions too.
const FEWEST_REGIONS: usize = 8;

/// Below this many sites every entry is the cheaper, and nothing is counted.
pub(crate) const FEWEST_SITES: usize = 10_000;
/// The usual tolerances of the two operators, and what an entry of each costs beside one of the product by every entry.
const USUAL: [(f64, f64); 2] = [(1e-6, 1.6), (1e-12, 0.3)];

/// A dataset's tree. It does not depend on the gang, or on the order of the method that uses it.
pub(crate) struct Regions {
    pub(super) tree: Arc<Tree>,
}

impl Cached for Regions {
    fn heap_bytes(&self) -> usize {
        self.tree.heap_bytes()
    }
}

impl Regions {
    pub(super) fn of(problem: &Problem) -> Arc<Self> {
        let sites = problem.dataset().sites();
        let make = || Self { tree: Arc::new(Tree::new(sites, Self::count(sites.len()))) };
        problem.cached(|_| true, make)
    }

    /// How many there are for `n` sites.
    pub fn count(n: usize) -> usize {
        let wanted = (n / SMALL_REGION).clamp(FEWEST_REGIONS, USUAL_REGIONS).max(2 * n / LARGE_REGION);
        1 << wanted.min(n).ilog2()
    }

    /// The product that was asked for, or else the one that takes less by a count of entries. A covariance
    /// without an error bound, or among sites with four coordinates, is always multiplied by every entry.
    pub fn choose(problem: &Problem, setup: &Setup, asked: Option<Product>) -> Product {
        let n = problem.dataset().len();
        let is_possible = asked.map_or(n >= FEWEST_SITES, |asked| asked == Product::FarField)
            && (asked.is_some() || !is_too_sharp(setup, n))
            && !problem.dataset().sites().has_fourth();
        let is_cheaper = |bound: ErrorBound| {
            let tree = &Self::of(problem).tree;
            let cost = |(tolerance, cost)| cost * Operator::entries_for_a_site(tree, &bound, tolerance);
            asked.is_some() || USUAL.map(cost).iter().sum::<f64>() < n as f64 / 2.0
        };
        let has_bounds = || setup.derivatives().all(|(_, derivative)| ErrorBound::new(derivative).is_some());
        match is_possible && has_bounds() && ErrorBound::new(&setup.covariance).is_some_and(is_cheaper) {
            true => Product::FarField,
            false => Product::EveryEntry,
        }
    }
}

/// Without noise, the closest sites of a smooth field magnify the far field's rounding beyond the tolerance
/// (`journal/rounding.md`). The check would find that, but only after an attempt. Larger datasets still try.
fn is_too_sharp(setup: &Setup, sites: usize) -> bool {
    let model = setup.covariance.model();
    sites <= 200_000 && setup.least_noise < 1e-8 && model.family().smoothness(model.shape()) > 0.75
}

/// Where the sites of one order lie in the tree.
pub(super) struct Places {
    order: Arc<Ordered>,
    span: usize,
    /// For each site but the padding, its region and its row there.
    sites: Vec<[u32; 2]>,
    /// For each region, the spans that have some of its sites.
    pub spans: Vec<Vec<usize>>,
    /// For each span, the regions that have some of its sites.
    pub regions: Vec<Vec<usize>>,
}

impl Cached for Places {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.sites)
    }
}

impl Places {
    /// For spans of this many sites.
    pub fn of(problem: &Problem, regions: &Regions, order: &Arc<Ordered>, span: usize) -> Arc<Self> {
        let make = || {
            let mut by_row = vec![[0; 2]; order.rows.len()];
            for region in 0..regions.tree.regions() {
                let rows = regions.tree.rows(region).iter().zip(0..);
                rows.for_each(|(&row, place)| by_row[row as usize] = [region as u32, place]);
            }
            let sites: Vec<_> = order.rows.iter().map(|&row| by_row[row as usize]).collect();
            let met = |sites: &[[u32; 2]]| {
                sites.iter().map(|site| site[0] as usize).dedup().sorted().dedup().collect()
            };
            let mut of_spans: Vec<Vec<usize>> = sites.chunks(span).map(met).collect();
            of_spans.resize(order.sites.len().div_ceil(span), Vec::new());
            let mut spans = vec![Vec::new(); regions.tree.regions()];
            for (span, regions) in of_spans.iter().enumerate() {
                regions.iter().for_each(|&region| spans[region].push(span));
            }
            Self { order: order.clone(), span, sites, spans, regions: of_spans }
        };
        problem.cached(|kept: &Self| Arc::ptr_eq(&kept.order, order) && kept.span == span, make)
    }

    /// The sites that a span and a region have in common: the place of each in the one and in the other.
    pub fn shared(&self, span: usize, region: usize) -> impl Iterator<Item = (usize, usize)> {
        let sites = self.sites.iter().skip(span * self.span).take(self.span).enumerate();
        sites
            .filter(move |(_, site)| site[0] as usize == region)
            .map(|(column, site)| (column, site[1] as usize))
    }

    /// The sites, without the padding.
    pub fn sites(&self) -> usize {
        self.sites.len()
    }

    /// The order that these are the places of.
    pub fn order(&self) -> &Ordered {
        &self.order
    }
}
