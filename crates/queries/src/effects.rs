//! What random effects add to the gradient and to the information (Lemma 30).
//!
//! The derivative of the matrix by their variance is `Z Z'`. The indicators `Z` are among the data's vectors, so its forms
//! follow from sums that the graph takes anyway.

use check::{Sums, Term};
use itertools::iproduct;
use problem::setup::Setup;

/// No probe's entries come from this stream.
const PRIOR_STREAM: u64 = u64::MAX >> 1;

/// `tr(U U' D)` and `X' D X`, for the [relative derivative](covariance::Covariance::relative_derivative) `D` by the effects' variance.
pub(super) fn derivative(setup: &Setup, Sums { derivatives, grams, moments, .. }: &Sums) -> (f64, Vec<f64>) {
    let (data, vectors, levels) = (setup.data_vectors(), derivatives.vectors(), setup.effects.levels);
    let (among_data, mut with_probes) =
        (grams.approximate_on_rows(setup.within.as_deref()), derivatives.form(Term::Covariance));
    moments.take_defect_from(&mut with_probes);
    // `Z'X`. Most of it cancels once the effects are regressed out, so it must come from the inverse that they are regressed with.
    let total = |(level, a): (usize, usize)| match a < data {
        true => among_data[level * data + a].hi.midpoint(among_data[a * data + level].hi),
        false => with_probes[level * vectors + a].midpoint(with_probes[a * vectors + level]),
    };
    let totals = Vec::from_iter(iproduct!(1..=levels, 0..vectors).map(total));
    let (mut form, unit) = (vec![0.0; vectors * vectors], setup.covariance.model().variance());
    for totals in totals.chunks(vectors) {
        for (row, left) in form.chunks_mut(vectors).zip(totals) {
            row.iter_mut().zip(totals).for_each(|(sum, right)| *sum += unit * left * right);
        }
    }
    (unit * totals.chunks(vectors).zip(1..).map(|(totals, level)| totals[level]).sum::<f64>(), form)
}

/// The whitened entries of the first so many `vectors` in the effects' [prior rows](check::Effects): a list for each
/// vector, with a number for each level. A probe is standard normal there, as it is on the data.
pub(super) fn prior_rows(setup: &Setup, vectors: usize) -> Vec<Vec<f64>> {
    let (mut draw, weight) = (setup.draw(PRIOR_STREAM), setup.effects.prior_noise().sqrt().recip());
    let mut entry = |vector: usize, level: usize| match vector < setup.data_vectors() {
        true => weight * f64::from(vector == level),
        false => draw(),
    };
    (0..vectors)
        .map(|vector| (1..=setup.effects.levels).map(|level| entry(vector, level)).collect())
        .collect()
}
