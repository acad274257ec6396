//! Which sites a scout looks at.

use std::ops::Range;

use geometry::{Bounds, Sites};

/// The rows in a sample.
pub(super) const SAMPLE: usize = tile::STRIP;

/// The sites that stand for a tile row in scouting.
pub(super) struct Sample {
    /// Their rows in the tile.
    pub rows: Vec<usize>,
    pub sites: Sites,
    /// The box round all of the tile's sites.
    pub bounds: Bounds,
}

impl Sample {
    /// From each stretch of the tile's curve, the loneliest site: the one that its neighbours explain least,
    /// and whose row of the factor reaches furthest.
    pub fn choose(sites: &Sites, tile: Range<usize>) -> Self {
        let loneliness = |site: usize| {
            let near = site.saturating_sub(8).max(tile.start)..tile.end.min(site + 9);
            let mut distances: Vec<f64> = near.map(|other| sites.squared_distance(site, other)).collect();
            distances.sort_by(f64::total_cmp);
            distances.iter().take(4).sum::<f64>()
        };
        let count = tile.len().min(SAMPLE);
        let stretch =
            |nth: usize| tile.start + nth * tile.len() / count..tile.start + (nth + 1) * tile.len() / count;
        let loneliest =
            |nth| stretch(nth).map(|site| (loneliness(site), site)).max_by(|a, b| a.0.total_cmp(&b.0));
        let chosen: Vec<_> = (0..count).filter_map(loneliest).map(|(_, site)| site as u32).collect();
        let bounds = Bounds::of(tile.clone().map(|site| sites.point(site)));
        let rows = chosen.iter().map(|&site| site as usize - tile.start).collect();
        Self { rows, sites: sites.select(&chosen), bounds }
    }
}
