//! A panel's rows by station and time. The stations are in their order along a curve.

use std::ops::Range;

use geometry::{Moment, Panel};
use itertools::Itertools;
use serde::Serialize;

const GAP: u32 = u32::MAX;

#[derive(Serialize)]
pub struct Grid {
    pub moments: Vec<Moment>,
    /// Of each of the panel's stations.
    pub places: Vec<u32>,
    /// For each station in turn, the row at each moment.
    rows: Vec<u32>,
    /// The gaps are numbered in that order too. This has the first of each station, and then their number.
    first_gaps: Vec<u32>,
    /// The station and the time of each.
    gaps: Vec<[u32; 2]>,
}

impl Grid {
    /// With the panel's stations in this `order`. No two rows may share a station and a moment.
    pub fn new(panel: &Panel, order: &[u32]) -> Self {
        let (times, mut places) = (panel.visits.len(), vec![0; order.len()]);
        order.iter().enumerate().for_each(|(place, &station)| places[station as usize] = place as u32);
        let mut rows = vec![GAP; times * order.len()];
        for (time, visit) in panel.visits.iter().enumerate() {
            for at in visit.rows.clone() {
                rows[places[panel.station_of[at] as usize] as usize * times + time] = panel.rows[at];
            }
        }
        let (mut first_gaps, mut gaps) = (vec![0], Vec::new());
        for (rows, station) in rows.chunks(times).zip(0..) {
            gaps.extend(rows.iter().zip(0..).filter(|it| *it.0 == GAP).map(|it| [station, it.1]));
            first_gaps.push(gaps.len() as u32);
        }
        Self {
            moments: panel.visits.iter().map(|visit| visit.moment).collect(),
            places,
            rows,
            first_gaps,
            gaps,
        }
    }

    pub fn stations(&self) -> usize {
        self.first_gaps.len() - 1
    }

    pub fn times(&self) -> usize {
        self.moments.len()
    }

    /// A station's row at each time, unless that is a gap.
    pub fn rows_of(&self, station: usize) -> impl Iterator<Item = Option<u32>> + Clone {
        self.rows[station * self.times()..][..self.times()].iter().map(|&row| (row != GAP).then_some(row))
    }

    /// All its rows, by station.
    pub fn observed(&self) -> impl Iterator<Item = &u32> {
        self.rows.iter().filter(|&&row| row != GAP)
    }

    /// Of the complete panel.
    pub fn cells(&self) -> usize {
        self.rows.len()
    }

    pub fn rows(&self) -> usize {
        self.rows.len() - self.gaps()
    }

    pub fn gaps(&self) -> usize {
        self.gaps.len()
    }

    pub fn gaps_of(&self, stations: Range<usize>) -> Range<usize> {
        self.first_gaps[stations.start] as usize..self.first_gaps[stations.end] as usize
    }

    /// The times at which nearly all of some stations have a gap.
    pub fn outages(&self, stations: Range<usize>) -> impl Iterator<Item = usize> + use<> {
        let mut counts = vec![0; self.times()];
        self.gaps_of(stations.clone()).for_each(|gap| counts[self.gap(gap)[1]] += 1);
        counts.into_iter().positions(move |count| 8 * count >= 7 * stations.len())
    }

    /// Its station and its time.
    pub fn gap(&self, nth: usize) -> [usize; 2] {
        self.gaps[nth].map(|it| it as usize)
    }
}
