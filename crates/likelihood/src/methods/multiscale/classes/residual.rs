//! `Sigma X - [v 0]` on a span, in the wavelet basis, with the check's sums over its sites.

use std::sync::Arc;

use ptg::{Form, Home};
use tile::{Dense, Original, Precision};

use crate::check::Sums;
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, finish, inputs};
use crate::graph::{Class, Stage, Summary, Tile};
use crate::methods::multiscale::context::Context;
use crate::methods::multiscale::wavelets;

/// A step for each term of the product, and one to finish, which reads `X`.
pub(super) struct Residuals {
    pub context: Arc<Context>,
    /// For each span.
    pub terms: Vec<Vec<Tile>>,
}

pub(super) enum Task {
    Add,
    Analyse,
}

impl TaskClass<1> for Residuals {
    type Task = Task;
    type State = Option<Dense>;

    const CLASS: Class = Class::Residual;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.terms.len()).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.context.shape.spans.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Residual.rank(span, 0, 0)
    }

    fn steps(&self, [span]: [usize; 1]) -> usize {
        self.terms[span].len() + 1
    }

    fn inputs(&self, [span]: [usize; 1], step: usize) -> Inputs {
        inputs([self.terms[span].get(step).copied().unwrap_or(Class::Probes.at([span]))])
    }

    fn plan(&self, [span]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        match inputs {
            [Summary::Nothing] => Plan::Skip,
            _ => Plan::Run(if step < self.terms[span].len() { Task::Add } else { Task::Analyse }),
        }
    }

    /// The levels above the finest add less than a third.
    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.context.setup.vectors(), self.context.shape.spans.size * 4 / 3)
    }

    fn run(&self, node: &Node, [span]: [usize; 1], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let Context { setup, shape, basis, .. } = &*self.context;
        let product = open.get_or_insert_with(|| setup.zeros(shape.spans.cells(span).len()));
        for step in steps {
            match step.task {
                Task::Add => product.add(step.operand(0)),
                Task::Analyse => {
                    let grams = setup.measure(&basis.order, shape.spans.range(span), step.operand(0));
                    let mut sums = Sums { grams, ..Sums::default() };
                    if !setup.gradient.is_empty() {
                        let (first, y) = (shape.spans.range(span).start, Original::from(product.clone()));
                        sums.derivatives =
                            setup.measure_drawn(&basis.order, first, step.operand(0), y.whole());
                    }
                    let sums = Summary::of_sums(sums);
                    return finish(sums, node.keep(self.analyse(span, product))?);
                }
            }
        }
        Ok(None)
    }
}

impl Residuals {
    fn analyse(&self, span: usize, product: &mut Dense) -> Dense {
        let Context { setup, shape, basis, .. } = &*self.context;
        for (vector, (c, site)) in
            itertools::iproduct!(0..setup.data_vectors(), shape.spans.range(span).enumerate())
        {
            product.set(vector, c, product.get(vector, c) - setup.value(&basis.order, vector, site));
        }
        let mut residual = setup.zeros(shape.places(shape.levels, span).end);
        for panel in 0..setup.panels() {
            let levels =
                wavelets::analyse(&basis.levels, shape.spans.cells(span).start, product.squares(panel));
            for (level, cells) in levels.iter().enumerate() {
                residual.squares_mut(panel)[shape.places(level, span)].copy_from_slice(cells);
            }
        }
        residual
    }
}
