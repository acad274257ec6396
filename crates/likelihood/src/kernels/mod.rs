//! Runs the graph's tasks with the `tile` and `covariance` kernels.

mod cholesky;
mod kriging;
mod multiscale;
mod scouting;
mod sweeps;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ptg::{Form, Graph, Kernel, Outcome, Stint};
use tile::{Accumulator, Cast, Original, Precision};

use crate::graph::{Ending, Failure, LikelihoodGraph, Summary, Sums, Task, Tile, ending};
use crate::{Allowance, Evaluation, Tally};

/// A finished tile, as a node holds it.
#[derive(Clone)]
pub enum Held {
    /// The owner's tile, or an exact replica of it.
    Whole(Arc<Original>),
    /// A narrowed copy, which is good for its own precision and no other.
    Narrowed(Cast),
}

impl Held {
    /// What a reader that asked for `form` is to get. Nothing if that would take a widening or a second cast.
    pub fn in_form(&self, form: Form<Precision>) -> Option<Self> {
        match form {
            Form::Whole => matches!(self, Self::Whole(_)).then(|| self.clone()),
            Form::Narrowed(precision) => self.cast(precision).cloned().map(Self::Narrowed),
        }
    }

    /// The numbers, as they are held.
    pub fn numbers(&self) -> &Cast {
        match self {
            Self::Whole(original) => original.whole(),
            Self::Narrowed(cast) => cast,
        }
    }

    fn cast(&self, precision: Precision) -> Option<&Cast> {
        match self {
            Self::Whole(original) => original.cast(precision).ok(),
            Self::Narrowed(cast) => (cast.precision() == precision).then_some(cast),
        }
    }
}

/// A tile that is being worked on.
pub enum Work {
    /// Of the factor.
    Factor(Accumulator),
    /// Of a sweep.
    Vectors(sweeps::Block),
    /// Of a batch of new sites.
    Kriging(Box<kriging::Products>),
    /// Of the multiscale method.
    Multiscale(multiscale::Open),
    /// Of the ending.
    Ending(Box<Ending>),
}

/// One node's kernels for one attempt.
pub struct Kernels {
    evaluation: Arc<Evaluation>,
    shared: multiscale::Shared,
    memory: Allowance,
    strips: [AtomicU64; 4],
    take_tally: Box<dyn Fn() -> Tally + Send + Sync>,
}

impl Kernels {
    /// `take_tally` gives what the node has counted since it was last called.
    pub fn new(
        evaluation: Arc<Evaluation>,
        memory: Allowance,
        take_tally: impl Fn() -> Tally + Send + Sync + 'static,
    ) -> Self {
        let shared = multiscale::Shared::new(&evaluation);
        Self { evaluation, shared, memory, strips: Default::default(), take_tally: Box::new(take_tally) }
    }

    fn run_ending(&self, stint: Stint<Self>) -> Outcome<Self> {
        let mut ending = match stint.state {
            Some(Work::Ending(ending)) => ending,
            _ => Box::new(Ending { sums: Ok(Sums::default()), tally: Tally::default() }),
        };
        for step in &stint.steps {
            let Task::Ending(task) = &step.task else { unreachable!("a chain keeps to one class") };
            match (task, &mut ending.sums) {
                (ending::Task::Add(Summary::Sums(more)), Ok(sums)) => sums.add(more),
                (ending::Task::Add(Summary::Coarse { entries, .. }), Ok(sums)) => sums.unmatched += entries,
                (ending::Task::Add(Summary::Product { entries, .. }), Ok(sums)) => sums.unmatched -= entries,
                (ending::Task::Add(Summary::Nothing), _) => {}
                (ending::Task::Add(Summary::Failed(failure)), sums) => *sums = Err(*failure),
                (ending::Task::Add(Summary::Tally(tally)), _) => ending.tally.add(tally),
                (ending::Task::Add(_), _) => unreachable!("the ending reads only sums and tallies"),
                (ending::Task::Count, _) => {
                    let strips = self.strips.each_ref().map(|count| count.swap(0, Relaxed));
                    ending.tally = Tally { strips, ..(self.take_tally)() };
                }
            }
        }
        let last = self.evaluation.graph.steps(stint.tile) - 1;
        if stint.steps.last().is_none_or(|step| step.index < last) {
            return Outcome::Open(Work::Ending(ending));
        }
        let summary = match stint.tile {
            Tile::Total => ending.sums.map(Arc::new).map_or_else(Summary::Failed, Summary::Sums),
            Tile::Tally { .. } => Summary::Tally(Arc::new(ending.tally)),
            _ => Summary::Ending(ending.into()),
        };
        Outcome::Finished(summary, None)
    }
}

impl Kernel for Kernels {
    type Graph = LikelihoodGraph;
    type State = Work;
    type Data = Held;

    fn run(&self, stint: Stint<Self>) -> Outcome<Self> {
        if let Some(Task::Announce(summary)) = stint.steps.last().map(|step| &step.task) {
            return Outcome::Finished(summary.clone(), None);
        }
        match stint.tile {
            Tile::Total | Tile::Tally { .. } | Tile::Ending => self.run_ending(stint),
            _ if let Err(failure) = self.memory.check() => failed(failure),
            Tile::Factor { i, j } | Tile::Scout { i, j } => self.run_cholesky(i.into(), j.into(), stint),
            Tile::Sample { i, .. } => self.run_sample(i.into(), &stint),
            Tile::Partial { sweep, t, .. } | Tile::Solved { sweep, t } => {
                self.run_sweep(sweep, t.into(), stint)
            }
            Tile::Kriged { batch } => self.run_kriging(batch, stint),
            Tile::Multiscale(tile) => self.run_multiscale(tile, stint),
        }
    }
}

fn failed(failure: Failure) -> Outcome<Kernels> {
    Outcome::Finished(Summary::Failed(failure), None)
}
