//! The joint test of whole sensors. See `journal/bugs/faulty-mountain-station.md`.
//!
//! The search shifts one sensor of a neighbourhood at a time, by approximate variances. That goes wrong where sensors are tied to
//! each other, as a covariate ties two stations on mountains. So once it has settled, its whole sensors are judged again, together.
//!
//! A shift of one sensor moves every sensor's sum of `x` by exactly their covariance, with the mean fitted afresh. So one round
//! *measures* a column of that matrix, by any method. Only flagged sensors are measured, and those that might replace or join them.
//! The search may have taken an echo for a fault of most of a sensor's rows. Those rows then take part in place of the whole sensor.

use std::ops::Range;

use itertools::{Itertools, chain, izip};
use serde::{Deserialize, Serialize};

use super::evidence::{Evidence, FOR_STRETCHES};
use super::last_round::Stage;
use super::leverage::Leverage;
use super::misfits;
use super::series::Series;
use super::shifts::{self, Shifted};
use super::subsets::{Explanation, Set, Subsets, UNDETERMINED, Whole, members};
use super::{MOST_ROUNDS, Screening, Suspect};
use crate::hold_out::MOST_KEPT;

/// The measuring rounds go through about so many rows in all. But there may be at least and at most so many of them.
const MOST_WORK: (usize, [usize; 2]) = (2_000_000, [4, Set::BITS as usize]);
/// A sensor is measured if it would matter with this many times its approximate gain.
const HOPE: f64 = 3.0;
/// That is asked of so many of the best sets, and of the best one without each of its sensors.
const LEADS: usize = 8;
/// Another set explains the data nearly as well, if its chi-square is higher by less than this.
const NEARLY: f64 = 10.0;
/// The flags change only for a set that is cheaper by this much, and only so often. The search may undo such a change.
const LEAST_GAIN: f64 = 1.0;
const MOST_CHANGES: usize = 6;
/// A sensor with one row has its exact variance already. It takes part only if the mean explains this share of its shift.
const LEAST_LEVERAGE: f64 = 0.02;
/// If the mean explains this share, a fault of that sensor can move all the others' levels, and hide behind the misfit that they show.
const MASKING: f64 = 0.1;
/// A search that has not settled gets the test after so many rounds, and again after as many more.
const PATIENCE: usize = 10;

/// What the joint test has found so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Joint {
    /// The sensors of which only a long stretch takes part, each with its places.
    stretches: Vec<(usize, Range<usize>)>,
    columns: Vec<Column>,
    /// How many columns it has measured. Those for other stretches have been dropped.
    rounds: usize,
    changes: usize,
}

/// The covariances of one sensor's sum with those of all that take part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Column {
    sensor: usize,
    /// Its place among those.
    place: usize,
    covariances: Vec<f64>,
}

/// What the joint test leads to.
pub enum Outcome {
    /// The state for another round.
    Again(Box<Screening>),
    /// The flags stand. If another set is nearly as good, this has the first rows of a sensor that it drops and of one that it adds.
    Settled(Option<[usize; 2]>),
}

impl Joint {
    /// Each sensor that has been measured as a whole, with the variance of its sum.
    pub fn variances(&self) -> impl Iterator<Item = (usize, f64)> {
        let wholes = self.columns.iter().filter(|it| self.stretch(it.sensor).is_none());
        wholes.map(|it| (it.sensor, it.covariances[it.place]))
    }

    fn stretch(&self, sensor: usize) -> Option<&Range<usize>> {
        self.stretches.iter().find(|it| it.0 == sensor).map(|it| &it.1)
    }

    /// Those of a sensor that take part.
    pub fn places(&self, series: &Series, sensor: usize) -> Range<usize> {
        self.stretch(sensor).unwrap_or(&series.sensors[sensor]).clone()
    }

    fn subsets<'a>(&self, wholes: &'a [Whole]) -> (Subsets<'a>, Vec<&Column>) {
        let is_free = |it: &&Column| {
            let whole = &wholes[it.place];
            whole.price.is_some() && it.covariances[it.place] > UNDETERMINED * whole.rough
        };
        let columns = self.columns.iter().filter(is_free).collect_vec();
        let row = |a: &&Column| {
            columns.iter().map(|b| a.covariances[b.place].midpoint(b.covariances[a.place])).collect()
        };
        let covariances = columns.iter().map(row).collect();
        (Subsets { wholes: columns.iter().map(|it| &wholes[it.place]).collect(), covariances }, columns)
    }

    /// The `wholes` with the misfit that would be left by the best set [on trial](on_trial).
    fn unmasked(&self, series: &Series, wholes: &[Whole]) -> Option<Vec<Whole>> {
        let trial = on_trial(wholes);
        let (subsets, columns) = self.subsets(&trial);
        let best = subsets.explain(subsets.ranked().first()?.0)?;
        let mut sums = vec![[0.0; 2]; series.sensors.len()];
        for (place, whole) in wholes.iter().enumerate() {
            // As in the search, a flagged sensor counts with its shift.
            let moved = izip!(&columns, &best.changes).map(|(it, change)| {
                change * (f64::from(it.place == place) * whole.rough - it.covariances[place])
            });
            sums[whole.sensor] = [whole.sum + whole.rough * whole.shift + moved.sum::<f64>(), whole.rough];
        }
        let misfits = misfits::of_wholes(series, &sums);
        Some(wholes.iter().map(|it| it.excused_by(misfits[it.sensor].unwrap_or(it.misfit))).collect())
    }

    /// A flagged sensor that the data could [nearly](NEARLY) do without, and one that would then be faulty in its place.
    ///
    /// Here a fault costs only as much as a row on the `limit`. The price of a flag is higher, to keep false ones rare. But that
    /// is no reason to trust one large fault over two smaller ones that fit much better.
    fn rivals(&self, wholes: &[Whole], limit: f64) -> Option<[usize; 2]> {
        let cheaper = |it: &Whole| Whole { price: it.price.map(|_| it.misfit * limit * limit), ..*it };
        let wholes = wholes.iter().map(cheaper).collect_vec();
        let subsets = self.subsets(&wholes).0;
        let (present, ranked) = (subsets.present(), subsets.ranked());
        members(present).find_map(|flagged| {
            let has_it = |set: Set| set >> flagged & 1 == 1;
            let &(with, cost) = ranked.iter().find(|it| has_it(it.0))?;
            let near = ranked.iter().take_while(|it| it.1 < cost + NEARLY * subsets.wholes[flagged].misfit);
            let added = near.map(|it| it.0).find(|&set| !has_it(set) && set & !present != 0)? & !present;
            let other = members(added & !with).chain(members(added)).next()?;
            Some([flagged, other].map(|it| subsets.wholes[it].sensor))
        })
    }

    /// The place of the sensor to measure next, in a dataset of so many `rows`.
    fn wanted(&self, wholes: &[Whole], rows: usize) -> Option<usize> {
        let (work, [fewest, most]) = MOST_WORK;
        // A column goes through the ledger, and so do the wholes, which take as much as six.
        let room = (2 * MOST_KEPT).checked_div(wholes.len())?.saturating_sub(6);
        (self.rounds < (work / rows).clamp(fewest, most).min(room)).then_some(())?;
        let is_open = |&(place, it): &(usize, &Whole)| {
            it.price.is_some() && self.columns.iter().all(|column| column.place != place)
        };
        let (flagged, others): (Vec<_>, Vec<_>) =
            wholes.iter().enumerate().filter(is_open).partition(|it| it.1.shift != 0.0);
        let (subsets, columns) = self.subsets(wholes);
        let ranked = subsets.ranked();
        let &(best, least) = ranked.first()?;
        let sets =
            chain!(ranked.iter().take(LEADS).map(|it| it.0), members(best).map(|it| best & !(1 << it)));
        let leads = sets.unique().filter_map(|set| subsets.explain(set)).collect_vec();
        let promise = |(place, whole): (usize, &Whole)| {
            let covariances = columns.iter().map(|it| it.covariances[place]).collect_vec();
            let of_lead = |lead: &Explanation| {
                let (gain, needed) = (lead.gain(whole, &covariances), lead.cost + whole.price? - least);
                // A sensor that gains nothing by itself is no rival, however little a flagged one has gained.
                Some(gain / (needed - NEARLY * f64::from(best & !lead.set != 0)).max(whole.price? / 2.0))
            };
            (place, leads.iter().filter_map(of_lead).fold(0.0, f64::max))
        };
        // Any flag may be an echo. The likeliest are those that the mean ties to others.
        let flagged = flagged.into_iter().min_by(|a, b| a.1.left.total_cmp(&b.1.left)).map(|it| it.0);
        flagged.or_else(|| {
            let promising = others.into_iter().map(promise).filter(|it| HOPE * it.1 > 1.0);
            Some(promising.max_by(|a, b| a.1.total_cmp(&b.1))?.0)
        })
    }
}

/// Whether the search should get the test before it has settled. It can shift and withdraw the echoes of a missed sensor for ever.
pub(super) fn is_overdue(rounds: usize, series: &Series, unsettled: &[Suspect]) -> bool {
    rounds.is_multiple_of(PATIENCE)
        && rounds < MOST_ROUNDS
        && unsettled.iter().any(|it| is_long(series, &it.places))
}

/// Whether these are most of a sensor's places.
fn is_long(series: &Series, places: &Range<usize>) -> bool {
    places.len() > 1 && 2 * places.len() > series.sensors[series.sensor_at(places.start)].len()
}

/// The same `wholes`, but those that could be [masking](MASKING) themselves get the model's own price.
fn on_trial(wholes: &[Whole]) -> Vec<Whole> {
    wholes.iter().map(|it| it.excused_by(if it.left < 1.0 - MASKING { 1.0 } else { it.misfit })).collect()
}

impl Screening {
    /// The `evidence` must be of the values that its own faults have mended.
    pub(super) fn judged_jointly(&self, evidence: &Evidence, leverage: &Leverage, limit: f64) -> Outcome {
        let (series, stretches) = (evidence.series, self.possible_echoes(evidence.series, leverage));
        if stretches != self.joint.stretches {
            let joint = Joint { stretches, columns: Vec::new(), ..self.joint };
            return Self { joint, ..self.clone() }.judged_jointly(evidence, leverage, limit);
        }
        let wholes = self.wholes(evidence, leverage, limit);
        if let Some(next) = self.measuring(series, &wholes).or_else(|| self.with_best_set(series, &wholes)) {
            return Outcome::Again(next.into());
        }
        let rivals = self.joint.rivals(&wholes, limit);
        Outcome::Settled(rivals.map(|both| both.map(|sensor| series.rows[series.sensors[sensor].start])))
    }

    /// Takes in the round that has measured the sensor at this `place` among the `wholes`. `sum` gives each sensor's in that round.
    pub(super) fn after_measuring(
        &self,
        series: &Series,
        (wholes, place): (&[Whole], usize),
        sum: impl Fn(usize) -> f64,
    ) -> Self {
        let mut next = Self { stage: Stage::Searching, ..self.clone() };
        let (_, step) = next.faults.pop().expect("the last fault is the step");
        let covariances = wholes.iter().map(|it| (it.sum - sum(it.sensor)) / step).collect();
        next.joint.rounds += 1;
        next.joint.columns.push(Column { sensor: wholes[place].sensor, place, covariances });
        next.measuring(series, wholes).or_else(|| next.with_best_set(series, wholes)).unwrap_or(next)
    }

    /// Each sensor whose faults leave it a few sound rows, with its long one, if the mean can carry an echo.
    fn possible_echoes(&self, series: &Series, leverage: &Leverage) -> Vec<(usize, Range<usize>)> {
        if series.sensors.iter().all(|own| own.len() == 1 || leverage.left(own) >= 1.0 - MASKING) {
            return Vec::new();
        }
        let shifted = Shifted::by(self.faults.iter(), series.rows.len());
        let long = self.faults.iter().map(|it| &it.0).filter(|it| is_long(series, it));
        let of_sensor = |(sensor, all): (usize, Vec<&Range<usize>>)| {
            let (own, places) = (&series.sensors[sensor], all.into_iter().exactly_one().ok()?);
            (places != own && !shifted[own.clone()].iter().all(Shifted::is_faulty))
                .then(|| (sensor, places.clone()))
        };
        let by_sensor = long.into_group_map_by(|it| series.sensor_at(it.start));
        by_sensor.into_iter().filter_map(of_sensor).sorted_by_key(|it| it.0).collect()
    }

    /// The sensors that take part. They are the same in every round.
    fn wholes(&self, evidence: &Evidence, leverage: &Leverage, limit: f64) -> Vec<Whole> {
        let shifts = self.faults.iter().map(|(places, shift)| (places, *shift)).into_grouping_map().sum();
        let shifted = Shifted::by(self.faults.iter(), evidence.series.rows.len());
        let whole = |(sensor, own): (usize, &Range<usize>)| {
            let left = leverage.left(own);
            let (factor, misfit, left) = match evidence.wholes[sensor] {
                Some(misfit) => (FOR_STRETCHES, misfit, left),
                None if own.len() == 1 && left < 1.0 - LEAST_LEVERAGE => (1.0, 1.0, 1.0),
                None => return None,
            };
            if let Some(places) = self.joint.stretch(sensor) {
                let (sum, rough) = (evidence.sum(places), evidence.of_known[places]);
                // It has its sensor's price. If it were cheaper, it would beat a whole sensor that explains the data better.
                let price = (rough > 0.0).then_some(misfit * (factor * limit).powi(2));
                return Some(Whole { sensor, sum, rough, left, price, misfit, shift: shifts[places] });
            }
            // The search may have covered a sensor with several stretches, or have given some of its rows their shift back.
            let (rows, known) = (&shifted[own.clone()], shifts.get(own).copied());
            let is_covered = rows.iter().all(Shifted::is_faulty);
            let shift = known.unwrap_or_else(|| if is_covered { shifts::of_most(rows) } else { 0.0 });
            // Where faults have inflated the model's variances, sensors that stand apart have had a better test.
            let (rough, is_apart) =
                (evidence.rough_variance(sensor), self.apart.iter().any(|it| it.0 == *own));
            let is_free =
                rough > 0.0 && !(is_apart && evidence.is_inflated(sensor)) && (is_covered || known.is_none());
            let price = is_free.then_some(misfit * (factor * limit).powi(2));
            Some(Whole { sensor, sum: evidence.sum(own), rough, left, price, misfit, shift })
        };
        evidence.series.sensors.iter().enumerate().filter_map(whole).collect()
    }

    /// The state that measures another sensor, by a step of about one standard error.
    fn measuring(&self, series: &Series, wholes: &[Whole]) -> Option<Self> {
        let place = self.joint.wanted(&on_trial(wholes), series.rows.len())?;
        let mut next = Self { stage: Stage::Measuring(wholes.into(), place), ..self.clone() };
        next.faults
            .push((self.joint.places(series, wholes[place].sensor), wholes[place].rough.sqrt().recip()));
        Some(next)
    }

    /// The state with the shifts of the best set, unless the present one is as good.
    fn with_best_set(&self, series: &Series, wholes: &[Whole]) -> Option<Self> {
        let wholes = self.joint.unmasked(series, wholes)?;
        let subsets = self.joint.subsets(&wholes).0;
        let best = subsets.explain(subsets.ranked().first()?.0)?;
        let cost = subsets.explain(subsets.present()).map_or(f64::INFINITY, |it| it.cost);
        (best.cost < cost - LEAST_GAIN && self.joint.changes < MOST_CHANGES).then_some(())?;
        let mut next = self.clone();
        next.joint.changes += 1;
        for (nth, whole, change) in izip!(0.., &subsets.wholes, best.changes) {
            let own = &self.joint.places(series, whole.sensor);
            match (next.faults.iter().rposition(|fault| fault.0 == *own), best.set >> nth & 1 == 1) {
                (Some(known), true) => next.faults[known].1 += change,
                (Some(_), false) => next.faults.retain(|fault| fault.0 != *own),
                (None, is_faulty) => {
                    // Stretches that cover it give way to one fault, or to none.
                    next.faults.retain(|fault| whole.shift == 0.0 || !own.contains(&fault.0.start));
                    next.faults.extend(is_faulty.then(|| (own.clone(), whole.shift + change)));
                }
            }
        }
        Some(next)
    }
}
