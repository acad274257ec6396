//! Faults that vouch for each other. Leave-one-out predicts each of them from the rest, so they are [held out](HoldOut) together.
//!
//! A *crowd* is many sensors that are faulty at one time. Round by round, their shifts would only creep towards the truth.
//! Sensors that stand *apart* are off in all their rows. A fit takes them for a huge lasting field, under which none is unusual.

use std::ops::Range;

use covariance::{Extension, Model};
use geometry::MarkedSites;
use itertools::{Itertools, izip};

use super::evidence::Evidence;
use super::last_round::Stage;
use super::misfits::{FEWEST_SENSORS, MEDIAN_SIZE};
use super::series::Series;
use super::stretches::{LONGEST, median};
use super::{Screening, Suspect};
use crate::hold_out::MOST_KEPT;
use crate::{HoldOut, MAX_NEW_SITES, Prediction};

/// A search that has not settled looks for a crowd once in so many rounds.
const PATIENCE: usize = 8;
/// It takes so many faults at one time.
const FEWEST_IN_CROWD: usize = 3;
/// A row stays in a crowd while it is off by this share of the limit, if the crowd is then judged as a whole.
const SUSPICIOUS: f64 = 0.6;
/// A value is odd if it is so many spreads from its sensor's others, and wild at so many.
const ODD: f64 = 3.0;
const WILD: f64 = 12.0;
/// A fit can explain faults away only if their squares are over this many times those of all else.
const DOMINANT: f64 = 2.0;
/// A crowd is narrowed down so often at most.
const MOST_NARROWINGS: usize = 3;
/// A fault within so many rows of a crowd may be only its echo.
const ECHO: usize = 2;
/// Sensors that stand apart are looked for so often at most, since the farthest can hide others.
const MOST_LOOKS: usize = 5;
/// A sensor has a term of its own in the mean, if its score is below this share of the usual one.
const ABSORBED: f64 = 1e-3;

/// The median of some numbers, and their standard deviation as the median distance from that shows it.
fn centre_and_spread(all: &[f64]) -> [f64; 2] {
    let centre = median(all.to_vec()).unwrap_or(0.0);
    [centre, median(all.iter().map(|it| (it - centre).abs()).collect()).unwrap_or(0.0) / MEDIAN_SIZE]
}

/// At each place, on the scale where the model is Gaussian.
fn in_series(series: &Series, (values, model): (&[f64], &Model)) -> Vec<f64> {
    series.rows.iter().map(|&row| model.to_gaussian(values[row])).collect()
}

/// The sensors of each pollutant.
fn by_pollutant(series: &Series, model: &Model) -> [Vec<usize>; 2] {
    let is_second = |&sensor: &usize| {
        model.has(Extension::Bivariate)
            && series.marked.kind(series.rows[series.sensors[sensor].start], 2) == 1
    };
    <[_; 2]>::from((0..series.sensors.len()).partition(is_second))
}

/// By how many spreads the value at each place differs from its sensor's others, or from all if those are few.
fn oddities(series: &Series, values: &[f64], model: &Model) -> Vec<f64> {
    let mut all = vec![0.0; values.len()];
    for sensors in by_pollutant(series, model) {
        let each = || sensors.iter().map(|&sensor| series.sensors[sensor].clone());
        let pooled = centre_and_spread(&each().flatten().map(|place| values[place]).collect_vec());
        for own in each() {
            let [centre, spread] =
                if own.len() < FEWEST_SENSORS { pooled } else { centre_and_spread(&values[own.clone()]) };
            own.filter(|_| spread > 0.0)
                .for_each(|place| all[place] = (values[place] - centre).abs() / spread);
        }
    }
    all
}

/// As many of these `places` as can be held out, in order.
fn oddest(places: Vec<usize>, oddities: &[f64]) -> Vec<usize> {
    let most = MAX_NEW_SITES.min(oddities.len() / 2);
    places.into_iter().k_largest_by(most, |&a, &b| oddities[a].total_cmp(&oddities[b])).sorted().collect()
}

fn held_out(series: &Series, places: &[usize]) -> HoldOut {
    let rows = places.iter().map(|&place| series.rows[place] as u32).sorted().collect_vec();
    HoldOut { dropped: rows.clone(), targets: rows }
}

impl Screening {
    /// The hold-out that must come before its next round.
    pub fn wanted(&self) -> Option<&HoldOut> {
        match &self.stage {
            Stage::WithoutCrowd(hold_out, _) | Stage::WithoutSensors(hold_out) => Some(hold_out),
            _ => None,
        }
    }

    /// Has the search go on as it was before that.
    pub fn do_without(&mut self) {
        self.stage = Stage::Searching;
        if let Some((faults, _)) = self.before_crowd.take() {
            self.faults = faults;
        }
    }

    /// Takes in what that hold-out has `found`. The `values` are as they were read.
    pub fn take_in(
        &mut self,
        found: &Prediction,
        (values, marked): (&[f64], &MarkedSites),
        model: &Model,
        limit: f64,
    ) {
        let (series, values) = (Series::new(marked, model), self.mended((values, marked), model));
        let mut place_of = vec![0; values.len()];
        series.rows.iter().enumerate().for_each(|(place, &row)| place_of[row] = place);
        let targets = self.wanted().iter().flat_map(|it| &it.targets).map(|&row| row as usize).collect_vec();
        let miss = |(row, mean, &variance): (usize, &f64, &f64)| Miss {
            place: place_of[row],
            value: model.to_gaussian(values[row]),
            mean: *mean,
            variance,
        };
        let misses = izip!(targets, &found.mean, &found.variance).map(miss).collect_vec();
        match std::mem::take(&mut self.stage) {
            Stage::WithoutCrowd(_, narrowings) => self.shift_crowd(&series, misses, narrowings, limit),
            _ => self.shift_sensors(&series, &misses),
        }
    }

    /// What the faults cost, if they leave this `quadratic` form: each as much as a row on the limit.
    pub(super) fn cost(&self, quadratic: f64, limit: f64) -> f64 {
        quadratic + limit * limit * self.faults.len() as f64
    }

    /// The state that holds out all rows of the times at which several sensors have faults, and some are still `unsettled`.
    pub(super) fn without_crowd(
        &self,
        series: &Series,
        unsettled: &[Suspect],
        mended: (&[f64], &Model),
        cost: f64,
    ) -> Option<Self> {
        if !(self.rounds + 1).is_multiple_of(PATIENCE) {
            return None;
        }
        let own = |place: usize| &series.sensors[series.sensor_at(place)];
        let is_short = |places: &Range<usize>| {
            places.len() == 1 || places.len() <= LONGEST && places != own(places.start)
        };
        let short = self.faults.iter().map(|it| it.0.clone()).filter(is_short);
        let faults_at = short.flatten().unique().counts_by(|place| series.moment_at(place));
        let is_crowded = |place: usize| faults_at.get(&series.moment_at(place)) >= Some(&FEWEST_IN_CROWD);
        let near = |places: &Range<usize>| {
            let own = own(places.start);
            places.start.saturating_sub(ECHO).max(own.start)..own.end.min(places.end + ECHO)
        };
        if !unsettled.iter().any(|it| near(&it.places).any(is_crowded)) {
            return None;
        }
        let mut values = in_series(series, mended);
        for (places, shift) in self.faults.iter().filter(|it| is_short(&it.0)) {
            values[places.clone()].iter_mut().for_each(|value| *value += shift);
        }
        let oddities = oddities(series, &values, mended.1);
        // A crowd that lasts shows only at its ends, so the odd values beside those go with them.
        let is_odd = |place: usize| is_crowded(place) || oddities[place] > ODD;
        let mut places = Vec::new();
        for own in series.sensors.iter().map(|own| own.clone().collect_vec()) {
            let runs = own.split(|&place| !is_odd(place));
            places.extend(runs.filter(|run| run.iter().copied().any(is_crowded)).flatten().copied());
        }
        let places = oddest(places, &oddities);
        let mut next = Self {
            stage: Stage::WithoutCrowd(held_out(series, &places), 0),
            rounds: self.rounds + 1,
            before_crowd: Some((self.faults.clone(), cost)),
            steps: Vec::new(),
            ..self.clone()
        };
        next.faults.retain(|(it, _)| {
            !is_short(it) || near(it).all(|place| !is_crowded(place) && places.binary_search(&place).is_err())
        });
        Some(next)
    }

    /// Once the search has settled: the state that holds out the wild values that are left, if they make up most of the variance.
    pub(super) fn without_wild_rows(&self, series: &Series, mended: (&[f64], &Model)) -> Option<Self> {
        let oddities = oddities(series, &in_series(series, mended), mended.1);
        let (wild, tame): (Vec<_>, Vec<_>) = (0..oddities.len()).partition(|&place| oddities[place] > WILD);
        let squares = |places: &[usize]| places.iter().map(|&place| oddities[place].powi(2)).sum::<f64>();
        (!self.has_held_out_wild_rows && squares(&wild) > DOMINANT * squares(&tame)).then(|| Self {
            stage: Stage::WithoutCrowd(held_out(series, &oddest(wild, &oddities)), 0),
            has_held_out_wild_rows: true,
            ..self.clone()
        })
    }

    /// Gives the rows that look sound back to the data, and holds out the others again. In the end each of those is a fault.
    fn shift_crowd(&mut self, series: &Series, mut misses: Vec<Miss>, narrowings: usize, limit: f64) {
        let held = misses.len();
        let least = if self.before_crowd.is_some() { SUSPICIOUS * limit } else { limit };
        misses.retain(|it| it.error().abs() > least * it.variance.sqrt());
        if misses.is_empty() {
            self.do_without();
        } else if misses.len() < held && narrowings < MOST_NARROWINGS {
            let places = misses.iter().map(|it| it.place).collect_vec();
            self.stage = Stage::WithoutCrowd(held_out(series, &places), narrowings + 1);
        } else {
            for it in misses {
                // A huge shift is rounded, and a second one makes up for that.
                let rest =
                    Some(it.value - it.error() - it.mean).filter(|rest| rest * rest > 1e-6 * it.variance);
                self.faults.extend(
                    [it.error()].into_iter().chain(rest).map(|shift| (it.place..it.place + 1, shift)),
                );
            }
        }
    }

    /// The state that holds out the sensors whose levels are far from the others', if those make up most of the levels' variance.
    pub(super) fn without_far_sensors(
        &self,
        evidence: &Evidence,
        mended: (&[f64], &Model),
        limit: f64,
    ) -> Option<Self> {
        let (series, mut far) = (evidence.series, Vec::new());
        let values = in_series(series, mended);
        for mut sensors in by_pollutant(series, mended.1) {
            sensors.retain(|&sensor| evidence.wholes[sensor].is_some());
            let levels = sensors
                .iter()
                .filter_map(|&it| median(values[series.sensors[it].clone()].to_vec()))
                .collect_vec();
            let [centre, spread] = centre_and_spread(&levels);
            let usual = median(sensors.iter().map(|&it| evidence.score(it).abs()).collect()).unwrap_or(0.0);
            let squares = izip!(sensors, levels).map(|(sensor, level)| (sensor, (level - centre).powi(2)));
            let (outer, inner): (Vec<_>, Vec<_>) = squares
                .filter(|it| evidence.score(it.0).abs() > ABSORBED * usual)
                .partition(|it| it.1 > (limit * spread).powi(2));
            if outer.iter().map(|it| it.1).sum::<f64>() > DOMINANT * inner.iter().map(|it| it.1).sum::<f64>()
            {
                far.extend(outer.into_iter().map(|it| it.0));
            }
        }
        self.without_sensors(series, far)
    }

    fn without_sensors(&self, series: &Series, far: Vec<usize>) -> Option<Self> {
        let rows =
            |&sensor: &usize| series.rows[series.sensors[sensor].clone()].iter().map(|&row| row as u32);
        let (each, dropped) =
            (MAX_NEW_SITES.checked_div(far.len())?, far.iter().flat_map(rows).sorted().collect_vec());
        if each == 0
            || dropped.len() > 4 * MOST_KEPT
            || self.looks.len() == MOST_LOOKS
            || self.looks.contains(&far)
        {
            return None;
        }
        let targets =
            far.iter().map(rows).flat_map(|own| own.clone().step_by(own.len().div_ceil(each))).collect();
        let mut next = Self { stage: Stage::WithoutSensors(HoldOut { dropped, targets }), ..self.clone() };
        next.looks.push(far);
        Some(next)
    }

    /// Shifts each to the level that the others predict. The next round shows how much those vary, and judges it by that.
    fn shift_sensors(&mut self, series: &Series, misses: &[Miss]) {
        let of_sensor = |own: &[Miss]| {
            let [error, variance] = [Miss::error, |it: &Miss| it.variance]
                .map(|of| median(own.iter().map(of).collect()).expect("it has a row"));
            (own[0].place, error, variance)
        };
        let levels = misses
            .chunk_by(|a, b| series.sensor_at(a.place) == series.sensor_at(b.place))
            .map(of_sensor)
            .collect_vec();
        // Even a fit to the faults leaves them over one standard error.
        if self.apart.is_empty() && levels.iter().all(|&(_, error, variance)| error * error < variance) {
            return;
        }
        self.before_sensors =
            Some((self.faults.clone(), levels.iter().map(|it| (series.sensor_at(it.0), it.1)).collect()));
        for (place, error, variance) in levels {
            let own = &series.sensors[series.sensor_at(place)];
            match self.faults.iter_mut().rfind(|fault| fault.0 == *own) {
                Some(fault) => fault.1 += error,
                None => self.faults.push((own.clone(), error)),
            }
            self.apart.push((own.clone(), variance));
        }
    }

    /// What follows that round, unless all those shifts are over their limits. They hold only together: one that stayed alone
    /// would make the others look wrong. So all are taken back, and the sensors that passed are held out by themselves.
    pub(super) fn taking_back(&self, evidence: &Evidence, limit: f64) -> Option<Self> {
        let (faults, shifts) = self.before_sensors.clone()?;
        let passes = |&&(sensor, shift): &&(usize, f64)| {
            let own = &evidence.series.sensors[sensor];
            shift.abs()
                > evidence.judge(sensor, own, [evidence.sum(own), evidence.of_known[own]], limit).on_limit
        };
        let passed = shifts.iter().filter(passes).map(|it| it.0).collect_vec();
        (passed.len() < shifts.len()).then(|| {
            let mut next = Self { faults, before_sensors: None, ..self.clone() };
            next.apart.truncate(self.apart.len() - shifts.len());
            next.without_sensors(evidence.series, passed).unwrap_or(next)
        })
    }
}

/// The value at a place, and a hold-out's prediction of it.
struct Miss {
    place: usize,
    value: f64,
    mean: f64,
    variance: f64,
}

impl Miss {
    fn error(&self) -> f64 {
        self.value - self.mean
    }
}
