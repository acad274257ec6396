//! Universal kriging from what the sweeps measured, and bounds on its errors. See `journal/kriging.md`.

use serde::{Deserialize, Serialize};
use tile::dot;

use super::grams::Direction;
use super::{Checked, Defects, ROUNDOFF};

/// The error allowed in a prediction's variance, as a share of the variance before any data.
pub(crate) const VARIANCE_TOLERANCE: f64 = 1e-4;

/// What is measured of one new site. With `c` its covariances with the data, and `W = inv(L) c`:
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Kriged {
    /// `c'x - W'z` for each of the data's vectors: its simple kriging.
    pub vectors: Vec<f64>,
    /// `|W|^2`.
    pub explained: f64,
    /// A bound on the error in `W`, from the probes: `c' inv(L)' g` must equal `W'g`.
    pub slip: f64,
}

/// A prediction, in the units of the scaled matrix.
pub(crate) struct Predicted {
    pub mean: f64,
    pub variance: f64,
    pub mean_error: f64,
    pub variance_error: f64,
    /// The error over what is allowed.
    pub excess: f64,
}

impl Checked {
    /// At a site where the field has variance `sill`, and the data's vectors would be `trend` for a value of 0.
    pub fn predict(&self, site: &Kriged, trend: &[f64], sill: f64) -> Predicted {
        let Defects { norm, precision, entry_error, sites, .. } = self.defects;
        let length = site.explained.sqrt() + site.slip;
        // The kriging weights have at most this 1-norm; they magnify the roundings of the matrix's entries.
        let weights = 1.0 + length * (sites * precision).sqrt();
        let gap = |along: &Direction| dot(&along.weights, &site.vectors) - dot(&along.weights, trend);
        let gap_error = |along: &Direction| {
            let size: f64 = along.weights.iter().zip(trend).map(|(weight, term)| (weight * term).abs()).sum();
            (site.slip + length * norm / (1.0 - norm)) * along.residual
                + length * along.z_error
                + entry_error * weights * self.defects.absolute(along)
                + 4.0 * ROUNDOFF * size
        };
        // What not knowing the coefficients adds to the variance.
        let doubt: f64 = self.basis.iter().map(|along| gap(along).powi(2)).sum();
        let doubt_error = self.basis.iter().map(|along| gap_error(along).powi(2)).sum::<f64>().sqrt();
        let most_doubt = (doubt.sqrt() + doubt_error).powi(2);
        let variance_error = (length * length / (1.0 - norm) - site.explained)
            + (most_doubt / (1.0 - self.basis_error) - doubt)
            + entry_error * weights * weights;
        Predicted {
            mean: gap(&self.residual),
            variance: (sill - site.explained).max(0.0) + doubt,
            mean_error: gap_error(&self.residual) + most_doubt.sqrt() * self.coefficient_error,
            variance_error,
            excess: variance_error / (VARIANCE_TOLERANCE * (1.0 + doubt)),
        }
    }
}
