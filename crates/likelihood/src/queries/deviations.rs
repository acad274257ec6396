//! What the rows' deviations from their stations' means add to the gradient and to the information (Lemma 26).
//!
//! They depend on no parameter but the nugget. `Pi` is their precision matrix.

use super::gradient::padded;
use crate::check::{Checked, DerivativeSums, Direction, Term, Within, form};
use crate::setup::Setup;
use crate::stations::ByNugget;

pub(super) struct Deviations<'a> {
    /// The place of the nugget among the gradient's parameters.
    place: usize,
    /// The nugget's [unit](covariance::Model::unit).
    unit: f64,
    within: &'a Within,
    by_nugget: ByNugget,
}

impl<'a> Deviations<'a> {
    /// Returns `None` unless rows are merged.
    pub fn new(setup: &'a Setup, place: usize) -> Option<Self> {
        let (within, by_nugget) = (setup.within.as_deref()?, setup.merged.as_ref()?.by_nugget());
        Some(Self { place, unit: setup.covariance.model().variance(), within, by_nugget })
    }

    /// Turns each parameter's `X'DX` on the stations into that on the rows.
    pub fn add_forms(&self, sums: &DerivativeSums, forms: &mut [Vec<f64>]) {
        let (own, data) = (&mut forms[self.place], self.by_nugget.forms.len().isqrt());
        own.iter_mut().zip(sums.form(Term::Drift)).for_each(|(sum, drift)| *sum += self.unit * drift);
        for (sums, forms) in own.chunks_mut(sums.vectors()).zip(self.by_nugget.forms.chunks(data)) {
            sums.iter_mut().zip(forms).for_each(|(sum, form)| *sum += self.unit * form);
        }
    }

    /// Adds the deviations' part to the derivative of the log-determinant.
    pub fn add_trace(&self, of_logdet: &mut [f64]) {
        of_logdet[self.place] += self.unit * self.by_nugget.trace;
    }

    /// Adds their part to the information. REML has `removed` some directions of the mean. Each of those takes a degree of
    /// freedom from the deviations, times the share of its squared length that lies within stations.
    pub fn add_information(
        &self,
        sums: &DerivativeSums,
        removed: &[Direction],
        information: &mut [Vec<f64>],
    ) {
        let gram = Vec::from_iter(self.within.gram.iter().map(|sum| sum.hi));
        let used: f64 = removed.iter().map(|along| form(&gram, &along.weights, &along.weights)).sum();
        let own = self.by_nugget.squared_norm * (1.0 - used / self.within.rows as f64).max(0.0);
        information[self.place][self.place] += self.unit * self.unit * (own / 2.0 + sums.trace(Term::Drift));
    }

    /// Bounds what the errors of the mean's coefficients do to a direction's `x'Dx / 2`, for the part of a `combination`
    /// that is the nugget. That form is positive semidefinite, so Cauchy and Schwarz apply.
    pub fn coefficients_effect(
        &self,
        checked: &Checked,
        forms: &[Vec<f64>],
        combination: &[f64],
        along: &Direction,
    ) -> f64 {
        let square = |along: &Direction| {
            let weights = padded(&along.weights, forms[self.place].len().isqrt());
            form(&forms[self.place], &weights, &weights).abs()
        };
        let moved = checked.mean_error() * checked.basis.iter().map(square).sum::<f64>().sqrt();
        combination[self.place].abs() * moved * (square(along).sqrt() + moved / 2.0)
    }
}
