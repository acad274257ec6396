//! How the multiscale method cuts up its work.

use std::ops::Range;

use geometry::{Hierarchy, SIBLINGS};
use ptg::Home;
use tile::PANEL;

use crate::operator::Spans;
use crate::tiled::{Arithmetic, Tiling, grid};

/// Levels are added until the coarse matrix has at most this many rows. Up to twice as many would take no longer,
/// but would have a larger inverse to magnify errors, and keep a gang waiting (`journal/upper-levels.md`).
const MOST_COARSE: usize = 1_200;
/// A patch of a gang whose nodes have fewer top cells than this each is cut by its size, and not where the sites were.
const FEWEST_TOP_CELLS: usize = 8;
/// At most this many variables make a patch.
const PATCH: usize = 2_048;
/// A smaller patch would take hardly less time, as it has much the same surroundings to generate.
const FEWEST_BLOCKS: usize = 3;
/// Rows in a tile of the coarse matrix.
const COARSE_TILE: usize = 128;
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
    /// Enough for the largest dataset.
    pub const MOST_LEVELS: usize = 7;

    /// The `levels` and the `tile` of the coarse matrix are chosen too, unless they are given.
    pub fn choose(n: usize, nodes: usize, levels: Option<usize>, tile: Option<usize>) -> Self {
        let levels = levels
            .or((1..Self::MOST_LEVELS).find(|&levels| n >> (2 * levels) <= MOST_COARSE))
            .unwrap_or(Self::MOST_LEVELS);
        let top_cell = Hierarchy::sites_in_cell(levels);
        // Each span looks at every patch of its tier, so there must not be too many of both.
        let size = (n / 256).clamp(512, 4_096).max(n / 2_048).next_power_of_two();
        let spans = Spans { sites: n.next_multiple_of(top_cell), size, nodes };
        let order = spans.sites / SIBLINGS.pow(levels as u32);
        let tile = tile.unwrap_or(COARSE_TILE);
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
        (each * self.nodes).min(blocks / FEWEST_BLOCKS).max(1)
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
    pub fn level_of(&self, mut patch: usize) -> (usize, usize) {
        for level in self.turns() {
            let Some(later) = patch.checked_sub(self.patches_in(level)) else { return (level, patch) };
            patch = later;
        }
        unreachable!("there is such a patch")
    }

    /// The level of a patch, and its blocks.
    pub fn patch(&self, patch: usize) -> (usize, Range<usize>) {
        let (level, nth) = self.level_of(patch);
        let (patches, blocks) = (self.patches_in(level), self.blocks_in(level));
        // Top cells come in no round number, so the compact parts of the sites differ in size by one of them.
        let first = |nth: usize| match self.cells_in(self.levels) >= FEWEST_TOP_CELLS * self.nodes {
            true => {
                let cuts = self.cells_in(self.levels).ilog2() + 2 * (self.levels - 1 - level) as u32;
                Hierarchy::start_of_part(self.n, self.levels, cuts, (nth << cuts) / patches)
                    / Hierarchy::sites_in_cell(level + 1)
            }
            false => nth * blocks / patches,
        };
        (level, first(nth)..if nth + 1 == patches { blocks } else { first(nth + 1) })
    }

    /// A node has a stretch of each level, and of the spans, so that most of what it reaches is its own.
    pub fn home_of_patch(&self, patch: usize) -> Home {
        let (level, nth) = self.level_of(patch);
        Home { node: nth * self.nodes / self.patches_in(level), strand: patch + level }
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
        for (n, nodes) in iproduct!([1, 700, 5_001, 33_000, 210_000, 25_000_000], [1, 3, 21, 300]) {
            let shape = Shape::choose(n, nodes, None, None);
            let patches: Vec<_> = (0..shape.patches()).map(|patch| shape.patch(patch)).collect();
            assert!(patches.len().max(shape.all_spans()) <= crate::graph::Index::MAX.into());
            assert!(patches.iter().all(|(_, blocks)| !blocks.is_empty()));
            assert_eq!(patches.iter().map(|(_, blocks)| blocks.len()).sum::<usize>(), shape.blocks());
        }
    }
}
