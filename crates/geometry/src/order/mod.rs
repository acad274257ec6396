//! The order of the sites. The likelihood does not depend on it, but the work does.
//!
//! A few sites spread over the whole domain come first. Given those, distant later sites are nearly
//! independent, so most of the factor is tiny. `journal/decisions/ordering.md` has the measurements.
//!
//! The multiscale method instead takes the sites cell by cell, in a [`Hierarchy`].

mod basis;
mod bisection;
mod halving;
mod hierarchy;
mod maximin;
mod neighbours;
mod parts;
mod rotations;
mod tile_levels;

pub(crate) use bisection::{Bisection, Course, Direction, Site};
use bisection::{bisect, cut};
pub use halving::{Half, halving_order};
pub use hierarchy::{Cells, Hierarchy, Level, SIBLINGS};
pub(crate) use neighbours::{Tree, add_neighbour, inherit, pairs, pairs_above};
pub(crate) use parts::{Disc, Parts, grains_of, sixteenths};
pub use rotations::{Preferred, Rotations};
pub use tile_levels::TileLevels;

use crate::Sites;

/// The order in which to factor: coarse to fine, each tile and each strip of it a compact cell.
///
/// Levels end on tile boundaries, so only the last tile can be ragged.
pub fn tile_order(sites: &Sites, tile: usize) -> Vec<u32> {
    let mut order = along_curve(sites);
    if sites.len() > tile {
        let levels: Vec<_> = TileLevels::new(sites.len(), tile).all().collect();
        order = maximin::spread_first(&order, levels[0].start * tile);
        for level in levels {
            bisect(&mut order[level.start * tile..sites.len().min(level.end * tile)], &|sites| {
                cut(sites, tile)
            });
        }
    }
    order.iter().map(|site| site.index).collect()
}

/// An order in which consecutive sites are close in space, however they cluster.
pub fn curve_order(sites: &Sites) -> Vec<u32> {
    along_curve(sites).iter().map(|site| site.index).collect()
}

/// That order halves the sites again and again. This is how many of a cell's go to its first half.
pub fn curve_cut(sites: usize) -> usize {
    cut(sites, tile::STRIP)
}

fn along_curve(sites: &Sites) -> Vec<Site> {
    let mut all = Site::all(sites);
    bisect(&mut all, &curve_cut);
    all
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_site_appears_once_even_if_many_coincide(
            points in prop::collection::vec(prop::array::uniform3(0..4u8), 0..600),
            tile in 1..70usize,
        ) {
            let sites = Sites::from_points(points.iter().map(|point| point.map(f64::from)));
            for mut order in [curve_order(&sites), tile_order(&sites, tile)] {
                order.sort_unstable();
                prop_assert!(order.into_iter().eq(0..points.len() as u32));
            }
        }
    }

    #[test]
    fn the_first_tile_covers_the_domain_and_the_last_are_compact() {
        let grid = (0..128 * 128).map(|i| [1e9 + f64::from(i % 128), f64::from(i / 128), 0.0]);
        let sites = Sites::from_points(grid);
        let order = tile_order(&sites, 64);
        let diameters: Vec<f64> = order.chunks(64).map(|tile| sites.select(tile).diameter()).collect();
        assert!(diameters[0] > 0.9 * sites.diameter());
        assert!(diameters[16..].iter().all(|&diameter| diameter < 20.0), "{diameters:?}");
    }
}
