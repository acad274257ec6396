//! The far field's tree, which is kept with a dataset, and the choice between the far field and every entry.

use std::sync::Arc;

use farfield::{ErrorBound, Operator, Outline, Tree};
use problem::request::Product;
use problem::setup::Setup;
use problem::{Cached, Ordered, Problem};

/// Below this many sites every entry is the cheaper, and nothing is counted.
pub(crate) const FEWEST_SITES: usize = 10_000;
/// From this many sites on a surface the far field is the cheaper, whatever the model. A count would make every node
/// fetch sites from all over the dataset.
const MOST_COUNTED: usize = 100_000;
/// What an entry of each operator costs, beside one of the product by every entry.
const COSTS: [f64; 2] = [1.6, 0.3];

/// The tree whose regions are the spans of one order, less its padding. It does not depend on the gang.
pub struct Regions {
    /// The sites, in the factor's order.
    pub order: Arc<Ordered>,
    span: usize,
    /// The far field's clusters of them.
    pub tree: Arc<Tree>,
}

impl Cached for Regions {
    fn heap_bytes(&self) -> usize {
        self.tree.heap_bytes()
    }
}

impl Regions {
    /// For spans of this many sites, which have that outline.
    pub fn new(order: Arc<Ordered>, span: usize, outline: Outline) -> Self {
        Self { tree: Arc::new(Tree::new(order.clone(), outline)), order, span }
    }

    /// For spans of this many sites, if the far field was asked for or takes less by a count of entries at these
    /// `tolerances`. A covariance
    /// without an error bound, or among sites with four coordinates, is always multiplied by every entry.
    pub fn if_chosen(
        problem: &Problem,
        setup: &Setup,
        (order, span): (&Arc<Ordered>, usize),
        asked: Option<Product>,
        tolerances: [f64; 2],
    ) -> Option<Arc<Self>> {
        let n = order.rows.len();
        let is_possible = asked.map_or(n >= FEWEST_SITES, |asked| asked == Product::FarField)
            && !order.sites.has_fourth()
            && setup.derivatives().all(|(_, derivative)| ErrorBound::new(derivative).is_some());
        let bound = is_possible.then(|| ErrorBound::new(&setup.covariance))??;
        let make = || Self::new(order.clone(), span, Outline::new(&order.sites, n, span));
        let regions =
            problem.cached(|kept: &Self| Arc::ptr_eq(&kept.order, order) && kept.span == span, make);
        let cost = |(tolerance, cost)| cost * Operator::entries_for_a_site(&regions.tree, &bound, tolerance);
        let is_surface = order.sites.parts_used() <= 2 || order.sites.degrees().is_some();
        let is_plain = asked.is_some() || is_surface && n >= MOST_COUNTED;
        (is_plain || tolerances.into_iter().zip(COSTS).map(cost).sum::<f64>() < n as f64 / 2.0)
            .then_some(regions)
    }
}
