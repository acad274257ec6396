//! An order in which every range that halving reaches is a compact box, so that a tree of boxes needs no storage.

use std::ops::Range;

use super::bisection::{Site, bisect};
use crate::Sites;

/// Each box is cut at the median of its longest side, down to single sites.
pub fn halving_order(sites: &Sites) -> Vec<u32> {
    let mut order: Vec<_> =
        (0..sites.len()).map(|it| Site { point: sites.charted(it), index: it as u32 }).collect();
    bisect(&mut order, &|sites| sites / 2);
    order.iter().map(|site| site.index).collect()
}

/// One box of sites that are in [`halving_order`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Half {
    start: usize,
    end: usize,
    /// All the sites have 1, and the halves of `k` have `2k` and `2k + 1`.
    pub index: usize,
}

impl Half {
    /// All of this many sites.
    pub fn whole(sites: usize) -> Self {
        Self { start: 0, end: sites, index: 1 }
    }

    /// The `nth` of some runs of sites that are each in halving order. There are at most `count`, a power of two.
    pub fn root(sites: Range<usize>, nth: usize, count: usize) -> Self {
        Self { start: sites.start, end: sites.end, index: count + nth }
    }

    /// Its sites.
    pub fn range(self) -> Range<usize> {
        self.start..self.end
    }

    /// How many those are.
    pub fn count(self) -> usize {
        self.end - self.start
    }

    /// The first is empty if this has one site.
    pub fn halves(self) -> [Self; 2] {
        let (middle, index) = (self.start + self.count() / 2, 2 * self.index);
        [Self { end: middle, index, ..self }, Self { start: middle, index: index + 1, ..self }]
    }

    /// The `nth` of the `2^cuts` boxes that halving this so often gives.
    pub fn part(self, cuts: u32, nth: usize) -> Self {
        (0..cuts).rev().fold(self, |part, bit| part.halves()[nth >> bit & 1])
    }
}
