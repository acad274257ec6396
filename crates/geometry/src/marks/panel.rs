//! Rows as a *panel*: a few stations, each of which may have a row at each of many times.

use std::ops::Range;

use serde::Serialize;

use super::{MarkedSites, Numbering};
use crate::Sites;

/// A new site is one of the data's if it is within this share of the largest coordinate, as after a turn of 360 degrees or a
/// file with 15 digits.
const SAME: f64 = 1e-13;
/// It all but is, if it is within the first share of that coordinate, as in single precision, and the second of the diameter.
const NEAR: [f64; 2] = [1e-6, 1e-4];

/// Some rows in order of replicate and time, each with its station.
#[derive(Clone, Debug, Serialize)]
pub struct Panel {
    /// The different pairs of a site and a level. Two pollutants there are two stations.
    pub stations: Vec<Station>,
    /// The rows in that order, and within a visit by station.
    pub rows: Vec<u32>,
    /// The station of each of those.
    pub station_of: Vec<u32>,
    /// The different pairs of a replicate and a time, in order.
    pub visits: Vec<Visit>,
    /// Of new sites: how many rows are all but at a site of the data, and yet count as elsewhere.
    pub near_misses: usize,
    /// Whether its stations have been [told apart by pollutant](Self::by_pollutant).
    pub has_pollutants: bool,
}

/// Sites and levels are numbered without regard to the replicates. New sites share their numbers with the data.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Station {
    /// The number of its site.
    pub site: u32,
    /// That of its label in the column of effects, or else of its site.
    pub level: u32,
    /// Which of two it measures. Otherwise 0.
    pub pollutant: u8,
    /// One of its rows.
    pub row: u32,
}

/// The rows of one replicate at one time.
#[derive(Clone, Debug, Serialize)]
pub struct Visit {
    /// When that is.
    pub moment: Moment,
    /// Their places in the panel's order.
    pub rows: Range<usize>,
}

/// Moments are ordered by replicate, and then by time.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize)]
pub struct Moment {
    /// Its number.
    pub replicate: u32,
    /// As it was given.
    pub time: f64,
}

impl Moment {
    /// The time since an `earlier` one, unless they are of two replicates.
    pub fn since(self, earlier: Self) -> Option<f64> {
        (self.replicate == earlier.replicate).then_some(self.time - earlier.time)
    }
}

impl Panel {
    /// Of the rows of a dataset. Without times they are all at zero.
    pub fn of(data: &MarkedSites) -> Self {
        Self::after(None, data)
    }

    /// Of `new` sites, which were [marked](crate::Dataset::mark) for the `data`.
    pub fn of_new_sites(data: &MarkedSites, new: &MarkedSites) -> Self {
        Self::after(Some(data), new)
    }

    fn after(earlier: Option<&MarkedSites>, own: &MarkedSites) -> Self {
        let all = || earlier.into_iter().chain([own]).flat_map(|it| it.rows().map(move |row| (it, row)));
        let skipped = earlier.map_or(0, |it| it.sites.len());
        let mut known = Numbering::of(all().map(|(it, row)| it.site(row))).of_row;
        let mut sites = known.split_off(skipped);
        let near_misses = earlier.map_or(0, |data| snap((&data.sites, &known), (&own.sites, &mut sites)));
        crate::checkpoint();
        let levels = match earlier.unwrap_or(own).groups {
            Some(_) => Numbering::of(all().map(|(it, row)| it.group(row))).of_row.split_off(skipped),
            None => sites.clone(),
        };
        let numbers = Numbering::of(sites.iter().zip(&levels)).of_row;
        let mut stations = Vec::new();
        for (row, &number) in numbers.iter().enumerate() {
            if number as usize == stations.len() {
                stations.push(Station {
                    site: sites[row],
                    level: levels[row],
                    pollutant: 0,
                    row: row as u32,
                });
            }
        }
        let times = own.times();
        let moment = |row: u32| Moment {
            replicate: own.replicate(row as usize),
            time: times.map_or(0.0, |times| times[row as usize] + 0.0),
        };
        let mut keyed = Vec::from_iter(numbers.iter().zip(0..).map(|(&it, row)| (moment(row), it, row)));
        crate::checkpoint();
        keyed.sort_unstable_by(|a, b| a.partial_cmp(b).expect("times are finite"));
        let mut visits = Vec::<Visit>::new();
        for rows in keyed.chunk_by(|a, b| a.0 == b.0) {
            let start = visits.last().map_or(0, |last| last.rows.end);
            visits.push(Visit { moment: rows[0].0, rows: start..start + rows.len() });
        }
        let (station_of, rows) = keyed.into_iter().map(|(_, station, row)| (station, row)).unzip();
        Self { stations, rows, station_of, visits, near_misses, has_pollutants: false }
    }

    /// The same with a station for each pollutant, which is the [kind](MarkedSites::kind) of these, its `rows`.
    pub fn by_pollutant(mut self, rows: &MarkedSites) -> Self {
        let pollutant = |row: u32| rows.kind(row as usize, 2) as u8;
        let numbers =
            Numbering::of(self.station_of.iter().zip(&self.rows).map(|(it, &row)| (it, pollutant(row))))
                .of_row;
        let mut stations = Vec::new();
        for ((&number, &station), &row) in numbers.iter().zip(&self.station_of).zip(&self.rows) {
            if number as usize == stations.len() {
                stations.push(Station { pollutant: pollutant(row), row, ..self.stations[station as usize] });
            }
        }
        (self.stations, self.station_of, self.has_pollutants) = (stations, numbers, true);
        self
    }

    /// That of the row at this place in its order.
    pub fn visit_of(&self, place: usize) -> &Visit {
        &self.visits[self.visits.partition_point(|visit| visit.rows.end <= place)]
    }

    /// For each site in turn, the places of its rows in the panel's order.
    pub fn by_site(&self) -> Vec<Vec<usize>> {
        let sites = self.stations.iter().map(|station| station.site as usize + 1).max().unwrap_or(0);
        let mut all = vec![Vec::new(); sites];
        for (place, &station) in self.station_of.iter().enumerate() {
            all[self.stations[station as usize].site as usize].push(place);
        }
        all
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.stations) + 2 * size_of_val(&*self.rows) + size_of_val(&*self.visits)
    }
}

/// Gives each new site that only rounding tells from a known one the number of that. Returns how many others are very near one.
fn snap((data, known): (&Sites, &[u32]), (new, numbers): (&Sites, &mut [u32])) -> usize {
    let mut places = Vec::new();
    for (point, &number) in data.points().zip(known) {
        if number as usize == places.len() {
            places.push((point, number));
        }
    }
    let largest = places.iter().flat_map(|place| place.0).map(f64::abs).fold(0.0, f64::max);
    let (same, near) = (SAME * largest, f64::min(NEAR[0] * largest, NEAR[1] * data.diameter()));
    // Along a slanted line, so that no row of a grid has one key.
    let (key, reach) = (|[x, y, z]: [f64; 3]| x + 0.618 * y + 0.382 * z, 2.0 * near.max(same));
    places.sort_by(|a, b| key(a.0).total_cmp(&key(b.0)));
    let mut misses = 0;
    for (point, number) in new.points().zip(numbers).filter(|it| *it.1 as usize >= places.len()) {
        let from = places.partition_point(|place| key(place.0) < key(point) - reach);
        let candidates = places[from..].iter().take_while(|place| key(place.0) <= key(point) + reach);
        let apart = |other: [f64; 3]| other.iter().zip(point).map(|(a, b)| (a - b).abs()).fold(0.0, f64::max);
        match candidates.map(|&(other, its)| (apart(other), its)).min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((gap, its)) if gap <= same => *number = its,
            Some((gap, _)) if gap <= near => misses += 1,
            _ => {}
        }
    }
    misses
}

impl MarkedSites {
    /// The site of each station of their `panel`, without times, replicates or noise.
    pub fn stations_of(&self, panel: &Panel) -> Self {
        let selected = self.select(&Vec::from_iter(panel.stations.iter().map(|station| station.row)));
        Self { sites: selected.sites.with_noise(None), times: None, replicates: None, ..selected }
    }
}
