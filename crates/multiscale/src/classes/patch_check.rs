//! The check's sums over a patch's variables: its columns of `U`, transposed, times the residuals.

use std::ops::Range;
use std::sync::Arc;

use check::{Moments, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Read, Step, TaskClass, announce, finish, inputs, sliced};
use graph::{Class, Failure, Held, Patch, Stage, Summary, Tile};
use problem::setup::Setup;
use ptg::{Form, Home, Slice};
use tile::{Dense, Intact, PANEL, Precision, QUAD, QUADS_IN_PANEL, TARGET_PANELS, Weights};

use super::columns::{Block, announced, blocks_of_pass, inputs_of_pass, within};
use super::images;
use crate::context::Context;

/// A step to see what the patch reaches, one for each span of its tier, and one to finish.
///
/// With `IMAGES` it belongs to the second pass, whose setup it then has. It repeats the first pass's work, and keeps the
/// [vectors](super::images) instead of their sums.
pub(super) struct PatchChecks<const IMAGES: bool>(pub Arc<Context>, pub Option<Arc<Setup>>);

pub(super) enum Task {
    /// Copy a slice of a span's residuals. It has some of the `quads` that the patch reaches, from the `first` on.
    Copy {
        quads: usize,
        first: usize,
        slice: Slice,
    },
    Measure(Arc<Patch>),
}

impl<const IMAGES: bool> TaskClass<1> for PatchChecks<IMAGES> {
    type Task = Task;
    type State = Option<Dense>;

    const CLASS: Class = if IMAGES { Class::PatchImages } else { Class::PatchCheck };

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.shape.patches_on(node, 0..self.0.shape.levels).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        if IMAGES { Stage::Basis } else { Stage::PatchCheck }.rank(patch, 0, 0)
    }

    fn steps(&self, [patch]: [usize; 1]) -> usize {
        self.spans(patch).len() + 2
    }

    fn inputs(&self, at: [usize; 1], step: usize) -> Inputs {
        match step.checked_sub(1).map(|nth| self.spans(at[0]).nth(nth)) {
            None => inputs([Class::Patch.at(at)]),
            Some(Some(span)) => inputs([Self::residual(span), Class::Patch.at(at)]),
            Some(None) => inputs_of_pass(&self.0.setup, at),
        }
    }

    /// So a patch waits only for the spans that it reaches.
    fn listed(&self, at @ [patch]: [usize; 1], inputs: &[&Summary]) -> Option<Vec<u32>> {
        let (shape, first, regressed) = (&self.0.shape, self.spans(patch).start, announced(inputs[0]));
        let steps =
            shape.spans_of_cells(shape.level_of(patch).0, &regressed.cells).map(|span| 1 + span - first);
        Some(steps.chain([self.steps(at) - 1]).map(|step| step as u32).collect())
    }

    /// The patch alone says which slices of the residuals it reads.
    fn standing_orders(&self, at: [usize; 1], _: usize, inputs: &[&Summary]) -> Vec<Read> {
        let [patch @ Summary::Patch(_)] = inputs else { return Vec::new() };
        let steps = self.listed(at, inputs).into_iter().flatten().map(|step| step as usize);
        let copying = steps.filter(|step| step + 1 < self.steps(at));
        copying.flat_map(|step| self.plan(at, step, &[&Summary::Something, patch]).named_reads()).collect()
    }

    fn plan(&self, [patch]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        let Some(nth) = step.checked_sub(1) else { return Plan::Skip };
        let [_, Summary::Patch(regressed)] = inputs else {
            return Plan::Run(Task::Measure(announced(inputs[0])));
        };
        let (shape, span) = (&self.0.shape, self.spans(patch).start + nth);
        let level = shape.level_of(patch).0;
        let (cells, first) = (shape.cells(level, span), shape.places(level, span).start * PANEL);
        let own = self.reached_in(patch, regressed, span);
        if own.is_empty() {
            return Plan::Skip;
        }
        let starts = regressed.reached[own.clone()]
            .iter()
            .map(|&quad| first + quad as usize * QUAD - cells.start * PANEL);
        let slice = Slice::new(starts.map(|start| start..start + QUAD));
        let reads = sliced(Self::residual(span), &slice);
        Plan::RunOn(Task::Copy { quads: regressed.reached.len(), first: own.start, slice }, reads)
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, [nth]: [usize; 1], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let setup = &self.0.setup;
        for step in steps {
            match step.task {
                Task::Copy { quads, first, slice } => {
                    let copies = open.get_or_insert_with(|| setup.zeros(quads.div_ceil(QUADS_IN_PANEL)));
                    for panel in 0..setup.panels() {
                        let columns = &mut copies.squares_mut(panel).as_flattened_mut()[first * QUAD..];
                        columns
                            .iter_mut()
                            .zip(step.operands[0].columns(slice, panel))
                            .for_each(|(to, from)| *to = *from);
                    }
                }
                Task::Measure(patch) => {
                    let residuals = open.as_ref().ok_or(Failure::Damaged)?;
                    let (mut sums, g, z) = self.measure(nth, patch, step.operands, residuals)?;
                    if let Some(second) = &self.1 {
                        let images = images::of(second, (1 << 32) + nth as u64, &g, &z);
                        return finish(Summary::Something, node.keep(images)?);
                    }
                    sums.moments.add(&Moments::of(&g, z, setup.data_vectors(), setup.deflated));
                    return announce(Summary::of_sums(sums));
                }
            }
        }
        Ok(None)
    }
}

impl<const IMAGES: bool> PatchChecks<IMAGES> {
    fn residual(span: usize) -> Tile {
        if IMAGES { Class::Residual.at([span]).of_other_pass() } else { Class::Residual.at([span]) }
    }

    fn spans(&self, patch: usize) -> Range<usize> {
        self.0.shape.spans_with(self.0.shape.level_of(patch).0)
    }

    /// Where the quads of a span are among those that a patch reaches.
    fn reached_in(&self, patch: usize, regressed: &Patch, span: usize) -> Range<usize> {
        let cells = self.0.shape.cells(self.0.shape.level_of(patch).0, span);
        within(&regressed.reached, cells.start * QUADS_IN_PANEL..cells.end * QUADS_IN_PANEL)
    }

    /// The patch's own sums, and its part of `[w G]` and of `U'` times the residuals.
    fn measure(
        &self,
        nth: usize,
        patch: &Patch,
        operands: &[Held],
        residuals: &Dense,
    ) -> Result<(Sums, Dense, Dense), Failure> {
        let (Context { setup, matrix, .. }, level) = (&*self.0, self.0.shape.level_of(nth).0);
        // The vectors have been through these rotations.
        patch.cells.iter().for_each(|&cell| matrix.note_use(level, [cell as usize]));
        matrix.check_what_was_used()?;
        // The fingerprint goes with the sums that it vouches for: after a loss, the audit may see a remade patch.
        let sums = if setup.deflated > 0 { Sums::default() } else { Sums::clone(&patch.sums) };
        if !patch.sums.is_intact() {
            return Err(Failure::Damaged);
        }
        let cells = patch.quads.len() * TARGET_PANELS;
        let (mut g, mut z) = (setup.zeros(cells), setup.zeros(cells));
        for (nth, Block { weights, probes, .. }) in
            blocks_of_pass(&self.0, (nth, patch), operands)?.enumerate()
        {
            let places = patch.places_among_reached(nth);
            for (panel, probes) in probes.chunks(TARGET_PANELS).enumerate() {
                let images = &mut z.squares_mut(panel).as_chunks_mut().0[nth];
                Weights::new(&weights).gather(residuals.squares(panel), &places, images);
                g.squares_mut(panel)[nth * TARGET_PANELS..][..TARGET_PANELS].copy_from_slice(probes);
            }
        }
        Ok((sums, g, z))
    }
}
