//! The check: a bound on the error of the log-likelihood, from the matrix itself.
//!
//! For any factor `L`, let `F = inv(L) Sigma inv(L)' - I`. The sweeps apply `F` to Gaussian probes `g`, and to
//! the whitened data, with `Sigma` generated afresh in double. `journal/check.md` derives the bound.

use std::f64::consts::TAU;

use serde::{Deserialize, Serialize};

/// The data and the probes go through the sweeps as one block of this many vectors.
pub(crate) const VECTORS: usize = 64;
const PROBES: f64 = (VECTORS - 1) as f64;
/// Each of the three tails that the bound ignores has a chance below `exp(-CONFIDENCE)`, 7e-13.
const CONFIDENCE: f64 = 28.0;
/// `|F|` exceeds this many times the root mean square of `|Fg|` with no more than that chance.
const NORM_MARGIN: f64 = 2.36;
/// Half of the promised 1e-8. The other half is left to the reference's own rounding.
pub(crate) const TOLERANCE: f64 = 5e-9;
const ROUNDOFF: f64 = f64::EPSILON / 2.0;

/// What the sweeps measure, summed over sites. With `w = inv(L) v`, `x = inv(L)' w`, `z = inv(L) (Sigma x - v)`:
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sums {
    /// `2 sum log L_ii`.
    pub(crate) log_pivots: f64,
    /// `v'x - w'z`: the quadratic form, but for `z' inv(I + F) z`.
    pub(crate) quadratic: f64,
    /// `w'z`, which is `w'Fw`.
    pub(crate) correction: f64,
    /// `g'z - w'Fg` for each probe. `F` is symmetric, so this is `g'` times the error in `z`.
    pub(crate) asymmetry: Vec<f64>,
    /// `|z|^2`.
    pub(crate) residual: f64,
    /// `|x|^2`.
    pub(crate) solution: f64,
    /// `g'Fg`, over all probes.
    pub(crate) trace: f64,
    /// `|Fg|^2`, over all probes.
    pub(crate) defect: f64,
    /// `|inv(L)' g|^2`, over all probes.
    pub(crate) precision: f64,
    /// Of the factor's tiles.
    pub(crate) checksum: u64,
}

impl Sums {
    pub(crate) fn add(&mut self, other: &Self) {
        self.log_pivots += other.log_pivots;
        self.quadratic += other.quadratic;
        self.correction += other.correction;
        self.asymmetry.resize(other.asymmetry.len(), 0.0);
        self.asymmetry.iter_mut().zip(&other.asymmetry).for_each(|(sum, more)| *sum += more);
        self.residual += other.residual;
        self.solution += other.solution;
        self.trace += other.trace;
        self.defect += other.defect;
        self.precision += other.precision;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

/// A log-likelihood and how far off it can be.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Checked {
    pub loglik: f64,
    pub logdet: f64,
    pub quadratic: f64,
    /// The error that a better factor would remove. Infinite if the factor is no good at all.
    pub factor_error: f64,
    /// The error that comes of the matrix and the check being in double themselves.
    pub rounding_error: f64,
}

impl Checked {
    /// The sums are of `n` sites, for a matrix whose diagonal was brought near 1 by a factor `exp(-log_scale)`.
    pub fn new(sums: &Sums, n: usize, log_scale: f64) -> Self {
        let (constant, rescaling) = (n as f64 * TAU.ln(), n as f64 * log_scale);
        let logdet = sums.log_pivots + sums.trace / PROBES + rescaling;
        let norm = NORM_MARGIN * (sums.defect / PROBES).sqrt();
        let second_order = (norm * norm / 2.0 + sums.residual) / (1.0 - norm);
        // The correction is first order in z, so damage to z must show. Either measure of it will do, and
        // each is small when the other is not: one for a good factor, and one for a well-conditioned matrix.
        let z_error = NORM_MARGIN * (sums.asymmetry.iter().map(|a| a * a).sum::<f64>() / PROBES).sqrt();
        let damage = sums.correction.abs().min(z_error * sums.quadratic.abs().sqrt());
        let twice_error =
            if norm < 0.5 { trace_margin() * norm + second_order + damage } else { f64::INFINITY };
        // An entry of Sigma is itself only good to a few roundings, which no factor can mend or see. On a
        // lattice the same rounding recurs n times, and data with a pattern can line those up.
        let entries = (8.0 + 4.0 * (n as f64).sqrt()) * sums.solution + 6.0 * sums.precision / PROBES;
        let terms = 4.0 * (constant + rescaling.abs() + sums.log_pivots.abs() + sums.quadratic.abs());
        Self {
            loglik: -0.5 * (constant + logdet + sums.quadratic),
            logdet,
            quadratic: sums.quadratic,
            factor_error: twice_error / 2.0,
            rounding_error: ROUNDOFF * (entries + terms) / 2.0,
        }
    }

    pub fn error(&self) -> f64 {
        self.factor_error + self.rounding_error
    }

    /// False for anything that is not a number.
    pub fn passes(&self) -> bool {
        self.loglik.is_finite() && self.error() <= TOLERANCE * self.loglik.abs()
    }
}

/// The largest `|F|` that is expected to pass, for a log-likelihood of this size.
pub(crate) fn tolerated_norm(loglik: f64) -> f64 {
    2.0 * TOLERANCE * loglik.abs() / (trace_margin() * NORM_MARGIN)
}

/// The mean of `g'Fg` is within this many times `|F|` of the trace.
fn trace_margin() -> f64 {
    2.0 * (CONFIDENCE / PROBES).sqrt() + 2.0 * CONFIDENCE / PROBES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_norm_margin_has_the_stated_confidence() {
        // Chernoff's bound on the lower tail of a chi-squared mean; rank one is the worst case.
        let x = NORM_MARGIN.powi(-2);
        assert!(PROBES / 2.0 * (x.ln() + 1.0 - x) <= -CONFIDENCE);
    }

    #[test]
    fn what_is_not_a_number_never_passes() {
        let good = Sums { quadratic: 100.0, ..Sums::default() };
        assert!(Checked::new(&good, 100, 0.0).passes());
        for bad in [f64::NAN, f64::INFINITY] {
            let spoilt = [
                Sums { log_pivots: bad, ..good.clone() },
                Sums { quadratic: bad, ..good.clone() },
                Sums { residual: bad, ..good.clone() },
                Sums { trace: bad, ..good.clone() },
                Sums { defect: bad, ..good.clone() },
            ];
            assert!(spoilt.iter().all(|sums| !Checked::new(sums, 100, 0.0).passes()));
        }
    }
}
