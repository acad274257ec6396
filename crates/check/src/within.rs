//! What the rows' deviations from their stations' means add to the log-likelihood, and to its bound (Lemma 26).

use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::{Direction, ROUNDOFF};

/// Sums over all stations. `Pi` is the precision matrix of the deviations. The lists are indexed by the data's vectors: the
/// values, and the terms of the mean.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Within {
    /// How many more rows there are than stations.
    pub rows: usize,
    /// The sum of the logarithms of the rows' noises, less that of the means' noises. It is in the data's own units.
    pub logdet: Twofold,
    /// Its rounding error is at most this many roundoffs.
    pub logdet_size: f64,
    /// `a' Pi b`, for each two vectors.
    pub gram: Vec<Twofold>,
    /// The squared length in the norm of `Pi`, and in roundoffs, of what the vectors' own rounding does to the deviations.
    pub deviation_sizes: Vec<f64>,
}

/// One row of a station.
pub struct Member {
    /// Its weight in the station's mean.
    pub share: f64,
    /// Its diagonal entry of `Pi`.
    pub precision: f64,
    /// Its entry of `Pi v`, for each of the data's vectors.
    pub weighted: Vec<f64>,
}

impl Within {
    /// The Gram matrix adds up this many terms in double, before it goes on in double-double.
    pub const RUN: usize = 32;
    /// A term is rounded four times on its way into such a sum. The rest covers the arithmetic in double-double.
    const GRAM_ERROR: f64 = (Self::RUN + 8) as f64 * ROUNDOFF;

    /// With all sums zero.
    pub fn new(rows: usize, vectors: usize) -> Self {
        let (gram, zeros) = (vec![Twofold::ZERO; vectors * vectors], vec![0.0; vectors]);
        Self { rows, logdet: Twofold::ZERO, logdet_size: 0.0, gram, deviation_sizes: zeros }
    }

    /// Adds a term to `logdet`. It must be a logarithm that is good to one unit in its last place, of a number that was
    /// rounded once.
    #[inline]
    pub fn add_logarithm(&mut self, term: f64) {
        self.logdet += term;
        self.logdet_size += 1.0 + 2.0 * term.abs();
    }

    /// The sums over the stations of both.
    pub fn joined(mut self, other: Self) -> Self {
        self.rows += other.rows;
        self.logdet += other.logdet;
        self.logdet_size += other.logdet_size;
        self.gram.iter_mut().zip(other.gram).for_each(|(sum, its)| *sum += its);
        self.deviation_sizes.iter_mut().zip(other.deviation_sizes).for_each(|(sum, its)| *sum += its);
        self
    }

    /// What the deviations add to `-2 loglik`, but for their quadratic form.
    pub fn constant(&self) -> Twofold {
        Twofold::LN_TAU * self.rows as f64 + self.logdet
    }

    /// A bound on the length of the error of a direction's deviations, in the norm of `Pi`.
    pub(super) fn deviation_error(&self, along: &Direction) -> f64 {
        ROUNDOFF * along.reach_of(self.deviation_sizes.iter().copied())
    }

    /// A bound on the error of the Gram matrix between two directions.
    pub(super) fn form_error(&self, a: &Direction, b: &Direction) -> f64 {
        let [(length_a, error_a), (length_b, error_b)] = [a, b].map(|along| {
            let diagonal = self.gram.iter().step_by(along.weights.len() + 1).map(|square| square.hi);
            (along.reach_of(diagonal), self.deviation_error(along))
        });
        Self::GRAM_ERROR * length_a * length_b + error_a * length_b + error_b * length_a + error_a * error_b
    }
}
