//! The budget and the probes that would have made an evaluation cheapest, from the terms of its bound.
//!
//! The first evaluation of a fit must guess how the factor's error is spread, and guesses with care. Its check then
//! measures every term. Each term scales in a known way with what the attempt aimed at, so the next evaluation can aim
//! to use most of the tolerance and no more. `journal/experience.md` has the measurements behind the constants.

use check::{ByPrecision, Checked, Probes, Spending};
use problem::aims::{Aims, Guess};
use problem::setup::Setup;
use serde::{Deserialize, Serialize};

use super::budget;

/// The share of the tolerance that the next evaluation aims to use, if it is at much the same point. Using all of the
/// tolerance would save a twentieth of the time, while a miss more than doubles it.
const AIM: f64 = 0.62;
/// The same if rounding had to be measured again. With less room to spare, slower parts of the rounding would have to be
/// measured too.
const AIM_IF_REMEASURED: f64 = 0.5;
/// However much the other terms take, the probes' terms may have this share.
const LEAST_ROOM: f64 = 0.05;
/// The expansions' share. A tenth as much would cost a tenth more of the upper levels' time.
const FOR_EXPANSIONS: f64 = 0.08;
/// The far field's share, above which it is made more accurate.
const FOR_FAR_FIELD: f64 = 0.15;
/// From one evaluation to the next, the expansions are loosened by at most this.
const MOST_LOOSENING: f64 = 30.0;
/// From one evaluation to the next, the budget is multiplied by a factor between these.
const STEPS: [f64; 2] = [0.125, 8.0];
/// A budget is taken for at most this many times the `|F|^2` that it led to.
const MOST_IDLE: f64 = 5.0;
/// A looser budget and looser expansions follow only this power of what was measured. Their errors vary from point to point, and
/// can grow faster than their aims.
const DAMPING: f64 = 0.7;
/// A budget is smaller by this share for each unit of distance, if the predictors are chosen and if they are kept.
const CAUTION: [f64; 2] = [0.3, 0.4];
/// A step that calls for a budget this many times smaller does not take the fewest probes.
const MOST_CAUTION_FOR_FEWEST: f64 = 1.3;
/// Regressions whose `|F|^2` is this many times their budget are as large as they may be, so a smaller budget would not
/// help.
const SATURATED: f64 = 2.5;
/// When the budget is lowered, the error falls with only this power of it, since the easiest blocks are below any budget
/// already.
const TIGHTENING_POWER: f64 = 0.75;

// Costs are in microseconds of one core, for each site.

/// The cost of the part of the regressions that grows with their accuracy, for each of their flops in double.
const FLOP_COST: f64 = 40e-6;
/// That part grows with this power of the inverse budget.
const COST_POWER: f64 = 0.3;
/// The cost of one more vector in the check, on one node.
const VECTOR_COST: f64 = 0.25;
/// With this many sites a vector costs twice as much, since the gang is wide and every vector travels.
const SITES_FOR_TRAFFIC: f64 = 400_000.0;
/// Kept predictors are too few for a budget below their own. Each halving of it costs this much in searches for more.
const SEARCH_COST: f64 = 10.0;
/// The cost of a second pass, besides its vectors.
const SECOND_PASS_COST: f64 = 15.0;

/// What a method with a check of second order should aim at, in proportion to what the pilot says. So it carries over to another point.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tuning {
    #[serde(with = "by_count")]
    pub probes: Probes,
    /// The budget, over the one that the pilot predicts for these probes.
    pub stretch: f64,
    /// Whether the regressions were as large as they may be.
    pub is_saturated: bool,
    /// The expansions' aim, over the error that the pilot allows.
    expansions: f64,
    /// Likewise the far field's. It is at most 1, since the derivatives' products follow it.
    far_field: f64,
}

/// An attempt by such a method that has passed.
pub(super) struct Passed<'a> {
    pub setup: &'a Setup,
    pub sites: usize,
    pub budget: f64,
    /// The budget that the fit's predictors were chosen for, or zero if it keeps none.
    pub kept_for: f64,
    pub checked: &'a Checked,
    pub spending: Spending,
    /// The flops of its regressions.
    pub flops: ByPrecision,
}

/// One way to run the next evaluation.
struct Choice {
    probes: Probes,
    /// What the budget is multiplied by.
    step: f64,
    cost: f64,
}

impl Tuning {
    /// The cheapest tuning for the next evaluation, with at most this many probes. Returns `None` if the attempt had no
    /// pilot.
    pub(super) fn after(passed: &Passed, most_probes: usize) -> Option<Self> {
        let Passed { setup, sites, budget, spending, .. } = *passed;
        let (guess, used) = (setup.guess?, setup.aims_with(sites, budget));
        let allowed = budget::allowed_by_pilot(sites, guess);
        // A term may be mostly rounding, which no aim lowers. So no aim is made tighter than it was, or than it is at first.
        let adjusted = |used: f64, share: f64, wanted: f64| {
            let factor = (wanted / share).min((wanted / share).powf(DAMPING)).min(MOST_LOOSENING);
            (used / allowed * factor).max((used / allowed).min(1.0))
        };
        let expansions = adjusted(used.expansions, spending.expansions, FOR_EXPANSIONS);
        let far_field = adjusted(used.far_field, spending.far_field, FOR_FAR_FIELD).min(1.0);
        let others = spending.others
            + spending.expansions * expansions * allowed / used.expansions
            + spending.far_field * far_field * allowed / used.far_field;
        let room = if spending.is_remeasured { AIM_IF_REMEASURED } else { AIM } - others;
        let offered = Probes::ALL.into_iter().filter(|probes| probes.count <= most_probes);
        let choices = offered.filter_map(|probes| passed.in_one_pass(probes, room));
        let Choice { probes, step, .. } =
            choices.chain([passed.as_it_was(room)]).min_by(|a, b| a.cost.total_cmp(&b.cost))?;
        let step = step.min(step.powf(DAMPING));
        // Blocks that need fewer predictors than they always take leave the budget unused. It must still hold where they need more.
        let in_use = budget.min(MOST_IDLE * passed.checked.squared_norm());
        let stretch = (step * in_use).max(STEPS[0] * budget) / budget::predicted(probes, sites, guess);
        tracing::debug!(?spending, probes = probes.count, step, stretch, expansions, far_field, "tuned");
        let is_sound = [stretch, expansions, far_field].iter().all(|number| number.is_normal());
        is_sound.then_some(Self {
            probes,
            stretch,
            is_saturated: passed.is_saturated(),
            expansions,
            far_field,
        })
    }

    /// The tuning for an evaluation that chooses its own predictors, at this [distance](super::distance) from where the
    /// tuning was learnt. The further that is, the nearer its budget is to the usual one.
    pub(super) fn afresh_at(self, distance: f64) -> Self {
        let stretch = libm::pow(self.stretch, (1.0 + distance * distance).recip());
        // Regressions that choose their predictors are too dear for the fewest probes to pay.
        let probes = if self.probes == Probes::FEWEST { Probes::FEW } else { self.probes };
        Self { probes, stretch, ..self }.cautious(distance, 1.0 + CAUTION[0] * distance)
    }

    /// The same for an evaluation with kept predictors, whose error is expected to be `wear` times as large besides.
    pub(super) fn kept_at(self, distance: f64, wear: f64) -> Self {
        let caution = wear * (1.0 + CAUTION[1] * distance);
        if self.probes != Probes::FEWEST || caution <= MOST_CAUTION_FOR_FEWEST {
            return self.cautious(distance, caution);
        }
        // More probes give that room without a smaller budget, for which the blocks would have to search.
        let gain = Probes::FEWEST.second_order() / Probes::FEW.second_order();
        Self { probes: Probes::FEW, ..self }.cautious(distance, caution.max(gain))
    }

    /// With a budget that is `caution` times smaller.
    fn cautious(self, distance: f64, caution: f64) -> Self {
        let expansions = (self.expansions / (1.0 + distance).powi(2)).max(self.expansions.min(1.0));
        Self { stretch: self.stretch / caution, expansions, ..self }
    }

    /// Sets the probes and the aims at a new point, and returns the budget.
    pub(super) fn apply(&self, setup: &mut Setup, sites: usize, guess: Guess) -> f64 {
        let allowed = budget::allowed_by_pilot(sites, guess);
        // The information that comes with a gradient would scatter too much with the fewest.
        let is_too_few = self.probes == Probes::FEWEST && !setup.gradient.is_empty();
        setup.probes = if is_too_few { Probes::FEW } else { self.probes };
        setup.aims =
            Some(Aims { expansions: self.expansions * allowed, far_field: self.far_field * allowed });
        self.reseed(setup);
        self.stretch * budget::predicted(setup.probes, sites, guess)
    }

    /// The tuning may stem from this very point's probes, and the check's margins need a factor that does not.
    pub(super) fn reseed(&self, setup: &mut Setup) {
        setup.reseed(tile::checksum(&[self.stretch, self.expansions, self.far_field]));
    }
}

impl Passed<'_> {
    fn is_saturated(&self) -> bool {
        self.checked.squared_norm() > SATURATED * self.budget
    }

    /// The largest budget with which these probes' terms would fit in `room`, if there is one.
    fn in_one_pass(&self, probes: Probes, room: f64) -> Option<Choice> {
        let Spending { second_order, third_order, far_field, .. } = self.spending;
        let second_order = second_order * probes.second_order() / self.setup.probes.second_order();
        let third_order = third_order * probes.third_order(1.0) / self.setup.probes.third_order(1.0);
        // With fewer probes than usual the far field has a wider margin too.
        let is_fewer = probes.count < Probes::USUAL.count.min(self.setup.probes.count);
        let room = (if is_fewer { room - far_field } else { room }).max(LEAST_ROOM);
        let terms = |step: f64| {
            let error = step.max(step.powf(TIGHTENING_POWER));
            second_order * error + third_order * error.powf(1.5)
        };
        let least = if self.is_saturated() { 1.0 } else { STEPS[0] };
        let steps = std::iter::successors(Some(STEPS[1]), |step| Some(step / 2_f64.powf(0.125)));
        let step = steps.take_while(|&step| step >= 0.99 * least).find(|&step| terms(step) <= room)?;
        Some(Choice { probes, step, cost: self.cost(step, probes.count) })
    }

    /// The same probes and about the same budget, with the second pass that it took or that it is near to needing.
    fn as_it_was(&self, room: f64) -> Choice {
        let probes = self.setup.probes;
        let step = self.spending.deflated.map_or(1.0, |share| (room / share).max(0.0).sqrt().clamp(1.0, 1.5));
        let vectors = 2 * probes.count + probes.at_least_many().count;
        Choice { probes, step, cost: self.cost(step, vectors) + SECOND_PASS_COST }
    }

    /// The cost of all the work that depends on the budget and on the number of vectors.
    fn cost(&self, step: f64, vectors: usize) -> f64 {
        let (sites, ByPrecision { f64, f32, .. }) = (self.sites as f64, self.flops);
        FLOP_COST * (f64 + f32 / 2) as f64 / sites / step.powf(COST_POWER)
            + SEARCH_COST * libm::log2(self.kept_for / (step * self.budget)).max(0.0)
            + VECTOR_COST * dearness_of_vectors(sites) * vectors as f64
    }
}

/// What a vector costs for each site, over what it does on one node.
pub(super) fn dearness_of_vectors(sites: f64) -> f64 {
    1.0 + sites / SITES_FOR_TRAFFIC
}

/// Only the count of the probes is stored, so that their margins are always those of the build that reads it.
mod by_count {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use check::Probes;

    pub fn serialize<S: Serializer>(probes: &Probes, serializer: S) -> Result<S::Ok, S::Error> {
        probes.count.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Probes, D::Error> {
        let count = usize::deserialize(deserializer)?;
        let known = Probes::ALL.into_iter().find(|probes| probes.count == count);
        known.ok_or_else(|| D::Error::custom("the check has no margins for this many probes"))
    }
}
