//! Triangular solves with the factor, on blocks of vectors. All arithmetic here is in double.
//!
//! What the other blocks contribute to block `t` of the result is its *part*. The owner of `L_tt` adds that and solves. A block
//! is stored transposed, a vector to a row.
//!
//! One chain sums a part, and fetches the tiles of the factor that its node lacks. Summing them where they lie would move less,
//! but the order of the sum, and so the answer's last bits, would then depend on the gang. So with a sparse factor a block has
//! three parts on any gang, and the usual gang has three columns of nodes to match.
//!
//! | tile    | steps                                                                       |
//! |---------|-----------------------------------------------------------------------------|
//! | a part  | MULTIPLY by each tile in its row of the matrix, if the sweep does; ELIMINATE with each block solved before; CLOSE |
//! | a block | START from the right-hand side; GATHER each part; SOLVE; MEASURE, if the sweep does |

use std::iter::StepBy;
use std::ops::Range;
use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, doubles, finish, inputs};
use graph::{Class, Failure, Held, LikelihoodGraph, Seal, Summary, Tile};
use ptg::{Form, Grid, Home, ROUTINE};
use tile::{Cast, Dense, Original, Precision};

use super::tiling::{Arithmetic, Tiling, cyclic};

/// A part's eliminations with blocks this near its own are on the critical path.
const CRITICAL_BAND: usize = 2;
/// Part `p` takes the blocks whose numbers are `p` modulo this. A node then reads only that share of all the blocks.
const SPARSE_PARTS: usize = 3;

/// One solve with the factor: `L Z = B`, or `L' Z = B` if it runs backward. It may come in several batches of vectors.
pub trait Sweep: Send + Sync + 'static {
    /// The class of its parts.
    const PART: Class;
    /// The class of its blocks.
    const BLOCK: Class;
    /// Whether it solves `L' Z = B`.
    const IS_BACKWARD: bool = false;
    /// Whether it runs behind the factorization, row by row. It then reads each tile of the factor exactly once,
    /// and takes the factor's checksum.
    const FOLLOWS_FACTOR: bool = false;
    /// Whether `B` includes the matrix times the blocks of another sweep; see [`Self::multiply`].
    const MULTIPLIES: bool = false;
    /// Whether its blocks are small enough to have several parts each.
    const MAY_SPLIT: bool = false;

    /// How many batches of vectors it has.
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
pub fn add_to<S: Sweep>(graph: &mut LikelihoodGraph, tiling: Tiling, sweep: S) {
    let layout = Arc::new(Layout { tiling, sweep });
    graph.add(Parts(layout.clone()));
    graph.add(Blocks(layout));
}

struct Layout<S> {
    tiling: Tiling,
    sweep: S,
}

impl<S: Sweep> Layout<S> {
    /// Each batch's blocks, in the order in which they are solved.
    fn blocks(&self) -> impl Iterator<Item = [usize; 2]> + Send + use<S> {
        let count = self.tiling.tiles();
        let block = move |(batch, nth)| [if S::IS_BACKWARD { count - 1 - nth } else { nth }, batch];
        itertools::iproduct!(0..self.sweep.batches(), 0..count).map(block)
    }

    /// How many parts a block has.
    fn parts(&self) -> usize {
        if S::MAY_SPLIT && self.tiling.arithmetic == Arithmetic::Sparse { SPARSE_PARTS } else { 1 }
    }

    fn rank_of_block(&self, t: usize, batch: usize) -> u64 {
        self.sweep.rank(t, batch, self.parts())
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
pub struct Block {
    /// Its vectors, one to a row.
    pub vectors: Dense,
    /// Of the factor's tiles in this block's row.
    pub checksum: u64,
    /// `2 sum log L_ii` over its rows, once it is solved, if the sweep measures.
    pub log_pivots: f64,
}

impl Block {
    fn finish(self) -> Ran {
        finish(Summary::Vectors { checksum: self.checksum }, Original::of_vectors(self.vectors))
    }

    /// Counts `L_tk` towards the factor's checksum.
    fn count(&mut self, t: usize, k: usize, tile: &Held) {
        if let Held::Whole(original) = tile {
            let place = 2 * (t * (t + 1) / 2 + k) as u64 + 1;
            self.checksum = self.checksum.wrapping_add(original.checksum().wrapping_mul(place));
        }
    }
}

/// What some other blocks contribute to one. Its indices are the block, the part and the batch.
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
    /// The blocks that a part multiplies, and those that it eliminates.
    fn blocks(&self, t: usize, part: usize) -> [StepBy<Range<usize>>; 2] {
        let all = self.0.tiling.tiles();
        let blocks = [0..if S::MULTIPLIES { all } else { 0 }, if S::IS_BACKWARD { t + 1..all } else { 0..t }];
        blocks.map(|range| cyclic(range, part, self.0.parts()))
    }

    /// A chain takes its inputs in the order in which they are finished.
    fn task(&self, [t, part, _]: [usize; 3], step: usize) -> PartTask {
        let [mut products, mut eliminations] = self.blocks(t, part);
        let Some(nth) = step.checked_sub(products.len()) else {
            return PartTask::Multiply { k: products.nth_back(step).expect("there are so many") };
        };
        let k = if S::IS_BACKWARD { eliminations.nth_back(nth) } else { eliminations.nth(nth) };
        // The engine also asks for the priority of a chain that is planned to its end.
        k.map_or(PartTask::Close, |k| PartTask::Eliminate { k })
    }
}

impl<S: Sweep> TaskClass<3> for Parts<S> {
    type Task = PartTask;
    type State = Option<Block>;

    const CLASS: Class = S::PART;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 3]> + Send + 'static {
        let parts = self.0.parts();
        self.0.blocks().flat_map(move |[t, batch]| (0..parts).map(move |part| [t, part, batch]))
    }

    /// The nodes that have its row of the factor take turns. If there are enough, each keeps to one part of every block.
    fn home(&self, [t, part, _]: [usize; 3]) -> Home {
        let Grid { rows, cols } = self.0.tiling.grid;
        let mut own = cyclic(0..cols.max(self.0.parts()), part, self.0.parts());
        self.0.tiling.home(t, own.nth(t / rows % own.len()).expect("there are so many"))
    }

    fn rank(&self, [t, part, batch]: [usize; 3]) -> u64 {
        self.0.sweep.rank(t, batch, part)
    }

    fn is_private(&self, at @ [t, ..]: [usize; 3]) -> bool {
        self.home(at) == self.0.tiling.home(t, t)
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
        self.0.rank_of_block(t, batch)
    }

    fn progress(&self, [t, _, batch]: [usize; 3]) -> f64 {
        self.0.progress(t, batch)
    }

    fn steps(&self, [t, part, _]: [usize; 3]) -> usize {
        self.blocks(t, part).iter().map(ExactSizeIterator::len).sum::<usize>() + 1
    }

    fn inputs(&self, at @ [t, _, batch]: [usize; 3], step: usize) -> Inputs {
        match self.task(at, step) {
            PartTask::Multiply { k } => self.0.sweep.product_inputs(t, k),
            PartTask::Eliminate { k } => {
                [Class::Factor.at([t.max(k), t.min(k)]), S::BLOCK.at([k, batch])].into_iter().collect()
            }
            PartTask::Close => Inputs::new(),
        }
    }

    fn needs_both(&self, at: [usize; 3], step: usize) -> bool {
        matches!(self.task(at, step), PartTask::Eliminate { .. })
    }

    /// The factor was finished long before, and the sweep's next block may be waiting.
    fn reads_ahead(&self, _: [usize; 3], _: usize, first: &Summary) -> bool {
        matches!(first, Summary::Factor(_))
    }

    fn plan(&self, at: [usize; 3], step: usize, inputs: &[&Summary]) -> Plan<PartTask> {
        if let [Summary::Nothing, ..] = inputs { Plan::Skip } else { Plan::Run(self.task(at, step)) }
    }

    fn bytes(&self, [.., batch]: [usize; 3], _: Form<Precision>, _: &Summary) -> u64 {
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
        self.0.rank_of_block(t, batch)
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
        2 + self.0.parts() + usize::from(self.0.sweep.measured_with(t).is_some())
    }

    fn inputs(&self, [t, batch]: [usize; 2], step: usize) -> Inputs {
        match step {
            0 => inputs(self.0.sweep.right_hand_input(t)),
            _ if step <= self.0.parts() => inputs([S::PART.at([t, step - 1, batch])]),
            _ if step == self.0.parts() + 1 => inputs([Class::Factor.at([t, t])]),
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
            _ if step <= self.0.parts() => BlockTask::Gather { checksum },
            _ if step == self.0.parts() + 1 => BlockTask::Solve,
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
