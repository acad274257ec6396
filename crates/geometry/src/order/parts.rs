//! The boxes round the cells of one level, and their grains.

use serde::{Deserialize, Serialize};
use tile::PANEL;

use super::neighbours::{Tree, add_neighbour, inherit, pairs, pairs_above};
use super::{Hierarchy, SIBLINGS};
use crate::paged::CHUNK;
use crate::sites::{Bounds, Shell, Stack, squared_distance};

/// The centre and the diagonal of a box.
pub(crate) type Disc = ([f64; 3], f64);

/// Some consecutive cells. Each comes with one box for each replicate that it has sites of. One box round them all would be
/// near nothing.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parts(pub Vec<(u32, Bounds)>);

impl Parts {
    /// Those of the finest level, for `points` in the hierarchy's order from the `first` on.
    pub fn of(points: &[[f64; 3]], first: usize, stack: Option<Stack>) -> Self {
        let parts = points.chunks(PANEL).zip((first / PANEL) as u32..).flat_map(|(points, cell)| {
            let parts = points.chunk_by(move |a, b| Stack::layer(stack, a) == Stack::layer(stack, b));
            parts.map(move |part| (cell, Bounds::of(part.iter().copied())))
        });
        Self(parts.collect())
    }

    /// Those of the next level.
    pub fn above(&self, stack: Option<Stack>) -> Self {
        let key =
            |(cell, bounds): &(u32, Bounds)| (cell / SIBLINGS as u32, Stack::layer(stack, &bounds.centre()));
        Self(
            self.0.chunk_by(|a, b| key(a) == key(b)).map(|parts| (key(&parts[0]).0, joined(parts))).collect(),
        )
    }

    /// Of each cell, and of each block.
    pub fn discs(&self) -> [Vec<Disc>; 2] {
        [1, SIBLINGS as u32].map(|cells| {
            let boxes = self.0.chunk_by(|a, b| a.0 / cells == b.0 / cells).map(joined);
            boxes.map(|bounds| (bounds.centre(), bounds.diagonal())).collect()
        })
    }

    /// Searches a tree over a whole level.
    pub fn search<T>(&self, is_timed: bool, search: impl FnOnce(&Tree) -> T) -> T {
        search(&Tree::new(vec![joined(&self.0)], self.0.len(), &|_| self.clone(), is_timed))
    }

    /// This whole level and those above it, each with the neighbours of its cells, the nearest first. The cells of this
    /// one have `chosen` theirs. A cell is a neighbour of its neighbours.
    pub fn levels(
        self,
        chosen: Vec<Vec<u32>>,
        stack: Option<Stack>,
        is_timed: bool,
    ) -> impl Iterator<Item = (Self, Vec<Box<[u32]>>)> {
        let next = move |(below, chosen): &(Self, Vec<Vec<u32>>)| {
            let parts = below.above(stack);
            let lists = parts.chosen(&pairs_above(0, chosen), is_timed);
            (parts, lists)
        };
        itertools::iterate((self, chosen), next).map(|(parts, mut lists)| {
            for [cell, other] in Vec::from_iter(pairs(0, &lists)) {
                add_neighbour(&mut lists[other as usize], cell);
            }
            (parts, lists.into_iter().map(Vec::into_boxed_slice).collect())
        })
    }

    /// The neighbours that each cell of a whole level above the finest chooses.
    pub fn chosen(&self, pairs_from_below: &[[u32; 2]], is_timed: bool) -> Vec<Vec<u32>> {
        let mut lists = self.search(is_timed, |tree| tree.chosen_by(0));
        inherit(0, &mut lists, pairs_from_below);
        lists
    }
}

fn joined(parts: &[(u32, Bounds)]) -> Bounds {
    Bounds::of(parts.iter().flat_map(|part| part.1.corners()))
}

/// For each whole sixteenth of a block of this level, the side of a square that is as spread out. The `points` may be those of a chart.
pub(crate) fn sixteenths(points: &[[f64; 3]], level: usize, chart: Option<Shell>) -> Vec<f64> {
    let side = |part: &[[f64; 3]]| {
        let count = part.len() as f64;
        let centre = [0, 1, 2].map(|axis| part.iter().map(|point| point[axis]).sum::<f64>() / count);
        (6.0 * part.iter().map(|&point| squared_distance(point, centre)).sum::<f64>() / (count - 1.0)).sqrt()
            / chart.map_or(1.0, |_| Shell::magnification(part[0]))
    };
    let size = Hierarchy::sites_in_cell(level + 1) / PANEL;
    crate::in_parallel(points.chunks(size.max(CHUNK)), |run| Vec::from_iter(run.chunks_exact(size).map(side)))
        .concat()
}

/// The median of those for each whole block.
pub(crate) fn grains_of(mut sixteenths: Vec<f64>) -> Vec<f64> {
    sixteenths
        .chunks_exact_mut(PANEL)
        .map(|sides| *sides.select_nth_unstable_by(PANEL / 2, f64::total_cmp).1)
        .collect()
}
