//! A balanced k-d order. Unlike a Hilbert curve it needs no grid, so no cluster is too tight for it.

use itertools::Itertools;

use crate::sites::{Bounds, Sites};

#[derive(Clone, Copy)]
pub(super) struct Site {
    pub point: [f64; 3],
    pub index: u32,
}

/// As [`bisect`], for some of these `sites`. A cut that must go through a replicate takes off a corner of it. Cutting
/// across one axis would leave a sliver, whose few sites lie far apart.
pub(super) fn bisect_replicates(sites: &Sites, cell: &mut [Site], first_half: &impl Fn(usize) -> usize) {
    let replicate = |site: &Site| sites.replicate_of(&site.point);
    if cell.iter().map(replicate).all_equal() {
        return bisect(cell, first_half);
    }
    let (cut, diagonal) = (first_half(cell.len()), |site: &Site| site.point.iter().sum::<f64>());
    cell.select_nth_unstable_by(cut, |a, b| {
        replicate(a).cmp(&replicate(b)).then(diagonal(a).total_cmp(&diagonal(b))).then(a.index.cmp(&b.index))
    });
    let (low, high) = cell.split_at_mut(cut);
    bisect_replicates(sites, low, first_half);
    bisect_replicates(sites, high, first_half);
}

/// Cuts across the longest side, where `first_half` says.
pub(super) fn bisect(cell: &mut [Site], first_half: &impl Fn(usize) -> usize) {
    if cell.len() < 2 {
        return;
    }
    crate::checkpoint();
    let sides = Bounds::of(cell.iter().map(|site| site.point)).sides();
    let axis = (0..3).fold(0, |longest, axis| if sides[axis] > sides[longest] { axis } else { longest });
    let cut = first_half(cell.len());
    // A total order, so that the halves do not depend on how the selection breaks ties.
    cell.select_nth_unstable_by(cut, |a, b| {
        let along = |turn: usize| a.point[(axis + turn) % 3].total_cmp(&b.point[(axis + turn) % 3]);
        along(0).then_with(|| along(1)).then_with(|| along(2)).then(a.index.cmp(&b.index))
    });
    let (low, high) = cell.split_at_mut(cut);
    bisect(low, first_half);
    bisect(high, first_half);
}

/// How many of a cell's sites go to its first half: about half, in whole tiles, strips or panels.
pub(super) fn cut(sites: usize, tile: usize) -> usize {
    let unit = [tile, tile::STRIP, tile::PANEL].into_iter().find(|&unit| unit < sites).unwrap_or(1);
    sites.div_ceil(unit) / 2 * unit
}
