//! The order in which tiles are opened, and which of the open ones go first.
//!
//! The factor is made left-looking: a window of columns at a time, and in a window row by row. So a tile
//! exists in double only while it is open, and the dense trailing matrix never does. In all double on a
//! two-dimensional grid that would save nothing, so there one window covers the matrix.

use itertools::Itertools;
use ptg::ROUTINE;

use super::multiscale::{self, Tile::*};
use super::sweeps::{self, Sweep};
use super::{Index, Tile, scouting};
use crate::Tiling;

/// Tiles this near the diagonal are on the critical path.
const CRITICAL_BAND: Index = 1;
/// Sorts after every tile column.
const AFTER_ROW: usize = 1 << 20;

/// The stages of an attempt. Each method has only some.
#[derive(Clone, Copy)]
enum Stage {
    Regress,
    Factor,
    Back,
    Check,
    Krige,
    Audit,
    Multiply,
    Defect,
    End,
}

fn key(stage: Stage, major: usize, minor: usize, least: usize) -> u64 {
    (stage as u64) << 56 | (major as u64) << 40 | (minor as u64) << 24 | least as u64
}

pub(super) fn rank(tiling: &Tiling, tile: Tile) -> u64 {
    let in_row = |i: Index, j: Index, nth| {
        key(Stage::Factor, usize::from(j) / tiling.window, i.into(), 3 * usize::from(j) + nth)
    };
    let (sweep, t, place) = match tile {
        Tile::Scout { i, j } => return in_row(i, j, 0),
        Tile::Factor { i, j } => return in_row(i, j, 1),
        Tile::Sample { i, j } => return in_row(i, j, 2),
        Tile::Partial { sweep, t, lane } => (sweep, usize::from(t), usize::from(lane)),
        Tile::Solved { sweep, t } => (sweep, usize::from(t), tiling.nodes),
        Tile::Kriged { batch } => return key(Stage::Krige, batch.into(), tiling.tiles(), 0),
        Tile::Multiscale(tile) => return multiscale_rank(tiling, tile),
        Tile::Total => return key(Stage::End, 0, 0, 0),
        Tile::Tally { node } => return key(Stage::End, 1, 0, node.into()),
        Tile::Ending => return key(Stage::End, 2, 0, 0),
    };
    match sweep {
        // The first sweep follows each row as it is finished, so that its latency is hidden.
        Sweep::Whiten => key(Stage::Factor, t / tiling.window, t, AFTER_ROW + place),
        Sweep::Back => key(Stage::Back, 0, tiling.tiles() - 1 - t, place),
        Sweep::Check => key(Stage::Check, 0, t, place),
        Sweep::Krige(batch) => key(Stage::Krige, batch.into(), t, place),
        Sweep::Defect => key(Stage::Defect, 0, t, place),
    }
}

fn multiscale_rank(tiling: &Tiling, tile: multiscale::Tile) -> u64 {
    let (stage, class, major, minor) = match tile {
        Patch { patch } => (Stage::Regress, 0, patch, 0),
        Reach { patch } => (Stage::Regress, 0, patch, 1),
        Coarse { i, j } => (Stage::Regress, 1, j, i),
        Probes { span } => (Stage::Multiply, 0, span, 0),
        Product { row, column } => (Stage::Multiply, 1, row, column),
        Share { span, node } => (Stage::Multiply, 2, span, node),
        Image { span } => (Stage::Multiply, 3, span, 0),
        Top { t } => (Stage::Multiply, 4, t, 0),
        Defect { patch } => (Stage::Multiply, 5, patch, 0),
        Audit { patch } if tiling.shape().audits_early() => (Stage::Audit, 0, patch, 0),
        Audit { patch } => (Stage::Multiply, 6, patch, 0),
    };
    key(stage, class, major.into(), minor.into())
}

/// What the next column or block waits for overtakes all else. Otherwise the oldest squad goes first, and in
/// a squad the oldest step, so that its tiles want the same copies at the same time.
pub(super) fn priority(tiling: &Tiling, tile: Tile, step: u32) -> u64 {
    let squad = tiling.squad_rows * tiling.grid.rows;
    let turn =
        |j: Index| (step as usize).min(usize::from(j).saturating_sub(tiling.look_ahead)) / tiling.stride;
    let in_squad = |i: Index, j: Index, turn| {
        ROUTINE + key(Stage::Factor, usize::from(j) / tiling.window, usize::from(i) / squad * squad, turn)
    };
    match tile {
        Tile::Factor { i, j } if i - j > CRITICAL_BAND => in_squad(i, j, 1 + turn(j)),
        Tile::Scout { i, j } | Tile::Sample { i, j } => in_squad(i, j, 0),
        Tile::Partial { .. } if !sweeps::is_critical(tiling, tile, step) => ROUTINE + rank(tiling, tile),
        // An urgent step is sent its inputs unasked, and the total wants only their summaries.
        Tile::Kriged { .. } | Tile::Multiscale(_) | Tile::Total => ROUTINE + rank(tiling, tile),
        _ => rank(tiling, tile),
    }
}

pub(super) fn last_reader(tiling: &Tiling, tile: Tile) -> u64 {
    match tile {
        // Row i is last read by column i.
        Tile::Factor { i, .. } | Tile::Sample { i, .. } => {
            key(Stage::Factor, usize::from(i) / tiling.window + 1, 0, 0) - 1
        }
        Tile::Partial { sweep, t, .. } => rank(tiling, Tile::Solved { sweep, t }),
        Tile::Solved { sweep: Sweep::Whiten, .. } => key(Stage::Back, 0, 0, 0),
        Tile::Solved { sweep: Sweep::Krige(batch), .. } => rank(tiling, Tile::Kriged { batch }),
        Tile::Multiscale(Coarse { .. }) => key(Stage::Krige, 0, 0, 0),
        Tile::Multiscale(Reach { .. }) => key(Stage::Multiply, 1, 0, 0),
        Tile::Multiscale(Probes { .. }) => key(Stage::Multiply, 2, 0, 0),
        Tile::Multiscale(Share { span, .. }) => multiscale_rank(tiling, Image { span }),
        _ => rank(tiling, Tile::Total),
    }
}

pub(super) fn tiles(tiling: Tiling, node: usize) -> impl Iterator<Item = Tile> + Send {
    let on_grid = tiling.grid.position(node).into_iter().flat_map(move |(r, c)| tiles_at(tiling, r, c));
    let if_first = move |tile| (node == 0).then_some(tile);
    let tiles: Box<dyn Iterator<Item = Tile> + Send> =
        match tiling.multiscale {
            None => Box::new(on_grid),
            Some(_) => Box::new(on_grid.merge_by(multiscale::tiles(&tiling, node), move |&a, &b| {
                rank(&tiling, a) < rank(&tiling, b)
            })),
        };
    tiles
        .chain(if_first(Tile::Total))
        .chain([Tile::Tally { node: node as Index }])
        .chain(if_first(Tile::Ending))
}

/// The tiles of the node in row `r` and column `c` of the grid.
fn tiles_at(tiling: Tiling, r: usize, c: usize) -> impl Iterator<Item = Tile> + Send {
    let (count, grid) = (tiling.tiles(), tiling.grid);
    let block = move |sweep, t: usize, lane: usize| {
        let partial = Tile::Partial { sweep, t: t as Index, lane: lane as Index };
        let is_diagonal = (t % grid.rows, t % grid.cols) == (r, c);
        [partial].into_iter().chain(is_diagonal.then_some(Tile::Solved { sweep, t: t as Index }))
    };
    let factor = (0..count).step_by(tiling.window).flat_map(move |first| {
        let end = first + tiling.window;
        cyclic(first, count, r, grid.rows).flat_map(move |i| {
            let columns = cyclic(first, end.min(i + 1), c, grid.cols);
            let row = columns.flat_map(move |j| with_scouting(&tiling, i as Index, j as Index));
            row.chain((i < end).then(|| block(Sweep::Whiten, i, c)).into_iter().flatten())
        })
    });
    let back = cyclic(0, count, c, grid.cols).rev().flat_map(move |t| block(Sweep::Back, t, r));
    let check = cyclic(0, count, r, grid.rows).flat_map(move |t| block(Sweep::Check, t, c));
    let kriging = (0..tiling.batches()).flat_map(move |batch| {
        let is_here = (usize::from(batch) % grid.rows, usize::from(batch) % grid.cols) == (r, c);
        let sweep = cyclic(0, count, r, grid.rows).flat_map(move |t| block(Sweep::Krige(batch), t, c));
        sweep.chain(is_here.then_some(Tile::Kriged { batch }))
    });
    let defect = cyclic(0, tiling.multiscale.map_or(0, |_| count), r, grid.rows);
    factor.chain(back).chain(check).chain(kriging).chain(defect.flat_map(move |t| block(Sweep::Defect, t, c)))
}

/// A tile of the factor, after its scout and before its sample, if it has them.
fn with_scouting(tiling: &Tiling, i: Index, j: Index) -> impl Iterator<Item = Tile> + use<> {
    let scout = scouting::is_scouted(tiling, i, j).then_some(Tile::Scout { i, j });
    let sample = scouting::is_sampled(tiling, i, j).then_some(Tile::Sample { i, j });
    [scout, Some(Tile::Factor { i, j }), sample].into_iter().flatten()
}

/// The indices in `start..end` that fall to `place` of `period`.
fn cyclic(start: usize, end: usize, place: usize, period: usize) -> impl DoubleEndedIterator<Item = usize> {
    (start + (place + period - start % period) % period..end).step_by(period)
}

pub(super) fn progress(tiling: &Tiling, frontier: Tile) -> f64 {
    if tiling.multiscale.is_some() {
        return multiscale_progress(tiling, frontier);
    }
    let share = |t: Index| f64::from(t) / tiling.tiles() as f64;
    let batches = f64::from(tiling.batches());
    // A batch takes about an eighth as long as the likelihood.
    let kriged = |batches_done: f64| 1.0 + batches_done / 8.0;
    let done = match frontier {
        Tile::Partial { sweep: Sweep::Krige(batch), t, .. }
        | Tile::Solved { sweep: Sweep::Krige(batch), t } => kriged(f64::from(batch) + share(t).powi(2)),
        Tile::Kriged { batch } => kriged(f64::from(batch) + 1.0),
        Tile::Factor { j: t, .. }
        | Tile::Sample { j: t, .. }
        | Tile::Scout { j: t, .. }
        | Tile::Partial { sweep: Sweep::Whiten, t, .. }
        | Tile::Solved { sweep: Sweep::Whiten, t } => 0.8 * (1.0 - (1.0 - share(t)).powi(2)),
        Tile::Partial { sweep: Sweep::Back, t, .. } | Tile::Solved { sweep: Sweep::Back, t } => {
            0.85 - 0.05 * share(t)
        }
        Tile::Partial { t, .. } | Tile::Solved { t, .. } => 0.85 + 0.15 * share(t),
        Tile::Multiscale(_) | Tile::Total | Tile::Tally { .. } | Tile::Ending => kriged(batches),
    };
    done / kriged(batches)
}

fn multiscale_progress(tiling: &Tiling, frontier: Tile) -> f64 {
    let share = |nth: Index, all: usize| f64::from(nth) / all as f64;
    match frontier {
        Tile::Multiscale(Patch { patch } | Reach { patch }) => 0.3 * share(patch, tiling.shape().patches()),
        Tile::Multiscale(Coarse { j, .. }) => 0.5 - 0.2 * (1.0 - share(j, tiling.tiles())).powi(2),
        Tile::Multiscale(Product { row, .. }) => 0.55 + 0.4 * share(row, tiling.shape().products().0),
        _ if rank(tiling, frontier) < multiscale_rank(tiling, Product { row: 0, column: 0 }) => 0.5,
        _ => 0.95,
    }
}
