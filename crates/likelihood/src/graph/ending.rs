//! The end of the graph: add up the check's sums, then ask every node what the attempt cost it.
//!
//! These tiles are all summary and no data. Since they are tiles, they survive a loss like any other, and a
//! gang needs no coordinator.

use ptg::{Inputs, Plan, Reads};
use serde::{Deserialize, Serialize};

use super::multiscale::Tile::{Defect, Image};
use super::sweeps::Sweep;
use super::{Batch, Failure, Index, LikelihoodGraph, Summary, Sums, Tile};
use crate::{Layout, Tally};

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

pub(super) fn steps(layout: &Layout, tile: Tile) -> u32 {
    match tile {
        Tile::Total => layout.tiles() as u32 + measured_besides(layout) as u32,
        Tile::Ending => 1 + layout.nodes as u32,
        _ => 1,
    }
}

/// How many tiles have sums, besides those of the Check sweep.
fn measured_besides(layout: &Layout) -> usize {
    layout
        .multiscale
        .map_or(layout.batches().into(), |shape| shape.spans() + shape.patches() + layout.tiles())
}

fn measured(layout: &Layout, nth: Index) -> Tile {
    let Some(shape) = layout.multiscale else { return Tile::Kriged { batch: nth as Batch } };
    let (spans, patches) = (shape.spans() as Index, shape.patches() as Index);
    match nth {
        span if span < spans => Image { span }.into(),
        _ if nth < spans + patches => Defect { patch: nth - spans }.into(),
        _ => Tile::Solved { sweep: Sweep::Defect, t: nth - spans - patches },
    }
}

pub(super) fn inputs(layout: &Layout, tile: Tile, step: u32) -> Inputs<LikelihoodGraph> {
    let blocks = layout.tiles() as Index;
    let input = match (tile, step as Index) {
        (Tile::Total, step) if step >= blocks => measured(layout, step - blocks),
        (Tile::Total, t) => Tile::Solved { sweep: Sweep::Check, t },
        (Tile::Ending, step @ 1..) => Tile::Tally { node: step - 1 },
        _ => Tile::Total,
    };
    [input].into_iter().collect()
}

pub(super) fn plan(tile: Tile, inputs: &[&Summary]) -> Plan<LikelihoodGraph> {
    let task = if matches!(tile, Tile::Tally { .. }) { Task::Count } else { Task::Add(inputs[0].clone()) };
    Plan::Run(super::Task::Ending(task), Reads::<LikelihoodGraph>::new())
}
