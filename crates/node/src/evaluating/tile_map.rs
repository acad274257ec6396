//! A coarse picture of a factor while it is being made.

use likelihood::graph::{Class, Summary, Tile};
use serde::{Deserialize, Serialize};
use tile::Precision;

/// Bounds a map at 4,656 look-ups, whatever the size of the matrix: the board is locked meanwhile.
const MOST_CELLS_A_SIDE: usize = 96;

/// What a node knows of one tile of the factor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    /// It is not finished, or this node has not heard of it.
    Unknown,
    /// It is as good as zero, and is not kept.
    Dropped,
    /// It is kept in this precision.
    Kept(Precision),
}

/// Evenly spaced tiles of the factor's lower triangle. Every node of a gang looks at the same ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TileMap {
    /// Tiles along one side of the matrix.
    pub tiles: usize,
    /// Row `i` has `i + 1` cells.
    pub rows: Vec<Vec<Cell>>,
}

impl TileMap {
    pub(crate) fn take<'a>(tiles: usize, summary: impl Fn(Tile) -> Option<&'a Summary>) -> Self {
        let side = tiles.min(MOST_CELLS_A_SIDE);
        let index = |cell: usize| cell * tiles / side;
        let cell = |i, j| match summary(Class::Factor.at([index(i), index(j)])) {
            Some(Summary::Factor(norms)) => Cell::Kept(norms.kept),
            Some(Summary::Nothing) => Cell::Dropped,
            _ => Cell::Unknown,
        };
        Self { tiles, rows: (0..side).map(|i| (0..=i).map(|j| cell(i, j)).collect()).collect() }
    }

    /// Fills the gaps with what another node of the same run knows.
    pub fn merge(mut self, other: Self) -> Self {
        let cells = self.rows.iter_mut().flatten().zip(other.rows.into_iter().flatten());
        cells.filter(|(mine, _)| **mine == Cell::Unknown).for_each(|(mine, theirs)| *mine = theirs);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_maps_of_a_huge_factor_are_small_and_add_up() {
        let node = |parity| {
            TileMap::take(30_000, |tile| {
                let [i, j] = tile.indices();
                assert!(tile.class == Class::Factor && j <= i && i < 30_000);
                (i % 2 == parity).then_some(&Summary::Nothing)
            })
        };
        let known = |map: &TileMap| map.rows.iter().flatten().filter(|&&it| it != Cell::Unknown).count();
        assert!(known(&node(0)) < 4656);
        assert_eq!(known(&node(0).merge(node(1))), 4656);
    }
}
