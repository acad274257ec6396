//! A matrix in space times whole vectors, by the far field.

use std::sync::Arc;

use covariance::Covariance;
use farfield::{Errors, Operator, Outline, Tree};
use geometry::{Hierarchy, Sites};
use graph::Failure;
use tile::rows::Rows;

/// The levels of the hierarchy whose top cells are the far field's regions.
const LEVELS: usize = 4;

/// The stations in the far field's own order.
#[derive(Clone)]
pub struct FarField {
    /// The station at each place.
    order: Arc<[u32]>,
    pub tree: Arc<Tree>,
}

impl FarField {
    pub fn new(sites: &Sites) -> Self {
        let order = Hierarchy::new(sites, LEVELS).rows;
        let sites = Arc::new(sites.select(&order));
        let outline = Outline::new(&sites, sites.len(), Hierarchy::sites_in_cell(LEVELS));
        Self { order: order.into(), tree: Tree::new(sites, outline).into() }
    }

    /// See [`Tree::loosened`].
    pub fn loosened(&self) -> Self {
        Self { order: self.order.clone(), tree: self.tree.loosened().into() }
    }

    /// For at most so many `columns`. No block's error has a norm above the `tolerance`.
    pub fn product(&self, covariance: &Arc<Covariance>, tolerance: f64, columns: usize) -> Product {
        let operator = Operator::new(self.tree.clone(), covariance.clone(), tolerance, columns);
        Product { order: self.order.clone(), operator: operator.expect("a Matérn has a far field") }
    }
}

pub struct Product {
    order: Arc<[u32]>,
    operator: Operator,
}

impl Product {
    /// One whose errors say nothing of each vector, which is quicker.
    pub fn for_probes(self) -> Self {
        Self { operator: self.operator.without_weights(), ..self }
    }

    pub fn times(&self, x: &Rows) -> Result<(Rows, Errors), Failure> {
        let mut y = Rows::zeros(x.count(), x.width());
        let errors =
            self.operator.times(&self.order, x.entries(), y.entries_mut()).ok_or(Failure::Damaged)?;
        Ok((y, errors))
    }
}
