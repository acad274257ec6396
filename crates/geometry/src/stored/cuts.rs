//! The cuts of the order that lie above its pieces, found without moving a row.
//!
//! A cut is the site of a given rank. It is found as Floyd and Rivest select: a sample brackets it, and a count confirms the
//! bracket. The comparison is a total order, so the cut is exact, and does not depend on the buckets.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::buckets::{Bucket, Census, Share};
use super::{Home, Life, Record, Rows, Store};
use crate::order::{Bisection, Course, Direction, Site};
use crate::{Bounds, Hierarchy};

/// A bracket with about this many sites is fetched whole. Of a larger one, a sample of the next size is.
const FETCHED: usize = 16_384;
const SAMPLED: usize = 2_048;

/// The sites that lie on given sides of some cuts.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Region {
    pub is_merged: bool,
    /// For each cut, the first site of its second half, and whether the region is in the first.
    sides: Vec<(Direction, Site, bool)>,
}

impl Region {
    /// A bucket's rows, and those of their sites that are in it, each with its place among them.
    pub fn among(&self, mut rows: Rows) -> (Rows, Vec<(Site, usize)>) {
        if !self.is_merged {
            rows.ends.clear();
        }
        let contains = |site: &Site| {
            self.sides
                .iter()
                .rev()
                .all(|(direction, pivot, is_first)| direction.compare(site, pivot).is_lt() == *is_first)
        };
        let sites = rows.points().zip(0..).filter(|it| contains(&it.0)).collect();
        (rows, sites)
    }
}

/// The sites from the first of these on, and before the second.
type Bracket = [Option<Site>; 2];

/// Asks a bucket how its sites in a region lie to a bracket.
#[derive(Serialize, Deserialize)]
pub(super) struct Probe {
    bucket: Bucket,
    region: Region,
    direction: Direction,
    bracket: Bracket,
    thinning: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Found {
    /// Before the bracket, and after it.
    outside: [Share; 2],
    within: usize,
    /// One of those in `thinning`.
    sample: Vec<Site>,
}

impl Found {
    fn nothing(bucket: Bucket) -> Self {
        Self {
            outside: [Share { bucket, sites: 0, bounds: Bounds::of([].into_iter()) }; 2],
            within: 0,
            sample: Vec::new(),
        }
    }

    fn add(&mut self, side: usize, site: &Site) {
        self.outside[side].sites += 1;
        self.outside[side].bounds.extend(site.point);
    }
}

impl Record for Probe {
    type Summary = Found;
    type Page = ();
    const LIFE: Life = Life::Ordering;

    fn home(&self) -> Home {
        self.bucket.home()
    }

    fn make(&self, store: &Arc<Store>) -> (Found, Vec<()>) {
        let (mut found, [low, high]) = (Found::nothing(self.bucket), &self.bracket);
        for (site, _) in self.region.among(store.page(&self.bucket, 0)).1 {
            let is_before = |end: &Site| self.direction.compare(&site, end).is_lt();
            if low.as_ref().is_some_and(is_before) {
                found.add(0, &site);
            } else if !high.as_ref().is_none_or(is_before) {
                found.add(1, &site);
            } else {
                if found.within == found.sample.len() * self.thinning + self.thinning / 2 {
                    found.sample.push(site);
                }
                found.within += 1;
            }
        }
        (found, Vec::new())
    }
}

/// A run of the order that its cuts reach. As a record it gives its two halves.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cell {
    pub bisection: Bisection,
    /// Where it begins, and how many sites the whole order has.
    place: [usize; 2],
    pub region: Region,
    pub shares: Vec<Share>,
    pub course: Course,
}

impl Cell {
    pub fn sites(&self) -> usize {
        self.shares.iter().map(|share| share.sites).sum()
    }

    /// The site of this rank, and what each bucket has before it and from it on.
    fn select(&self, store: &Arc<Store>, direction: Direction, rank: usize) -> (Site, Vec<Found>) {
        // The buckets' boxes say roughly where it is.
        let limits = [0, 1].map(|end| {
            let keys = self.shares.iter().map(|it| (direction.keys(&it.bounds)[end], it.sites));
            let mut keys = keys.sorted_by(|a, b| a.0.total_cmp(&b.0)).scan(0, |sum, (key, sites)| {
                *sum += sites;
                Some((key, *sum))
            });
            keys.find(|it| it.1 > rank).expect("the rank is below the count").0
        });
        let (mut sure, mut bracket, mut expected): (Bracket, Bracket, _) =
            ([None; 2], [None; 2], self.sites());
        loop {
            let mut found = self.probe(store, (direction, limits), bracket, expected);
            let (before, within) =
                found.iter().fold((0, 0), |sums, it| (sums.0 + it.outside[0].sites, sums.1 + it.within));
            if rank < before {
                (bracket, expected) = ([sure[0], bracket[0]], before);
                continue;
            } else if rank >= before + within {
                (bracket, expected) = ([bracket[1], sure[1]], self.sites() - before - within);
                continue;
            }
            let mut sample = found.iter().flat_map(|it| &it.sample).copied().collect_vec();
            let (count, margin) = (sample.len(), 2 * sample.len().isqrt() + 1);
            let mut ranked = |nth: usize| {
                (nth < count).then(|| *sample.select_nth_unstable_by(nth, |a, b| direction.compare(a, b)).1)
            };
            if count == within {
                let pivot = ranked(rank - before).expect("it is within the bracket");
                for found in &mut found {
                    for site in std::mem::take(&mut found.sample) {
                        found.add(direction.compare(&site, &pivot).is_ge().into(), &site);
                    }
                }
                return (pivot, found);
            }
            let guess = (rank - before) * count / within;
            sure = bracket;
            bracket = [
                guess.checked_sub(margin).and_then(&mut ranked).or(sure[0]),
                ranked(guess + margin).or(sure[1]),
            ];
            expected = within.min(2 * margin * within / count.max(1));
        }
    }

    /// Only the buckets whose boxes reach into both the bracket and the `limits` are asked. The bracket is `expected` to have
    /// at most so many sites.
    fn probe(
        &self,
        store: &Arc<Store>,
        (direction, limits): (Direction, [f64; 2]),
        bracket: Bracket,
        expected: usize,
    ) -> Vec<Found> {
        let narrower = [0, 1].map(|end| bracket[end].map_or(limits[end], |site| direction.key(&site.point)));
        let side = |share: &Share| {
            let [least, most] = direction.keys(&share.bounds);
            let outside = |[low, high]: [f64; 2]| (most < low).then_some(0).or((least > high).then_some(1));
            outside(limits).or(outside(narrower))
        };
        let open = self.shares.iter().filter(|share| side(share).is_none());
        let expected = expected.min(open.clone().map(|share| share.sites).sum());
        let thinning = if expected <= FETCHED { 1 } else { expected / SAMPLED };
        let probe = |it: &Share| Probe {
            bucket: it.bucket,
            region: self.region.clone(),
            direction,
            bracket,
            thinning,
        };
        let settled = self.shares.iter().filter_map(|share| {
            let mut found = Found::nothing(share.bucket);
            found.outside[side(share)?] = *share;
            Some(found)
        });
        settled.chain(store.summaries(open.map(probe))).collect()
    }
}

impl Record for Cell {
    type Summary = [Self; 2];
    type Page = ();
    const LIFE: Life = Life::Ordering;

    fn home(&self) -> Home {
        Home::At { nth: self.place[0] + self.sites() / 2, count: self.place[1] }
    }

    fn make(&self, store: &Arc<Store>) -> ([Self; 2], Vec<()>) {
        let (bisection, [first, all]) = (self.bisection, self.place);
        let bounds_of = |shares: &[Share]| {
            bisection.flattened(Bounds::of(shares.iter().flat_map(|it| it.bounds.corners())))
        };
        let (direction, rank) =
            (bisection.direction(&bounds_of(&self.shares), self.course), bisection.first_half(self.sites()));
        let (pivot, found) = self.select(store, direction, rank);
        let shares = [0, 1]
            .map(|side| found.iter().map(|it| it.outside[side]).filter(|it| it.sites > 0).collect_vec());
        let courses = direction.foreseen(self.course, shares.each_ref().map(|it| bounds_of(it)));
        let half = |side: usize| {
            let mut region = self.region.clone();
            region.sides.push((direction, pivot, side == 0));
            Self {
                bisection,
                place: [first + side * rank, all],
                region,
                shares: shares[side].clone(),
                course: courses[side],
            }
        };
        ([half(0), half(1)], Vec::new())
    }
}

/// The cell of each piece.
#[derive(Serialize, Deserialize)]
pub(super) struct Plan;

impl Record for Plan {
    type Summary = Vec<Cell>;
    type Page = ();
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        Home::Everyone
    }

    fn make(&self, store: &Arc<Store>) -> (Vec<Cell>, Vec<()>) {
        let counted = store.summary(&Census).expect("the rows have been accepted");
        let sites = counted.shares.iter().map(|share| share.sites).sum();
        let levels = store.recipe.levels.unwrap_or(Hierarchy::usual_levels(sites));
        let bisection = Bisection::new(
            sites,
            Hierarchy::sites_in_cell(levels),
            counted.placed.and_then(|it| it.stack),
            counted.slab,
        );
        let region = Region { is_merged: counted.is_merged, sides: Vec::new() };
        let mut cells = vec![Cell {
            bisection,
            place: [0, sites],
            region,
            shares: counted.shares,
            course: Course::default(),
        }];
        let mut pieces = Vec::new();
        while !cells.is_empty() {
            pieces.extend(cells.extract_if(.., |cell| cell.sites() <= bisection.piece));
            cells = store.summaries(cells).into_flattened();
        }
        pieces.sort_by_key(|cell| cell.place[0]);
        (pieces, Vec::new())
    }
}
