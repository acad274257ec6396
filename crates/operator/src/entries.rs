//! The entries of the covariance matrix, a cell of sites at a time.

use std::sync::Arc;

use covariance::{Covariance, Precise};
use problem::Ordered;
use tile::{PANEL, Square, TwofoldColumn};

/// The matrix of some ordered sites. A site of the padding has variance 1, and is independent of all,
/// whatever the parameters.
#[derive(Clone)]
pub struct Entries {
    /// The sites, in the factor's order.
    pub order: Arc<Ordered>,
    /// What generates their entries.
    pub covariance: Arc<Covariance>,
}

impl Entries {
    /// The squares between cell `a` and the cells from `b` on.
    #[inline]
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

    /// Replaces the covariances of different sites in such squares by the doubles nearest to precise ones.
    pub fn sharpen(&self, precise: &Precise, a: usize, b: usize, squares: &mut [Square]) {
        let (sites, n) = (&self.order.sites, self.order.rows.len());
        let of_cell = |cell: usize| cell * PANEL..n.min((cell + 1) * PANEL);
        for (b, square) in (b..).zip(squares).filter(|&(b, _)| a.max(b) * PANEL < n) {
            let exact = &mut [TwofoldColumn::default(); PANEL][..of_cell(b).len()];
            precise.panel((sites, of_cell(a)), (sites, of_cell(b)), exact);
            let subtracted = self.covariance.subtracted();
            for (c, (column, exact)) in square.iter_mut().zip(exact).enumerate() {
                (0..of_cell(a).len())
                    .filter(|&r| (a, r) != (b, c))
                    .for_each(|r| column[r] = (exact.get(r) - subtracted).hi);
            }
        }
    }
}
