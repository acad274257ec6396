//! About the variance that the model gives the sum of `x` over a stretch of one sensor's rows.
//!
//! That is a block of the inverse matrix, of which leave-one-out has only the diagonal. We take the correlations within the block
//! from a small network: the sensor and its nearest neighbours, as if all of them measured at the sensor's times. The eigenvectors
//! of their covariance split that network into nearly independent series, and a Kalman smoother inverts each (de Jong, 1989).

use std::array::from_fn;
use std::collections::VecDeque;

use covariance::{Extension, Model, eigenpairs};
use geometry::{Metric, Panel, Sites, halving_order};
use itertools::{Itertools, iproduct, izip};

use super::series::Series;

/// Every stretch of up to so many rows is tested.
pub const LONGEST: usize = 64;
/// The sensors of that small network.
const NEAREST: usize = 8;
/// They are sought among so many on either side, in an order that keeps near sensors together.
const CANDIDATES: usize = 512;

/// A number for each term of a series: two fields, the drift, and all that lasts.
type Terms = [f64; 4];

fn dot(a: &Terms, b: &Terms) -> f64 {
    izip!(a, b).map(|(a, b)| a * b).sum()
}

/// One of those series, in units of its noise. Each term has an exponential correlation in time.
pub struct Mode {
    /// Its share of the sensor, over that sensor's noise.
    weight: f64,
    variances: Terms,
    /// The reciprocal of each range in time.
    rates: Terms,
}

/// The modes of each sensor. One that has a single row needs none.
pub fn modes(series: &Series, model: &Model) -> Vec<Vec<Mode>> {
    let (marked, count) = (series.marked, series.sensors.len());
    let firsts = marked.select(&series.sensors.iter().map(|own| series.rows[own.start] as u32).collect_vec());
    let panel = Panel::of(&firsts);
    let mut station_of = vec![0; count];
    izip!(&panel.rows, &panel.station_of)
        .for_each(|(&sensor, &station)| station_of[sensor as usize] = station);
    let stations = firsts.stations_of(&panel);
    let placed = stations.place(&Metric { speed: None, ..model.metric() });
    let sites = placed.as_ref().unwrap_or(stations.sites()).select(&station_of);
    let pollutant = |sensor: usize| if model.has(Extension::Bivariate) { firsts.kind(sensor, 2) } else { 0 };
    let describe = |(nth, &station): (usize, &u32)| {
        let noises = series.rows[series.sensors[nth].clone()].iter().map(|&row| model.noise(marked, row));
        let unit = model.value("scale2").filter(|_| pollutant(nth) == 1).unwrap_or(1.0);
        let noise = median(noises.collect()).expect("a sensor has a row") / (unit * unit);
        let station = panel.stations[station as usize];
        Sensor {
            site: station.site,
            level: station.level,
            unit,
            noise: noise.max(1e-9 * model.total_variance()),
        }
    };
    let sensors = station_of.iter().enumerate().map(describe).collect_vec();
    let (order, mut all) = (halving_order(&sites), (0..count).map(|_| Vec::new()).collect_vec());
    for (place, own) in
        order.iter().map(|&it| it as usize).enumerate().filter(|it| series.sensors[it.1].len() > 1)
    {
        geometry::checkpoint();
        let candidates = order[place.saturating_sub(CANDIDATES)..count.min(place + CANDIDATES)].iter();
        let others =
            candidates.map(|&it| it as usize).filter(|&it| it != own && pollutant(it) == pollutant(own));
        let nearest = others.map(|it| (square(&sites, own, it).to_bits(), it)).k_smallest(NEAREST - 1);
        let network = [own].into_iter().chain(nearest.map(|it| it.1)).collect_vec();
        let lags = series.sensors[own].clone().skip(1).filter_map(|place| series.lag_before(place));
        let step = median(lags.filter(|&lag| lag > 0.0).collect()).unwrap_or(1.0);
        all[own] = modes_of(&network, (&sensors, &sites), model, step);
    }
    all
}

struct Sensor {
    site: u32,
    level: u32,
    /// Of its values, if that of the first pollutant is 1.
    unit: f64,
    /// That of a typical row, in the units of the first pollutant.
    noise: f64,
}

pub fn median(mut all: Vec<f64>) -> Option<f64> {
    let middle = all.len() / 2;
    (!all.is_empty()).then(|| *all.select_nth_unstable_by(middle, f64::total_cmp).1)
}

fn square(sites: &Sites, a: usize, b: usize) -> f64 {
    izip!(sites.point(a), sites.point(b)).map(|(a, b)| (a - b) * (a - b)).sum()
}

/// Those of the first sensor of a `network`, whose rows are usually a `step` apart in time.
fn modes_of(network: &[usize], (sensors, sites): (&[Sensor], &Sites), model: &Model, step: f64) -> Vec<Mode> {
    let matrix = |entry: &dyn Fn(usize, usize) -> f64| {
        let whitened = |a: usize, b: usize| entry(a, b) / (sensors[a].noise * sensors[b].noise).sqrt();
        network.iter().map(|&a| network.iter().map(|&b| whitened(a, b)).collect_vec()).collect_vec()
    };
    let correlations = |field: Model, further: f64| {
        matrix(&|a, b| {
            let t = (square(sites, a, b) + further * further) / (field.range() * field.range());
            if t > 0.0 { field.family().correlation(field.shape(), t) } else { 1.0 }
        })
    };
    // Where time counts as a distance, a mode's range in time is read off its correlation after one step.
    let further = model.metric().speed.map(|[distance, lag]| step * distance / lag);
    let fields = model
        .fields()
        .map(|it| (it, correlations(it, 0.0), further.map(|by| correlations(it, by))))
        .collect_vec();
    let of_sites = matrix(&|a, b| f64::from(sensors[a].site == sensors[b].site));
    let of_levels = matrix(&|a, b| f64::from(sensors[a].level == sensors[b].level));
    let (variance, rate) =
        (|name| model.value(name).unwrap_or(0.0), |name| model.value(name).map_or(0.0, f64::recip));
    let own = &sensors[network[0]];
    let mode = |(_, vector): (f64, Vec<f64>)| {
        let along = |matrix: &[Vec<f64>]| {
            let pairs = iproduct!(0..vector.len(), 0..vector.len());
            pairs.map(|(a, b)| vector[a] * matrix[a][b] * vector[b]).sum::<f64>().max(f64::MIN_POSITIVE)
        };
        let lasting = variance("static_variance") * along(&fields[0].1)
            + variance("effect_variance") * along(&of_levels);
        let mut variances = [0.0, 0.0, variance("drift_variance") * along(&of_sites), lasting];
        let mut rates = [0.0, 0.0, rate("drift_range"), 0.0];
        for (nth, (field, now, later)) in fields.iter().enumerate() {
            let of_step = |later: &[Vec<f64>]| libm::log(along(now) / along(later)).clamp(0.0, 50.0) / step;
            (variances[nth], rates[nth]) =
                (field.variance() * along(now), later.as_deref().map_or(rate("time_range"), of_step));
        }
        Mode { weight: (vector[0] / own.unit).powi(2) / own.noise, variances, rates }
    };
    eigenpairs(fields[0].1.clone()).into_iter().map(mode).collect()
}

/// The smoother of one mode, which goes through a sensor's rows from the last.
struct Smoother {
    /// For each row that is still to come: the precision of its forecast, its gain, and each term's decay until the next row.
    filtered: Vec<(f64, Terms, Terms)>,
    /// What the later rows tell of the terms.
    information: [Terms; 4],
    /// How each later row's entry of `x` responds to the terms, the nearest first.
    responses: VecDeque<Terms>,
}

impl Smoother {
    /// Runs the filter. Each row but the last has its lag until the next, unless that is independent of it.
    fn new(mode: &Mode, lags: &[Option<f64>]) -> Self {
        let mut doubt: [Terms; 4] = from_fn(|a| from_fn(|b| f64::from(a == b) * mode.variances[a]));
        let advance = |lag: &Option<f64>| {
            let decay = mode.rates.map(|rate| lag.map_or(0.0, |lag| libm::exp(-lag * rate)));
            let shared = doubt.map(|row| row.iter().sum::<f64>());
            let precision = (1.0 + shared.iter().sum::<f64>()).recip();
            for (a, b) in iproduct!(0..4, 0..4) {
                let fresh = f64::from(a == b) * mode.variances[a] * (1.0 - decay[a] * decay[a]);
                doubt[a][b] = decay[a] * decay[b] * (doubt[a][b] - shared[a] * shared[b] * precision) + fresh;
            }
            (precision, from_fn(|a| decay[a] * shared[a] * precision), decay)
        };
        Self {
            filtered: lags.iter().chain([&None]).map(advance).collect(),
            information: Default::default(),
            responses: VecDeque::new(),
        }
    }

    /// For each row, the sum of the inverse's entries among the rows up to it: the squared length of their indicator, once whitened.
    fn leading_sums(mut self) -> Vec<f64> {
        let (mut forecast, mut sum) = ([0.0; 4], 0.0);
        let after_row = |(precision, gain, decay): &(f64, Terms, Terms)| {
            let error = 1.0 - forecast.iter().sum::<f64>();
            forecast = from_fn(|a| decay[a] * forecast[a] + gain[a] * error);
            sum += precision * error * error;
            (sum, forecast)
        };
        let (mut sums, forecasts): (Vec<f64>, Vec<Terms>) = self.filtered.iter().map(after_row).unzip();
        // In the later rows the indicator is zero, so all of its forecast is an error.
        for (sum, forecast) in izip!(&mut sums, &forecasts).rev() {
            *sum += dot(forecast, &self.information.map(|row| dot(&row, forecast)));
            self.responses.clear();
            self.retreat(0.0, &mut [0.0]);
        }
        sums
    }

    /// Adds `weight` times the next row's `line` of the inverse, from its diagonal on.
    fn retreat(&mut self, weight: f64, line: &mut [f64]) {
        let (precision, gain, decay) = self.filtered.pop().expect("a row is left");
        let back = |later: &Terms| -> Terms {
            let taken = dot(&gain, later);
            from_fn(|a| decay[a] * later[a] - taken)
        };
        let pulled = self.information.map(|row| dot(&row, &gain));
        line[0] += weight * (precision + dot(&gain, &pulled));
        self.responses.truncate(LONGEST - 1);
        for (entry, response) in izip!(&mut line[1..], &mut self.responses) {
            *entry -= weight * dot(&gain, response);
            *response = back(response);
        }
        self.responses.push_front(back(&pulled).map(|it| precision - it));
        let half = self.information.map(|row| back(&row));
        self.information = from_fn(|a| back(&half.map(|row| row[a])).map(|it| precision + it));
    }
}

/// The lags between a sensor's rows.
fn lags(series: &Series, sensor: usize) -> Vec<Option<f64>> {
    series.sensors[sensor].clone().skip(1).map(|place| series.lag_before(place)).collect()
}

/// For each row of a `sensor`, the variance for all its rows up to that one, and for all from that one on.
pub fn of_ends(series: &Series, (sensor, modes): (usize, &[Mode])) -> Vec<[f64; 2]> {
    let forwards = lags(series, sensor);
    let backwards = forwards.iter().rev().copied().collect_vec();
    let mut all = vec![[0.0; 2]; forwards.len() + 1];
    for mode in modes {
        let [leading, trailing] =
            [&forwards, &backwards].map(|lags| Smoother::new(mode, lags).leading_sums());
        for (both, up_to, from) in izip!(&mut all, leading, trailing.into_iter().rev()) {
            *both = [both[0] + mode.weight * up_to, both[1] + mode.weight * from];
        }
    }
    all
}

/// Gives `visit` each place of a `sensor`, with the variance of each stretch that begins there, from a length of 1 on. `precision`
/// gives the exact variance of `x` at a place.
pub fn each_start(
    series: &Series,
    (sensor, modes): (usize, &[Mode]),
    precision: impl Fn(usize) -> f64,
    mut visit: impl FnMut(usize, &[f64]),
) {
    let own = series.sensors[sensor].clone();
    let lags = lags(series, sensor);
    let mut smoothers = modes.iter().map(|mode| Smoother::new(mode, &lags)).collect_vec();
    // Each later row's entries are scaled so that its diagonal one is exact.
    let (mut variances, mut scales) = ([0.0; LONGEST], [0.0; LONGEST]);
    for start in own.clone().rev() {
        let mut line = [0.0; LONGEST];
        izip!(&mut smoothers, modes).for_each(|(smoother, mode)| smoother.retreat(mode.weight, &mut line));
        variances.rotate_right(1);
        scales.rotate_right(1);
        (variances[0], scales[0]) = (precision(start), (precision(start) / line[0]).sqrt());
        let (count, mut added) = (LONGEST.min(own.end - start), precision(start));
        for later in 1..count {
            added += 2.0 * scales[0] * scales[later] * line[later];
            variances[later] += added;
        }
        visit(start, &variances[..count]);
    }
}
