//! Placing the rows of a dataset that no node has all of.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::metric::Extent;
use super::separation::{largest, separation};
use super::{Directions, Labels, MarkedSites, Marks};
use crate::{Paged, Sites};

/// What placing a row takes from the sites of all the rows. Those may come a few at a time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Spread {
    /// Only on the sphere.
    directions: Option<Directions>,
    has_height: bool,
    /// No site is further from the origin.
    largest: f64,
    /// See [`Sites::smallest_coordinate`].
    smallest: f64,
    /// Only if the rows have times.
    period: Option<Period>,
}

/// What placing a row takes from the times of all the rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Period {
    /// The first and the last.
    pub ends: [f64; 2],
    /// The least size of one that is not zero.
    pub smallest: f64,
}

impl Period {
    pub fn of(times: impl Iterator<Item = f64>) -> Self {
        let of_one =
            |time: f64| Self { ends: [time; 2], smallest: if time == 0.0 { f64::MAX } else { time.abs() } };
        times.map(of_one).reduce(Self::joined).unwrap_or(of_one(0.0))
    }

    pub fn largest(&self) -> f64 {
        self.ends[0].abs().max(self.ends[1].abs())
    }

    fn joined(self, other: Self) -> Self {
        Self {
            ends: [self.ends[0].min(other.ends[0]), self.ends[1].max(other.ends[1])],
            smallest: self.smallest.min(other.smallest),
        }
    }
}

impl Spread {
    pub fn of(sites: &Sites, times: Option<Vec<f64>>) -> Self {
        let directions = sites.degrees().map(|_| {
            let mut sum = Directions::default();
            sum.add(sites);
            sum
        });
        let largest = largest((0..sites.len()).map(|site| sites.precise_point(site)));
        Self {
            directions,
            has_height: sites.parts_used() > 2,
            largest,
            smallest: sites.smallest_coordinate(),
            period: times.map(|times| Period::of(times.into_iter())),
        }
    }

    pub fn joined(self, other: Self) -> Self {
        Self {
            directions: self.directions.zip(other.directions).map(|(own, its)| own.joined(its)),
            has_height: self.has_height || other.has_height,
            largest: self.largest.max(other.largest),
            smallest: self.smallest.min(other.smallest),
            period: self.period.zip(other.period).map(|(own, its)| own.joined(its)),
        }
    }

    /// Some of the rows. They are placed where they would be among all, but their blur says nothing. Their
    /// kinds only tell their stations apart.
    pub fn marked(
        &self,
        sites: Sites,
        times: Option<Vec<f64>>,
        numbers: [Option<Vec<u32>>; 3],
        marks: &Marks,
    ) -> MarkedSites {
        let [replicates, groups, kinds] = numbers.map(|all| all.map(Paged::from));
        MarkedSites {
            sites,
            times: times.map(Paged::from),
            replicates,
            groups,
            kinds,
            ..self.stand_in(marks, [f64::INFINITY; 2], Default::default(), &[])
        }
    }

    /// A few made-up rows that have the blur of all the rows, and place and number new sites as those would. Each of the `levels`
    /// is a replicate and a group.
    pub fn stand_in(
        &self,
        marks: &Marks,
        separation: [f64; 2],
        labels: [Labels; 2],
        levels: &[[u32; 2]],
    ) -> MarkedSites {
        let levels = if levels.is_empty() { &[[0; 2]] } else { levels };
        let sites = match self.directions {
            Some(_) => Sites::from_lon_lat(levels.iter().map(|_| [1.0; 2])),
            None => Sites::from_points(
                levels.iter().map(|_| [0.0, 0.0, self.largest * f64::from(self.has_height)]),
            ),
        };
        let [replicates, groups] = labels;
        let column = |nth: usize| levels.iter().map(|level| level[nth]).collect();
        let labelled = [
            marks.replicate.as_ref().map(|_| (column(0), replicates)),
            marks.effects.as_ref().map(|_| (column(1), groups)),
        ];
        let times = self.period.map(|_| vec![0.0; levels.len()]);
        let mut rows = MarkedSites::new(sites, times, labelled, None, marks.clone());
        let schema = Arc::get_mut(&mut rows.schema).expect("it has just been made");
        schema.centre = marks.centre.or_else(|| self.directions?.centre());
        let period = self.period.unwrap_or(Period::of([].into_iter()));
        schema.extent = Extent::of_unseen(self.largest, self.smallest, period, separation);
        rows
    }
}

impl MarkedSites {
    /// No two of their sites that differ are nearer, and no two such times.
    pub(crate) fn separation(&self) -> [f64; 2] {
        let in_time = |times: &[f64]| separation(times.iter().map(|&time| [time.into()]).collect());
        [
            separation(self.rows().map(|row| self.sites.precise_point(row)).collect()),
            self.times().map_or(f64::INFINITY, in_time),
        ]
    }
}
