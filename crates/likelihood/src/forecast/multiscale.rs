//! What the multiscale method costs besides the factor of its coarse matrix.

use geometry::SIBLINGS;

use super::difficulty::POWER;
use super::{Difficulty, Machine, entries};
use crate::Tiling;
use crate::multiscale::{Matrix, Workspace};

/// The regressions of a level take as long as this many flops for each of its variables.
const REGRESSING: f64 = 5.6e6;
/// They generate the covariances of each variable with about this many others.
const NEARBY: f64 = 490.0;
/// A patch also generates them for a halo of this many variables, which its neighbours generate too.
const HALO: f64 = 49.0;
/// Generating an entry and projecting it takes as long as this many flops.
const GENERATING: f64 = 63.0;
/// A pass over the matrix waits for its slowest node, which is slower by this share for each doubling of the gang.
const STRAGGLING: f64 = 0.03;
/// The regressions wait for their dearest patches too, by this share times the square of the doublings.
const UNEVENNESS: f64 = 0.1;
/// A node's patches at one level send to, or read from, this many spans of other nodes.
const SPANS_REACHED: f64 = 66.0;
/// Between the stages the gang waits as long as these bytes would take, for each doubling.
const WAITING_BYTES: f64 = 0.64e6;
/// The columns of the inverse factor, for each site, when they are on the long side.
const FACTOR_BYTES: f64 = 6_000.0;
/// What the stages' notes take, for each other node.
const NOTE_SECONDS: f64 = 0.005;
/// What a node holds for each site besides what is set aside: the dataset, its order, copies and freed pages.
pub(super) const UNCOUNTED_BYTES: f64 = 1_400.0;

/// One copy of the vectors on all sites.
fn vectors(tiling: &Tiling) -> f64 {
    (tiling.shape().filled() * tiling.vectors().next_multiple_of(tile::STRIP) * 8) as f64
}

/// Over the whole gang, and on each node besides.
pub(super) fn memory(tiling: &Tiling, roominess: f64, Difficulty(sizes): Difficulty) -> (f64, f64) {
    let (shape, n) = (tiling.shape(), tiling.shape().n as f64);
    // A wider gang has more products, but the copy on each node more than allows for them.
    let products = (shape.products().0 + shape.products().1) as f64 * vectors(tiling);
    let shared = FACTOR_BYTES * sizes[0] * n + 10.0 * vectors(tiling) + products + 16.0 * entries(tiling);
    let remembered = (Matrix::MOST_BYTES as f64).min(n * n / 4.0);
    // The node has set aside the workspaces of any further workers.
    (shared * roominess, 2.0 * vectors(tiling) + remembered + (Workspace::MOST_BYTES as f64).min(40e3 * n))
}

/// Each span's probes go along a row and a column of the grid, and its shares come back. At each level a node's
/// patches also reach into some spans of other nodes.
pub(super) fn bytes_moved(tiling: &Tiling) -> f64 {
    let (shape, nodes) = (tiling.shape(), tiling.nodes as f64);
    let copies = 2.0 * shape.grid.readers() as f64 + 1.0;
    let reaching: usize = (0..shape.levels).map(|level| shape.patches_in(level).min(tiling.nodes)).sum();
    let halos = reaching as f64 * (SPANS_REACHED / shape.spans() as f64).min(1.0);
    (1.0 - 1.0 / nodes) * ((copies + halos) * vectors(tiling) + 16.0 * entries(tiling))
}

pub(super) fn seconds(
    tiling: &Tiling,
    Machine { threads, flops, network }: Machine,
    Difficulty(sizes): Difficulty,
) -> f64 {
    let (shape, nodes) = (tiling.shape(), tiling.nodes as f64);
    let (n, workers) = (shape.n as f64, tiling.nodes * threads);
    let regressing = |level: usize| {
        let (sites, patches) = (SIBLINGS.pow(level as u32) as f64, shape.patches_in(level));
        let size = sizes[level];
        let variables = n / sites / patches as f64;
        // A lone node keeps what it generates for the upper levels, and takes it off the coarse matrix's work.
        let is_kept = level > 0 && tiling.nodes == 1;
        let nearby = if is_kept {
            0.0
        } else {
            (NEARBY * size * (1.0 + HALO / variables.sqrt()).powi(2)).min(n / sites)
        };
        patches.div_ceil(workers) as f64
            * variables
            * (REGRESSING * size.powf(POWER) + GENERATING * nearby * sites * sites)
    };
    let multiplying = GENERATING + 3.0 * tiling.vectors().next_multiple_of(tile::PANEL) as f64;
    let in_products = (shape.grid.nodes() * threads).min(shape.spans().pow(2));
    let quadratic = n * n / 2.0 * (GENERATING / workers as f64 + multiplying / in_products as f64);
    let (regressions, doublings) = ((0..shape.levels).map(regressing).sum::<f64>(), nodes.log2());
    (regressions * (1.0 + UNEVENNESS * doublings * doublings) + quadratic * (1.0 + STRAGGLING * doublings))
        / flops
        + (bytes_moved(tiling) / nodes + WAITING_BYTES * doublings) / network
        + NOTE_SECONDS * (nodes - 1.0)
}
