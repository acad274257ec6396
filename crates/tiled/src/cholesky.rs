//! The Cholesky factorization `A = L L'`, as one chain of tasks for each tile `(i, j)`, `i >= j`.
//!
//! | step    | task   | reads                 | does                                        |
//! |---------|--------|-----------------------|---------------------------------------------|
//! | 0       | LOAD   | what its source needs | `T = A_ij`                                  |
//! | `1 + k` | UPDATE | `L_ik`, `L_jk`        | `T -= L_ik L_jk'` for `k < j`: SYRK or GEMM |
//! | `1 + j` | POTRF  |                       | `L_jj = chol(T)`, on the diagonal           |
//! | `1 + j` | TRSM   | `L_jj`                | `L_ij = T inv(L_jj)'`, below it             |
//!
//! In a sparse factor most panel tiles are tiny beside `L_jj`, which would be most of the traffic. So there TRSM has two
//! parts. COMPRESS, at step `1 + j`, drops `T` or brings it to low rank. It then jumps to one of three SOLVE steps, which
//! read `L_jj` in half, single and double. A SOLVE that turns out too coarse leaves the tile to the next. And LOAD
//! waits for the outlines of rows `i` and `j`, which drop the tile or list the updates that it may need.

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, inputs, whole};
use graph::{Class, Failure, Norms, Summary, Tile};
use ptg::{Form, Home};
use tile::{Accumulator, Cast, Dense, Precision};

use super::kernels::{self, Unsolved, Update};
use super::outline::{self, VANISHES};
use super::rule::Rule;
use super::shields::Shields;
use super::tiling::{Arithmetic, Tiling};

/// Tiles this near the diagonal are on the critical path.
const CRITICAL_BAND: usize = 1;
/// What each SOLVE step reads the diagonal tile in.
const SOLVES: [Precision; 3] = [Precision::F16, Precision::F32, Precision::F64];

/// Where the tiles of the matrix come from.
pub trait Source: Send + Sync + 'static {
    /// The tile that `A_ij` is loaded from, if any.
    fn input(&self, _at: [usize; 2]) -> Option<Tile> {
        None
    }

    /// Without these every tile is computed, and waits for every update. A source that has them has no inputs.
    fn shields(&self) -> Option<&Arc<Shields>> {
        None
    }

    /// `A_ij`, given that input's summary and numbers.
    fn load(&self, at: [usize; 2], input: Option<(&Summary, &Cast)>) -> Result<Dense, Failure>;
}

/// The task class of the factor's tiles.
pub(crate) struct Cholesky<S> {
    pub tiling: Tiling,
    pub rule: Rule,
    pub source: S,
}

/// A task on a tile of the factor.
pub enum Task {
    /// Fill the tile from its source, whose input has this summary.
    Load(Option<Summary>),
    /// Subtract one product.
    Update(Update),
    /// Factor a diagonal tile.
    Potrf,
    /// Solve with the diagonal tile, whose norms these are.
    Trsm(Norms),
    /// Drop the tile, or make it ready to be solved.
    Compress,
    /// Solve a compressed tile, with the diagonal tile in this precision.
    Solve(Norms, Precision),
}

/// A tile of the factor between two batches of its steps.
#[derive(Default)]
#[expect(clippy::large_enum_variant, reason = "the graph keeps it in a box")]
pub enum Open {
    /// It has no entries yet.
    #[default]
    Unloaded,
    /// It is taking its updates.
    Updating(Accumulator),
    /// With the precision that is to be tried next.
    Compressed(Unsolved, Precision),
}

impl<S> Cholesky<S> {
    fn is_compressed(&self, [i, j]: [usize; 2]) -> bool {
        i > j && self.tiling.arithmetic == Arithmetic::Sparse
    }
}

#[inline]
fn l(i: usize, j: usize) -> Tile {
    Class::Factor.at([i, j])
}

impl<S: Source> TaskClass<2> for Cholesky<S> {
    type Task = Task;
    type State = Open;

    const CLASS: Class = Class::Factor;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.tiling.lower_half(node)
    }

    fn home(&self, [i, j]: [usize; 2]) -> Home {
        self.tiling.home(i, j)
    }

    fn rank(&self, at: [usize; 2]) -> u64 {
        self.tiling.rank(at)
    }

    /// What the next column waits for overtakes all else.
    fn priority(&self, [i, j]: [usize; 2], step: usize) -> u64 {
        if i - j <= CRITICAL_BAND {
            return self.rank([i, j]);
        }
        let turn = step.min(j.saturating_sub(self.tiling.look_ahead)) / self.tiling.stride;
        self.tiling.routine_priority([i, j], 1 + turn)
    }

    fn last_reader(&self, [i, _]: [usize; 2]) -> u64 {
        self.tiling.last_reader_of_row(i)
    }

    fn progress(&self, [_, j]: [usize; 2]) -> f64 {
        self.tiling.progress(j)
    }

    fn steps(&self, at @ [_, j]: [usize; 2]) -> usize {
        j + 2 + if self.is_compressed(at) { SOLVES.len() } else { 0 }
    }

    fn inputs(&self, [i, j]: [usize; 2], step: usize) -> Inputs {
        match step.checked_sub(1) {
            None => match self.source.shields().and_then(|shields| shields.phase(j)) {
                Some(phase) => [i, j].map(|row| Class::Outline.at([row, phase])).into_iter().collect(),
                None => inputs(self.source.input([i, j])),
            },
            Some(k) if k < j => [l(i, k), l(j, k)].into_iter().collect(),
            Some(k) if k == j && self.is_compressed([i, j]) => Inputs::new(),
            Some(_) => inputs((i > j).then(|| l(j, j))),
        }
    }

    fn listed(&self, at @ [_, j]: [usize; 2], inputs: &[&Summary]) -> Option<Vec<u32>> {
        let [Summary::Outline(row), Summary::Outline(column)] = inputs else { return None };
        let updates = (0..j).filter(|&k| !self.rule.rules_out([row[k], column[k]].map(outline::bound)));
        Some(updates.chain(j..self.steps(at) - 1).map(|k| k as u32 + 1).collect())
    }

    fn needs_both(&self, _: [usize; 2], _: usize) -> bool {
        true
    }

    fn plan(&self, [i, j]: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        match (step.checked_sub(1), inputs) {
            (None, [Summary::Outline(row), _]) if i > j && row[j] == VANISHES => {
                Plan::Conclude(Summary::Nothing)
            }
            (None, &[input]) => Plan::Run(Task::Load(Some(input.clone()))),
            (None, _) => Plan::RunOn(Task::Load(None), whole([])),
            (Some(k), _) if k < j => Update::plan(&self.rule, [l(i, k), l(j, k)], inputs, Task::Update),
            (Some(_), []) if i == j => Plan::Run(Task::Potrf),
            (Some(_), []) => Plan::Branch(Task::Compress, whole([])),
            (Some(k), [Summary::Factor(diagonal)]) if k > j => {
                let precision = SOLVES[k - j - 1];
                let read = (l(j, j), kernels::form(precision, diagonal.kept));
                Plan::Branch(Task::Solve(*diagonal, precision), [read].into_iter().collect())
            }
            (Some(_), [Summary::Factor(diagonal)]) => Plan::Run(Task::Trsm(*diagonal)),
            (Some(_), _) => unreachable!("a diagonal tile is a factor or a failure"),
        }
    }

    fn bytes(&self, _: [usize; 2], form: Form<Precision>, summary: &Summary) -> u64 {
        kernels::copy_bytes(&self.rule, [self.tiling.tile; 2], form, summary)
    }

    fn jump(&self, [_, j]: [usize; 2], open: &Open) -> Option<usize> {
        let Open::Compressed(_, precision) = open else { return None };
        Some(j + 2 + SOLVES.partition_point(|it| it < precision))
    }

    fn run(&self, node: &Node, [i, j]: [usize; 2], open: &mut Open, steps: &[Step<Task>]) -> Ran {
        let (rule, last) = (&self.rule, steps.last().expect("a batch has a step"));
        let mut tile = match (std::mem::take(open), steps[0].task) {
            (Open::Unloaded, Task::Load(summary)) => {
                let tile = self.source.load([i, j], summary.as_ref().map(|it| (it, steps[0].operand(0))))?;
                if i == j { Accumulator::lower(tile) } else { Accumulator::new(tile) }
            }
            (Open::Updating(tile), _) => tile,
            (Open::Compressed(tile, _), &Task::Solve(ref norms, precision)) => {
                let finished = tile.solve(node, rule, (&last.operands[0], norms), precision);
                let finer = if precision < Precision::F32 { Precision::F32 } else { Precision::F64 };
                *open = Open::Compressed(tile, finer);
                return finished;
            }
            _ => unreachable!("a tile is loaded first, and solved once it is compressed"),
        };
        let updates = steps.iter().filter_map(|step| match step.task {
            Task::Update(update) => Some((update, step.operands)),
            _ => None,
        });
        kernels::subtract(node, rule, &mut tile, updates);
        *open = match last.task {
            Task::Potrf => return kernels::potrf(node, rule, tile.finish(), self.tiling.rows(j).start),
            Task::Trsm(norms) => return kernels::trsm(node, rule, tile.finish(), &last.operands[0], norms),
            Task::Compress => match Unsolved::new(rule, tile.finish()) {
                Some((tile, precision)) => Open::Compressed(tile, precision),
                None => return announce(Summary::Nothing),
            },
            _ => Open::Updating(tile),
        };
        Ok(None)
    }
}
