//! Screening for faulty sensors, by rounds of leave-one-out. See `journal/screening.md`.
//!
//! A *fault* is a shift of one row, of a stretch of one sensor's rows, or of all of them. With `x = inv(Sigma) v`, and `u` indicating those rows,
//! its estimate is `u'x` over the variance of that. A fault makes its neighbours look wrong too. So a round flags only the
//! strongest of each neighbourhood, and the next one has their shifts taken off the values.
//!
//! Leave-one-out gives no stretch's variance, so that is [approximated](stretches). A shift moves `u'x` by exactly the model's
//! variance, which the next round thus measures. Every round judges the known faults again, and withdraws those that fail.

mod misfits;
mod series;
mod shifts;
mod stretches;

use std::collections::HashMap;
use std::ops::Range;

use covariance::Model;
use geometry::MarkedSites;
use itertools::{Itertools, chain, izip};
use serde::{Deserialize, Serialize};

use self::series::Series;
use self::shifts::Shifted;
use self::stretches::{LONGEST, Mode};
use super::Prediction;

const MOST_ROUNDS: usize = 32;
/// These keep an attempt well within what the ledger takes.
const MOST_FAULTS: usize = 20_000;
/// There are many more stretches than rows, so their limit is this many times as high.
const FOR_STRETCHES: f64 = 1.5;
/// A gross fault shows far away, and in the mean. So whatever is this many times weaker waits for the next round.
const DWARFING: f64 = 10.0;
/// The shifts are settled once none would change by this share of its limit.
const SETTLED: f64 = 0.25;
/// A fault is withdrawn below this share of its limit. At the limit itself, one could come and go for ever.
const WITHDRAWN: f64 = 0.95;
/// Other shifts of the same round disturb the measurement of a variance. So it is believed to be at least this share of the expected one.
const LEAST_CORRECTION: f64 = 0.7;
/// A round shifts at most so many stretches, since their steps go through the ledger too.
const MOST_STEPS: usize = 2_000;

/// What the rounds so far have found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Screening {
    rounds: usize,
    /// Places in the [series](Series), and their shift on the scale where the model is Gaussian.
    faults: Vec<(Range<usize>, f64)>,
    /// The stretches that the last round shifted, each with that change and its sum of `x` before it.
    steps: Vec<(Range<usize>, [f64; 2])>,
    /// Each stretch that has been shifted, even if it was withdrawn, with its true variance over the approximate one.
    measured: Vec<(Range<usize>, f64)>,
}

/// A stretch that may be faulty.
struct Suspect {
    sensor: usize,
    places: Range<usize>,
    /// Its statistic, as a multiple of its limit. For a known fault, that of the change in its shift.
    excess: f64,
    shift: f64,
    /// Its number among the known faults, if it is one.
    fault: Option<usize>,
}

/// What one round says of every stretch.
struct Evidence<'a> {
    series: &'a Series<'a>,
    /// For each sensor.
    modes: Vec<Vec<Mode>>,
    /// At each place, the entry of `x` and its variance.
    entries: Vec<[f64; 2]>,
    /// The [`misfits`] of stretches, from a length of 1 on.
    misfits: Vec<f64>,
    /// At each place, the variance for its sensor's rows up to there, and from there on.
    ends: Vec<[f64; 2]>,
    /// The misfit of each sensor as a whole. Without one, only its short stretches are tested.
    wholes: Vec<Option<f64>>,
    /// The variance of each stretch that has a shift, or has just had one.
    of_known: HashMap<Range<usize>, f64>,
    /// For each sensor, what has been [measured](Screening::measured) of its stretches.
    measured: Vec<Vec<(Range<usize>, f64)>>,
}

impl<'a> Evidence<'a> {
    fn new(
        series: &'a Series,
        (values, model): (&[f64], &Model),
        left_out: &Prediction,
        so_far: &Screening,
    ) -> Self {
        let entry = |&row: &usize| match left_out.variance[row].recip() {
            0.0 => [0.0; 2],
            precision => [(model.to_gaussian(values[row]) - left_out.mean[row]) * precision, precision],
        };
        let modes = stretches::modes(series, model);
        let evidence = Self {
            series,
            ends: (0..modes.len()).flat_map(|it| stretches::of_ends(series, (it, &modes[it]))).collect(),
            modes,
            entries: series.rows.iter().map(entry).collect(),
            misfits: Vec::new(),
            wholes: Vec::new(),
            of_known: HashMap::new(),
            measured: vec![Vec::new(); series.sensors.len()],
        };
        let known = so_far.faults.iter().map(|it| &it.0).chain(so_far.steps.iter().map(|it| &it.0));
        let known = known.into_group_map_by(|places| places.start);
        let (mut squares, mut of_known) = (vec![Vec::new(); LONGEST], HashMap::new());
        for (sensor, own) in series.sensors.iter().enumerate() {
            evidence.each_start(sensor, |start, all| {
                for &places in known.get(&start).into_iter().flatten() {
                    let variance =
                        evidence.of_long(sensor, places).unwrap_or_else(|| all[places.len() - 1][1]);
                    of_known.insert(places.clone(), variance);
                }
                for (&[sum, variance], squares, length) in izip!(all, &mut squares, 1_usize..).skip(1) {
                    if variance > 0.0 && (start - own.start).is_multiple_of(length.div_ceil(2)) {
                        squares.push(sum * sum / variance);
                    }
                }
            });
        }
        let sums = series.sensors.iter().map(|own| [evidence.sum(own), evidence.ends[own.start][1]]);
        let wholes = misfits::of_wholes(series, &sums.collect_vec());
        Self { misfits: misfits::of_lengths(series, squares), wholes, of_known, ..evidence }
    }

    /// Gives `visit` each place of a sensor, with the sum of `x` and its variance for each stretch that begins there.
    fn each_start(&self, sensor: usize, mut visit: impl FnMut(usize, &[[f64; 2]])) {
        let with_sums = |start: usize, variances: &[f64]| {
            let (mut all, mut sum) = ([[0.0; 2]; LONGEST], 0.0);
            for (sums, entry, &variance) in izip!(&mut all, &self.entries[start..], variances) {
                sum += entry[0];
                *sums = [sum, variance];
            }
            visit(start, &all[..variances.len()]);
        };
        stretches::each_start(
            self.series,
            (sensor, &self.modes[sensor]),
            |place| self.entries[place][1],
            with_sums,
        );
    }

    /// The variance for a whole sensor, or for over [`LONGEST`] of its first or last rows. Nothing for any other stretch.
    fn of_long(&self, sensor: usize, places: &Range<usize>) -> Option<f64> {
        let own = &self.series.sensors[sensor];
        let is_long = places.len() > LONGEST || places == own && own.len() > 1;
        is_long.then(|| {
            if places.end == own.end { self.ends[places.start][1] } else { self.ends[places.end - 1][0] }
        })
    }

    fn sum(&self, places: &Range<usize>) -> f64 {
        self.entries[places.clone()].iter().map(|entry| entry[0]).sum()
    }

    /// What the variance of a sensor's stretch is multiplied by. It is 1 unless that stretch has been measured, or one much like it.
    fn correction(&self, sensor: usize, places: &Range<usize>) -> f64 {
        let likeness = |other: &Range<usize>| {
            let shared = places.end.min(other.end).saturating_sub(places.start.max(other.start));
            shared as f64 / places.len().max(other.len()) as f64
        };
        let all = self.measured[sensor].iter().map(|(other, factor)| (likeness(other), *factor));
        all.filter(|it| it.0 > 0.5).max_by(|a, b| a.0.total_cmp(&b.0)).map_or(1.0, |it| it.1)
    }

    /// The shift of a sensor's stretch with this sum and variance, and the size of shift that is just on the limit.
    fn judge(&self, sensor: usize, places: &Range<usize>, [sum, variance]: [f64; 2], limit: f64) -> [f64; 2] {
        let of_length = self.misfits[places.len().min(self.misfits.len()) - 1];
        let misfit = match self.wholes[sensor] {
            Some(of_whole) if *places == self.series.sensors[sensor] => of_whole,
            Some(of_whole) if places.len() > LONGEST => of_whole.max(of_length),
            _ => of_length,
        };
        let (correction, variance) =
            (self.correction(sensor, places), self.of_long(sensor, places).unwrap_or(variance));
        let limit = if places.len() > 1 { FOR_STRETCHES * limit } else { limit };
        let on_limit = limit * (variance * correction.max(misfit).max(1.0) * misfit.min(1.0)).sqrt();
        if variance > 0.0 {
            [sum, on_limit].map(|it| it / (variance * correction))
        } else {
            [0.0, f64::INFINITY]
        }
    }

    /// For each place, the strongest stretch that begins there, and for each sensor the strongest long one; if over its limit.
    fn suspects(&self, limit: f64) -> Vec<Suspect> {
        let mut suspects = Vec::new();
        for (sensor, own) in self.series.sensors.iter().enumerate() {
            let suspect = |(places, sums): (Range<usize>, [f64; 2])| {
                let [shift, on_limit] = self.judge(sensor, &places, sums, limit);
                Suspect { sensor, places, excess: shift.abs() / on_limit, shift, fault: None }
            };
            self.each_start(sensor, |start, all| {
                let stretches = (1..=self.misfits.len()).map(|length| start..start + length);
                suspects.extend(strongest(stretches.zip(all.iter().copied()).map(suspect)));
            });
            if self.wholes[sensor].is_some() {
                let (whole, mut before) = (self.sum(own), 0.0);
                let cut_at = |place: usize| {
                    let sides = [(own.start..place, before), (place..own.end, whole - before)];
                    before += self.entries[place][0];
                    sides
                };
                let with_variance =
                    |(places, sum)| self.of_long(sensor, &places).map(|it| (places, [sum, it]));
                suspects
                    .extend(strongest(own.clone().flat_map(cut_at).filter_map(with_variance).map(suspect)));
            }
        }
        suspects
    }
}

fn strongest(suspects: impl Iterator<Item = Suspect>) -> Option<Suspect> {
    suspects.filter(|it| it.excess > 1.0).min_by(|a, b| b.excess.total_cmp(&a.excess))
}

impl Screening {
    /// The rows' values less their shifts.
    pub fn mended(&self, (values, marked): (&[f64], &MarkedSites), model: &Model) -> Vec<f64> {
        let (mut values, series) = (values.to_vec(), Series::new(marked, model));
        for (places, shift) in &self.faults {
            for &row in &series.rows[places.clone()] {
                values[row] = model.to_value(model.to_gaussian(values[row]) - shift);
            }
        }
        values
    }

    /// Whether it has found no fault so far.
    pub fn is_empty(&self) -> bool {
        self.faults.is_empty()
    }

    /// Takes in a round, in which each of the [mended](Self::mended) `values` was `left_out`. Returns the state for the next round, if
    /// one is needed. Otherwise the prediction gets the column `flagged`: the length of the longest fault that each row is in.
    pub fn after(
        &self,
        left_out: &mut Prediction,
        (values, marked): (&[f64], &MarkedSites),
        model: &Model,
        limit: f64,
    ) -> Option<Self> {
        let series = Series::new(marked, model);
        let mut evidence = Evidence::new(&series, (values, model), left_out, self);
        let measured = self.measured_after(&evidence);
        measured.iter().for_each(|it| evidence.measured[series.sensor_at(it.0.start)].push(it.clone()));
        // Known faults compete with new ones for a better shift, since two that are near would each overshoot.
        let suspects = chain!(
            self.reversals(&series, &evidence, limit),
            self.revisions(&series, &evidence, limit),
            evidence.suspects(limit)
        );
        let unsettled = suspects.unique_by(|it| it.places.clone()).filter(|it| it.excess >= SETTLED);
        let chosen = local_maxima(&series, unsettled.collect());
        let mut next =
            Self { rounds: self.rounds + 1, faults: self.faults.clone(), steps: Vec::new(), measured };
        chosen.iter().for_each(|suspect| next.shift(suspect, &evidence));
        next.faults.retain(|fault| fault.1 != 0.0);
        if !chosen.is_empty()
            && next.rounds < MOST_ROUNDS
            && next.faults.len() + next.measured.len() <= MOST_FAULTS
        {
            return Some(next);
        } else if !chosen.is_empty() {
            left_out.warnings.push(format!(
                "the screening stopped with {} suspects left; drop the flagged rows, fit and screen again, or raise the limit",
                chosen.len()
            ));
        }
        left_out.further.push(("flagged".into(), self.flagged(&series)));
        None
    }

    /// The known faults that need another shift. One that is no fault after all needs the opposite of what it has.
    fn revisions(&self, series: &Series, evidence: &Evidence, limit: f64) -> Vec<Suspect> {
        let entries = self.faults.iter().map(|fault| &fault.0).counts();
        let revision = |(nth, (places, known)): (usize, &(Range<usize>, f64))| {
            let sensor = series.sensor_at(places.start);
            let [further, on_limit] =
                evidence.judge(sensor, places, [evidence.sum(places), evidence.of_known[places]], limit);
            // Only a huge fault has two entries, and the second is small.
            let is_withdrawn = (known + further).abs() < WITHDRAWN * on_limit && entries[places] == 1;
            let shift = if is_withdrawn { -known } else { further };
            let excess = shift.abs() / on_limit;
            (is_withdrawn || excess > SETTLED).then(|| Suspect {
                sensor,
                places: places.clone(),
                excess: excess.max(SETTLED),
                shift,
                fault: Some(nth),
            })
        };
        self.faults.iter().enumerate().rev().filter_map(revision).collect()
    }

    /// Takes a suspect's shift off the values of the next round.
    fn shift(&mut self, Suspect { places, shift, fault, .. }: &Suspect, evidence: &Evidence) {
        if places.len() > 1 && self.steps.len() == MOST_STEPS {
            return;
        } else if places.len() > 1 {
            self.steps.push((places.clone(), [*shift, evidence.sum(places)]));
        }
        match fault.map(|nth| &mut self.faults[nth].1) {
            // What is left of a huge shift would be lost in its rounding.
            Some(known) if known.abs() < 1e6 * shift.abs() => *known += shift,
            _ => self.faults.push((places.clone(), *shift)),
        }
    }

    /// For each row, the length of the longest fault that it is in, or 0 if it is sound.
    fn flagged(&self, series: &Series) -> Vec<f64> {
        let mut lengths = vec![0.0; series.rows.len()];
        let shifted = izip!(&series.rows, Shifted::by(self.faults.iter(), lengths.len()));
        shifted.filter(|it| it.1.is_faulty()).for_each(|(&row, it)| lengths[row] = it.longest as f64);
        lengths
    }

    /// Each sensor whose faults were put on the wrong [side](shifts::for_other_side) of their steps, even if that is mended already.
    fn reversals(&self, series: &Series, evidence: &Evidence, limit: f64) -> Vec<Suspect> {
        let numbers: HashMap<_, _> = self.faults.iter().map(|fault| &fault.0).zip(0_usize..).collect();
        let of_whole =
            |places: &Range<usize>| numbers.get(&series.sensors[series.sensor_at(places.start)]).copied();
        let others = self.faults.iter().enumerate().filter(|(nth, fault)| of_whole(&fault.0) != Some(*nth));
        let shifted = Shifted::by(others.map(|it| it.1), series.rows.len());
        let reversal = |(sensor, own): (usize, &Range<usize>)| {
            evidence.wholes[sensor]?;
            let [further, on_limit] =
                evidence.judge(sensor, own, [evidence.sum(own), evidence.of_long(sensor, own)?], limit);
            let known = of_whole(own).map_or(0.0, |nth| self.faults[nth].1);
            let shift = shifts::for_other_side(&shifted[own.clone()], [known + further, on_limit])? - known;
            // It waits for any stronger suspect of its sensor.
            let excess = (shift.abs() / on_limit).min(SETTLED);
            Some(Suspect { sensor, places: own.clone(), excess, shift, fault: of_whole(own) })
        };
        series.sensors.iter().enumerate().filter_map(reversal).collect()
    }

    /// What has been [measured](Self::measured), with what the `evidence` shows of the last steps.
    fn measured_after(&self, evidence: &Evidence) -> Vec<(Range<usize>, f64)> {
        let mut measured = self.measured.clone();
        for (places, [step, before]) in &self.steps {
            let shown = (before - evidence.sum(places)) / step / evidence.of_known[places];
            let shown = if shown.is_finite() { shown.max(LEAST_CORRECTION) } else { 1.0 };
            match measured.iter_mut().find(|it| it.0 == *places) {
                None => measured.push((places.clone(), shown)),
                // Later steps are smaller, and so more disturbed. They count only if they overshoot by enough to diverge.
                Some((_, known)) if shown > 2.0 * *known => *known *= 2.0,
                Some(_) => {}
            }
        }
        measured
    }
}

/// The suspects that have no stronger one near them, in space and in time.
fn local_maxima(series: &Series, suspects: Vec<Suspect>) -> Vec<Suspect> {
    let (neighbourhoods, mut chosen) = (series.neighbourhoods(), Vec::<Suspect>::new());
    for suspect in suspects.into_iter().sorted_by(|a, b| b.excess.total_cmp(&a.excess)).take(MOST_FAULTS) {
        let (site, width) = neighbourhoods[suspect.sensor];
        let hides = |stronger: &Suspect| {
            let (its_site, its_width) = neighbourhoods[stronger.sensor];
            let square: f64 = izip!(site, its_site).map(|(a, b)| (a - b) * (a - b)).sum();
            stronger.excess > DWARFING * suspect.excess
                || square <= width.max(its_width).powi(2) && series.meet(&stronger.places, &suspect.places)
        };
        if !chosen.iter().any(hides) {
            chosen.push(suspect);
        }
    }
    chosen
}
