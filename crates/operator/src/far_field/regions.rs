//! The far field's tree, which is kept with a dataset, and the choice between the far field and every entry.

use std::sync::Arc;

use covariance::Covariance;
use farfield::{ErrorBound, Operator, Outline, Tree};
use geometry::stored::{FEWEST_STORED, Form, Kinds, Life, Survey};
use problem::request::Product;
use problem::setup::Setup;
use problem::{Cached, Ordered, Problem};
use serde::{Deserialize, Serialize};

/// Below this many sites every entry is the cheaper, and nothing is counted.
pub(crate) const FEWEST_SITES: usize = 10_000;
/// From this many sites on a surface the far field is the cheaper, whatever the model. A count would make every node
/// fetch sites from all over the dataset.
const MOST_COUNTED: usize = 100_000;
/// The far field takes this many times as long as its pairs' multiply-adds would, beside a product by every entry.
const OVERHEAD: f64 = 1.6;
/// That product takes this many for each entry of the whole matrix, and one more for each vector.
const EVERY_ENTRY: f64 = 22.0;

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

/// The outline of a stored form, for spans of this many sites.
#[derive(Clone, Serialize, Deserialize)]
struct Outlining(usize);

impl Survey for Outlining {
    type Part = Outline;
    type Total = Outline;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: std::ops::Range<usize>) -> Outline {
        Outline::of_run(&form.unpadded_sites(), sites, self.0)
    }

    fn total(&self, _: &Form, parts: Vec<Outline>) -> Outline {
        parts.into_iter().reduce(|all, next| all.joined(next, self.0)).expect("there is a piece")
    }
}

impl Regions {
    /// Those of a stored form, which has this `order`. It reads no site.
    pub fn of_stored(form: &Form, order: Arc<Ordered>, span: usize) -> Self {
        Self::new(order, span, form.survey(Outlining(span)))
    }

    /// These `kinds` of record, and the one that that adds.
    pub fn kinds(kinds: Kinds) -> Kinds {
        kinds.survey::<Outlining>()
    }

    /// For spans of this many sites, which have that outline.
    pub fn new(order: Arc<Ordered>, span: usize, outline: Outline) -> Self {
        Self { tree: Arc::new(Tree::new(order.clone(), outline)), order, span }
    }

    /// For spans of this many sites, unless the far field cannot be used or is not worth a count. A covariance without an
    /// error bound is always multiplied by every entry.
    pub fn if_possible(
        problem: &Problem,
        setup: &Setup,
        (order, span): (&Arc<Ordered>, usize),
        asked: Option<Product>,
    ) -> Option<Arc<Self>> {
        let n = order.rows.len();
        let matrices = setup.derivatives().map(|(_, derivative)| derivative).chain([&setup.covariance]);
        let is_possible = asked.map_or(n >= FEWEST_SITES, |asked| asked == Product::FarField)
            && matrices.into_iter().all(|matrix| ErrorBound::new(matrix).is_some());
        let make = || Self::new(order.clone(), span, Outline::new(&order.sites, n, span));
        is_possible
            .then(|| problem.cached(|kept: &Self| Arc::ptr_eq(&kept.order, order) && kept.span == span, make))
    }

    /// Whether the far field takes less than every entry, if its two operators have these tolerances.
    pub(super) fn is_cheaper(
        &self,
        setup: &Setup,
        covariance: &Arc<Covariance>,
        tolerances: [f64; 2],
    ) -> bool {
        let (n, sites) = (self.order.rows.len(), &self.order.sites);
        let cost = |(tolerance, vectors)| {
            Operator::new(self.tree.clone(), covariance.clone(), tolerance, vectors)
                .map_or(f64::INFINITY, |it| it.cost_for_a_site())
        };
        let (is_surface, vectors) = (sites.are_on_surfaces(), [setup.vectors(), setup.data_vectors()]);
        // In time the two cost about the same from there, and every entry would have each node read all the sites.
        sites.are_timed() && n >= FEWEST_STORED
            || is_surface && n >= MOST_COUNTED
            || OVERHEAD * tolerances.into_iter().zip(vectors).map(cost).sum::<f64>()
                < n as f64 * (EVERY_ENTRY + vectors[0] as f64)
    }
}
