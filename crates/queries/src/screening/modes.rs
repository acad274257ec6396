//! A small network stands in for all the data round a sensor: itself and its nearest neighbours, as if all of them measured at its
//! times. The eigenvectors of their covariance split that network into nearly independent series, its *modes*.
//!
//! The terms of a model weigh differently in a short stretch and in a whole sensor, so each of those has eigenvectors of its own.

use covariance::{Extension, Model, eigenpairs};
use geometry::{Metric, Panel, Sites, halving_order};
use itertools::{Itertools, iproduct, izip};
use tile::rows::Rows;

use super::effects::Effects;
use super::series::{Link, Series};
use super::stretches::median;

/// The sensors of that small network.
const NEAREST: usize = 8;
/// They are sought among so many on either side, in an order that keeps near sensors together.
const CANDIDATES: usize = 512;
/// The modes for short stretches are best at this length.
const SHORT: f64 = 16.0;
/// A noise below this share of the field's variance does not make a row say much more.
const SLIGHT_NOISE: f64 = 0.05;

/// A series has two fields, the drift, all that lasts, and last the effect of its level.
pub const TERMS: usize = 5;
/// A number for each of those.
pub type Terms = [f64; TERMS];

/// One series, in units of its noise. Each term has an exponential correlation in time.
pub struct Mode {
    /// Its share of the sensor, over that sensor's noise.
    pub weight: f64,
    pub variances: Terms,
    /// The reciprocal of each range in time.
    rates: Terms,
}

impl Mode {
    /// The correlation of each term across a link.
    pub fn decay(&self, link: Link) -> Terms {
        let mut decay = self.rates.map(|rate| libm::exp(-link.lag * rate));
        decay[TERMS - 1] = f64::from(link.keeps_level);
        decay
    }
}

/// Those of one sensor, which needs none if it has a single row.
pub struct Modes {
    pub short: Vec<Mode>,
    pub long: Vec<Mode>,
    /// The noise of each row, over that of the sensor.
    pub noises: Vec<f64>,
    /// From each row to the next.
    pub links: Vec<Option<Link>>,
}

/// What the modes of its neighbours need of a sensor.
struct Sensor {
    site: u32,
    /// Of its values, if that of the first pollutant is 1.
    unit: f64,
    /// With this noise in every row it would say about as much. It is in the units of the first pollutant.
    noise: f64,
    /// The usual time between its rows.
    step: f64,
    /// For how many of its rows each term lasts.
    lengths: Terms,
}

/// All the sensors.
struct Network<'a> {
    model: &'a Model,
    sites: Sites,
    sensors: Vec<Sensor>,
    effects: Effects<'a>,
}

/// Those of each sensor. `precision` gives the exact variance of `x` at a place.
pub fn modes(series: &Series, model: &Model, precision: impl Fn(usize) -> f64) -> Vec<Modes> {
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
        let own = series.sensors[nth].clone();
        let unit = model.value("scale2").filter(|_| pollutant(nth) == 1).unwrap_or(1.0);
        let (least, slight) = (1e-9 * model.total_variance(), SLIGHT_NOISE * model.total_variance());
        let of_row = |&row: &usize| (model.noise(marked, row) / (unit * unit)).max(least);
        let mut noises = series.rows[own.clone()].iter().map(of_row).collect_vec();
        let weights = noises.iter().map(|noise| (noise + slight).recip()).collect_vec();
        let noise = tile::dot(&noises, &weights) / weights.iter().sum::<f64>();
        noises.iter_mut().for_each(|it| *it /= noise);
        let links = own.skip(1).map(|place| series.link_before(place)).collect_vec();
        let lags = links.iter().flatten().map(|it| it.lag).filter(|&lag| lag > 0.0);
        let step = median(lags.collect()).unwrap_or(1.0);
        let (site, lengths) = (panel.stations[station as usize].site, lengths(model, step, &links));
        (
            Sensor { site, unit, noise, step, lengths },
            Modes { short: Vec::new(), long: Vec::new(), noises, links },
        )
    };
    let (sensors, mut all): (Vec<_>, Vec<_>) = station_of.iter().enumerate().map(describe).unzip();
    let of_mean = |(sensor, modes): (&Sensor, &Modes)| {
        (sensor.noise + tile::dot(&variances(model), &sensor.lengths)) / modes.noises.len() as f64
    };
    let effects = Effects::new(series, model, precision, izip!(&sensors, &all).map(of_mean));
    let (order, network) = (halving_order(&sites), Network { model, sites, sensors, effects });
    for (place, own) in
        order.iter().map(|&it| it as usize).enumerate().filter(|it| series.sensors[it.1].len() > 1)
    {
        geometry::checkpoint();
        let candidates = order[place.saturating_sub(CANDIDATES)..count.min(place + CANDIDATES)].iter();
        let others =
            candidates.map(|&it| it as usize).filter(|&it| it != own && pollutant(it) == pollutant(own));
        let nearest = others.map(|it| (network.square(own, it).to_bits(), it)).k_smallest(NEAREST - 1);
        [all[own].short, all[own].long] =
            network.modes(&[own].into_iter().chain(nearest.map(|it| it.1)).collect_vec());
    }
    all
}

/// Of each term, without the [`Effects`].
fn variances(model: &Model) -> Terms {
    let [drift, lasting] = ["drift_variance", "static_variance"].map(|name| model.value(name).unwrap_or(0.0));
    let mut all = [0.0, 0.0, drift, lasting, 0.0];
    izip!(&mut all, model.fields()).for_each(|(variance, field)| *variance = field.variance());
    all
}

/// The correlation of a field at this squared distance.
fn correlation(field: Model, square: f64) -> f64 {
    let t = square / (field.range() * field.range());
    if t > 0.0 { field.family().correlation(field.shape(), t) } else { 1.0 }
}

/// The reciprocal of each term's range in time, unless time counts as a distance.
fn rates(model: &Model) -> Terms {
    let [field, drift] = ["time_range", "drift_range"].map(|name| model.value(name).map_or(0.0, f64::recip));
    [field, field, drift, 0.0, 0.0]
}

/// For how many rows each term lasts, if those have these `links` and are usually a `step` apart.
fn lengths(model: &Model, step: f64, links: &[Option<Link>]) -> Terms {
    let between = |breaks: usize| (links.len() + 1) as f64 / (breaks + 1) as f64;
    let unbroken = between(links.iter().filter(|it| it.is_none()).count());
    let mut all = rates(model).map(|rate| libm::tanh(rate * step / 2.0).recip().min(unbroken));
    all[TERMS - 1] = between(links.iter().filter(|it| it.is_none_or(|it| !it.keeps_level)).count());
    all
}

impl Network<'_> {
    fn square(&self, a: usize, b: usize) -> f64 {
        izip!(self.sites.point(a), self.sites.point(b)).map(|(a, b)| (a - b) * (a - b)).sum()
    }

    /// Those of the first of some `near` sensors: for short stretches, and for long ones.
    fn modes(&self, near: &[usize]) -> [Vec<Mode>; 2] {
        let (Self { model, sensors, .. }, count) = (self, near.len());
        let own = &sensors[near[0]];
        let matrix = |entry: &dyn Fn(usize, usize) -> f64| {
            let root = |a: usize, b: usize| (sensors[near[a]].noise * sensors[near[b]].noise).sqrt();
            Rows::from_fn(count, count, |a, b| entry(a, b) / root(a, b))
        };
        let (variances, fields) = (variances(model), model.fields().collect_vec());
        let of_field = |nth: usize, further: f64, a: usize, b: usize| {
            let square = self.square(near[a], near[b]) + further * further;
            fields.get(nth).map_or(0.0, |&field| correlation(field, square))
        };
        let (of_slopes, of_levels) = (self.effects.of_slopes(near), self.effects.of_levels(near));
        let terms = [
            matrix(&|a, b| variances[0] * of_field(0, 0.0, a, b)),
            matrix(&|a, b| variances[1] * of_field(1, 0.0, a, b)),
            matrix(&|a, b| variances[2] * f64::from(sensors[near[a]].site == sensors[near[b]].site)),
            matrix(&|a, b| variances[3] * of_field(0, 0.0, a, b) + of_slopes[a][b]),
            matrix(&|a, b| of_levels[a][b]),
        ];
        // Where time counts as a distance, a mode's range in time is read off its correlation after one step.
        let further = model.metric().speed.map(|[distance, lag]| own.step * distance / lag);
        let later = further.iter().cartesian_product(0..fields.len());
        let later =
            later.map(|(&by, nth)| matrix(&|a, b| variances[nth] * of_field(nth, by, a, b))).collect_vec();
        let mode = |(_, vector): (f64, Vec<f64>)| {
            let along = |matrix: &Rows| {
                let pairs = iproduct!(0..count, 0..count);
                pairs.map(|(a, b)| vector[a] * matrix[a][b] * vector[b]).sum::<f64>().max(0.0)
            };
            let (variances, mut rates) = (terms.each_ref().map(along), rates(model));
            for (rate, now, later) in izip!(&mut rates, variances, &later) {
                let [now, later] = [now, along(later)].map(|it| it.max(f64::MIN_POSITIVE));
                *rate = libm::log(now / later).clamp(0.0, 50.0) / own.step;
            }
            Mode { weight: (vector[0] / own.unit).powi(2) / own.noise, variances, rates }
        };
        [SHORT, f64::INFINITY].map(|most| {
            let entry = |a: usize, b: usize| {
                izip!(&terms, own.lengths).map(|(it, length)| length.min(most) * it[a][b]).sum()
            };
            let of_sums = (0..count).map(|a| (0..count).map(|b| entry(a, b)).collect()).collect();
            eigenpairs(of_sums).into_iter().map(mode).collect()
        })
    }
}
