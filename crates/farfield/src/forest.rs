//! Runs of sites in their frames, gathered four by four into *groups*, so that a walk takes many distant runs as one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use itertools::Itertools;
use serde::Serialize;

use crate::Frame;

/// The members of a full group.
pub(crate) const MEMBERS: usize = 4;

/// The runs are its *tier* 0, and the groups of each tier are the next. All are numbered together, from tier 0 up.
#[derive(Serialize)]
pub struct Forest {
    boxes: Vec<(Range<usize>, Frame)>,
    /// The number of each tier's first box, and then the count of all.
    starts: Vec<usize>,
}

impl Forest {
    /// Over consecutive `runs`, with as many tiers as leave at most `most_tops` boxes in the last.
    pub fn new(runs: &[(Range<usize>, Frame)], most_tops: usize) -> Self {
        let mut forest = Self { boxes: runs.to_vec(), starts: vec![0, runs.len()] };
        while forest.tops().len() > most_tops.max(MEMBERS) {
            let group = |members: &[(Range<usize>, Frame)]| {
                let sites = members[0].0.start..members[members.len() - 1].0.end;
                (sites, Frame::round(&members.iter().map(|it| it.1).collect_vec()))
            };
            let groups = forest.boxes[forest.tops()].chunks(MEMBERS).map(group).collect_vec();
            forest.boxes.extend(groups);
            forest.starts.push(forest.boxes.len());
        }
        forest
    }

    /// How many runs and groups there are.
    pub fn count(&self) -> usize {
        self.boxes.len()
    }

    /// How many tiers there are.
    pub fn tiers(&self) -> usize {
        self.starts.len() - 1
    }

    /// The boxes of one tier.
    pub fn tier(&self, tier: usize) -> Range<usize> {
        self.starts[tier]..self.starts[tier + 1]
    }

    /// Those of the last, which have all the sites.
    pub fn tops(&self) -> Range<usize> {
        self.tier(self.tiers() - 1)
    }

    /// A box's tier, and its place in that.
    pub fn place(&self, number: usize) -> (usize, usize) {
        let tier = self.starts.partition_point(|&start| start <= number) - 1;
        (tier, number - self.starts[tier])
    }

    /// Those of a box.
    pub fn sites(&self, number: usize) -> Range<usize> {
        self.boxes[number].0.clone()
    }

    /// The frame round those.
    pub fn frame(&self, number: usize) -> &Frame {
        &self.boxes[number].1
    }

    /// Those of a group. A run has none.
    pub fn members(&self, number: usize) -> Range<usize> {
        let (tier, nth) = self.place(number);
        let Some(below) = tier.checked_sub(1).map(|below| self.tier(below)) else { return 0..0 };
        below.start + MEMBERS * nth..below.end.min(below.start + MEMBERS * (nth + 1))
    }

    /// The runs in a box.
    pub fn runs(&self, number: usize) -> Range<usize> {
        let (tier, nth) = self.place(number);
        let each = MEMBERS.pow(tier as u32);
        each * nth..self.starts[1].min(each * (nth + 1))
    }

    /// The box of a tier that has a run.
    pub fn above(&self, run: usize, tier: usize) -> usize {
        self.starts[tier] + run / MEMBERS.pow(tier as u32)
    }

    /// Goes down from the tops, in the order of the sites. `visit` returns whether to go on to a box's members.
    pub fn walk(&self, mut visit: impl FnMut(usize) -> bool) {
        let mut open = self.tops().rev().collect_vec();
        while let Some(number) = open.pop() {
            if visit(number) {
                open.extend(self.members(number).rev());
            }
        }
    }

    /// The runs, each after its `distance`, from the nearest. No frame's may be negative, or below that of a frame round it.
    pub fn nearest(&self, distance: impl Fn(&Frame) -> f64) -> impl Iterator<Item = (f64, usize)> {
        // Positive floats are ordered as their bits are.
        let entry = move |number: usize| Reverse((distance(self.frame(number)).abs().to_bits(), number));
        let mut open = BinaryHeap::from_iter(self.tops().map(&entry));
        std::iter::from_fn(move || {
            loop {
                let Reverse((bits, number)) = open.pop()?;
                match self.members(number) {
                    members if members.is_empty() => return Some((f64::from_bits(bits), number)),
                    members => open.extend(members.map(&entry)),
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On the sphere the runs go round the globe, and over the date line. In space they also move along the fourth axis.
    #[test]
    fn no_frame_is_nearer_to_a_run_than_to_a_group_that_has_it() {
        for is_spherical in [false, true] {
            let frame = |nth: usize| {
                let along = (100.0 + 11.0 * nth as f64 + 180.0) % 360.0 - 180.0;
                let (across, up) =
                    (7.0 * (nth % 5) as f64, if is_spherical { 0.0 } else { (nth % 3) as f64 });
                let frame = Frame::of(
                    [[along, across, up], [along + 0.3, across + 0.1, up]].into_iter(),
                    is_spherical,
                );
                frame.with_fourth(if is_spherical { [0.0; 2] } else { [9.0, 10.0].map(|it| it * nth as f64) })
            };
            let forest = Forest::new(&Vec::from_iter((0..37).map(|nth| (nth..nth + 1, frame(nth)))), 4);
            assert_eq!([forest.tiers(), forest.tops().len()], [3, 3]);
            for (group, other) in itertools::iproduct!(37..forest.count(), (0..60).map(frame)) {
                assert_eq!(forest.runs(group), forest.sites(group));
                assert!(
                    forest.runs(group).all(|run| forest.frame(group).gap(&other) <= frame(run).gap(&other))
                );
            }
        }
    }
}
