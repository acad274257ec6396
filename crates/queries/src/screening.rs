//! Screening for faulty sensors, by rounds of leave-one-out. See `journal/screening.md`.
//!
//! A *fault* is a shift of one row, or of a stretch of one sensor's rows. With `x = inv(Sigma) v`, and `u` indicating those rows,
//! its estimate is `u'x` over the variance of that. A fault makes its neighbours look wrong too. So a round flags only the
//! strongest of each neighbourhood, and the next one has their shifts taken off the values.
//!
//! Leave-one-out gives no stretch's variance, so at first that is read off the data. But a shift moves `u'x` by exactly the
//! model's variance, which the next round thus measures. Every round judges the known faults again, and withdraws those that fail.

use std::ops::Range;

use covariance::{Extension, Model};
use geometry::{Bounds, Half, MarkedSites, Panel, halving_order};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use super::Prediction;

const MOST_ROUNDS: usize = 32;
/// These keep an attempt well within what the ledger takes.
const MOST_FAULTS: usize = 20_000;
const LONGEST: usize = 64;
/// There are many more stretches than rows, so their limit is this many times as high.
const FOR_STRETCHES: f64 = 1.5;
/// Stretches of a length are tested if the data have room for so many. Their spread is read off them all.
const FEWEST_STRETCHES: usize = 30;
/// The median size of a standard normal.
const MEDIAN_SIZE: f64 = 0.6745;
/// A neighbourhood is about as wide as a box of so many sensors.
const NEIGHBOURS: usize = 16;
/// A gross fault shows far away, and in the mean. So whatever is this many times weaker waits for the next round.
const DWARFING: f64 = 10.0;
/// The shifts are settled once none would change by this share of its limit.
const SETTLED: f64 = 0.25;
/// A fault is withdrawn below this share of its limit. At the limit itself, one could come and go for ever.
const WITHDRAWN: f64 = 0.95;
/// Other shifts of the same round disturb the measurement of a variance. So the data's is believed to be at most this many times it.
const MOST_MISFIT: f64 = 8.0;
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
    /// Each stretch that has been shifted, even if it was withdrawn, with the [inflation](Evidence::inflations) that the model has for it.
    #[serde(default)]
    measured: Vec<(Range<usize>, f64)>,
}

/// The rows, one sensor after another and each in the order of time. A sensor is a site, with one kind of measurement and one
/// [monitor](monitors).
struct Series<'a> {
    marked: &'a MarkedSites,
    rows: Vec<usize>,
    /// The places of each sensor's rows.
    sensors: Vec<Range<usize>>,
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

impl<'a> Series<'a> {
    fn new(marked: &'a MarkedSites, model: &Model) -> Self {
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
    fn neighbourhoods(&self) -> Vec<([f64; 3], f64)> {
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
    fn sensor_at(&self, place: usize) -> usize {
        self.sensors.partition_point(|own| own.end <= place)
    }

    /// Whether two stretches overlap in time, once the first is widened. A fault gives the rows of its own sensor on either side
    /// errors of the other sign, for about as long as it lasts. Other sensors show it for only a row more.
    fn meet(&self, first: &Suspect, second: &Suspect) -> bool {
        let (at, own) = (|place: usize| moment(self.marked, self.rows[place]), &self.sensors[first.sensor]);
        let margin = if first.sensor == second.sensor { first.places.len() } else { 1 };
        at(first.places.start.max(own.start + margin) - margin) <= at(second.places.end - 1)
            && at(second.places.start) <= at((first.places.end + margin).min(own.end) - 1)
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

/// For each row, the part of its precision that comes from its difference to other rows of the same site and time.
fn precision_by_twins(marked: &MarkedSites, model: &Model) -> Vec<f64> {
    let (panel, mut precisions) = (Panel::of(marked), vec![0.0; marked.sites().len()]);
    let pollutant = |row: usize| if model.has(Extension::Bivariate) { marked.kind(row, 2) } else { 0 };
    for visit in &panel.visits {
        let keyed = |place: usize| {
            let row = panel.rows[place] as usize;
            ((panel.stations[panel.station_of[place] as usize].site, pollutant(row)), row)
        };
        let rows = visit.rows.clone().map(keyed).sorted().collect_vec();
        for twins in rows.chunk_by(|a, b| a.0 == b.0).filter(|twins| twins.len() > 1) {
            let all: f64 = twins.iter().map(|it| model.noise(marked, it.1).recip()).sum();
            for &(_, row) in twins {
                let own = model.noise(marked, row).recip();
                precisions[row] = (own * (1.0 - own / all)).max(0.0);
            }
        }
    }
    precisions
}

fn moment(marked: &MarkedSites, row: usize) -> (u32, f64) {
    (marked.replicate(row), marked.times().map_or(0.0, |times| times[row]))
}

/// What one round says of every stretch.
struct Evidence {
    /// At each place, the entry of `x` and its variance.
    entries: Vec<[f64; 2]>,
    /// From a length of 1 on: the variance of a stretch's sum, over the sum of its entries' variances. It is read off the data.
    inflations: Vec<f64>,
    /// Before each place, the sum of the [precisions by twins](precision_by_twins). That part of `x` is independent from one time
    /// to the next, whereas the rest largely cancels along a stretch.
    by_twins: Vec<f64>,
    /// For each sensor, the precision of its lasting offset from its twins. Part of a long stretch's shift passes for that offset.
    of_offsets: Vec<f64>,
    /// For each sensor, what has been [measured](Screening::measured) of its stretches.
    measured: Vec<Vec<(Range<usize>, f64)>>,
}

impl Evidence {
    fn new(series: &Series, values: &[f64], model: &Model, left_out: &Prediction) -> Self {
        let entry = |&row: &usize| match left_out.variance[row].recip() {
            0.0 => [0.0; 2],
            precision => [(model.to_gaussian(values[row]) - left_out.mean[row]) * precision, precision],
        };
        let (precisions, mut by_twins) = (precision_by_twins(series.marked, model), vec![0.0]);
        for (place, &row) in series.rows.iter().enumerate() {
            by_twins.push(by_twins[place] + precisions[row].min(entry(&row)[1]));
        }
        let prior = model.effect_variance().unwrap_or(0.0).recip() / 2.0;
        let of_offsets =
            series.sensors.iter().map(|own| prior + by_twins[own.end] - by_twins[own.start]).collect();
        let mut evidence = Self {
            by_twins,
            of_offsets,
            entries: series.rows.iter().map(entry).collect(),
            inflations: vec![1.0],
            measured: vec![Vec::new(); series.sensors.len()],
        };
        for length in 2..=LONGEST {
            if series.sensors.iter().map(|own| own.len() / length).sum::<usize>() < FEWEST_STRETCHES {
                break;
            }
            let starts = |own: &Range<usize>| {
                (own.start..(own.end + 1).saturating_sub(length)).step_by(length.div_ceil(4))
            };
            let sums =
                series.sensors.iter().flat_map(starts).map(|start| evidence.sums(start..start + length));
            let mut squares =
                sums.filter(|it| it[1] > 0.0).map(|[sum, variance]| sum * sum / variance).collect_vec();
            let middle = squares.len() / 2;
            match (middle > 0).then(|| *squares.select_nth_unstable_by(middle, f64::total_cmp).1) {
                Some(median) if median > 0.0 => evidence.inflations.push(median / MEDIAN_SIZE.powi(2)),
                _ => break,
            }
        }
        evidence
    }

    fn sums(&self, places: Range<usize>) -> [f64; 2] {
        self.entries[places].iter().fold([0.0; 2], |sums, entry| [sums[0] + entry[0], sums[1] + entry[1]])
    }

    /// What the data say of a sensor's stretch, whose entries have this sum of `variances`.
    fn inflation(&self, sensor: usize, places: &Range<usize>, variances: f64) -> f64 {
        let usual = self.inflations[places.len().min(self.inflations.len()) - 1];
        let by_twins = self.by_twins[places.end] - self.by_twins[places.start];
        match places.len() > 1 && by_twins > 0.0 {
            true => {
                usual.max(usual + by_twins / variances * (1.0 - by_twins / self.of_offsets[sensor] - usual))
            }
            false => usual,
        }
    }

    /// What the model says of a sensor's stretch, if that has been measured, or one that mostly overlaps it.
    fn measured_inflation(&self, sensor: usize, places: &Range<usize>) -> Option<f64> {
        let likeness = |other: &Range<usize>| {
            let shared = places.end.min(other.end).saturating_sub(places.start.max(other.start));
            shared as f64 / places.len().max(other.len()) as f64
        };
        let all = self.measured[sensor].iter().map(|(other, inflation)| (likeness(other), *inflation));
        Some(all.filter(|it| it.0 > 0.5).max_by(|a, b| a.0.total_cmp(&b.0))?.1)
    }

    /// The shift of a sensor's stretch with these sums, and the size of shift that is just on the limit. A shift goes by the model's
    /// variance once that is known. The limit goes by the data's if that is larger, since real sensors wander more than a model says.
    fn judge(
        &self,
        sensor: usize,
        places: &Range<usize>,
        [sum, variances]: [f64; 2],
        limit: f64,
    ) -> [f64; 2] {
        let of_data = self.inflation(sensor, places, variances);
        let of_model = self.measured_inflation(sensor, places).unwrap_or(of_data);
        let limit = if places.len() > 1 { FOR_STRETCHES * limit } else { limit };
        match variances > 0.0 {
            true => [sum, limit * (variances * of_data.max(of_model)).sqrt()]
                .map(|it| it / (variances * of_model)),
            false => [0.0, f64::INFINITY],
        }
    }

    /// The strongest stretch that begins where some `places` of a sensor do, and ends within them.
    fn strongest(&self, sensor: usize, places: Range<usize>, limit: f64) -> Suspect {
        let (mut best, mut sums) =
            (Suspect { sensor, places: 0..0, excess: 0.0, shift: 0.0, fault: None }, [0.0; 2]);
        for (entry, length) in self.entries[places.clone()].iter().zip(1..=self.inflations.len()) {
            sums = [sums[0] + entry[0], sums[1] + entry[1]];
            let places = places.start..places.start + length;
            let [shift, on_limit] = self.judge(sensor, &places, sums, limit);
            if shift.abs() / on_limit > best.excess {
                best = Suspect { places, excess: shift.abs() / on_limit, shift, ..best };
            }
        }
        best
    }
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
        let mut evidence = Evidence::new(&series, values, model, left_out);
        let measured = self.measured_after(&series, &evidence);
        measured.iter().for_each(|it| evidence.measured[series.sensor_at(it.0.start)].push(it.clone()));
        // Known faults compete with new ones for a better shift, since two that are near would each overshoot.
        let mut suspects = self.revisions(&series, &evidence, limit);
        for (sensor, own) in series.sensors.iter().enumerate() {
            let strongest = own.clone().map(|start| evidence.strongest(sensor, start..own.end, limit));
            suspects.extend(strongest.filter(|it| it.excess > 1.0));
        }
        let chosen = local_maxima(&series, suspects.into_iter().unique_by(|it| it.places.clone()).collect());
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
            let [further, on_limit] = evidence.judge(sensor, places, evidence.sums(places.clone()), limit);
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
            self.steps.push((places.clone(), [*shift, evidence.sums(places.clone())[0]]));
        }
        match fault.map(|nth| &mut self.faults[nth].1) {
            // What is left of a huge shift would be lost in its rounding.
            Some(known) if known.abs() < 1e6 * shift.abs() => *known += shift,
            _ => self.faults.push((places.clone(), *shift)),
        }
    }

    /// For each row, the length of the longest fault that it is in. A stretch may take in sound rows at its ends, whose shift a
    /// later fault gives back. Those are not flagged.
    fn flagged(&self, series: &Series) -> Vec<f64> {
        let mut rows = vec![[0.0_f64; 3]; series.rows.len()];
        for (places, shift) in &self.faults {
            for &row in &series.rows[places.clone()] {
                let [longest, largest, total] = rows[row];
                rows[row] = [longest.max(places.len() as f64), largest.max(shift.abs()), total + shift];
            }
        }
        let length =
            |[longest, largest, total]: [f64; 3]| if total.abs() > largest / 2.0 { longest } else { 0.0 };
        rows.into_iter().map(length).collect()
    }

    /// What has been [measured](Self::measured), with what the `evidence` shows of the last steps.
    fn measured_after(&self, series: &Series, evidence: &Evidence) -> Vec<(Range<usize>, f64)> {
        let mut measured = self.measured.clone();
        for (places, [step, before]) in &self.steps {
            let (length, [now, variances]) = (places.len(), evidence.sums(places.clone()));
            let shown = ((before - now) / step / variances)
                .max(evidence.inflation(series.sensor_at(places.start), places, variances) / MOST_MISFIT);
            // No sum of so many entries varies more.
            let shown = shown.min(length as f64);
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
                || square <= width.max(its_width).powi(2) && series.meet(stronger, &suspect)
        };
        if !chosen.iter().any(hides) {
            chosen.push(suspect);
        }
    }
    chosen
}
