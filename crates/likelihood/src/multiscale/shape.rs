//! How the multiscale method cuts up its work.

use std::ops::Range;

use geometry::{Hierarchy, SIBLINGS};
use ptg::{Grid, Home};
use tile::PANEL;

use crate::tiling::grid;

/// The coarse matrix takes a cube of its order, and another level takes four times the generating of the last.
const MOST_SITES: [usize; 3] = [10_000, 100_000, 1_500_000];
/// At most this many variables make a patch.
const PATCH: usize = 2_048;
/// A smaller patch would take hardly less time, as it has much the same surroundings to generate.
const FEWEST_BLOCKS: usize = 3;
/// A product generates at most about this many entries, which takes a second or two.
const PRODUCT_ENTRIES: f64 = 6e8;
/// With fewer products than this, a node with many workers could not keep them busy.
const FEWEST_PRODUCTS: usize = 64;

/// In a wider gang a node's products would seldom have the entries that its patches were made from.
const WIDEST_WITNESSING: usize = 8;

/// The shape of one attempt by the multiscale method.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Sites, without the filling.
    pub n: usize,
    /// Nodes in the gang.
    pub nodes: usize,
    /// Levels of details.
    pub levels: usize,
    /// Sites in a *span*: what a tile is to the check.
    pub span: usize,
    /// The pairs of spans are dealt over this grid.
    pub grid: Grid,
    /// A node's pairs are cut into this many parts each way, and each is a *product*.
    pub parts: usize,
}

impl Shape {
    pub(crate) const MOST_LEVELS: usize = 1 + MOST_SITES.len();

    pub(crate) fn choose(n: usize, nodes: usize, levels: Option<usize>) -> Self {
        let grid = grid(nodes);
        let levels = levels.unwrap_or(1 + MOST_SITES.iter().filter(|&&most| n > most).count());
        let span = (n / 256).next_power_of_two().clamp(512, 4_096).max(Hierarchy::sites_in_cell(levels));
        let products = ((n as f64).powi(2) / 2.0 / PRODUCT_ENTRIES).max(FEWEST_PRODUCTS as f64);
        let parts = (products / grid.nodes() as f64).sqrt().ceil() as usize;
        Self { n, nodes, levels, span, grid, parts: parts.clamp(1, n.div_ceil(span * grid.cols)) }
    }

    /// Sites, with the filling.
    pub fn filled(&self) -> usize {
        self.n.next_multiple_of(Hierarchy::sites_in_cell(self.levels))
    }

    /// The order of the coarse matrix.
    pub fn coarse(&self) -> usize {
        self.filled() / self.sites_in_coarse_variable()
    }

    pub(crate) fn sites_in_coarse_variable(&self) -> usize {
        SIBLINGS.pow(self.levels as u32)
    }

    /// How many spans there are.
    pub fn spans(&self) -> usize {
        self.filled().div_ceil(self.span)
    }

    pub(crate) fn sites(&self, span: usize) -> Range<usize> {
        span * self.span..self.filled().min((span + 1) * self.span)
    }

    /// The cells of a level that lie in a span. Those above the top level are the coarse matrix's panels.
    pub(crate) fn cells(&self, level: usize, span: usize) -> Range<usize> {
        let (sites, size) = (self.sites(span), Hierarchy::sites_in_cell(level));
        sites.start / size..sites.end / size
    }

    /// Where a cell is among a span's squares in the wavelet basis, which has each level in turn.
    pub(crate) fn place(&self, level: usize, span: usize, cell: usize) -> usize {
        (0..level).map(|below| self.cells(below, span).len()).sum::<usize>() + cell
            - self.cells(level, span).start
    }

    /// How many blocks there are, at all levels.
    pub(crate) fn blocks(&self) -> usize {
        (0..self.levels).map(|level| self.blocks_in(level)).sum()
    }

    pub(crate) fn blocks_in(&self, level: usize) -> usize {
        self.filled() / Hierarchy::sites_in_cell(level + 1)
    }

    /// How many patches there are, at all levels.
    pub fn patches(&self) -> usize {
        (0..self.levels).map(|level| self.patches_in(level)).sum()
    }

    /// As many for each node, where there are enough blocks. No bit of the factor depends on this.
    pub(crate) fn patches_in(&self, level: usize) -> usize {
        let blocks = self.blocks_in(level);
        // In a gang the upper levels are dear to generate twice. One node remembers them, and may have many workers.
        let most = if self.nodes == 1 { PATCH >> level.saturating_sub(1) } else { PATCH };
        let each = (blocks * SIBLINGS * PANEL).div_ceil(most * self.nodes).next_power_of_two();
        (each * self.nodes).min(blocks / FEWEST_BLOCKS).clamp(1, 1 << self.cuts())
    }

    /// The level of a patch, and its place among those of that level.
    fn level_of(&self, mut patch: usize) -> (usize, usize) {
        let mut level = 0;
        while let Some(later) = patch.checked_sub(self.patches_in(level)) {
            (level, patch) = (level + 1, later);
        }
        (level, patch)
    }

    /// The level of a patch, and its blocks.
    pub(crate) fn patch(&self, patch: usize) -> (usize, Range<usize>) {
        let (level, nth) = self.level_of(patch);
        let part = |index| Hierarchy::part(self.n, self.levels, self.cuts(), index);
        let first = |nth: usize| (nth << self.cuts()) / self.patches_in(level);
        let size = Hierarchy::sites_in_cell(level + 1);
        (level, part(first(nth)).start / size..part(first(nth + 1) - 1).end / size)
    }

    /// A node has a stretch of each level, and of the spans, so that most of what it reaches is its own.
    pub(crate) fn home_of_patch(&self, patch: usize) -> Home {
        let (level, nth) = self.level_of(patch);
        Home { node: nth * self.nodes / self.patches_in(level), strand: patch + level }
    }

    pub(crate) fn home_of_span(&self, span: usize) -> Home {
        Home { node: span * self.nodes / self.spans(), strand: span }
    }

    /// Whether the patches' entries are generated again while the gang waits for the coarse factor. Otherwise their
    /// audits come last, and take what they can from the products.
    pub(crate) fn audits_early(&self) -> bool {
        self.nodes > WIDEST_WITNESSING
    }

    /// How often the sites can be cut in two, in whole cells above the top level.
    fn cuts(&self) -> u32 {
        (self.filled() / Hierarchy::sites_in_cell(self.levels)).ilog2()
    }

    /// The products, counted over the whole grid, along its rows and along its columns.
    pub(crate) fn products(&self) -> (usize, usize) {
        (self.grid.rows * self.parts, self.grid.cols * self.parts)
    }

    /// The most sites on which one step reads vectors: those of a product, of two spans, or about a patch's reach.
    pub(crate) fn most_read(&self) -> usize {
        let (spans, (rows, columns)) = (self.spans(), self.products());
        let in_product = (spans.div_ceil(rows) + spans.div_ceil(columns)).min(spans);
        (in_product.max(3) * self.span).max(self.filled().min(4 * PATCH))
    }

    /// The pairs of spans of a product. Of `(i, j)` and `(j, i)` just one is in any: each span takes the half
    /// that follow it round a ring, so that every product has about as many.
    pub(crate) fn pairs(&self, row: usize, column: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
        let (spans, (rows, columns)) = (self.spans(), self.products());
        let all = itertools::iproduct!((row..spans).step_by(rows), (column..spans).step_by(columns));
        all.filter(move |&(i, j)| {
            let twice_ahead = 2 * ((j + spans - i) % spans);
            twice_ahead < spans || (twice_ahead == spans && i < j)
        })
    }
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use super::*;

    #[test]
    fn every_pair_and_every_block_is_taken_once() {
        for (n, nodes) in iproduct!([1, 700, 5_001, 33_000, 210_000], [1, 3, 21, 300]) {
            let shape = Shape::choose(n, nodes, None);
            let products = iproduct!(0..shape.products().0, 0..shape.products().1);
            let pairs = products.flat_map(|(r, c)| shape.pairs(r, c)).map(|(i, j)| (i.max(j), i.min(j)));
            assert!(pairs.sorted().eq((0..shape.spans()).flat_map(|i| (0..=i).map(move |j| (i, j)))));
            let patches: Vec<_> = (0..shape.patches()).map(|patch| shape.patch(patch)).collect();
            assert!(patches.iter().all(|(_, blocks)| !blocks.is_empty()));
            assert_eq!(patches.iter().map(|(_, blocks)| blocks.len()).sum::<usize>(), shape.blocks());
        }
    }
}
