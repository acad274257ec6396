//! What random effects add to the gradient and to the information (Lemma 30).
//!
//! The derivative of the matrix by a block's variance is `Z Z'`. Its indicators or loadings `Z` are among the data's vectors, so its forms
//! follow from sums that the graph takes anyway.

use check::{Direction, Sums, Term};
use itertools::iproduct;
use problem::setup::Setup;
use tile::dot;

/// No probe's entries come from this stream.
const PRIOR_STREAM: u64 = u64::MAX >> 1;

/// The [relative derivative](covariance::Covariance::relative_derivative) `D` by the variance of one block of effects.
pub(super) struct Derivative {
    /// `Z'X`, a level after another.
    totals: Vec<Vec<f64>>,
    /// The place of the first level among the data's vectors.
    first: usize,
    vectors: usize,
    unit: f64,
    /// The share of a sum's terms by which its rounding may move it.
    rounding: f64,
}

impl Derivative {
    pub fn new(setup: &Setup, Sums { derivatives, grams, moments, .. }: &Sums, block: usize) -> Self {
        let (data, vectors, levels) =
            (setup.data_vectors(), derivatives.vectors(), setup.effects.blocks.range(block));
        let first = 1 + levels.start;
        let (among_data, mut with_probes) =
            (grams.approximate_on_rows(setup.within.as_deref()), derivatives.form(Term::Covariance));
        moments.take_defect_from(&mut with_probes);
        // Most of it cancels once the effects are regressed out, so it must come from the inverse that they are regressed with.
        let total = |level: usize, a: usize| match a < data {
            true => among_data[level * data + a].hi.midpoint(among_data[a * data + level].hi),
            false => with_probes[level * vectors + a].midpoint(with_probes[a * vectors + level]),
        };
        let totals =
            (first..=levels.end).map(|level| (0..vectors).map(|a| total(level, a)).collect()).collect();
        Self {
            totals,
            first,
            vectors,
            unit: setup.covariance.model().variance(),
            rounding: 2.0 * data as f64 * f64::EPSILON,
        }
    }

    /// `Z'X`, a level after another.
    pub fn of_levels(&self) -> &[Vec<f64>] {
        &self.totals
    }

    /// `tr(U U' D)`.
    pub fn trace(&self) -> f64 {
        self.unit * self.totals.iter().zip(self.first..).map(|(totals, level)| totals[level]).sum::<f64>()
    }

    /// `X' D X`.
    pub fn form(&self) -> Vec<f64> {
        let vectors = self.vectors;
        let mut form = vec![0.0; vectors * vectors];
        for totals in &self.totals {
            for (row, left) in form.chunks_mut(vectors).zip(totals) {
                row.iter_mut().zip(totals).for_each(|(sum, right)| *sum += self.unit * left * right);
            }
        }
        form
    }

    /// `Z'x`, for a combination of the vectors. With a large variance its terms all but cancel, and would be lost in the
    /// [form](Self::form), which squares them first.
    pub fn totals(&self, weights: &[f64]) -> Vec<f64> {
        self.totals.iter().map(|totals| dot(weights, totals)).collect()
    }

    /// `x' D y`, from their [totals](Self::totals).
    pub fn between(&self, a: &[f64], b: &[f64]) -> f64 {
        self.unit * dot(a, b)
    }

    /// `x' D x`.
    pub fn along(&self, direction: &Direction) -> f64 {
        let totals = self.totals(&direction.weights);
        self.between(&totals, &totals)
    }

    /// A bound on the rounding of the gradient, which is half of the trace and of the forms along these directions.
    pub fn error<'a>(&self, directions: impl Iterator<Item = &'a Direction> + Clone) -> f64 {
        let of_square = |(totals, Direction { weights, .. }): (&Vec<f64>, &Direction)| {
            let sizes: f64 = weights.iter().zip(totals).map(|(weight, total)| (weight * total).abs()).sum();
            let slip = self.rounding * sizes;
            slip * (3.0 * dot(weights, totals).abs() + slip)
        };
        let squares: f64 = iproduct!(&self.totals, directions).map(of_square).sum();
        (self.rounding * self.trace().abs() + self.unit * squares) / 2.0
    }
}

/// The whitened entries of the first so many `vectors` in the effects' [prior rows](check::Effects): a list for each
/// vector, with a number for each level. A probe is standard normal there, as it is on the data.
pub(super) fn prior_rows(setup: &Setup, vectors: usize) -> Vec<Vec<f64>> {
    let mut draw = setup.draw(PRIOR_STREAM);
    let mut entry = |vector: usize, (noise, level): (f64, usize)| match vector < setup.data_vectors() {
        true => noise.sqrt().recip() * f64::from(vector == level),
        false => draw(),
    };
    (0..vectors)
        .map(|vector| setup.effects.prior_noises().zip(1..).map(|it| entry(vector, it)).collect())
        .collect()
}
