//! The entries of the covariance matrix, a cell of sites at a time.

use std::sync::Arc;

use covariance::Covariance;
use tile::{PANEL, Square};

use crate::problem::Ordered;

/// The matrix of some ordered sites. A site of the padding has variance 1, and is independent of all,
/// whatever the parameters.
#[derive(Clone)]
pub(crate) struct Entries {
    pub order: Arc<Ordered>,
    pub covariance: Arc<Covariance>,
}

impl Entries {
    /// The squares between cell `a` and the cells from `b` on.
    pub fn generate(&self, a: usize, b: usize, squares: &mut [Square]) {
        let (panel, n) = (squares.as_flattened_mut(), self.order.rows.len());
        let (rows, columns) = (a * PANEL..(a + 1) * PANEL, b * PANEL..b * PANEL + panel.len());
        self.covariance.panel(&self.order.sites, rows.start, columns.start, panel);
        if rows.end.max(columns.end) > n {
            for (j, entries) in columns.zip(panel) {
                let padding = rows.clone().zip(entries).filter(|&(i, _)| i.max(j) >= n);
                padding.for_each(|(i, entry)| *entry = f64::from(i == j && !self.covariance.is_derivative()));
            }
        }
    }
}
