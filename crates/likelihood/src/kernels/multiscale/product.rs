//! `Sigma X`, with every entry of the lower half generated afresh and used both ways.

use arrayvec::ArrayVec;
use geometry::SIBLINGS;
use ptg::Outcome;
use tile::{BLANK, Cast, Dense, Fingerprint, PANEL};

use super::{Kernels, Open, add, failed};
use crate::faults::{self, Place};
use crate::graph::{Failure, Summary};

/// The cells along a side of what is generated at once. It stays in the second-level cache.
const SIDE: usize = 2 * SIBLINGS;

/// A product that is being worked on.
#[derive(Default)]
pub struct Product {
    /// Vectors on each of some spans, in order.
    spans: Vec<(u32, Dense)>,
    /// The pairs of spans that have gone into them.
    pairs: Vec<(usize, usize)>,
    /// Of the entries of those, on and below the diagonal.
    entries: Fingerprint,
}

impl Kernels {
    /// Adds `Sigma_ij X_j` to span `i` and, unless they are one, `Sigma_ji X_i` to span `j`.
    pub(super) fn multiply(&self, [i, j]: [usize; 2], [x_i, x_j]: [&Cast; 2], open: &mut Option<Open>) {
        let shape = self.evaluation.graph.tiling.shape();
        let Open::Product(Product { spans, pairs, entries }) =
            open.get_or_insert(Open::Product(Product::default()))
        else {
            unreachable!("only a product takes pairs of spans")
        };
        pairs.push((i, j));
        for span in [i, j] {
            if let Err(place) = spans.binary_search_by_key(&(span as u32), |entry| entry.0) {
                spans.insert(place, (span as u32, self.zeros(shape.cells(0, span).len())));
            }
        }
        let [y_i, y_j] = [i, j].map(|span| spans.partition_point(|entry| entry.0 < span as u32));
        let (rows, columns, mut block) = (shape.cells(0, i), shape.cells(0, j), vec![BLANK; SIDE * SIDE]);
        for r in (0..rows.len()).step_by(SIDE) {
            for c in (0..if i == j { r + 1 } else { columns.len() }).step_by(SIDE) {
                let (height, width) = (SIDE.min(rows.len() - r), SIDE.min(columns.len() - c));
                for (row, squares) in (r..r + height).zip(block.chunks_mut(SIDE)) {
                    let squares = &mut squares[..width];
                    self.shared.matrix.generate(rows.start + row, columns.start + c, squares);
                    faults::expose(Place::Multiplied, squares.as_flattened_mut().as_flattened_mut());
                    for panel in 0..self.panels_of_vectors() {
                        let sum = &mut spans[y_i].1.squares_mut(panel)[row];
                        tile::add_products_transposed(sum, &x_j.squares(panel)[c..c + width], squares);
                    }
                }
                for panel in (0..self.panels_of_vectors()).filter(|_| (i, r) != (j, c)) {
                    for (column, sum) in spans[y_j].1.squares_mut(panel)[c..c + width].iter_mut().enumerate()
                    {
                        tile::add_products(sum, &x_i.squares(panel)[r..r + height], &block[column..], SIDE);
                    }
                }
                // After their last use, so that no change to them can slip in between.
                let used: ArrayVec<_, SIDE> =
                    block.chunks(SIDE).take(height).map(|row| &row[..width]).collect();
                *entries += self.witnessed().note([rows.start + r, columns.start + c], &used);
            }
        }
    }

    /// Puts a product's spans side by side.
    pub(super) fn close_product(&self, row: usize, column: usize, open: Option<Open>) -> Outcome<Self> {
        let shape = self.evaluation.graph.tiling.shape();
        let Product { spans, pairs, entries } =
            if let Some(Open::Product(product)) = open { product } else { Product::default() };
        // A pair that is lost or doubled is so both ways, and leaves no asymmetry for the probes to see.
        if !shape.pairs(row, column).eq(pairs) {
            return failed(Failure::Damaged);
        }
        if spans.is_empty() {
            return Outcome::Finished(Summary::Nothing, None);
        }
        let cells = shape.span / PANEL;
        let mut product = self.zeros(spans.len() * cells);
        for (panel, (place, (_, part))) in
            itertools::iproduct!(0..self.panels_of_vectors(), spans.iter().enumerate())
        {
            let part = part.squares(panel);
            product.squares_mut(panel)[place * cells..][..part.len()].copy_from_slice(part);
        }
        self.hold(Summary::Product { spans: spans.iter().map(|entry| entry.0).collect(), entries }, product)
    }

    /// Adds one span of a product to a share.
    pub(super) fn take(&self, span: usize, spans: &[u32], product: &Cast, open: &mut Option<Open>) {
        let shape = self.evaluation.graph.tiling.shape();
        let first = spans.partition_point(|&other| other < span as u32) * shape.span / PANEL;
        let share = self.vectors(open, shape.cells(0, span).len());
        for panel in 0..self.panels_of_vectors() {
            add(share.squares_mut(panel), &product.squares(panel)[first..]);
        }
    }
}
