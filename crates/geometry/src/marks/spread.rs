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
}

impl Spread {
    pub fn of(sites: &Sites) -> Self {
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
        }
    }

    pub fn joined(self, other: Self) -> Self {
        Self {
            directions: self.directions.zip(other.directions).map(|(own, its)| own.joined(its)),
            has_height: self.has_height || other.has_height,
            largest: self.largest.max(other.largest),
            smallest: self.smallest.min(other.smallest),
        }
    }

    /// Some of the rows. They are placed where they would be among all, but their blur says nothing. Their
    /// kinds only tell their stations apart.
    pub fn marked(&self, sites: Sites, numbers: [Option<Vec<u32>>; 3], marks: &Marks) -> MarkedSites {
        let [replicates, groups, kinds] = numbers.map(|all| all.map(Paged::from));
        MarkedSites {
            sites,
            replicates,
            groups,
            kinds,
            ..self.stand_in(marks, f64::INFINITY, Default::default(), &[])
        }
    }

    /// A few made-up rows that have the blur of all the rows, and place and number new sites as those would. Each of the `levels`
    /// is a replicate and a group.
    pub fn stand_in(
        &self,
        marks: &Marks,
        separation: f64,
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
        let mut rows = MarkedSites::new(sites, None, labelled, None, marks.clone());
        let schema = Arc::get_mut(&mut rows.schema).expect("it has just been made");
        schema.centre = marks.centre.or_else(|| self.directions?.centre());
        schema.extent = Extent::of_unseen(self.largest, self.smallest, separation);
        rows
    }
}

impl MarkedSites {
    /// No two of their sites that differ are nearer.
    pub(crate) fn separation(&self) -> f64 {
        separation(self.rows().map(|row| self.sites.precise_point(row)).collect())
    }
}
