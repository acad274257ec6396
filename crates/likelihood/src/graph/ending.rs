//! The end of the graph: add up the check's sums, then ask every node what the attempt cost it.
//!
//! These tiles are all summary and no data. Since they are tiles, they survive a loss like any other, and a
//! gang needs no coordinator.

use ptg::{Inputs, Plan, Reads};
use serde::{Deserialize, Serialize};

use super::multiscale::Tile::{Audit, Coarse, Defect, Image, Product};
use super::sweeps::Sweep;
use super::{Batch, Failure, Index, LikelihoodGraph, Summary, Sums, Tile};
use crate::{Tally, Tiling};

/// All that is needed for a verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    pub(crate) sums: Result<Sums, Failure>,
    pub(crate) tally: Tally,
}

/// A task on sums and counters. The last of a chain finishes its tile.
#[derive(Clone, Debug)]
pub enum Task {
    /// Take in another tile's summary.
    Add(Summary),
    /// Read this node's counters.
    Count,
}

pub(super) fn steps(tiling: &Tiling, tile: Tile) -> u32 {
    match tile {
        Tile::Total => tiling.tiles() as u32 + measured_besides(tiling) as u32,
        Tile::Ending => 1 + tiling.nodes as u32,
        _ => 1,
    }
}

/// How many tiles have something for the total, besides those of the Check sweep.
fn measured_besides(tiling: &Tiling) -> usize {
    if tiling.multiscale.is_some() { multiscale_counts(tiling).iter().sum() } else { tiling.batches().into() }
}

/// The coarse tiles, the products, the images, the patches twice, and the blocks of the Defect sweep.
fn multiscale_counts(tiling: &Tiling) -> [usize; 6] {
    let (shape, blocks) = (tiling.shape(), tiling.tiles());
    let (rows, columns) = shape.products();
    [blocks * (blocks + 1) / 2, rows * columns, shape.spans(), shape.patches(), shape.patches(), blocks]
}

fn measured(tiling: &Tiling, mut nth: usize) -> Tile {
    let Some(shape) = tiling.multiscale else { return Tile::Kriged { batch: nth as Batch } };
    let (counts, mut class) = (multiscale_counts(tiling), 0);
    while let Some(later) = nth.checked_sub(counts[class]) {
        (class, nth) = (class + 1, later);
    }
    let (i, columns) = (((8 * nth + 1).isqrt() - 1) / 2, shape.products().1);
    match class {
        0 => Coarse { i: i as Index, j: (nth - i * (i + 1) / 2) as Index }.into(),
        1 => Product { row: (nth / columns) as Index, column: (nth % columns) as Index }.into(),
        2 => Image { span: nth as Index }.into(),
        3 => Defect { patch: nth as Index }.into(),
        4 => Audit { patch: nth as Index }.into(),
        _ => Tile::Solved { sweep: Sweep::Defect, t: nth as Index },
    }
}

pub(super) fn inputs(tiling: &Tiling, tile: Tile, step: u32) -> Inputs<LikelihoodGraph> {
    let blocks = tiling.tiles();
    let input = match (tile, step as usize) {
        (Tile::Total, step) if step >= blocks => measured(tiling, step - blocks),
        (Tile::Total, t) => Tile::Solved { sweep: Sweep::Check, t: t as Index },
        (Tile::Ending, step @ 1..) => Tile::Tally { node: (step - 1) as Index },
        _ => Tile::Total,
    };
    [input].into_iter().collect()
}

pub(super) fn plan(tile: Tile, inputs: &[&Summary]) -> Plan<LikelihoodGraph> {
    let task = if matches!(tile, Tile::Tally { .. }) { Task::Count } else { Task::Add(inputs[0].clone()) };
    Plan::Run(super::Task::Ending(task), Reads::<LikelihoodGraph>::new())
}
