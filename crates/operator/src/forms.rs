//! `X' D X` for the derivatives `D` of the matrix, from every entry of the lower half. The pairs of spans are dealt as
//! for [the product](super::every_entry), but each entry is used only one way, and no vector is sent on.

use std::sync::Arc;

use check::{DerivativeSums, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce};
use graph::{Class, Seal, Stage, Summary};
use problem::Ordered;
use problem::setup::Setup;
use ptg::{Form, Home};
use tile::{BLANK, Cast, Dense, Original, PANEL, Precision, Sealed};

use super::entries::Entries;
use super::products::{Products, SIDE};

pub(super) struct Forms {
    pub products: Products,
    pub setup: Arc<Setup>,
    pub order: Arc<Ordered>,
}

impl TaskClass<2> for Forms {
    /// A pair of spans, and the seals of their parts of `X`. The last step has none.
    type Task = Option<([usize; 2], [Seal; 2])>;
    type State = Sealed<Sums>;

    const CLASS: Class = Class::DerivativeForm;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.products.all()
    }

    fn home(&self, at: [usize; 2]) -> Home {
        self.products.home(at)
    }

    fn rank(&self, [row, column]: [usize; 2]) -> u64 {
        Stage::DerivativeForm.rank(row, column, 0)
    }

    fn progress(&self, [row, _]: [usize; 2]) -> f64 {
        row as f64 / self.products.side as f64
    }

    fn steps(&self, at: [usize; 2]) -> usize {
        self.products.pairs(at).count() + 1
    }

    fn inputs(&self, at: [usize; 2], step: usize) -> Inputs {
        self.products.inputs(at, step)
    }

    fn plan(&self, at: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let with_seals = |pair| (pair, [0, 1].map(|nth| Seal::of_last(&inputs[..=nth])));
        Plan::Run(self.products.pairs(at).nth(step).map(with_seals))
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, _: [usize; 2], total: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            let Some((pair, seals)) = *step.task else {
                return announce(Summary::Sums(Arc::new(std::mem::take(total))));
            };
            let mut sums = DerivativeSums::default();
            for (term, derivative) in self.setup.derivatives() {
                let entries = Entries { order: self.order.clone(), covariance: derivative.clone() };
                sums.add_form(
                    term,
                    2.0,
                    step.operand(0),
                    self.half_product(&entries, pair, step.operand(1)).whole(),
                );
            }
            (0..2).try_for_each(|nth| seals[nth].check(step.operand(nth)))?;
            total.change(|total| total.derivatives.add(&sums));
        }
        Ok(None)
    }
}

impl Forms {
    /// `D_ij X_j`. Within one span, only the squares below the diagonal count, and half of those on it.
    fn half_product(&self, entries: &Entries, [i, j]: [usize; 2], x: &Cast) -> Original {
        let [rows, columns] = [i, j].map(|span| self.products.spans.cells(span));
        let vectors = self.setup.vectors_in_forms();
        let (mut product, mut squares) = (Dense::zeros(vectors, rows.len() * PANEL), vec![BLANK; SIDE]);
        for c in (0..columns.len()).step_by(SIDE) {
            let reached = match (i == j, entries.covariance.is_diagonal()) {
                (true, true) => c..rows.len().min(c + SIDE),
                (true, false) => c..rows.len(),
                (false, true) => 0..0,
                (false, false) => 0..rows.len(),
            };
            for r in reached {
                let squares = &mut squares[..SIDE.min(if i == j { r + 1 } else { columns.len() } - c)];
                entries.generate(rows.start + r, columns.start + c, squares);
                if let Some(diagonal) = squares.get_mut(r.wrapping_sub(c)).filter(|_| i == j) {
                    diagonal.as_flattened_mut().iter_mut().for_each(|entry| *entry /= 2.0);
                }
                for panel in 0..vectors.div_ceil(PANEL) {
                    let x = &x.squares(panel)[c..c + squares.len()];
                    tile::add_products_transposed(&mut product.squares_mut(panel)[r], x, squares);
                }
            }
        }
        Original::from(product)
    }
}
