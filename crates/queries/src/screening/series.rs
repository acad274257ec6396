//! The rows of a screening, sensor by sensor.

use std::ops::Range;

use covariance::Model;
use geometry::{Bounds, Half, MarkedSites, Panel, halving_order};
use itertools::Itertools;

/// A neighbourhood is about as wide as a box of so many sensors.
const NEIGHBOURS: usize = 16;

/// The rows, one sensor after another and each in the order of time. A sensor is a site, with one kind of measurement and one
/// [monitor](monitors).
pub struct Series<'a> {
    pub marked: &'a MarkedSites,
    pub rows: Vec<usize>,
    /// The places of each sensor's rows.
    pub sensors: Vec<Range<usize>>,
}

impl<'a> Series<'a> {
    pub fn new(marked: &'a MarkedSites, model: &Model) -> Self {
        let monitors = monitors(marked, model.kinds());
        let sensor = |row: usize| {
            (
                marked.sites().point(row).map(|it| (it + 0.0).to_bits()),
                marked.kind(row, model.kinds()),
                monitors[row],
            )
        };
        let by_time = (0..marked.sites().len()).sorted_by(|&a, &b| {
            moment(marked, a).partial_cmp(&moment(marked, b)).expect("times are numbers")
        });
        let rows = by_time.sorted_by_cached_key(|&row| sensor(row)).collect_vec();
        let mut end = 0;
        let places = |own: &[usize]| {
            end += own.len();
            end - own.len()..end
        };
        Self { sensors: rows.chunk_by(|&a, &b| sensor(a) == sensor(b)).map(places).collect(), rows, marked }
    }

    /// Each sensor's site, and the width of its neighbourhood.
    pub fn neighbourhoods(&self) -> Vec<([f64; 3], f64)> {
        let firsts = self.sensors.iter().map(|own| self.rows[own.start] as u32).collect_vec();
        let sites = self.marked.sites().select(&firsts);
        let (order, cuts) = (halving_order(&sites), sites.len().div_ceil(NEIGHBOURS).ilog2());
        let mut all = sites.points().map(|point| (point, 0.0)).collect_vec();
        for nth in 0..1 << cuts {
            let own = &order[Half::whole(sites.len()).part(cuts, nth).range()];
            let width = Bounds::of(own.iter().map(|&sensor| sites.point(sensor as usize))).diagonal();
            own.iter().for_each(|&sensor| all[sensor as usize].1 = width);
        }
        all
    }

    /// The sensor that has this place.
    pub fn sensor_at(&self, place: usize) -> usize {
        self.sensors.partition_point(|own| own.end <= place)
    }

    /// Whether two stretches overlap in time, once the first is widened. A fault gives the rows of its own sensor on either side
    /// errors of the other sign, for about as long as it lasts. So it does a neighbour's stretches, but not its single rows.
    pub fn meet(&self, first: &Range<usize>, second: &Range<usize>) -> bool {
        let (at, own) = (
            |place: usize| moment(self.marked, self.rows[place]),
            &self.sensors[self.sensor_at(first.start)],
        );
        let margin = if own.contains(&second.start) || second.len() > 1 { first.len() } else { 1 };
        at(first.start.max(own.start + margin) - margin) <= at(second.end - 1)
            && at(second.start) <= at((first.end + margin).min(own.end) - 1)
    }

    /// The same for all places of one replicate and time.
    pub fn moment_at(&self, place: usize) -> (u32, u64) {
        let (replicate, time) = moment(self.marked, self.rows[place]);
        (replicate, (time + 0.0).to_bits())
    }

    /// The time since the place before, unless that is of another replicate.
    pub fn lag_before(&self, place: usize) -> Option<f64> {
        let [before, now] = [place - 1, place].map(|it| moment(self.marked, self.rows[it]));
        (before.0 == now.0).then_some(now.1 - before.1)
    }
}

/// A number for each row that tells the monitors of one site apart. It is the row's label in the column of effects, where two labels
/// measure side by side. Labels that only follow each other, such as days, leave a site's rows in one series.
fn monitors(marked: &MarkedSites, kinds: usize) -> Vec<u32> {
    let (panel, mut numbers) = (Panel::of(marked), vec![0; marked.sites().len()]);
    let (row, label) = (
        |place: usize| panel.rows[place] as usize,
        |place: usize| panel.stations[panel.station_of[place] as usize].level,
    );
    for places in panel.by_site() {
        let labels = places
            .iter()
            .map(|&it| ((panel.visit_of(it).rows.start, marked.kind(row(it), kinds)), label(it)));
        if !labels.unique().map(|it| it.0).all_unique() {
            places.iter().for_each(|&place| numbers[row(place)] = label(place));
        }
    }
    numbers
}

fn moment(marked: &MarkedSites, row: usize) -> (u32, f64) {
    (marked.replicate(row), marked.times().map_or(0.0, |times| times[row]))
}
