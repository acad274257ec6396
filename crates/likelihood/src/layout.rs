//! How the matrix is cut into tiles and dealt over a gang.

use std::ops::Range;

use ptg::Grid;
use tile::{Cast, Precision};

use crate::Attempt;
use crate::demand::bytes_per_entry;

/// Tile indices are 16 bits wide. No cluster could hold this many tiles anyway.
const MOST_TILES: usize = 30_000;
/// What a window's rows of the factor may take of a node's receive budget.
const WINDOW_BYTES: f64 = 192e6;

/// The shape of one attempt. It depends on nothing that the nodes of a gang could disagree about.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// Sites in all.
    pub n: usize,
    /// Sites in a tile.
    pub tile: usize,
    /// Nodes in the gang. The grid may leave a few out.
    pub nodes: usize,
    /// The block-cyclic placement.
    pub grid: Grid,
    /// Tile columns that are finished together, row by row, so that a row is fetched once for all of them.
    pub window: usize,
}

impl Layout {
    /// Chooses the shape for `n` sites on `nodes` nodes.
    pub fn choose(n: usize, attempt: &Attempt, nodes: usize) -> Self {
        let tile = tile_size(n, attempt);
        let grid = grid(nodes);
        let row_bytes = (n * tile) as f64 * bytes_per_entry(n, attempt) / 2.0;
        let rows_held = (WINDOW_BYTES / row_bytes).clamp(1.0, crate::rule::knob("ROWS", 8.0)) as usize;
        Self {
            n,
            tile,
            nodes,
            grid,
            window: if grid.cols == 1 { crate::rule::knob("W", 1.0) as usize } else { grid.cols * rows_held },
        }
    }

    /// Tiles along one side.
    pub fn tiles(&self) -> usize {
        self.n.div_ceil(self.tile)
    }

    /// The sites of a tile row.
    pub fn sites(&self, t: usize) -> Range<usize> {
        t * self.tile..self.n.min((t + 1) * self.tile)
    }

    /// How many updates a dense factorization makes.
    pub fn updates(&self) -> u64 {
        let t = self.tiles() as u64;
        (t * t * t - t) / 6
    }

    /// The receive budget below which one task's inputs may not fit: four tiles in double.
    pub fn least_receive_bytes(&self) -> u64 {
        4 * Cast::size(self.tile.max(crate::check::VECTORS), self.tile, Precision::F64) as u64
    }
}

/// Does not depend on the gang, so that neither do the factor's bits.
pub(crate) fn tile_size(n: usize, attempt: &Attempt) -> usize {
    let automatic = if n < 300_000 { 256 } else { 512 };
    attempt.request.tile.unwrap_or(automatic).clamp(n.div_ceil(MOST_TILES), n)
}

/// A single column of nodes keeps each row of the factor on one node, and is best for a few. Beyond that, a
/// tile's readers are a row and a column of the grid, so a squarer grid moves less, even if some nodes sit out.
fn grid(nodes: usize) -> Grid {
    let forced = crate::rule::knob("Q", 0.0) as usize;
    if forced > 0 {
        return Grid { rows: (nodes / forced).max(1), cols: forced.min(nodes) };
    }
    let cost = |grid: &Grid| {
        let readers = (grid.rows - 1) as f64 + 2.0 * (grid.cols - 1) as f64;
        (1.0 + readers / 40.0) / (grid.rows * grid.cols) as f64
    };
    let grids = (1..=nodes.isqrt()).map(|cols| Grid { rows: nodes / cols, cols });
    grids.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("a gang has a node")
}
