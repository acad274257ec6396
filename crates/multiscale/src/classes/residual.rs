//! `Sigma X - [v 0]` on a span, in the wavelet basis, with the check's sums over its sites.

use std::sync::{Arc, Mutex, PoisonError};

use check::Sums;
use graph::class::{
    Inputs, Node, Plan, Ran, Read, Reads, Step, TaskClass, announce, columns_in, doubles, finish, inputs,
    sliced,
};
use graph::{Class, Failure, LikelihoodGraph, Seal, Stage, Summary, Tile};
use ptg::{Form, Home, Slice};
use tile::{Dense, Original, PANEL, Precision, Sealed};

use crate::context::Context;
use crate::wavelets;

/// For each span of the first tier, the sums that its residuals' task has taken on this node, until they are announced.
type Taken = Arc<[Mutex<Option<Arc<Sealed<Sums>>>>]>;

/// Adds both classes, given the `terms` of each span of any tier.
pub(super) fn add_to(graph: &mut LikelihoodGraph, context: &Arc<Context>, terms: Vec<Vec<Tile>>) {
    let taken: Taken = (0..context.shape.spans.count()).map(|_| Mutex::default()).collect();
    graph.add(Residuals { context: context.clone(), terms, taken: taken.clone() });
    graph.add(SpanSums { context: context.clone(), taken });
}

/// A step for each term of the product, and one to finish, which reads `X`. Above the first tier the terms are the
/// spans below, and the last step reads nothing.
struct Residuals {
    context: Arc<Context>,
    /// For each span of any tier.
    terms: Vec<Vec<Tile>>,
    taken: Taken,
}

enum Task {
    Add,
    /// Copy the smooth variables, which are this slice, out of a span of the tier below.
    Copy(usize, Slice),
    Analyse(Seal),
}

impl TaskClass<1> for Residuals {
    type Task = Task;
    type State = Option<Dense>;

    const CLASS: Class = Class::Residual;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.terms.len()).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.context.shape.home_of_span(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Residual.rank(span, 0, 0)
    }

    fn sequel(&self, [span]: [usize; 1]) -> Option<Tile> {
        (span < self.context.shape.spans.count()).then(|| Class::SpanSums.at([span]))
    }

    fn steps(&self, [span]: [usize; 1]) -> usize {
        self.terms[span].len() + 1
    }

    fn inputs(&self, [span]: [usize; 1], step: usize) -> Inputs {
        let x = (span < self.context.shape.spans.count()).then(|| Class::Probes.at([span]));
        inputs(self.terms[span].get(step).copied().or(x))
    }

    /// Of the spans below, if it has any.
    fn standing_orders(&self, at @ [span]: [usize; 1], planned: usize, _: &[&Summary]) -> Vec<Read> {
        let below = if planned == 0 { self.context.shape.spans_under(span).len() } else { 0 };
        (0..below).flat_map(|step| self.plan(at, step, &[&Summary::Something]).named_reads()).collect()
    }

    fn plan(&self, [span]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        match inputs {
            [Summary::Nothing] => Plan::Skip,
            _ if step == self.terms[span].len() => Plan::Run(Task::Analyse(Seal::of_last(inputs))),
            _ => {
                let shape = &self.context.shape;
                let Some(below) = shape.spans_under(span).nth(step) else { return Plan::Run(Task::Add) };
                let smooth = shape.places(shape.levels_of(span).start, below);
                let slice = Slice::new(std::iter::once(smooth.start * PANEL..smooth.end * PANEL));
                Plan::RunOn(Task::Copy(below, slice.clone()), sliced(self.terms[span][step], &slice))
            }
        }
    }

    fn bytes(&self, [span]: [usize; 1], form: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.context.setup.vectors(), columns_in(&form, self.context.shape.squares_of(span) * PANEL))
    }

    fn run(&self, node: &Node, [span]: [usize; 1], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let Context { setup, shape, basis, .. } = &*self.context;
        let level = shape.levels_of(span).start;
        let product = open.get_or_insert_with(|| setup.zeros(shape.cells(level, span).len()));
        for step in steps {
            match step.task {
                Task::Add => product.add(step.operand(0)),
                Task::Copy(below, slice) => {
                    let first = shape.place(level, span, shape.cells(level, *below).start);
                    for panel in 0..setup.panels() {
                        let columns = product.squares_mut(panel)[first..].as_flattened_mut();
                        columns
                            .iter_mut()
                            .zip(step.operands[0].columns(slice, panel))
                            .for_each(|(to, from)| *to = *from);
                    }
                }
                Task::Analyse(_) if level > 0 => {
                    return finish(Summary::Something, node.keep(self.analyse(span, product))?);
                }
                Task::Analyse(seal) => {
                    let grams = setup.measure(&basis.order, shape.spans.range(span), step.operand(0));
                    let mut sums = Sums { grams, ..Sums::default() };
                    if !setup.gradient.is_empty() {
                        let (first, y) = (shape.spans.range(span).start, Original::from(product.clone()));
                        sums.derivatives =
                            setup.measure_drawn(&basis.order, first, step.operand(0), y.whole());
                    }
                    seal.check(step.operand(0))?;
                    *self.taken[span].lock().unwrap_or_else(PoisonError::into_inner) =
                        Some(Arc::new(sums.into()));
                    self.subtract_data(span, product);
                    return finish(Summary::Something, node.keep(self.analyse(span, product))?);
                }
            }
        }
        Ok(None)
    }
}

/// Announces the sums over a span. The residuals do not, as every node hears their summaries, and with a gradient the sums
/// are 300 KB. It lives with the residuals, so after a loss one heir makes both again.
struct SpanSums {
    context: Arc<Context>,
    taken: Taken,
}

impl TaskClass<1> for SpanSums {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::SpanSums;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.context.shape.spans.of_node(node).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.context.shape.home_of_span(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Residual.rank(span, 0, 1)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Residual.at(at)])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::RunOn((), Reads::new())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [span]: [usize; 1], (): &mut (), _: &[Step<()>]) -> Ran {
        let sums = self.taken[span].lock().unwrap_or_else(PoisonError::into_inner).take();
        announce(Summary::Sums(sums.ok_or(Failure::Damaged)?))
    }
}

impl Residuals {
    fn subtract_data(&self, span: usize, product: &mut Dense) {
        let Context { setup, shape, basis, .. } = &*self.context;
        for (vector, (c, site)) in
            itertools::iproduct!(0..setup.data_vectors(), shape.spans.range(span).enumerate())
        {
            product.set(vector, c, product.get(vector, c) - setup.value(&basis.order, vector, site));
        }
    }

    fn analyse(&self, span: usize, product: &Dense) -> Dense {
        let Context { setup, shape, basis, .. } = &*self.context;
        let (levels, mut residual) = (shape.levels_of(span), setup.zeros(shape.squares_of(span)));
        let first = shape.cells(levels.start, span).start;
        for panel in 0..setup.panels() {
            let all = wavelets::analyse(basis, levels.clone(), first, product.squares(panel));
            for (level, cells) in (levels.start..).zip(&all) {
                residual.squares_mut(panel)[shape.places(level, span)].copy_from_slice(cells);
            }
        }
        residual
    }
}
