//! Gram matrices of the data's vectors, which are the values and the terms of the mean.
//!
//! The solves are linear, so these matrices also give the sums for any linear combination of the vectors, which we call a
//! *direction*. The mean is fitted that way, after the graph has run (Lemmas 17 and 18).

use covariance::Jacobian;
use serde::{Deserialize, Serialize};
use tile::{Dense, Original, Precision, Twofold, dot, vectorized};

use super::direction::{Direction, Reach};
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
        let vectors = self.quadratic.len().isqrt();
        let mut basis = Vec::new();
        if terms > 0 {
            let entry = |r: usize, c: usize| self.quadratic[(r + 1) * vectors + c + 1].hi;
            let mut factor = Dense::from_fn(terms, terms, |r, c| entry(r, c).midpoint(entry(c, r)));
            factor.cholesky().ok()?;
            let mut inverse = Dense::from_fn(terms, terms, |r, c| f64::from(r == c));
            inverse.solve_transposed(Original::new(factor, Precision::F64).whole());
            let weight = |at: usize, c| if (1..=terms).contains(&at) { inverse.get(at - 1, c) } else { 0.0 };
            let weights = |c| (0..vectors).map(|at| weight(at, c)).collect();
            basis.extend((0..terms).map(|c| self.direction(weights(c), sum_error)));
        }
        Some((self.residual_of(0, &basis, sum_error), basis))
    }

    /// What such a `basis` leaves of one vector.
    pub fn residual_of(&self, vector: usize, basis: &[Direction], sum_error: f64) -> Direction {
        let mut weights = Vec::from_iter((0..self.quadratic.len().isqrt()).map(|at| f64::from(at == vector)));
        for direction in basis {
            let overlap = form(&self.quadratic, &weights, &direction.weights).hi;
            weights.iter_mut().zip(&direction.weights).for_each(|(weight, its)| *weight -= overlap * its);
        }
        self.direction(weights, sum_error)
    }

    /// The computed `a' inv(Sigma) b`.
    pub fn between(&self, a: &Direction, b: &Direction) -> f64 {
        form(&self.quadratic, &a.weights, &b.weights).hi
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
    fn direction(&self, weights: Vec<f64>, sum_error: f64) -> Direction {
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
            quadratic: form(&self.quadratic, &weights, &weights),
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
                solution: weights.iter().zip(&self.absolute).map(|(weight, norm)| weight.abs() * norm).sum(),
                data: weights
                    .iter()
                    .zip(&self.data)
                    .map(|(weight, square)| weight.abs() * square.sqrt())
                    .sum(),
            },
            weights,
        }
    }
}

/// `a' M b`, with the symmetric part of `M`.
fn form(matrix: &[Twofold], a: &[f64], b: &[f64]) -> Twofold {
    if a.len() > FEW_VECTORS {
        return if a == b {
            wide_form(matrix, a, a)
        } else {
            (wide_form(matrix, a, b) + wide_form(matrix, b, a)) * 0.5
        };
    }
    vectorized(
        #[inline(always)]
        || {
            let mut sum = Twofold::ZERO;
            for (r, row) in matrix.chunks(a.len()).enumerate() {
                for (c, &entry) in row.iter().enumerate() {
                    sum += (Twofold::product_of(a[r], b[c]) + Twofold::product_of(a[c], b[r])) * entry;
                }
            }
            sum * 0.5
        },
    )
}

/// `a' M b`. It keeps a sum for each column, which the processor can add to side by side.
fn wide_form(matrix: &[Twofold], a: &[f64], b: &[f64]) -> Twofold {
    vectorized(
        #[inline(always)]
        || {
            let mut sums =
                vec![Twofold::ZERO; b.iter().rposition(|&it| it != 0.0).map_or(0, |last| last + 1)];
            for (row, &weight) in matrix.chunks(a.len()).zip(a).filter(|(_, weight)| **weight != 0.0) {
                for (sum, &entry) in sums.iter_mut().zip(row) {
                    *sum += entry * weight;
                }
            }
            sums.into_iter().zip(b).map(|(sum, &weight)| sum * weight).sum()
        },
    )
}
