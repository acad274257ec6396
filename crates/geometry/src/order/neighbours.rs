//! Which cells border on which.
//!
//! Boxes find most of them. But a cell that straddles a gap has a wide box, which says nothing of where its sites lie. So
//! each site also chooses the cells that are nearest to it, and the parents of neighbours are neighbours.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::OnceLock;

use itertools::Itertools;
use tile::PANEL;

use super::{Parts, SIBLINGS};
use crate::Paged;
use crate::sites::{Bounds, squared_distance};

/// The nearest cells are neighbours whichever way they lie.
const NEAREST: usize = 8;
/// Of this many, so is the nearest in each direction: a cell at the edge of a city must see the next city.
const SEARCHED: usize = 96;
/// A cell on a surface has a neighbour in this many directions, and one in space and time in the second number. The cells of its own
/// day fill the first eight, and those of the next day may be far beyond them.
const DIRECTIONS: [u32; 2] = [8, 26];
/// Each site chooses this many cells beside its own.
const NEAREST_TO_A_SITE: usize = 3;
/// What the distance between centres counts for, beside the gap between boxes, which is often zero.
const CENTRES: f64 = 0.25;
/// So many consecutive cells share one search for the cells around them.
const GROUP: usize = 16;
/// It goes this many of their mean diagonals beyond them, and gives up if that takes in more cells than the next.
const REACH: f64 = 1.4;
const MOST_AROUND: usize = 320;

/// A binary tree over the boxes of a level's [`Parts`]. They come in pieces, each of which is fetched when a search first enters it.
pub(crate) struct Tree<'a> {
    /// The tier of the pieces. So the boxes of piece `p` are numbered from `p << height`.
    height: usize,
    /// The tiers from there up.
    upper: Vec<Vec<Bounds>>,
    pieces: Vec<OnceLock<Piece>>,
    fetch: &'a (dyn Fn(usize) -> Parts + Sync),
    /// See [`DIRECTIONS`].
    directions: u32,
}

struct Piece {
    /// The cell of each box.
    owners: Vec<u32>,
    tiers: Vec<Vec<Bounds>>,
}

impl<'a> Tree<'a> {
    /// From the box round each piece. None has more parts than `most`.
    pub fn new(
        pieces: Vec<Bounds>,
        most: usize,
        fetch: &'a (dyn Fn(usize) -> Parts + Sync),
        is_timed: bool,
    ) -> Self {
        let [height, above] =
            [most.max(2), pieces.len()].map(|count| count.next_power_of_two().ilog2() as usize);
        Self {
            height,
            pieces: pieces.iter().map(|_| OnceLock::new()).collect(),
            upper: tiers(pieces, above + 1),
            fetch,
            directions: DIRECTIONS[usize::from(is_timed)],
        }
    }

    /// The neighbours that each cell of a piece chooses, the nearest first.
    pub fn chosen_by(&self, piece: usize) -> Vec<Vec<u32>> {
        let (owners, first) = (&self.piece(piece).owners, piece << self.height);
        let groups =
            (0..owners.len()).step_by(GROUP).map(|nth| first + nth..first + owners.len().min(nth + GROUP));
        let seen = crate::in_parallel(groups, |group| seen_from_each(group, self));
        let mut lists = vec![Vec::new(); (owners[owners.len() - 1] - owners[0]) as usize + 1];
        for (seen, &cell) in seen.into_iter().flatten().zip(owners) {
            let list = &mut lists[(cell - owners[0]) as usize];
            list.reserve(seen.len() + NEAREST / 2);
            for other in seen.into_iter().map(|leaf| self.owner(leaf as usize)).filter(|&other| other != cell)
            {
                add_neighbour(list, other);
            }
        }
        lists
    }

    /// The same at the finest level, where those that its `sites` choose follow.
    pub fn chosen_by_finest(&self, piece: usize, sites: &Paged<[f64; 3]>) -> Vec<Vec<u32>> {
        let (mut lists, first) = (self.chosen_by(piece), self.piece(piece).owners[0]);
        crate::in_parallel(lists.chunks_mut(GROUP).enumerate(), |(group, lists)| {
            crate::checkpoint();
            for (list, cell) in lists.iter_mut().zip(first + (group * GROUP) as u32..) {
                for point in points_of(cell, sites) {
                    let mut nearest = [(f64::INFINITY, usize::MAX); NEAREST_TO_A_SITE];
                    self.approach((point, cell, sites), [self.top() - 1, 0], &mut nearest);
                    for (_, leaf) in nearest.into_iter().filter(|it| it.0.is_finite()) {
                        add_neighbour(list, self.owner(leaf));
                    }
                }
            }
        });
        lists
    }

    /// Updates the boxes whose sites are `nearest` to a point of another `cell`, each after its squared distance, with those under
    /// two [halves](Self::halves). Of two that are as near, the earlier wins, however the tree is cut into pieces.
    fn approach(
        &self,
        from @ (point, cell, sites): ([f64; 3], u32, &Paged<[f64; 3]>),
        [tier, above]: [usize; 2],
        nearest: &mut [(f64, usize); NEAREST_TO_A_SITE],
    ) {
        let mut halves = [(f64::INFINITY, usize::MAX); 2];
        for (key, (half, bounds)) in halves.iter_mut().zip(self.halves(tier, above)) {
            *key = (bounds.squared_distance_to(point), half);
        }
        if halves[1] < halves[0] {
            halves.reverse();
        }
        for (to_box, half) in halves {
            if (to_box, half) >= nearest[NEAREST_TO_A_SITE - 1] {
                return;
            } else if tier > 0 {
                self.approach(from, [tier - 1, half], nearest);
            } else if self.owner(half) != cell {
                let squares = points_of(self.owner(half), sites).map(|other| squared_distance(point, other));
                let mut key = (squares.fold(f64::INFINITY, f64::min).max(to_box), half);
                for kept in nearest.iter_mut() {
                    if key < *kept {
                        std::mem::swap(kept, &mut key);
                    }
                }
            }
        }
    }

    /// The cell that has a box of the lowest tier.
    fn owner(&self, leaf: usize) -> u32 {
        let (piece, nth) = self.locate(0, leaf);
        piece.owners[nth]
    }

    #[inline]
    fn piece(&self, nth: usize) -> &Piece {
        self.pieces[nth].get_or_init(|| {
            let (owners, boxes) = (self.fetch)(nth).0.into_iter().unzip();
            Piece { owners, tiers: tiers(boxes, self.height) }
        })
    }

    /// The piece that has a box of a lower tier, and its place there.
    #[inline]
    fn locate(&self, tier: usize, index: usize) -> (&Piece, usize) {
        let bits = self.height - tier;
        (self.piece(index >> bits), index & ((1 << bits) - 1))
    }

    #[inline]
    fn leaf(&self, index: usize) -> &Bounds {
        let (piece, nth) = self.locate(0, index);
        &piece.tiers[0][nth]
    }

    /// The boxes of this `tier` that lie in one of the tier above, with their numbers.
    #[inline]
    fn halves(&self, tier: usize, above: usize) -> impl Iterator<Item = (usize, &Bounds)> {
        let rest = match tier.checked_sub(self.height) {
            Some(tier) => &self.upper[tier][2 * above..],
            None => {
                let (piece, nth) = self.locate(tier, 2 * above);
                &piece.tiers[tier][nth..]
            }
        };
        (2 * above..2 * above + 2).zip(rest)
    }

    /// The tier of the root.
    fn top(&self) -> usize {
        self.height + self.upper.len() - 1
    }
}

fn tiers(boxes: Vec<Bounds>, count: usize) -> Vec<Vec<Bounds>> {
    let above =
        |tier: &Vec<Bounds>| tier.chunks(2).map(|pair| pair[0].joined(&pair[pair.len() - 1])).collect();
    itertools::iterate(boxes, above).take(count).collect()
}

/// Adds a cell to another's neighbours, unless it is among them.
pub(crate) fn add_neighbour(list: &mut Vec<u32>, cell: u32) {
    if !list.contains(&cell) {
        list.push(cell);
    }
}

/// Each cell from the `first` on, with each one in its list.
pub(crate) fn pairs(first: u32, lists: &[Vec<u32>]) -> impl Iterator<Item = [u32; 2]> {
    lists.iter().zip(first..).flat_map(|(list, cell)| list.iter().map(move |&other| [cell, other]))
}

/// The parents of those [`pairs`], where they differ, in order and once each.
pub(crate) fn pairs_above(first: u32, lists: &[Vec<u32>]) -> Vec<[u32; 2]> {
    let parents = pairs(first, lists).map(|pair| pair.map(|cell| cell / SIBLINGS as u32));
    parents.filter(|[a, b]| a != b).sorted_unstable().dedup().collect()
}

/// Adds what their children chose to the `lists` of the cells from the `first` on.
pub(crate) fn inherit(first: u32, lists: &mut [Vec<u32>], pairs_from_below: &[[u32; 2]]) {
    for &[cell, other] in pairs_from_below {
        add_neighbour(&mut lists[(cell - first) as usize], other);
    }
}

fn points_of(cell: u32, sites: &Paged<[f64; 3]>) -> impl Iterator<Item = [f64; 3]> {
    let first = cell as usize * PANEL;
    sites[first..sites.len().min(first + PANEL)].iter().copied()
}

/// Most cells find their neighbours among those around their group. Only the others search the whole tree.
fn seen_from_each(group: Range<usize>, tree: &Tree) -> Vec<Vec<u32>> {
    crate::checkpoint();
    let own = group.clone().map(|cell| tree.leaf(cell));
    let reach = REACH * own.clone().map(Bounds::diagonal).sum::<f64>() / own.len() as f64;
    let around = within(&Bounds::of(own.flat_map(Bounds::corners)), reach, tree).unwrap_or_default();
    let boxes = Vec::from_iter(around.iter().map(|&other| tree.leaf(other)).map(|it| (it, it.centre())));
    let mut near = Vec::new();
    let mut of_cell = |cell: usize| {
        let (own, centre) = (tree.leaf(cell), tree.leaf(cell).centre());
        near.clear();
        for (&other, &(bounds, there)) in around.iter().zip(&boxes) {
            let (to_centre, gap) = (squared_distance(centre, there), own.squared_gap(bounds));
            // No cell that is nearer than the reach can be missing.
            if gap < reach * reach
                && let distance = distance(gap, to_centre)
                && distance < reach
            {
                near.push(u128::from(distance.to_bits()) << 64 | other as u128);
            }
        }
        near.sort_unstable();
        let (seen, is_complete) = seen_from(cell, tree, near.iter().map(|&key| key as u32 as usize));
        if is_complete { seen } else { seen_from(cell, tree, by_distance(own, tree)).0 }
    };
    group.map(&mut of_cell).collect()
}

/// The cells within `reach` of a box, unless they are too many.
fn within(bounds: &Bounds, reach: f64, tree: &Tree) -> Option<Vec<usize>> {
    (0..tree.top()).rev().try_fold(vec![0], |above, tier| {
        let halves = above.iter().flat_map(|&index| tree.halves(tier, index));
        let mut near = Vec::with_capacity(2 * above.len());
        halves.filter(|half| half.1.squared_gap(bounds) <= reach * reach).for_each(|half| near.push(half.0));
        (near.len() <= MOST_AROUND).then_some(near)
    })
}

fn distance(squared_gap: f64, squared_to_centre: f64) -> f64 {
    squared_gap.sqrt() + CENTRES * squared_to_centre.sqrt()
}

/// Chooses among `others`, which come the nearest first. Also returns whether further ones would change nothing.
fn seen_from(cell: usize, tree: &Tree, others: impl Iterator<Item = usize>) -> (Vec<u32>, bool) {
    let (centre, mut seen, mut directions) =
        (tree.leaf(cell).centre(), Vec::with_capacity(2 * NEAREST), 0u32);
    for (nth, other) in others.filter(|&other| other != cell).take(SEARCHED).enumerate() {
        let there = tree.leaf(other).centre();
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
        if nth >= NEAREST && directions.count_ones() >= tree.directions {
            return (seen, true);
        }
    }
    (seen, false)
}

/// Every cell, the nearest to `own` first.
fn by_distance<'a>(own: &'a Bounds, tree: &'a Tree) -> impl Iterator<Item = usize> + 'a {
    // One number compares faster than three.
    let key = |distance: f64, tier: usize, index: usize| {
        Reverse(u128::from(distance.to_bits()) << 64 | (tier as u128) << 32 | index as u128)
    };
    let (centre, mut heap) = (own.centre(), BinaryHeap::with_capacity(SEARCHED));
    heap.push(key(0.0, tree.top(), 0));
    std::iter::from_fn(move || {
        loop {
            let Reverse(nearest) = heap.pop()?;
            let (tier, index) = ((nearest >> 32) as u32 as usize, nearest as u32 as usize);
            let Some(tier) = tier.checked_sub(1) else { return Some(index) };
            for (half, bounds) in tree.halves(tier, index) {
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
    use crate::{Hierarchy, MarkedSites, Metric, Sites};

    #[test]
    fn the_cells_of_a_site_and_of_its_nearest_are_neighbours_at_every_level_however_wide_they_are() {
        let spread = |nth: u32| [0.754_877_7, 0.569_840_3, 0.0].map(|by| (f64::from(nth) * by).fract());
        let with_an_island = |nth: u32| if nth == 0 { [30.0, 0.5, 0.0] } else { spread(nth) };
        let in_towns = |nth: u32| [0, 1, 2].map(|axis| 1e3 * spread(nth % 11)[axis] + spread(nth / 11)[axis]);
        for place in [&with_an_island as &dyn Fn(u32) -> [f64; 3], &in_towns] {
            let Hierarchy { sites, levels, .. } =
                Hierarchy::new(&Sites::from_points((0..8_192).map(place)), 3);
            let levels = Vec::from_iter(levels.into_iter().map(|cells| crate::Level::new(cells, -1.0)));
            for site in 0..sites.len() {
                let others = (0..sites.len()).filter(|other| other / PANEL != site / PANEL);
                let nearest = others.min_by_key(|&it| sites.squared_distance(site, it).to_bits()).unwrap();
                for (nth, level) in levels.iter().enumerate() {
                    let [a, b] = [site, nearest].map(|it| it / Hierarchy::sites_in_cell(nth));
                    assert!(
                        a == b || level.neighbours(b..b + 1).any(|it| it == a as u32),
                        "{site} at level {nth}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_cell_has_neighbours_on_the_next_day_however_many_of_its_own_are_nearer() {
        let place = |nth: u32| [0.754_877_7, 0.569_840_3, 0.0].map(|by| (f64::from(nth) * by).fract());
        let times = Vec::from_iter((0..8_192).map(|nth| f64::from(nth / 4_096)));
        let metric =
            Metric { anisotropy: None, speed: Some([0.2, 1.0]), reach: 1e3, resolution: 0.0, nuggets: 1 };
        let placed =
            MarkedSites::at_times(Sites::from_points((0..8_192).map(place)), Some(times)).place(&metric);
        let Hierarchy { sites, levels, .. } = Hierarchy::new(&placed.unwrap(), 3);
        let level = crate::Level::new(levels[0].clone(), -1.0);
        let days = |cell: u32| (cell as usize * PANEL..).take(PANEL).map(|site| sites.point(site)[2]);
        for cell in 0..level.count() {
            assert!(!level.neighbours(cell..cell + 1).flat_map(days).all_equal(), "{cell}");
        }
    }

    #[test]
    fn the_search_of_a_group_finds_what_each_cells_own_would() {
        let spread = |nth: u32, by: f64| (f64::from(nth) * by).fract();
        let grid = |nth: u32| [f64::from(nth % 150), f64::from(nth / 150), 0.0];
        let crowded = |nth: u32| [spread(nth, 0.618_034).powi(6), spread(nth, 0.414_214).powi(3), 0.0];
        let solid = |nth: u32| [0.618_034, 0.414_214, 0.732_051].map(|by| spread(nth, by));
        for place in [&grid as &dyn Fn(u32) -> [f64; 3], &crowded, &solid] {
            let points =
                Vec::from_iter(Hierarchy::new(&Sites::from_points((0..20_000).map(place)), 2).sites.points());
            let fetch = |_| Parts::of(&points[..20_000], 0, None);
            let tree = Tree::new(vec![Bounds::of(points.iter().copied())], 1_250, &fetch, false);
            let alone = |cell: usize| seen_from(cell, &tree, by_distance(tree.leaf(cell), &tree)).0;
            for group in (0..1_248).step_by(GROUP).map(|first| first..first + GROUP) {
                assert_eq!(seen_from_each(group.clone(), &tree), Vec::from_iter(group.map(alone)));
            }
        }
    }
}
