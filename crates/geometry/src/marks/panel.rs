//! Rows as a *panel*: a few stations, each of which may have a row at each of many times.

use std::ops::Range;

use serde::Serialize;

use super::{MarkedSites, Numbering};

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

    /// Of `new` sites, which were [marked](crate::Dataset::mark) for the `data` and [matched](MarkedSites::matched_to) with its sites.
    pub fn of_new_sites(data: &MarkedSites, new: &MarkedSites) -> Self {
        Self::after(Some(data), new)
    }

    fn after(earlier: Option<&MarkedSites>, own: &MarkedSites) -> Self {
        let all = || earlier.into_iter().chain([own]).flat_map(|it| it.rows().map(move |row| (it, row)));
        let skipped = earlier.map_or(0, |it| it.sites.len());
        let sites = Numbering::of(all().map(|(it, row)| it.site(row))).of_row.split_off(skipped);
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
        Self { stations, rows, station_of, visits, has_pollutants: false }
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

impl MarkedSites {
    /// The site of each station of their `panel`, without times, replicates or noise.
    pub fn stations_of(&self, panel: &Panel) -> Self {
        let selected = self.select(&Vec::from_iter(panel.stations.iter().map(|station| station.row)));
        Self { sites: selected.sites.with_noise(None), times: None, replicates: None, ..selected }
    }
}
