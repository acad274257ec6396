//! Which cells border on which.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::repeat_n;

use crate::sites::{Bounds, squared_distance};

/// The nearest cells are neighbours whichever way they lie.
const NEAREST: usize = 8;
/// Of this many, so is the nearest in each direction: a cell at the edge of a city must see the next city.
const SEARCHED: usize = 96;
/// What the distance between centres counts for, beside the gap between boxes, which is often zero.
const CENTRES: f64 = 0.25;

/// For each cell, the nearest first. A cell is a neighbour of its neighbours.
///
/// A cell comes as a box for each replicate that it has sites of. One box round them all would be near nothing.
pub(super) fn neighbours(cells: Vec<Vec<Bounds>>) -> Vec<Box<[u32]>> {
    let owners: Vec<_> =
        cells.iter().zip(0..).flat_map(|(parts, cell)| repeat_n(cell, parts.len())).collect();
    let mut tiers = vec![cells.concat()];
    while let Some(tier) = tiers.last().filter(|tier| tier.len() > 1) {
        tiers.push(tier.chunks(2).map(|pair| pair[0].joined(&pair[pair.len() - 1])).collect());
    }
    let mut lists = vec![Vec::<u32>::new(); cells.len()];
    for (part, &cell) in owners.iter().enumerate() {
        for other in seen_from(part, &tiers).into_iter().map(|other| owners[other as usize]) {
            if other != cell && !lists[cell as usize].contains(&other) {
                lists[cell as usize].push(other);
            }
        }
    }
    for cell in 0..cells.len() {
        for other in lists[cell].clone() {
            if !lists[other as usize].contains(&(cell as u32)) {
                lists[other as usize].push(cell as u32);
            }
        }
    }
    lists.into_iter().map(Vec::into_boxed_slice).collect()
}

fn seen_from(cell: usize, tiers: &[Vec<Bounds>]) -> Vec<u32> {
    let (own, mut seen, mut directions) = (&tiers[0][cell], Vec::new(), 0u32);
    let centre = own.centre();
    for (nth, other) in by_distance(own, tiers).filter(|&other| other != cell).take(SEARCHED).enumerate() {
        let there = tiers[0][other].centre();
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
            break;
        }
    }
    seen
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
                let distance = own.squared_gap(bounds).sqrt() + CENTRES * to_centre.sqrt();
                heap.push(key(distance, tier, half));
            }
        }
    })
}
