//! The cells that a block sees across gaps in the sites.
//!
//! Sites screen what lies behind them, but a gap does not. So a block at the edge of a swath depends on the next swath,
//! though hundreds of cells of its own are nearer, and fill the lists of neighbours. The lists of its ancestors reach further.

use geometry::{Level, SIBLINGS};
use itertools::Itertools;

/// The neighbours of so many ancestors are looked at, from the block itself upwards.
const ANCESTORS: usize = 3;
/// A cell screens those further off within 29 degrees, of which this is the cosine.
const SCREENED: f64 = 0.875;

/// The nearest cell in each direction in which a `block` of the first of these `levels` has no neighbour.
pub(super) fn seen_across(levels: &[Level], block: usize) -> Vec<u32> {
    let cells = &levels[0];
    let Some(here) = levels.get(1).and_then(|blocks| blocks.centre(block)) else { return Vec::new() };
    let sight = |level: &Level, cell: usize| Some(Sight::new(here, cell, level.centre(cell)?));
    let by_distance = |a: &Sight, b: &Sight| a.distance.total_cmp(&b.distance);
    let nearest_under = |(up, cell): (usize, u32)| {
        levels[..up].iter().rev().try_fold(sight(&levels[up], cell as usize)?, |above, level| {
            (above.cell * SIBLINGS..).take(SIBLINGS).filter_map(|cell| sight(level, cell)).min_by(by_distance)
        })
    };
    let round_ancestor = |up: usize| {
        let ancestor = block / SIBLINGS.pow(up as u32 - 1);
        levels[up].neighbours(ancestor..ancestor + 1).map(move |cell| (up, cell))
    };
    let others = (1..levels.len()).take(ANCESTORS).flat_map(round_ancestor).filter_map(nearest_under);

    let near = cells.neighbours(block * SIBLINGS..(block + 1) * SIBLINGS).map(|cell| cell as usize);
    let near = near.filter(|cell| cell / SIBLINGS != block);
    let (mut screens, mut seen) = (near.filter_map(|cell| sight(cells, cell)).collect_vec(), Vec::new());
    for other in others.sorted_by(by_distance) {
        if screens.iter().all(|screen| other.is_beside(screen)) {
            seen.push(other.cell as u32);
            screens.push(other);
        }
    }
    seen
}

/// A cell, as it looks from a block.
struct Sight {
    cell: usize,
    distance: f64,
    direction: [f64; 3],
}

impl Sight {
    fn new(from: [f64; 3], cell: usize, centre: [f64; 3]) -> Self {
        let offset = [0, 1, 2].map(|axis| centre[axis] - from[axis]);
        let distance = tile::dot(&offset, &offset).sqrt();
        Self { cell, distance, direction: offset.map(|part| part / distance) }
    }

    /// Nothing is beside a cell that lies where the block does.
    fn is_beside(&self, screen: &Self) -> bool {
        tile::dot(&self.direction, &screen.direction) < SCREENED
    }
}

#[cfg(test)]
mod tests {
    use geometry::{Hierarchy, Sites};

    use super::*;

    #[test]
    fn blocks_at_the_edge_of_a_square_see_a_distant_one_and_those_inside_do_not() {
        let points = itertools::iproduct!([0, 400], 0..64, 0..64);
        let sites = Sites::from_points(points.map(|(left, x, y)| [left + x, y, 0].map(f64::from)));
        let levels =
            Hierarchy::new(&sites, 4).levels.into_iter().map(|it| Level::new(it, -1.0)).collect_vec();
        let mut counts = [0; 2];
        for block in 0..levels[1].count() {
            let ([x, y, _], seen) = (levels[1].centre(block).unwrap(), seen_across(&levels, block));
            if (56.0..64.0).contains(&x) {
                assert!(
                    seen.iter()
                        .any(|&cell| (400.0..404.0).contains(&levels[0].centre(cell as usize).unwrap()[0]))
                );
                counts[0] += 1;
            } else if [x, y].iter().all(|part| (8.0..56.0).contains(part)) {
                assert!(seen.is_empty());
                counts[1] += 1;
            }
        }
        assert_eq!(counts, [8, 36]);
    }
}
