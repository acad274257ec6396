//! The rows of a screening, sensor by sensor.

use std::cmp::Ordering;
use std::ops::Range;

use covariance::Model;
use geometry::{Bounds, Half, MarkedSites, Panel, halving_order};
use itertools::{Itertools, izip};

/// A neighbourhood is about as wide as a box of so many sensors.
const NEIGHBOURS: usize = 16;
/// A row is set aside if its known noise is this many times the variance of the least noisy rows,
const ASIDE: f64 = 1e4;
/// which are one in so many.
const LEAST_NOISY: usize = 20;

/// The rows, one sensor after another and each in the order of time. A sensor is a site, with one kind of measurement and one
/// [monitor](monitors). Rows that are set aside are not among them.
pub struct Series<'a> {
    pub marked: &'a MarkedSites,
    pub rows: Vec<usize>,
    /// The places of each sensor's rows.
    pub sensors: Vec<Range<usize>>,
    /// The level of the effects of each row in the file.
    levels: Vec<u32>,
    /// The place of each replicate in the order of their labels.
    ranks: Vec<u32>,
}

/// What joins two rows of one sensor and replicate.
#[derive(Clone, Copy)]
pub struct Link {
    /// The time between them.
    pub lag: f64,
    pub keeps_level: bool,
}

impl<'a> Series<'a> {
    pub fn new(marked: &'a MarkedSites, model: &Model) -> Self {
        let (panel, mut levels) = (Panel::of(marked), vec![0; marked.sites().len()]);
        izip!(&panel.rows, &panel.station_of)
            .for_each(|(&row, &station)| levels[row as usize] = panel.stations[station as usize].level);
        let monitors = monitors(marked, (&panel, &levels), model.kinds());
        let sensor = |row: usize| {
            (
                marked.sites().point(row).map(|it| (it + 0.0).to_bits()),
                marked.kind(row, model.kinds()),
                monitors[row],
            )
        };
        let empty =
            Self { marked, rows: Vec::new(), sensors: Vec::new(), levels, ranks: marked.replicate_ranks() };
        let key = |row: usize| (empty.moment_of(row), model.noise(marked, row));
        let by_time = not_set_aside(marked, model)
            .sorted_by(|&a, &b| key(a).partial_cmp(&key(b)).expect("times and noises are numbers"));
        let rows = by_time.sorted_by_cached_key(|&row| sensor(row)).collect_vec();
        let mut end = 0;
        let places = |own: &[usize]| {
            end += own.len();
            end - own.len()..end
        };
        Self { sensors: rows.chunk_by(|&a, &b| sensor(a) == sensor(b)).map(places).collect(), rows, ..empty }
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
        let (at, own) =
            (|place: usize| self.moment_of(self.rows[place]), &self.sensors[self.sensor_at(first.start)]);
        let margin = if own.contains(&second.start) || second.len() > 1 { first.len() } else { 1 };
        at(first.start.max(own.start + margin) - margin) <= at(second.end - 1)
            && at(second.start) <= at((first.end + margin).min(own.end) - 1)
    }

    /// The same for all places of one replicate and time.
    pub fn moment_at(&self, place: usize) -> (u32, u64) {
        let (replicate, time) = self.moment_of(self.rows[place]);
        (replicate, (time + 0.0).to_bits())
    }

    fn moment_of(&self, row: usize) -> (u32, f64) {
        let rank = self.ranks.get(self.marked.replicate(row) as usize).copied().unwrap_or(0);
        (rank, self.marked.times().map_or(0.0, |times| times[row]))
    }

    /// Which of two places is earlier.
    pub fn compare_moments(&self, a: usize, b: usize) -> Ordering {
        self.moment_of(self.rows[a]).partial_cmp(&self.moment_of(self.rows[b])).expect("times are numbers")
    }

    /// Whether a stretch of a `sensor` may begin at this place, or end before it. Rows of one time have no order, so it cannot part them.
    pub fn is_edge(&self, sensor: usize, place: usize) -> bool {
        let own = &self.sensors[sensor];
        place == own.start || place == own.end || self.compare_moments(place - 1, place).is_ne()
    }

    /// Whether these places of a `sensor` are known to follow each other in time, or are all that it has.
    pub fn is_unbroken(&self, sensor: usize, places: &Range<usize>) -> bool {
        self.marked.has_ordered_replicates()
            || places.is_empty()
            || *places == self.sensors[sensor]
            || self.moment_at(places.start).0 == self.moment_at(places.end - 1).0
    }

    /// Whether some sensor would have stretches over several replicates, if those had an order.
    pub fn lacks_an_order(&self) -> bool {
        let replicates =
            |own: &Range<usize>| own.clone().map(|place| self.moment_at(place).0).dedup().count();
        !self.marked.has_ordered_replicates() && self.sensors.iter().any(|own| replicates(own) > 2)
    }

    pub fn level_at(&self, place: usize) -> u32 {
        self.levels[self.rows[place]]
    }

    /// Nothing if the place before is of another replicate.
    pub fn link_before(&self, place: usize) -> Option<Link> {
        let [before, now] = [place - 1, place].map(|it| self.moment_of(self.rows[it]));
        let keeps_level = self.level_at(place - 1) == self.level_at(place);
        (before.0 == now.0).then_some(Link { lag: now.1 - before.1, keeps_level })
    }
}

/// The rows that no huge known noise sets aside. The others say nothing, and their values may be anything.
fn not_set_aside(marked: &MarkedSites, model: &Model) -> impl Iterator<Item = usize> {
    let rows = 0..marked.sites().len();
    let most = marked.sites().noise().map(|known| {
        let mut noises = rows.clone().map(|row| model.noise(marked, row)).collect_vec();
        let least = *noises.select_nth_unstable_by(rows.len() / LEAST_NOISY, f64::total_cmp).1;
        (known, ASIDE * (model.total_variance() + least))
    });
    rows.filter(move |&row| most.is_none_or(|(known, most)| known[row] <= most))
}

/// A number for each row that tells the monitors of one site apart. It is the row's label in the column of effects, where two labels
/// measure side by side. Labels that only follow each other, such as days, leave a site's rows in one series.
fn monitors(marked: &MarkedSites, (panel, levels): (&Panel, &[u32]), kinds: usize) -> Vec<u32> {
    let (row, mut numbers) = (|place: usize| panel.rows[place] as usize, vec![0; levels.len()]);
    for places in panel.by_site() {
        let labels = places
            .iter()
            .map(|&it| ((panel.visit_of(it).rows.start, marked.kind(row(it), kinds)), levels[row(it)]));
        if !labels.unique().map(|it| it.0).all_unique() {
            places.iter().for_each(|&place| numbers[row(place)] = levels[row(place)]);
        }
    }
    numbers
}
