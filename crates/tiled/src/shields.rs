//! Finds earlier tiles of the factor that show how small a tile will be, without computing it.
//!
//! A far tile vanishes by cancellation, so the norms of its inputs do not show it. But tile `(i, j)` is the covariance of
//! two cells, given all earlier sites, and that falls as the cells move apart and as more sites are given. So suppose that
//! an earlier cell `k` lies between cells `i` and `j`. Then tile `(i, j)` should be smaller than `(i, k)`, and we call `k` a
//! *shield*.

use std::ops::Range;

use geometry::{Bounds, Sites, TileLevels};
use itertools::Itertools;

use super::tiling::Tiling;

/// Each tile picks its shields from this many cells, those nearest to its column's.
const CANDIDATES: usize = 16;
/// A shield's diameter is at least this share of its column's. A small dense cell does not screen off what lies behind it.
const LEAST_SIZE: f64 = 0.5;
/// The first columns of a level have no shields, as too few come before them.
const UNSHIELDED: usize = 8;
/// There are this many phases while the columns of a level double.
const PHASES_TO_DOUBLE: usize = 4;

/// Consecutive columns that pick their shields from the same earlier ones.
pub(crate) struct Phase {
    pub columns: Range<usize>,
    /// The shields are among this many first columns. Those end halfway from the start of the level to the phase, or a tile would wait
    /// for its shields and then start its updates late.
    pub known: usize,
}

/// The shields of every tile.
pub struct Shields {
    /// The box round the sites of each tile row.
    cells: Vec<Bounds<4>>,
    /// For each column, the earlier columns that may shield it, the nearest first.
    candidates: Vec<Vec<u16>>,
    /// In order.
    pub(crate) phases: Vec<Phase>,
}

impl Shields {
    /// For sites in the [scattered](TileLevels::scattered) order.
    pub fn new(sites: &Sites, tiling: &Tiling) -> Self {
        let cell =
            |t| Bounds::of(tiling.rows(t).map(|site| sites.placed(site).map(|coordinate| coordinate.hi)));
        let (cells, levels) =
            ((0..tiling.tiles()).map(cell).collect_vec(), TileLevels::new(tiling.n, tiling.tile));
        let phases = levels.all().flat_map(phases).sorted_by_key(|phase| phase.known).collect_vec();
        let candidates = |j: usize| {
            let earlier = levels.of(j).start..phase_of(&phases, j).map_or(0, |nth| phases[nth].known);
            let large = earlier.filter(|&k| cells[k].diagonal() >= LEAST_SIZE * cells[j].diagonal());
            let apart = large.map(|k| (squared_distance(&cells[k], &cells[j]), k as u16));
            apart
                .k_smallest_by(CANDIDATES, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))
                .map(|it| it.1)
                .collect()
        };
        Self { candidates: (0..cells.len()).map(candidates).collect(), cells, phases }
    }

    /// Which phase has column `j`, if any.
    pub(crate) fn phase(&self, j: usize) -> Option<usize> {
        phase_of(&self.phases, j)
    }

    /// The two columns that shield tile `(i, j)`, if it has two.
    pub(crate) fn of(&self, [i, j]: [usize; 2]) -> Option<[usize; 2]> {
        let (row, column) = (&self.cells[i], &self.cells[j]);
        let (gap, distance) = (row.squared_gap(column), squared_distance(row, column));
        let is_between = |&k: &usize| {
            row.squared_gap(&self.cells[k]) < gap && squared_distance(&self.cells[k], column) < distance
        };
        self.candidates[j].iter().map(|&k| usize::from(k)).filter(is_between).next_array()
    }

    /// About what it holds.
    pub fn heap_bytes(&self) -> usize {
        self.cells.len() * (size_of::<Bounds<4>>() + size_of::<Vec<u16>>() + CANDIDATES * size_of::<u16>())
    }
}

fn phases(level: Range<usize>) -> impl Iterator<Item = Phase> {
    let next = |&offset: &usize| Some(offset + (1 << offset.ilog2()) / PHASES_TO_DOUBLE);
    let offsets = std::iter::successors(Some(UNSHIELDED), next).tuple_windows();
    offsets.map_while(move |(from, to)| {
        let columns = level.start + from..level.end.min(level.start + to);
        (!columns.is_empty()).then_some(Phase { columns, known: level.start + from / 2 })
    })
}

fn phase_of(phases: &[Phase], j: usize) -> Option<usize> {
    let nth = phases.partition_point(|phase| phase.columns.end <= j);
    phases.get(nth).is_some_and(|phase| phase.columns.start <= j).then_some(nth)
}

/// Between the centres of two cells.
fn squared_distance(a: &Bounds<4>, b: &Bounds<4>) -> f64 {
    a.centre().into_iter().zip(b.centre()).map(|(a, b)| (a - b) * (a - b)).sum()
}
