//! How the multiscale method cuts up its work.

use std::ops::Range;

use geometry::{Hierarchy, SIBLINGS};
use method::Difficulty;
use operator::Spans;
use tile::PANEL;
use tiled::{Arithmetic, Tiling, grid};

/// A span has at least this many sites, and fewer only if the dataset has.
const SMALLEST_SPAN: usize = 512;
/// Spans grow until there are this many, each up to [`FINEST_PATCH`] sites. Smaller patches would suit a wider gang, but
/// each has much the same surroundings to generate.
const FEWEST_SPANS: usize = 24;
/// Beyond this many they grow again, up to twice that size.
const USUAL_SPANS: usize = 96;
/// A larger span is two patches of the finest level, so that a worker is not kept long from more urgent tasks.
const FINEST_PATCH: usize = 2_048;
/// Rows in a tile of the coarse matrix.
const COARSE_TILE: usize = 128;
/// Every node lists the tiles of the coarse matrix.
const MOST_COARSE_TILES: usize = 1_000;
/// The coarse matrix is small, and with fewer tiles a side on each node its factor would only wait for them.
const COARSE_TILES_A_NODE: usize = 7;
/// Below this level a node makes all that it reads, which takes about as long as receiving it would.
pub(super) const FIRST_SHARED: usize = 2;
/// The first level that is nearly all within reach of each of its hosts.
pub(super) const FIRST_TOP: usize = 3;
/// In a wider gang the hosts are not chosen by their speed.
pub(super) const MOST_CHOSEN: usize = 512;

/// The gang is cut into groups of consecutive nodes, and one node of each group hosts a part of the first top level. Another
/// may host a part of a higher one. This says which two, counted from the group's first.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hosts(pub [[u8; 2]; MOST_CHOSEN]);

impl Default for Hosts {
    fn default() -> Self {
        Self([[0; 2]; MOST_CHOSEN])
    }
}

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
    /// Of the top levels.
    pub(super) hosts: Hosts,
    /// Whether some patches of the finest level may go before all others. That changes no bit.
    pub(super) has_early_patches: bool,
    /// Whether its regressions take the predictors of an earlier evaluation.
    pub(super) has_kept_predictors: bool,
    /// See [`method::Job::is_confined`].
    pub(super) is_confined: bool,
}

impl Shape {
    /// Enough for the largest dataset.
    pub const MOST_LEVELS: usize = Difficulty::LEVELS;

    /// The `levels` and the `tile` of the coarse matrix are chosen too, unless they are given.
    pub fn choose(n: usize, nodes: usize, levels: Option<usize>, tile: Option<usize>) -> Self {
        let levels = levels.unwrap_or(Hierarchy::usual_levels(n).min(Self::MOST_LEVELS));
        let top_cell = Hierarchy::sites_in_cell(levels);
        let at_most = |sites: usize| 1_usize << sites.max(SMALLEST_SPAN).ilog2();
        let size =
            (at_most(n / FEWEST_SPANS).min(FINEST_PATCH)).max(at_most(n / USUAL_SPANS).min(2 * FINEST_PATCH));
        let sites = n.next_multiple_of(top_cell);
        let spans = Spans::new(sites, size, nodes);
        let order = spans.sites / SIBLINGS.pow(levels as u32);
        let tile = tile.unwrap_or(COARSE_TILE);
        let tile = tile.clamp(order.div_ceil(MOST_COARSE_TILES), order).next_multiple_of(PANEL);
        let working = (order / tile / COARSE_TILES_A_NODE).pow(2).clamp(1, nodes);
        Self {
            n,
            nodes,
            levels,
            spans,
            hosts: Hosts::default(),
            has_early_patches: false,
            has_kept_predictors: false,
            is_confined: false,
            // The coarse data arrives with a node's halo. An heir without that would make it again from all the sites.
            tiling: Tiling::new(order, tile, nodes, grid(working), Arithmetic::Double).in_one_strand(),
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

    /// The blocks of a level in one span are a patch. So patches do not depend on the gang, and nor does any sum. One of
    /// a top level exchanges vectors with dozens of spans, so it has several blocks.
    fn blocks_in_patch(&self, level: usize) -> usize {
        let is_halved = level == 0 && self.spans.size > FINEST_PATCH;
        let fewest = if level < FIRST_TOP { 1 } else { SIBLINGS };
        (self.spans.size >> usize::from(is_halved)).div_ceil(Hierarchy::sites_in_cell(level + 1)).max(fewest)
    }

    pub fn patches_in(&self, level: usize) -> usize {
        self.blocks_in(level).div_ceil(self.blocks_in_patch(level))
    }

    /// The patches of a level. They are numbered from the finest level up.
    pub fn patches_of(&self, level: usize) -> Range<usize> {
        let first = (0..level).map(|below| self.patches_in(below)).sum();
        first..first + self.patches_in(level)
    }

    /// The patch that has a cell.
    pub fn patch_with(&self, level: usize, cell: usize) -> usize {
        self.patches_of(level).start + cell / SIBLINGS / self.blocks_in_patch(level)
    }

    /// The level of a patch, and its place among those of that level.
    pub fn level_of(&self, mut patch: usize) -> (usize, usize) {
        for level in 0..self.levels {
            let Some(later) = patch.checked_sub(self.patches_in(level)) else { return (level, patch) };
            patch = later;
        }
        unreachable!("there is such a patch")
    }

    /// The level of a patch, and its blocks.
    pub fn patch(&self, patch: usize) -> (usize, Range<usize>) {
        let (level, nth) = self.level_of(patch);
        let each = self.blocks_in_patch(level);
        (level, nth * each..self.blocks_in(level).min((nth + 1) * each))
    }

    /// The first site under a patch.
    pub fn start_of_patch(&self, patch: usize) -> usize {
        let (level, blocks) = self.patch(patch);
        blocks.start * Hierarchy::sites_in_cell(level + 1)
    }

    /// The most sites on which one step reads vectors: those of three spans, or about a patch's reach.
    pub fn most_read(&self) -> usize {
        (3 * self.spans.size).max(self.padded().min(4 * FINEST_PATCH))
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn what_reads_the_upper_levels_of_the_basis_goes_to_the_heir_that_has_the_halo() {
        for (n, nodes) in iproduct!([800_000, 20_000_000], [2, 41, 300]) {
            let shape = Shape::choose(n, nodes, None, None);
            let upper = (0..shape.all_spans()).filter(|&span| shape.levels_of(span).start > 0);
            let coarse = (0..shape.tiling.tiles()).map(|t| shape.tiling.home(t, t));
            assert!(upper.map(|span| shape.home_of_span(span)).chain(coarse).all(|home| home.strand == 0));
        }
    }

    #[test]
    fn every_block_is_taken_once() {
        for (n, nodes) in iproduct!([1, 700, 5_001, 33_000, 210_000, geometry::MAX_ROWS], [1, 3, 21, 300]) {
            let shape = Shape::choose(n, nodes, None, None);
            let patches: Vec<_> = (0..shape.patches()).map(|patch| shape.patch(patch)).collect();
            assert!(patches.len().max(shape.all_spans()) <= graph::Stage::KEYS);
            assert!(patches.iter().all(|(_, blocks)| !blocks.is_empty()));
            assert_eq!(patches.iter().map(|(_, blocks)| blocks.len()).sum::<usize>(), shape.blocks());
        }
    }
}
