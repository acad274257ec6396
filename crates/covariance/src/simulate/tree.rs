//! A k-d tree over all four coordinates of some sites. The orders of `geometry` ignore the fourth.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use geometry::{Half, Sites};
use serde::Serialize;

/// A box with no more sites than this is not searched by halves.
const LEAF: usize = 16;

type Point = [f64; 4];
/// The lowest and the highest corner of a box.
type Corners = [Point; 2];

/// Its sites are numbered in halving order, so that a [`Half`] is a box.
#[derive(Serialize)]
pub(super) struct Tree {
    /// The original index of each site.
    pub rows: Vec<u32>,
    points: Vec<Point>,
    /// By [`Half::index`].
    corners: Vec<Corners>,
}

impl Tree {
    pub fn new(sites: &Sites) -> Self {
        let mut all =
            Vec::from_iter((0..sites.len()).map(|row| (sites.placed(row).map(|x| x.hi), row as u32)));
        let mut corners = vec![Corners::default(); 2 * all.len().div_ceil(LEAF).next_power_of_two()];
        bisect(Half::whole(all.len()), &mut all, &mut corners);
        let (points, rows) = all.into_iter().unzip();
        Self { rows, points, corners }
    }

    pub fn whole(&self) -> Half {
        Half::whole(self.rows.len())
    }

    /// Sorts the sites from coarse to fine. The sites up to a level are at least some radius apart, and every other site
    /// is within that radius of one of them. The squared radius is at least halved from level to level.
    pub fn levels(&self) -> Vec<u16> {
        let mut levels = vec![u16::MAX; self.rows.len()];
        // Squared distances to the nearest site that has a level. Those above the radius may be too large.
        let mut gaps = vec![f64::INFINITY; self.rows.len()];
        let [low, high] = self.corners[1];
        let (mut level, mut radius) = (0, squared_gap(low, [high; 2]));
        loop {
            for site in 0..levels.len() {
                if levels[site] == u16::MAX && gaps[site] >= radius {
                    levels[site] = level;
                    self.narrow(self.whole(), self.points[site], radius, &mut gaps);
                }
            }
            let left = gaps.iter().zip(&levels).filter(|pair| *pair.1 == u16::MAX);
            let Some(widest) = left.map(|pair| *pair.0).reduce(f64::max) else { return levels };
            (level, radius) = (level + 1, widest.min(radius / 2.0));
        }
    }

    /// Lowers the `gaps` of the sites within the squared `radius` of a point.
    fn narrow(&self, part: Half, point: Point, radius: f64, gaps: &mut [f64]) {
        if squared_gap(point, self.corners[part.index]) >= radius {
            return;
        }
        if part.count() > LEAF {
            part.halves().into_iter().for_each(|half| self.narrow(half, point, radius, gaps));
        } else {
            part.range()
                .for_each(|site| gaps[site] = gaps[site].min(squared_gap(point, [self.points[site]; 2])));
        }
    }

    /// Up to `count` of some sites, each the furthest from those before it.
    pub fn spread(&self, sites: &[u32], count: usize) -> Vec<u32> {
        let (mut picks, mut gaps) = (Vec::new(), vec![f64::INFINITY; sites.len()]);
        for _ in 0..count.min(sites.len()) {
            let (&pick, _) =
                sites.iter().zip(&gaps).max_by(|a, b| a.1.total_cmp(b.1)).expect("there are sites");
            for (gap, &site) in gaps.iter_mut().zip(sites) {
                *gap = gap.min(squared_gap(self.points[site as usize], [self.points[pick as usize]; 2]));
            }
            picks.push(pick);
        }
        picks
    }

    /// Prepares searches among the sites whose turn comes before some other's.
    pub fn with_turns(self, turns: Vec<u32>) -> Search {
        fn fill(part: Half, turns: &[u32], earliest: &mut [u32]) -> u32 {
            earliest[part.index] = match part.count() {
                ..=LEAF => turns[part.range()].iter().copied().fold(u32::MAX, u32::min),
                _ => {
                    part.halves().into_iter().map(|half| fill(half, turns, earliest)).fold(u32::MAX, u32::min)
                }
            };
            earliest[part.index]
        }
        let mut earliest = vec![0; self.corners.len()];
        fill(self.whole(), &turns, &mut earliest);
        Search { tree: self, turns, earliest }
    }
}

/// A [`Tree`] whose sites are drawn in turns.
#[derive(Serialize)]
pub(super) struct Search {
    pub tree: Tree,
    turns: Vec<u32>,
    /// The first turn in each box.
    earliest: Vec<u32>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Found {
    Site(usize),
    Box(Half),
}

impl Search {
    pub fn turn(&self, site: u32) -> u32 {
        self.turns[site as usize]
    }

    /// Adds those of a `part` whose turn is before a `site`'s, and that are within a squared `radius` of it, with their squared
    /// distances. It stops once it has `found` more than the `most`.
    pub fn within(&self, part: Half, (site, radius, most): (u32, f64, usize), found: &mut Vec<(f64, u32)>) {
        let (Tree { points, corners, .. }, turn) = (&self.tree, self.turn(site));
        let point = points[site as usize];
        if part.count() <= LEAF {
            for other in part.range().filter(|&other| self.turns[other] < turn) {
                let square = squared_gap(point, [points[other]; 2]);
                if square <= radius {
                    found.push((square, other as u32));
                }
            }
            return;
        }
        for half in part.halves() {
            if found.len() <= most
                && self.earliest[half.index] < turn
                && squared_gap(point, corners[half.index]) <= radius
            {
                self.within(half, (site, radius, most), found);
            }
        }
    }

    pub fn squared_distance(&self, a: u32, b: u32) -> f64 {
        squared_gap(self.tree.points[a as usize], [self.tree.points[b as usize]; 2])
    }

    /// All sites whose turn is before this one, the nearest to a `site` first.
    pub fn before(&self, turn: u32, site: u32) -> impl Iterator<Item = u32> {
        let Tree { points, corners, .. } = &self.tree;
        // Positive floats are ordered as their bits are.
        let entry =
            move |corners, found| Reverse((squared_gap(points[site as usize], corners).to_bits(), found));
        let mut heap = BinaryHeap::from([Reverse((0, Found::Box(self.tree.whole())))]);
        std::iter::from_fn(move || {
            loop {
                match heap.pop()?.0.1 {
                    Found::Site(site) => return Some(site as u32),
                    Found::Box(part) if part.count() > LEAF => {
                        let halves =
                            part.halves().into_iter().filter(|half| self.earliest[half.index] < turn);
                        heap.extend(halves.map(|half| entry(corners[half.index], Found::Box(half))));
                    }
                    Found::Box(part) => {
                        let sites = part.range().filter(|&site| self.turns[site] < turn);
                        heap.extend(sites.map(|site| entry([points[site]; 2], Found::Site(site))));
                    }
                }
            }
        })
    }
}

/// Cuts each box at the median of its longest side. Ties go by the other axes, so that a line is cut across.
fn bisect(part: Half, all: &mut [(Point, u32)], corners: &mut [Corners]) {
    let sites = &mut all[part.range()];
    let extreme = |start: f64, of: fn(f64, f64) -> f64| {
        sites
            .iter()
            .fold([start; 4], |so_far, site| std::array::from_fn(|axis| of(so_far[axis], site.0[axis])))
    };
    let [low, high] = [extreme(f64::INFINITY, f64::min), extreme(f64::NEG_INFINITY, f64::max)];
    corners[part.index] = [low, high];
    if part.count() > LEAF {
        let mut axes = [0, 1, 2, 3];
        axes.sort_by(|&a, &b| (high[b] - low[b]).total_cmp(&(high[a] - low[a])));
        sites.select_nth_unstable_by(part.count() / 2, |a, b| {
            let orders = axes.map(|axis| a.0[axis].total_cmp(&b.0[axis]));
            orders.into_iter().find(|order| order.is_ne()).unwrap_or(a.1.cmp(&b.1))
        });
        part.halves().into_iter().for_each(|half| bisect(half, all, corners));
    }
}

#[inline(always)]
fn squared_gap(point: Point, [low, high]: Corners) -> f64 {
    // `f64::max` would take several instructions, to pass over a NaN.
    let larger = |a: f64, b: f64| if a > b { a } else { b };
    let square = |axis: usize| larger(larger(low[axis] - point[axis], point[axis] - high[axis]), 0.0).powi(2);
    square(0) + square(1) + square(2) + square(3)
}
