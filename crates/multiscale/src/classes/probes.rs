//! `X = U [w G]`: what each patch gives to the quads that it reaches, and the sum of those on each span.

use std::ops::Range;
use std::sync::Arc;

use graph::class::{
    Inputs, Node, Plan, Ran, Read, Step, TaskClass, columns_in, doubles, finish, inputs, sliced,
};
use graph::{Class, Held, Patch, Seal, Stage, Summary};
use operator::add;
use ptg::{Form, Home, Slice};
use tile::{Dense, PANEL, Precision, QUAD, QUADS_IN_PANEL, Weights};

use super::columns::{Block, announced, blocks_of_pass, inputs_of_pass, within};
use super::patch;
use super::strays::Near;
use crate::context::Context;
use crate::wavelets;

pub(super) struct OfPatch(pub Arc<Context>);

impl TaskClass<1> for OfPatch {
    type Task = Arc<Patch>;
    type State = ();

    const CLASS: Class = Class::PatchProbes;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        patch::in_order(&self.0.shape, node).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        patch::rank(&self.0.shape, patch, 1)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Probes.end()
    }

    fn is_local(&self, _: [usize; 1]) -> bool {
        true
    }

    fn progress(&self, [patch]: [usize; 1]) -> f64 {
        patch::progress(&self.0.shape, patch)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs_of_pass(&self.0.setup, at)
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Arc<Patch>> {
        Plan::Run(announced(inputs[0]))
    }

    fn bytes(&self, _: [usize; 1], form: Form<Precision>, summary: &Summary) -> u64 {
        doubles(self.0.setup.vectors(), columns_in(&form, summary.parts().len() * QUAD))
    }

    fn run(&self, node: &Node, [nth]: [usize; 1], (): &mut (), steps: &[Step<Arc<Patch>>]) -> Ran {
        let (setup, patch) = (&self.0.setup, steps[0].task);
        // Of most cells only the smooth quad is reached.
        let reached = patch.reached.clone();
        let mut product = setup.zeros(reached.len().div_ceil(QUADS_IN_PANEL));
        let blocks = blocks_of_pass(&self.0, (nth, patch), steps[0].operands)?;
        for (nth, Block { weights, probes, .. }) in blocks.enumerate() {
            let places = patch.places_among_reached(nth);
            for (panel, probes) in probes.as_chunks().0.iter().enumerate() {
                Weights::new(&weights).scatter(probes, &places, product.squares_mut(panel));
            }
        }
        finish(Summary::Parts { parts: reached, sums: None }, node.keep(product)?)
    }
}

/// What the spans of other nodes read of a patch's product. Only this must be kept for a repair.
pub(super) struct Sent(pub OfPatch);

impl TaskClass<1> for Sent {
    /// Some quads, which are this slice of the input.
    type Task = (Arc<[u32]>, Slice);
    type State = ();

    const CLASS: Class = Class::SentProbes;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        let has_readers = self.0.0.shape.nodes > 1;
        self.0.range(node).filter(move |_| has_readers)
    }

    fn home(&self, at: [usize; 1]) -> Home {
        self.0.home(at)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        patch::rank(&self.0.0.shape, patch, 2)
    }

    fn last_reader(&self, at: [usize; 1]) -> u64 {
        self.0.last_reader(at)
    }

    fn progress(&self, at: [usize; 1]) -> f64 {
        self.0.progress(at)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::PatchProbes.at(at)])
    }

    fn plan(&self, at @ [patch]: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let (shape, node, quads) = (&self.0.0.shape, self.home(at).node, inputs[0].parts());
        let level = shape.level_of(patch).0;
        let cells = Vec::from_iter(quads.iter().map(|quad| quad / QUADS_IN_PANEL as u32));
        let spans = shape.spans_of_cells(level, &cells).filter(|&span| shape.home_of_span(span).node != node);
        let runs = Vec::from_iter(spans.map(|span| within(quads, quads_of(shape.cells(level, span)))));
        if runs.is_empty() {
            return Plan::Conclude(Summary::Nothing);
        }
        let slice = Slice::new(runs.iter().map(|run| run.start * QUAD..run.end * QUAD));
        Plan::Run((runs.into_iter().flatten().map(|nth| quads[nth]).collect(), slice))
    }

    /// An order names a run of quads, and is sent the columns of those that the tile has.
    fn fill(&self, _: [usize; 1], order: Form<Precision>, summary: &Summary) -> Option<Form<Precision>> {
        let Form::Sliced(quads) = order else { return Some(order) };
        let own = within(summary.parts(), quads.runs().next()?);
        (!own.is_empty()).then(|| Form::Sliced(columns_of(own)))
    }

    fn bytes(&self, at: [usize; 1], form: Form<Precision>, summary: &Summary) -> u64 {
        self.0.bytes(at, form, summary)
    }

    fn run(&self, node: &Node, _: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let (setup, (quads, slice)) = (&self.0.0.setup, steps[0].task);
        let mut sent = setup.zeros(quads.len().div_ceil(QUADS_IN_PANEL));
        for panel in 0..setup.panels() {
            let columns = sent.squares_mut(panel).as_flattened_mut().iter_mut();
            columns.zip(steps[0].operands[0].columns(slice, panel)).for_each(|(to, from)| *to = *from);
        }
        finish(Summary::Parts { parts: quads.clone(), sums: None }, node.keep(sent)?)
    }
}

/// A step to begin, one for each patch near the span and each tile above it, one to list its [strays](super::strays), one for
/// each patch that may be among those, and one to finish. A finished tile has vectors on the cells of the span's first level.
pub(super) struct OnSpan(pub Arc<Context>, pub Arc<Near>);

pub(super) enum Task {
    /// Add some quads of a level, which are this slice of the input.
    Add { level: usize, quads: Vec<u32>, slice: Slice },
    /// Go from the wavelet basis to the first level.
    Synthesize,
}

impl TaskClass<1> for OnSpan {
    type Task = Task;
    type State = Option<Dense>;

    const CLASS: Class = Class::Probes;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        let shape = self.0.shape;
        shape.first_levels().rev().flat_map(move |level| shape.spans_of_node(level, node)).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.0.shape.home_of_span(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        match self.0.shape.levels_of(span) {
            levels if levels.start == 0 => Stage::Probes.rank(1, span, 0),
            levels => Stage::UpperProbes.rank(1 + self.0.shape.levels - levels.end, span, 0),
        }
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, at @ [span]: [usize; 1]) -> usize {
        self.gate(at) + self.patches(span).len() + 2
    }

    fn inputs(&self, at @ [span]: [usize; 1], step: usize) -> Inputs {
        let (shape, near, (class, above)) = (&self.0.shape, self.1.patches(span), self.above(span));
        let of_patch = |patch| match shape.home_of_patch(patch).node == self.home(at).node {
            true => Class::PatchProbes.at([patch]),
            false => Class::SentProbes.at([patch]),
        };
        inputs(match step.checked_sub(self.gate(at)) {
            None if step == 0 => None,
            None if step <= near.len() => Some(of_patch(near[step - 1])),
            None => Some(class.at([above.start + step - 1 - near.len()])),
            Some(0) => Some(Class::Strays.at([shape.levels_of(span).start, shape.nodes])),
            Some(later) => self.patches(span).nth(later - 1).map(of_patch),
        })
    }

    fn gate(&self, [span]: [usize; 1]) -> usize {
        1 + self.1.patches(span).len() + self.above(span).1.len()
    }

    fn listed(&self, at @ [span]: [usize; 1], inputs: &[&Summary]) -> Option<Vec<u32>> {
        let [Summary::Strays(all)] = inputs else { return None };
        let (gate, first) = (self.gate(at) as u32, self.patches(span).start as u32);
        let own =
            all[all.partition_point(|it| it[0] < span as u32)..].iter().take_while(|it| it[0] == span as u32);
        Some(own.map(|[_, patch]| gate + 1 + patch - first).chain([self.steps(at) as u32 - 1]).collect())
    }

    /// Of the patches near the span, as [`Sent::fill`] reads them, and of the tiles above it.
    fn standing_orders(&self, at @ [span]: [usize; 1], planned: usize, _: &[&Summary]) -> Vec<Read> {
        if planned > 0 {
            return Vec::new();
        }
        let (shape, near) = (&self.0.shape, self.1.patches(span));
        let is_sent = |&&patch: &&usize| shape.home_of_patch(patch).node != self.home(at).node;
        let order = |&patch: &usize| {
            let quads = quads_of(shape.cells(shape.level_of(patch).0, span));
            (Class::SentProbes.at([patch]), Form::Sliced(Slice::new([quads])))
        };
        let above = (1 + near.len()..self.gate(at))
            .flat_map(|step| self.plan(at, step, &[&Summary::Something]).named_reads());
        near.iter().filter(is_sent).map(order).chain(above).collect()
    }

    fn plan(&self, [span]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        let (shape, index) = (&self.0.shape, || self.inputs([span], step)[0].indices::<1>()[0]);
        let (level, quads) = match inputs {
            [] if step > 0 => return Plan::Run(Task::Synthesize),
            [] | [Summary::Strays(_) | Summary::Nothing] => return Plan::Skip,
            [Summary::Parts { parts, .. }] => (shape.level_of(index()).0, parts.clone()),
            _ => {
                let (level, tile) = (shape.levels_of(span).end, index());
                let cells =
                    if level == shape.levels { shape.coarse_cells(tile) } else { shape.cells(level, tile) };
                (level, quads_of(cells).map(|quad| quad as u32).collect())
            }
        };
        let own = within(&quads, quads_of(shape.cells(level, span)));
        if own.is_empty() {
            return Plan::Skip;
        }
        let slice = columns_of(own.clone());
        let reads = sliced(self.inputs([span], step)[0], &slice);
        Plan::RunOn(Task::Add { level, quads: quads[own].to_vec(), slice }, reads)
    }

    fn bytes(&self, [span]: [usize; 1], form: Form<Precision>, _: &Summary) -> u64 {
        let Context { setup, shape, .. } = &*self.0;
        doubles(
            setup.vectors(),
            columns_in(&form, shape.cells(shape.levels_of(span).start, span).len() * PANEL),
        )
    }

    fn run(&self, node: &Node, [span]: [usize; 1], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let Context { setup, shape, .. } = &*self.0;
        let sums = open.get_or_insert_with(|| setup.zeros(shape.squares_of(span)));
        for step in steps {
            match step.task {
                Task::Add { level, quads, slice } => {
                    self.add(span, *level, quads, (&step.operands[0], slice), sums)
                }
                Task::Synthesize => {
                    if shape.levels_of(span).start == 0 {
                        self.0.make_room();
                    }
                    return Seal::finish(node.keep(self.synthesize(span, sums))?);
                }
            }
        }
        Ok(None)
    }
}

impl OnSpan {
    /// Those of a tier are numbered together.
    fn patches(&self, span: usize) -> Range<usize> {
        let all = self.0.shape.levels_of(span).map(|level| self.0.shape.patches_of(level));
        all.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).expect("a tier has a level")
    }

    /// The tiles that have the span's smoothest variables: of the next tier, or of the coarse solution.
    fn above(&self, span: usize) -> (Class, Range<usize>) {
        let shape = &self.0.shape;
        match shape.levels_of(span).end {
            level if level == shape.levels => (Class::Back, shape.coarse_rows_of(span)),
            level => (Class::Probes, shape.spans_over(level, shape.cells(level, span))),
        }
    }

    fn add(
        &self,
        span: usize,
        level: usize,
        quads: &[u32],
        (tile, slice): (&Held, &Slice),
        sums: &mut Dense,
    ) {
        let Context { setup, shape, .. } = &*self.0;
        let (own, first) = (quads_of(shape.cells(level, span)), quads_of(shape.places(level, span)).start);
        for panel in 0..setup.panels() {
            let (sums, mut given) = (sums.squares_mut(panel).as_flattened_mut(), tile.columns(slice, panel));
            for &quad in quads {
                let sums = &mut sums[(first + quad as usize - own.start) * QUAD..][..QUAD];
                sums.iter_mut().zip(&mut given).for_each(|(sum, given)| add(sum, given));
            }
        }
    }

    fn synthesize(&self, span: usize, sums: &Dense) -> Dense {
        let Context { setup, shape, basis, .. } = &*self.0;
        let levels = shape.levels_of(span);
        let cells = shape.cells(levels.start, span);
        let mut x = setup.zeros(cells.len());
        for panel in 0..setup.panels() {
            let of_level = |level| sums.squares(panel)[shape.places(level, span)].to_vec();
            let all = (levels.start..=levels.end).map(of_level).collect();
            x.squares_mut(panel).copy_from_slice(&wavelets::synthesize(
                basis,
                levels.clone(),
                cells.start,
                all,
            ));
        }
        x
    }
}

fn columns_of(quads: Range<usize>) -> Slice {
    Slice::new(std::iter::once(quads.start * QUAD..quads.end * QUAD))
}

fn quads_of(cells: Range<usize>) -> Range<usize> {
    cells.start * QUADS_IN_PANEL..cells.end * QUADS_IN_PANEL
}
