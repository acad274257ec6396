//! A first fit of the mean, from `X` alone. It says which combination of the data's vectors to [sample](super::sampling),
//! and with random effects, which the far field [multiplies](Recombination).
//!
//! The bound is for the residual of the final fit, which is known only after the check. This one differs from it by a small
//! share of a standard error, so the worst case of that difference is small. A bad fit widens the bound, and does no other harm.
//!
//! | class      | a step for each | reads          | announces                                         |
//! |------------|-----------------|----------------|---------------------------------------------------|
//! | `MeanSums` |                 | its `Probes`   | `v'x` on a span, for each two of the data's vectors |
//! | `MeanFit`  | span            | its `MeanSums` | the weights of the residual, of which the first is 1; and the recombination |

use std::sync::Arc;

use check::{Effects, Grams, Recombination};
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs};
use graph::{Class, LikelihoodGraph, Stage, Summary, Tile};
use problem::Ordered;
use problem::setup::Setup;
use ptg::{Form, Home};
use tile::{Precision, Strided, Twofold, add_matrix_product};

use super::{Spans, add, numbers};

/// The tile with the weights. There is none for a zero mean, whose one weight is 1.
pub(super) fn tile(setup: &Setup) -> Option<Tile> {
    (setup.data_vectors() > 1).then(|| Class::MeanFit.at([]))
}

/// What that tile announces for so many of the data's `vectors`: the residual's weights, and the recombination.
pub(super) fn announced(numbers: &[f64], vectors: usize) -> (&[f64], Recombination) {
    (&numbers[..vectors], Recombination::from_numbers(&numbers[vectors..], vectors).0)
}

pub(super) fn add_to(graph: &mut LikelihoodGraph, setup: &Arc<Setup>, order: &Arc<Ordered>, spans: Spans) {
    if tile(setup).is_some() {
        graph.add(MeanSums { setup: setup.clone(), order: order.clone(), spans });
        graph.add(MeanFit(spans, setup.effects, setup.design.regressors()));
    }
}

struct MeanSums {
    setup: Arc<Setup>,
    order: Arc<Ordered>,
    spans: Spans,
}

impl TaskClass<1> for MeanSums {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::MeanSums;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.spans.count()).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.spans.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Packages.rank(0, span, 1)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Probes.at(at)])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [span]: [usize; 1], (): &mut (), steps: &[Step<()>]) -> Ran {
        let (data, sites) = (self.setup.data_vectors(), self.spans.range(span));
        let entries = itertools::iproduct!(sites.clone(), 0..data);
        let values: Vec<_> =
            entries.clone().map(|(site, a)| self.setup.value(&self.order, a, site)).collect();
        let x: Vec<_> = entries.map(|(site, a)| steps[0].operand(0).get(a, site - sites.start)).collect();
        let mut sums = vec![0.0; data * data];
        add_matrix_product(&mut sums, Strided::by_rows(&values, data).transposed(), &x, data);
        if let Some(within) = self.setup.within.as_ref().filter(|_| span == 0) {
            sums.iter_mut().zip(&within.gram).for_each(|(sum, form)| *sum += form.hi);
        }
        announce(Summary::Numbers(sums.into()))
    }
}

/// With the number of the vectors that are regressed on.
struct MeanFit(Spans, Effects, usize);

impl TaskClass<0> for MeanFit {
    type Task = Arc<[f64]>;
    type State = Vec<f64>;

    const CLASS: Class = Class::MeanFit;

    fn home(&self, []: [usize; 0]) -> Home {
        self.0.home(0)
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Packages.rank(0, self.0.count(), 0)
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.0.count()
    }

    fn inputs(&self, []: [usize; 0], span: usize) -> Inputs {
        inputs([Class::MeanSums.at([span])])
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        Plan::RunOn(numbers(inputs[0]).clone(), Reads::new())
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, []: [usize; 0], sums: &mut Vec<f64>, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            sums.resize(step.task.len(), 0.0);
            add(sums, step.task);
            if step.index + 1 == self.0.count() {
                let mut quadratic = Vec::from_iter(sums.iter().copied().map(Twofold::from));
                self.1.add_ridge(&mut quadratic);
                let grams = Grams { quadratic, ..Grams::zeros(sums.len().isqrt()) };
                let (residual, basis) =
                    grams.regress(self.2, 0.0).unwrap_or_else(|| (grams.values(0.0), Vec::new()));
                let recombination = match self.1.levels {
                    0 => Recombination::default(),
                    _ => Recombination::new(&residual, &basis, self.0.sites),
                };
                return announce(Summary::Numbers(
                    [residual.weights, recombination.to_numbers()].concat().into(),
                ));
            }
        }
        Ok(None)
    }
}
