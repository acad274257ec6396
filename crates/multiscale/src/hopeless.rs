//! How far over their budget the regressions may be before the method gives up.

use geometry::Sites;
use method::Extent;

/// The least and the most of [`hopeless`], which between them is the square of the sites over the next constant.
const HOPELESS: [f64; 2] = [4.0, 64.0];
const SITES_A_BUDGET: f64 = 12_000.0;
/// The same in a solid cloud of sites, where between them it is the sites over the next constant.
const HOPELESS_IN_A_CLOUD: [f64; 2] = [2.1, 10.5];
const SITES_A_BUDGET_IN_A_CLOUD: f64 = 16_000.0;

/// The method gives up if blocks that are as large as they may be leave this many times their budget.
///
/// On a surface or in a layer their errors gather in few directions, and a second pass makes up for tens of budgets. In a
/// solid cloud they do not, and such a block leaves several times what it guesses. And on few sites the whole factor is quicker than that pass.
pub(super) fn hopeless(sites: &Sites) -> f64 {
    match Extent::of(sites) {
        Extent::Cloud | Extent::Layer { is_thin: false, .. } => (sites.len() as f64
            / SITES_A_BUDGET_IN_A_CLOUD)
            .clamp(HOPELESS_IN_A_CLOUD[0], HOPELESS_IN_A_CLOUD[1]),
        _ => (sites.len() as f64 / SITES_A_BUDGET).powi(2).clamp(HOPELESS[0], HOPELESS[1]),
    }
}
