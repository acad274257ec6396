//! What the graph measures for the gradient, summed over sites. `queries/gradient.rs` turns it into
//! the gradient and its bound (Lemma 22).

use std::array::from_fn;
use std::collections::BTreeMap;

use farfield::{Form, Forms};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Cast, Dense, Original, PANEL};

use super::{Checked, Defects, Direction, Probes, ROUNDOFF, Recombination, accumulate};

/// A symmetric matrix `D` that sums are taken of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Term {
    /// The covariance matrix itself. With the identity it gives the derivative by the variance.
    Covariance,
    /// The derivative by the nugget.
    Identity,
    /// The [relative derivative](covariance::Covariance::relative_derivative) by the parameter at this place.
    By(usize),
    /// Not a matrix, but what the drift of the stations' weights adds, at the stations of one kind.
    Drift(usize),
    /// Likewise, what the information needs of it: the products with its next order, and with the couplings.
    SecondDrift(usize),
    /// The second of those two: the products with the couplings.
    Coupled(usize),
    /// The sites' noises, if some are known. Without them the covariance matrix is the relative derivative by the variance.
    Noise,
    /// Not a symmetric matrix: this centred term of the [scale](covariance::Scale), times the covariance matrix.
    Scale(usize),
}

/// With `X = U [w G]`, and `Q` for the approximate inverse `U U'`. Padding takes no part in any `D`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DerivativeSums {
    /// `tr(Q D)`.
    traces: BTreeMap<Term, f64>,
    /// The most by which the expansions of `D` have moved each of those.
    trace_errors: BTreeMap<Term, f64>,
    /// Row by row, a matrix whose symmetric part is `X' D X`.
    forms: BTreeMap<Term, Vec<f64>>,
    /// The squared length of each vector on the left of a form, and on its right. The form's rounding is in proportion to these.
    lengths: BTreeMap<Term, [Vec<f64>; 2]>,
    /// A form of `Y' Q Y - X' Y`, where `Y = A X`, for the matrix `A` that is inverted by tiles. It would be zero if
    /// `Q` were exact.
    inverse_defect: Vec<f64>,
    /// For each of the data's vectors as they were multiplied. Interpolation moves `x' D y` by at most the root of the product of two of these.
    interpolated: Vec<f64>,
    /// Some sites, each with its row of `Sigma X`. The data's vectors stand there themselves.
    pub landmarks: Vec<(u32, Vec<f64>)>,
}

impl DerivativeSums {
    /// A term's trace, which must have been added.
    pub fn trace(&self, term: Term) -> f64 {
        self.traces[&term]
    }

    /// Between the first few [vectors](Self::vectors).
    pub fn form(&self, term: Term) -> Vec<f64> {
        let (form, vectors) = (&self.forms[&term], self.vectors());
        form.chunks(form.len().isqrt()).take(vectors).flat_map(|row| &row[..vectors]).copied().collect()
    }

    /// Adds a part of a term's trace.
    pub fn add_trace(&mut self, term: Term, trace: f64) {
        *self.traces.entry(term).or_default() += trace;
    }

    /// Adds a bound on what expansions have done to a part of a term's trace.
    pub fn add_trace_error(&mut self, term: Term, error: f64) {
        *self.trace_errors.entry(term).or_default() += error;
    }

    /// The sum of those.
    pub fn trace_error(&self, term: Term) -> f64 {
        self.trace_errors.get(&term).copied().unwrap_or(0.0)
    }

    /// Adds `weight x y'` to a form, for two blocks with a vector to a row. `y` may lack the last few.
    pub fn add_form(&mut self, term: Term, weight: f64, x: &Cast, y: &Cast) {
        accumulate(self.forms.entry(term).or_default(), &products(weight, x, y));
        let squares = |block: &Cast| {
            let add =
                |sums: [f64; PANEL], column: &[f64; PANEL]| from_fn(|r| sums[r] + column[r] * column[r]);
            let of_panel = |panel| block.squares(panel).as_flattened().iter().fold([0.0; PANEL], add);
            (0..).flat_map(of_panel).take(y.rows()).map(|square| weight.abs() * square).collect()
        };
        self.add_lengths(term, &[x, y].map(squares));
    }

    fn add_lengths(&mut self, term: Term, more: &[Vec<f64>; 2]) {
        let sums = self.lengths.entry(term).or_default();
        sums.iter_mut().zip(more).for_each(|(sums, more)| accumulate(sums, more));
    }

    /// The sum of the sizes of the terms of a direction's `x' D x`, as if nothing in the combination cancelled.
    pub fn size_of_form(&self, term: Term, along: &Direction) -> f64 {
        self.lengths[&term].iter().map(|squares| along.reach_of(squares.iter().copied())).product()
    }

    /// All that follows from a block of `X` and of `Y = Sigma X` that starts at site `first`. Columns from `real` on
    /// are padding.
    pub fn of_drawn(
        first: usize,
        real: usize,
        x: &Cast,
        y: &Cast,
        is_landmark: impl Fn(usize) -> bool,
    ) -> Self {
        let on_sites = |r, c| if c < real { x.get(r, c) } else { 0.0 };
        let unpadded =
            (real < x.cols()).then(|| Original::from(Dense::from_fn(x.rows(), x.cols(), on_sites)));
        let x = unpadded.as_ref().map_or(x, Original::whole);
        let row = |c| ((first + c) as u32, (0..y.rows()).map(|r| y.get(r, c)).collect());
        let landmarks = (0..real.min(y.cols())).filter(|&c| is_landmark(c)).map(row).collect();
        let mut sums = Self { landmarks, ..Self::default() };
        sums.add_form(Term::Covariance, 1.0, x, y);
        sums.add_form(Term::Identity, 1.0, x, x);
        sums
    }

    /// From one region's share of the forms of some terms, by the far field's two operators. The rough has all the `vectors`, and the
    /// fine only the first few, which are the `data`'s.
    ///
    /// The two cut `D` into different halves, so the entries `(a, b)` and `(b, a)` must come from the same one.
    pub fn of_region(
        terms: impl Iterator<Item = Term>,
        [rough, fine]: [Forms; 2],
        [vectors, data]: [usize; 2],
        recombination: &Recombination,
    ) -> Self {
        let mut sums = Self { interpolated: fine.errors[..data].to_vec(), ..Self::default() };
        for (term, rough, fine) in itertools::izip!(terms, rough.forms, fine.forms) {
            let entry = |(a, b)| {
                let Form { matrix, squares } = if a < data && b < data { &fine } else { &rough };
                matrix[a * squares[0].len() + b]
            };
            let mut form = itertools::iproduct!(0..vectors, 0..vectors).map(entry).collect_vec();
            form.chunks_mut(vectors).for_each(|row| recombination.undo(row));
            recombination.undo_columns(&mut form, vectors);
            sums.forms.insert(term, form);
            let mut lengths = fine.squares.map(|squares| squares[..data].to_vec());
            lengths.iter_mut().for_each(|squares| recombination.undo_squares(squares));
            sums.lengths.insert(term, lengths);
        }
        sums
    }

    /// How many vectors all the forms have. One that is dear may leave out the last probes.
    pub fn vectors(&self) -> usize {
        self.forms.values().map(Vec::len).min().unwrap_or(0).isqrt()
    }

    /// As [`Self::add_form`].
    pub fn add_inverse_defect(&mut self, weight: f64, x: &Cast, y: &Cast) {
        accumulate(&mut self.inverse_defect, &products(weight, x, y));
    }

    /// Adds the sums over other sites.
    pub fn add(&mut self, other: &Self) {
        other.traces.iter().for_each(|(&term, &trace)| self.add_trace(term, trace));
        other.trace_errors.iter().for_each(|(&term, &error)| self.add_trace_error(term, error));
        other.forms.iter().for_each(|(&term, form)| accumulate(self.forms.entry(term).or_default(), form));
        other.lengths.iter().for_each(|(&term, lengths)| self.add_lengths(term, lengths));
        accumulate(&mut self.inverse_defect, &other.inverse_defect);
        accumulate(&mut self.interpolated, &other.interpolated);
        self.landmarks.extend_from_slice(&other.landmarks);
    }
}

impl Checked {
    /// The most by which interpolation has moved `x' D x / 2`, for a direction of the data and any derivative.
    pub fn interpolation_in_derivatives(&self, sums: &DerivativeSums, along: &Direction) -> f64 {
        let terms = self.defects.multiplied(along).into_iter().zip(&sums.interpolated);
        terms.map(|(weight, square)| weight.abs() * square.sqrt()).sum::<f64>().powi(2) / 2.0
    }

    /// A bound on `|inv(U) (x - inv(Sigma) v)|`, for a direction of the data (Lemma 22).
    pub fn solution_error(&self, along: &Direction) -> f64 {
        let residual = along.residual + along.z_error + self.defects.whitened_data_error(along);
        residual / (1.0 - self.defects.norm) + self.mean_error()
    }

    /// The part of that which comes from the errors of the mean's coefficients and of its basis.
    pub fn mean_error(&self) -> f64 {
        self.coefficient_error + self.basis_error
    }

    /// What errors in the entries of a derivative can do to the gradient, if they are as large as the covariance's
    /// (Lemmas 11 and 22). Each vector's product is rounded by itself, so on one side of a form nothing cancels.
    pub fn effect_of_entries(&self) -> f64 {
        let form = |along: &Direction| self.defects.absolute(along) * along.reach.solution;
        self.effect_with(self.basis.iter().chain([&self.residual]).map(form).sum())
    }

    /// The share of their sizes by which rounding may move the terms of a derivative: in the sums over the sites, in a
    /// direction's form, and as the directions are added up (Lemma 17).
    pub fn rounding_of_sums(&self) -> f64 {
        self.defects.gram_error + (3 * self.residual.weights.len() + 8) as f64 * ROUNDOFF
    }

    /// The same for values that fit the model, as those behind the probes do. The information does not depend on the real
    /// values, so they must not decide whether it is trusted.
    pub fn effect_on_fitting_values(&self, sums: &DerivativeSums) -> f64 {
        let (squares, probes) = (sums.form(Term::Identity), self.residual.weights.len()..sums.vectors());
        let square = probes.clone().map(|probe| squares[probe * (sums.vectors() + 1)]).sum::<f64>()
            / probes.len() as f64;
        // For normal entries of one size, this is the square of their 1-norm.
        let of_values = std::f64::consts::FRAC_2_PI * self.defects.sites * square;
        let of_mean: f64 = self.basis.iter().map(|along| self.defects.absolute(along).powi(2)).sum();
        self.effect_with(of_mean + of_values)
    }

    /// The `forms` are the sum over the directions of the product of the 1-norms on either side.
    fn effect_with(&self, forms: f64) -> f64 {
        let Defects { unseen, entry_error, .. } = self.defects;
        (unseen.worst_trace + entry_error * forms) / 2.0
    }

    /// The part of the [inverse's error](Self::inverse_error) that `U U'` itself has.
    pub fn factors_inverse_error(&self) -> f64 {
        self.defects.size / (1.0 - self.defects.norm).powi(2)
    }

    /// A bound on `|inv(U) (Q - inv(Sigma)) inv(U)'|`, for the `Q` behind the traces (Lemma 22).
    pub fn inverse_error(&self, sums: &DerivativeSums) -> f64 {
        let vectors = sums.inverse_defect.len().isqrt();
        let unit = |vector| (0..vectors).map(|other| f64::from(other == vector)).collect::<Vec<_>>();
        let pairs = (self.residual.weights.len()..vectors).map(unit).tuple_combinations();
        let squares: Vec<_> = pairs.map(|(g, h)| form(&sums.inverse_defect, &g, &h).powi(2)).collect();
        let by_tiles =
            Probes::FEWEST.overlap_margin * (squares.iter().sum::<f64>() / squares.len() as f64).sqrt();
        (self.defects.size + by_tiles) / (1.0 - self.defects.norm).powi(2)
    }
}

/// `a' M b`, with the symmetric part of a matrix that is given row by row.
pub fn form(matrix: &[f64], a: &[f64], b: &[f64]) -> f64 {
    geometry::checkpoint();
    let one_way =
        |a: &[f64], b| matrix.chunks(a.len()).zip(a).map(|(row, a)| a * tile::dot(b, row)).sum::<f64>();
    one_way(a, b) / 2.0 + one_way(b, a) / 2.0
}

fn products(weight: f64, x: &Cast, y: &Cast) -> Vec<f64> {
    let products = Dense::product_transposed(x, y);
    itertools::iproduct!(0..y.rows(), 0..y.rows()).map(|(a, b)| weight * products.get(a, b)).collect()
}
