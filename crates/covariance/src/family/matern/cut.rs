//! The Matérn and its derivatives at complex distances (Lemma 13 of `docs/method.md`).
//!
//! At `t = -k^2` the imaginary part of the correlation is `A |t|^nu L(k)`, where `A = pi 4^-nu / (Gamma(nu) Gamma(nu + 1))`, and
//! `L(k) = Gamma(nu + 1) (2 / k)^nu J_nu(k)` is the mean of `cos(k S)` under the density `(1 - S^2)^(nu - 1/2)`.
//! At `t = z^2` the correlation is `exp(-z)` times the mean of `(1 + 2z / u)^(nu - 1/2)` for `u ~ Gamma(2 nu)`.

use std::f64::consts::PI;

use crate::family::{BranchCut, Curve};

/// The derivative of `L` by `nu` is the covariance of that cosine with `log(1 - S^2)`, whose variance is below `pi^2 / 3`. What
/// is over the root of that covers the error of a difference quotient below.
const BY_ORDER: f64 = 1.82;
/// For a complex `nu` on a circle of radius `min(nu / 2, 1 / 4)`, the density of `u` has a total size below 1.42, and the imaginary
/// power a size below 1.49. So the correlation is within this many times its bound for the real part, and Cauchy's estimate applies.
const BY_CAUCHY: f64 = 2.2;

pub(super) fn of(curve: Curve, nu: f64) -> Vec<BranchCut> {
    let log_factor =
        |nu: f64| libm::log(PI) - nu * libm::log(4.0) - libm::lgamma(nu) - libm::lgamma(nu + 1.0);
    let (factor, size) = (libm::exp(log_factor(nu)), libm::pow(3.0, nu + 1.0));
    match curve {
        Curve::Correlation => vec![BranchCut { exponent: nu, imaginary: factor, size }],
        // `t f'(t)` is `nu` times the correlation of order `nu`, less that of order `nu + 1`.
        Curve::Slope => [nu, nu + 1.0]
            .map(|order| of(Curve::Correlation, order)[0])
            .map(|cut| BranchCut { imaginary: nu * cut.imaginary, size: nu * cut.size, ..cut })
            .into(),
        // The derivative of `A |t|^nu` has the further factor `y = log |t| + (log A)'`, and `|y| + c <= (1 / d + c) cosh(d y)`.
        Curve::ByShape(_) => {
            let (step, spread) = (1e-5 * nu, (nu / 2.0).min(0.25));
            let slope = (log_factor(nu + step) - log_factor(nu - step)) / (2.0 * step);
            let term = |power: f64| BranchCut {
                exponent: nu + power,
                imaginary: factor * (1.0 / spread + BY_ORDER) / 2.0 * libm::exp(power * slope),
                size: if power > 0.0 { BY_CAUCHY * libm::pow(3.0, nu + 1.0 + spread) / spread } else { 0.0 },
            };
            vec![term(-spread), term(spread)]
        }
    }
}
