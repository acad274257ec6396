//! `X'EX` for the probes of a Cholesky factor, where `E` is the exact matrix less the one that the check used.
//!
//! `E` is tiny, so the products need only double.

use check::{PROBES, Parts, Remeasured};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use graph::{Class, Failure, Stage, Summary};
use ptg::{Form, Home};
use tile::{Cast, Dense, Original, PANEL, Precision, TwofoldColumn};
use tiled::Tiling;
use tiled::probing::System;

use super::{if_wanted, report};

/// A system whose matrix can be had in double-double.
pub trait Exactly: System {
    /// Tile `(i, k)` of the lower half, a panel after another.
    fn exact(&self, at: [usize; 2]) -> Vec<TwofoldColumn>;
}

/// A tile for each tile row `i`. After the total, step `1 + k` takes tile `(i, k)`.
pub struct EntryErrors<S> {
    /// Of the factor.
    pub tiling: Tiling,
    /// The matrix that was factored.
    pub system: S,
}

impl<S: Exactly> EntryErrors<S> {
    fn errors(&self, at: [usize; 2], stored: Option<(&Summary, &Cast)>) -> Result<Original, Failure> {
        let (mut errors, exact) = (self.system.load(at, stored)?, self.system.exact(at));
        let (rows, cols) = (errors.rows(), errors.cols());
        for (p, (used, exact)) in errors.panels_mut().zip(exact.chunks(cols)).enumerate() {
            for (used, exact) in used.iter_mut().zip(exact) {
                (0..PANEL.min(rows - p * PANEL))
                    .for_each(|r| used[r] = (exact.hi[r] - used[r]) + exact.lo[r]);
            }
        }
        Ok(Original::new(errors, Precision::F64))
    }
}

impl<S: Exactly> TaskClass<1> for EntryErrors<S> {
    /// The summary of the tile of the matrix, if that is stored.
    type Task = Option<Summary>;
    /// The row's part of `EX`, with the tiles off the diagonal counted twice; and how many steps have gone into it.
    type State = (Option<Dense>, usize);

    const CLASS: Class = Class::EntryErrors;

    /// The longest first.
    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.tiling.tiles()).rev().map(|i| [i])
    }

    fn home(&self, [i]: [usize; 1]) -> Home {
        Home { node: i % self.tiling.nodes, strand: i / self.tiling.nodes }
    }

    fn rank(&self, [i]: [usize; 1]) -> u64 {
        Stage::Remeasure.rank(1, self.tiling.tiles() - i, 0)
    }

    fn steps(&self, [i]: [usize; 1]) -> usize {
        i + 2
    }

    fn inputs(&self, [i]: [usize; 1], step: usize) -> Inputs {
        match step.checked_sub(1) {
            None => inputs([Class::Total.at([])]),
            Some(k) => inputs([Class::Back.at([k])].into_iter().chain(self.system.stored([i, k]))),
        }
    }

    fn plan(&self, _: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Option<Summary>> {
        if step == 0 {
            if_wanted(Parts::FACTOR, inputs[0])
        } else {
            Plan::Run(inputs.get(1).copied().cloned())
        }
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(
        &self,
        _: &Node,
        [i]: [usize; 1],
        (open, taken): &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        for step in steps {
            *taken += 1;
            if *taken != step.index {
                return Err(Failure::Damaged);
            }
            let (k, x) = (step.index - 1, step.operand(0));
            let errors = self.errors([i, k], step.task.as_ref().map(|summary| (summary, step.operand(1))))?;
            let image = open.get_or_insert_with(|| Dense::zeros(x.rows(), self.tiling.rows(i).len()));
            image.add_product_transposed(if k == i { 1.0 } else { 2.0 }, x, errors.whole());
            if k == i {
                let (mut products, probes) = (Dense::zeros(x.rows(), x.rows()), x.rows() - PROBES..x.rows());
                products.add_product_transposed(1.0, x, Original::new(image.clone(), Precision::F64).whole());
                let probed =
                    itertools::iproduct!(probes.clone(), probes).map(|(a, b)| products.get(a, b)).collect();
                return report(Remeasured { probed, ..Remeasured::default() });
            }
        }
        Ok(None)
    }
}
