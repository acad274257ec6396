//! The Cholesky factorization `A = L L'`, as one chain of tasks for each tile `(i, j)`, `i >= j`.
//!
//! | step    | task   | reads                 | does                                        |
//! |---------|--------|-----------------------|---------------------------------------------|
//! | 0       | LOAD   | what its source needs | `T = A_ij`                                  |
//! | `1 + k` | UPDATE | `L_ik`, `L_jk`        | `T -= L_ik L_jk'` for `k < j`: SYRK or GEMM |
//! | `1 + j` | POTRF  |                       | `L_jj = chol(T)`, on the diagonal           |
//! | `1 + j` | TRSM   | `L_jj`                | `L_ij = T inv(L_jj)'`, below it             |

use ptg::{Form, Home};
use tile::{Accumulator, Cast, Dense, Precision};

use super::kernels::{self, Update};
use super::rule::Rule;
use super::tiling::Tiling;
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs, whole};
use crate::graph::{Class, Failure, Norms, Summary, Tile};

/// Tiles this near the diagonal are on the critical path.
const CRITICAL_BAND: usize = 1;

/// Where the tiles of the matrix come from.
pub(crate) trait Source: Send + Sync + 'static {
    /// Whether [`Self::load`] needs the numbers of its input, or only waits for its summary.
    const READS_INPUT: bool;

    /// The tile that must be finished before `A_ij` is loaded. If it comes to nothing, so does `L_ij`.
    fn input(&self, at: [usize; 2]) -> Option<Tile>;

    /// `A_ij`, given that input's summary and, if it is read, its numbers.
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
}

fn l(i: usize, j: usize) -> Tile {
    Class::Factor.at([i, j])
}

impl<S: Source> TaskClass<2> for Cholesky<S> {
    type Task = Task;
    type State = Option<Accumulator>;

    const CLASS: Class = Class::Factor;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.tiling.lower_half(node)
    }

    fn home(&self, [i, j]: [usize; 2]) -> Home {
        self.tiling.grid.home(i, j)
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

    fn steps(&self, [_, j]: [usize; 2]) -> usize {
        j + 2
    }

    fn inputs(&self, [i, j]: [usize; 2], step: usize) -> Inputs {
        match step.checked_sub(1) {
            None => inputs(self.source.input([i, j])),
            Some(k) if k < j => [l(i, k), l(j, k)].into(),
            Some(_) => inputs((i > j).then(|| l(j, j))),
        }
    }

    fn plan(&self, [i, j]: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        match (step.checked_sub(1), inputs) {
            (None, [Summary::Nothing]) => Plan::Conclude(Summary::Nothing),
            (None, &[input]) if S::READS_INPUT => Plan::Run(Task::Load(Some(input.clone()))),
            (None, _) => Plan::RunOn(Task::Load(None), whole([])),
            (Some(k), _) if k < j => Update::plan(&self.rule, [l(i, k), l(j, k)], inputs, Task::Update),
            (Some(_), []) => Plan::Run(Task::Potrf),
            (Some(_), [Summary::Factor(diagonal)]) => Plan::Run(Task::Trsm(*diagonal)),
            (Some(_), _) => unreachable!("a diagonal tile is a factor or a failure"),
        }
    }

    fn bytes(&self, _: [usize; 2], form: Form<Precision>, summary: &Summary) -> u64 {
        kernels::copy_bytes(&self.rule, [self.tiling.tile; 2], form, summary)
    }

    fn run(&self, node: &Node, [i, j]: [usize; 2], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        if let Task::Load(summary) = steps[0].task {
            let tile = self.source.load([i, j], summary.as_ref().map(|it| (it, steps[0].operand(0))))?;
            *open = Some(if i == j { Accumulator::lower(tile) } else { Accumulator::new(tile) });
        }
        let mut terms = Vec::new();
        for step in steps {
            if let Task::Update(update) = step.task {
                update.count(node);
                terms.extend(update.terms(step.operands));
            }
        }
        let mut tile = open.take().expect("the first step loads the tile");
        tile.subtract(&terms);
        let last = steps.last().expect("a batch has a step");
        match last.task {
            Task::Potrf => kernels::potrf(node, &self.rule, tile.finish(), self.tiling.rows(j).start),
            Task::Trsm(norms) => kernels::trsm(node, &self.rule, tile.finish(), last.operands, norms),
            Task::Load(_) | Task::Update(_) => {
                *open = Some(tile);
                Ok(None)
            }
        }
    }
}
