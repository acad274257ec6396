//! Which tiles make each level of the [tile order](super::tile_order), and an order within a level that scatters them.

use std::ops::Range;

/// A level has about this many times the sites of all the levels before it.
const RATIO: usize = 16;

/// The levels of `sites` sites in tiles of size `tile`.
#[derive(Clone, Copy, Debug)]
pub struct TileLevels {
    whole_tiles: usize,
    tiles: usize,
}

impl TileLevels {
    /// Only the last tile can be ragged.
    pub fn new(sites: usize, tile: usize) -> Self {
        Self { whole_tiles: sites / tile, tiles: sites.div_ceil(tile) }
    }

    /// The tiles of each level, the finest first. The coarsest is always one tile: its columns reach every site, so they
    /// cost the most.
    pub fn all(self) -> impl Iterator<Item = Range<usize>> {
        let shrink = |tiles: &usize| Some(tiles / RATIO).filter(|&coarser| coarser > 1);
        let starts = std::iter::successors(shrink(&self.whole_tiles), shrink).chain([1, 0]);
        starts.scan(self.tiles, |end, start| Some(start..std::mem::replace(end, start)))
    }

    /// The level that has this tile.
    pub fn of(self, tile: usize) -> Range<usize> {
        self.all().find(|level| level.start <= tile).expect("the last level starts at zero")
    }

    /// The scattered order takes tiles from the two halves of a level in turn, and likewise within each half. So
    /// consecutive tiles are far apart, and the first few tiles are spread evenly, however many those are.
    ///
    /// Returns the level of the tile that is `nth` in that order, and where the tile is in the level's k-d order.
    pub fn scattered(self, nth: usize) -> (Range<usize>, usize) {
        let level = self.of(nth);
        // Turn 0 picks the level's last tile. That one may be ragged and must stay last, so the turns are shifted by one.
        let (mut turn, mut count, mut place) = ((nth - level.start + 1) % level.len(), level.len(), 0);
        while count > 1 {
            let first_half = count / 2;
            (place, count) =
                if turn % 2 == 0 { (place + first_half, count - first_half) } else { (place, first_half) };
            turn /= 2;
        }
        (level, place)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn scattering_permutes_each_level_and_leaves_the_ragged_tile_last() {
        for sites in (11..9_000).step_by(97) {
            let (levels, tiles) = (TileLevels::new(sites, 10), sites.div_ceil(10));
            let order = (0..tiles).map(|nth| levels.scattered(nth)).map(|(level, place)| level.start + place);
            let order = order.collect_vec();
            assert!(levels.all().all(|level| order[level.clone()].iter().copied().sorted().eq(level)));
            assert_eq!(order[tiles - 1], tiles - 1);
        }
    }
}
