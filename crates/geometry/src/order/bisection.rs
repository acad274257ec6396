//! A balanced k-d order. Unlike a Hilbert curve it needs no grid, so no cluster is too tight for it.

use std::cmp::Ordering;

use itertools::Itertools;

use crate::sites::{Bounds, Sites};

/// No node has fewer sites than this, so the order within such a part does not matter to a gang.
const SMALLEST_ON_PATH: usize = 1_024;

#[derive(Clone, Copy)]
pub(super) struct Site {
    pub point: [f64; 3],
    pub index: u32,
}

impl Site {
    pub fn all(sites: &Sites) -> Vec<Self> {
        (0..sites.len()).map(|index| Self { point: sites.charted(index), index: index as u32 }).collect()
    }
}

/// As [`bisect`], for some of these `sites`. A cut that must go through a replicate takes off a corner of it. Cutting
/// across one axis would leave a sliver, whose few sites lie far apart.
pub(super) fn bisect_replicates(
    sites: &Sites,
    cell: &mut [Site],
    first_half: &(impl Fn(usize) -> usize + Sync),
) {
    let replicate = |site: &Site| sites.replicate_of(&site.point);
    if cell.iter().map(replicate).all_equal() {
        let (bounds, mut small) = (bounds_of(cell), Vec::new());
        bisect_along_path((cell, bounds), first_half, (&mut None, None), &mut small);
        crate::in_parallel(small.into_iter(), |cell| bisect(cell, first_half));
        return;
    }
    let (cut, diagonal) = (first_half(cell.len()), |site: &Site| site.point.iter().sum::<f64>());
    cell.select_nth_unstable_by(cut, |a, b| {
        replicate(a).cmp(&replicate(b)).then(diagonal(a).total_cmp(&diagonal(b))).then(a.index.cmp(&b.index))
    });
    let (low, high) = cell.split_at_mut(cut);
    bisect_replicates(sites, low, first_half);
    bisect_replicates(sites, high, first_half);
}

/// As [`bisect`], but large parts come in an order like a Hilbert curve's, so that any run of them is compact. Of two
/// halves, the first is the one that is nearer to where the path comes `from`, and further from where it goes `to`.
/// That makes each cut depend on all before it. The `small` parts that are left do not, and are only listed.
fn bisect_along_path<'a>(
    (cell, bounds): (&'a mut [Site], Bounds),
    first_half: &impl Fn(usize) -> usize,
    (from, to): (&mut Option<[f64; 3]>, Option<[f64; 3]>),
    small: &mut Vec<&'a mut [Site]>,
) {
    if cell.len() <= SMALLEST_ON_PATH {
        *from = Some(bounds.centre());
        return small.push(cell);
    }
    crate::checkpoint();
    let cut = first_half(cell.len());
    let axis = longest_axis(&bounds);
    let [start, end] = [*from, to].map(|point| point.unwrap_or(bounds.centre())[axis]);
    cell.select_nth_unstable_by(
        cut,
        |a, b| if start > end { compare(b, a, axis) } else { compare(a, b, axis) },
    );
    let (first, second) = cell.split_at_mut(cut);
    let [of_first, of_second] = [bounds_of(first), bounds_of(second)];
    bisect_along_path((first, of_first), first_half, (from, Some(of_second.centre())), small);
    bisect_along_path((second, of_second), first_half, (from, to), small);
}

/// Cuts across the longest side, where `first_half` says.
pub(super) fn bisect(cell: &mut [Site], first_half: &impl Fn(usize) -> usize) {
    if cell.len() < 2 {
        return;
    }
    if cell.len() > SMALLEST_ON_PATH / 4 {
        crate::checkpoint();
    }
    let (axis, cut) = (longest_axis(&bounds_of(cell)), first_half(cell.len()));
    cell.select_nth_unstable_by(cut, |a, b| compare(a, b, axis));
    let (low, high) = cell.split_at_mut(cut);
    bisect(low, first_half);
    bisect(high, first_half);
}

fn bounds_of(cell: &[Site]) -> Bounds {
    Bounds::of(cell.iter().map(|site| site.point))
}

fn longest_axis(bounds: &Bounds) -> usize {
    let sides = bounds.sides();
    (0..3).fold(0, |longest, axis| if sides[axis] > sides[longest] { axis } else { longest })
}

/// A total order, so that the halves do not depend on how a selection breaks ties.
#[inline]
fn compare(a: &Site, b: &Site, axis: usize) -> Ordering {
    let (x, y) = (a.point[axis], b.point[axis]);
    if x != y {
        return std::hint::select_unpredictable(x < y, Ordering::Less, Ordering::Greater);
    }
    let along = |turn: usize| a.point[(axis + turn) % 3].total_cmp(&b.point[(axis + turn) % 3]);
    along(0).then_with(|| along(1)).then_with(|| along(2)).then(a.index.cmp(&b.index))
}

/// How many of a cell's sites go to its first half: about half, in whole tiles, strips or panels.
pub(super) fn cut(sites: usize, tile: usize) -> usize {
    let unit = [tile, tile::STRIP, tile::PANEL].into_iter().find(|&unit| unit < sites).unwrap_or(1);
    sites.div_ceil(unit) / 2 * unit
}
