//! Making the [near pairs](crate::methods::multiscale::matrix::band) of each level once, and handing them round.
//!
//! These tiles only fill what each node keeps of the matrix. A node that lacks a pair, as after a loss, makes it itself.

use std::sync::Arc;

use itertools::Itertools;
use ptg::{Form, Home};
use rustc_hash::FxHashSet;
use tile::{Original, Precision};

use crate::graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, finish, inputs};
use crate::graph::{Class, Failure, Stage, Summary, Tile};
use crate::methods::multiscale::context::Context;
use crate::methods::multiscale::matrix::band::Near;
use crate::methods::multiscale::shape::Shape;

/// Below this level a node makes its own pairs, which takes about as long as receiving them would.
const FIRST_SHARED: usize = 2;
/// The predictors of a block are seldom more neighbours away than this.
const HOPS: usize = 5;
/// The most pairs that a band's tile carries of one matrix, which is about twice the usual.
const MOST_SENT: usize = 3_500;

/// The most that a node receives of these tiles in one step, for each matrix.
pub(crate) fn most_bytes(shape: &Shape) -> u64 {
    let cells =
        if shape.nodes > 1 && shape.levels >= FIRST_SHARED { shape.cells_in(FIRST_SHARED) } else { 0 };
    Original::size_of_bytes(MOST_SENT.min(cells * (cells + 1) / 2) * size_of::<Near>()) as u64
}

/// The tile that a node's tasks wait for before they ask for the pairs of a level, if there is one.
pub(super) fn gathered(level: usize, node: usize) -> Option<Tile> {
    (level >= FIRST_SHARED).then(|| Class::Bands.at([level, node]))
}

/// A patch's blocks are cells of the next level. This makes their rows, on the node of the patch, whose index it has.
pub(super) struct Band(pub Arc<Context>);

/// Just before the first patch of a level.
fn before(shape: &Shape, level: usize, minor: usize, least: usize) -> u64 {
    Stage::Regress.rank(shape.patches_of(level).start - 1, 8 + minor, least)
}

impl TaskClass<1> for Band {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Band;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        let shape = self.0.shape;
        (FIRST_SHARED - 1..shape.levels).flat_map(move |level| shape.patches_of(level)).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    /// The first follow their patches, whose pairs are then at hand. The others go ahead, as the gang waits for them.
    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        match self.0.shape.patch(patch).0 {
            level if level < FIRST_SHARED => Stage::Regress.rank(patch, 7, 0),
            level => before(&self.0.shape, level, 1, patch),
        }
    }

    fn last_reader(&self, [patch]: [usize; 1]) -> u64 {
        before(&self.0.shape, self.0.shape.patch(patch).0 + 1, 1, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        let last = if self.0.setup.gradient.is_empty() { Class::Patch } else { Class::PatchTrace };
        inputs([gathered(self.0.shape.patch(at[0]).0, self.home(at).node).unwrap_or(last.at(at))])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::RunOn((), Reads::new())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, summary: &Summary) -> u64 {
        let pairs = if let Summary::Band { pairs, .. } = summary { *pairs } else { 0 };
        Original::size_of_bytes(pairs * size_of::<Near>()) as u64
    }

    fn run(&self, node: &Node, [patch]: [usize; 1], (): &mut (), _: &[Step<()>]) -> Ran {
        let (Context { shape, matrix, .. }, readers) = (&*self.0, self.readers(patch));
        self.0.is_worth_going_on()?;
        let ((below, rows), mut pairs) = (shape.patch(patch), Vec::new());
        for (nth, matrix) in self.0.matrices().enumerate() {
            let first = pairs.len();
            matrix.make_band(below + 1, rows.clone(), |near| {
                pairs.extend((!readers.is_empty()).then_some(*near))
            });
            pairs.truncate(first + MOST_SENT);
            pairs[first..].iter_mut().for_each(|near| near.matrix = nth as u64);
        }
        matrix.check_what_was_used()?;
        if pairs.is_empty() {
            return announce(Summary::Nothing);
        }
        let tile = Original::of_bytes(bytemuck::cast_slice(&pairs));
        node.memory.take(tile.bytes() as u64)?;
        finish(Summary::Band { readers, pairs: pairs.len(), checksum: tile.whole().checksum() }, tile)
    }
}

impl Band {
    /// The other nodes that are likely to want any of its rows.
    fn readers(&self, patch: usize) -> Arc<[u32]> {
        let Context { shape, basis, .. } = &*self.0;
        let ((below, rows), own) = (shape.patch(patch), shape.home_of_patch(patch).node);
        let nodes: Vec<_> = match basis.levels.get(below + 1) {
            _ if shape.nodes == 1 => Vec::new(),
            None => (0..shape.nodes.min(super::coarse::all(&shape.tiling).count())).collect(),
            Some(level) => {
                let (mut reached, mut edge): (FxHashSet<_>, Vec<_>) =
                    (rows.clone().collect(), rows.collect());
                for _ in 0..HOPS {
                    let next =
                        edge.iter().flat_map(|&cell| &level.neighbours[cell]).map(|&cell| cell as usize);
                    edge = next.filter(|&cell| reached.insert(cell)).collect();
                }
                reached
                    .into_iter()
                    .map(|cell| shape.home_of_patch(shape.patch_with(below + 1, cell)).node)
                    .collect()
            }
        };
        nodes
            .into_iter()
            .filter(|&node| node != own)
            .map(|node| node as u32)
            .sorted_unstable()
            .dedup()
            .collect()
    }
}

/// One node's bands of a level: a step for each band, and one to finish.
pub(super) struct Bands(pub Arc<Context>);

impl TaskClass<2> for Bands {
    /// How many pairs a band has, and its checksum. The last step has none.
    type Task = Option<(usize, u64)>;
    type State = ();

    const CLASS: Class = Class::Bands;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        (FIRST_SHARED..=self.0.shape.levels).map(move |level| [level, node])
    }

    fn home(&self, [level, node]: [usize; 2]) -> Home {
        Home { node, strand: level }
    }

    fn rank(&self, [level, node]: [usize; 2]) -> u64 {
        before(&self.0.shape, level, 0, node)
    }

    fn steps(&self, [level, _]: [usize; 2]) -> usize {
        self.0.shape.patches_in(level - 1) + 1
    }

    fn inputs(&self, [level, _]: [usize; 2], step: usize) -> Inputs {
        inputs(self.0.shape.patches_of(level - 1).nth(step).map(|patch| Class::Band.at([patch])))
    }

    fn plan(&self, [_, node]: [usize; 2], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        match inputs {
            [] => Plan::Run(None),
            [Summary::Band { readers, pairs, checksum }] if readers.contains(&(node as u32)) => {
                Plan::Run(Some((*pairs, *checksum)))
            }
            _ => Plan::Skip,
        }
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [level, _]: [usize; 2], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            let &Some((pairs, checksum)) = step.task else { return announce(Summary::Nothing) };
            if step.operand(0).checksum() != checksum {
                return Err(Failure::Damaged);
            }
            for near in
                bytemuck::cast_slice(step.operand(0).all_squares()).chunks(size_of::<Near>()).take(pairs)
            {
                let near: Near = bytemuck::pod_read_unaligned(near);
                self.0.matrices().nth(near.matrix as usize).ok_or(Failure::Damaged)?.adopt(level, &near);
            }
        }
        Ok(None)
    }
}
