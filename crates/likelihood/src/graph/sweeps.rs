//! Triangular solves with the factor, on blocks of vectors.
//!
//! | sweep  | solves                       | for                                   |
//! |--------|------------------------------|---------------------------------------|
//! | Whiten | `L w = v`                    | the data                              |
//! | Back   | `L' X = [w G]`               | the whitened data and the probes      |
//! | Check  | `L Z = Sigma X - [v 0]`      | the same, with `Sigma` made afresh    |
//! | Defect | `L Z =` the coarse `Image`   | the multiscale method's check         |
//! | Krige  | `L W = C`                    | covariances with new sites, if any    |
//!
//! The factor stays where it is. Each node adds up what its own tiles contribute to block `t`, in a *partial*,
//! and the owner of `L_tt` adds up the partials and solves.

use ptg::{Form, Home, Inputs, Plan};
use serde::{Deserialize, Serialize};

use super::multiscale::Tile::{Coarse, Top};
use super::{Batch, Index, LikelihoodGraph, Summary, Tile};
use crate::Tiling;

/// One of the solves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see the table above")]
pub enum Sweep {
    Whiten,
    Back,
    Check,
    Defect,
    Krige(Batch),
}

/// A task on a block of vectors. Its operands are its inputs, whole.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Task {
    /// Add `Sigma_tk X_k` to a partial.
    Multiply { k: Index },
    /// Take a tile of the factor times solved block `k` off a partial.
    Eliminate { k: Index },
    /// Finish a partial.
    Close,
    /// Set up the right-hand side.
    Start,
    /// Add the partial of a `lane`, which carries this `checksum`.
    Gather { lane: Index, checksum: u64 },
    /// Solve with the diagonal tile. This finishes the block, except in the last sweep.
    Solve,
    /// Take the check's sums over a block, whose row of the factor has this `checksum`.
    Measure { checksum: u64 },
}

pub(super) fn partial_home(tiling: &Tiling, sweep: Sweep, t: Index, lane: Index) -> Home {
    match sweep {
        Sweep::Whiten | Sweep::Check | Sweep::Defect | Sweep::Krige(_) => {
            tiling.grid.home(t.into(), lane.into())
        }
        Sweep::Back => Home { strand: t.into(), ..tiling.grid.home(lane.into(), t.into()) },
    }
}

/// A sweep runs along the rows of the factor, or down its columns; a lane is a node's share of one.
fn lanes(tiling: &Tiling, sweep: Sweep) -> usize {
    if sweep == Sweep::Back { tiling.grid.rows } else { tiling.grid.cols }
}

/// How many products, and then how many eliminations, a partial has.
fn counts(tiling: &Tiling, sweep: Sweep, t: Index, lane: Index) -> (usize, usize) {
    let before = |end: usize| end.saturating_sub(lane.into()).div_ceil(lanes(tiling, sweep));
    match sweep {
        Sweep::Whiten | Sweep::Defect | Sweep::Krige(_) => (0, before(t.into())),
        Sweep::Back => (0, before(tiling.tiles()) - before(usize::from(t) + 1)),
        Sweep::Check => (before(tiling.tiles()), before(t.into())),
    }
}

pub(super) fn steps(tiling: &Tiling, tile: Tile) -> u32 {
    let steps = match tile {
        Tile::Partial { sweep, t, lane } => {
            let (products, eliminations) = counts(tiling, sweep, t, lane);
            products + eliminations + 1
        }
        Tile::Solved { sweep, .. } => {
            lanes(tiling, sweep) + 2 + usize::from(matches!(sweep, Sweep::Check | Sweep::Defect))
        }
        _ => unreachable!("not a block of vectors"),
    };
    steps as u32
}

/// Each chain takes its inputs in the order in which they are finished.
fn task(tiling: &Tiling, tile: Tile, step: u32) -> Task {
    let step = step as usize;
    match tile {
        Tile::Partial { sweep, t, lane } => {
            let (products, eliminations) = counts(tiling, sweep, t, lane);
            let (lane, lanes) = (usize::from(lane), lanes(tiling, sweep));
            let upwards = |nth: usize| (lane + nth * lanes) as Index;
            let downwards = |nth: usize| upwards((tiling.tiles() - 1 - lane) / lanes - nth);
            match step.checked_sub(products) {
                None => Task::Multiply { k: downwards(step) },
                Some(nth) if nth == eliminations => Task::Close,
                Some(nth) if sweep == Sweep::Back => Task::Eliminate { k: downwards(nth) },
                Some(nth) => Task::Eliminate { k: upwards(nth) },
            }
        }
        Tile::Solved { sweep, t } => {
            let (t, lanes) = (usize::from(t), lanes(tiling, sweep));
            let gather = |lane: usize| Task::Gather { lane: (lane % lanes) as Index, checksum: 0 };
            match step {
                0 => Task::Start,
                _ if step <= lanes && sweep == Sweep::Back => gather(t + 1 + lanes - step),
                _ if step <= lanes => gather(t + step - 1),
                _ if step == lanes + 1 => Task::Solve,
                _ => Task::Measure { checksum: 0 },
            }
        }
        _ => unreachable!("not a block of vectors"),
    }
}

/// Whether a step of a partial is one that the next block waits for as soon as the last is solved.
pub(super) fn is_critical(tiling: &Tiling, tile: Tile, step: u32) -> bool {
    let Tile::Partial { sweep, t, .. } = tile else { return true };
    // The engine also asks about a chain that is planned to its end.
    match task(tiling, tile, step.min(steps(tiling, tile) - 1)) {
        Task::Eliminate { k } => sweep != Sweep::Whiten && k.abs_diff(t) <= 2,
        task => matches!(task, Task::Close),
    }
}

pub(super) fn inputs(tiling: &Tiling, tile: Tile, step: u32) -> Inputs<LikelihoodGraph> {
    let (Tile::Partial { sweep, t, .. } | Tile::Solved { sweep, t }) = tile else {
        unreachable!("not a block of vectors")
    };
    let solved = |sweep, t| Tile::Solved { sweep, t };
    let one = |tile| [tile].into_iter().collect();
    match (task(tiling, tile, step), sweep) {
        (Task::Multiply { k }, _) if tiling.multiscale.is_some() => {
            [solved(Sweep::Back, k), Coarse { i: t.max(k), j: t.min(k) }.into()].into()
        }
        (Task::Multiply { k }, _) => one(solved(Sweep::Back, k)),
        (Task::Eliminate { k }, Sweep::Back) => [Tile::Factor { i: k, j: t }, solved(sweep, k)].into(),
        (Task::Eliminate { k }, _) => [Tile::Factor { i: t, j: k }, solved(sweep, k)].into(),
        (Task::Start, Sweep::Back) => one(solved(Sweep::Whiten, t)),
        (Task::Start, Sweep::Defect) => one(Top { t }.into()),
        (Task::Start | Task::Close, _) => Inputs::<LikelihoodGraph>::new(),
        (Task::Gather { lane, .. }, _) => one(Tile::Partial { sweep, t, lane }),
        (Task::Solve, _) => one(Tile::Factor { i: t, j: t }),
        (Task::Measure { .. }, _) => [solved(Sweep::Whiten, t), solved(Sweep::Back, t)].into(),
    }
}

pub(super) fn plan(tiling: &Tiling, tile: Tile, step: u32, summaries: &[&Summary]) -> Plan<LikelihoodGraph> {
    let task = match (task(tiling, tile, step), summaries.first()) {
        (_, Some(Summary::Nothing)) => return Plan::Skip,
        (Task::Gather { lane, .. }, Some(&&Summary::Vectors { checksum })) => Task::Gather { lane, checksum },
        (Task::Measure { .. }, Some(&&Summary::Vectors { checksum })) => Task::Measure { checksum },
        (task, _) => task,
    };
    let reads = inputs(tiling, tile, step).into_iter().map(|input| (input, Form::Whole));
    Plan::Run(super::Task::Sweep(task), reads.collect())
}
