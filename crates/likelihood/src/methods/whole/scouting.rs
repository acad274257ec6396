//! Finds the tiles of the factor that will come to nothing, without computing them.
//!
//! A far tile vanishes by cancellation, so the norms of its inputs do not show it. A *scout* runs the tile's
//! updates on a sample of its rows and columns, for a sixty-fourth of the arithmetic or less.
//!
//! | class    | step    | reads                        | does                          |
//! |----------|---------|------------------------------|-------------------------------|
//! | `Sample` | 0       | `L_ij`                       | copies some of its rows       |
//! | `Scout`  | 0       |                              | generates                     |
//! | `Scout`  | `1 + k` | samples of `L_ik` and `L_jk` | updates, up to a horizon      |
//! | `Scout`  | last    |                              | says `Nothing` or `Something` |
//!
//! A scout leaves out the last few columns, or it would hold up the tile's updates until they are done. What
//! those columns would still take off is small if the tile is, and the check guards the guess.

use std::sync::Arc;

use covariance::Covariance;
use ptg::{Form, Home};
use tile::{Accumulator, Dense, Original, Precision};

use super::sample::{SAMPLE, Sample};
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, inputs};
use crate::graph::{Class, LikelihoodGraph, Norms, Summary, Tile};
use crate::tiled::kernels::{self, Update};
use crate::tiled::{Arithmetic, Rule, SAMPLE_BIAS, Tiling};

/// With fewer tiles a side, scouts cost more than the few tiles that they save.
const FEWEST_SCOUTED: usize = 64;
/// Tiles this near the diagonal are neighbours in space too.
const NEIGHBOURS: usize = 3;
/// The columns that a scout leaves out. The same on every grid, as it decides the factor's bits.
const LAG: usize = 12;
/// A sample is trusted if no entry of its tile can be this many times its largest.
const PEAK: f64 = 8.0;

/// Which tiles are scouted.
#[derive(Clone, Copy)]
pub(super) struct Scouting {
    tiling: Tiling,
    /// The first column that is: where the finest level starts.
    first: usize,
}

impl Scouting {
    pub fn choose(&tiling: &Tiling) -> Option<Self> {
        let pays = tiling.arithmetic == Arithmetic::Mixed && tiling.tiles() >= FEWEST_SCOUTED;
        pays.then(|| Self { tiling, first: tiling.tiles().div_ceil(16) })
    }

    /// The scout of a tile of the factor, if it has one.
    pub fn scout_of(&self, [i, j]: [usize; 2]) -> Option<Tile> {
        (j >= self.first && i - j > NEIGHBOURS).then(|| Class::Scout.at([i, j]))
    }

    pub fn add_to(
        self,
        graph: &mut LikelihoodGraph,
        rule: &Rule,
        covariance: &Arc<Covariance>,
        samples: &Arc<[Sample]>,
    ) {
        graph.add(Samples { tiling: self.tiling, rule: rule.clone(), samples: samples.clone() });
        graph.add(Scouts {
            scouting: self,
            rule: rule.clone(),
            covariance: covariance.clone(),
            samples: samples.clone(),
        });
    }

    /// The first column that a scout in column `j` does not look at. It never leaves out the coarse levels.
    fn horizon(&self, j: usize) -> usize {
        j.saturating_sub(LAG).max(self.first)
    }
}

struct Samples {
    tiling: Tiling,
    rule: Rule,
    samples: Arc<[Sample]>,
}

impl TaskClass<2> for Samples {
    /// The norms of the tile.
    type Task = Norms;
    type State = ();

    const CLASS: Class = Class::Sample;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.tiling.lower_half(node).filter(|[i, j]| i > j)
    }

    fn home(&self, [i, j]: [usize; 2]) -> Home {
        self.tiling.grid.home(i, j)
    }

    fn rank(&self, at: [usize; 2]) -> u64 {
        self.tiling.rank(at) + 1
    }

    fn priority(&self, at: [usize; 2], _: usize) -> u64 {
        self.tiling.routine_priority(at, 0)
    }

    fn last_reader(&self, [i, _]: [usize; 2]) -> u64 {
        self.tiling.last_reader_of_row(i)
    }

    fn progress(&self, [_, j]: [usize; 2]) -> f64 {
        self.tiling.progress(j)
    }

    fn steps(&self, _: [usize; 2]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 2], _: usize) -> Inputs {
        inputs([Class::Factor.at(at)])
    }

    fn plan(&self, _: [usize; 2], _: usize, inputs: &[&Summary]) -> Plan<Norms> {
        if let &[&Summary::Factor(norms)] = inputs {
            Plan::Run(norms)
        } else {
            Plan::Conclude(Summary::Nothing)
        }
    }

    fn bytes(&self, _: [usize; 2], form: Form<Precision>, summary: &Summary) -> u64 {
        kernels::copy_bytes(&self.rule, [SAMPLE, self.tiling.tile], form, summary)
    }

    fn run(&self, node: &Node, [i, _]: [usize; 2], (): &mut (), steps: &[Step<Norms>]) -> Ran {
        let (rows, norms) =
            (steps[0].operand(0).select_rows(&self.samples[i].rows), self.rule.for_scouts(*steps[0].task));
        kernels::keep(node, &self.rule, norms, Original::new(rows, norms.kept))
    }
}

struct Scouts {
    scouting: Scouting,
    rule: Rule,
    covariance: Arc<Covariance>,
    samples: Arc<[Sample]>,
}

enum Task {
    Generate,
    Update(Update),
    Report,
}

impl TaskClass<2> for Scouts {
    type Task = Task;
    type State = Option<Accumulator>;

    const CLASS: Class = Class::Scout;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let scouting = self.scouting;
        scouting.tiling.lower_half(node).filter(move |&at| scouting.scout_of(at).is_some())
    }

    fn home(&self, [i, j]: [usize; 2]) -> Home {
        self.scouting.tiling.grid.home(i, j)
    }

    fn rank(&self, at: [usize; 2]) -> u64 {
        self.scouting.tiling.rank(at) - 1
    }

    fn priority(&self, at: [usize; 2], _: usize) -> u64 {
        self.scouting.tiling.routine_priority(at, 0)
    }

    fn progress(&self, [_, j]: [usize; 2]) -> f64 {
        self.scouting.tiling.progress(j)
    }

    fn steps(&self, [_, j]: [usize; 2]) -> usize {
        self.scouting.horizon(j) + 2
    }

    fn inputs(&self, [i, j]: [usize; 2], step: usize) -> Inputs {
        let column = step.checked_sub(1).filter(|&k| k < self.scouting.horizon(j));
        inputs(column.into_iter().flat_map(|k| samples([i, j], k)))
    }

    fn plan(&self, at: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        match (step, inputs) {
            (0, _) => Plan::Run(Task::Generate),
            (_, []) => Plan::Run(Task::Report),
            _ => Update::plan(&self.rule, samples(at, step - 1), inputs, Task::Update),
        }
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, at: [usize; 2], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let mut terms = Vec::new();
        for step in steps {
            if let Task::Update(update) = step.task {
                terms.extend(update.terms(step.operands));
            }
        }
        open.get_or_insert_with(|| Accumulator::new(self.generate(at))).subtract(&terms);
        let is_last = matches!(steps.last().map(|step| step.task), Some(Task::Report));
        let Some(sample) = open.take_if(|_| is_last).map(Accumulator::finish) else { return Ok(None) };
        let share = (sample.rows() * sample.cols()) as f64 / self.scouting.tiling.tile.pow(2) as f64;
        let vanishes = self.rule.vanishes(kernels::norm(&sample) / (share.sqrt() * SAMPLE_BIAS));
        announce(if vanishes { Summary::Nothing } else { Summary::Something })
    }
}

impl Scouts {
    /// The sampled rows and columns of an off-diagonal tile of the covariance matrix. If the tile may have
    /// a peak that they miss, as where two tiles touch and the range is short, the peak is put in.
    fn generate(&self, [i, j]: [usize; 2]) -> Dense {
        let (rows, cols) = (&self.samples[i], &self.samples[j]);
        let mut sample =
            self.covariance.between((&rows.sites, 0..rows.rows.len()), (&cols.sites, 0..cols.rows.len()));
        let seen = sample.panels().flatten().flatten().fold(0.0, |most, &entry| entry.max(most));
        let possible = self.covariance.at_squared_distance(rows.bounds.squared_gap(&cols.bounds));
        if possible > PEAK * seen {
            sample.set(0, 0, possible);
        }
        sample
    }
}

/// What column `k` gives to the scout of tile `(i, j)`.
fn samples([i, j]: [usize; 2], k: usize) -> [Tile; 2] {
    [Class::Sample.at([i, k]), Class::Sample.at([j, k])]
}
