//! How hard one point of one dataset is, from a few of its regressions.

use method::{Difficulty, Extent};
use tile::{Precision, QUAD};

use super::context::Context;
use super::hopeless::not_worth_starting;
use super::matrix::Maker;
use super::regress::{MOST_PREDICTORS, Regressor, Workspace};

/// Blocks tried at the finest level. Each level above has a quarter as many, and they take far longer.
const BLOCKS: usize = 48;
/// Blocks that vote on whether the method is worth starting. A few hard ones are no reason to give way.
const VOTERS: usize = 5;
/// Levels tried. One block of a higher one stands on most of the sites, and all of them are little of the work.
const LEVELS: usize = 3;
/// The blocks and the levels in a solid in time, where one block above the finest level takes seconds by itself.
const IN_TIME: [usize; 2] = [16, 2];
/// The variables in a regression of the benchmark cases, to which the forecast's constants are fitted.
const USUAL_ORDER: f64 = 540.0;
/// A mixed block takes as long as another with this many times its variables, since they reach further.
const MIXED: f64 = 1.5;
/// A regression's time grows with this power of its variables: a cube to factor them, and a square to choose them.
pub(super) const POWER: f64 = 2.5;

/// From a few blocks of each level. Nothing if the method is likely to give way.
pub(super) fn measure(
    Context { setup, basis, shape, matrix, budget: whole_budget, .. }: &Context,
) -> Option<Difficulty> {
    let budget = whole_budget / shape.blocks() as f64;
    let (is_in_space, probes) = (basis.order.sites.parts_used() > 2, Some(setup.probes.count));
    let is_stack_of_planes = basis.order.sites.is_stacked() && !setup.covariance.model().has_time();
    let is_cloud = Extent::of(&basis.order.sites) == Extent::Cloud && !is_stack_of_planes;
    let mut difficulty =
        Difficulty { is_in_space, is_cloud, is_in_time: basis.is_solid_in_time, probes, ..Difficulty::USUAL };
    let (mut workspace, mut unexplained) = (Workspace::default(), 0.0);
    workspace.suit(basis.is_solid_in_time && shape.n >= geometry::stored::FEWEST_STORED);
    let [most_blocks, levels] = if basis.is_solid_in_time { IN_TIME } else { [BLOCKS, LEVELS] };
    for level in 0..shape.levels.min(levels) {
        let (blocks, mut cost) = (shape.blocks_in(level), 0.0);
        let tried = (most_blocks >> (2 * level)).clamp(1, blocks);
        for block in (0..tried).map(|nth| (2 * nth + 1) * blocks / (2 * tried)) {
            let regression = Regressor::new(
                &Maker { matrix, readers: None }.view(level),
                &mut workspace,
                &mut Precision::F32,
            )
            .regress(block, budget)
            .ok()?;
            let dearer = if matrix.is_mixed(level, [block; 2]) { MIXED } else { 1.0 };
            cost += (dearer * (regression.quads.len() * QUAD) as f64 / USUAL_ORDER).powf(POWER);
            unexplained += regression.unexplained? * blocks as f64 / tried as f64;
        }
        difficulty.sizes[level..].fill((cost / tried as f64).powf(POWER.recip()));
    }
    (unexplained < not_worth_starting(&basis.order.sites) * whole_budget).then_some(difficulty)
}

/// That of an attempt that [insists](method::Job::insists), if its blocks take most of the predictors that they may.
pub(super) fn utmost() -> Difficulty {
    let size = 0.75 * (MOST_PREDICTORS[1] * QUAD) as f64 / USUAL_ORDER;
    Difficulty { sizes: [size; _], is_in_space: true, is_cloud: true, ..Difficulty::USUAL }
}

/// Whether most of a few blocks of the finest level stay far over their budget with all the predictors that they may
/// have, as in a solid cloud of sites.
pub(super) fn most_blocks_fail(Context { basis, shape, matrix, budget, .. }: &Context) -> bool {
    let (budget, mut workspace) = (budget / shape.blocks() as f64, Workspace::default());
    let (mut votes, most) = ([0; 2], not_worth_starting(&basis.order.sites) * budget);
    for block in (0..VOTERS).map(|nth| (2 * nth + 1) * shape.blocks_in(0) / (2 * VOTERS)) {
        let view = Maker { matrix, readers: None }.view(0);
        let regression = Regressor::new(&view, &mut workspace, &mut Precision::F32).regress(block, budget);
        votes[usize::from(regression.is_ok_and(|it| it.unexplained <= Some(most)))] += 1;
        if votes.contains(&VOTERS.div_ceil(2)) {
            break;
        }
    }
    votes[0] > votes[1]
}
