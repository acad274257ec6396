//! How hard one point of one dataset is, from a few of its regressions.

use geometry::Sites;
use method::{Difficulty, Extent};
use tile::QUAD;

use super::context::Context;
use super::regress::{Regressor, Workspace};

/// Blocks tried at the finest level. Each level above has a quarter as many, and they take far longer.
const BLOCKS: usize = 48;
/// Blocks that vote on whether the method is worth starting. A few hard ones are no reason to give way.
const VOTERS: usize = 5;
/// Levels tried. One block of a higher one stands on most of the sites, and all of them are little of the work.
const LEVELS: usize = 3;
/// The variables in a regression of the benchmark cases, to which the forecast's constants are fitted.
const USUAL_ORDER: f64 = 540.0;
/// A mixed block takes as long as another with this many times its variables, since they reach further.
const MIXED: f64 = 1.5;
/// A regression's time grows with this power of its variables: a cube to factor them, and a square to choose them.
pub(super) const POWER: f64 = 2.5;

/// The least and the most of [`hopeless`], which between them is the square of the sites over the next constant.
const HOPELESS: [f64; 2] = [4.0, 64.0];
const SITES_A_BUDGET: f64 = 12_000.0;
/// The same in a solid cloud of sites, where between them it is the sites over the next constant.
const HOPELESS_IN_A_CLOUD: [f64; 2] = [2.9, 12.0];
const SITES_A_BUDGET_IN_A_CLOUD: f64 = 17_000.0;

/// The method gives up if blocks that are as large as they may be leave this many times their budget.
///
/// On a surface or in a layer their errors gather in few directions, and a second pass makes up for tens of budgets. In a
/// solid cloud they do not. And on few sites the whole factor is quicker than that pass.
pub(super) fn hopeless(sites: &Sites) -> f64 {
    match Extent::of(sites) {
        Extent::Cloud | Extent::Layer { is_thin: false, .. } => (sites.len() as f64
            / SITES_A_BUDGET_IN_A_CLOUD)
            .clamp(HOPELESS_IN_A_CLOUD[0], HOPELESS_IN_A_CLOUD[1]),
        _ => (sites.len() as f64 / SITES_A_BUDGET).powi(2).clamp(HOPELESS[0], HOPELESS[1]),
    }
}

/// From a few blocks of each level. Nothing if the method is likely to give way.
pub(super) fn measure(
    Context { setup, basis, shape, matrix, budget: whole_budget, hopeless, .. }: &Context,
) -> Option<Difficulty> {
    let budget = whole_budget / shape.blocks() as f64;
    let (is_in_space, probes) = (basis.order.sites.parts_used() > 2, Some(setup.probes.count));
    let mut difficulty = Difficulty { is_in_space, probes, ..Difficulty::USUAL };
    let (mut workspace, mut unexplained) = (Workspace::default(), 0.0);
    for level in 0..shape.levels.min(LEVELS) {
        let (blocks, mut cost) = (shape.blocks_in(level), 0.0);
        let tried = (BLOCKS >> (2 * level)).clamp(1, blocks);
        for block in (0..tried).map(|nth| (2 * nth + 1) * blocks / (2 * tried)) {
            let regression = Regressor::new(matrix, level, &mut workspace).regress(block, budget).ok()?;
            let dearer = if matrix.is_mixed(level, [block; 2]) { MIXED } else { 1.0 };
            cost += (dearer * (regression.quads.len() * QUAD) as f64 / USUAL_ORDER).powf(POWER);
            unexplained += regression.unexplained * blocks as f64 / tried as f64;
        }
        difficulty.sizes[level..].fill((cost / tried as f64).powf(POWER.recip()));
    }
    (unexplained < hopeless * whole_budget).then_some(difficulty)
}

/// Whether most of a few blocks of the finest level stay far over their budget with all the predictors that they may
/// have, as in a solid cloud of sites.
pub(super) fn most_blocks_fail(Context { shape, matrix, budget, hopeless, .. }: &Context) -> bool {
    let (budget, mut workspace) = (budget / shape.blocks() as f64, Workspace::default());
    let mut votes = [0; 2];
    for block in (0..VOTERS).map(|nth| (2 * nth + 1) * shape.blocks_in(0) / (2 * VOTERS)) {
        let regression = Regressor::new(matrix, 0, &mut workspace).regress(block, budget);
        votes[usize::from(regression.is_ok_and(|it| it.unexplained <= hopeless * budget))] += 1;
        if votes.contains(&VOTERS.div_ceil(2)) {
            break;
        }
    }
    votes[0] > votes[1]
}
