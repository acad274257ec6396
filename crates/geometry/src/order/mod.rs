//! The order of the sites. The likelihood does not depend on it, but the work does.
//!
//! A few sites spread over the whole domain come first. Given those, distant later sites are nearly
//! independent, so most of the factor is tiny. `journal/ordering.md` has the measurements.
//!
//! The multiscale method instead takes the sites cell by cell, in a [`Hierarchy`].

mod basis;
mod bisection;
mod halving;
mod hierarchy;
mod maximin;
mod neighbours;
mod rotations;

use bisection::{Site, bisect, cut};
pub use halving::{Half, halving_order};
pub use hierarchy::{Cells, Hierarchy, Level, SIBLINGS};
pub use rotations::Rotations;

use crate::Sites;

/// A level has about this many times the sites of all the levels before it.
const RATIO: usize = 16;

/// The order in which to factor: coarse to fine, each tile and each strip of it a compact cell.
///
/// Levels end on tile boundaries, so only the last tile can be ragged.
pub fn tile_order(sites: &Sites, tile: usize) -> Vec<u32> {
    let mut order = along_curve(sites);
    if sites.len() > tile {
        // The first level is always one tile: its columns reach every site, so they cost the most.
        let shrink = |tiles: &usize| Some(tiles / RATIO).filter(|&coarser| coarser > 1);
        let tiles = std::iter::successors(shrink(&(sites.len() / tile)), shrink).chain([1]);
        let starts: Vec<usize> = tiles.map(|tiles| tiles * tile).chain([0]).collect();
        order = maximin::spread_first(&order, starts[0]);
        let mut end = order.len();
        for start in starts {
            bisect(&mut order[start..end], &|sites| cut(sites, tile));
            end = start;
        }
    }
    order.iter().map(|site| site.index).collect()
}

/// An order in which consecutive sites are close in space, however they cluster.
pub fn curve_order(sites: &Sites) -> Vec<u32> {
    along_curve(sites).iter().map(|site| site.index).collect()
}

fn along_curve(sites: &Sites) -> Vec<Site> {
    let mut all: Vec<_> = sites.points().zip(0..).map(|(point, index)| Site { point, index }).collect();
    bisect(&mut all, &|sites| cut(sites, tile::STRIP));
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
