//! Which cells border on which.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use crate::sites::{Bounds, squared_distance};

/// The nearest cells are neighbours whichever way they lie.
const NEAREST: usize = 8;
/// Of this many, so is the nearest in each direction: a cell at the edge of a city must see the next city.
const SEARCHED: usize = 96;
/// What the distance between centres counts for, beside the gap between boxes, which is often zero.
const CENTRES: f64 = 0.25;
/// So many consecutive cells share one search for the cells around them.
const GROUP: usize = 16;
/// It goes this many of their mean diagonals beyond them, and gives up if that takes in more cells than the next.
const REACH: f64 = 1.4;
const MOST_AROUND: usize = 320;

/// For each cell, the nearest first. A cell is a neighbour of its neighbours.
///
/// A cell comes as one of the `boxes` for each replicate that it has sites of, and is the owner of those. One box round them
/// all would be near nothing.
pub(super) fn neighbours(owners: &[u32], boxes: Vec<Bounds>) -> Vec<Box<[u32]>> {
    let mut tiers = vec![boxes];
    while let Some(tier) = tiers.last().filter(|tier| tier.len() > 1) {
        tiers.push(tier.chunks(2).map(|pair| pair[0].joined(&pair[pair.len() - 1])).collect());
    }
    let groups = (0..owners.len()).step_by(GROUP).map(|first| first..owners.len().min(first + GROUP));
    let seen = crate::in_parallel(groups, |group| seen_from_each(group, &tiers));
    let mut lists = vec![Vec::<u32>::new(); owners.last().map_or(0, |&last| last as usize + 1)];
    for (seen, &cell) in seen.into_iter().flatten().zip(owners) {
        let list = &mut lists[cell as usize];
        list.reserve(seen.len() + NEAREST / 2);
        for other in seen.into_iter().map(|other| owners[other as usize]) {
            if other != cell && !list.contains(&other) {
                list.push(other);
            }
        }
    }
    for cell in 0..lists.len() {
        for nth in 0..lists[cell].len() {
            let theirs = lists[cell][nth] as usize;
            if !lists[theirs].contains(&(cell as u32)) {
                lists[theirs].push(cell as u32);
            }
        }
    }
    lists.into_iter().map(Vec::into_boxed_slice).collect()
}

/// Most cells find their neighbours among those around their group. Only the others search the whole tree.
fn seen_from_each(group: Range<usize>, tiers: &[Vec<Bounds>]) -> Vec<Vec<u32>> {
    crate::checkpoint();
    let (all, own) = (&tiers[0], &tiers[0][group.clone()]);
    let reach = REACH * own.iter().map(Bounds::diagonal).sum::<f64>() / own.len() as f64;
    let around =
        within(&own.iter().fold(own[0], |all, one| all.joined(one)), reach, tiers).unwrap_or_default();
    let (centres, mut near) = (Vec::from_iter(around.iter().map(|&other| all[other].centre())), Vec::new());
    let mut of_cell = |cell: usize| {
        let centre = all[cell].centre();
        near.clear();
        for (&other, &there) in around.iter().zip(&centres) {
            let (to_centre, gap) = (squared_distance(centre, there), all[cell].squared_gap(&all[other]));
            // No cell that is nearer than the reach can be missing.
            if gap < reach * reach
                && let distance = distance(gap, to_centre)
                && distance < reach
            {
                near.push(u128::from(distance.to_bits()) << 64 | other as u128);
            }
        }
        near.sort_unstable();
        let (seen, is_complete) = seen_from(cell, all, near.iter().map(|&key| key as u32 as usize));
        if is_complete { seen } else { seen_from(cell, all, by_distance(&all[cell], tiers)).0 }
    };
    group.map(&mut of_cell).collect()
}

/// The cells within `reach` of a box, unless they are too many.
fn within(bounds: &Bounds, reach: f64, tiers: &[Vec<Bounds>]) -> Option<Vec<usize>> {
    tiers.iter().rev().try_fold(vec![0], |above, tier| {
        let halves = above.iter().flat_map(|&index| 2 * index..tier.len().min(2 * index + 2));
        let near = Vec::from_iter(halves.filter(|&half| tier[half].squared_gap(bounds) <= reach * reach));
        (near.len() <= MOST_AROUND).then_some(near)
    })
}

fn distance(squared_gap: f64, squared_to_centre: f64) -> f64 {
    squared_gap.sqrt() + CENTRES * squared_to_centre.sqrt()
}

/// Chooses among `others`, which come the nearest first. Also returns whether further ones would change nothing.
fn seen_from(cell: usize, all: &[Bounds], others: impl Iterator<Item = usize>) -> (Vec<u32>, bool) {
    let (centre, mut seen, mut directions) = (all[cell].centre(), Vec::with_capacity(2 * NEAREST), 0u32);
    for (nth, other) in others.filter(|&other| other != cell).take(SEARCHED).enumerate() {
        let there = all[other].centre();
        // Within 22.5 degrees of an axis counts as along it.
        let least = 0.38 * squared_distance(centre, there).sqrt();
        let step = |axis: usize| {
            let offset = there[axis] - centre[axis];
            u32::from(offset > -least) + u32::from(offset > least)
        };
        let direction = 1 << (9 * step(0) + 3 * step(1) + step(2));
        if nth < NEAREST || directions & direction == 0 {
            seen.push(other as u32);
        }
        directions |= direction;
        // Eight surround a cell on any surface.
        if nth >= NEAREST && directions.count_ones() >= 8 {
            return (seen, true);
        }
    }
    (seen, false)
}

/// Every cell, the nearest to `own` first.
fn by_distance<'a>(own: &'a Bounds, tiers: &'a [Vec<Bounds>]) -> impl Iterator<Item = usize> + 'a {
    // One number compares faster than three.
    let key = |distance: f64, tier: usize, index: usize| {
        Reverse(u128::from(distance.to_bits()) << 64 | (tier as u128) << 32 | index as u128)
    };
    let (centre, mut heap) = (own.centre(), BinaryHeap::with_capacity(SEARCHED));
    heap.push(key(0.0, tiers.len() - 1, 0));
    std::iter::from_fn(move || {
        loop {
            let Reverse(nearest) = heap.pop()?;
            let (tier, index) = ((nearest >> 32) as u32 as usize, nearest as u32 as usize);
            let Some(tier) = tier.checked_sub(1) else { return Some(index) };
            for (half, bounds) in tiers[tier].iter().enumerate().skip(2 * index).take(2) {
                let to_centre = if tier == 0 {
                    squared_distance(centre, bounds.centre())
                } else {
                    bounds.squared_distance_to(centre)
                };
                heap.push(key(distance(own.squared_gap(bounds), to_centre), tier, half));
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hierarchy, Sites};

    #[test]
    fn the_search_of_a_group_finds_what_each_cells_own_would() {
        let spread = |nth: u32, by: f64| (f64::from(nth) * by).fract();
        let grid = |nth: u32| [f64::from(nth % 150), f64::from(nth / 150), 0.0];
        let crowded = |nth: u32| [spread(nth, 0.618_034).powi(6), spread(nth, 0.414_214).powi(3), 0.0];
        let solid = |nth: u32| [0.618_034, 0.414_214, 0.732_051].map(|by| spread(nth, by));
        for place in [&grid as &dyn Fn(u32) -> [f64; 3], &crowded, &solid] {
            let points =
                Vec::from_iter(Hierarchy::new(&Sites::from_points((0..20_000).map(place)), 2).sites.points());
            let mut tiers =
                vec![Vec::from_iter(points[..20_000].chunks(16).map(|it| Bounds::of(it.iter().copied())))];
            while let Some(tier) = tiers.last().filter(|tier| tier.len() > 1) {
                tiers.push(tier.chunks(2).map(|pair| pair[0].joined(&pair[pair.len() - 1])).collect());
            }
            let alone = |cell: usize| seen_from(cell, &tiers[0], by_distance(&tiers[0][cell], &tiers)).0;
            for group in (0..1_248).step_by(GROUP).map(|first| first..first + GROUP) {
                assert_eq!(seen_from_each(group.clone(), &tiers), Vec::from_iter(group.map(alone)));
            }
        }
    }
}
