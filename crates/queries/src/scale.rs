//! What a [scale](covariance::Scale) adds to the gradient and to predictions (Lemma 70).
//!
//! Let `A` be the matrix of the divided data, with its effects, and `C` the diagonal matrix of a centred term. The derivative by that
//! term's parameter is `CA + AC`, plus a diagonal matrix if some noise is known. The latter is generated like any other derivative. The former
//! has its trace in closed form, and `x'(CA + AC)x` is `2 x'Cv`, since `Ax` is the data's own vector `v`.

use check::{Checked, DerivativeSums, Direction, Term};
use covariance::{Role, Scale};
use itertools::{iproduct, izip};
use problem::setup::Setup;
use tile::dot;

use super::weights::padded;
use super::{Prediction, effects};

/// The part `CA + AC` of the derivative by one parameter.
pub(super) struct Derivative<'a> {
    setup: &'a Setup,
    sums: &'a DerivativeSums,
    term: usize,
    /// `X'CY`, where `Y` is the matrix without effects times `X`.
    products: Vec<f64>,
}

impl<'a> Derivative<'a> {
    /// Nothing unless the parameter at this place is of the scale.
    pub fn new(setup: &'a Setup, sums: &'a DerivativeSums, index: usize) -> Option<Self> {
        let Role::Scale(term) = setup.model.role(index) else { return None };
        Some(Self { setup, sums, term, products: sums.form(Term::Scale(term)) })
    }

    /// Adds it to a matrix whose symmetric part is `X'DX`, given the derivative by each of the effects' `blocks`.
    pub fn add_form(&self, form: &mut [f64], blocks: &[(usize, effects::Derivative)]) {
        let (vectors, effects) = (self.sums.vectors(), self.setup.effects);
        izip!(&mut *form, &self.products).for_each(|(sum, product)| *sum += 2.0 * product);
        for (a, &(block, ref derivative)) in iproduct!(0..vectors, blocks) {
            for (level, totals) in izip!(effects.blocks.range(block), derivative.of_levels()) {
                let weight = 2.0 * effects.variances[block] * self.products[a * vectors + 1 + level];
                izip!(&mut form[a * vectors..], totals).for_each(|(sum, total)| *sum += weight * total);
            }
        }
    }

    /// `X'Cv`, for the vector `v` that a direction solves for. Its fitted effects stay in that.
    fn image(&self, along: &Direction) -> Vec<f64> {
        let mut weights = padded(&along.weights, self.sums.vectors());
        weights[1..][..self.setup.effects.levels].fill(0.0);
        self.products.chunks(weights.len()).map(|row| dot(row, &weights)).collect()
    }

    /// `x'Cv`, for the solution of one direction and the vector of another.
    fn between(&self, solution: &Direction, vector: &Direction) -> f64 {
        izip!(&solution.weights, self.image(vector)).map(|(weight, product)| weight * product).sum()
    }

    /// Its parts of the derivatives of the log-determinant and of the quadratic form, if REML has `removed` some directions of the mean. With
    /// them comes a bound on the error of half their sum. Probes are taken to see a vector's length within this `margin`.
    pub fn parts(&self, checked: &Checked, removed: &[Direction], margin: f64) -> [f64; 3] {
        let (trace, trace_error) = self.setup.slope_of_log_scales(self.term);
        let own = |along: &Direction| 2.0 * self.between(along, along);
        let length = |along: &Direction| {
            let probes = &self.image(along)[self.setup.data_vectors()..];
            margin * (dot(probes, probes) / probes.len() as f64).sqrt()
        };
        let mean = &checked.basis[self.setup.effects.levels..];
        let of_mean = mean.iter().map(|term| length(term).powi(2)).sum::<f64>().sqrt();
        let error = |along: &Direction| {
            let with_mean = mean.iter().map(|term| self.between(along, term).powi(2)).sum::<f64>().sqrt();
            let rounding = checked.rounding_of_sums() + (Scale::ROUNDINGS + 4.0) * f64::EPSILON;
            checked.solution_error(along) * (length(along) + checked.mean_error() * of_mean)
                + checked.mean_error() * with_mean
                + rounding * self.sums.size_of_form(Term::Scale(self.term), along)
        };
        let errors: f64 = removed.iter().chain([&checked.residual]).map(error).sum();
        let of_logdet = trace - removed.iter().map(own).sum::<f64>();
        [of_logdet, -own(&checked.residual), errors + trace_error + f64::EPSILON * trace.abs()]
    }
}

impl Prediction {
    /// From that of the divided values at new sites with these `scales`, if there are any. They become its column `scale`.
    pub fn times(mut self, scales: &[f64]) -> Self {
        if scales.is_empty() {
            return self;
        }
        let errors = [&mut self.mean_error_bound, &mut self.variance_error_bound].map(std::mem::take);
        for (mean, variance, &scale) in izip!(&mut self.mean, &mut self.variance, scales) {
            let [of_mean, of_variance];
            [*mean, *variance, of_mean, of_variance] = times([*mean, *variance, errors[0], errors[1]], scale);
            self.mean_error_bound = self.mean_error_bound.max(of_mean);
            self.variance_error_bound = self.variance_error_bound.max(of_variance);
        }
        let count = self.draws.len() / scales.len();
        self.draws.iter_mut().enumerate().for_each(|(nth, draw)| *draw *= scales[nth / count]);
        self.further.push((problem::summaries::SCALE.into(), scales.to_vec()));
        self
    }
}

/// A mean, a variance and the bounds on their errors, for a target that is multiplied by a rounded `scale`.
pub(super) fn times(all @ [mean, variance, mean_error, variance_error]: [f64; 4], scale: f64) -> [f64; 4] {
    if scale == 1.0 || variance.is_infinite() {
        return all;
    }
    let (rounding, square) = ((Scale::ROUNDINGS + 2.0) * f64::EPSILON, scale * scale);
    [
        mean * scale,
        variance * square * (1.0 + rounding),
        (mean_error + rounding * (mean.abs() + mean_error)) * scale,
        (variance_error + 2.0 * rounding * (variance.abs() + variance_error)) * square,
    ]
}
