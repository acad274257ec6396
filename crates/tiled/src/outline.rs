//! Tells how large the tiles of a row of a sparse factor will be, well before they are made.
//!
//! Most updates are negligible. A chain that waited for each pair of inputs to find that out would wait for nearly every
//! recent column. So it begins with the *outlines* of its two rows, and lists only the updates that those cannot rule out.
//!
//! A row has an outline for each [phase](Shields::phase) of columns. That has the norms of the row's tiles in the columns that
//! the phase knows, which are much earlier ones. A later tile is taken to be no larger than its [shields](super::shields). If
//! those have vanished, it is not computed. These are guesses, and the check guards them.

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use graph::{Class, Norms, Stage, Summary};
use itertools::Itertools;
use ptg::{Form, Home, ROUTINE};
use tile::Precision;

use super::shields::Shields;
use super::tiling::Tiling;

/// An outline has a *grade* for each column: the biased exponent of a power of two that is above the norms of the tile's
/// bands. This one is that of a tile that vanishes.
pub(crate) const VANISHES: u8 = 0;
/// The grade of a tile of which nothing is known.
const UNKNOWN: u8 = u8::MAX;

fn grade(norms: &Norms) -> u8 {
    let exponents = norms.bands.iter().map(|band| (band.to_bits() >> 23) as u8);
    exponents.max().unwrap_or_default().saturating_add(1)
}

/// The power of two that a grade stands for: from zero to infinity.
pub(crate) fn bound(grade: u8) -> f32 {
    f32::from_bits(u32::from(grade) << 23)
}

/// The task class of outlines, by row and phase. A chain starts from the row's previous outline, has a step for each
/// column that the phase knows, and ends by grading the phase's own columns.
pub(crate) struct Outlines {
    pub tiling: Tiling,
    pub shields: Arc<Shields>,
}

pub(crate) enum Task {
    Start(Arc<[u8]>),
    /// The grade of this step's column.
    Note(u8),
    Close,
}

impl Outlines {
    /// The last tile that an outline waits for.
    fn last_input(&self, [i, phase]: [usize; 2]) -> [usize; 2] {
        [i, self.shields.phases[phase].known - 1]
    }
}

impl TaskClass<2> for Outlines {
    type Task = Task;
    type State = Vec<u8>;

    const CLASS: Class = Class::Outline;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let rows =
            self.tiling.grid.position(node).map(|(row, _)| self.tiling.rows_of(row)).unwrap_or_default();
        let all = itertools::iproduct!(rows, self.shields.phases.iter().enumerate());
        let read = all.filter(|(i, (_, phase))| *i >= phase.columns.start).map(|(i, (nth, _))| [i, nth]);
        read.sorted_by_key(|&at| self.rank(at))
    }

    fn home(&self, at: [usize; 2]) -> Home {
        let [i, k] = self.last_input(at);
        self.tiling.home(i, k)
    }

    fn rank(&self, at: [usize; 2]) -> u64 {
        self.tiling.rank(self.last_input(at)) + 1
    }

    /// It takes no time, and much waits for it.
    fn priority(&self, _: [usize; 2], _: usize) -> u64 {
        ROUTINE + Stage::Factor.start()
    }

    fn progress(&self, at: [usize; 2]) -> f64 {
        self.tiling.progress(self.last_input(at)[1])
    }

    fn steps(&self, [_, phase]: [usize; 2]) -> usize {
        self.shields.phases[phase].known + 2
    }

    fn inputs(&self, [i, phase]: [usize; 2], step: usize) -> Inputs {
        match step.checked_sub(1) {
            None => inputs(phase.checked_sub(1).map(|before| Class::Outline.at([i, before]))),
            Some(k) => inputs((k < self.shields.phases[phase].known).then(|| Class::Factor.at([i, k]))),
        }
    }

    fn listed(&self, at @ [_, phase]: [usize; 2], inputs: &[&Summary]) -> Option<Vec<u32>> {
        let [Summary::Outline(before)] = inputs else { return None };
        let new = self.shields.phases[phase - 1].known..self.shields.phases[phase].known;
        let steps = new.filter(|&k| before.get(k) != Some(&VANISHES)).map(|k| k + 1);
        Some(steps.chain([self.steps(at) - 1]).map(|step| step as u32).collect())
    }

    fn plan(&self, _: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        let task = match inputs {
            [] if step == 0 => return Plan::Skip,
            [Summary::Outline(before)] => Task::Start(before.clone()),
            [Summary::Factor(norms)] => Task::Note(grade(norms)),
            [_] => Task::Note(VANISHES),
            _ => Task::Close,
        };
        Plan::RunOn(task, Reads::new())
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [i, phase]: [usize; 2], grades: &mut Vec<u8>, steps: &[Step<Task>]) -> Ran {
        let columns = &self.shields.phases[phase].columns;
        grades.resize(columns.end.min(i + 1), UNKNOWN);
        for step in steps {
            match step.task {
                Task::Start(before) => grades[..before.len()].copy_from_slice(before),
                Task::Note(grade) => grades[step.index - 1] = *grade,
                Task::Close => {
                    for j in columns.start..columns.end.min(i) {
                        grades[j] =
                            self.shields.of([i, j]).map_or(UNKNOWN, |[a, b]| grades[a].max(grades[b]));
                    }
                    return announce(Summary::Outline(std::mem::take(grades).into()));
                }
            }
        }
        Ok(None)
    }
}
