//! How far a [refit](super::refit) may be off (Lemma 32).
//!
//! Where one site holds most of what is known of a knot or a coefficient, the Gram matrix without it is a small difference of
//! large numbers. We carry the errors of both through the fit to first order. The probes measure the largest of them.

use check::Checked;
use tile::rows::{Rows, dot};

use super::whole_sites::{Kriged, PROBES};

/// A site is trusted if the error of each mean is at most this many standard errors,
const OF_MEAN: f64 = 0.1;
/// and that of each variance at most this share. That bound lets nothing cancel, and the true error is mostly a tenth of it.
const OF_VARIANCE: f64 = 0.1;
/// The errors of a site's kriging are correlated over at most about so many of its stations.
const CORRELATED: f64 = 64.0;

/// What the Gram matrix of the data's vectors loses with a site.
pub(super) struct Lost {
    pub gram: Rows,
    /// For each vector, what the probes show of the errors of the kriging that this was found by.
    pub probes: Rows,
}

/// Those of a combination of the data's vectors.
pub(super) struct Lengths {
    /// Under what is [`Lost`].
    lost: f64,
    /// Under the error of that.
    probed: f64,
    /// Under the whole Gram matrix, by the triangle inequality.
    reach: f64,
}

impl Lengths {
    /// For each row of `weights`.
    pub fn of(weights: &Rows, lost: &Lost, gram: &Rows) -> Vec<Self> {
        let (by_lost, by_probes) = (weights.times(&lost.gram), weights.times(&lost.probes));
        let roots = Vec::from_iter((0..gram.count()).map(|at| gram[at][at].abs().sqrt()));
        let of_row = |nth: usize| Self {
            lost: dot(&by_lost[nth], &weights[nth]).abs().sqrt(),
            probed: (dot(&by_probes[nth], &by_probes[nth]) / PROBES as f64).sqrt(),
            reach: weights[nth].iter().zip(&roots).map(|(weight, root)| weight.abs() * root).sum(),
        };
        (0..weights.count()).map(of_row).collect()
    }
}

/// What the refit adds to the errors of one row's prediction.
pub(super) struct Errors {
    mean: f64,
    variance: f64,
}

impl Errors {
    /// The row was `kriged` at a site with so many `stations`. Its variance would be `known` if the mean and the effects were, and
    /// their fit adds the `doubt`. `pull` is its gaps times the covariance matrix of that fit, and `residual` is the values less the fit.
    pub fn new(
        checked: &Checked,
        (kriged, stations): (&Kriged, usize),
        [known, doubt]: [f64; 2],
        [pull, residual]: [&Lengths; 2],
    ) -> Self {
        // The site's own values leak into its kriging.
        let leaked = (kriged.excess * (CORRELATED / stations as f64).min(1.0)).sqrt() * residual.probed / 2.0;
        // The check has bounded the relative error of the whole Gram matrix, under which the pull has this length.
        let whole = (pull.lost.powi(2) + doubt).sqrt();
        let (of_whole, of_lost) = (checked.mean_error() * whole, kriged.rounding / known * pull.lost);
        let of_sums = f64::EPSILON * pull.reach;
        Self {
            mean: leaked
                + pull.probed * (2.0 + residual.probed)
                + of_whole * (1.0 + residual.lost)
                + of_lost * residual.lost
                + of_sums * residual.reach,
            variance: (pull.probed + of_lost) * pull.lost + of_whole * whole + of_sums * pull.reach,
        }
    }

    pub fn are_small_beside(&self, variance: f64) -> bool {
        self.mean <= OF_MEAN * variance.sqrt() && self.variance <= OF_VARIANCE * variance
    }
}
