//! `2 v'x - x' Sigma x` in double-double. It falls short of `v' inv(Sigma) v` only by the square of the residual,
//! whatever `x` is, so no rounding behind `x` counts in first order.

use std::ops::Range;
use std::sync::Arc;

use check::{Parts, Remeasured};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use graph::faults::{self, Place};
use graph::{Class, Failure, Seal, Stage, Summary};
use problem::Ordered;
use problem::setup::Setup;
use ptg::{Form, Home};
use tile::{Cast, Precision, Twofold};

use super::{if_wanted, report};

/// A tile for each block of `X`. After the total it takes itself, and then the half of the blocks that follow it
/// round a ring, so that every pair is taken once.
pub struct Forms {
    /// The attempt's matrix and vectors.
    pub setup: Arc<Setup>,
    /// The order in which the factor takes the sites.
    pub order: Arc<Ordered>,
    /// The class whose tiles are the blocks of `X`.
    pub solution: Class,
    /// Sites in a block.
    pub block: usize,
    /// The width of the gang.
    pub nodes: usize,
}

impl Forms {
    fn blocks(&self) -> usize {
        self.order.sites.len().div_ceil(self.block)
    }

    /// The sites of a block that are not padding.
    fn sites(&self, i: usize) -> Range<usize> {
        let n = self.order.rows.len();
        n.min(i * self.block)..n.min((i + 1) * self.block)
    }

    fn partner(&self, i: usize, step: usize) -> usize {
        (i + step - 1) % self.blocks()
    }

    /// Adds the terms between two blocks.
    fn add(&self, [i, k]: [usize; 2], blocks: [&Cast; 2], forms: &mut Vec<Twofold>) {
        let (data, mut between) = (self.setup.data_vectors(), self.between([i, k], blocks));
        faults::expose(Place::Form, std::slice::from_mut(&mut between[0].hi));
        forms.resize(data * data, Twofold::ZERO);
        for (form, between, (a, b)) in
            itertools::izip!(forms, between, itertools::iproduct!(0..data, 0..data))
        {
            *form +=
                if i == k { self.on_the_diagonal(i, blocks[0], [a, b]) - between } else { between * -2.0 };
        }
    }

    /// `x' K y` between blocks `i` and `k`, without the nugget.
    fn between(&self, [i, k]: [usize; 2], blocks: [&Cast; 2]) -> Vec<Twofold> {
        let (sites, precise) = (&self.order.sites, self.setup.precise().expect("the forms are measurable"));
        let vectors = blocks.map(|x| {
            let vector = |a| (0..x.cols()).map(|c| Twofold::from(x.get(a, c))).collect::<Vec<_>>();
            (0..self.setup.data_vectors()).map(vector).collect::<Vec<_>>()
        });
        let [x, y] = vectors.each_ref().map(|all| all.iter().map(Vec::as_slice).collect::<Vec<_>>());
        precise.forms((sites, self.sites(i)), (sites, self.sites(k)), &x, &y)
    }

    /// The terms of one site each: `2 v'x`, less the nugget's. The padding has variance 1.
    fn on_the_diagonal(&self, i: usize, x: &Cast, [a, b]: [usize; 2]) -> Twofold {
        let term = |(c, site): (usize, usize)| {
            let own = if site < self.order.rows.len() {
                self.setup.covariance.precise_noise(&self.order.sites, site)
            } else {
                1.0.into()
            };
            (-own * x.get(a, c) + 2.0 * self.setup.value(&self.order, a, site)) * x.get(b, c)
        };
        (0..x.cols()).zip(i * self.block..).map(term).sum()
    }
}

impl TaskClass<1> for Forms {
    /// For each block that the step reads.
    type Task = Vec<Seal>;
    /// The sums, and how many steps have gone into them. Nothing else could show a fault in the sums, so they are
    /// taken twice.
    type State = ([Vec<Twofold>; 2], usize);

    const CLASS: Class = Class::Form;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.blocks()).map(|i| [i])
    }

    fn home(&self, [i]: [usize; 1]) -> Home {
        Home { node: i * self.nodes / self.blocks(), strand: i }
    }

    fn rank(&self, [i]: [usize; 1]) -> u64 {
        Stage::Remeasure.rank(0, i, 0)
    }

    /// Of two blocks that are opposite each other, the first takes the pair.
    fn steps(&self, [i]: [usize; 1]) -> usize {
        2 + (self.blocks() - usize::from(2 * i >= self.blocks())) / 2
    }

    fn inputs(&self, [i]: [usize; 1], step: usize) -> Inputs {
        match step {
            0 => inputs([Class::Total.at([])]),
            1 => inputs([self.solution.at([i])]),
            _ => inputs([i, self.partner(i, step)].map(|block| self.solution.at([block]))),
        }
    }

    fn plan(&self, _: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Vec<Seal>> {
        if step == 0 {
            if_wanted(Parts::FORMS, inputs[0])
        } else {
            Plan::Run(inputs.chunks(1).map(Seal::of_last).collect())
        }
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(
        &self,
        _: &Node,
        [i]: [usize; 1],
        (both, taken): &mut Self::State,
        steps: &[Step<Vec<Seal>>],
    ) -> Ran {
        for step in steps {
            *taken += 1;
            if *taken != step.index {
                return Err(Failure::Damaged);
            }
            let at = [i, self.partner(i, step.index)];
            let blocks = [0, step.operands.len() - 1].map(|nth| step.operand(nth));
            both.iter_mut().for_each(|forms| self.add(at, std::hint::black_box(blocks), forms));
            step.task.iter().enumerate().try_for_each(|(nth, seal)| seal.check(step.operand(nth)))?;
            if step.index + 1 == self.steps([i]) {
                let [forms, again] = std::mem::take(both);
                return if forms == again {
                    report(Remeasured { forms, ..Remeasured::default() })
                } else {
                    Err(Failure::Damaged)
                };
            }
        }
        Ok(None)
    }
}
