//! Making the [kriging weights](crate::influence) of each span once for the whole gang.
//!
//! A node makes the two finest levels of the basis for its halo, which has several times its own sites. Rotations and moments
//! take about as long to make as to receive, but these weights take five times as long. A node that borrows a patch is sent
//! them too, since they take three times as long as its regressions. A node makes any that it still lacks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use geometry::{Hierarchy, SIBLINGS};
use graph::class::{
    Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, columns_in, finish, inputs, sliced,
};
use graph::{Class, Failure, Held, LikelihoodGraph, Records, Selection, Stage, Summary, Tile};
use itertools::Itertools;
use ptg::{Form, Home, MAX_INPUTS};
use tile::Precision;

use crate::context::Context;
use crate::influence::Influence;
use crate::reach::within_hops;
use crate::shape::FIRST_SHARED;

/// The halo goes this many hops of the first shared level from a node's spans, among later cells and among earlier ones. Near
/// pairs go further than predictors, but only backwards.
const HOPS: [u8; 2] = [3, 5];

pub(super) fn add_to(graph: &mut LikelihoodGraph, context: &Arc<Context>) {
    if let Some(influence) = shared(context) {
        graph.add(OfSpan(context.clone(), influence.clone()));
        let wanted = (0..context.shape.nodes).map(|_| OnceLock::new()).collect();
        graph.add(OfHalo { context: context.clone(), wanted });
    }
}

fn shared(Context { basis, shape, .. }: &Context) -> Option<&Arc<Influence>> {
    basis.influence.as_ref().filter(|_| shape.nodes > 1 && shape.levels > FIRST_SHARED)
}

/// The tile that a node's tasks wait for before they read the basis of its halo, if there is one.
pub(super) fn gathered(context: &Context, node: usize) -> Option<Tile> {
    shared(context).map(|_| Class::HaloWeights.at([node]))
}

/// The blocks of the finest level in a span, but for those of mere padding.
fn blocks(Context { shape, .. }: &Context, span: usize) -> Range<usize> {
    let (all, end) = (shape.cells(1, span), shape.n.div_ceil(Hierarchy::sites_in_cell(1)));
    all.start.min(end)..all.end.min(end)
}

/// By span, some of its cells of the first shared level.
type Wanted = BTreeMap<usize, Vec<usize>>;

fn by_span(Context { shape, .. }: &Context, cells: impl Iterator<Item = usize>) -> Wanted {
    let each = shape.spans.size / Hierarchy::sites_in_cell(FIRST_SHARED);
    cells.into_group_map_by(|cell| cell / each).into_iter().collect()
}

/// The cells that a patch of the finest level is likely to read, in as many spans as a task can have for inputs.
fn round_patch(context @ Context { shape, basis, .. }: &Context, patch: usize) -> Vec<(usize, Vec<usize>)> {
    if shared(context).is_none() {
        return Vec::new();
    }
    let own = shape.patch(patch).1.map(|block| block / SIBLINGS).dedup();
    let mut spans = by_span(context, within_hops(&basis.levels[FIRST_SHARED], own, 1).into_keys());
    // A node's first patch fills the time until the weights of its halo arrive, so it waits for no other node.
    let node = shape.home_of_patch(patch).node;
    if patch == 0 || shape.home_of_patch(patch - 1).node != node {
        spans.retain(|&span, _| shape.spans.home(span).node == node);
    }
    spans.into_iter().sorted_by_key(|(_, cells)| Reverse(cells.len())).take(MAX_INPUTS).collect()
}

/// The tiles with the weights of those cells, if weights are shared.
pub(super) fn of_patch(context: &Context, patch: usize) -> Inputs {
    inputs(round_patch(context, patch).into_iter().map(|(span, _)| Class::Weights.at([span])))
}

/// What a node takes of those tiles, given their `summaries`. There is an intake for each read.
pub(super) fn lacking(context: &Context, patch: usize, summaries: &[&Summary]) -> (Vec<Intake>, Reads) {
    let of_span = |((span, cells), summary): ((usize, Vec<usize>), &&Summary)| {
        let (intake, mut reads) = Intake::of(context, (span, &cells), summary)?;
        Some((intake, reads.pop()?))
    };
    round_patch(context, patch).into_iter().zip(summaries).filter_map(of_span).unzip()
}

/// Some blocks of one span, and their records.
pub(super) struct Intake(Vec<usize>, Selection);

impl Intake {
    /// The blocks under some `cells`, but for those that the node has. A span of mere padding has no records.
    fn of(context: &Context, (span, cells): (usize, &[usize]), summary: &Summary) -> Option<(Self, Reads)> {
        let influence = shared(context).filter(|_| matches!(summary, Summary::Records(_)))?;
        let is_wanted = |&block: &usize| cells.contains(&(block / SIBLINGS)) && !influence.has(block);
        let wanted = Vec::from_iter(blocks(context, span).filter(is_wanted));
        let selection =
            Selection::new(summary.words().zip(blocks(context, span).map(|it| wanted.contains(&it))));
        let reads = sliced(Class::Weights.at([span]), &selection.slice);
        Some((Self(wanted, selection), reads))
    }

    /// Keeps their weights with the basis.
    pub fn adopt(&self, context: &Context, tile: &Held) -> Result<(), Failure> {
        let (influence, order) = (shared(context).expect("there is such a tile"), &context.basis.order);
        self.1.read(tile, |records| {
            let adopt = |(&block, record): (&usize, &&[u8])| influence.adopt(order, block, record);
            self.0.iter().zip(records).try_for_each(adopt).ok_or(Failure::Damaged)
        })
    }
}

/// It has a record for each of the [`blocks`] of a span.
struct OfSpan(Arc<Context>, Arc<Influence>);

impl TaskClass<1> for OfSpan {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Weights;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.shape.spans.of_node(node).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.0.shape.spans.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Weights.rank(0, span, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, _: [usize; 1], _: usize) -> Inputs {
        Inputs::new()
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, _: [usize; 1], form: Form<Precision>, summary: &Summary) -> u64 {
        Records::size(columns_in(&form, Records::columns(summary.words().sum())))
    }

    fn run(&self, node: &Node, [span]: [usize; 1], (): &mut (), _: &[Step<()>]) -> Ran {
        let (basis, mut records) = (&self.0.basis, Records::default());
        let push = |block| records.push(|to| self.1.record(&basis.order, &basis.levels[0], block, to)) as u32;
        let words = blocks(&self.0, span).map(push).collect();
        let Some(tile) = records.finish() else { return announce(Summary::Nothing) };
        node.memory.take(tile.bytes() as u64)?;
        finish(Summary::Records(words), tile)
    }
}

/// What one node takes of the others' weights: a step to begin, one for each of their spans that it reads, and one to finish.
struct OfHalo {
    context: Arc<Context>,
    /// By node.
    wanted: Vec<OnceLock<Wanted>>,
}

impl OfHalo {
    /// The cells round a node's spans, and under its branches.
    fn wanted(&self, node: usize) -> &Wanted {
        self.wanted[node].get_or_init(|| {
            let Context { shape, basis, .. } = &*self.context;
            let (spans, each) =
                (shape.spans.of_node(node), shape.spans.size / Hierarchy::sites_in_cell(FIRST_SHARED));
            let [start, end] =
                [spans.start, spans.end].map(|span| shape.cells_in(FIRST_SHARED).min(span * each));
            let round = within_hops(&basis.levels[FIRST_SHARED], start..end, HOPS[1]).into_iter();
            let round = round.filter(|&(cell, hops)| hops > 0 && hops <= HOPS[usize::from(cell < start)]);
            let in_branch = SIBLINGS.pow((shape.levels - FIRST_SHARED) as u32);
            let has_branch = start.next_multiple_of(in_branch) < end;
            let under_branch = (end..end.next_multiple_of(in_branch)).filter(|_| has_branch);
            by_span(&self.context, round.map(|(cell, _)| cell).chain(under_branch))
        })
    }

    fn of_step(&self, node: usize, step: usize) -> Option<(&usize, &Vec<usize>)> {
        self.wanted(node).iter().nth(step.checked_sub(1)?)
    }
}

impl TaskClass<1> for OfHalo {
    /// The last step has none.
    type Task = Option<Intake>;
    type State = ();

    const CLASS: Class = Class::HaloWeights;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        std::iter::once([node])
    }

    fn home(&self, [node]: [usize; 1]) -> Home {
        Home { node, strand: 0 }
    }

    fn rank(&self, [node]: [usize; 1]) -> u64 {
        Stage::Weights.rank(1, node, 0)
    }

    fn steps(&self, [node]: [usize; 1]) -> usize {
        self.wanted(node).len() + 2
    }

    fn inputs(&self, [node]: [usize; 1], step: usize) -> Inputs {
        inputs(self.of_step(node, step).map(|(&span, _)| Class::Weights.at([span])))
    }

    /// The slice leaves out what the node has kept from earlier evaluations.
    fn plan(&self, at @ [node]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let of_span =
            |(&span, cells): (&usize, &Vec<usize>)| Intake::of(&self.context, (span, cells), inputs[0]);
        match self.of_step(node, step).and_then(of_span) {
            Some((intake, reads)) => Plan::RunOn(Some(intake), reads),
            None if step + 1 == self.steps(at) => Plan::Run(None),
            None => Plan::Skip,
        }
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, _: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            let Some(intake) = step.task else { return announce(Summary::Nothing) };
            step.operands.iter().try_for_each(|tile| intake.adopt(&self.context, tile))?;
        }
        Ok(None)
    }
}
