//! Screening for faulty sensors, by rounds of leave-one-out. See `journal/decisions/screening.md`.
//!
//! A *fault* is a shift of one row, of a stretch of one sensor's rows, or of all of them. With `x = inv(Sigma) v`, and `u` indicating those rows,
//! its estimate is `u'x` over the variance of that. A fault makes its neighbours look wrong too. So a round flags only the
//! strongest of each neighbourhood, and the next one has their shifts taken off the values.
//!
//! Leave-one-out gives no stretch's variance, so that is [approximated](stretches). A shift moves `u'x` by exactly the model's
//! variance, which the next round thus measures. Every round judges the known faults again, and withdraws those that fail.
//! In the end, whole sensors get an exact [joint test](joint).

mod effects;
mod evidence;
mod joint;
mod last_round;
mod leverage;
mod misfits;
mod modes;
mod series;
mod shifts;
mod stretches;
mod subsets;
mod together;

use std::collections::HashMap;
use std::ops::Range;

use covariance::{Design, Model};
use geometry::MarkedSites;
use itertools::{Itertools, chain, izip};
use serde::{Deserialize, Serialize};

use self::evidence::{Evidence, Judgement};
use self::joint::{Joint, Outcome};
use self::last_round::Stage;
use self::leverage::{Leverage, Pull};
use self::series::Series;
use self::shifts::Shifted;
use super::Prediction;

const MOST_ROUNDS: usize = 64;
/// These keep an attempt well within what the ledger takes.
const MOST_FAULTS: usize = 20_000;
/// A gross fault shows far away, and in the mean. So whatever is this many times weaker waits for the next round:
/// anywhere, and among the stretches of its neighbourhood, whose levels it has moved at all times.
const DWARFING: [f64; 2] = [10.0, 2.0];
/// A suspect also waits unless it is this many times as strong as a stronger one's [echo](Pull::echo), which is only roughly known.
const BEYOND_ECHO: f64 = 3.0;
/// The shifts are settled once none would change by this share of its limit.
const SETTLED: f64 = 0.25;
/// A fault is withdrawn below this share of its limit. At the limit itself, one could come and go for ever.
const WITHDRAWN: f64 = 0.95;
/// One that has been withdrawn so often is not suspected again.
const MOST_WITHDRAWALS: usize = 3;
/// Other shifts of the same round disturb the measurement of a variance. So it is believed to be at least this share of the expected one.
const LEAST_CORRECTION: f64 = 0.7;
/// A round shifts at most so many stretches, since their steps go through the ledger too.
const MOST_STEPS: usize = 2_000;

/// Gross faults inflate the [`misfits`], and can hide behind them together. So a stretch that only a misfit excuses is shifted *on
/// trial* from this share of its limit on. A screening has at most so many trials.
const TRIALS: (f64, usize) = (0.4, 6);

/// Places in the [series](Series), and their shift on the scale where the model is Gaussian.
type Faults = Vec<(Range<usize>, f64)>;

/// What the rounds so far have found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Screening {
    stage: Stage,
    rounds: usize,
    /// How many suspects were left when the search ended.
    unsettled: usize,
    /// A row of a flagged sensor, and of a sound one that would explain the data nearly as well.
    rivals: Option<[usize; 2]>,
    /// The first row of each flagged stretch that [may be a drift](Self::possible_drifts), in order.
    drifts: Vec<usize>,
    /// The stretches that have had a [trial](TRIALS).
    tried: Vec<Range<usize>>,
    faults: Faults,
    /// The places that are flagged once the search has ended, in order. Either their shifts mostly cancel, and yet leave far more
    /// than a sound row could have, or they are over the limit among the sound rows.
    still_far_off: Vec<usize>,
    /// Those that have been withdrawn, once for each time.
    withdrawn: Vec<Range<usize>>,
    /// The stretches that the last round shifted, each with that change and its sum of `x` before it.
    steps: Vec<(Range<usize>, [f64; 2])>,
    /// Each stretch that has been shifted, even if it was withdrawn, with its true variance over the approximate one.
    measured: Vec<(Range<usize>, f64)>,
    /// The faults from before a [crowd](together) was held out, and their cost. They return unless the new ones cost less.
    before_crowd: Option<(Faults, f64)>,
    has_held_out_wild_rows: bool,
    joint: Joint,
    /// Each set of sensors that has been held out.
    looks: Vec<Vec<usize>>,
    /// Until the last of those is judged: the faults from before, and each of its sensors with its shift.
    before_sensors: Option<(Faults, Vec<(usize, f64)>)>,
    /// The places of those that are still shifted for it, with the variance of their prediction.
    apart: Vec<(Range<usize>, f64)>,
}

/// A stretch that may be faulty.
struct Suspect {
    sensor: usize,
    places: Range<usize>,
    /// Its statistic, as a multiple of its limit. For a known fault, that of the change in its shift.
    excess: f64,
    /// What it is ranked by. See [`Judgement::strength`].
    strength: f64,
    shift: f64,
    /// Its number among the known faults, if it is one.
    fault: Option<usize>,
}

impl Suspect {
    fn is_on_trial(&self) -> bool {
        self.fault.is_none() && self.excess <= 1.0 && self.strength > 1.0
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

    /// Takes in a round, in which each of the [mended](Self::mended) `values` was `left_out`, or each [sound](Self::sound_rows) one.
    /// They have this `quadratic` form, and this `design` of the mean. Returns the state for the next round, if one is needed.
    /// Otherwise the prediction gets the column `flagged`: the length of the longest fault that each row is in.
    pub fn after(
        &self,
        (left_out, quadratic): (&mut Prediction, f64),
        (values, marked): (&[f64], &MarkedSites),
        (model, design): (&Model, Option<&Design>),
        limit: f64,
    ) -> Option<Self> {
        let series = Series::new(marked, model);
        if let Stage::Measuring(wholes, place) = &self.stage {
            let entries = evidence::entries(&series, (values, model), left_out);
            let sum =
                |sensor: usize| entries[self.joint.places(&series, sensor)].iter().map(|it| it[0]).sum();
            return Some(self.after_measuring(&series, (wholes, *place), sum));
        } else if self.stage != Stage::Searching {
            return self.after_last_round(left_out, &series, (values, model), limit);
        }
        let cost = self.cost(quadratic, limit);
        if let Some((faults, _)) = self.before_crowd.clone().filter(|before| before.1 <= cost) {
            return Some(Self { faults, before_crowd: None, ..self.clone() });
        }
        let mut evidence = Evidence::new(&series, (values, model), left_out, self);
        if let Some(next) = self.taking_back(&evidence, limit) {
            return Some(next);
        }
        let measured = self.measured_after(&evidence);
        measured.iter().for_each(|it| evidence.measured[series.sensor_at(it.0.start)].push(it.clone()));
        let (suspects, excused): (Vec<_>, Vec<_>) =
            evidence.suspects(limit).into_iter().partition(|it| it.excess > 1.0);
        let (revisions, mut withdrawals) = self.revisions(&evidence, limit);
        let is_new =
            |suspect: &Suspect| evidence.measured[suspect.sensor].iter().all(|it| it.0 != suspect.places);
        let trials = excused.into_iter().filter(|it| self.tried.len() < TRIALS.1 && is_new(it)).collect_vec();
        withdrawals.retain(|_| trials.is_empty());
        let failures = self.withdrawn.iter().counts();
        let suspects = suspects.into_iter().filter(|it| failures.get(&it.places) < Some(&MOST_WITHDRAWALS));
        // Known faults compete with new ones for a better shift, since two that are near would each overshoot.
        let all = chain!(self.reversals(&series, &evidence, limit), revisions, withdrawals, suspects, trials);
        let unsettled = all.unique_by(|it| it.places.clone()).filter(|it| it.excess >= SETTLED);
        let leverage = Leverage::new(&series, design);
        let (mut chosen, mut tried) =
            (local_maxima(&series, &leverage, unsettled.collect()), self.tried.clone());
        chosen.retain(|suspect| {
            tried.extend(suspect.is_on_trial().then(|| suspect.places.clone()));
            !suspect.is_on_trial() || tried.len() <= TRIALS.1
        });
        tried.truncate(TRIALS.1);
        let mut next = Self {
            rounds: self.rounds + 1,
            tried,
            steps: Vec::new(),
            measured,
            before_crowd: None,
            before_sensors: None,
            ..self.clone()
        };
        if joint::is_overdue(next.rounds, &series, &chosen)
            && let Outcome::Again(next) = next.judged_jointly(&evidence, &leverage, limit)
        {
            return Some(*next);
        }
        chosen.iter().for_each(|suspect| next.shift(suspect, &evidence));
        next.withdrawn.extend(next.faults.extract_if(.., |fault| fault.1 == 0.0).map(|fault| fault.0));
        next.apart.retain(|it| next.faults.iter().any(|fault| fault.0 == it.0));
        let mut rivals = None;
        if next.rounds < MOST_ROUNDS
            && next.faults.len() + next.measured.len() + next.withdrawn.len() <= MOST_FAULTS
        {
            if !chosen.is_empty() {
                return self.without_crowd(&series, &chosen, (values, model), cost).or(Some(next));
            } else if let Some(next) = next
                .without_reversed_stretch(&series)
                .or_else(|| next.without_far_sensors(&evidence, (values, model), limit))
                .or_else(|| next.without_wild_rows(&series, (values, model)))
            {
                return Some(next);
            }
            match next.judged_jointly(&evidence, &leverage, limit) {
                Outcome::Again(next) => return Some(*next),
                Outcome::Settled(found) => rivals = found,
            }
        }
        let is_far_off = |(&row, it): (&usize, Shifted)| {
            !it.is_faulty() && it.exceeds(2.0 * limit * left_out.variance[row].sqrt())
        };
        let shifted = izip!(&series.rows, Shifted::by(self.faults.iter(), series.rows.len()));
        let still_far_off = shifted.positions(is_far_off).collect();
        let drifts = self.possible_drifts(&evidence, limit);
        Self { unsettled: chosen.len(), rivals, drifts, still_far_off, rounds: 0, ..self.clone() }
            .after_search(left_out, &series)
    }

    /// The known faults that need another shift, and those that are no faults after all. These need the opposite of what they have.
    fn revisions(&self, evidence: &Evidence, limit: f64) -> (Vec<Suspect>, Vec<Suspect>) {
        let entries = self.faults.iter().map(|fault| &fault.0).counts();
        let (mut revisions, mut withdrawals) = (Vec::new(), Vec::new());
        for (nth, (places, known)) in self.faults.iter().enumerate().rev() {
            let sensor = evidence.series.sensor_at(places.start);
            let judged =
                evidence.judge(sensor, places, [evidence.sum(places), evidence.of_known[places]], limit);
            let with = |shift| Suspect { fault: Some(nth), ..judged.suspect(sensor, places.clone(), shift) };
            let least = if self.tried.contains(places) { 1.0 } else { WITHDRAWN };
            // Only a huge fault has two entries, and the second is small.
            let whole = with(known + judged.shift);
            if whole.strength < WITHDRAWN && entries[places] == 1 {
                let back = with(-known);
                revisions.push(Suspect { excess: SETTLED, strength: back.strength.max(SETTLED), ..back });
            } else if with(judged.shift).excess > SETTLED {
                revisions.push(with(judged.shift));
            } else if whole.excess < least && entries[places] == 1 {
                withdrawals.push(Suspect { excess: SETTLED, strength: SETTLED, ..with(-known) });
            }
        }
        (revisions, withdrawals)
    }

    /// The first rows of the flagged stretches that are over their limit only if the model is right about how much sound sensors
    /// drift, where the data leave that open. Whole sensors are left out, and so is a stretch within a longer fault.
    fn possible_drifts(&self, evidence: &Evidence, limit: f64) -> Vec<usize> {
        let series = evidence.series;
        let shifted = Shifted::by(self.faults.iter(), series.rows.len());
        let is_possible = |places: &&Range<usize>| {
            let sensor = series.sensor_at(places.start);
            let sums = [evidence.sum(places), evidence.of_known[*places]];
            let (judged, rows) = (evidence.judge(sensor, places, sums, limit), &shifted[(*places).clone()]);
            (shifts::of_most(rows) + judged.shift).abs() < judged.beyond_drift
                && rows.iter().all(|it| it.is_faulty() && it.longest == places.len())
                && **places != series.sensors[sensor]
        };
        let stretches = self.faults.iter().map(|fault| &fault.0).filter(|places| places.len() > 1);
        stretches.filter(is_possible).map(|places| series.rows[places.start]).sorted().dedup().collect()
    }

    /// Takes a suspect's shift off the values of the next round.
    fn shift(&mut self, Suspect { places, shift, fault, .. }: &Suspect, evidence: &Evidence) {
        if places.len() > 1 && self.steps.len() == MOST_STEPS {
            return;
        } else if places.len() > 1 {
            // A withdrawn fault that comes back may have been mismeasured.
            self.measured.retain(|it| fault.is_some() || it.0 != *places);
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
        let mut lengths = vec![0.0; series.marked.sites().len()];
        let shifted = izip!(&series.rows, Shifted::by(self.faults.iter(), series.rows.len()));
        for (place, (&row, it)) in shifted.enumerate() {
            if it.is_faulty() || self.still_far_off.binary_search(&place).is_ok() {
                lengths[row] = it.longest.max(1) as f64;
            }
        }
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
            let Judgement { shift: further, on_limit, .. } =
                evidence.judge(sensor, own, [evidence.sum(own), evidence.of_long(sensor, own)?], limit);
            let known = of_whole(own).map_or(0.0, |nth| self.faults[nth].1);
            let shift = shifts::for_other_side(&shifted[own.clone()], [known + further, on_limit])? - known;
            // It waits for any stronger suspect of its sensor.
            let excess = (shift.abs() / on_limit).min(SETTLED);
            Some(Suspect {
                sensor,
                places: own.clone(),
                excess,
                strength: excess,
                shift,
                fault: of_whole(own),
            })
        };
        series.sensors.iter().enumerate().filter_map(reversal).collect()
    }

    /// If a stretch's shift has been [reversed](Self::reversals), or otherwise given back: the state in which that is withdrawn,
    /// and its sensor's faulty rows are faults of their own. Otherwise the two shifts would each be judged with the other in
    /// place, and the rows that they flag would never be.
    fn without_reversed_stretch(&self, series: &Series) -> Option<Self> {
        let shifted = Shifted::by(self.faults.iter(), series.rows.len());
        let is_reversed = |places: &&Range<usize>| {
            places.len() > 1 && !shifted[(*places).clone()].iter().any(Shifted::is_faulty)
        };
        let stretch = self.faults.iter().map(|fault| &fault.0).find(is_reversed)?;
        let (own, mut next) = (&series.sensors[series.sensor_at(stretch.start)], self.clone());
        next.faults.retain(|fault| !own.contains(&fault.0.start));
        next.faults.extend(shifts::faulty_runs(&shifted[own.clone()], own.start));
        next.withdrawn.push(stretch.clone());
        Some(next)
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

/// The suspects that have no stronger one near them, in space and in time, and are not its echo through the mean.
fn local_maxima(series: &Series, leverage: &Leverage, suspects: Vec<Suspect>) -> Vec<Suspect> {
    let (neighbourhoods, mut chosen) = (series.neighbourhoods(), Vec::<(Suspect, Pull)>::new());
    for suspect in suspects.into_iter().sorted_by(|a, b| b.strength.total_cmp(&a.strength)).take(MOST_FAULTS)
    {
        let pull = leverage.pull(&suspect.places);
        let (site, width) = neighbourhoods[suspect.sensor];
        let hides = |(stronger, its_pull): &(Suspect, Pull)| {
            let (its_site, its_width) = neighbourhoods[stronger.sensor];
            let square: f64 = izip!(site, its_site).map(|(a, b)| (a - b) * (a - b)).sum();
            let is_moved = suspect.places.len() > 1 && stronger.strength > DWARFING[1] * suspect.strength;
            stronger.strength > DWARFING[0] * suspect.strength
                || BEYOND_ECHO * pull.echo(its_pull) * stronger.strength > suspect.strength
                || square <= width.max(its_width).powi(2)
                    && (is_moved || series.meet(&stronger.places, &suspect.places))
        };
        if !chosen.iter().any(hides) {
            chosen.push((suspect, pull));
        }
    }
    chosen.into_iter().map(|it| it.0).collect()
}
