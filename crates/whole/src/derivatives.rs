//! The gradient's sums by the whole factor. Each tile of each derivative is generated once, and held against that tile
//! of the inverse and against `X`.

use check::{DerivativeSums, Term};
use graph::class::Inputs;
use graph::{Class, Held};
use tile::{Cast, Dense, Original};
use tiled::inverse::Differentiable;

use super::matrix::Generated;

impl Differentiable for Generated {
    fn measure_drawn(&self, t: usize, x: &Cast, y: &Cast, sums: &mut DerivativeSums) {
        sums.add(&self.setup.measure_drawn(&self.sites.order, self.tiling.rows(t).start, x, y));
    }

    fn inverse_inputs(&self, at: [usize; 2]) -> Inputs {
        at.map(|t| Class::Back.at([t])).into_iter().collect()
    }

    fn measure_inverse(
        &self,
        [i, j]: [usize; 2],
        weight: f64,
        q: Option<&Cast>,
        x: &[Held],
        sums: &mut DerivativeSums,
    ) {
        let (sites, rows, cols) = (&self.sites.order.sites, self.tiling.rows(i), self.tiling.rows(j));
        let generate =
            |matrix: &covariance::Covariance| Original::from(matrix.tile(sites, rows.clone(), cols.clone()));
        if let Some(q) = q {
            sums.add_trace(
                Term::Covariance,
                weight * q.inner_product(generate(&self.setup.covariance).whole()),
            );
            sums.add_trace(Term::Identity, (0..q.rows()).filter(|_| i == j).map(|d| q.get(d, d)).sum());
        }
        for (term, derivative) in self.setup.derivatives() {
            let tile = generate(derivative);
            sums.add_trace(term, q.map_or(0.0, |q| weight * q.inner_product(tile.whole())));
            let product = Dense::product_transposed(x[1].numbers(), tile.whole());
            sums.add_form(term, weight, x[0].numbers(), Original::from(product).whole());
        }
    }
}
