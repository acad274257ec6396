//! The regressions of a patch of blocks. They read no tile but for any kriging weights.

use std::ops::Range;
use std::sync::Arc;

use check::Sums;
use geometry::Hierarchy;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, finish, inputs};
use graph::{Class, Patch, Stage, Summary};
use itertools::Itertools;
use problem::predictors::Choice;
use ptg::{Form, Home};
use tile::{Original, Precision, QUADS_IN_PANEL};

use super::band::{self, gathered};
use super::columns::{announced, pack};
use super::weights::{self, Intake};
use crate::context::Context;
use crate::regress::{Regressor, Workspace};
use crate::shape::Shape;

pub(super) struct Patches(pub Arc<Context>);

/// The finest patches of at least so many of a node's sites are left for the time that the upper levels spend waiting.
const LATE_SITES: usize = 8_192;
/// In a gang, so is one of this many parts of them. Other nodes may borrow those.
const LATE_PARTS: usize = 3;
/// The near pairs of level 1 above more early sites than this would not all be kept until they are read.
const MOST_EARLY_SITES: usize = 400_000;

/// A node's finest patches that go before level 1, and the others. The smooth quads of the first are
/// [handed up](crate::matrix::Maker::handing_up) while they are at hand, where level 1 would make them from the entries again.
fn early_and_late(shape: &Shape, node: usize) -> [Range<usize>; 2] {
    let all = shape.patches_of_node(0, node);
    let sites_in_each = shape.patch(0).1.len() * Hierarchy::sites_in_cell(1);
    let late = (LATE_SITES / sites_in_each).max(if shape.nodes > 1 { all.len() / LATE_PARTS } else { 0 });
    let most = if shape.has_early_patches { MOST_EARLY_SITES / sites_in_each } else { 0 };
    let middle = all.start + all.len().saturating_sub(late).min(most);
    [all.start..middle, middle..all.end]
}

/// About the share of the finest patches that are [early](early_and_late).
pub(crate) fn early_share(shape: &Shape) -> f64 {
    let [early, late] = early_and_late(shape, 0).map(|patches| patches.len());
    early as f64 / (early + late).max(1) as f64
}

fn is_early(shape: &Shape, patch: usize) -> bool {
    early_and_late(shape, shape.home_of_patch(patch).node)[0].contains(&patch)
}

fn is_late(shape: &Shape, patch: usize) -> bool {
    is_finest(shape, patch) && !is_early(shape, patch)
}

/// A node's patches in order of [rank]. All levels above level 1 wait for what that hands up, so it follows the early patches,
/// unless [its bands do](Shape::bands_go_first). The rest of the finest level waits for nothing, and fills the time.
pub(super) fn in_order(shape: &Shape, node: usize) -> impl Iterator<Item = usize> + Send + use<> {
    let (low, [early, late]) =
        (if shape.bands_go_first() { 2 } else { 1 }.min(shape.levels), early_and_late(shape, node));
    early.chain(shape.patches_on(node, (low..shape.levels).chain(1..low))).chain(late)
}

/// Of a patch's regressions, and of the tasks that follow them at once.
pub(super) fn rank(shape: &Shape, patch: usize, least: usize) -> u64 {
    match shape.level_of(patch).0 {
        0 if is_early(shape, patch) => Stage::EarlyPatches.rank(0, patch, least),
        0 => Stage::FinestPatches.rank(1, patch, least),
        1 if shape.bands_go_first() => Stage::FinestPatches.rank(0, patch, least),
        1 => band::rank(0, 0, patch, least),
        _ => Stage::UpperPatches.rank(0, patch, least),
    }
}

/// A task on such a patch needs no near pairs, so another node can do it as quickly as the patch's own.
pub(super) fn is_finest(shape: &Shape, patch: usize) -> bool {
    shape.level_of(patch).0 == 0
}

/// The share of its node's patches of its level and its stage that come before a patch.
pub(super) fn progress(shape: &Shape, patch: usize) -> f64 {
    let node = shape.home_of_patch(patch).node;
    let finest = early_and_late(shape, node).into_iter().find(|patches| patches.contains(&patch));
    let own = finest.unwrap_or_else(|| shape.patches_of_node(shape.level_of(patch).0, node));
    (patch - own.start) as f64 / own.len() as f64
}

impl TaskClass<1> for Patches {
    /// The kriging weights that the node lacks.
    type Task = Vec<Intake>;
    type State = ();

    const CLASS: Class = Class::Patch;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        in_order(&self.0.shape, node).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        rank(&self.0.shape, patch, 0)
    }

    fn progress(&self, [patch]: [usize; 1]) -> f64 {
        progress(&self.0.shape, patch)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at @ [patch]: [usize; 1], _: usize) -> Inputs {
        let (level, node) = (self.0.shape.level_of(patch).0, self.home(at).node);
        match level {
            _ if is_late(&self.0.shape, patch) => weights::of_patch(&self.0, patch),
            0 | 1 => inputs(weights::gathered(&self.0, node)),
            _ => inputs(gathered(0, level, node)),
        }
    }

    fn plan(&self, [patch]: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let lacking = is_late(&self.0.shape, patch).then(|| weights::lacking(&self.0, patch, inputs));
        let (intakes, reads) = lacking.unwrap_or_default();
        Plan::RunOn(intakes, reads)
    }

    fn may_lend(&self, at @ [patch]: [usize; 1]) -> bool {
        is_late(&self.0.shape, patch)
            || is_finest(&self.0.shape, patch) && self.inputs(at, 0).is_empty()
            || self.0.shape.level_of(patch).0 == 1 && self.0.shape.bands_go_first()
    }

    fn backlog_to_lend(&self, [patch]: [usize; 1]) -> usize {
        if is_finest(&self.0.shape, patch) { 0 } else { 3 }
    }

    /// Its readers live where it does, so it travels only to a node that has borrowed one of them.
    fn bytes(&self, _: [usize; 1], _: Form<Precision>, summary: &Summary) -> u64 {
        announced(summary).bytes
    }

    fn run(&self, node: &Node, [patch]: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        steps[0]
            .task
            .iter()
            .zip(steps[0].operands)
            .try_for_each(|(intake, tile)| intake.adopt(&self.0, tile))?;
        let Context { setup, basis, shape, budget, matrix, .. } = &*self.0;
        let (level, blocks) = shape.patch(patch);
        let count = blocks.len();
        let levels = if is_early(shape, patch) { 0..shape.levels } else { self.0.foreseen_with(level) };
        self.0.fetch_predictors(self.home([patch]).node, levels)?;
        let maker = self.0.maker(0, patch);
        let (mut packed, mut quads, mut sums) = (Vec::new(), Vec::new(), Sums::default());
        // Level 1's readers must be known, or its near pairs would be kept without the details that they read, and be made again.
        let mut hand_up = is_early(shape, patch)
            .then(|| self.0.maker_of_level(0, 1, shape.home_of_patch(patch).node).handing_up(blocks.clone()));
        let mut choice = Choice { level, blocks: Vec::new() };
        node.memory.workspaces().lend(|workspace: &mut Workspace| {
            workspace.suit(self.0.insists || basis.is_solid_in_time);
            let (each, mut unexplained, mut precision) =
                (budget / shape.blocks() as f64, 0.0, Precision::F32);
            for block in blocks {
                let view = maker.view(level);
                let mut regressor = Regressor::new(&view, workspace, &mut precision);
                let regression = match setup.predictors.kept(level, block) {
                    Some(kept) => regressor.regress_on(kept, block, each),
                    None => regressor.regress(block, each),
                };
                let regression = regression.map_err(|_| self.0.give_up())?;
                if setup.predictors.are_handed_on() && regression.unexplained.is_some() {
                    choice.blocks.push((block, regressor.to_keep(&regression, each)));
                }
                unexplained += regression.unexplained.unwrap_or(0.0);
                if unexplained > self.0.hopeless * budget {
                    return Err(self.0.give_up());
                }
                self.0.is_worth_going_on()?;
                node.memory.check()?;
                node.count_regression(regression.cost);
                sums.checksum = sums.checksum.wrapping_add(pack(&self.0, level, &regression, &mut packed));
                if quads.is_empty() {
                    packed.reserve(packed.len() * count * 5 / 4);
                }
                let mass = |cell| basis.mass(level, [cell; 2]);
                sums.sensitivity.add_regressions(&basis.levels[..=level], mass, &regression.groups);
                sums.moments.add_known_trace(regression.trace);
                sums.by_weights += regression.logdet;
                sums.by_checksums += regression.logdet_again;
                sums.sensitivity.add_rounding_of_sums(level, regression.rounding);
                sums.sensitivity.add_rounding_of_matrix(level, regression.errors.rounding);
                sums.expanded += regression.errors.expansions;
                sums.unmatched += regression.fingerprint;
                sums.flops += regression.cost.flops;
                quads.push(regression.quads);
                hand_up.iter_mut().for_each(|hand_up| hand_up(block));
            }
            Ok(())
        })?;
        // A node that has borrowed the patch has no later task that would.
        matrix.check_what_was_used()?;
        let reached: Arc<[u32]> = quads.iter().flatten().copied().sorted_unstable().dedup().collect();
        self.0.note_predictors(patch, &quads);
        maker.release_patch(level, patch);
        self.0.note_done(0, patch);
        let cells = reached.iter().map(|quad| quad / QUADS_IN_PANEL as u32).dedup().collect();
        let tile = Original::of_bytes(&packed);
        node.memory.take(tile.bytes() as u64)?;
        finish(
            Summary::Patch(Arc::new(Patch {
                quads,
                reached,
                cells,
                sums: sums.into(),
                bytes: tile.bytes() as u64,
                choice: Arc::new(choice),
                checksum: tile.whole().seal(),
            })),
            tile,
        )
    }
}
