//! The data as stations, in a tree of boxes.
//!
//! A *station* is all the measurements at one place. Their mean, weighted by precision, says all that they do about the
//! field. A box is cut in the middle of its longest side. Unlike a cut at the median, that never goes through a station,
//! and seldom through a cluster or along a track.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use geometry::{Bounds, Sites};
use itertools::Itertools;
use serde::Serialize;

/// Three of space, and one for time if there is a height too.
pub(super) const AXES: usize = 4;
/// The bounds of boxes with more stations than this are kept.
const SMALL: usize = 16;
/// This share of the usual noise is added to each site's, so that every precision is finite and none swamps a sum.
const LEAST_NOISE: f64 = 1e-9;

pub(super) type Point = [f64; AXES];

pub(super) fn point(sites: &Sites, site: usize) -> Point {
    sites.placed(site).map(|coordinate| coordinate.hi)
}

/// The stations in one box of the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Cell {
    start: u32,
    end: u32,
}

impl Cell {
    pub fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    pub fn count(self) -> usize {
        self.range().len()
    }

    fn cut_after(self, count: usize) -> [Self; 2] {
        let middle = self.start + count as u32;
        [Self { end: middle, ..self }, Self { start: middle, ..self }]
    }
}

/// One measurement of a station.
#[derive(Serialize)]
pub(super) struct Member {
    pub site: u32,
    /// Its weight in the station's mean.
    pub share: f64,
}

/// In the order of the tree.
#[derive(Serialize)]
pub(super) struct Stations {
    /// They have seals of their own.
    #[serde(skip)]
    sites: Arc<Sites>,
    members: Vec<Member>,
    /// Where each station's members start, and where the last one's end.
    starts: Vec<u32>,
    /// The error variance of each station's mean.
    noise: Vec<f64>,
    least_noise: f64,
    /// The total precision of the stations before each.
    precision_before: Vec<f64>,
    /// They only steer the choice of predictors.
    #[serde(skip)]
    bounds: HashMap<Cell, Bounds<AXES>>,
    /// The station of each site.
    of_site: Vec<u32>,
    /// The number by which [`Self::of_site`] knows the first site.
    first_site: usize,
    /// Where each site's row starts among the numbers that a node has collected. Empty if those are a row for each site in turn.
    rows: Vec<usize>,
}

impl Stations {
    /// `noise` is the error variance of each site, which is unusual if above `diagonal`. Unless they `merge`, sites at one
    /// place are stations of their own.
    pub fn new(sites: Arc<Sites>, noise: &[f64], diagonal: f64, merge: bool) -> Self {
        let place = |site: u32| sites.placed(site as usize).map(|it| [it.hi, it.lo].map(f64::to_bits));
        let by_place = (0..sites.len() as u32).sorted_by_cached_key(|&site| place(site)).collect_vec();
        let mut all = (by_place.chunk_by(|&a, &b| merge && place(a) == place(b)))
            .map(|members| (point(&sites, members[0] as usize), members))
            .collect_vec();
        let bounds = arrange(&mut all);
        let least_noise = (LEAST_NOISE * noise.iter().map(|it| it.min(diagonal)).sum::<f64>()
            / noise.len() as f64)
            .max(1e-30);
        let mut it = Self {
            members: Vec::with_capacity(sites.len()),
            starts: vec![0],
            noise: Vec::with_capacity(all.len()),
            least_noise,
            precision_before: vec![0.0],
            bounds,
            of_site: vec![0; sites.len()],
            first_site: 0,
            rows: Vec::new(),
            sites: sites.clone(),
        };
        all.into_iter().for_each(|(_, members)| it.push(members, noise));
        it
    }

    fn push(&mut self, members: &[u32], noise: &[f64]) {
        let (station, least) = (self.noise.len(), self.least_noise);
        let precision = |site: u32| (noise[site as usize] + least).recip();
        let (total, mut of_mean) = (members.iter().map(|&site| precision(site)).sum::<f64>(), 0.0);
        for &site in members {
            let share = precision(site) / total;
            of_mean += share * share * noise[site as usize];
            self.members.push(Member { site, share });
            self.of_site[site as usize] = station as u32;
        }
        self.starts.push(self.members.len() as u32);
        self.noise.push(of_mean);
        self.precision_before.push(self.precision_before[station] + self.precision(station));
    }

    pub fn whole(&self) -> Cell {
        Cell { start: 0, end: self.noise.len() as u32 }
    }

    /// For a part of the data, whose first sites are those from this one on, and whose `rows` start at these places.
    pub fn of_a_part(self, first_site: usize, rows: Vec<usize>) -> Self {
        Self { first_site, rows, ..self }
    }

    /// Where a measurement's row of this `width` starts.
    pub fn row_of(&self, member: &Member, width: usize) -> usize {
        self.rows.get(member.site as usize).map_or(member.site as usize * width, |&start| start)
    }

    pub fn of_site(&self, site: usize) -> usize {
        self.of_site[site - self.first_site] as usize
    }

    pub fn members(&self, station: usize) -> &[Member] {
        &self.members[self.starts[station] as usize..self.starts[station + 1] as usize]
    }

    /// Where these stations are.
    pub fn select(&self, stations: &[usize]) -> Sites {
        self.sites.select(&Vec::from_iter(stations.iter().map(|&station| self.site(station))))
    }

    /// Any one of the station's sites.
    fn site(&self, station: usize) -> u32 {
        self.members[self.starts[station] as usize].site
    }

    pub fn point(&self, station: usize) -> Point {
        point(&self.sites, self.site(station) as usize)
    }

    /// The error variance of the station's mean.
    pub fn noise(&self, station: usize) -> f64 {
        self.noise[station]
    }

    /// About one over that, but finite.
    pub fn precision(&self, station: usize) -> f64 {
        (self.noise[station] + self.least_noise).recip()
    }

    /// About the sum of its stations' precisions.
    pub fn total_precision(&self, cell: Cell) -> f64 {
        let Range { start, end } = cell.range();
        (self.precision_before[end] - self.precision_before[start]).max(self.precision(start))
    }

    /// At most `count` stations, evenly spread over the box's precision. So a precise station is seldom passed over.
    pub fn sample(&self, cell: Cell, count: usize) -> impl Iterator<Item = usize> {
        let (Range { start, end }, step) = (cell.range(), self.total_precision(cell) / count as f64);
        let pick = move |nth: usize| match count >= cell.count() {
            true => start + nth,
            false => {
                let level = self.precision_before[start] + (nth as f64 + 0.5) * step;
                start + self.precision_before[start + 1..end].partition_point(|&before| before <= level)
            }
        };
        (0..count.min(cell.count())).map(pick).dedup()
    }

    pub fn bounds(&self, cell: Cell) -> Bounds<AXES> {
        match cell.count() {
            ..=SMALL => Bounds::of(cell.range().map(|station| self.point(station))),
            _ => self.bounds[&cell],
        }
    }

    /// Of a box with more than one station.
    pub fn halves(&self, cell: Cell, bounds: &Bounds<AXES>) -> [Cell; 2] {
        let (is_low, Range { start, end }) = (is_in_low_half(bounds), cell.range());
        let at = |&first: &u32| point(&self.sites, self.members[first as usize].site as usize);
        cut(cell, self.starts[start..end].partition_point(|first| is_low(&at(first))))
    }
}

/// Puts stations in the order of the tree. Returns the bounds of its larger boxes.
fn arrange<T>(stations: &mut [(Point, T)]) -> HashMap<Cell, Bounds<AXES>> {
    let (mut open, mut kept) = (vec![Cell { start: 0, end: stations.len() as u32 }], HashMap::new());
    while let Some(cell) = open.pop() {
        let own = &mut stations[cell.range()];
        let bounds = Bounds::of(own.iter().map(|it| it.0));
        if cell.count() > SMALL {
            kept.insert(cell, bounds);
        }
        if cell.count() > 1 {
            let is_low = is_in_low_half(&bounds);
            open.extend(cut(cell, itertools::partition(own, |it| is_low(&it.0))));
        }
    }
    kept
}

fn is_in_low_half(bounds: &Bounds<AXES>) -> impl Fn(&Point) -> bool + use<> {
    let axis = bounds.sides().into_iter().position_max_by(f64::total_cmp).expect("there are axes");
    let middle = bounds.centre()[axis];
    move |point| point[axis] < middle
}

/// After the `low` stations. If the middle of the box parts none, they are all but at one place, and any cut will do.
fn cut(cell: Cell, low: usize) -> [Cell; 2] {
    cell.cut_after(if (1..cell.count()).contains(&low) { low } else { cell.count() / 2 })
}
