//! When the worst-case bound on rounding is too wide, parts of the log-likelihood are computed again from entries in
//! [double-double](covariance::Precise). This module chooses those parts, and bounds what is then left (Lemma 19).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::{Checked, Deflation, PROBES, Parts, Probes, Setting, Sums, VARIANCE_TOLERANCE, accumulate};

/// The mean of `g'Ag` is within this many times `|A|` of the trace of any symmetric `A`, but for `exp(-t)` each way.
/// It is `2 sqrt(t / 30) + 2 t / 30` at `t = 28.3` (Lemma 4).
const INDEFINITE_MARGIN: f64 = 3.83;

/// Sums over the matrix, where `E` is the precise entries less those that were used.
///
/// The new quadratic forms replace the old ones in the answer. A new trace does not: its difference from the old one is
/// added to the bound, so that a fault in this stage cannot move the log-determinant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Remeasured {
    /// Which parts were measured. One that has no sums here counts as having come out exactly as before.
    pub parts: Parts,
    /// `2 v'x - x' Sigma x`, for the data's vectors two at a time. Only its symmetric part counts.
    pub forms: Vec<Twofold>,
    /// `(Ug)' E (Uh)` for the Cholesky factor and each two probes. Only its symmetric part counts.
    pub probed: Vec<f64>,
    /// The sum over the patches of the absolute difference between their new and old shares of the log-determinant.
    pub retraced: f64,
    /// What the second pass showed, if it has run and shown anything.
    pub deflation: Option<Arc<Deflation>>,
    /// Whether nothing has been measured yet, and the check is wanted only as a forecast.
    pub is_hope: bool,
}

/// What the probes say of `U'EU`.
pub(super) struct OfFactor {
    /// A bound on the size of its trace.
    pub trace: f64,
    /// A bound on its Frobenius norm.
    pub norm: f64,
}

impl Remeasured {
    pub(super) fn add(&mut self, other: &Self) {
        self.parts = self.parts.with(other.parts);
        accumulate(&mut self.forms, &other.forms);
        accumulate(&mut self.probed, &other.probed);
        self.retraced += other.retraced;
        self.deflation = self.deflation.take().or_else(|| other.deflation.clone());
    }

    /// Lemmas 3 and 4, applied to `U'EU`. `None` unless that part was measured.
    pub(super) fn of_factor(&self) -> Option<OfFactor> {
        let entry = |a: usize, b: usize| self.probed.get(a * PROBES + b).copied().unwrap_or(0.0);
        let pairs =
            (0..PROBES).flat_map(|a| (0..a).map(move |b| ((entry(a, b) + entry(b, a)) / 2.0).powi(2)));
        self.parts.has(Parts::FACTOR).then(|| {
            let norm = Probes::FEWEST.overlap_margin
                * (pairs.sum::<f64>() / (PROBES * (PROBES - 1) / 2) as f64).sqrt();
            let trace = (0..PROBES).map(|probe| entry(probe, probe)).sum::<f64>() / PROBES as f64;
            OfFactor { trace: trace.abs() + INDEFINITE_MARGIN * norm, norm }
        })
    }
}

impl Sums {
    /// Whether this total of a first pass is sound, and asks for a second.
    pub fn wants_second_pass(&self) -> bool {
        self.unmatched.0 == 0 && self.remeasured.parts.has(Parts::DEFLATED)
    }
}

impl Checked {
    /// The check as it would be if measuring these parts again were to change nothing.
    fn hoping(sums: &Sums, setting: &Setting, parts: Parts) -> Self {
        Self::new(
            &Sums {
                remeasured: Remeasured { parts, is_hope: true, ..Remeasured::default() },
                ..sums.clone()
            },
            setting,
        )
    }

    /// The fewest parts that are worth measuring again. None if the check passes, or would fail all the same.
    pub fn worth_remeasuring(sums: &Sums, setting: &Setting) -> Parts {
        let (plain, mut offered) = (Self::new(sums, setting), setting.measurable);
        if plain.passes() && plain.suits_kriging(setting) {
            return Parts::NONE;
        }
        if setting.forms_are_dear && Self::hoping(sums, setting, offered.without(Parts::FORMS)).leaves_room()
        {
            offered = offered.without(Parts::FORMS);
        }
        let best = Self::hoping(sums, setting, offered);
        if !best.passes() {
            return if best.is_rough(setting) && !plain.suffices(setting) { offered } else { Parts::NONE };
        }
        // The probes will find some error in the factor's entries, so half of the room is kept for that.
        let with_room = best.error().midpoint(best.allowed());
        let will_do = |parts: Parts| {
            let hoped = Self::hoping(sums, setting, parts);
            let has_room = !parts.has(Parts::FACTOR) || hoped.error() <= with_room;
            hoped.passes() && has_room && hoped.suits_kriging(setting)
        };
        (0..u16::BITS).rev().fold(offered, |parts, bit| {
            let fewer = parts.without(Parts(1 << bit));
            if fewer != parts && will_do(fewer) { fewer } else { parts }
        })
    }

    /// The check from which a retry is planned: this one, but with the smaller rounding error that measuring again would leave.
    pub fn outlook(self, sums: &Sums, setting: &Setting) -> Self {
        if sums.remeasured.parts != Parts::NONE || self.leaves_room() {
            return self;
        }
        let offered = setting.measurable.without(Parts::DEFLATED);
        let without_forms = Self::hoping(sums, setting, offered.without(Parts::FORMS));
        if without_forms.leaves_room() { without_forms } else { Self::hoping(sums, setting, offered) }
    }

    /// What a first pass, which has asked for a second, is hoped to come to without that.
    pub fn without_second_pass(first: &Sums, setting: &Setting) -> Self {
        Self::hoping(first, setting, first.remeasured.parts.without(Parts::DEFLATED))
    }

    /// Whether the log-likelihood is within the bound that it had before anything was measured again.
    pub fn agrees_with_the_first(&self, sums: &Sums, setting: &Setting) -> bool {
        sums.remeasured.parts == Parts::NONE || {
            let first = Self::hoping(sums, setting, Parts::NONE);
            !first.error().is_finite() || (self.loglik - first.loglik).abs() <= self.error() + first.error()
        }
    }

    /// Whether rounding leaves half of the tolerance to the factor.
    fn leaves_room(&self) -> bool {
        self.rounding_error <= self.allowed() / 2.0
    }

    fn suits_kriging(&self, setting: &Setting) -> bool {
        !setting.predicts || self.defects.unseen.norm <= VARIANCE_TOLERANCE / 4.0
    }
}
