//! How far the bulk of some sites reaches, whatever a few remote ones do.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Bounds;
use crate::hashing::hash;

/// The points in a sample.
const SAMPLED: usize = 128;
/// The bulk reaches beyond the first and the last decile by this share of their distance. Even sites need an eighth.
const BEYOND_DECILES: f64 = 0.3;
/// A side of the bulk that is up to this many times the thinnest is not much thicker.
const AS_THICK: f64 = 10.0;

/// The box round some points, and a sample of them. It does not depend on their order, or on how they were shared out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub bounds: Bounds,
    /// The different points that have the least hashes.
    sample: BTreeMap<u64, [f64; 3]>,
}

impl Outline {
    pub fn of(points: impl Iterator<Item = [f64; 3]>) -> Self {
        let (mut bounds, mut sample, mut limit) = (Bounds::of([].into_iter()), BTreeMap::new(), u64::MAX);
        for point in points {
            bounds.extend(point);
            let key = hash(point.into_iter().map(|it| (it + 0.0).to_bits()));
            if key < limit && sample.insert(key, point).is_none() && sample.len() > SAMPLED {
                limit = sample.pop_last().expect("it is full").0;
            }
        }
        Self { bounds, sample }
    }

    /// That of the points of both.
    pub fn joined(self, other: Self) -> Self {
        let bounds = self.bounds.joined(&other.bounds);
        Self { bounds, ..Self::of(self.sample.into_values().chain(other.sample.into_values())) }
    }

    /// See [`Sites::sides_of_bulk`](super::Sites::sides_of_bulk).
    pub fn sides_of_bulk(&self) -> [f64; 3] {
        std::array::from_fn(|axis| {
            let [low, high] = self.bulk_along(axis);
            self.bounds.sides()[axis].min(high - low)
        })
    }

    /// That of the bulk, if the points lie in space and some are far outside it. It is closed along the bulk's thinnest axis,
    /// and along any that is not much thicker, as in a solid.
    pub fn slab(&self) -> Option<Slab> {
        let (bulk, sides) = (self.sides_of_bulk(), self.bounds.sides());
        let thinnest = bulk.into_iter().fold(f64::INFINITY, f64::min);
        let is_closed = |axis: usize| sides[axis] > 2.0 * bulk[axis] && bulk[axis] <= AS_THICK * thinnest;
        let ends = std::array::from_fn(|axis| is_closed(axis).then(|| self.bulk_along(axis)));
        (!sides.contains(&0.0) && ends != [None; 3]).then_some(Slab { ends })
    }

    /// The ends of an interval that has nearly all the points, and that a few remote ones do not move.
    fn bulk_along(&self, axis: usize) -> [f64; 2] {
        let along = self.sample.values().map(|point| point[axis]);
        let sorted = along.sorted_by(f64::total_cmp).map(|it| [it]).collect_vec();
        let tenth = sorted.len() / 10;
        let [[low], [high]] = Bounds::of(sorted[tenth..sorted.len() - tenth].iter().copied()).corners();
        [low - BEYOND_DECILES * (high - low), high + BEYOND_DECILES * (high - low)]
    }
}

/// The space between two planes across each of some axes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Slab {
    ends: [Option<[f64; 2]>; 3],
}

impl Slab {
    pub fn has(&self, point: [f64; 3]) -> bool {
        self.nearest(point) == point
    }

    /// The box round the same points, once those outside it have been moved onto it.
    pub fn flattened(&self, bounds: Bounds) -> Bounds {
        Bounds::of(bounds.corners().into_iter().map(|corner| self.nearest(corner)))
    }

    fn nearest(&self, point: [f64; 3]) -> [f64; 3] {
        std::array::from_fn(|axis| {
            self.ends[axis].map_or(point[axis], |[low, high]| point[axis].max(low).min(high))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_a_layer(nth: u32) -> [f64; 3] {
        let [x, y, z] = [0.819_172_5, 0.671_043_6, 0.549_700_5].map(|by| (f64::from(nth) * by).fract());
        [x, y, z / 100.0]
    }

    #[test]
    fn the_bulk_is_the_box_unless_a_site_is_remote() {
        let even = Outline::of((0..5_000).map(in_a_layer));
        assert_eq!(even.sides_of_bulk(), even.bounds.sides());
        let mistyped = even.joined(Outline::of([[0.5, 0.5, 400.0]].into_iter()));
        assert!(mistyped.bounds.sides()[2] == 400.0 && mistyped.sides_of_bulk()[2] < 0.016);
    }

    #[test]
    fn a_solids_slab_takes_in_remote_sites_along_every_axis_and_a_layers_only_across_it() {
        let remote = [[5.0, 0.5, 0.0], [0.5, -6.0, 0.0], [0.5, 0.5, 400.0]];
        let sides = |thicker: f64| {
            let bulk = (0..5_000).map(in_a_layer).map(|[x, y, z]| [x, y, thicker * z]);
            let outline = Outline::of(bulk.chain(remote));
            outline.slab().expect("some are remote").flattened(outline.bounds).sides()
        };
        assert_eq!(sides(100.0).map(|side| side < 1.5), [true; 3]);
        assert_eq!(sides(1.0).map(|side| side < 1.5), [false, false, true]);
    }

    #[test]
    fn pieces_in_any_order_give_the_outline_of_the_whole() {
        let pieces = [3_000..5_000, 0..50, 40..3_000].map(|some| Outline::of(some.rev().map(in_a_layer)));
        assert_eq!(pieces.into_iter().reduce(Outline::joined), Some(Outline::of((0..5_000).map(in_a_layer))));
    }
}
