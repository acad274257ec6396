//! Finds the tiles of the factor that will come to nothing, without computing them.
//!
//! A far tile vanishes by cancellation, so the norms of its inputs do not show it. A *scout* runs the tile's
//! updates on a sample of its rows and columns, for a sixty-fourth of the arithmetic or less.
//!
//! | tile     | step    | reads                        | does                          |
//! |----------|---------|------------------------------|-------------------------------|
//! | `Sample` | 0       | `L_ij`                       | copies some of its rows       |
//! | `Scout`  | 0       |                              | generates                     |
//! | `Scout`  | `1 + k` | samples of `L_ik` and `L_jk` | updates, up to a horizon      |
//! | `Scout`  | last    |                              | says `Nothing` or `Something` |
//!
//! A scout leaves out the last few columns, or it would hold up the tile's updates until they are done. What
//! those columns would still take off is small if the tile is, and the check guards the guess.

use ptg::{Form, Inputs, Plan, Reads};
use tile::STRIP;

use super::cholesky::{self, Task};
use super::{Index, LikelihoodGraph, Summary, Tile};
use crate::Tiling;

/// The rows in a sample.
pub(crate) const SAMPLE: usize = STRIP;
/// Tiles this near the diagonal are neighbours in space too.
const NEIGHBOURS: Index = 3;
/// The columns that a scout leaves out. The same on every grid, as it decides the factor's bits.
const LAG: Index = 12;

pub(super) fn is_scouted(tiling: &Tiling, i: Index, j: Index) -> bool {
    tiling.scouted_from.is_some_and(|first| usize::from(j) >= first) && i - j > NEIGHBOURS
}

pub(super) fn is_sampled(tiling: &Tiling, i: Index, j: Index) -> bool {
    tiling.scouted_from.is_some() && i > j
}

/// The first column that a scout in column `j` does not look at. It never leaves out the coarse levels.
fn horizon(tiling: &Tiling, j: Index) -> Index {
    j.saturating_sub(LAG).max(tiling.scouted_from.unwrap_or(0) as Index)
}

pub(super) fn steps(tiling: &Tiling, tile: Tile) -> u32 {
    if let Tile::Scout { j, .. } = tile { u32::from(horizon(tiling, j)) + 2 } else { 1 }
}

pub(super) fn inputs(tiling: &Tiling, tile: Tile, step: u32) -> Inputs<LikelihoodGraph> {
    match (tile, step as Index) {
        (Tile::Sample { i, j }, _) => [Tile::Factor { i, j }].into_iter().collect(),
        (Tile::Scout { i, j }, step @ 1..) if step <= horizon(tiling, j) => samples(i, j, step - 1).into(),
        _ => Inputs::<LikelihoodGraph>::new(),
    }
}

pub(super) fn plan(
    graph: &LikelihoodGraph,
    tile: Tile,
    step: u32,
    inputs: &[&Summary],
) -> Plan<LikelihoodGraph> {
    let run = |task, read| Plan::Run(super::Task::Cholesky(task), Reads::<LikelihoodGraph>::from_iter(read));
    match (tile, step as Index, inputs) {
        (Tile::Sample { i, j }, _, [Summary::Factor(norms)]) => {
            run(Task::Sample(*norms), Some((Tile::Factor { i, j }, Form::Whole)))
        }
        (Tile::Scout { .. }, 0, _) => run(Task::Generate, None),
        (Tile::Scout { i, j }, step, [_, _]) => {
            cholesky::update(&graph.rule, samples(i, j, step - 1), inputs)
        }
        (Tile::Scout { .. }, ..) => run(Task::Report, None),
        _ => Plan::Conclude(super::Task::Announce(Summary::Nothing)),
    }
}

fn samples(i: Index, j: Index, k: Index) -> [Tile; 2] {
    [Tile::Sample { i, j: k }, Tile::Sample { i: j, j: k }]
}
