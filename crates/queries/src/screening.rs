//! Screening for faulty sensors, by rounds of leave-one-out. See `journal/screening.md`.
//!
//! A *fault* is a shift of one row, or of a stretch of one sensor's rows. With `x = inv(Sigma) v`, and `u` indicating those rows,
//! its estimate is `u'x` over the variance of that. A fault makes its neighbours look wrong too. So a round flags only the
//! strongest of each neighbourhood, and the next one has their shifts taken off the values.

use std::ops::Range;

use covariance::Model;
use geometry::{Bounds, Half, MarkedSites, halving_order};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use super::Prediction;

const MOST_ROUNDS: usize = 16;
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
/// The next round measures the effect of at most so many of a round's shifts.
const MOST_MEASURED: usize = 64;

/// What the rounds so far have found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Screening {
    rounds: usize,
    /// Places in the [series](Series), and their shift on the scale where the model is Gaussian.
    faults: Vec<(Range<usize>, f64)>,
    /// Some stretches that the last round shifted, each with that change and its sum of `x` before it.
    steps: Vec<(Range<usize>, [f64; 2])>,
    /// By length, the largest inflation that such a step has shown near that length. It is the model's, and so says how far a shift
    /// moves the sum. Where that of the data is less, a shift by it would overshoot.
    responses: Vec<f64>,
}

/// The rows, one sensor after another and each in the order of time. A sensor is a site, with one kind of measurement.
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
    /// Its statistic, as a multiple of its limit.
    excess: f64,
    shift: f64,
}

impl<'a> Series<'a> {
    fn new(marked: &'a MarkedSites, model: &Model) -> Self {
        let sensor = |row: usize| {
            (marked.sites().point(row).map(|it| (it + 0.0).to_bits()), marked.kind(row, model.kinds()))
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

    /// Whether two stretches overlap in time, once the first has a row more at each end.
    fn meet(&self, first: &Suspect, second: &Suspect) -> bool {
        let (at, own) = (|place: usize| moment(self.marked, self.rows[place]), &self.sensors[first.sensor]);
        at(first.places.start.max(own.start + 1) - 1) <= at(second.places.end - 1)
            && at(second.places.start) <= at(first.places.end.min(own.end - 1))
    }
}

fn moment(marked: &MarkedSites, row: usize) -> (u32, f64) {
    (marked.replicate(row), marked.times().map_or(0.0, |times| times[row]))
}

/// What one round says of every stretch.
struct Evidence {
    /// At each place, the entry of `x` and its variance.
    entries: Vec<[f64; 2]>,
    /// From a length of 1 on: the variance of a stretch's sum, over the sum of its entries' variances.
    inflations: Vec<f64>,
}

impl Evidence {
    fn new(series: &Series, values: &[f64], model: &Model, left_out: &Prediction) -> Self {
        let entry = |&row: &usize| match left_out.variance[row].recip() {
            0.0 => [0.0; 2],
            precision => [(model.to_gaussian(values[row]) - left_out.mean[row]) * precision, precision],
        };
        let mut evidence = Self { entries: series.rows.iter().map(entry).collect(), inflations: vec![1.0] };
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

    /// The [excess](Suspect::excess) and the shift of a stretch with these sums.
    fn judge(&self, length: usize, [sum, variances]: [f64; 2], limit: f64) -> [f64; 2] {
        let variance = self.inflations.get(length - 1).map_or(0.0, |inflation| variances * inflation);
        let limit = if length > 1 { FOR_STRETCHES * limit } else { limit };
        if variance > 0.0 { [sum.abs() / variance.sqrt() / limit, sum / variance] } else { [0.0; 2] }
    }

    /// The strongest stretch that begins where some `places` of a sensor do, and ends within them.
    fn strongest(&self, sensor: usize, places: Range<usize>, limit: f64) -> Suspect {
        let (mut best, mut sums) = (Suspect { sensor, places: 0..0, excess: 0.0, shift: 0.0 }, [0.0; 2]);
        for (entry, length) in self.entries[places.clone()].iter().zip(1..=self.inflations.len()) {
            sums = [sums[0] + entry[0], sums[1] + entry[1]];
            let [excess, shift] = self.judge(length, sums, limit);
            if excess > best.excess {
                best = Suspect { sensor, places: places.start..places.start + length, excess, shift };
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
        let evidence = Evidence::new(&series, values, model, left_out);
        let mut suspects = Vec::new();
        for (sensor, own) in series.sensors.iter().enumerate() {
            let strongest = own.clone().map(|start| evidence.strongest(sensor, start..own.end, limit));
            suspects.extend(strongest.filter(|it| it.excess > 1.0));
        }
        // Known faults compete with new ones for a better shift, since two that are near would each overshoot.
        for (places, _) in &self.faults {
            let [excess, shift] = evidence.judge(places.len(), evidence.sums(places.clone()), limit);
            let sensor = series.sensors.partition_point(|own| own.end <= places.start);
            suspects.extend((excess > SETTLED).then(|| Suspect {
                sensor,
                places: places.clone(),
                excess,
                shift,
            }));
        }
        let (faults, responses) = (self.faults.clone(), self.responses_after(&evidence));
        let mut next = Self { rounds: self.rounds + 1, faults, steps: Vec::new(), responses };
        let mut chosen = local_maxima(&series, suspects);
        for Suspect { places, shift, .. } in chosen.iter_mut().filter(|it| it.places.len() > 1) {
            *shift /= (next.responses[places.len()] / evidence.inflations[places.len() - 1]).max(1.0);
            next.steps.push((places.clone(), [*shift, evidence.sums(places.clone())[0]]));
        }
        next.steps.truncate(MOST_MEASURED);
        for Suspect { places, shift, .. } in &chosen {
            match next.faults[..self.faults.len()].iter_mut().find(|fault| fault.0 == *places) {
                // What is left of a huge shift would be lost in its rounding.
                Some((_, known)) if known.abs() < 1e6 * shift.abs() => *known += shift,
                _ => next.faults.push((places.clone(), *shift)),
            }
        }
        if !chosen.is_empty() && next.rounds < MOST_ROUNDS && next.faults.len() <= MOST_FAULTS {
            return Some(next);
        } else if !chosen.is_empty() {
            left_out.warnings.push(format!(
                "the screening stopped with {} suspects left; drop the flagged rows, fit and screen again, or raise the limit",
                chosen.len()
            ));
        }
        let mut flagged = vec![0.0_f64; values.len()];
        for (places, _) in &self.faults {
            series.rows[places.clone()]
                .iter()
                .for_each(|&row| flagged[row] = flagged[row].max(places.len() as f64));
        }
        left_out.further.push(("flagged".into(), flagged));
        None
    }

    /// The [responses](Self::responses), with what the `evidence` shows of the last steps.
    fn responses_after(&self, evidence: &Evidence) -> Vec<f64> {
        let mut responses = self.responses.clone();
        responses.resize(LONGEST + 1, 0.0);
        for (places, [step, before]) in &self.steps {
            let (length, [now, variances]) = (places.len(), evidence.sums(places.clone()));
            // No sum of so many entries varies more.
            let shown = ((before - now) / step / variances).min(length as f64);
            let near = &mut responses[2 * length / 3..=LONGEST.min(3 * length / 2)];
            near.iter_mut().for_each(|response| *response = response.max(shown));
        }
        responses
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
