//! When a point sets a [precedent](problem::precedents), and when it is served from those that its fit has set.
//!
//! A *series* of precedents belongs to one basis and its kept predictors, and ends with them. While it lasts, a point is served if the
//! bound on its combination leaves room for the rest of the check, and otherwise it sets a precedent. To set one makes a point about a
//! fifth dearer, and to be served saves it a third. So a fit begins a series only once it has shown that it is long and stays in one place.
//! `journal/decisions/combinations.md` has the measurements behind the constants.

use std::sync::Arc;

use check::TOLERANCE;
use check::combination::{Field, Region, Spectra, predictions, skew};
use covariance::Model;
use geometry::Sites;
use problem::Ordered;
use problem::precedents::{Combination, Precedent};
use problem::predictors::Source;
use problem::setup::Setup;
use serde::{Deserialize, Serialize};

use super::attempt::Attempt;
use super::budget::allowed_by_pilot;
use super::distance::distance;
use super::tuning::{Choice, Passed, Tuning};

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

/// No series begins before this place in the fit.
const FIRST_POINT: u64 = 18;
/// Nor before the fit has stayed for this many points within the next [`distance`] of one.
const SETTLED: u32 = 6;
const NEAR: f64 = 0.9;
/// To set a precedent costs this much more than to be served, in new anchors.
const COST_IN_ANCHORS: f64 = 0.4;
/// A served point makes up for the cost of this many that set a precedent.
const GAIN: f64 = 1.5;
/// An ordinary point counts for this many. So a fit that is never served sets precedents at few of its points.
const FORGIVEN: f64 = 0.25;
/// No series begins while more than this many have not been made up for.
const MOST_DEBT: f64 = 10.0;
/// Nor for this many points after a node could not serve one.
const WAIT: f64 = 30.0;

/// What a fit knows of its precedents, and of whether to begin some.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    series: Option<Series>,
    /// A recent point, and how many in a row have been [near](NEAR) it.
    stay: Option<(Model, u32)>,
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
    Some(tile::checksum_of(&(predictors.checksum(), influence, setup.weights_last)))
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
    /// The same after an attempt that has `passed`.
    pub(super) fn after(&self, &Passed { setup, checked, spending, .. }: &Passed) -> Self {
        if Field::of(&setup.model).is_none() {
            return Self::default();
        }
        let stay = self.stay.filter(|(centre, _)| distance(centre, &setup.model) <= NEAR);
        let stay = Some(stay.map_or((setup.model, 1), |(centre, count)| (centre, count.saturating_add(1))));
        let mut next = Self { stay, debt: (self.debt - FORGIVEN).max(0.0), ..self.clone() };
        let Some((combination, basis)) = setup.combination.as_ref().zip(basis(setup)) else {
            return Self { rounding: if spending.is_remeasured { 1.0 } else { spending.traces }, ..next };
        };
        let spent = (spending.expansions + spending.traces) * 2.0 * TOLERANCE * checked.loglik.abs();
        let debt = self.debt + if combination.sets_the_last { 1.0 } else { -GAIN };
        next.debt = debt.max(0.0);
        next.series = Some(Series {
            basis,
            points: combination.precedents.iter().map(|it| values(&it.model)).collect(),
            aims: [combination.precedents[0].expansions, combination.rounding],
            price: spent / combination.magnification(),
        });
        next
    }

    /// Whether a series may begin at a point that follows evaluation `seq`.
    fn may_begin(&self, seq: u64, model: &Model) -> bool {
        let is_settled = |(centre, count): (Model, u32)| count >= SETTLED && distance(&centre, model) <= NEAR;
        seq >= FIRST_POINT
            && self.stay.is_some_and(is_settled)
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
        let mut error = STRETCH * spectra.lack(&coefficients)
            + self.price * coefficients.iter().map(|it| it.abs()).sum::<f64>();
        let is_served = error <= allowed;
        if !is_served {
            if fields.len() == most || self.price > allowed {
                return None;
            }
            coefficients.fill(0.0);
            (coefficients.push(1.0), models.push(model), fields.push(point));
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
        rows >= FEWEST_SITES && self.progress.lesson.is_some_and(|lesson| lesson.seq >= FIRST_POINT)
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
    /// ends the series, and the next must wait.
    pub(crate) fn unless_servable(&self, setup: &Setup, sites: usize) -> Option<Self> {
        let (combination, shelf) = setup.combination.as_ref().zip(setup.shelf.as_ref())?;
        let count = combination.precedents.len();
        let bytes = sites as u64 * (BYTES_A_SITE[0] + BYTES_A_SITE[1] * count.max(PRECEDENTS[0]) as u64);
        let without = |it: &mut Self| {
            (it.progress.history.series, it.progress.history.debt) = (None, MOST_DEBT + FORGIVEN * WAIT);
        };
        (!shelf.can_serve(bytes, count > usize::from(combination.sets_the_last)))
            .then(|| self.clone().with(without))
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
        // Only a try that lacked memory, or was stuck, is followed by one with the same bits. After any other, the next is ordinary.
        let is_plain =
            self.accuracy.nth == 0 && setup.gradient.is_empty() && self.teaches(setup, sites.len());
        let (tuning, guess) =
            self.tuning().zip(setup.guess).filter(|_| most > 0 && is_plain && setup.merged.is_none())?;
        let (basis, region, tolerance) =
            (basis(setup)?, Region::of(sites)?, tuning.tolerance(sites.len(), guess)?);
        let allowed = if self.overrides.is_served { f64::INFINITY } else { MOST_SHARE * tolerance };
        let combine = |series: &Series| series.combine(setup.model, &region, allowed, most);
        let begin = || {
            let aims = [FOR_EXPANSIONS * allowed_by_pilot(sites.len(), guess), FOR_STEPS * tolerance];
            let price = (history.rounding + 2.0 * FOR_STEPS) * tolerance;
            let may_begin =
                most >= PRECEDENTS[0] && history.may_begin(self.progress.lesson?.seq, &setup.model);
            combine(may_begin.then_some(&Series { basis, points: Vec::new(), aims, price })?)
        };
        let (combination, error) = history
            .series
            .as_ref()
            .filter(|it| it.basis == basis || self.overrides.is_served)
            .and_then(combine)
            .or_else(begin)?;
        let tuning = tuning.with_combination(error / tolerance);
        setup.combination = Some(Arc::new(combination.into()));
        let budget =
            self.choose_predictors(setup, sites, |setup, kept_for| choose(Some(tuning), setup, kept_for));
        if self::basis(setup) != Some(basis) {
            setup.combination = None;
        }
        Some(budget)
    }
}
