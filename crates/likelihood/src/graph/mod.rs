//! The task graph of one evaluation: the [`cholesky`] factor, [`sweeps`] through it, any
//! [`kriging`], and the [`ending`]. By the [`multiscale`] method, the factor is that of the coarse matrix.

pub mod cholesky;
pub mod ending;
pub mod kriging;
pub mod multiscale;
mod order;
pub mod scouting;
pub mod sweeps;

use std::fmt;
use std::sync::Arc;

use ptg::{Form, Graph, Home, Inputs, Plan, Read};
use serde::{Deserialize, Serialize};
use tile::{Cast, Fingerprint, Precision};

pub use self::ending::Ending;
use self::sweeps::Sweep;
pub use crate::check::Sums;
pub use crate::rule::{Norms, Part};
use crate::{Rule, Tally, Tiling};

/// A tile row or column, a row or column of the grid, or a node.
pub type Index = u16;
/// Numbers the batches of new sites.
pub type Batch = u8;

/// Every tile of the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant explains its indices")]
pub enum Tile {
    /// `L_ij`, for `i >= j`.
    Factor { i: Index, j: Index },
    /// A few rows of `L_ij`, for scouts to read.
    Sample { i: Index, j: Index },
    /// Whether `L_ij` is worth computing.
    Scout { i: Index, j: Index },
    /// What one row or column of the grid, the `lane`, contributes to block `t` of a sweep.
    Partial { sweep: Sweep, t: Index, lane: Index },
    /// Block `t` of a sweep's result.
    Solved { sweep: Sweep, t: Index },
    /// What was measured of a batch of new sites.
    Kriged { batch: Batch },
    /// One that only the multiscale method has.
    Multiscale(multiscale::Tile),
    /// The check's sums over all sites.
    Total,
    /// One node's counters.
    Tally { node: Index },
    /// The total and all the tallies: the graph's goal.
    Ending,
}

impl Tile {
    /// The kind of work that it takes, for a timeline.
    pub fn class(self) -> &'static str {
        match self {
            Self::Factor { i, j } if i == j => "diagonal",
            Self::Factor { .. } => "panel",
            Self::Sample { .. } | Self::Scout { .. } => "scout",
            Self::Partial { sweep, .. } | Self::Solved { sweep, .. } => match sweep {
                Sweep::Whiten => "whiten",
                Sweep::Back => "back",
                Sweep::Check | Sweep::Defect => "check",
                Sweep::Krige(_) => "krige",
            },
            Self::Kriged { .. } => "krige",
            Self::Multiscale(tile) => tile.class(),
            Self::Total | Self::Tally { .. } | Self::Ending => "ending",
        }
    }
}

impl fmt::Display for Tile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Factor { i, j } => write!(f, "tile ({i}, {j})"),
            Self::Sample { i, j } => write!(f, "the sample of tile ({i}, {j})"),
            Self::Scout { i, j } => write!(f, "the scout of tile ({i}, {j})"),
            Self::Partial { t, lane, .. } => {
                write!(f, "part {lane} of block {t} of the {} sweep", self.class())
            }
            Self::Solved { t, .. } => write!(f, "block {t} of the {} sweep", self.class()),
            Self::Kriged { batch } => write!(f, "batch {batch} of the predictions"),
            Self::Multiscale(tile) => tile.fmt(f),
            Self::Total => write!(f, "the check's sums"),
            Self::Tally { node } => write!(f, "the counters of node {node}"),
            Self::Ending => write!(f, "the result"),
        }
    }
}

/// Why a factorization stopped. Every tile that depends on a failed one fails in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// A pivot was not positive.
    Pivot {
        /// Its place in the matrix.
        site: usize,
    },
    /// The factor outgrew a node's memory.
    Memory,
    /// A node reached its ceiling, and other attempts held more of it than this one.
    Squeezed,
    /// The multiscale method cannot do: a block needs too many predictors, or a regression is singular.
    Crowded,
    /// A tile is not what it was when it was finished, has not taken each of its steps once, or was
    /// made from wrong entries.
    Damaged,
}

/// What is announced about a finished tile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Summary {
    /// It is zero, or as good as zero, and is neither kept nor sent.
    Nothing,
    /// A scout cannot rule out that its tile matters; or the tile has data, and there is no more to say.
    Something,
    /// A tile of the factor, or its sample.
    Factor(Norms),
    /// A block of vectors.
    Vectors {
        /// Of the factor's tiles that went into it, in the first sweep.
        checksum: u64,
    },
    /// A tile of the coarse matrix.
    Coarse {
        /// Its checksum. The check takes these tiles on trust, so the factor must not.
        seal: u64,
        /// Of the entries that it was made from.
        entries: Fingerprint,
    },
    /// Some columns of the inverse factor.
    Patch(Arc<multiscale::Patch>),
    /// Vectors on these cells.
    Reach(Arc<[u32]>),
    /// Part of the matrix times the vectors.
    Product {
        /// Those that it has vectors on.
        spans: Arc<[u32]>,
        /// Of the entries that it multiplied by, on and below the diagonal.
        entries: Fingerprint,
    },
    /// The check's sums over one block, or over all.
    Sums(Arc<Sums>),
    /// A node's counters.
    Tally(Arc<Tally>),
    /// The graph's result.
    Ending(Arc<Ending>),
    /// See [`Failure`].
    Failed(Failure),
}

/// What a kernel is asked to do.
#[derive(Clone, Debug)]
pub enum Task {
    /// On a tile of the factor.
    Cholesky(cholesky::Task),
    /// On a block of vectors.
    Sweep(sweeps::Task),
    /// On a batch of new sites.
    Kriging(kriging::Task),
    /// On a tile that only the multiscale method has.
    Multiscale(multiscale::Task),
    /// On sums and counters.
    Ending(ending::Task),
    /// Finish the tile with this summary and no data.
    Announce(Summary),
}

/// The graph of one attempt.
#[derive(Clone, Debug)]
pub struct LikelihoodGraph {
    /// Tiles and their placement.
    pub tiling: Tiling,
    /// The precision of each update.
    pub rule: Rule,
}

impl LikelihoodGraph {
    /// About how much of the work is done when a node's oldest unfinished tile is `frontier`.
    pub fn progress(&self, frontier: Tile) -> f64 {
        order::progress(&self.tiling, frontier)
    }
}

impl Graph for LikelihoodGraph {
    type Tile = Tile;
    type Summary = Summary;
    type Format = Precision;
    type Task = Task;

    fn nodes(&self) -> usize {
        self.tiling.nodes
    }

    fn home(&self, tile: Tile) -> Home {
        match tile {
            Tile::Factor { i, j } | Tile::Sample { i, j } | Tile::Scout { i, j } => {
                self.tiling.grid.home(i.into(), j.into())
            }
            Tile::Partial { sweep, t, lane } => sweeps::partial_home(&self.tiling, sweep, t, lane),
            Tile::Solved { t, .. } => self.tiling.grid.home(t.into(), t.into()),
            Tile::Kriged { batch } => self.tiling.grid.home(batch.into(), batch.into()),
            Tile::Multiscale(tile) => multiscale::home(&self.tiling, tile),
            Tile::Tally { node } => Home { node: node.into(), strand: 0 },
            Tile::Total | Tile::Ending => Home { node: 0, strand: 0 },
        }
    }

    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = Tile> + Send> {
        Box::new(order::tiles(self.tiling, node))
    }

    fn rank(&self, tile: Tile) -> u64 {
        order::rank(&self.tiling, tile)
    }

    fn last_reader(&self, tile: Tile) -> u64 {
        order::last_reader(&self.tiling, tile)
    }

    fn priority(&self, tile: Tile, step: u32) -> u64 {
        order::priority(&self.tiling, tile, step)
    }

    fn steps(&self, tile: Tile) -> u32 {
        match tile {
            Tile::Factor { j, .. } => cholesky::steps(j),
            Tile::Sample { .. } | Tile::Scout { .. } => scouting::steps(&self.tiling, tile),
            Tile::Partial { .. } | Tile::Solved { .. } => sweeps::steps(&self.tiling, tile),
            Tile::Kriged { .. } => kriging::steps(&self.tiling),
            Tile::Multiscale(tile) => multiscale::steps(&self.tiling, tile),
            Tile::Total | Tile::Tally { .. } | Tile::Ending => ending::steps(&self.tiling, tile),
        }
    }

    fn inputs(&self, tile: Tile, step: u32) -> Inputs<Self> {
        match tile {
            Tile::Factor { i, j } => cholesky::inputs(&self.tiling, i, j, step),
            Tile::Sample { .. } | Tile::Scout { .. } => scouting::inputs(&self.tiling, tile, step),
            Tile::Partial { .. } | Tile::Solved { .. } => sweeps::inputs(&self.tiling, tile, step),
            Tile::Kriged { batch } => kriging::inputs(batch, step),
            Tile::Multiscale(tile) => multiscale::inputs(&self.tiling, tile, step),
            Tile::Total | Tile::Tally { .. } | Tile::Ending => ending::inputs(&self.tiling, tile, step),
        }
    }

    fn plan(&self, tile: Tile, step: u32, inputs: &[&Summary]) -> Plan<Self> {
        let failed = inputs.iter().find(|input| matches!(input, Summary::Failed(_)));
        match (tile, failed) {
            (Tile::Tally { .. } | Tile::Ending, _) | (Tile::Total, None) => ending::plan(tile, inputs),
            (_, Some(&failed)) => Plan::Conclude(Task::Announce(failed.clone())),
            (Tile::Factor { i, j }, None) => cholesky::plan(&self.rule, i, j, step, inputs),
            (Tile::Sample { .. } | Tile::Scout { .. }, None) => scouting::plan(self, tile, step, inputs),
            (Tile::Kriged { batch }, None) => kriging::plan(batch, step, inputs),
            (Tile::Multiscale(tile), None) => multiscale::plan(&self.tiling, tile, step, inputs),
            (Tile::Partial { .. } | Tile::Solved { .. }, None) => {
                sweeps::plan(&self.tiling, tile, step, inputs)
            }
        }
    }

    fn room(&self, (tile, form): Read<Self>, summary: &Summary) -> u64 {
        let size = |rows, precision| Cast::size(rows, self.tiling.tile, precision) as u64;
        let rows = match tile {
            Tile::Multiscale(tile) => {
                let (rows, cols) = multiscale::size(&self.tiling, tile, summary);
                return Cast::size(rows, cols, Precision::F64) as u64;
            }
            Tile::Sample { .. } => scouting::SAMPLE,
            Tile::Partial { sweep, .. } | Tile::Solved { sweep, .. } => self.tiling.width(sweep),
            _ => self.tiling.tile,
        };
        let tile = |precision| size(rows, precision);
        match (form, summary) {
            (Form::Narrowed(precision), _) => tile(precision),
            // A whole tile keeps the narrowings that its readers make of it.
            (Form::Whole, Summary::Factor(norms)) => {
                tile(norms.kept) + self.rule.narrowings(norms.kept).map(tile).sum::<u64>()
            }
            (Form::Whole, _) => tile(Precision::F64),
        }
    }
}
