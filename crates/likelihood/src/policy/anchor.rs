//! When a fit keeps its [predictors](Predictors), and when it chooses them again.
//!
//! The evaluation that chooses them is the *anchor*. A fit's first evaluation is one, at no cost. A later anchor takes a
//! smaller budget than it needs, so that the evaluations after it have some predictors to leave out. An attempt names its
//! anchor's predictors by their checksum, so all its nodes use the same.

use std::sync::Arc;

use covariance::Model;
use problem::predictors::{Predictors, Source};
use problem::setup::Setup;
use serde::{Deserialize, Serialize};

use super::attempt::Attempt;
use super::distance::{distance, gain_of_signal, gain_of_sill};
use super::tuning::Tuning;

/// Every node reads the predictors of all the sites, and with more sites than this that is too much.
const MOST_SITES: usize = 2_000_000;
/// About what the predictors take in memory, beside the file that they are read from.
const BYTES_A_SITE: u64 = 12;
/// A fit that moves by more than this at a step would soon leave an anchor behind.
const LONGEST_STEP: f64 = 0.6;
/// Beyond this distance from the anchor, the predictors are chosen again.
const FARTHEST: f64 = 1.2;
/// The error that kept predictors leave grows with about these powers of a rise in the ratio of signal to noise, and of a
/// fall.
const SIGNAL_POWERS: [f64; 2] = [2.0, 0.7];
/// An anchor's budget, as a share of what it needs.
const TIGHTENING: f64 = 0.55;
/// Many fits end within this many evaluations, too soon to gain from a tighter anchor. So until then an anchor takes the
/// second number as its share.
const EARLY: (u8, f64) = (3, 0.85);
/// If an evaluation's budget is below this share of the anchor's, it chooses new predictors. The second number is for
/// regressions that are already as large as they may be, which a new choice would not make much better.
const LEAST_SHARES: [f64; 2] = [0.85, 0.5];
/// With a budget that is this many times the anchor's, a new choice would be better than so much pruning.
const MOST_PRUNING: f64 = 12.0;
/// Pruning may always add this share of the anchor's budget to the error. The first predictors to go add little error, and
/// save the most time.
const ALWAYS_SPARED: f64 = 0.05;
/// It may also add this share of whatever budget an evaluation has beyond the anchor's. Predictors that are left out
/// together lose more than each would alone.
const SPARED: f64 = 0.35;
/// The predictors are given up if the `|F|^2` that they leave is this many times both the budget and what they left at the
/// anchor.
const WORN: f64 = 2.0;

/// What a fit does about its predictors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "an attempt has two")]
pub(crate) enum Anchoring {
    /// It chooses them at every point.
    #[default]
    Adrift,
    /// The next evaluation is to be an anchor.
    Wanted,
    At(Anchor),
}

/// An evaluation whose predictors are kept.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Anchor {
    /// Its place in the fit. An evaluation does not know its own, so the first evaluation that learns from it fills it in.
    seq: Option<u64>,
    checksum: u64,
    model: Model,
    budget: f64,
    /// The `|F|^2` that its predictors left.
    squared_norm: f64,
    /// The tuning that the anchor advised. Unlike later advice, that holds for predictors that are chosen afresh.
    tuning: Tuning,
}

/// Names the predictors that an attempt needs.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    /// The evaluation of its fit that chose them.
    pub seq: u64,
    /// See [`Predictors::checksum`].
    pub checksum: u64,
}

impl Anchoring {
    /// The state after an attempt has passed, with the tuning to go on with. The attempt was at `model` with this `budget`,
    /// left this `|F|^2`, advises this `tuning`, and may have `chosen` predictors to keep.
    pub(super) fn after(
        self,
        (model, setup): (Model, &Setup),
        (budget, squared_norm): (f64, f64),
        tuning: Option<Tuning>,
        chosen: Option<&Predictors>,
    ) -> (Self, Option<Tuning>) {
        match (self, chosen.zip(tuning), &setup.predictors) {
            (_, Some((predictors, tuning)), _) => {
                let checksum = predictors.checksum();
                (Self::At(Anchor { seq: None, checksum, model, budget, squared_norm, tuning }), Some(tuning))
            }
            (Self::At(anchor), _, Source::Kept { .. }) => {
                match squared_norm < WORN * budget.max(anchor.squared_norm) {
                    true => (self, tuning),
                    false => (Self::Adrift, Some(anchor.afresh(&model))),
                }
            }
            _ => (Self::Adrift, tuning),
        }
    }

    /// The state and the tuning with which to begin the point `next`. It follows evaluation `seq`, which was at `last`,
    /// advised this `tuning`, and had mixed blocks with these `grains`.
    pub(super) fn towards(
        self,
        (seq, last, grains): (u64, &Model, &[f64]),
        (next, sites): (&Model, usize),
        tuning: Tuning,
    ) -> (Self, Tuning) {
        // About the logarithm of the factor by which the predictors' error grows.
        let signal = |from: &Model| {
            let gains = grains.iter().map(|&grain| gain_of_signal(from, next, grain));
            let gains = gains.chain(grains.is_empty().then(|| gain_of_sill(from, next)));
            gains.map(|gain| (SIGNAL_POWERS[0] * gain).max(-SIGNAL_POWERS[1] * gain)).fold(0.0, f64::max)
        };
        let apart = |from: &Model| {
            // Another metric places the sites anew, and so gives them another order.
            let (a, b) = (from.metric(), next.metric());
            let has_same_order = a == b || a.is_euclidean() && b.is_euclidean();
            if has_same_order { distance(from, next).max(signal(from)) } else { f64::INFINITY }
        };
        let is_slow = apart(last) <= LONGEST_STEP;
        let otherwise = if sites <= MOST_SITES && is_slow { Self::Wanted } else { Self::Adrift };
        match self {
            Self::At(anchor) if apart(&anchor.model) <= FARTHEST => (
                Self::At(Anchor { seq: anchor.seq.or(Some(seq)), ..anchor }),
                tuning.kept_at(distance(last, next), signal(last)),
            ),
            Self::At(anchor) => (otherwise, anchor.afresh(next)),
            _ => (otherwise, tuning.afresh_at(distance(last, next))),
        }
    }
}

impl Anchor {
    /// The tuning with which to choose predictors at this point.
    fn afresh(&self, model: &Model) -> Tuning {
        self.tuning.afresh_at(distance(&self.model, model))
    }
}

impl Attempt {
    /// The predictors that each node must be [supplied with](Self::supply_predictors), if any.
    pub fn wanted_predictors(&self) -> Option<Wanted> {
        let Anchoring::At(Anchor { seq, checksum, .. }) = self.anchoring() else { return None };
        Some(Wanted { seq: seq?, checksum })
    }

    /// The memory that each node needs for those predictors, on this many sites.
    pub fn bytes_of_predictors(&self, sites: usize) -> u64 {
        self.wanted_predictors().map_or(0, |_| BYTES_A_SITE * sites as u64)
    }

    /// Gives the attempt some predictors. Returns whether they are the ones that it wants.
    #[must_use]
    pub fn supply_predictors(&mut self, predictors: Predictors) -> bool {
        let is_wanted = self.wanted_predictors().is_some_and(|it| it.checksum == predictors.checksum());
        self.predictors = is_wanted.then(|| Arc::new(predictors));
        is_wanted
    }

    /// What to run instead if the predictors that it wants have been lost. It chooses new ones.
    pub fn without_anchor(mut self) -> Self {
        if let (Anchoring::At(anchor), Some(lesson)) = (self.anchoring(), &mut self.lesson) {
            lesson.advice.anchoring = Anchoring::Wanted;
            lesson.advice.tuning = Some(anchor.afresh(&self.request.model));
        }
        self
    }

    /// Says where the predictors come from, and returns the budget. `needed` applies a tuning, and gives its budget.
    pub(super) fn choose_predictors(
        &self,
        (setup, sites): (&mut Setup, usize),
        needed: impl Fn(&mut Setup, Option<Tuning>) -> f64,
    ) -> f64 {
        let mut tuning = self.tuning();
        match self.anchoring() {
            Anchoring::Adrift if self.lesson.is_none() && sites <= MOST_SITES && self.teaches(sites) => {}
            Anchoring::Adrift => return needed(setup, tuning),
            Anchoring::Wanted => {}
            Anchoring::At(anchor) => {
                let (budget, predictors) = (needed(setup, tuning), self.predictors.clone());
                let (share, least) =
                    (budget / anchor.budget, LEAST_SHARES[usize::from(anchor.tuning.is_saturated)]);
                if (least..MOST_PRUNING).contains(&share) {
                    let predictors =
                        predictors.expect("an attempt is supplied with the predictors that it wants");
                    let spare = ALWAYS_SPARED + SPARED * (share - 1.0).max(0.0);
                    setup.predictors = Source::Kept { predictors, spare };
                    return budget;
                }
                tuning = Some(anchor.afresh(&self.request.model));
            }
        }
        setup.predictors = Source::ChosenToKeep;
        let share = match self.tuning().zip(tuning) {
            None => 1.0,
            // Regressions that are as large as they may be would only give up on a smaller budget.
            Some((_, tuning)) if tuning.is_saturated => 1.0,
            Some((latest, _)) if latest.age < EARLY.0 => EARLY.1,
            Some(_) => TIGHTENING,
        };
        share * needed(setup, tuning)
    }

    fn anchoring(&self) -> Anchoring {
        let advice = self.lesson.map(|lesson| lesson.advice).filter(|advice| advice.tuning.is_some());
        advice.map(|advice| advice.anchoring).unwrap_or_default()
    }
}
