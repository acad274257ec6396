//! Predictions at a batch of new sites, once the [`Krige`](Sweep::Krige) sweep has solved for `W`.
//!
//! | step     | class  | reads                   | adds up                   |
//! |----------|--------|-------------------------|---------------------------|
//! | `3t`     | WHITEN | `W_t`, whitened block   | `W'[w G]`, and `W'W`      |
//! | `3t + 1` | BACK   | `X_t`                   | `C'X`, with `C` made anew |
//! | `3t + 2` | CHECK  | `W_t`, `Z_t`            | `W'Z`                     |

use ptg::{Form, Inputs, Plan};

use super::sweeps::Sweep;
use super::{Batch, Index, LikelihoodGraph, Summary, Tile};
use crate::Tiling;

/// Multiplies by block `t` of another sweep.
#[derive(Clone, Copy, Debug)]
pub struct Task {
    /// Which sweep.
    pub with: Sweep,
    /// Which block.
    pub t: Index,
    /// The checksum that a block of the last sweep had when it was checked.
    pub seal: Option<u64>,
}

pub(super) fn steps(tiling: &Tiling) -> u32 {
    3 * tiling.tiles() as u32
}

fn task(step: u32) -> Task {
    let with = [Sweep::Whiten, Sweep::Back, Sweep::Check][step as usize % 3];
    Task { with, t: (step / 3) as Index, seal: None }
}

pub(super) fn inputs(batch: Batch, step: u32) -> Inputs<LikelihoodGraph> {
    let Task { with, t, .. } = task(step);
    let sweeps = [with].into_iter().chain((with != Sweep::Back).then_some(Sweep::Krige(batch)));
    sweeps.map(|sweep| Tile::Solved { sweep, t }).collect()
}

pub(super) fn plan(batch: Batch, step: u32, summaries: &[&Summary]) -> Plan<LikelihoodGraph> {
    let seal = if let Summary::Sums(sums) = summaries[0] { Some(sums.seal) } else { None };
    let reads = inputs(batch, step).into_iter().map(|input| (input, Form::Whole));
    Plan::Run(super::Task::Kriging(Task { seal, ..task(step) }), reads.collect())
}
