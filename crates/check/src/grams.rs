//! Gram matrices of the data's vectors, which are the values and the terms of the mean.
//!
//! The solves are linear, so these matrices also give the sums for any linear combination of the vectors, which we call a
//! *direction*. The mean is fitted that way, after the graph has run (Lemmas 17 and 18).

use covariance::Jacobian;
use serde::{Deserialize, Serialize};
use tile::{Twofold, dot};

use super::direction::{Direction, Reach};
use super::least_squares::{GramSchmidt, Measured};
use super::{Effects, NORM_MARGIN, PROBES, ROUNDOFF, Within, accumulate};

/// Only random effects make more of the data's vectors than this.
pub(super) const FEW_VECTORS: usize = covariance::MAX_COVARIATES + 3;

/// Matrices with a row and a column for each vector `v`. With `w = inv(L) v`, `x = inv(L)' w` and
/// `z = inv(L) (Sigma x - v)`:
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Grams {
    /// `v'x - w'z`: the quadratic form, but for `z' inv(I + F) z`.
    pub quadratic: Vec<Twofold>,
    /// `v'x`: the form with the approximate inverse itself.
    pub approximate: Vec<Twofold>,
    /// `z'z`.
    pub residual: Vec<f64>,
    /// `x'x`.
    pub solution: Vec<f64>,
    /// The 1-norm of `x`: one number for each vector.
    pub absolute: Vec<f64>,
    /// The squared length of the error in `v`, in roundoffs: one number for each vector.
    pub data: Vec<f64>,
    /// Only if the values are transformed.
    pub jacobian: Option<Jacobian>,
    /// `g'z - w'Fg`, a column for each probe. In exact arithmetic it is zero, as `F` is symmetric. So it measures
    /// the error in `z` (Lemma 5).
    pub asymmetry: Vec<f64>,
    /// `z'Fg`, a column for each probe, which measures `|Fz|` (Lemma 16). Only the second-order check fills it in, after
    /// all sums have been added up.
    pub probed: Vec<f64>,
}

impl Grams {
    /// Empty sums, for this many of the data's vectors.
    pub fn zeros(vectors: usize) -> Self {
        let square = vec![0.0; vectors * vectors];
        let [residual, solution] = std::array::from_fn(|_| square.clone());
        let quadratic = vec![Twofold::ZERO; square.len()];
        let (absolute, asymmetry) = (vec![0.0; vectors], vec![0.0; vectors * PROBES]);
        Self {
            approximate: quadratic.clone(),
            quadratic,
            residual,
            solution,
            absolute,
            data: vec![0.0; vectors],
            jacobian: None,
            asymmetry,
            probed: Vec::new(),
        }
    }

    /// Adds the sums over other sites.
    pub fn add(&mut self, other: &Self) {
        accumulate(&mut self.quadratic, &other.quadratic);
        accumulate(&mut self.approximate, &other.approximate);
        other.jacobian.inspect(|&more| *self.jacobian.get_or_insert_default() += more);
        let pairs = [
            (&mut self.absolute, &other.absolute),
            (&mut self.residual, &other.residual),
            (&mut self.solution, &other.solution),
            (&mut self.data, &other.data),
            (&mut self.asymmetry, &other.asymmetry),
        ];
        for (sums, more) in pairs {
            accumulate(sums, more);
        }
    }

    /// Replaces `v'x - w'z` by `2 v'x - x' Sigma x` from double-double (Lemma 19). The two are equal in exact arithmetic.
    pub(super) fn replace_quadratic(&mut self, forms: &[Twofold], counts_residual: bool) {
        let counted =
            |(&form, &residual): (&Twofold, &f64)| if counts_residual { form + residual } else { form };
        self.quadratic = forms.iter().zip(&self.residual).map(counted).collect();
    }

    /// Generalized least squares (Lemma 18). Returns the residual of the values on the mean's `terms`, and a basis of those
    /// terms that is orthonormal under `inv(Sigma)`. `None` if their Gram matrix is not positive definite.
    pub fn regress(&self, terms: usize, sum_error: f64) -> Option<(Direction, Vec<Direction>)> {
        let (mut algebra, mut basis) = (GramSchmidt::new(&self.quadratic), Vec::new());
        for _ in 0..terms {
            let unit = algebra.next_unit()?;
            algebra.push(&unit.weights);
            basis.push(self.direction(unit, sum_error));
        }
        Some((self.direction(algebra.residual(0), sum_error), basis))
    }

    /// What such a `basis` leaves of one vector.
    pub fn residual_of(&self, vector: usize, basis: &[Direction], sum_error: f64) -> Direction {
        let mut algebra = GramSchmidt::new(&self.quadratic);
        basis.iter().for_each(|along| algebra.push(&along.weights));
        self.direction(algebra.residual(vector), sum_error)
    }

    /// The most by which a form exceeds the product of its two vectors' lengths, as a factor: `lambda` of Lemma 18. It is 1 if they are exact.
    pub(super) fn spread(&self) -> f64 {
        /// The square of a shorter length may have underflowed.
        const SHORTEST: f64 = 1e-150;
        let diagonal = self.quadratic.iter().step_by(self.quadratic.len().isqrt() + 1);
        let lengths = Vec::from_iter(diagonal.map(|square| square.hi.abs().sqrt().max(SHORTEST)));
        let pairs = itertools::iproduct!(&lengths, &lengths).zip(&self.quadratic);
        pairs.map(|((a, b), form)| form.hi.abs() / (a * b)).fold(1.0, f64::max)
    }

    /// The computed `a' inv(Sigma) b`.
    pub fn between(&self, a: &Direction, b: &Direction) -> f64 {
        GramSchmidt::new(&self.quadratic).between(&a.weights, &b.weights).hi
    }

    /// The forms with the approximate inverse, and with what any merged rows add `within` their stations.
    pub fn approximate_on_rows(&self, within: Option<&Within>) -> Vec<Twofold> {
        let mut forms = self.approximate.clone();
        within.iter().for_each(|within| accumulate(&mut forms, &within.gram));
        forms
    }

    /// The same regression under the approximate inverse. Only the directions' weights mean anything.
    pub fn regress_approximately(
        &self,
        terms: usize,
        within: Option<&Within>,
        effects: Effects,
    ) -> Option<(Direction, Vec<Direction>)> {
        let mut quadratic = self.approximate_on_rows(within);
        effects.add_ridge(&mut quadratic);
        Self { quadratic, ..Self::zeros(self.absolute.len()) }.regress(terms, 0.0)
    }

    /// The values themselves, as a direction.
    pub fn values(&self, sum_error: f64) -> Direction {
        self.residual_of(0, &[], sum_error)
    }

    /// Lemma 17. An entry of a Gram matrix is off by at most `sum_error` times the lengths of its two vectors.
    fn direction(&self, measured: Measured, sum_error: f64) -> Direction {
        let (skew, Measured { weights, square, .. }) = (measured.skew(), measured);
        let reach = |gram: &[f64]| -> f64 {
            let diagonal = gram.iter().step_by(weights.len() + 1);
            weights.iter().zip(diagonal).map(|(weight, square)| weight.abs() * square.abs().sqrt()).sum()
        };
        // A basis is triangular, so half of its weights are zero.
        let used = &weights[..weights.iter().rposition(|&weight| weight != 0.0).map_or(0, |last| last + 1)];
        let length = |gram: &[f64]| {
            let rows = gram.chunks(weights.len()).zip(used);
            let square: f64 = rows.map(|(row, weight)| weight * dot(used, row)).sum();
            let rounding = sum_error + 2.0 * weights.len() as f64 * ROUNDOFF;
            (square.abs() + rounding * reach(gram).powi(2)).sqrt()
        };
        let asymmetry = |probe: usize| dot(&weights, self.asymmetry[probe..].iter().step_by(PROBES)).powi(2);
        let probes = self.probed.len() / weights.len();
        let probed = |probe: usize| dot(&weights, self.probed[probe..].iter().step_by(probes)).powi(2);
        Direction {
            probed: ((0..probes).map(probed).sum::<f64>() / probes.max(1) as f64).sqrt(),
            quadratic: square,
            skew,
            residual: length(&self.residual),
            z_error: NORM_MARGIN * ((0..PROBES).map(asymmetry).sum::<f64>() / PROBES as f64).sqrt(),
            solution: length(&self.solution),
            reach: Reach {
                whitened: weights
                    .iter()
                    .zip(self.quadratic.iter().step_by(weights.len() + 1))
                    .map(|(weight, square)| weight.abs() * square.hi.abs().sqrt())
                    .sum(),
                residual: reach(&self.residual),
                z_error: weights
                    .iter()
                    .zip(self.asymmetry.chunks(PROBES))
                    .map(|(weight, own)| weight.abs() * NORM_MARGIN * (dot(own, own) / PROBES as f64).sqrt())
                    .sum(),
                solution: weights.iter().zip(&self.absolute).map(|(weight, norm)| weight.abs() * norm).sum(),
                data: weights
                    .iter()
                    .zip(&self.data)
                    .map(|(weight, square)| weight.abs() * square.sqrt())
                    .sum(),
            },
            weights,
            multiplied: None,
        }
    }
}
