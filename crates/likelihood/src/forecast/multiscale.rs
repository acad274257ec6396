//! What the multiscale method costs besides the factor of its coarse matrix.

use covariance::SIBLINGS;

use super::{Machine, entries};
use crate::Layout;
use crate::multiscale::Matrix;

/// The regressions of a level take as long as this many flops for each of its variables.
const REGRESSING: f64 = 5e6;
/// They generate the covariances of each variable with about this many others.
const NEARBY: f64 = 6_000.0;
/// Generating an entry and projecting it takes as long as this many flops.
const GENERATING: f64 = 60.0;
/// The columns of the inverse factor, for each site, when they are on the long side.
const FACTOR_BYTES: f64 = 6_000.0;
/// A worker's covariances and factor.
const WORKSPACE_BYTES: f64 = 128e6;
/// Each stage waits for the slowest node of the last.
const STAGE_SECONDS: f64 = 0.004;

/// One copy of the vectors on all sites.
fn vectors(layout: &Layout) -> f64 {
    (layout.shape().filled() * layout.vectors().next_multiple_of(tile::STRIP) * 8) as f64
}

/// Over the whole gang, and on each node besides.
pub(super) fn memory(layout: &Layout, roominess: f64) -> (f64, f64) {
    let (shape, n) = (layout.shape(), layout.shape().n as f64);
    // A wider gang has more products, but the copy on each node more than allows for them.
    let products = (shape.products().0 + shape.products().1) as f64 * vectors(layout);
    let shared = FACTOR_BYTES * n + 10.0 * vectors(layout) + products + 16.0 * entries(layout);
    let remembered = (Matrix::MOST_BYTES as f64).min(n * n / 4.0);
    (shared * roominess, 2.0 * vectors(layout) + remembered + WORKSPACE_BYTES.min(40e3 * n))
}

/// Each span's probes go along a row and a column of the grid, and its shares come back.
pub(super) fn bytes_moved(layout: &Layout) -> f64 {
    let elsewhere = 1.0 - 1.0 / layout.nodes as f64;
    let copies = 2.0 * (layout.shape().grid.readers() + 1) as f64 + 12.0;
    elsewhere * (copies * vectors(layout) + 16.0 * entries(layout))
}

pub(super) fn seconds(layout: &Layout, Machine { threads, flops, network }: Machine) -> f64 {
    let (shape, nodes) = (layout.shape(), layout.nodes as f64);
    let (n, workers) = (shape.n as f64, nodes * threads as f64);
    let (mut regressing, mut longest) = (0.0, 0.0_f64);
    for level in 0..shape.levels {
        let sites = SIBLINGS.pow(level as u32) as f64;
        let work = n / sites * (REGRESSING + GENERATING * (NEARBY * sites).min(n) * sites);
        (regressing, longest) = (regressing + work, longest.max(work / shape.patches_in(level) as f64));
    }
    let coarse = GENERATING * n * n / 2.0;
    let products = (GENERATING + 5.0 * layout.vectors().next_multiple_of(tile::PANEL) as f64) * n * n / 2.0;
    let first =
        ((regressing + coarse) / workers + if workers > 1.0 { longest / 2.0 } else { 0.0 }).max(longest);
    let arithmetic = first + products / (shape.grid.nodes() * threads).min(shape.spans().pow(2)) as f64;
    arithmetic / flops + bytes_moved(layout) / network / nodes + STAGE_SECONDS * (nodes - 1.0)
}
