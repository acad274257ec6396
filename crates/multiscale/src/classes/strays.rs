//! Which patches reach each span.
//!
//! That is known only once the regressions are finished, and no rule of distance bounds it. So a span waits for the patches
//! [near](Near) it, and the gang lists the few others that reach it, its *strays*. No span then has to hear from every patch.

use std::sync::{Arc, Mutex, PoisonError};

use geometry::SIBLINGS;
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use graph::{Class, Patch, Stage, Summary};
use itertools::Itertools;
use ptg::{Form, Home, ROUTINE};
use rustc_hash::FxHashMap;
use tile::Precision;

use crate::context::Context;
use crate::reach::within_hops;
use crate::shape::FIRST_SHARED;

/// By level, up to how many hops from a span a patch is near it. The two finest levels count those of the next, as a node has
/// no others at hand.
const HOPS: [u8; 4] = [1, 3, 6, 8];

/// The patches of each span's tier that are likely to reach it. They do not depend on the gang.
pub(super) struct Near {
    pub context: Arc<Context>,
    lists: Mutex<FxHashMap<usize, Arc<[usize]>>>,
}

impl Near {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        Arc::new(Self { context, lists: Mutex::default() })
    }

    /// The finest patches are made last, and come last.
    pub fn patches(&self, span: usize) -> Arc<[usize]> {
        let Context { shape, basis, .. } = &*self.context;
        let of_level = |level: usize| {
            let by = level.max(FIRST_SHARED);
            let Some(cells) = basis.levels.get(by) else { return shape.patches_of(level).collect_vec() };
            let near = within_hops(cells, shape.cells(by, span), HOPS[level.min(HOPS.len() - 1)]);
            let patch = |cell| shape.patch_with(level, cell * SIBLINGS.pow((by - level) as u32));
            near.into_keys().map(patch).sorted_unstable().dedup().collect()
        };
        let list = || shape.levels_of(span).sorted_by_key(|&level| level == 0).flat_map(of_level).collect();
        self.lists.lock().unwrap_or_else(PoisonError::into_inner).entry(span).or_insert_with(list).clone()
    }
}

/// The strays of the tier that begins with a level: among one node's patches, or, under the number after the last node's,
/// among all. It has a step to begin, one for each of those patches or nodes, and one to finish.
pub(super) struct Strays(pub Arc<Near>);

impl Strays {
    fn patches(&self, [level, node]: [usize; 2]) -> impl Iterator<Item = usize> {
        let shape = &self.0.context.shape;
        shape
            .levels_of(shape.spans_with(level).start)
            .flat_map(move |level| shape.patches_of_node(level, node))
    }

    fn is_of_all(&self, [_, node]: [usize; 2]) -> bool {
        node == self.0.context.shape.nodes
    }

    fn of_patch(&self, patch: usize, regressed: &Patch) -> Arc<[[u32; 2]]> {
        let shape = &self.0.context.shape;
        let spans = shape.spans_of_cells(shape.level_of(patch).0, &regressed.cells);
        let far = spans.filter(|&span| !self.0.patches(span).contains(&patch));
        far.map(|span| [span as u32, patch as u32]).collect()
    }
}

impl TaskClass<2> for Strays {
    /// The last step has none.
    type Task = Option<Arc<[[u32; 2]]>>;
    type State = Vec<[u32; 2]>;

    const CLASS: Class = Class::Strays;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let shape = &self.0.context.shape;
        itertools::iproduct!(shape.first_levels().rev(), [node, shape.nodes]).map(Into::into)
    }

    fn home(&self, [_, node]: [usize; 2]) -> Home {
        Home { node: node.min(self.0.context.shape.nodes - 1), strand: 0 }
    }

    fn rank(&self, [level, node]: [usize; 2]) -> u64 {
        let stage = if level == 0 { Stage::Probes } else { Stage::UpperProbes };
        stage.rank(0, self.0.context.shape.levels - level, node)
    }

    /// It takes no time, and the gang waits for it.
    fn priority(&self, _: [usize; 2], _: usize) -> u64 {
        ROUTINE
    }

    fn steps(&self, at @ [_, node]: [usize; 2]) -> usize {
        2 + if self.is_of_all(at) { node } else { self.patches(at).count() }
    }

    fn inputs(&self, at @ [level, node]: [usize; 2], step: usize) -> Inputs {
        inputs(step.checked_sub(1).and_then(|nth| match self.is_of_all(at) {
            true => (nth < node).then(|| Class::Strays.at([level, nth])),
            false => self.patches(at).nth(nth).map(|patch| Class::Patch.at([patch])),
        }))
    }

    fn plan(&self, at: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let strays = match inputs {
            [Summary::Patch(regressed)] => {
                self.of_patch(self.inputs(at, step)[0].indices::<1>()[0], regressed)
            }
            [Summary::Strays(strays)] => strays.clone(),
            _ => return if step == 0 { Plan::Skip } else { Plan::Run(None) },
        };
        if strays.is_empty() { Plan::Skip } else { Plan::RunOn(Some(strays), Reads::new()) }
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, _: [usize; 2], all: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            match step.task {
                Some(strays) => all.extend_from_slice(strays),
                None => {
                    return announce(Summary::Strays(
                        all.iter().copied().sorted_unstable().dedup().collect(),
                    ));
                }
            }
        }
        Ok(None)
    }
}
