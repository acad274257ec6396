//! When a point sets a [precedent](problem::precedents), and when it is served from those that its fit has set.
//!
//! A *series* of precedents belongs to one basis and its kept predictors, and ends with them. While it lasts, a point is served if the
//! bound on its combination leaves room for the rest of the check, and otherwise it sets a precedent. To set one costs about as much as
//! to be served saves, and the first dozen points set one each. So a fit begins a series only once it has shown that it is long, keeps
//! its basis, and is far from its end.
//! `journal/decisions/combined-covariances.md` has the measurements behind the constants.

use std::sync::Arc;

use check::TOLERANCE;
use check::combination::{Field, Region, Spectra, predictions, skew};
use covariance::Model;
use geometry::Sites;
use graph::faults::{self, Place};
use problem::Ordered;
use problem::precedents::{Combination, Precedent};
use problem::predictors::Source;
use problem::setup::Setup;
use serde::{Deserialize, Serialize};
use tile::{Sealed, checksum_of};

use super::attempt::Attempt;
use super::budget::allowed_by_pilot;
use super::experience::Lesson;
use super::tuning::{Choice, Passed, Tuning};
use crate::report::Reason;

/// With fewer sites, a point spends too little of its time on the covariances.
const FEWEST_SITES: usize = 100_000;
/// About what a series takes for each site, over the gang: at first, and for each precedent.
const BYTES_A_SITE: [u64; 2] = [12_000, 1_800];
/// A series begins only if there is room for the first number of precedents, and has at most the second.
const PRECEDENTS: [usize; 2] = [16, 28];

// Errors are in shares of the tolerance.

/// A point is served if what its combination lacks, and its precedents' errors, take at most this.
const MOST_SHARE: f64 = 0.45;
/// The check multiplies what it lacks by about this, which is `1 + m`.
const STRETCH: f64 = 1.1;
/// The remainders are rounded so as to take about this, for each unit of the coefficients' sizes.
const FOR_STEPS: f64 = 0.006;
/// The precedents' expansions aim at this part of the error that the pilot allows.
const FOR_EXPANSIONS: f64 = 0.15;
/// If the rounding of an ordinary point's traces takes more, then few combinations would have room for it.
const MOST_ROUNDING: f64 = 0.02;
/// A series ends if its precedents' errors would leave no room for a combination of this magnification.
const USUAL_MAGNIFICATION: f64 = 3.0;

/// No series begins unless this many points have come before the last.
const FIRST_POINT: u64 = 18;
/// Nor before so many in a row have had the same basis and predictors. Each must have been the fit's only point, and had no gradient.
const SETTLED: u32 = 3;
/// Nor once the log-likelihood changes by less than this from point to point, since a search then soon ends.
const LEAST_CHANGE: f64 = 1.0;
/// A change counts this much less at each later point.
const FADING: f64 = 0.7;
/// To set a precedent costs this much more than to be served, in new anchors.
const COST_IN_ANCHORS: f64 = 0.4;
/// A served point makes up for the cost of one that sets a precedent, and an ordinary point for this share of it. So a fit that is never
/// served sets precedents at few of its points.
const FORGIVEN: f64 = 0.05;
/// No series begins while more than this many have not been made up for.
const MOST_DEBT: f64 = 10.0;
/// Nor for this many points after one has been [interrupted](History::interrupted).
const WAIT: f64 = 30.0;

/// What a fit knows of its precedents, and of whether to begin some.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    series: Option<Series>,
    /// The last point's [`basis`], and how many in a row have had that. Nothing if it could not have had precedents.
    stay: Option<(Option<u64>, u32)>,
    /// The last log-likelihood, and the largest of its recent changes.
    loglik: f64,
    change: f64,
    /// The share that the rounding of the last ordinary point's traces took.
    rounding: f64,
    /// How many of its precedents have not been made up for.
    debt: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Series {
    /// See [`basis`].
    basis: u64,
    /// The values of each precedent's model.
    points: Vec<[f64; 4]>,
    /// [`Precedent::expansions`], and [`Combination::rounding`].
    aims: [f64; 2],
    /// What the precedents' errors added to the last bound, for each unit of the coefficients' sizes.
    price: f64,
}

/// Names the basis and the predictors, if those are kept.
fn basis(setup: &Setup) -> Option<u64> {
    let Source::Kept { predictors, influence, .. } = &setup.predictors else { return None };
    Some(checksum_of(&(predictors.checksum(), influence, setup.weights_last)))
}

fn values(model: &Model) -> [f64; 4] {
    model.values().try_into().expect("a precedent is a plain Matérn")
}

fn fields(precedents: impl Iterator<Item = Model>) -> Option<Vec<Field>> {
    precedents.map(|model| Field::of(&model)).collect()
}

/// For the check: the most by which an attempt's combination moves `tr F`, over `1 + m`. The errors of its precedents come with the
/// regressions' sums.
pub(crate) fn error(setup: &Setup, order: &Ordered, sites: &Sites) -> f64 {
    let Some(combination) = &setup.combination else { return 0.0 };
    let lack = || {
        let precedents = fields(combination.precedents.iter().map(|it| it.model))?;
        let spectra = Spectra::new(&precedents, &Field::of(&setup.model)?, &Region::of(sites)?)?;
        Some(spectra.lack(&combination.coefficients))
    };
    lack().unwrap_or(f64::INFINITY) + skew(order.sites.len(), setup.noise.usual)
}

/// What an attempt has added to the cost of leaving its anchor, in new anchors.
pub(super) fn investment(setup: &Setup) -> f64 {
    COST_IN_ANCHORS * f64::from(setup.combination.as_ref().is_some_and(|it| it.sets_the_last))
}

impl History {
    /// The same after an attempt that has `passed`, and that had room for precedents or not.
    fn after(self, &Passed { setup, checked, spending, .. }: &Passed, had_room: bool) -> Self {
        let count = self.stay.filter(|it| it.0 == basis(setup)).map_or(0, |it| it.1);
        let next = Self {
            stay: (had_room && setup.gradient.is_empty()).then_some((basis(setup), count.saturating_add(1))),
            loglik: checked.loglik,
            change: (checked.loglik - self.loglik).abs().max(FADING * self.change),
            ..self
        };
        let Some((combination, basis)) = setup.combination.as_ref().zip(basis(setup)) else {
            let rounding = if spending.is_remeasured { 1.0 } else { spending.traces };
            return Self { rounding, debt: (next.debt - FORGIVEN).max(0.0), ..next };
        };
        let spent = (spending.expansions + spending.traces) * 2.0 * TOLERANCE * checked.loglik.abs();
        let series = Series {
            basis,
            points: combination.precedents.iter().map(|it| values(&it.model)).collect(),
            aims: [combination.precedents[0].expansions, combination.rounding],
            price: spent / combination.magnification(),
        };
        let debt = (next.debt + if combination.sets_the_last { 1.0 } else { -1.0 }).max(0.0);
        Self { series: Some(series), debt, ..next }
    }

    /// Without its series. The next must [wait](WAIT).
    fn interrupted(self) -> Self {
        Self { series: None, debt: self.debt.max(MOST_DEBT + FORGIVEN * WAIT), ..self }
    }

    /// Whether a series may begin in this `basis`, at a point that follows evaluation `seq`.
    fn may_begin(&self, seq: u64, basis: u64) -> bool {
        seq >= FIRST_POINT
            && self.stay.is_some_and(|it| it.0 == Some(basis) && it.1 >= SETTLED)
            && self.change >= LEAST_CHANGE
            && self.rounding <= MOST_ROUNDING
            && self.debt <= MOST_DEBT
    }
}

impl Series {
    /// The combination for a point, and what that will add to its bound. It is served if that is at most `allowed`, and otherwise sets a
    /// precedent, unless there would be more than `most`.
    fn combine(
        &self,
        model: Model,
        region: &Region,
        allowed: f64,
        most: usize,
    ) -> Option<(Combination, f64)> {
        let mut models = Vec::from_iter(self.points.iter().map(|values| model.with_values(values)));
        let (point, mut fields) = (Field::of(&model)?, fields(models.iter().copied())?);
        let spectra = Spectra::new(&fields, &point, region).filter(|_| fields.len() <= most)?;
        let mut coefficients = spectra.coefficients(self.price);
        faults::expose(Place::Coefficients, &mut coefficients);
        let mut error = STRETCH * spectra.lack(&coefficients)
            + self.price * coefficients.iter().map(|it| it.abs()).sum::<f64>();
        let is_served = error <= allowed;
        if !is_served {
            if fields.len() == most || USUAL_MAGNIFICATION * self.price > allowed {
                return None;
            }
            coefficients.fill(0.0);
            coefficients.push(1.0);
            models.push(model);
            fields.push(point);
            error = self.price;
        }
        let [expansions, rounding] = self.aims;
        let precedent = |(model, factors)| Precedent { model, expansions, factors };
        let precedents = models.into_iter().zip(predictions(&fields, region)).map(precedent).collect();
        Some((Combination { precedents, coefficients, sets_the_last: !is_served, rounding }, error))
    }
}

impl Attempt {
    /// Whether [room for precedents](Self::with_room_for_precedents) could change it.
    pub fn may_have_precedents(&self, rows: usize) -> bool {
        let is_late = |lesson: Lesson| lesson.seq + u64::from(SETTLED) >= FIRST_POINT;
        rows >= FEWEST_SITES && self.progress.lesson.is_some_and(is_late)
    }

    /// Lets a first attempt on so many `rows` set precedents and be served from them, if they fit in so many `bytes` over its gang. That
    /// changes its bits. No other point of its fit should be waiting or running, or each would set its own.
    pub fn with_room_for_precedents(self, rows: usize, bytes: u64) -> Self {
        let room = (bytes / rows.max(1) as u64).saturating_sub(BYTES_A_SITE[0]) / BYTES_A_SITE[1];
        let most = room.min(PRECEDENTS[1] as u64) as usize;
        self.with(|it| it.progress.most_precedents = if rows >= FEWEST_SITES { most } else { 0 })
    }

    /// The same on any number of sites.
    #[cfg(feature = "testing")]
    pub fn with_precedents(self) -> Self {
        self.with(|it| it.progress.most_precedents = PRECEDENTS[1])
    }

    /// Serves it from these `precedents`, whatever they lack. Their expansions and their steps each aim at this `error`.
    #[cfg(feature = "testing")]
    pub fn served_by(self, precedents: &[Model], error: f64) -> Self {
        let series = Series {
            basis: 0,
            points: precedents.iter().map(values).collect(),
            aims: [error; 2],
            price: error,
        };
        self.with_precedents()
            .with(|it| (it.progress.history.series, it.overrides.is_served) = (Some(series), true))
    }

    /// What to run instead, if it has this `setup` on so many `sites` and this node cannot hold its precedents or has lost them. That
    /// ends the series.
    pub(crate) fn unless_servable(&self, setup: &Setup, sites: usize) -> Option<Self> {
        let (combination, shelf) = setup.combination.as_ref().zip(setup.shelf.as_ref())?;
        let count = combination.precedents.len();
        let bytes = sites as u64 * (BYTES_A_SITE[0] + BYTES_A_SITE[1] * count.max(PRECEDENTS[0]) as u64);
        let without = |it: &mut Self| it.progress.history = it.progress.history.clone().interrupted();
        (!shelf.can_serve(bytes, count > usize::from(combination.sets_the_last)))
            .then(|| self.clone().with(without))
    }

    /// Its fit's history before it, and after it has `passed` a check of second order.
    pub(super) fn histories(&self, passed: Option<&Passed>) -> [History; 2] {
        let (mut before, had_room) = (self.progress.history.clone(), self.progress.most_precedents > 0);
        // Some damage is found only after the nodes have kept what they made.
        if self.retries_for(&[Reason::Damaged]) > 0 && had_room {
            before = before.interrupted();
        }
        let passed = passed.filter(|it| it.sites >= FEWEST_SITES || had_room);
        let after = passed
            .filter(|it| Field::of(&it.setup.model).is_some())
            .map(|it| before.clone().after(it, had_room));
        [before, after.unwrap_or_default()]
    }

    /// Gives the `setup` a combination, if the attempt has kept its predictors and is to have one. It then returns the budget, and sets the
    /// probes. Those are what `choose` gives for a tuning, and for predictors that were kept for some budget.
    pub(super) fn choose_precedents(
        &self,
        setup: &mut Setup,
        sites: &Sites,
        choose: impl Fn(Option<Tuning>, &Setup, Option<f64>) -> Choice,
    ) -> Option<f64> {
        let (history, most) = (&self.progress.history, self.progress.most_precedents);
        let is_served = self.overrides.is_served;
        // Only a try that lacked memory, or was stuck, is followed by one with the same bits. After any other, the next is ordinary.
        let is_first = self.accuracy.nth == 0 && most > 0 && (history.stay.is_some() || is_served);
        let is_plain =
            setup.gradient.is_empty() && setup.merged.is_none() && self.teaches(setup, sites.len());
        let (tuning, guess) = self.tuning().zip(setup.guess).filter(|_| is_first && is_plain)?;
        let (basis, region, tolerance) =
            (basis(setup)?, Region::of(sites)?, tuning.tolerance(sites.len(), guess)?);
        let allowed = if is_served { f64::INFINITY } else { MOST_SHARE * tolerance };
        let combine = |series: &Series| series.combine(setup.model, &region, allowed, most);
        let begin = || {
            let aims = [FOR_EXPANSIONS * allowed_by_pilot(sites.len(), guess), FOR_STEPS * tolerance];
            let price = (history.rounding + 2.0 * FOR_STEPS) * tolerance;
            let may_begin = most >= PRECEDENTS[0] && history.may_begin(self.progress.lesson?.seq, basis);
            combine(may_begin.then_some(&Series { basis, points: Vec::new(), aims, price })?)
        };
        let series = history.series.as_ref().filter(|it| it.basis == basis || is_served);
        let plan = || std::hint::black_box(series).and_then(combine).or_else(begin);
        // No other node would see a bit that flipped in the making of this one's combination, so it is made until two agree.
        let (combination, error) = loop {
            let (combination, error) = plan()?;
            let sealed = Sealed::from(combination);
            if plan().is_some_and(|(again, _)| checksum_of(&again) == checksum_of(&*sealed)) {
                break (sealed, error);
            }
        };
        let tuning = tuning.with_combination(error / tolerance);
        setup.combination = Some(Arc::new(combination));
        let budget =
            self.choose_predictors(setup, sites, |setup, kept_for| choose(Some(tuning), setup, kept_for));
        if self::basis(setup) != Some(basis) {
            setup.combination = None;
        }
        Some(budget)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POINT: fn(f64) -> Model = |range| Model::matern(1.0, range, 0.5, 0.1);

    #[test]
    fn no_series_begins_in_a_new_basis_near_the_end_in_debt_or_where_rounding_leaves_no_room() {
        let ready = || History { stay: Some((Some(7), SETTLED)), change: 5.0, ..History::default() };
        assert!(ready().may_begin(FIRST_POINT, 7) && !ready().may_begin(FIRST_POINT, 8));
        let others = [
            History { change: 0.1, ..ready() },
            History { rounding: 0.04, ..ready() },
            ready().interrupted(),
        ];
        assert!(!others.iter().any(|it| it.may_begin(FIRST_POINT, 7)));
    }

    #[test]
    fn a_full_or_dear_series_serves_what_it_can_and_sets_no_more() {
        let region = Region::of(&Sites::from_points([[0.0; 3], [1.0, 1.0, 0.0]])).unwrap();
        let sets = |range, price, most| {
            let series = Series { basis: 0, points: vec![values(&POINT(0.1))], aims: [1.0; 2], price };
            series.combine(POINT(range), &region, 1e-6, most).map(|it| it.0.sets_the_last)
        };
        assert_eq!([sets(0.2, 1e-8, 2), sets(0.2, 1e-8, 1), sets(0.2, 5e-7, 2)], [Some(true), None, None]);
        assert_eq!([sets(0.1, 1e-8, 1), sets(0.1, 5e-7, 2)], [Some(false); 2]);
    }
}
