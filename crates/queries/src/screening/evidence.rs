//! What one round of leave-one-out says of each stretch of a sensor's rows.

use std::collections::HashMap;
use std::ops::Range;

use covariance::Model;
use itertools::{Itertools, izip};

use super::modes::{self, Modes};
use super::series::Series;
use super::shifts::{self, Shifted};
use super::stretches::{self, LONGEST};
use super::subsets::UNDETERMINED;
use super::{Screening, Suspect, TRIALS, misfits};
use crate::Prediction;

/// There are many more stretches than rows, so their limit is this many times as high.
pub const FOR_STRETCHES: f64 = 1.5;
/// A long stretch reaches an end of its sensor's rows, or lies between two of so many largest jumps in them.
const JUMPS: usize = 8;
/// A stretch with this share of a sensor's rows shows mainly its level. So whatever excuses the whole sensor excuses that too.
const NEARLY_ALL: f64 = 0.9;

/// What one round says of one stretch.
#[derive(Clone, Copy)]
pub struct Judgement {
    /// What is left of its shift.
    pub shift: f64,
    /// The size of shift that is just on the limit.
    pub on_limit: f64,
    /// The same if stretches of its length varied as much as the data allow. A smaller shift may be a sound sensor's drift.
    pub beyond_drift: f64,
    /// The same if no misfit raised it.
    on_models_limit: f64,
    /// Its limit over that of one row.
    factor: f64,
}

impl Judgement {
    /// The excess of a single row that would gain as much likelihood beyond its limit as this `shift` does. A gross fault is
    /// stronger than any stretch that it makes look wrong, though its own excess may be less.
    fn strength(&self, shift: f64) -> f64 {
        let excess = shift.abs() / self.on_models_limit;
        if excess > 1.0 { (1.0 + self.factor.powi(2) * (excess * excess - 1.0)).sqrt() } else { excess }
    }

    /// The suspect that would take this `shift`.
    pub(super) fn suspect(&self, sensor: usize, places: Range<usize>, shift: f64) -> Suspect {
        let (excess, strength) = (shift.abs() / self.on_limit, self.strength(shift));
        Suspect { sensor, places, excess, strength, shift, fault: None }
    }
}

/// What one round says of every stretch.
pub struct Evidence<'a> {
    pub series: &'a Series<'a>,
    /// For each sensor.
    modes: Vec<Modes>,
    /// At each place, the entry of `x` and its variance.
    entries: Vec<[f64; 2]>,
    /// The [`misfits`] of stretches, from a length of 1 on: the least and the most that each could be.
    misfits: Vec<[f64; 2]>,
    /// At each place, the variance for its sensor's rows up to there, and from there on.
    ends: Vec<[f64; 2]>,
    /// The variance for each whole sensor that the [joint test](super::joint) has measured.
    exact: HashMap<usize, f64>,
    /// The misfit of each sensor as a whole. Without one, only its short stretches are tested.
    pub wholes: Vec<Option<f64>>,
    /// The same as the levels show it, without a least value or regard to sensors that stand apart.
    shown: Vec<Option<f64>>,
    /// The variance of each stretch that has a shift, or has just had one.
    pub of_known: HashMap<Range<usize>, f64>,
    /// For each sensor, what has been [measured](Screening::measured) of its stretches.
    pub measured: Vec<Vec<(Range<usize>, f64)>>,
}

impl<'a> Evidence<'a> {
    pub fn new(
        series: &'a Series,
        (values, model): (&[f64], &Model),
        left_out: &Prediction,
        so_far: &Screening,
    ) -> Self {
        let entries = entries(series, (values, model), left_out);
        let modes = modes::modes(series, model, |place| entries[place][1]);
        let evidence = Self {
            series,
            ends: modes.iter().flat_map(stretches::of_ends).collect(),
            modes,
            entries,
            exact: so_far.joint.variances().collect(),
            misfits: Vec::new(),
            wholes: Vec::new(),
            shown: Vec::new(),
            of_known: HashMap::new(),
            measured: vec![Vec::new(); series.sensors.len()],
        };
        let known = so_far.faults.iter().map(|it| &it.0).chain(so_far.steps.iter().map(|it| &it.0));
        let known = known.into_group_map_by(|places| places.start);
        let (mut squares, mut of_known) = (vec![Vec::new(); LONGEST], HashMap::new());
        let shifted = Shifted::by(so_far.faults.iter(), series.rows.len());
        for (sensor, own) in series.sensors.iter().enumerate() {
            evidence.each_start(sensor, |start, all| {
                for &places in known.get(&start).into_iter().flatten() {
                    let variance =
                        evidence.of_long(sensor, places).unwrap_or_else(|| all[places.len() - 1][1]);
                    of_known.insert(places.clone(), variance);
                }
                for (&[sum, variance], squares, length) in izip!(all, &mut squares, 1_usize..).skip(1) {
                    if variance > 0.0
                        && (start - own.start).is_multiple_of(length.div_ceil(2))
                        && evidence.is_stretch(sensor, &(start..start + length))
                    {
                        // A sum that a shift has made small was among the largest.
                        let is_mended = 2 * shifted[start + length / 2].longest > length;
                        squares.push(if is_mended { f64::INFINITY } else { sum * sum / variance });
                    }
                }
            });
        }
        let sums = series.sensors.iter().map(|own| {
            let variance = evidence.ends[own.start][1];
            [evidence.sum(own) + variance * shifts::of_most(&shifted[own.clone()]), variance]
        });
        let shown = misfits::of_wholes(series, &sums.collect_vec());
        let mut wholes = shown.iter().map(|it| it.map(|it| it.max(misfits::LEAST_OF_WHOLES))).collect_vec();
        for (own, variance) in &so_far.apart {
            let sensor = series.sensor_at(own.start);
            let precision = evidence.exact_variance(sensor, own).unwrap_or(evidence.ends[own.start][1]);
            wholes[sensor] = shown[sensor].map(|it| it * (variance * precision).max(1.0));
        }
        Self { misfits: misfits::of_lengths(series, squares), wholes, shown, of_known, ..evidence }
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
            self.series.sensors[sensor].clone(),
            &self.modes[sensor],
            |place| self.entries[place][1],
            with_sums,
        );
    }

    /// Whether these places of a sensor may be a fault: a single row, or all rows of some times.
    fn is_stretch(&self, sensor: usize, places: &Range<usize>) -> bool {
        let has_edges = || [places.start, places.end].into_iter().all(|it| self.series.is_edge(sensor, it));
        places.len() == 1 || has_edges() && self.series.is_unbroken(sensor, places)
    }

    /// The variance for a whole sensor, or for over [`LONGEST`] of its rows. Nothing for any other stretch.
    pub fn of_long(&self, sensor: usize, places: &Range<usize>) -> Option<f64> {
        let own = &self.series.sensors[sensor];
        let is_long = places.len() > LONGEST || places == own && own.len() > 1;
        if let Some(exact) = self.exact_variance(sensor, places).filter(|_| is_long) {
            return Some(exact);
        }
        // This takes the sums before the stretch and after it to be uncorrelated.
        is_long.then(|| self.ends[places.start][1] + self.ends[places.end - 1][0] - self.ends[own.start][1])
    }

    /// Nothing unless these are all the places of a sensor that has been measured, and that has no term of its own in the mean.
    fn exact_variance(&self, sensor: usize, places: &Range<usize>) -> Option<f64> {
        let exact = self.exact.get(&sensor).filter(|_| *places == self.series.sensors[sensor]);
        exact.copied().filter(|&it| it > UNDETERMINED * self.rough_variance(sensor))
    }

    /// Whether the levels of a sensor's peers vary less than the model says, beyond chance.
    pub fn is_inflated(&self, sensor: usize) -> bool {
        self.shown[sensor].is_some_and(|it| it < 1.0)
    }

    /// For a whole sensor, without regard to the mean. That for a single row is exact.
    pub fn rough_variance(&self, sensor: usize) -> f64 {
        let own = &self.series.sensors[sensor];
        if own.len() == 1 { self.entries[own.start][1] } else { self.ends[own.start][1] }
    }

    /// The sum over a whole sensor, in its standard errors.
    pub fn score(&self, sensor: usize) -> f64 {
        let own = &self.series.sensors[sensor];
        self.sum(own) / self.ends[own.start][1].sqrt()
    }

    pub fn sum(&self, places: &Range<usize>) -> f64 {
        self.entries[places.clone()].iter().map(|entry| entry[0]).sum()
    }

    /// What the variance of a sensor's stretch is multiplied by. It is 1 unless that stretch has been measured, or one much like it.
    fn correction(&self, sensor: usize, places: &Range<usize>) -> f64 {
        if self.exact_variance(sensor, places).is_some() {
            return 1.0;
        }
        let likeness = |other: &Range<usize>| {
            let shared = places.end.min(other.end).saturating_sub(places.start.max(other.start));
            shared as f64 / places.len().max(other.len()) as f64
        };
        let all = self.measured[sensor].iter().map(|(other, factor)| (likeness(other), *factor));
        all.filter(|it| it.0 > 0.5).max_by(|a, b| a.0.total_cmp(&b.0)).map_or(1.0, |it| it.1)
    }

    /// Of a sensor's stretch with this sum and variance.
    pub fn judge(
        &self,
        sensor: usize,
        places: &Range<usize>,
        [sum, variance]: [f64; 2],
        limit: f64,
    ) -> Judgement {
        let [of_length, at_most] = self.misfits[places.len().min(self.misfits.len()) - 1];
        let own = &self.series.sensors[sensor];
        let shows_level = places.len() > LONGEST || places.len() as f64 >= NEARLY_ALL * own.len() as f64;
        let misfit = match self.wholes[sensor] {
            Some(of_whole) if places == own => of_whole,
            Some(of_whole) if shows_level => of_whole.max(of_length),
            _ => of_length,
        };
        let (correction, variance) =
            (self.correction(sensor, places), self.of_long(sensor, places).unwrap_or(variance));
        let factor = if places.len() > 1 { FOR_STRETCHES } else { 1.0 };
        let on_limit = |misfit: f64| {
            factor * limit * (correction.max(misfit).max(1.0) * misfit.min(1.0) / variance.max(0.0)).sqrt()
                / correction
        };
        let shift = if variance > 0.0 { sum / (variance * correction) } else { 0.0 };
        Judgement {
            shift,
            on_limit: on_limit(misfit),
            beyond_drift: on_limit(misfit.max(at_most)),
            on_models_limit: on_limit(misfit.min(1.0)),
            factor,
        }
    }

    /// For each place, the strongest stretch that begins there, and for each sensor the strongest long one; if worth a [trial](TRIALS).
    pub(super) fn suspects(&self, limit: f64) -> Vec<Suspect> {
        let mut suspects = Vec::new();
        for (sensor, own) in self.series.sensors.iter().enumerate() {
            let suspect = |(places, sums): (Range<usize>, [f64; 2])| {
                let judged = self.judge(sensor, &places, sums, limit);
                judged.suspect(sensor, places, judged.shift)
            };
            self.each_start(sensor, |start, all| {
                let stretches = (1..=self.misfits.len()).map(|length| start..start + length);
                let stretches =
                    stretches.zip(all.iter().copied()).filter(|it| self.is_stretch(sensor, &it.0));
                suspects.extend(strongest(stretches.map(suspect)));
            });
            if self.wholes[sensor].is_some() {
                let (whole, mut before) = (self.sum(own), 0.0);
                let cut_at = |place: usize| {
                    let sides = [(own.start..place, before), (place..own.end, whole - before)];
                    before += self.entries[place][0];
                    sides
                };
                let edges = (own.start..=own.end).filter(|&place| self.series.is_edge(sensor, place));
                let mean = |places: Range<usize>| self.sum(&places) / places.len() as f64;
                let jumps = edges.tuple_windows().map(|(a, b, c)| (b, (mean(b..c) - mean(a..b)).abs()));
                let jumps = jumps.k_largest_by(JUMPS, |a, b| a.1.total_cmp(&b.1)).map(|it| it.0);
                let between = jumps.sorted().array_combinations().map(|[a, b]| (a..b, self.sum(&(a..b))));
                let with_variance =
                    |(places, sum)| self.of_long(sensor, &places).map(|it| (places, [sum, it]));
                let long =
                    own.clone().flat_map(cut_at).chain(between).filter(|it| self.is_stretch(sensor, &it.0));
                suspects.extend(strongest(long.filter_map(with_variance).map(suspect)));
            }
        }
        suspects
    }
}

/// At each place, the entry of `x` and its variance.
pub fn entries(series: &Series, (values, model): (&[f64], &Model), left_out: &Prediction) -> Vec<[f64; 2]> {
    let entry = |&row: &usize| match left_out.variance[row].recip() {
        0.0 => [0.0; 2],
        precision => [(model.to_gaussian(values[row]) - left_out.mean[row]) * precision, precision],
    };
    series.rows.iter().map(entry).collect()
}

/// The strongest that is over its limit, and the strongest that is only worth a trial.
fn strongest(suspects: impl Iterator<Item = Suspect>) -> impl Iterator<Item = Suspect> {
    let mut both = [None, None::<Suspect>];
    for suspect in suspects.filter(|it| it.strength > 1.0 && it.excess > TRIALS.0) {
        let known = &mut both[usize::from(suspect.excess > 1.0)];
        if known.as_ref().is_none_or(|it| suspect.strength > it.strength) {
            *known = Some(suspect);
        }
    }
    both.into_iter().flatten()
}
