//! What the rows' deviations from their stations' means add to the gradient and to the information (Lemma 26).
//!
//! They depend on no parameter but the nuggets, and those of a station on only one. `Pi` is their precision matrix.

use std::collections::BTreeMap;

use check::{Checked, DerivativeSums, Direction, Term, Within, form};
use problem::setup::Setup;
use problem::stations::ByNugget;
use tile::{Cast, Dense, Original};

use super::weights::padded;

pub(super) struct Deviations<'a> {
    /// The [unit](covariance::Model::unit) of every nugget.
    unit: f64,
    within: &'a Within,
    kinds: Vec<Kind>,
}

/// The deviations of one kind of row, whose nugget the gradient is by.
struct Kind {
    nth: usize,
    /// The place of its nugget among the gradient's parameters.
    place: usize,
    by_nugget: ByNugget,
}

impl<'a> Deviations<'a> {
    /// Returns `None` unless rows are merged, and the gradient is by a nugget.
    pub fn new(setup: &'a Setup) -> Option<Self> {
        let (within, merged, model) =
            (setup.within.as_deref()?, setup.merged.as_ref()?, setup.covariance.model());
        let kind = |(place, &index)| {
            model.kind_of(index).map(|nth| Kind { nth, place, by_nugget: merged.by_nugget(nth) })
        };
        let kinds = Vec::from_iter(setup.gradient.iter().enumerate().filter_map(kind));
        (!kinds.is_empty()).then_some(Self { unit: model.variance(), within, kinds })
    }

    /// Turns each parameter's `X'DX` on the stations into that on the rows.
    pub fn add_forms(&self, sums: &DerivativeSums, forms: &mut [Vec<f64>]) {
        for Kind { nth, place, by_nugget } in &self.kinds {
            let (own, data) = (&mut forms[*place], by_nugget.forms.len().isqrt());
            own.iter_mut()
                .zip(sums.form(Term::Drift(*nth)))
                .for_each(|(sum, drift)| *sum += self.unit * drift);
            for (sums, forms) in own.chunks_mut(sums.vectors()).zip(by_nugget.forms.chunks(data)) {
                sums.iter_mut().zip(forms).for_each(|(sum, form)| *sum += self.unit * form);
            }
        }
    }

    /// Adds the deviations' part to the derivatives of the log-determinant.
    pub fn add_trace(&self, of_logdet: &mut [f64]) {
        self.kinds.iter().for_each(|kind| of_logdet[kind.place] += self.unit * kind.by_nugget.trace);
    }

    /// Adds the sizes of the terms that they add to the nuggets' derivatives, with forms along some `directions`.
    pub fn add_sizes(&self, sums: &DerivativeSums, directions: &[&Direction], sizes: &mut [f64]) {
        for Kind { nth, place, by_nugget: ByNugget { trace, forms, .. } } in &self.kinds {
            let own =
                |along: &Direction| along.reach_of(forms.iter().copied().step_by(forms.len().isqrt() + 1));
            let forms = directions
                .iter()
                .map(|along| own(along).powi(2) + sums.size_of_form(Term::Drift(*nth), along));
            sizes[*place] += self.unit * (trace.abs() + forms.sum::<f64>());
        }
    }

    /// Each nugget's place, and the information that they have on it unless REML takes some off.
    pub fn whole_information(&self) -> Vec<(usize, f64)> {
        self.kinds
            .iter()
            .map(|it| (it.place, self.unit * self.unit * it.by_nugget.squared_norm / 2.0))
            .collect()
    }

    /// Adds their part to the information. REML has `removed` some directions `w` of the mean, and the `probes` are free of those.
    /// `forms` has each parameter's `X'DX` on the rows.
    ///
    /// On the rows, a probe would be that on the stations plus some `d` with the covariance `Pi`. Taking the mean out of `d`
    /// leaves `q = d - sum u w'd`, where `u = inv(Sigma) w`. The information is half the mean square of the form between two
    /// probes. This adds, in closed form, the terms that have one `q` or two. The mean can use up the very deviations that
    /// tell most of the nugget, so none of them is small.
    pub fn add_information(
        &self,
        sums: &DerivativeSums,
        forms: &[Vec<f64>],
        (removed, probes): (&[Direction], &[Vec<f64>]),
        information: &mut [Vec<f64>],
    ) {
        let (vectors, terms) = (sums.vectors(), removed.len());
        let data = self.within.gram.len().isqrt();
        let square = |side: usize, all: &[f64]| {
            made(vectors, vectors, |a, b| if a.max(b) < side { all[a * side + b] } else { 0.0 })
        };
        // Each has a vector to a row. Zeros stand in if there is none.
        let w = made(terms.max(1), vectors, |k, a| {
            removed.get(k).and_then(|along| along.weights.get(a)).copied().unwrap_or(0.0)
        });
        let (c, mean) = (made(probes.len(), vectors, |nth, a| probes[nth][a]), 2.0 / probes.len() as f64);
        let between = |left: &Cast, matrix: &Cast, right: &Cast| times(left, &times(right, matrix));
        let g = between(&w, &square(data, &Vec::from_iter(self.within.gram.iter().map(|sum| sum.hi))), &w);
        let of_kind = |Kind { nth, place, by_nugget }: &Kind| {
            let [drift, second, coupled] = [Term::Drift, Term::SecondDrift, Term::Coupled]
                .map(|term| square(vectors, &sums.form(term(*nth))));
            let [twice, thrice] = [&by_nugget.forms, &by_nugget.cubes].map(|all| square(data, all));
            // Between all vectors, each on this kind's rows as a `u` or a probe: `w' Pi u`, `w' Pi^2 u` and `u' Pi u`.
            let with_u = made(vectors, vectors, |a, b| twice.get(a, b) + drift.get(b, a) / 2.0);
            let squared_with_u = made(vectors, vectors, |a, b| thrice.get(a, b) + second.get(b, a));
            let among_u = made(vectors, vectors, |a, b| {
                squared_with_u.get(a, b) + second.get(a, b) + coupled.get(a, b)
            });
            let alone = by_nugget.squared_norm - 4.0 * trace(&between(&w, &squared_with_u, &w))
                + 2.0 * g.inner_product(&between(&w, &among_u, &w))
                + mean * trace(&between(&c, &among_u, &c));
            let [h, r] = [&twice, &with_u].map(|matrix| between(&w, matrix, &w));
            (*place, ([h, r, between(&c, &transposed(&with_u), &w)], alone))
        };
        let nuggets = BTreeMap::from_iter(self.kinds.iter().map(of_kind));
        let forms = forms.iter().map(|all| {
            let form = made(vectors, vectors, |a, b| (all[a * vectors + b] + all[b * vectors + a]) / 2.0);
            let (m, by_probe) = (between(&w, &form, &w), between(&c, &form, &w));
            [times(&m, &g), times(&by_probe, &g), m, by_probe]
        });
        let forms = Vec::from_iter(forms);
        let with_nugget = |[h, r, r_by_probe]: &[Cast; 3], [mg, _, m, by_probe]: &[Cast; 4]| {
            self.unit
                * (m.inner_product(h) - 2.0 * r.inner_product(mg) - mean * r_by_probe.inner_product(by_probe))
        };
        for (i, j) in (0..forms.len()).flat_map(|i| (0..=i).map(move |j| (i, j))) {
            let ([mg, by_probe_g, ..], [other_mg, .., other_by_probe]) = (&forms[i], &forms[j]);
            let mut sum =
                mg.inner_product(&transposed(other_mg)) + mean * by_probe_g.inner_product(other_by_probe);
            for (own, other) in [(i, j), (j, i)] {
                sum += nuggets.get(&own).map_or(0.0, |(nugget, _)| with_nugget(nugget, &forms[other]));
            }
            // No station has two kinds, so two nuggets meet only through the mean.
            if let Some((([_, r, _], alone), ([_, other_r, _], _))) = nuggets.get(&i).zip(nuggets.get(&j)) {
                sum += self.unit * self.unit * 2.0 * r.inner_product(&transposed(other_r));
                if i == j {
                    sum = (sum + self.unit * self.unit * alone).max(0.0);
                }
            }
            information[i][j] += sum / 2.0;
            information[j][i] = information[i][j];
        }
    }

    /// Bounds what the errors of the mean's coefficients do to a direction's `x'Dx / 2`, for the part of a `combination`
    /// that is the nuggets. The form of each is positive semidefinite, so Cauchy and Schwarz apply.
    pub fn coefficients_effect(
        &self,
        checked: &Checked,
        forms: &[Vec<f64>],
        combination: &[f64],
        along: &Direction,
    ) -> f64 {
        let of_kind = |&Kind { place, .. }: &Kind| {
            let square = |along: &Direction| {
                let weights = padded(&along.weights, forms[place].len().isqrt());
                form(&forms[place], &weights, &weights).abs()
            };
            let moved = checked.mean_error() * checked.basis.iter().map(square).sum::<f64>().sqrt();
            combination[place].abs() * moved * (square(along).sqrt() + moved / 2.0)
        };
        self.kinds.iter().map(of_kind).sum()
    }
}

fn made(rows: usize, cols: usize, entry: impl Fn(usize, usize) -> f64) -> Cast {
    Original::verbatim(Dense::from_fn(rows, cols, entry)).whole().clone()
}

/// `a b'`.
fn times(a: &Cast, b: &Cast) -> Cast {
    Original::verbatim(Dense::product_transposed(a, b)).whole().clone()
}

fn transposed(matrix: &Cast) -> Cast {
    made(matrix.cols(), matrix.rows(), |r, c| matrix.get(c, r))
}

fn trace(matrix: &Cast) -> f64 {
    (0..matrix.rows()).map(|d| matrix.get(d, d)).sum()
}
