//! The check: a bound on the error of the log-likelihood, from the matrix itself.
//!
//! For any factor `L`, let `F = inv(L) Sigma inv(L)' - I`. The sweeps apply `F` to Gaussian probes `g`, and to
//! the whitened data, with `Sigma` generated afresh in double. `journal/check.md` derives the bound,
//! and `journal/mean-model.md` what a mean adds to it.

mod grams;
mod kriging;
mod measure;
mod moments;
mod probes;
mod rounding;

use std::f64::consts::TAU;

use serde::{Deserialize, Serialize};
use tile::Fingerprint;

use self::grams::Direction;
pub(crate) use self::grams::Grams;
pub(crate) use self::kriging::{Kriged, VARIANCE_TOLERANCE};
pub(crate) use self::moments::Moments;
pub(crate) use self::probes::Probes;
pub(crate) use self::rounding::Sensitivity;

/// The probes that the check of first order takes. Where there are more, for that of second order, it leaves them out.
pub(crate) const PROBES: usize = 30;
/// `|F|` is at most this many times the root mean square of `|Fg|`.
pub(crate) const NORM_MARGIN: f64 = 4.13;
/// The mean of `g'Fg` is within this many times that root mean square of the trace. The two margins fail
/// with a chance of 2e-12 in all, whatever `F` is; a test below does the sums.
const TRACE_MARGIN: f64 = 4.62;
/// Half of the promised 1e-8. The other half is left to the reference's own rounding.
pub(crate) const TOLERANCE: f64 = 5e-9;
/// In the multiscale method only the coarse part of the trace is left to the probes, and that part of `F` is
/// mere rounding. So its margin can be widened until its chance of failing counts for nothing.
const COARSE_MARGIN: f64 = 4.0 * TRACE_MARGIN;
const ROUNDOFF: f64 = f64::EPSILON / 2.0;

/// What the sweeps measure, summed over sites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sums {
    /// `2 sum log L_ii`.
    pub(crate) log_pivots: f64,
    /// The regressions' share of the log-determinant, with their part of `tr F`: from their weights and the matrix.
    pub(crate) by_weights: f64,
    /// The same from their pivots. No one fault spoils both, so the difference counts as an error.
    pub(crate) by_pivots: f64,
    /// The fingerprint of the entries behind the regressions and the coarse matrix, less that of another
    /// generation of them. Unless it is zero, nothing else here means anything.
    pub(crate) unmatched: Fingerprint,
    /// The most by which the errors of expansions can have moved the regressions' traces.
    pub(crate) expanded: f64,
    /// The square of a bound on the Frobenius norm of those errors in the coarse matrix.
    pub(crate) expanded_coarse: f64,
    pub(crate) grams: Grams,
    /// Empty unless the check is of second order.
    pub(crate) moments: Moments,
    /// `g'Fg`, over all probes.
    pub(crate) trace: f64,
    /// `|Fg|^2`, over all probes.
    pub(crate) defect: f64,
    pub(crate) sensitivity: Sensitivity,
    /// Of the factor's tiles.
    pub(crate) checksum: u64,
    /// One for each new site.
    pub(crate) kriged: Vec<Kriged>,
}

impl Sums {
    pub(crate) fn add(&mut self, other: &Self) {
        self.log_pivots += other.log_pivots;
        self.by_weights += other.by_weights;
        self.by_pivots += other.by_pivots;
        self.unmatched += other.unmatched;
        self.expanded += other.expanded;
        self.expanded_coarse += other.expanded_coarse;
        self.grams.add(&other.grams);
        self.moments.add(&other.moments);
        self.trace += other.trace;
        self.defect += other.defect;
        self.sensitivity.add(&other.sensitivity);
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.kriged.extend_from_slice(&other.kriged);
    }
}

/// Adds entry by entry. Either list may be empty, for sums that a tile does not take.
fn accumulate(sums: &mut Vec<f64>, more: &[f64]) {
    sums.resize(sums.len().max(more.len()), 0.0);
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

/// What the check needs to know besides its sums.
pub(crate) struct Setting {
    pub sites: usize,
    /// That of the [generator](covariance::Covariance::entry_error).
    pub entry_error: f64,
    /// The diagonal was brought near 1 by a factor `exp(-log_scale)`.
    pub log_scale: f64,
    /// That of the [design](covariance::Design::log_volume).
    pub log_volume: f64,
    pub restricted: bool,
}

struct LogDeterminant {
    value: f64,
    factor_error: f64,
    rounding_error: f64,
}

/// What is wrong with the factor and the matrix, whatever the data.
#[derive(Clone, Copy, Debug)]
struct Defects {
    /// A bound on `|F|`, or at least on its eigenvalues.
    norm: f64,
    /// The share of `z'z` that the quadratic form may be off by.
    remainder: f64,
    /// A bound on the largest eigenvalue of `inv(Sigma)`, if the whole matrix was factored.
    precision: f64,
    /// The most by which an entry of `Sigma` is off, which no factor can mend or see.
    entry_error: f64,
    sites: f64,
}

impl Defects {
    /// Completes `grams` if the check is of second order.
    fn measure(sums: &Sums, grams: &mut Grams, setting: &Setting) -> (Self, LogDeterminant) {
        let (probes, log_pivots) = (PROBES as f64, sums.log_pivots + sums.by_weights);
        let (defect, second_order) = ((sums.defect / probes).sqrt(), sums.moments.judge(grams));
        let norm = second_order.as_ref().map_or(NORM_MARGIN * defect, |f| f.largest);
        let (sites, entry_error) = (setting.sites as f64, setting.entry_error);
        let unseen = entry_error * sums.sensitivity.total(sites);
        let (remainder, second_term, error, size) = match &second_order {
            None => (1.0, 0.0, TRACE_MARGIN * defect + norm * norm / 2.0 / (1.0 - norm), norm),
            Some(f) => {
                let size = (f.squared_norm + 2.0 * f.error).sqrt();
                (norm + unseen, -f.squared_norm / 2.0, COARSE_MARGIN * defect + f.error, size)
            }
        };
        let (norm, rescaling) = (norm + unseen, sites * setting.log_scale);
        let terms = sites * TAU.ln() + rescaling.abs() + log_pivots.abs();
        let precision = sums.sensitivity.inverse_norm();
        // A smaller budget makes the expansions more accurate too.
        let expanded = sums.expanded + precision * sums.expanded_coarse.sqrt();
        let logdet = LogDeterminant {
            value: log_pivots + sums.trace / probes + second_term + rescaling,
            factor_error: error + expanded + (sums.by_weights - sums.by_pivots).abs(),
            rounding_error: unseen * (1.0 + 2.0 * (size + unseen)) + 4.0 * ROUNDOFF * terms,
        };
        (Self { norm, remainder: remainder / (1.0 - norm), precision, entry_error, sites }, logdet)
    }

    /// A bound on the 1-norm of a direction's `x`.
    fn absolute(&self, along: &Direction) -> f64 {
        along.reach.solution.min(self.sites.sqrt() * along.solution)
    }

    /// Bounds the error in `a' inv(Sigma) b`: what a better factor would remove, and what rounding adds.
    fn error(&self, a: &Direction, b: &Direction) -> (f64, f64) {
        let both_ways = |term: fn(&Direction, &Direction) -> f64| term(a, b) / 2.0 + term(b, a) / 2.0;
        // The error in `z` is measured, and is taken to line up with the data.
        let arithmetic = both_ways(|a, b| a.z_error * b.quadratic.abs().sqrt());
        let entries = self.entry_error * self.absolute(a) * self.absolute(b) / (1.0 - self.norm);
        let sums =
            2.0 * both_ways(|a, b| a.solution * b.reach.data) + 4.0 * a.reach.whitened * b.reach.whitened;
        (a.residual * b.residual * self.remainder + arithmetic, entries + ROUNDOFF * sums)
    }

    /// The Frobenius norm of those bounds between some directions and others.
    fn block_error(&self, some: &[Direction], others: &[Direction]) -> f64 {
        let errors = some.iter().flat_map(|a| others.iter().map(move |b| self.error(a, b)));
        errors.map(|(factor, rounding)| (factor + rounding).powi(2)).sum::<f64>().sqrt()
    }
}

/// A log-likelihood and how far off it can be.
#[derive(Clone, Debug)]
pub(crate) struct Checked {
    pub loglik: f64,
    pub logdet: f64,
    pub logdet_information: f64,
    /// The values less their fitted mean.
    pub residual: Direction,
    /// Of the mean's terms, orthonormal under `inv(Sigma)`.
    pub basis: Vec<Direction>,
    /// The error that a better factor would remove. Infinite if the factor is no good at all.
    pub factor_error: f64,
    /// The error that comes of the matrix and the check being in double themselves.
    pub rounding_error: f64,
    /// In standard errors.
    pub coefficient_error: f64,
    /// How far the basis may be from orthonormal.
    basis_error: f64,
    defects: Defects,
}

impl Checked {
    pub fn new(sums: &Sums, setting: &Setting) -> Self {
        let (mut grams, &Setting { log_scale, log_volume, restricted, .. }) = (sums.grams.clone(), setting);
        let (defects, logdet) = Defects::measure(sums, &mut grams, setting);
        let regression = grams.regress();
        let is_usable = regression.is_some() && defects.norm < 0.5;
        let (residual, basis) = regression.unwrap_or_else(|| (grams.values(), Vec::new()));
        let basis_error = defects.block_error(&basis, &basis);
        let coupling = defects.block_error(std::slice::from_ref(&residual), &basis);

        let mut deviance = defects.sites * TAU.ln() + logdet.value + residual.quadratic;
        let (mut factor, mut rounding) = defects.error(&residual, &residual);
        factor += logdet.factor_error;
        factor += coupling * coupling / (1.0 - basis_error);
        rounding += logdet.rounding_error;

        // The basis is triangular in the terms.
        let pivots = basis.iter().zip(1..).map(|(along, term)| -2.0 * along.weights[term].ln() - log_scale);
        let logdet_information = pivots.sum::<f64>() - log_volume;
        if restricted {
            deviance += logdet_information - basis.len() as f64 * TAU.ln();
            factor += basis_error * basis_error / 2.0 / (1.0 - basis_error);
            for (by_factor, by_rounding) in basis.iter().map(|along| defects.error(along, along)) {
                (factor, rounding) = (factor + by_factor, rounding + by_rounding);
            }
        }
        Self {
            loglik: -0.5 * deviance,
            logdet: logdet.value,
            logdet_information,
            residual,
            basis,
            factor_error: if is_usable && basis_error < 0.5 { factor / 2.0 } else { f64::INFINITY },
            rounding_error: rounding / 2.0,
            coefficient_error: coupling / (1.0 - basis_error),
            basis_error,
            defects,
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
    2.0 * TOLERANCE * loglik.abs() / TRACE_MARGIN
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// The sums of a perfect factor.
    pub fn passing() -> Sums {
        Sums { grams: Grams { quadratic: vec![100.0], ..Grams::zeros(1) }, ..Sums::default() }
    }

    pub const PLAIN: Setting = Setting {
        sites: 100,
        entry_error: 4.0 * ROUNDOFF,
        log_scale: 0.0,
        log_volume: 0.0,
        restricted: false,
    };

    #[test]
    fn the_margins_have_the_stated_confidence() {
        // Four tails of exp(-t) each. The names are those of `journal/check.md`.
        let (t, k, u) = (28.3, PROBES as f64 / 2.0, 1.89_f64);
        assert!(4.0 * f64::exp(-t) < 2.1e-12);
        for r in [1.0 / NORM_MARGIN, 2.09] {
            assert!(k * (r * r - 1.0 - 2.0 * r.ln()) >= t);
            assert!(t / (k * u * r) + r * (u.exp() - 1.0 - u) / u <= TRACE_MARGIN);
        }
        // The same four for the coarse trace, with a chance that counts for nothing beside those.
        let (t, u) = (40.0, 2.0_f64);
        for r in [0.15, 2.5_f64] {
            assert!(k * (r * r - 1.0 - 2.0 * r.ln()) >= t);
            assert!(t / (k * u * r) + r * (u.exp() - 1.0 - u) / u <= COARSE_MARGIN);
        }
    }

    #[test]
    fn measured_damage_is_charged_in_full() {
        let passes = |z_error: f64| {
            let asymmetry = vec![z_error; PROBES];
            let grams = Grams { quadratic: vec![100.0], asymmetry, ..Grams::zeros(1) };
            Checked::new(&Sums { grams, ..Sums::default() }, &PLAIN).passes()
        };
        assert!(passes(1e-9));
        assert!(!passes(1e-6));
    }

    #[test]
    fn what_is_not_a_number_never_passes() {
        let passes = |sums: &Sums| Checked::new(sums, &PLAIN).passes();
        for quadratic in [vec![100.0], vec![100.0, 1.0, 1.0, 2.0]] {
            let grams = Grams { quadratic: quadratic.clone(), ..Grams::zeros(quadratic.len().isqrt()) };
            let good = Sums { grams: grams.clone(), ..Sums::default() };
            assert!(passes(&good));
            for bad in [f64::NAN, f64::INFINITY] {
                let last = |numbers: &[f64]| [&numbers[..numbers.len() - 1], &[bad]].concat();
                let spoilt = [
                    Sums { log_pivots: bad, ..good.clone() },
                    Sums { grams: Grams { quadratic: last(&quadratic), ..grams.clone() }, ..good.clone() },
                    Sums {
                        grams: Grams { residual: last(&grams.residual), ..grams.clone() },
                        ..good.clone()
                    },
                    Sums { by_pivots: bad, ..good.clone() },
                    Sums { trace: bad, ..good.clone() },
                    Sums { defect: bad, ..good.clone() },
                ];
                assert!(!spoilt.iter().any(passes));
            }
        }
    }
}
