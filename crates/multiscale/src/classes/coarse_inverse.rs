//! Weighing the errors of the coarse matrix by the blocks of its inverse (Lemma 29).
//!
//! The probes give only the norm of that inverse, and a bound by that norm treats every pair of cells as if they were
//! neighbours. Where that bound would take much of the tolerance, one task computes the inverse, while the regressions go
//! on.

use std::sync::Arc;

use check::{Sums, weigh_by_inverse};
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use graph::{Class, Stage, Summary};
use problem::aims::Aims;
use ptg::{Form, Home};
use tile::{Dense, Original, PANEL, Precision, Sealed};
use tiled::probing::{self, with_probes};

use super::coarse;
use crate::context::Context;

/// The inverse is computed if the norm's bound is above this share of the error that is allowed.
const WORTH_WEIGHING: f64 = 0.02;

/// Adds up the sums of the coarse matrix's tiles and of its Check sweep. Announces its errors if they are worth weighing.
pub(super) struct CoarseErrors(pub Arc<Context>);

impl TaskClass<0> for CoarseErrors {
    type Task = Option<Arc<Sealed<Sums>>>;
    type State = Sums;

    const CLASS: Class = Class::CoarseErrors;

    fn home(&self, []: [usize; 0]) -> Home {
        self.0.shape.tiling.grid.home(0, 0)
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Check.rank(1, 0, 0)
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        coarse::all(&self.0.shape.tiling).count() + self.0.shape.tiling.tiles()
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        let tiling = &self.0.shape.tiling;
        inputs(coarse::all(tiling).map(|at| Class::Coarse.at(at)).chain(probing::measured(tiling)).nth(step))
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(inputs[0].sums().cloned(), Reads::new())
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], sums: &mut Sums, steps: &[Step<Self::Task>]) -> Ran {
        for more in steps.iter().flat_map(|step| step.task) {
            sums.add(more);
            sums.coarse_errors.extend_from_slice(&more.coarse_errors);
        }
        if steps.iter().all(|step| step.index + 1 < self.steps([])) {
            return Ok(None);
        }
        let by_norm =
            sums.sensitivity.inverse_norm() * sums.coarse_squares.map(f64::sqrt).iter().sum::<f64>();
        let errors = Sums { coarse_errors: std::mem::take(&mut sums.coarse_errors), ..Sums::default() };
        // The aim of the expansions may have been loosened far beyond that error.
        let Aims { expansions, far_field } = self.0.setup.aims_with(self.0.shape.n, self.0.budget);
        announce(if by_norm > WORTH_WEIGHING * expansions.min(far_field) {
            Summary::of_sums(errors)
        } else {
            Summary::Nothing
        })
    }
}

/// A step to see whether it is wanted, one for each tile of the factor, one for each block of `X`, and one to finish.
pub(super) struct CoarseInverse(pub Arc<Context>);

pub(super) enum Task {
    /// Copy a tile of the factor.
    Factor([usize; 2]),
    /// Copy a block of `X`, and draw its probes again.
    Solved(usize),
    Weigh(Arc<Sealed<Sums>>),
}

impl CoarseInverse {
    /// The tasks of all steps but the first and the last.
    fn copies(&self) -> impl Iterator<Item = Task> + use<> {
        let tiling = &self.0.shape.tiling;
        coarse::all(tiling).map(Task::Factor).chain((0..tiling.tiles()).map(Task::Solved))
    }

    fn copy(&self, step: usize) -> Option<Task> {
        self.copies().nth(step.checked_sub(1)?)
    }
}

impl TaskClass<0> for CoarseInverse {
    type Task = Task;
    /// The factor, the probes, and the probes' rows of `X`.
    type State = Option<[Dense; 3]>;

    const CLASS: Class = Class::CoarseInverse;

    fn home(&self, []: [usize; 0]) -> Home {
        self.0.shape.tiling.grid.home(0, 0)
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Check.rank(1, 1, 0)
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.copies().count() + 2
    }

    fn inputs(&self, []: [usize; 0], step: usize) -> Inputs {
        inputs([match self.copy(step) {
            Some(Task::Factor(at)) => Class::Factor.at(at),
            Some(Task::Solved(t)) => Class::Back.at([t]),
            _ => Class::CoarseErrors.at([]),
        }])
    }

    fn plan(&self, []: [usize; 0], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        match (self.copy(step), inputs[0].sums()) {
            (Some(_), _) if matches!(inputs[0], Summary::Nothing) => Plan::Skip,
            (Some(copy), _) => Plan::Run(copy),
            (None, None) => Plan::Conclude(Summary::Nothing),
            (None, Some(_)) if step == 0 => Plan::Skip,
            (None, Some(sums)) => Plan::RunOn(Task::Weigh(sums.clone()), Reads::new()),
        }
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let Context { setup, shape, .. } = &*self.0;
        let (order, data) = (shape.cells_in(shape.levels) * PANEL, setup.data_vectors());
        let zeros = || [order, setup.probes.count, setup.probes.count].map(|rows| Dense::zeros(rows, order));
        for step in steps {
            let [factor, probes, solved] = open.get_or_insert_with(zeros);
            match step.task {
                &Task::Factor(at) => {
                    let ([rows, columns], tile) =
                        (at.map(|t| shape.coarse_cells(t)), step.operand(0).to_dense());
                    for (panel, row) in rows.enumerate() {
                        factor.squares_mut(row)[columns.clone()].copy_from_slice(tile.squares(panel));
                    }
                }
                &Task::Solved(t) => {
                    let (x, columns) = (step.operand(0), shape.tiling.rows(t));
                    let g = with_probes(setup, t, Original::from(Dense::zeros(data, x.cols())).whole());
                    for (probe, (c, column)) in itertools::iproduct!(0..probes.rows(), columns.enumerate()) {
                        probes.set(probe, column, g.get(data + probe, c));
                        solved.set(probe, column, x.get(data + probe, c));
                    }
                }
                Task::Weigh(sums) => {
                    let weighed = open.take().map(|given| weigh_by_inverse(&sums.coarse_errors, given));
                    return announce(Summary::of_sums(Sums { coarse_weighed: weighed, ..Sums::default() }));
                }
            }
        }
        Ok(None)
    }
}
