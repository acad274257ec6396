//! How a matrix is cut into tiles and dealt over a gang, and in which order the tiles of its factor are made.
//!
//! The factor is made left-looking: a window of columns at a time, and in a window row by row. So a tile
//! exists in double only while it is open, and the dense trailing matrix never does. In all double on a
//! two-dimensional grid that would save nothing, so there one window covers the matrix.

use std::iter::StepBy;
use std::ops::Range;

use geometry::TileLevels;
use graph::Stage;
use operator::Partition;
use ptg::{Grid, Home, ROUTINE};
use tile::{Cast, Precision};

/// The equal parts of the map that regions are made of.
const DISTRICTS: usize = 4_096;
/// What the tiles of a squad may take while they are open.
const SQUAD_BYTES: usize = 256 << 20;
/// What one stride of a squad may take of a node's receive budget.
const STRIDE_BYTES: usize = 64 << 20;

/// The precisions that a factor is made in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arithmetic {
    /// Each strip of an update in the cheapest precision that will do.
    Mixed,
    /// Mixed, for a matrix of so many tiles that most vanish and the rest have low rank. Its tiles are in the
    /// [scattered](TileLevels::scattered) order, and are placed by region.
    Sparse,
    /// Double throughout.
    Double,
}

/// That of one attempt. It depends on nothing that the nodes of a gang could disagree about.
#[derive(Clone, Copy, Debug)]
pub struct Tiling {
    /// The order of the matrix.
    pub n: usize,
    /// Rows in a tile.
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
    /// The precisions that the factor is made in.
    pub arithmetic: Arithmetic,
    /// Whether one heir takes all of a lost node's tiles.
    is_one_strand: bool,
    /// Which row of the grid has each of the [`DISTRICTS`], if the factor is sparse.
    regions: Partition,
}

impl Tiling {
    /// For a matrix of order `n`, in tiles of side `tile`.
    pub fn new(n: usize, tile: usize, nodes: usize, grid: Grid, arithmetic: Arithmetic) -> Self {
        let side = (SQUAD_BYTES / (12 * tile * tile)).isqrt().clamp(4, 8);
        let tiles = n.div_ceil(tile);
        let (squad_rows, squad_cols) = match arithmetic {
            Arithmetic::Mixed | Arithmetic::Double if grid.cols == 1 => (2 * side, 1),
            // In double an open tile is no larger than a finished one, so all may be open: right-looking.
            Arithmetic::Double => (tiles.div_ceil(grid.rows), tiles.div_ceil(grid.cols)),
            Arithmetic::Mixed | Arithmetic::Sparse => (side, side),
        };
        let is_right_looking = arithmetic == Arithmetic::Double && grid.cols > 1;
        let (stride, look_ahead) = pace((squad_rows + squad_cols) * 8 * tile * tile, is_right_looking);
        Self {
            n,
            tile,
            nodes,
            grid,
            window: grid.cols * squad_cols,
            squad_rows,
            stride,
            look_ahead,
            arithmetic,
            is_one_strand: false,
            regions: Partition::even(DISTRICTS, grid.rows),
        }
    }

    /// The same with all of a node's tiles in strand 0, for a matrix whose tasks read what has been gathered on that node.
    pub fn in_one_strand(self) -> Self {
        Self { is_one_strand: true, ..self }
    }

    /// Makes the region of each row of the grid as large as its share.
    pub fn weigh_regions(&mut self, shares: &[u16]) {
        self.regions = self.regions.weighed(shares, &[1; DISTRICTS]);
    }

    /// Tiles along one side.
    #[inline]
    pub fn tiles(&self) -> usize {
        self.n.div_ceil(self.tile)
    }

    /// The rows of the matrix that are in tile row `t`.
    #[inline]
    pub fn rows(&self, t: usize) -> Range<usize> {
        t * self.tile..self.n.min((t + 1) * self.tile)
    }

    /// The row of the grid that has tile row `i`. In a sparse factor, tiles are read mostly by their neighbours in space. So
    /// there each row of the grid has one region of the map, and in it the tile rows of every level.
    pub(crate) fn grid_row(&self, i: usize) -> usize {
        if self.arithmetic != Arithmetic::Sparse {
            return i % self.grid.rows;
        }
        let (level, place) = TileLevels::new(self.n, self.tile).scattered(i);
        self.regions.node_of((2 * place + 1) * DISTRICTS / (2 * level.len()))
    }

    /// Where tile `(i, j)` lives. Columns are always dealt in turn.
    #[inline]
    pub fn home(&self, i: usize, j: usize) -> Home {
        let strand = if self.is_one_strand { 0 } else { i / self.grid.rows };
        Home { strand, ..self.grid.home(self.grid_row(i), j) }
    }

    /// The tile rows of one row of the grid, in order.
    pub fn rows_of(&self, grid_row: usize) -> Vec<usize> {
        (0..self.tiles()).filter(|&i| self.grid_row(i) == grid_row).collect()
    }

    /// How many tiles a node should have open: enough for its workers, and in a gang enough for one squad to
    /// start while another ends.
    pub fn open_tiles(&self, workers: usize) -> usize {
        4 * workers + if self.nodes == 1 { 0 } else { 2 * self.squad_rows * self.window / self.grid.cols }
    }

    /// The receive budget below which one task's inputs may not fit: two tiles, or blocks of this many `vectors`,
    /// in every format.
    pub fn least_receive_bytes(&self, vectors: usize) -> u64 {
        let size = |precision| Cast::size(self.tile.max(vectors), self.tile, precision) as u64;
        2 * Precision::ALL.into_iter().map(size).sum::<u64>()
    }

    /// A node's tiles of the lower half, in order of rank.
    pub(crate) fn lower_half(self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let (count, grid) = (self.tiles(), self.grid);
        grid.position(node).into_iter().flat_map(move |(r, c)| {
            let rows = self.rows_of(r);
            (0..count).step_by(self.window).flat_map(move |first| {
                rows.clone().into_iter().filter(move |&i| i >= first).flat_map(move |i| {
                    cyclic(first..(first + self.window).min(i + 1), c, grid.cols).map(move |j| [i, j])
                })
            })
        })
    }

    /// The rank of tile `(i, j)` of the factor. The ranks just before and after are free for tiles that go with it.
    #[inline]
    pub fn rank(&self, [i, j]: [usize; 2]) -> u64 {
        Stage::Factor.rank(j / self.window, i, 3 * j + 1)
    }

    /// The oldest squad goes first, and in a squad the earliest `turn`, so that its tiles want the same copies at
    /// the same time.
    #[inline]
    pub(crate) fn routine_priority(&self, [i, j]: [usize; 2], turn: usize) -> u64 {
        let squad = self.squad_rows * self.grid.rows;
        ROUTINE + Stage::Factor.rank(j / self.window, i / squad * squad, turn)
    }

    /// Row `i` of the factor is last read by column `i`.
    pub(crate) fn last_reader_of_row(&self, i: usize) -> u64 {
        Stage::Factor.rank(i / self.window + 1, 0, 0) - 1
    }

    /// The share of the factorization that is done when column `j` is reached.
    #[inline]
    pub fn progress(&self, j: usize) -> f64 {
        1.0 - (1.0 - j as f64 / self.tiles() as f64).powi(2)
    }
}

/// The indices of a range that fall to `place` of `period`.
#[inline]
pub(crate) fn cyclic(range: Range<usize>, place: usize, period: usize) -> StepBy<Range<usize>> {
    (range.start + (place + period - range.start % period) % period..range.end).step_by(period)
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

/// The grid that gets most done, even if some nodes sit out. Each reader of a tile costs about an eighth of
/// computing it. A single column of nodes has more readers, but keeps each row of the factor on one node,
/// which is worth two.
pub fn grid(nodes: usize) -> Grid {
    let cost =
        |grid: &Grid| (8 + grid.readers() + 2 * usize::from(grid.cols > 1)) as f64 / grid.nodes() as f64;
    let grids = (1..=nodes.isqrt()).map(|cols| Grid { rows: nodes / cols, cols });
    grids.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("a gang has a node")
}

/// The same for a sparse factor, whose rows of nodes are regions. All columns of nodes read a tile of their own region, but
/// only the near regions read much of another's, so a column counts for more than a row.
///
/// The number of columns is odd. The scattered order takes the halves of the map in turn, so with an even number each
/// column of nodes would get the tile columns of only one half.
pub fn regions(nodes: usize) -> Grid {
    let cost = |grid: &Grid| (24 + grid.rows + 3 * grid.cols) as f64 / grid.nodes() as f64;
    let grids = (1..=nodes.isqrt()).step_by(2).map(|cols| Grid { rows: nodes / cols, cols });
    grids.min_by(|a, b| cost(a).total_cmp(&cost(b))).expect("a gang has a node")
}
