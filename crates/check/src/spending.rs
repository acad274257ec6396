//! What a check that has passed spent its tolerance on, grouped by what would change each part. No bound relies on it.

use super::{Checked, Remeasured, Setting, Sums, TOLERANCE, Terms};

/// If the worst case of rounding takes less than this share, a better factor can do without measuring it again.
const MOST_ROUNDING: f64 = 0.6;

/// The terms of the bound in groups, as shares of the tolerance. All but `deflated` are from before any second pass.
#[derive(Clone, Copy, Debug)]
pub struct Spending {
    /// The probes' terms that grow as `|F|^2` does.
    pub second_order: f64,
    /// The probes' terms that grow as `|F|^3`.
    pub third_order: f64,
    /// What a second pass left of those two, if there was one.
    pub deflated: Option<f64>,
    /// The error of the expansions between far cells.
    pub expansions: f64,
    /// The error of the far field.
    pub far_field: f64,
    /// All other terms, which are mostly rounding.
    pub others: f64,
    /// Whether the rounding is this small only because it was measured again.
    pub is_remeasured: bool,
}

impl Spending {
    /// `checked` must be the result of checking these `sums`.
    pub fn of(checked: &Checked, sums: &Sums, setting: &Setting) -> Self {
        let allowed = 2.0 * TOLERANCE * checked.loglik.abs();
        let with = |remeasured| Checked::new(&Sums { remeasured, ..sums.clone() }, setting);
        let plain = with(Remeasured::default());
        let is_remeasured = plain.terms.of_rounding() > MOST_ROUNDING * allowed;
        let Checked { terms, defects, .. } = match is_remeasured {
            true => with(Remeasured { deflation: None, ..sums.remeasured.clone() }),
            false => plain,
        };
        let of_probes = |terms: &Terms| terms.probes + terms.residual;
        let cubes = (defects.norm * defects.norm * defects.size / 3.0).min(terms.probes);
        let expansions = terms.expansions + terms.coarse_expansions;
        let far_field = terms.rough_operator + terms.fine_operator;
        let others = terms.of_rounding() + terms.of_factor() - of_probes(&terms) - expansions - far_field;
        Self {
            second_order: (terms.probes - cubes) / allowed,
            third_order: (cubes + terms.residual) / allowed,
            deflated: sums.remeasured.deflation.as_ref().map(|_| of_probes(&checked.terms) / allowed),
            expansions: expansions / allowed,
            far_field: far_field / allowed,
            others: others / allowed,
            is_remeasured,
        }
    }
}
