//! `Sigma X`, with every entry of the lower half generated afresh and used both ways.
//!
//! | class     | a step for each     | reads          | holds                             |
//! |-----------|---------------------|----------------|-----------------------------------|
//! | `Product` | pair of spans       | their `Probes` | `Sigma_ij X_j` and `Sigma_ji X_i` |
//! | `Share`   | product on its span | a slice of it  | their sum on a span               |
//!
//! How the pairs are cut into products depends only on the sites. So the sums have one order, and the same bits, on any gang.

use std::sync::Arc;

use check::Sums;
use graph::class::{
    Inputs, Node, Plan, Ran, Step, TaskClass, announce, columns_in, doubles, finish, inputs, sliced,
};
use graph::faults::{self, Place};
use graph::{Class, Failure, LikelihoodGraph, Stage, Summary, Tile};
use itertools::iproduct;
use problem::setup::Setup;
use ptg::{Form, Home, Slice};
use tile::{BLANK, Cast, Dense, Fingerprint, PANEL, Precision};

use super::entries::Entries;
use super::forms::Forms;
use super::products::{Products, SIDE};
use super::sampling::{EntrySample, Solved};
use super::spans::add;
use super::{Operator, mean_fit};

/// The operator, which is also the class of its products.
#[derive(Clone)]
pub struct EveryEntry {
    /// How the matrix is cut up.
    pub products: Products,
    /// The attempt's vectors.
    pub setup: Arc<Setup>,
    /// The matrix.
    pub entries: Entries,
    /// What the rounding of entries may add to twice the log-likelihood, if a sample can show that.
    pub rounding: f64,
}

impl Operator for EveryEntry {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        graph.add(self.clone());
        graph.add(Share { products: self.products, setup: self.setup.clone() });
        let (spans, Self { setup, entries, rounding: aim, .. }) = (self.products.spans, self.clone());
        mean_fit::add_to(graph, &setup, &entries.order, spans);
        graph.add(Solved { spans, mean: mean_fit::tile(&setup), vectors: setup.data_vectors() });
        graph.add(EntrySample { spans, setup, entries, aim });
        self.products.all().map(|at| Class::Product.at(at)).chain([Class::EntrySample.at([])]).collect()
    }

    fn add_forms(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        graph.add(Forms {
            products: self.products,
            setup: self.setup.clone(),
            order: self.entries.order.clone(),
        });
        self.products.all().map(|at| Class::DerivativeForm.at(at)).collect()
    }

    fn terms(&self, span: usize) -> Vec<Tile> {
        vec![Class::Share.at([span])]
    }
}

/// A product that is being worked on.
#[derive(Default)]
pub struct Open {
    /// Vectors on each of some spans, in order.
    spans: Vec<(u32, Dense)>,
    /// The pairs of spans that have gone into them.
    pairs: Vec<[usize; 2]>,
    /// Of the entries of those, less that of a second generation. A wrong entry is used both ways, so the probes
    /// would see only its square.
    entries: Fingerprint,
}

impl TaskClass<2> for EveryEntry {
    /// A pair of spans to multiply. The last step has none.
    type Task = Option<[usize; 2]>;
    type State = Open;

    const CLASS: Class = Class::Product;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.products.all()
    }

    fn home(&self, at: [usize; 2]) -> Home {
        self.products.home(at)
    }

    fn rank(&self, [row, column]: [usize; 2]) -> u64 {
        Stage::Product.rank(row, column, 0)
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

    fn plan(&self, at: [usize; 2], step: usize, _: &[&Summary]) -> Plan<Self::Task> {
        Plan::Run(self.products.pairs(at).nth(step))
    }

    fn bytes(&self, _: [usize; 2], form: Form<Precision>, summary: &Summary) -> u64 {
        doubles(self.setup.vectors(), columns_in(&form, summary.parts().len() * self.products.spans.size))
    }

    fn run(&self, node: &Node, at: [usize; 2], open: &mut Open, steps: &[Step<Self::Task>]) -> Ran {
        for step in steps {
            match *step.task {
                Some(pair) => self.multiply(pair, [step.operand(0), step.operand(1)], open),
                None => return self.close(node, at, open),
            }
        }
        Ok(None)
    }
}

impl EveryEntry {
    /// Adds `Sigma_ij X_j` to span `i` and, unless they are one, `Sigma_ji X_i` to span `j`.
    fn multiply(
        &self,
        [i, j]: [usize; 2],
        [x_i, x_j]: [&Cast; 2],
        Open { spans, pairs, entries }: &mut Open,
    ) {
        let cells = |span| self.products.spans.cells(span);
        pairs.push([i, j]);
        for span in [i, j] {
            if let Err(place) = spans.binary_search_by_key(&(span as u32), |entry| entry.0) {
                spans.insert(place, (span as u32, self.setup.zeros(cells(span).len())));
            }
        }
        let [y_i, y_j] = [i, j].map(|span| spans.partition_point(|entry| entry.0 < span as u32));
        let (rows, columns, mut block) = (cells(i), cells(j), vec![BLANK; SIDE * SIDE]);
        for r in (0..rows.len()).step_by(SIDE) {
            for c in (0..if i == j { r + 1 } else { columns.len() }).step_by(SIDE) {
                let (height, width) = (SIDE.min(rows.len() - r), SIDE.min(columns.len() - c));
                for (row, squares) in (r..r + height).zip(block.chunks_mut(SIDE)) {
                    let squares = &mut squares[..width];
                    self.entries.generate(rows.start + row, columns.start + c, squares);
                    faults::expose(Place::Multiplied, squares.as_flattened_mut().as_flattened_mut());
                    for panel in 0..self.setup.panels() {
                        let sum = &mut spans[y_i].1.squares_mut(panel)[row];
                        tile::add_products_transposed(sum, &x_j.squares(panel)[c..c + width], squares);
                    }
                }
                for panel in (0..self.setup.panels()).filter(|_| (i, r) != (j, c)) {
                    for (column, sum) in spans[y_j].1.squares_mut(panel)[c..c + width].iter_mut().enumerate()
                    {
                        tile::add_products(sum, &x_i.squares(panel)[r..r + height], &block[column..], SIDE);
                    }
                }
                // After their last use, so that no change to them can slip in between.
                for (row, squares) in (r..r + height).zip(block.chunks_mut(SIDE)) {
                    let squares = &mut squares[..width];
                    *entries += tile::fingerprint(squares.as_flattened().as_flattened());
                    self.entries.generate(rows.start + row, columns.start + c, squares);
                    *entries -= tile::fingerprint(squares.as_flattened().as_flattened());
                }
            }
        }
    }

    /// Puts a product's spans side by side.
    fn close(&self, node: &Node, at: [usize; 2], Open { spans, pairs, entries }: &Open) -> Ran {
        // A pair that is lost or doubled is so both ways, and leaves no asymmetry for the probes to see.
        if !self.products.pairs(at).eq(pairs.iter().copied()) {
            return Err(Failure::Damaged);
        }
        if spans.is_empty() {
            return announce(Summary::Nothing);
        }
        let cells = self.products.spans.size / PANEL;
        let mut product = self.setup.zeros(spans.len() * cells);
        for (panel, (place, (_, part))) in iproduct!(0..self.setup.panels(), spans.iter().enumerate()) {
            let part = part.squares(panel);
            product.squares_mut(panel)[place * cells..][..part.len()].copy_from_slice(part);
        }
        let sums = Some(Arc::new(Sums { unmatched: *entries, ..Sums::default() }.into()));
        finish(
            Summary::Parts { parts: spans.iter().map(|entry| entry.0).collect(), sums },
            node.keep(product)?,
        )
    }
}

/// The sum of the products on a span.
struct Share {
    products: Products,
    setup: Arc<Setup>,
}

impl TaskClass<1> for Share {
    /// The span's columns in the step's product. The last step has none.
    type Task = Option<Slice>;
    type State = Option<Dense>;

    const CLASS: Class = Class::Share;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.products.spans.of_node(node).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.products.spans.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Share.rank(span, 0, 0)
    }

    fn last_reader(&self, [span]: [usize; 1]) -> u64 {
        Stage::Residual.rank(span, 0, 0)
    }

    fn steps(&self, [span]: [usize; 1]) -> usize {
        self.products.in_share(span).count() + 1
    }

    fn inputs(&self, [span]: [usize; 1], step: usize) -> Inputs {
        inputs(self.products.in_share(span).nth(step).map(|product| Class::Product.at(product)))
    }

    fn plan(&self, [span]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let Some(product) = inputs.first() else { return Plan::Run(None) };
        let Ok(place) = product.parts().binary_search(&(span as u32)) else { return Plan::Skip };
        let spans = self.products.spans;
        let first = place * spans.size;
        let slice = Slice::new(std::iter::once(first..first + spans.range(span).len()));
        Plan::RunOn(Some(slice.clone()), sliced(self.inputs([span], step)[0], &slice))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.setup.vectors(), self.products.spans.size)
    }

    fn run(
        &self,
        node: &Node,
        [span]: [usize; 1],
        open: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        for step in steps {
            let Some(slice) = step.task else {
                let Some(share) = open.take() else { return announce(Summary::Nothing) };
                return finish(Summary::Something, node.keep(share)?);
            };
            let share = open.get_or_insert_with(|| self.setup.zeros(self.products.spans.cells(span).len()));
            for panel in 0..self.setup.panels() {
                let sums = share.squares_mut(panel).as_flattened_mut().iter_mut();
                sums.zip(step.operands[0].columns(slice, panel)).for_each(|(sum, more)| add(sum, more));
            }
        }
        Ok(None)
    }
}
