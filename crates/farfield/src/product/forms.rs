//! `X' D X` for several derivatives `D` at once (Lemma 34).
//!
//! They share one plan, and so one set of moments. Only the blocks below the diagonal are multiplied, and half of those on it. A
//! cluster's polynomial is not handed down to its sites, but meets the cluster's own moments.

use std::sync::Arc;

use covariance::Covariance;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use tile::{Doubles, Strided, add_matrix_product};

use super::errors::Charges;
use super::expansion::Expansion;
use super::{Errors, Kernel, Operator, Vectors, add, totals};
use crate::Tree;
use crate::tree::Id;

/// This many rows are multiplied at once, while they are in the cache.
const ROWS: usize = 64;

/// One region's share of the forms.
pub struct Forms {
    /// For each derivative.
    pub forms: Vec<Form>,
    /// For each vector, if the operator has weights. If these add up to `a` and `b` over all regions, interpolation moves the form of
    /// two vectors by at most `sqrt(a b)`, for any derivative.
    pub errors: Vec<f64>,
}

/// One region's share of one derivative's form.
pub struct Form {
    /// Row by row, a matrix of the operator's [width](Operator::width). The symmetric part of the sum over all regions is `X' D X`.
    pub matrix: Vec<f64>,
    /// For each vector, the sum of the squares of the left factors of its terms, and that of the right factors.
    pub squares: [Vec<f64>; 2],
}

impl Form {
    /// Adds `x' y`, which is later doubled. A row of `x` is a sum over this many sites.
    fn add(&mut self, [x, y]: [&[f64]; 2], sites: usize) {
        let width = self.squares[0].len();
        for (x, y) in x.chunks(ROWS * width).zip(y.chunks(ROWS * width)) {
            add_matrix_product(&mut self.matrix, Strided::by_rows(x, width).transposed(), y, width);
        }
        let weights = [2.0 / sites as f64, 2.0 * sites as f64];
        for (squares, rows, weight) in itertools::izip!(&mut self.squares, [x, y], weights) {
            add(squares, &totals(rows, width, |number| weight * number * number));
        }
    }
}

impl Operator {
    /// One that gives only the [forms](Self::forms) of some derivatives, each of which comes with its tolerance.
    pub fn for_forms(
        tree: Arc<Tree>,
        derivatives: &[(Arc<Covariance>, f64)],
        vectors: usize,
    ) -> Option<Self> {
        let loosest = derivatives.iter().map(|it| it.1).reduce(f64::max)?;
        let kernel = |(derivative, tolerance): &(Arc<Covariance>, f64)| {
            Kernel::new(derivative.clone(), loosest / tolerance, &tree)
        };
        let kernels = derivatives.iter().map(kernel).collect();
        Some(Self { is_lower_half: true, ..Self::of(tree, kernels, loosest, vectors)? })
    }

    /// As [`Self::multiply`], for such an operator.
    pub fn forms<'a>(
        &self,
        region: usize,
        vectors: &dyn Vectors,
        distant: &dyn Fn(usize) -> &'a [f64],
    ) -> Option<Forms> {
        let (tree, width, pairs) = (&*self.tree, self.width, self.pairs_to_multiply(region));
        let wanted = self.written(region, &pairs);
        let sources = self.sources(region, &pairs, wanted.sides(), vectors);
        let (own, mut charges) = (&sources[&region], FxHashMap::<Id, Charges>::default());
        let x = own.sites(Id::of_part(region));
        let of_kernel = |kernel: usize| {
            let (mut polynomials, mut y) = (self.polynomials(&wanted), Doubles::zeros(x.len()));
            self.inherit((region, kernel), distant, &mut polynomials, &mut charges);
            self.multiply_pairs(
                (region, kernel),
                &pairs,
                (vectors, &sources),
                (&mut polynomials, &mut y),
                &mut charges,
            );
            let mut form =
                Form { matrix: vec![0.0; width * width], squares: [vec![0.0; width], vec![0.0; width]] };
            form.add([x, &y], 1);
            for (&id, polynomial) in polynomials.by_cluster.iter().sorted_by_key(|it| it.0) {
                let degrees = polynomial.degrees;
                let moments = Expansion::truncated(own.moments(id, degrees), degrees, self.space());
                form.add([&moments.numbers, &polynomial.numbers], tree[id].sites.len());
            }
            form.matrix.iter_mut().for_each(|half| *half *= 2.0);
            form
        };
        let forms = (0..self.kernels.len()).map(of_kernel).collect();
        let Errors { norms, weights, coefficients, .. } = self.errors(region, &mut charges)?;
        let square = |vector: usize| x[vector..].iter().step_by(width).map(|x| x * x).sum::<f64>();
        let errors = coefficients
            .iter()
            .enumerate()
            .map(|(vector, rounding)| norms * square(vector) + rounding + weights[vector]);
        Some(Forms { forms, errors: errors.collect() })
    }
}
