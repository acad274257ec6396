//! The check of first order: `L Z = Sigma X - [v 0]`, with `Sigma` generated afresh.

use std::sync::Arc;

use check::{Grams, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, finish, inputs};
use graph::{Class, Seal, Stage, Summary};
use ptg::{Form, Home};
use tile::{Dense, Original, PANEL, Precision, Twofold, TwofoldColumn};

use super::rows::{self, Rows, View};
use super::{BLOCK, Extended};

pub(super) struct Products(pub Extended);

impl TaskClass<1> for Products {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::ExtendedProduct;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.blocks()).map(|t| [t])
    }

    fn home(&self, [t]: [usize; 1]) -> Home {
        self.0.home(t)
    }

    fn rank(&self, [t]: [usize; 1]) -> u64 {
        Stage::Check.rank(0, t, 0)
    }

    fn progress(&self, [t]: [usize; 1]) -> f64 {
        t as f64 / self.0.blocks() as f64
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, _: [usize; 1], _: usize) -> Inputs {
        inputs([Class::ExtendedSolution.at([])])
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        rows::bytes(self.0.setup.vectors(), BLOCK)
    }

    fn run(&self, node: &Node, [t]: [usize; 1], (): &mut (), steps: &[Step<()>]) -> Ran {
        let (extended @ Extended { setup, order, .. }, own) = (&self.0, self.0.columns(t));
        let [_, x] = extended.solution(steps[0].operand(0));
        let mut product = Rows::zeros(setup.vectors(), own.len());
        for (vector, site) in itertools::iproduct!(0..setup.data_vectors(), own.clone()) {
            product.set(vector, site - own.start, (-setup.value(order, vector, site)).into());
        }
        let mut entries = vec![TwofoldColumn::default(); extended.width()];
        for first in own.clone().step_by(PANEL) {
            extended.generate(first, &mut entries);
            for (sums, x) in product.panels_mut().zip(x.panels()) {
                for (row, sum) in sums[first - own.start..][..PANEL].iter_mut().enumerate() {
                    sum.add_combination(x, |k| entries[k].get(row));
                }
            }
        }
        finish(Summary::Something, node.keep(Rows::tile(&[&product]))?)
    }
}

/// A step for each block, and one to take the sums.
pub(super) struct Check(pub Extended);

#[derive(Default)]
pub(super) struct Swept {
    z: Rows,
    log_pivots: Twofold,
    checksum: u64,
}

impl TaskClass<0> for Check {
    type Task = Seal;
    type State = Swept;

    const CLASS: Class = Class::ExtendedCheck;

    fn home(&self, []: [usize; 0]) -> Home {
        self.0.home(0)
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Check.rank(1, 0, 0)
    }

    fn progress(&self, []: [usize; 0]) -> f64 {
        1.0
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        self.0.blocks() + 1
    }

    fn inputs(&self, []: [usize; 0], t: usize) -> Inputs {
        match t < self.0.blocks() {
            true => inputs([Class::ExtendedFactor.at([t]), Class::ExtendedProduct.at([t])]),
            false => inputs([Class::ExtendedSolution.at([])]),
        }
    }

    fn plan(&self, []: [usize; 0], _: usize, inputs: &[&Summary]) -> Plan<Seal> {
        Plan::Run(Seal::of_last(inputs))
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        rows::bytes(self.0.setup.vectors(), self.0.width())
    }

    fn run(&self, node: &Node, []: [usize; 0], swept: &mut Swept, steps: &[Step<Seal>]) -> Ran {
        let (extended, vectors) = (&self.0, self.0.setup.vectors());
        for step @ &Step { index: t, .. } in steps {
            if t == 0 {
                swept.z = Rows::zeros(vectors, extended.width());
            } else if t == extended.blocks() {
                let sums = Arc::new(self.measure(swept, extended.solution(step.operand(0))).into());
                step.task.check(step.operand(0))?;
                let z = node.keep(Rows::tile(&[&swept.z]))?;
                return finish(Summary::Checksummed { checksum: z.checksum(), sums }, z);
            }
            let (columns, block) = (extended.columns(t), extended.block(t, step.operand(0)));
            let [product] = View::of(step.operand(1), vectors, columns.len());
            for (z, product) in swept.z.panels_mut().zip(product.panels()) {
                z[columns.clone()].copy_from_slice(product);
            }
            swept.z.solve_forward(columns.clone(), block);
            // A pivot that is not a positive number spoils `Z`, whatever is made of its logarithm.
            swept.log_pivots +=
                columns.enumerate().map(|(row, c)| block.get(row, c).ln() * 2.0).sum::<Twofold>();
            swept.checksum = swept.checksum.wrapping_add(step.operand(0).checksum());
        }
        Ok(None)
    }
}

impl Check {
    /// Only `v'x`, the pivots and `Z - G` need more than a double. The other sums are of small terms, or are bounds.
    fn measure(&self, &Swept { ref z, log_pivots, checksum }: &Swept, [g, x]: [View; 2]) -> Sums {
        let Extended { setup, order, tiling, .. } = &self.0;
        let dense = |entry: &dyn Fn(usize, usize) -> f64| Dense::from_fn(setup.vectors(), tiling.n, entry);
        let [hi, lo] = [dense(&|r, c| x.get(r, c).hi), dense(&|r, c| x.get(r, c).lo)]
            .map(|part| Original::new(part, Precision::F64));
        let [mut grams, rest] = [&hi, &lo].map(|part| setup.measure(order, 0..tiling.n, part.whole()));
        grams.add(&Grams { quadratic: rest.quadratic, ..Grams::default() });
        let (z, rounded_g) = (z.view(), dense(&|r, c| g.get(r, c).hi));
        grams.add_residuals(&rounded_g, &dense(&|r, c| z.get(r, c).hi));
        let defect =
            |r, c| if r < setup.data_vectors() { z.get(r, c).hi } else { (z.get(r, c) - g.get(r, c)).hi };
        Sums { log_pivots, checksum, ..Sums::of_defects(grams, &rounded_g, hi.whole(), defect) }
    }
}
