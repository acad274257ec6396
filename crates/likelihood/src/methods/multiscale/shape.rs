//! How the multiscale method cuts up its work.

use std::ops::Range;

use geometry::{Hierarchy, SIBLINGS};
use ptg::Home;
use tile::PANEL;

use crate::operator::Spans;
use crate::tiled::{Arithmetic, Tiling, grid};

/// The most sites for each number of levels. The coarse matrix then has 2,500 rows or so, and its factor takes about as
/// long as regressing them would.
const MOST_SITES: [usize; 6] = [10_000, 40_000, 160_000, 1_000_000, 4_000_000, 16_000_000];
/// At most this many variables make a patch.
const PATCH: usize = 2_048;
/// A smaller patch would take hardly less time, as it has much the same surroundings to generate.
const FEWEST_BLOCKS: usize = 3;
/// Every node lists the tiles of the coarse matrix.
const MOST_COARSE_TILES: usize = 1_000;
/// The coarse matrix is small, and with fewer tiles a side on each node its factor would only wait for them.
const COARSE_TILES_A_NODE: usize = 7;

/// The shape of one attempt by the multiscale method.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    /// Sites, without the padding.
    pub n: usize,
    /// Nodes in the gang.
    pub nodes: usize,
    /// Levels of details.
    pub levels: usize,
    /// How vectors on the sites are cut up.
    pub spans: Spans,
    /// Of the coarse matrix.
    pub tiling: Tiling,
}

impl Shape {
    pub const MOST_LEVELS: usize = 1 + MOST_SITES.len();

    /// The `levels` and the `tile` of the coarse matrix are chosen too, unless they are given.
    pub fn choose(n: usize, nodes: usize, levels: Option<usize>, tile: Option<usize>) -> Self {
        let levels = levels.unwrap_or(1 + MOST_SITES.iter().filter(|&&most| n > most).count());
        let top_cell = Hierarchy::sites_in_cell(levels);
        let size = (n / 256).next_power_of_two().clamp(512, 4_096).max(top_cell);
        let spans = Spans { sites: n.next_multiple_of(top_cell), size, nodes };
        let order = spans.sites / SIBLINGS.pow(levels as u32);
        let tile = tile.unwrap_or(if order < 2_000 { 128 } else { 256 });
        let tile = tile.clamp(order.div_ceil(MOST_COARSE_TILES), order).next_multiple_of(PANEL);
        let working = (order / tile / COARSE_TILES_A_NODE).pow(2).clamp(1, nodes);
        Self {
            n,
            nodes,
            levels,
            spans,
            tiling: Tiling::new(order, tile, nodes, grid(working), Arithmetic::Double),
        }
    }

    /// Sites, with the padding.
    pub fn padded(&self) -> usize {
        self.spans.sites
    }

    /// Whether any site under a cell of a level is padding.
    pub fn has_padding(&self, level: usize, cell: usize) -> bool {
        (cell + 1) * Hierarchy::sites_in_cell(level) > self.n
    }

    /// The cells above the top level that are in a tile row of the coarse matrix.
    pub fn coarse_cells(&self, t: usize) -> Range<usize> {
        let rows = self.tiling.rows(t);
        rows.start / PANEL..rows.end / PANEL
    }

    /// The tile rows of the coarse matrix that overlap a span.
    pub fn coarse_rows_of(&self, span: usize) -> Range<usize> {
        let (cells, size) = (self.cells(self.levels, span), self.tiling.tile / PANEL);
        cells.start / size..cells.end.div_ceil(size)
    }

    /// The spans that overlap a tile row of the coarse matrix.
    pub fn spans_of(&self, t: usize) -> Range<usize> {
        let (cells, size) = (self.coarse_cells(t), self.spans.size / Hierarchy::sites_in_cell(self.levels));
        cells.start / size..cells.end.div_ceil(size)
    }

    /// The cells of a level that lie in a span. Those above the top level are the coarse matrix's panels.
    pub fn cells(&self, level: usize, span: usize) -> Range<usize> {
        let (sites, size) = (self.spans.range(span), Hierarchy::sites_in_cell(level));
        sites.start / size..sites.end / size
    }

    /// Where a cell is among a span's squares in the wavelet basis, which has each level in turn.
    pub fn place(&self, level: usize, span: usize, cell: usize) -> usize {
        (0..level).map(|below| self.cells(below, span).len()).sum::<usize>() + cell
            - self.cells(level, span).start
    }

    /// Where all of a level's cells are.
    pub fn places(&self, level: usize, span: usize) -> Range<usize> {
        let cells = self.cells(level, span);
        self.place(level, span, cells.start)..self.place(level, span, cells.end)
    }

    /// How many blocks there are, at all levels.
    pub fn blocks(&self) -> usize {
        (0..self.levels).map(|level| self.blocks_in(level)).sum()
    }

    pub fn cells_in(&self, level: usize) -> usize {
        self.padded() / Hierarchy::sites_in_cell(level)
    }

    pub fn blocks_in(&self, level: usize) -> usize {
        self.cells_in(level + 1)
    }

    /// How many patches there are, at all levels.
    pub fn patches(&self) -> usize {
        (0..self.levels).map(|level| self.patches_in(level)).sum()
    }

    /// As many for each node, where there are enough blocks. No bit of the factor depends on this.
    pub fn patches_in(&self, level: usize) -> usize {
        let blocks = self.blocks_in(level);
        // The upper levels have few blocks, and a node may have many workers.
        let most = PATCH >> level.saturating_sub(2).min(2);
        let each = (blocks * SIBLINGS * PANEL).div_ceil(most * self.nodes).next_power_of_two();
        (each * self.nodes).min(blocks / FEWEST_BLOCKS).clamp(1, 1 << self.cuts())
    }

    /// The levels in the order of their patches. All above the first wait for what it hands up, and the finest
    /// level, which waits for nothing, fills that time.
    fn turns(&self) -> impl Iterator<Item = usize> + use<> {
        let levels = self.levels;
        [1, 0].into_iter().filter(move |&level| level < levels).chain(2..levels)
    }

    /// The patches of a level. The level above the top has none, and comes last.
    pub fn patches_of(&self, level: usize) -> Range<usize> {
        let first =
            self.turns().take_while(|&other| other != level).map(|other| self.patches_in(other)).sum();
        first..first + if level < self.levels { self.patches_in(level) } else { 0 }
    }

    /// The patch that has a cell.
    pub fn patch_with(&self, level: usize, cell: usize) -> usize {
        let (mut low, mut high) = (self.patches_of(level).start, self.patches_of(level).end);
        while high - low > 1 {
            let middle = low.midpoint(high);
            *(if self.patch(middle).1.start <= cell / SIBLINGS { &mut low } else { &mut high }) = middle;
        }
        low
    }

    /// The level of a patch, and its place among those of that level.
    fn level_of(&self, mut patch: usize) -> (usize, usize) {
        for level in self.turns() {
            let Some(later) = patch.checked_sub(self.patches_in(level)) else { return (level, patch) };
            patch = later;
        }
        unreachable!("there is such a patch")
    }

    /// The level of a patch, and its blocks.
    pub fn patch(&self, patch: usize) -> (usize, Range<usize>) {
        let (level, nth) = self.level_of(patch);
        let part = |index| Hierarchy::part(self.n, self.levels, self.cuts(), index);
        let first = |nth: usize| (nth << self.cuts()) / self.patches_in(level);
        let size = Hierarchy::sites_in_cell(level + 1);
        (level, part(first(nth)).start / size..part(first(nth + 1) - 1).end / size)
    }

    /// A node has a stretch of each level, and of the spans, so that most of what it reaches is its own.
    pub fn home_of_patch(&self, patch: usize) -> Home {
        let (level, nth) = self.level_of(patch);
        Home { node: nth * self.nodes / self.patches_in(level), strand: patch + level }
    }

    /// How often the sites can be cut in two, in whole cells above the top level.
    fn cuts(&self) -> u32 {
        (self.padded() / Hierarchy::sites_in_cell(self.levels)).ilog2()
    }

    /// The most sites on which one step reads vectors: those of three spans, or about a patch's reach.
    pub fn most_read(&self) -> usize {
        (3 * self.spans.size).max(self.padded().min(4 * PATCH))
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn every_block_is_taken_once() {
        for (n, nodes) in iproduct!([1, 700, 5_001, 33_000, 210_000], [1, 3, 21, 300]) {
            let shape = Shape::choose(n, nodes, None, None);
            let patches: Vec<_> = (0..shape.patches()).map(|patch| shape.patch(patch)).collect();
            assert!(patches.iter().all(|(_, blocks)| !blocks.is_empty()));
            assert_eq!(patches.iter().map(|(_, blocks)| blocks.len()).sum::<usize>(), shape.blocks());
        }
    }
}
