//! Universal kriging by a triangular solve with the whole factor, and bounds on its errors (Lemma 20).

use serde::{Deserialize, Serialize};
use tile::dot;

use super::direction::Direction;
use super::{Checked, Defects, NORM_MARGIN, PROBES, ROUNDOFF};

/// The error allowed in a prediction's variance, as a share of the variance before any data.
pub const VARIANCE_TOLERANCE: f64 = 1e-4;

/// What is measured of one new site. With `c` its covariances with the data, and `W = inv(L) c`:
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kriged {
    /// `c'x - W'z` for each of the data's vectors: its simple kriging.
    pub vectors: Vec<f64>,
    /// `|W|^2`.
    pub explained: f64,
    /// A bound on the error in `W`, from the probes: `c' inv(L)' g` must equal `W'g`.
    pub slip: f64,
}

impl Kriged {
    /// Bounds the error in `W` by Lemma 1, from the `gaps` between `c' inv(L)' g` and `W'g` for each probe.
    pub fn new(vectors: Vec<f64>, explained: f64, gaps: impl Iterator<Item = f64>) -> Self {
        let slip = NORM_MARGIN * (gaps.map(|gap| gap * gap).sum::<f64>() / PROBES as f64).sqrt();
        Self { vectors, explained, slip }
    }
}

/// A prediction, in the units of the scaled matrix.
pub struct Predicted {
    pub mean: f64,
    pub variance: f64,
    pub mean_error: f64,
    pub variance_error: f64,
    /// The bound on the variance's error, divided by what is allowed. Above 1 the attempt fails.
    pub excess: f64,
    /// The part of that bound which a better factor would remove.
    pub of_factor: f64,
}

impl Checked {
    /// A bound on `|U'y|`, for any `y` whose entries are at most 1 (Lemma 10).
    pub fn whitened_length_of_errors(&self) -> f64 {
        self.defects.unseen.whitened / self.defects.entry_error
    }

    /// From a target's simple kriging of each of the data's vectors: its mean, with a bound on the error; and what estimating the
    /// mean's coefficients adds to its variance, with the most that that may be. `gap_error` bounds the error of a direction's
    /// kriging less its `trend`.
    pub fn with_fitted_mean(
        &self,
        kriged: &[f64],
        trend: &[f64],
        gap_error: impl Fn(&Direction) -> f64,
    ) -> ([f64; 2], [f64; 2]) {
        let gap = |along: &Direction| dot(&along.weights, kriged) - dot(&along.weights, trend);
        let doubt: f64 = self.basis.iter().map(|along| gap(along).powi(2)).sum();
        let most = doubt.sqrt() + self.basis.iter().map(|along| gap_error(along).powi(2)).sum::<f64>().sqrt();
        (
            [gap(&self.residual), gap_error(&self.residual) + most * self.coefficient_error],
            [doubt, most * most],
        )
    }

    /// Lemma 20. `sill` is the field's variance at the new site. `trend` holds the entries that the data's vectors would
    /// have there, if its value were 0.
    pub fn predict(&self, site: &Kriged, trend: &[f64], sill: f64) -> Predicted {
        let Defects { norm, unseen, entry_error, sum_error, .. } = self.defects;
        // The site's own covariances are rounded too.
        let slip = site.slip + unseen.whitened;
        let length = site.explained.sqrt() + slip;

        let gap_error = |along: &Direction| {
            let terms = itertools::izip!(&along.weights, trend, &site.vectors);
            let size: f64 =
                terms.map(|(weight, term, kriged)| weight.abs() * (term.abs() + kriged.abs())).sum();
            let slack = self.defects.slack(along);
            (slip + length * norm / (1.0 - norm) + sum_error * length) * (along.residual + slack)
                + length * slack
                + entry_error * self.defects.absolute(along)
                // Each vector's `c'x` is summed by itself, so nothing cancels in the rounding of those.
                + sum_error * sill * along.reach.solution
                + (trend.len() + 8) as f64 * ROUNDOFF * size
        };
        let ([mean, mean_error], [doubt, most_doubt]) =
            self.with_fitted_mean(&site.vectors, trend, gap_error);
        let variance_error = (length * length / (1.0 - norm) - site.explained)
            + (most_doubt / (1.0 - self.basis_error) - doubt)
            + (sum_error + 4.0 * ROUNDOFF) * (sill + doubt);
        Predicted {
            mean,
            variance: (sill - site.explained).max(0.0) + doubt,
            mean_error,
            variance_error,
            excess: variance_error / (VARIANCE_TOLERANCE * (1.0 + doubt)),
            of_factor: site.explained * (norm - unseen.norm),
        }
    }
}
