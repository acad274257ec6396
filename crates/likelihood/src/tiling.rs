//! How the matrix is cut into tiles and dealt over a gang.

use std::ops::Range;

use ptg::Grid;
use tile::{Cast, Precision};

use crate::attempt::Care;
use crate::check::PROBES;
use crate::graph::Batch;
use crate::graph::sweeps::Sweep;
use crate::{Attempt, Method, Shape};

/// Tile indices are 16 bits wide. No cluster could hold this many tiles anyway.
const MOST_TILES: usize = 30_000;
/// Every node lists the tiles of the coarse matrix.
const MOST_COARSE_TILES: usize = 1_000;
/// The coarse matrix is small, and with fewer tiles a side on each node its factor would only wait for them.
const COARSE_TILES_A_NODE: usize = 7;
/// With fewer tiles a side, scouts cost more than the few tiles that they save.
const FEWEST_SCOUTED: usize = 64;
/// What the tiles of a squad may take while they are open.
const SQUAD_BYTES: usize = 256 << 20;
/// What one stride of a squad may take of a node's receive budget.
const STRIDE_BYTES: usize = 64 << 20;
/// New sites that go through a sweep together.
const BATCH: usize = 128;

/// That of one attempt. It depends on nothing that the nodes of a gang could disagree about.
#[derive(Clone, Copy, Debug)]
pub struct Tiling {
    /// The order of the matrix that is factored by tiles: the sites, or else the coarse variables.
    pub n: usize,
    /// Sites in a tile.
    pub tile: usize,
    /// Nodes in the gang. The grid may leave a few out.
    pub nodes: usize,
    /// The block-cyclic placement.
    pub grid: Grid,
    /// Tile columns that are finished together, row by row, so that a row is fetched once for all of them.
    pub window: usize,
    /// This many of a node's rows in a window are a *squad*: tiles that go through their updates together.
    pub squad_rows: usize,
    /// The updates that a tile of a squad takes at a turn.
    pub stride: usize,
    /// A column is finished this many steps ahead of the updates of later ones.
    pub look_ahead: usize,
    /// The first column whose tiles are scouted before they are computed, if any are: the finest level.
    pub scouted_from: Option<usize>,
    /// The values, and one more for each term of the mean.
    pub data_vectors: usize,
    /// Sites to predict at.
    pub new_sites: usize,
    /// The rest of the work, if the method is multiscale.
    pub multiscale: Option<Shape>,
}

impl Tiling {
    /// Chooses it for `n` sites on `nodes` nodes.
    pub fn choose(n: usize, attempt: &Attempt, nodes: usize) -> Self {
        if attempt.method == Method::Cholesky {
            return Self::of_factor(n, tile_size(n, attempt), grid(nodes), attempt.care, attempt, nodes);
        }
        let shape = Shape::choose(n, nodes, attempt.levels);
        let order = shape.coarse();
        let tile = attempt.request.tile.unwrap_or(if order < 2_000 { 128 } else { 256 });
        let tile = tile.clamp(order.div_ceil(MOST_COARSE_TILES), order).next_multiple_of(tile::PANEL);
        let working = (order / tile / COARSE_TILES_A_NODE).pow(2).clamp(1, nodes);
        Self {
            multiscale: Some(shape),
            ..Self::of_factor(order, tile, grid(working), Care::Double, attempt, nodes)
        }
    }

    fn of_factor(n: usize, tile: usize, grid: Grid, care: Care, attempt: &Attempt, nodes: usize) -> Self {
        let side = (SQUAD_BYTES / (12 * tile * tile)).isqrt().clamp(4, 8);
        let tiles = n.div_ceil(tile);
        let (squad_rows, squad_cols) = match care {
            _ if grid.cols == 1 => (2 * side, 1),
            // In double an open tile is no larger than a finished one, so all may be open: right-looking.
            Care::Double => (tiles.div_ceil(grid.rows), tiles.div_ceil(grid.cols)),
            Care::Predicted | Care::Informed(_) | Care::Budget(_) => (side, side),
        };
        let (stride, look_ahead) =
            pace((squad_rows + squad_cols) * 8 * tile * tile, care == Care::Double && grid.cols > 1);
        let scouted_from = (care != Care::Double && tiles >= FEWEST_SCOUTED).then(|| tiles.div_ceil(16));
        Self {
            n,
            tile,
            nodes,
            grid,
            window: grid.cols * squad_cols,
            squad_rows,
            stride,
            look_ahead,
            scouted_from,
            data_vectors: 1 + attempt.request.mean.terms(),
            new_sites: attempt.request.new_sites(),
            multiscale: None,
        }
    }

    /// The shape of the multiscale method, for tiles that no other method has.
    pub(crate) fn shape(&self) -> &Shape {
        self.multiscale.as_ref().expect("the method is multiscale")
    }

    /// Sites in all.
    pub fn all_sites(&self) -> usize {
        self.multiscale.map_or(self.n, |shape| shape.n)
    }

    /// How many tiles a node should have open: enough for its workers, and in a gang enough for one squad to
    /// start while another ends.
    pub fn open_tiles(&self, workers: usize) -> usize {
        let squads = if self.nodes == 1 { 0 } else { 2 * self.squad_rows * self.window / self.grid.cols };
        (4 * workers + squads) * if self.scouted_from.is_some() { 3 } else { 1 }
    }

    /// Tiles along one side.
    pub fn tiles(&self) -> usize {
        self.n.div_ceil(self.tile)
    }

    /// The sites of a tile row.
    pub fn sites(&self, t: usize) -> Range<usize> {
        t * self.tile..self.n.min((t + 1) * self.tile)
    }

    /// The data's vectors and the probes.
    pub fn vectors(&self) -> usize {
        self.data_vectors + PROBES
    }

    /// How many batches the new sites come in.
    pub fn batches(&self) -> Batch {
        self.new_sites.div_ceil(BATCH) as Batch
    }

    /// The new sites of a batch.
    pub fn batch(&self, batch: Batch) -> Range<usize> {
        usize::from(batch) * BATCH..self.new_sites.min((usize::from(batch) + 1) * BATCH)
    }

    /// How many vectors a sweep solves for.
    pub fn width(&self, sweep: Sweep) -> usize {
        match sweep {
            Sweep::Whiten => self.data_vectors,
            Sweep::Back | Sweep::Check | Sweep::Defect => self.vectors(),
            Sweep::Krige(batch) => self.batch(batch).len(),
        }
    }

    /// How many updates a dense factorization of the whole matrix makes.
    pub fn updates(&self) -> u64 {
        let t = self.all_sites().div_ceil(self.tile) as u64;
        (t * t * t - t) / 6
    }

    /// The receive budget below which one task's inputs may not fit: two tiles in every format, which is
    /// about four in double, or the multiscale method's widest vectors.
    pub fn least_receive_bytes(&self) -> u64 {
        let rows = self.tile.max(self.vectors()).max(self.batch(0).len());
        let size = |precision| Cast::size(rows, self.tile, precision) as u64;
        let widest =
            self.multiscale.map_or(0, |shape| Cast::size(self.vectors(), shape.most_read(), Precision::F64));
        (2 * Precision::ALL.into_iter().map(size).sum::<u64>()).max(widest as u64)
    }
}

/// The stride and the look-ahead, for a squad that reads `step_bytes` at each step.
fn pace(step_bytes: usize, is_right_looking: bool) -> (usize, usize) {
    if !is_right_looking {
        return ((STRIDE_BYTES / step_bytes).max(1), 3);
    }
    // Each visit brings a tile from memory, so it should find several columns finished, with more on their way.
    let stride = (4 * STRIDE_BYTES / step_bytes).clamp(1, 4);
    (stride, (2 * stride).max(3))
}

/// Does not depend on the gang, so that neither do the factor's bits.
fn tile_size(n: usize, attempt: &Attempt) -> usize {
    // Smaller tiles need fewer flops, and more bookkeeping and messages.
    let automatic = match n {
        ..32_000 => 192,
        32_000..120_000 => 256,
        120_000..200_000 => 384,
        _ => 512,
    };
    attempt.request.tile.unwrap_or(automatic).clamp(n.div_ceil(MOST_TILES), n)
}

/// The grid that gets most done, even if some nodes sit out. Each reader of a tile costs about an eighth of
/// computing it. A single column of nodes has more readers, but keeps each row of the factor on one node,
/// which is worth two.
pub(crate) fn grid(nodes: usize) -> Grid {
    let cost =
        |grid: &Grid| (8 + grid.readers() + 2 * usize::from(grid.cols > 1)) as f64 / grid.nodes() as f64;
    let grids = (1..=nodes.isqrt()).map(|cols| Grid { rows: nodes / cols, cols });
    grids.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("a gang has a node")
}
