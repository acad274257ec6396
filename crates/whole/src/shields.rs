//! Finds the tiles of the factor that will vanish, without computing them.
//!
//! A far tile vanishes by cancellation, so the norms of its inputs do not show it. But tile `(i, j)` is the covariance of
//! two cells, given all earlier sites, and that falls as the cells move apart and as more sites are given. So suppose that
//! an earlier cell `k` lies between cells `i` and `j`, and tile `(i, k)` has vanished. Then `(i, j)` should too, and we call `k` a
//! *shield*. A tile is not computed if both of its shields have vanished. This is a guess, and the check guards it.

use geometry::{Bounds, Sites, TileLevels};
use itertools::Itertools;
use tiled::Tiling;

/// Each tile picks its shields from this many cells, those nearest to its column's.
const CANDIDATES: usize = 16;
/// A shield's diameter is at least this share of its column's. A small dense cell does not screen off what lies behind it.
const LEAST_SIZE: f64 = 0.5;

/// The shields of every tile.
pub(super) struct Shields {
    /// The box round the sites of each tile row.
    cells: Vec<Bounds<4>>,
    /// For each column, the earlier columns that may shield it, the nearest first.
    candidates: Vec<Vec<u16>>,
}

impl Shields {
    /// For sites in the [scattered](TileLevels::scattered) order.
    pub fn new(sites: &Sites, tiling: &Tiling) -> Self {
        let cell =
            |t| Bounds::of(tiling.rows(t).map(|site| sites.placed(site).map(|coordinate| coordinate.hi)));
        let (cells, levels) =
            ((0..tiling.tiles()).map(cell).collect_vec(), TileLevels::new(tiling.n, tiling.tile));
        let candidates = |j: usize| {
            // Only much earlier columns, or a tile would wait for its shields and then start its updates late.
            let first = levels.of(j).start;
            let earlier = first..first + (j - first) / 2;
            let large = earlier.filter(|&k| cells[k].diagonal() >= LEAST_SIZE * cells[j].diagonal());
            let apart = large.map(|k| (squared_distance(&cells[k], &cells[j]), k as u16));
            apart
                .k_smallest_by(CANDIDATES, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))
                .map(|it| it.1)
                .collect()
        };
        Self { candidates: (0..cells.len()).map(candidates).collect(), cells }
    }

    /// The two columns that shield tile `(i, j)`, if it has two.
    pub fn of(&self, [i, j]: [usize; 2]) -> Option<[usize; 2]> {
        let (row, column) = (&self.cells[i], &self.cells[j]);
        let (gap, distance) = (row.squared_gap(column), squared_distance(row, column));
        let is_between = |&k: &usize| {
            row.squared_gap(&self.cells[k]) < gap && squared_distance(&self.cells[k], column) < distance
        };
        self.candidates[j].iter().map(|&k| usize::from(k)).filter(is_between).next_array()
    }

    pub fn heap_bytes(&self) -> usize {
        self.cells.len() * (size_of::<Bounds<4>>() + size_of::<Vec<u16>>() + CANDIDATES * size_of::<u16>())
    }
}

/// Between the centres of two cells.
fn squared_distance(a: &Bounds<4>, b: &Bounds<4>) -> f64 {
    a.centre().into_iter().zip(b.centre()).map(|(a, b)| (a - b) * (a - b)).sum()
}
