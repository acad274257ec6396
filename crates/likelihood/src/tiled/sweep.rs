//! Triangular solves with the factor, on blocks of vectors. All arithmetic here is in double.
//!
//! The factor stays where it is. Each node adds up what its own tiles contribute to block `t` of the result, in a
//! *part*, and the owner of `L_tt` adds up the parts and solves. A block is stored transposed, a vector to a row.
//!
//! | tile    | steps                                                                       |
//! |---------|-----------------------------------------------------------------------------|
//! | a part  | MULTIPLY by each of its tiles of the matrix, if the sweep does; ELIMINATE with each of its tiles of the factor; CLOSE |
//! | a block | START from the right-hand side; GATHER each part; SOLVE; MEASURE, if the sweep does |

use std::sync::Arc;

use ptg::{Form, Home, ROUTINE};
use tile::{Cast, Dense, Original, Precision};

use super::tiling::Tiling;
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, doubles, finish, inputs};
use crate::graph::{Class, Failure, Held, LikelihoodGraph, Seal, Summary, Tile};

/// A part's eliminations with blocks this near its own are on the critical path.
const CRITICAL_BAND: usize = 2;

/// One solve with the factor: `L Z = B`, or `L' Z = B` if it runs backward. It may come in several batches of vectors.
pub(crate) trait Sweep: Send + Sync + 'static {
    /// The classes of its parts and of its blocks.
    const PART: Class;
    const BLOCK: Class;
    const IS_BACKWARD: bool = false;
    /// Whether it runs behind the factorization, row by row. It then reads each tile of the factor exactly once,
    /// and takes the factor's checksum.
    const FOLLOWS_FACTOR: bool = false;
    /// Whether `B` includes the matrix times the blocks of another sweep; see [`Self::multiply`].
    const MULTIPLIES: bool = false;

    fn batches(&self) -> usize {
        1
    }

    /// How many vectors a batch has.
    fn width(&self, batch: usize) -> usize;

    /// The rank of what has this `place` among the tiles of block `t`.
    fn rank(&self, t: usize, batch: usize, place: usize) -> u64;

    /// A rank after which the blocks of a batch are not read.
    fn last_reader(&self, batch: usize) -> u64;

    /// The tile that block `t` of `B` is made from, if any.
    fn right_hand_input(&self, t: usize) -> Option<Tile>;

    /// Writes block `t` of `B` over zeros.
    fn right_hand_side(&self, t: usize, batch: usize, input: Option<&Cast>, vectors: &mut Dense);

    /// Takes the memory for a part or a block, if that is large enough to count.
    fn reserve(&self, _node: &Node, _bytes: u64) -> Result<(), Failure> {
        Ok(())
    }

    /// What the product with tile `(t, k)` of the matrix reads.
    fn product_inputs(&self, _t: usize, _k: usize) -> Inputs {
        Inputs::new()
    }

    /// Adds that product to a part. `next` is what the following step will read first, which is worth prefetching.
    fn multiply(&self, _at: [usize; 2], _operands: &[Held], _next: Option<&Cast>, _part: &mut Dense) {}

    /// What [`Self::measure`] reads. Nothing if the sweep has no such step.
    fn measured_with(&self, _t: usize) -> Option<Inputs> {
        None
    }

    /// Finishes solved block `t`.
    fn measure(&self, _t: usize, block: Block, _operands: &[Held]) -> Ran {
        block.finish()
    }
}

/// Adds a sweep's two task classes to a graph.
pub(crate) fn add_to<S: Sweep>(graph: &mut LikelihoodGraph, tiling: Tiling, sweep: S) {
    let mut lines = vec![Vec::new(); if S::IS_BACKWARD { tiling.grid.rows } else { tiling.grid.cols }];
    for k in 0..tiling.tiles() {
        lines[Layout::<S>::line_of(&tiling, k)].push(k);
    }
    let layout = Arc::new(Layout { tiling, lines, sweep });
    graph.add(Parts(layout.clone()));
    graph.add(Blocks(layout));
}

struct Layout<S> {
    tiling: Tiling,
    /// The blocks that each column of the grid multiplies by, or each row if the sweep runs backward. A block has a part
    /// for each such *line*.
    lines: Vec<Vec<usize>>,
    sweep: S,
}

impl<S: Sweep> Layout<S> {
    fn line_of(tiling: &Tiling, k: usize) -> usize {
        if S::IS_BACKWARD { tiling.grid_row(k) } else { k % tiling.grid.cols }
    }

    /// Each batch's blocks, in the order in which they are solved.
    fn blocks(&self) -> impl Iterator<Item = [usize; 2]> + Send + use<S> {
        let count = self.tiling.tiles();
        let block = move |(batch, nth)| [if S::IS_BACKWARD { count - 1 - nth } else { nth }, batch];
        itertools::iproduct!(0..self.sweep.batches(), 0..count).map(block)
    }

    fn progress(&self, t: usize, batch: usize) -> f64 {
        let share = t as f64 / self.tiling.tiles() as f64;
        match (S::FOLLOWS_FACTOR, S::IS_BACKWARD) {
            (true, _) => self.tiling.progress(t),
            (_, true) => 1.0 - share,
            _ => (batch as f64 + share) / self.sweep.batches() as f64,
        }
    }

    /// The open tile, which starts as zeros.
    fn open(&self, node: &Node, [t, batch]: [usize; 2], state: &mut Option<Block>) -> Result<Block, Failure> {
        if let Some(block) = state.take() {
            return Ok(block);
        }
        let (rows, cols) = (self.sweep.width(batch), self.tiling.rows(t).len());
        self.sweep.reserve(node, doubles(rows, cols))?;
        Ok(Block { vectors: Dense::zeros(rows, cols), checksum: 0, log_pivots: 0.0 })
    }
}

/// A part or a block that is being worked on.
pub(crate) struct Block {
    pub vectors: Dense,
    /// Of the factor's tiles in this block's row.
    pub checksum: u64,
    /// `2 sum log L_ii` over its rows, once it is solved, if the sweep measures.
    pub log_pivots: f64,
}

impl Block {
    fn finish(self) -> Ran {
        finish(Summary::Vectors { checksum: self.checksum }, Original::new(self.vectors, Precision::F64))
    }

    /// Counts `L_tk` towards the factor's checksum.
    fn count(&mut self, t: usize, k: usize, tile: &Held) {
        if let Held::Whole(original) = tile {
            let place = 2 * (t * (t + 1) / 2 + k) as u64 + 1;
            self.checksum = self.checksum.wrapping_add(original.checksum().wrapping_mul(place));
        }
    }
}

/// One node's contribution to a block. Its indices are the block, the line of the grid, and the batch.
struct Parts<S>(Arc<Layout<S>>);

#[derive(Clone, Copy)]
enum PartTask {
    /// Add tile `(t, k)` of the matrix times block `k` of another sweep.
    Multiply {
        k: usize,
    },
    /// Subtract a tile of the factor times solved block `k`.
    Eliminate {
        k: usize,
    },
    Close,
}

impl<S: Sweep> Parts<S> {
    /// How many products, and then how many eliminations, a part has.
    fn counts(&self, t: usize, line: usize) -> (usize, usize) {
        let blocks = &self.0.lines[line];
        let (all, before) = (blocks.len(), |end: usize| blocks.partition_point(|&k| k < end));
        (if S::MULTIPLIES { all } else { 0 }, if S::IS_BACKWARD { all - before(t + 1) } else { before(t) })
    }

    /// A chain takes its inputs in the order in which they are finished.
    fn task(&self, [t, line, _]: [usize; 3], step: usize) -> PartTask {
        let ((products, eliminations), blocks) = (self.counts(t, line), &self.0.lines[line]);
        let (upwards, downwards) = (|nth: usize| blocks[nth], |nth: usize| blocks[blocks.len() - 1 - nth]);
        match step.checked_sub(products) {
            None => PartTask::Multiply { k: downwards(step) },
            // The engine also asks for the priority of a chain that is planned to its end.
            Some(nth) if nth >= eliminations => PartTask::Close,
            Some(nth) => {
                PartTask::Eliminate { k: if S::IS_BACKWARD { downwards(nth) } else { upwards(nth) } }
            }
        }
    }
}

impl<S: Sweep> TaskClass<3> for Parts<S> {
    type Task = PartTask;
    type State = Option<Block>;

    const CLASS: Class = S::PART;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 3]> + Send + 'static {
        let line = self.0.tiling.grid.position(node).map(|(r, c)| if S::IS_BACKWARD { r } else { c });
        self.0.blocks().map_while(move |[t, batch]| Some([t, line?, batch]))
    }

    fn home(&self, [t, line, _]: [usize; 3]) -> Home {
        let tiling = &self.0.tiling;
        if S::IS_BACKWARD { Home { strand: t, ..tiling.grid.home(line, t) } } else { tiling.home(t, line) }
    }

    fn rank(&self, [t, line, batch]: [usize; 3]) -> u64 {
        self.0.sweep.rank(t, batch, line)
    }

    /// A step is critical if the next block waits for it as soon as the last is solved.
    fn priority(&self, at: [usize; 3], step: usize) -> u64 {
        let is_critical = match self.task(at, step) {
            PartTask::Multiply { .. } => false,
            PartTask::Eliminate { k } => !S::FOLLOWS_FACTOR && k.abs_diff(at[0]) <= CRITICAL_BAND,
            PartTask::Close => true,
        };
        self.rank(at) + if is_critical { 0 } else { ROUTINE }
    }

    fn last_reader(&self, [t, _, batch]: [usize; 3]) -> u64 {
        self.0.sweep.rank(t, batch, self.0.tiling.nodes)
    }

    fn progress(&self, [t, _, batch]: [usize; 3]) -> f64 {
        self.0.progress(t, batch)
    }

    fn steps(&self, [t, line, _]: [usize; 3]) -> usize {
        let (products, eliminations) = self.counts(t, line);
        products + eliminations + 1
    }

    fn inputs(&self, at @ [t, _, batch]: [usize; 3], step: usize) -> Inputs {
        match self.task(at, step) {
            PartTask::Multiply { k } => self.0.sweep.product_inputs(t, k),
            PartTask::Eliminate { k } => {
                [Class::Factor.at([t.max(k), t.min(k)]), S::BLOCK.at([k, batch])].into()
            }
            PartTask::Close => Inputs::new(),
        }
    }

    fn needs_both(&self, at: [usize; 3], step: usize) -> bool {
        matches!(self.task(at, step), PartTask::Eliminate { .. })
    }

    fn plan(&self, at: [usize; 3], step: usize, inputs: &[&Summary]) -> Plan<PartTask> {
        if let [Summary::Nothing, ..] = inputs { Plan::Skip } else { Plan::Run(self.task(at, step)) }
    }

    fn bytes(&self, [_, _, batch]: [usize; 3], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.0.sweep.width(batch), self.0.tiling.tile)
    }

    fn run(
        &self,
        node: &Node,
        [t, _, batch]: [usize; 3],
        open: &mut Self::State,
        steps: &[Step<PartTask>],
    ) -> Ran {
        if let (None, PartTask::Close) = (&open, steps[0].task) {
            return announce(Summary::Nothing);
        }
        let mut part = self.0.open(node, [t, batch], open)?;
        for (nth, step) in steps.iter().enumerate() {
            match *step.task {
                PartTask::Multiply { k } => {
                    let next = steps.get(nth + 1).and_then(|step| step.operands.first()).map(Held::numbers);
                    self.0.sweep.multiply([t, k], step.operands, next, &mut part.vectors);
                }
                PartTask::Eliminate { .. } if S::IS_BACKWARD => {
                    part.vectors.add_product(-1.0, step.operand(1), step.operand(0));
                }
                PartTask::Eliminate { k } => {
                    part.vectors.add_product_transposed(-1.0, step.operand(1), step.operand(0));
                    if S::FOLLOWS_FACTOR {
                        part.count(t, k, &step.operands[0]);
                    }
                }
                PartTask::Close => return part.finish(),
            }
        }
        *open = Some(part);
        Ok(None)
    }
}

/// A block of the result. Its indices are the block and the batch.
struct Blocks<S>(Arc<Layout<S>>);

/// The checksums are those of the step's first input.
enum BlockTask {
    Start,
    Gather { checksum: u64 },
    Solve,
    Measure { checksum: u64, seal: Seal },
}

impl<S: Sweep> TaskClass<2> for Blocks<S> {
    type Task = BlockTask;
    type State = Option<Block>;

    const CLASS: Class = S::BLOCK;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.0.blocks()
    }

    fn home(&self, [t, _]: [usize; 2]) -> Home {
        self.0.tiling.home(t, t)
    }

    fn rank(&self, [t, batch]: [usize; 2]) -> u64 {
        self.0.sweep.rank(t, batch, self.0.tiling.nodes)
    }

    fn priority(&self, at: [usize; 2], _: usize) -> u64 {
        self.rank(at)
    }

    fn last_reader(&self, [_, batch]: [usize; 2]) -> u64 {
        self.0.sweep.last_reader(batch)
    }

    fn progress(&self, [t, batch]: [usize; 2]) -> f64 {
        self.0.progress(t, batch)
    }

    fn steps(&self, [t, _]: [usize; 2]) -> usize {
        self.0.lines.len() + 2 + usize::from(self.0.sweep.measured_with(t).is_some())
    }

    fn inputs(&self, [t, batch]: [usize; 2], step: usize) -> Inputs {
        let parts = self.0.lines.len();
        match step {
            0 => inputs(self.0.sweep.right_hand_input(t)),
            // The part that holds the block solved last comes last.
            _ if step <= parts => {
                let line = if S::IS_BACKWARD { t + 1 + parts - step } else { t + step - 1 };
                inputs([S::PART.at([t, line % parts, batch])])
            }
            _ if step == parts + 1 => inputs([Class::Factor.at([t, t])]),
            _ => self.0.sweep.measured_with(t).unwrap_or_default(),
        }
    }

    fn plan(&self, _: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<BlockTask> {
        let checksum = match inputs.first() {
            Some(Summary::Nothing) => return Plan::Skip,
            Some(Summary::Vectors { checksum }) => *checksum,
            _ => 0,
        };
        Plan::Run(match step {
            0 => BlockTask::Start,
            _ if step <= self.0.lines.len() => BlockTask::Gather { checksum },
            _ if step == self.0.lines.len() + 1 => BlockTask::Solve,
            _ => BlockTask::Measure { checksum, seal: Seal::of_last(inputs) },
        })
    }

    fn bytes(&self, [_, batch]: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.0.sweep.width(batch), self.0.tiling.tile)
    }

    fn run(
        &self,
        node: &Node,
        [t, batch]: [usize; 2],
        open: &mut Self::State,
        steps: &[Step<BlockTask>],
    ) -> Ran {
        let (sweep, mut block) = (&self.0.sweep, self.0.open(node, [t, batch], open)?);
        for step in steps {
            match *step.task {
                BlockTask::Start => {
                    sweep.right_hand_side(
                        t,
                        batch,
                        step.operands.first().map(Held::numbers),
                        &mut block.vectors,
                    );
                }
                BlockTask::Gather { checksum } => {
                    block.vectors.add(step.operand(0));
                    block.checksum = block.checksum.wrapping_add(checksum);
                }
                BlockTask::Solve => {
                    let l = step.operand(0);
                    if S::IS_BACKWARD {
                        block.vectors.solve(l)
                    } else {
                        block.vectors.solve_transposed(l)
                    }
                    if S::FOLLOWS_FACTOR {
                        block.count(t, t, &step.operands[0]);
                    }
                    if S::IS_BACKWARD {
                        return Seal::finish(Original::new(block.vectors, Precision::F64));
                    } else if sweep.measured_with(t).is_none() {
                        return block.finish();
                    }
                    block.log_pivots = (0..l.rows()).map(|d| 2.0 * l.get(d, d).ln()).sum();
                }
                BlockTask::Measure { checksum, seal } => {
                    let finished = sweep.measure(t, Block { checksum, ..block }, step.operands);
                    return seal.check(step.operand(step.operands.len() - 1)).and(finished);
                }
            }
        }
        *open = Some(block);
        Ok(None)
    }
}
