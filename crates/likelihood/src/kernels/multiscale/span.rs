//! The tasks that take a span's vectors into the wavelet basis and out of it.
//!
//! In that basis a span has the cells of each level in turn, and last the coarse ones.

use std::ops::Range;
use std::sync::Arc;

use ptg::Outcome;
use tile::{Cast, Dense, PANEL};

use super::{Kernels, Open, add};
use crate::graph::Summary;
use crate::graph::multiscale::within;
use crate::multiscale::{Shape, wavelets};

impl Kernels {
    /// Adds what a patch gives to those of its cells that are in the span.
    pub(super) fn spread(
        &self,
        span: usize,
        level: usize,
        cells: &[u32],
        reach: &Cast,
        open: &mut Option<Open>,
    ) {
        let shape = self.evaluation.graph.tiling.shape();
        let sums = self.vectors(open, places(shape, shape.levels, span).end);
        for panel in 0..self.panels_of_vectors() {
            for from in within(cells, shape.cells(level, span)) {
                let to = shape.place(level, span, cells[from] as usize);
                add(&mut sums.squares_mut(panel)[to..], &reach.squares(panel)[from..=from]);
            }
        }
    }

    pub(super) fn spread_coarse(&self, span: usize, t: usize, block: &Cast, open: &mut Option<Open>) {
        let tiling = &self.evaluation.graph.tiling;
        let cells: Vec<_> =
            tiling.sites(t).step_by(PANEL).map(|variable| (variable / PANEL) as u32).collect();
        self.spread(span, tiling.shape().levels, &cells, block, open);
    }

    /// Finishes `X` on a span.
    pub(super) fn synthesize(&self, span: usize, sums: &Dense) -> Outcome<Self> {
        let shape = self.evaluation.graph.tiling.shape();
        let cells = shape.cells(0, span);
        let mut x = self.zeros(cells.len());
        for panel in 0..self.panels_of_vectors() {
            let levels =
                (0..=shape.levels).map(|level| sums.squares(panel)[places(shape, level, span)].to_vec());
            let sites = wavelets::synthesize(&self.evaluation.data.levels, cells.start, levels.collect());
            x.squares_mut(panel).copy_from_slice(&sites);
        }
        self.hold(Summary::Something, x)
    }

    /// Finishes a span's image from `Sigma X`, and takes the check's sums over its sites.
    pub(super) fn analyse(&self, span: usize, x: &Cast, mut product: Dense) -> Outcome<Self> {
        let (tiling, shape) = (&self.evaluation.graph.tiling, self.evaluation.graph.tiling.shape());
        for (vector, (c, site)) in itertools::iproduct!(0..tiling.data_vectors, shape.sites(span).enumerate())
        {
            product.set(vector, c, product.get(vector, c) - self.evaluation.value(vector, site));
        }
        let mut image = self.zeros(places(shape, shape.levels, span).end);
        for panel in 0..self.panels_of_vectors() {
            let levels = wavelets::analyse(
                &self.evaluation.data.levels,
                shape.cells(0, span).start,
                product.squares(panel),
            );
            for (level, cells) in levels.iter().enumerate() {
                image.squares_mut(panel)[places(shape, level, span)].copy_from_slice(cells);
            }
        }
        self.hold(Summary::Sums(Arc::new(self.measure_sites(shape.sites(span), x))), image)
    }

    /// Copies the coarse variables that a span and a block have in common.
    pub(super) fn copy_coarse(&self, t: usize, span: usize, image: &Cast, open: &mut Option<Open>) {
        let (tiling, shape) = (&self.evaluation.graph.tiling, self.evaluation.graph.tiling.shape());
        let own = tiling.sites(t).start / PANEL..tiling.sites(t).end / PANEL;
        let copies = self.vectors(open, own.len());
        for panel in 0..self.panels_of_vectors() {
            for cell in shape.cells(shape.levels, span).filter(|cell| own.contains(cell)) {
                copies.squares_mut(panel)[cell - own.start] =
                    image.squares(panel)[shape.place(shape.levels, span, cell)];
            }
        }
    }
}

/// Where a level's cells are among a span's squares.
fn places(shape: &Shape, level: usize, span: usize) -> Range<usize> {
    let cells = shape.cells(level, span);
    shape.place(level, span, cells.start)..shape.place(level, span, cells.end)
}
