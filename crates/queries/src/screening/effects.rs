//! What the levels of the effects and the slopes add to the covariance of a few near sensors.
//!
//! The other sensors tell something of the levels and the knots that they share with those. Each such effect therefore counts with
//! the variance that is left, if the others' means are taken as independent measurements of it.

use std::collections::HashMap;

use covariance::{BLOCKS, Model};
use geometry::Knot;
use itertools::{EitherOrBoth, Itertools, iproduct, izip};
use tile::rows::Rows;

use super::series::Series;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Effect {
    Level(u32),
    Knot(Knot),
}

/// One slope at one sensor.
struct Slope {
    /// The mean of its column.
    mean: f64,
    /// What the changes of that column tell of the coefficient.
    precision: f64,
    weights: Vec<(Knot, f64)>,
}

struct Sensor {
    /// Unless it has several.
    level: Option<u32>,
    slopes: Vec<Slope>,
    /// The precision with which it measures each of its effects.
    measures: Vec<(Effect, f64)>,
}

pub struct Effects<'a> {
    series: &'a Series<'a>,
    /// Of the levels, and then of each slope.
    variances: [f64; BLOCKS],
    sensors: Vec<Sensor>,
    /// The sum of their precisions for each effect.
    totals: HashMap<Effect, f64>,
}

impl<'a> Effects<'a> {
    /// `precision` gives the exact variance of `x` at a place. `of_means` has the variance of each sensor's mean without any effects.
    pub fn new(
        series: &'a Series,
        model: &Model,
        precision: impl Fn(usize) -> f64,
        of_means: impl Iterator<Item = f64>,
    ) -> Self {
        let variances = model.block_variances();
        let describe = |(sensor, of_mean): (usize, f64)| {
            let own = series.sensors[sensor].clone();
            let level = own.clone().map(|place| series.level_at(place)).all_equal_value().ok();
            let slopes =
                (0..series.marked.slopes().len()).map(|nth| Slope::new(series, (sensor, nth), &precision));
            let slopes = slopes.collect_vec();
            let of_level =
                level.filter(|_| variances[0] > 0.0).map(|it| (Effect::Level(it), of_mean.recip()));
            let mut measures = Vec::from_iter(of_level);
            for (Slope { mean, precision, weights }, variance) in izip!(&slopes, &variances[1..]) {
                let error = (precision + mean * mean / (of_mean + variances[0])).recip();
                let squares: f64 = weights.iter().map(|it| it.1 * it.1).sum();
                let of_knot = |square: f64| square / (error + variance * (squares - square).max(0.0));
                measures.extend(weights.iter().map(|&(knot, it)| (Effect::Knot(knot), of_knot(it * it))));
            }
            Sensor { level, slopes, measures }
        };
        let sensors = of_means.enumerate().map(describe).collect_vec();
        let totals = sensors.iter().flat_map(|it| it.measures.iter().copied()).into_grouping_map().sum();
        Self { series, variances, sensors, totals }
    }

    /// What all but the `near` sensors leave of the `variance` of an effect.
    fn left(&self, effect: Effect, variance: f64, near: &[usize]) -> f64 {
        let own = near.iter().flat_map(|&it| &self.sensors[it].measures).filter(|it| it.0 == effect);
        let others = self.totals.get(&effect).unwrap_or(&0.0) - own.map(|it| it.1).sum::<f64>();
        variance / (1.0 + variance * others.max(0.0))
    }

    /// The covariances of the levels of some `near` sensors, at one time.
    pub fn of_levels(&self, near: &[usize]) -> Rows {
        let left = |&sensor: &usize| match self.sensors[sensor].level {
            Some(level) => self.left(Effect::Level(level), self.variances[0], near),
            None => self.variances[0],
        };
        let left = near.iter().map(left).collect_vec();
        Rows::from_fn(near.len(), near.len(), |a, b| match (left[a] * left[b]).sqrt() {
            0.0 => 0.0,
            variance => variance * self.agreement([near[a], near[b]]),
        })
    }

    /// The share of their common times at which two sensors have the same level. Without such times, whether they ever have.
    fn agreement(&self, both: [usize; 2]) -> f64 {
        if let [Some(a), Some(b)] = both.map(|it| self.sensors[it].level) {
            return f64::from(a == b);
        }
        let (series, [a, b]) = (self.series, both.map(|it| self.series.sensors[it].clone()));
        let pairs = a.clone().merge_join_by(b.clone(), |&a, &b| series.compare_moments(a, b));
        let common = pairs.filter_map(EitherOrBoth::both);
        let (same, count) = common.fold((0.0, 0.0), |(same, count), (a, b)| {
            (same + f64::from(series.level_at(a) == series.level_at(b)), count + 1.0)
        });
        if count > 0.0 {
            return same / count;
        }
        let levels = [a, b].into_iter().flat_map(|own| own.map(|place| series.level_at(place)).unique());
        f64::from(!levels.into_iter().all_unique())
    }

    /// The covariances of what the slopes add to all the rows of each of some `near` sensors.
    pub fn of_slopes(&self, near: &[usize]) -> Rows {
        let (count, mut sum) = (near.len(), Rows::zeros(near.len(), near.len()));
        for (nth, &variance) in izip!(0..self.series.marked.slopes().len(), &self.variances[1..]) {
            let slopes = near.iter().map(|&it| &self.sensors[it].slopes[nth]).collect_vec();
            let knots = slopes.iter().flat_map(|it| &it.weights).map(|it| it.0).unique();
            let left: HashMap<_, _> =
                knots.map(|it| (it, self.left(Effect::Knot(it), variance, near))).collect();
            let mut among = Rows::from_fn(count, count, |a, b| {
                let shared = iproduct!(&slopes[a].weights, &slopes[b].weights).filter(|(a, b)| a.0 == b.0);
                shared.map(|(a, b)| a.1 * b.1 * left[&a.0]).sum()
            });
            for (sensor, Slope { precision, .. }) in slopes.iter().enumerate() {
                let (own, gain) =
                    (among[sensor].to_vec(), precision / (1.0 + precision * among[sensor][sensor]));
                iproduct!(0..count, 0..count).for_each(|(a, b)| among[a][b] -= gain * own[a] * own[b]);
            }
            iproduct!(0..count, 0..count)
                .for_each(|(a, b)| sum[a][b] += slopes[a].mean * among[a][b] * slopes[b].mean);
        }
        sum
    }
}

impl Slope {
    fn new(series: &Series, (sensor, nth): (usize, usize), precision: impl Fn(usize) -> f64) -> Self {
        let own = series.sensors[sensor].clone();
        let value = |place: usize| series.marked.slopes()[nth][series.rows[place]];
        let sum = |of: &dyn Fn(f64) -> f64| {
            own.clone().map(|place| precision(place) * of(value(place))).sum::<f64>()
        };
        let total = sum(&|_| 1.0).max(f64::MIN_POSITIVE);
        let (mean, weights) =
            (sum(&|it| it) / total, series.marked.knot_weights(series.rows[own.start], nth));
        // Each replicate has a surface of its own, so a change between two of them tells nothing.
        match own.clone().skip(1).any(|place| series.link_before(place).is_some()) {
            true => Self { mean, precision: sum(&|it| (it - mean).powi(2)), weights },
            false => {
                Self { mean: (sum(&|it| it * it) / total).sqrt().copysign(mean), precision: 0.0, weights }
            }
        }
    }
}
