//! The order of the sites. The likelihood does not depend on it, but the work does.

use crate::sites::{Sites, extent};

/// Each level has this many times the sites of all the coarser levels together, less one.
const RATIO: usize = 4;

/// The order in which to factor: coarse to fine, each tile and each strip of it a compact cell.
pub fn tile_order(sites: &Sites, tile: usize) -> Vec<u32> {
    let mut order = Vec::with_capacity(sites.len());
    for level in levels(&curve_order(sites), tile) {
        order.extend(bisected(sites, &level, tile));
    }
    order
}

/// An order in which consecutive sites are close in space, however they cluster.
pub fn curve_order(sites: &Sites) -> Vec<u32> {
    bisected(sites, &(0..sites.len() as u32).collect::<Vec<_>>(), 1)
}

/// Moves every fourth site of a curve to an earlier level, repeatedly. Levels end on tile boundaries.
pub fn coarse_to_fine(curve: &[u32], tile: usize) -> Vec<u32> {
    levels(curve, tile).concat()
}

fn levels(curve: &[u32], tile: usize) -> Vec<Vec<u32>> {
    let (mut levels, mut rest) = (Vec::new(), curve.to_vec());
    loop {
        let (all, kept) = (rest.len(), (rest.len() / RATIO + tile / 2) / tile * tile);
        if kept == 0 {
            levels.push(rest);
            levels.reverse();
            return levels;
        }
        let (mut coarse, mut fine) = (Vec::with_capacity(kept), Vec::with_capacity(all - kept));
        for (position, &site) in rest.iter().enumerate() {
            let due = ((position + 1) * kept + all / 2) / all;
            if coarse.len() < due { coarse.push(site) } else { fine.push(site) }
        }
        levels.push(fine);
        rest = coarse;
    }
}

fn bisected(sites: &Sites, indices: &[u32], tile: usize) -> Vec<u32> {
    let mut cell: Vec<_> = indices.iter().map(|&index| (sites.point(index as usize), index)).collect();
    bisect(&mut cell, tile);
    cell.into_iter().map(|(_, index)| index).collect()
}

/// Cuts across the longest side, near the median, on a boundary of tiles, strips or panels.
fn bisect(cell: &mut [([f64; 3], u32)], tile: usize) {
    if cell.len() < 2 {
        return;
    }
    let sides = extent(cell.iter().map(|site| site.0));
    let axis = (0..3).fold(0, |longest, axis| if sides[axis] > sides[longest] { axis } else { longest });
    let unit = [tile, tile::STRIP, tile::PANEL].into_iter().find(|&unit| unit < cell.len()).unwrap_or(1);
    let cut = cell.len().div_ceil(unit) / 2 * unit;
    // A total order, so that the halves do not depend on how the selection breaks ties.
    cell.select_nth_unstable_by(cut, |(a, i), (b, j)| {
        let along = |turn: usize| a[(axis + turn) % 3].total_cmp(&b[(axis + turn) % 3]);
        along(0).then_with(|| along(1)).then_with(|| along(2)).then(i.cmp(j))
    });
    let (low, high) = cell.split_at_mut(cut);
    bisect(low, tile);
    bisect(high, tile);
}
