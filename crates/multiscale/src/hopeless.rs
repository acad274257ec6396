//! How far over their budget the regressions may be before the method gives up.

use geometry::Sites;
use method::Extent;

/// The least and the most of [`hopeless`], which between them is the square of the sites over the next constant.
const HOPELESS: [f64; 2] = [4.0, 64.0];
const SITES_A_BUDGET: f64 = 12_000.0;
/// The same for [`not_worth_starting`] in a solid cloud of sites, where between them it is the sites over the next constant.
const IN_A_CLOUD: [f64; 2] = [2.1, 10.5];
const SITES_A_BUDGET_IN_A_CLOUD: f64 = 16_000.0;

/// The method gives up if blocks that are as large as they may be leave this many times their budget.
///
/// Their errors gather in few directions, and a second pass makes up for tens of budgets. But on few sites the whole factor is
/// quicker than that pass.
pub(super) fn hopeless(sites: &Sites) -> f64 {
    (sites.len() as f64 / SITES_A_BUDGET).powi(2).clamp(HOPELESS[0], HOPELESS[1])
}

/// It does not start if its usual block leaves this many. In a solid cloud all blocks are then as large as they may be, so the
/// whole factor is the quicker.
pub(super) fn not_worth_starting(sites: &Sites) -> f64 {
    match Extent::of(sites) {
        Extent::Cloud | Extent::Layer { is_thin: false, .. } => {
            (sites.len() as f64 / SITES_A_BUDGET_IN_A_CLOUD).clamp(IN_A_CLOUD[0], IN_A_CLOUD[1])
        }
        _ => hopeless(sites),
    }
}
