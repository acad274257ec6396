//! A sharper bound on the error along a straight side, for a covariance whose only singularity is a branch cut.
//!
//! Let the side run from -1 to 1, and let the other point be `x` along it and `y` across. As a function of a complex
//! point `t` of the side, the covariance is cut where `t = x + i sqrt(y^2 + k^2)`, and in the mirror image. By
//! Hermite's formula the error is at most `2 / pi` times the integral over one cut of its imaginary part, divided by
//! `|T_p(t)|` and by the distance to the side. The Bernstein parameter `rho` of `t` grows from the tip of the cut at
//! least as `sqrt(1 + k^2 / q)`, with `q = x^2 + y^2 + 1/2`. So for a power law the integral is a Beta function.

use std::f64::consts::PI;

use covariance::{Covariance, PowerLaw};

use super::chebyshev::MAX_ORDER;

/// Nearer than this to the side, the bound is of no use.
const LEAST_RHO: f64 = 1.5;

/// What depends on the covariance alone.
pub(super) struct Cut {
    exponent: f64,
    range: f64,
    /// For each order from 1: the integral's factor if `sqrt(y^2 + k^2)` is bounded below by `k`, and if by `y`.
    factors: [[f64; 2]; MAX_ORDER],
}

impl Cut {
    pub fn new(covariance: &Covariance) -> Option<Self> {
        let PowerLaw { factor, exponent } = covariance.along_cut()?;
        let of_order = |order: f64| {
            // `|T_p|` is at least `(rho^p - rho^-p) / 2`.
            let scale = 2.0 / PI * factor / (1.0 - libm::pow(LEAST_RHO, -2.0 * order));
            [exponent + 0.5, exponent + 1.0].map(|power| match order / 2.0 - power {
                rest if rest > 0.0 => {
                    scale * libm::exp(libm::lgamma(power) + libm::lgamma(rest) - libm::lgamma(order / 2.0))
                }
                _ => f64::INFINITY,
            })
        };
        let factors = std::array::from_fn(|index| of_order(index as f64 + 1.0));
        Some(Self { exponent, range: covariance.model().range(), factors })
    }

    /// The error for each order from 1, if no other point is nearer to the side's middle than `along` and `across`.
    pub fn errors(&self, half: f64, [along, across]: [f64; 2]) -> Option<impl Iterator<Item = f64>> {
        let (x, y) = (along / half, across / half);
        let to = |end: f64| (end * end + y * y).sqrt();
        let major = (to(x - 1.0) + to(x + 1.0)) / 2.0;
        let (rho, q) = (major + (major * major - 1.0).sqrt(), x * x + y * y + 0.5);
        let in_ranges = (q * (half / self.range).powi(2)).max(f64::MIN_POSITIVE);
        let mut size = libm::pow(in_ranges, self.exponent) * q.sqrt() / to((x - 1.0).max(0.0));
        let (decay, sideways) = (1.0 / rho, q.sqrt() / y);
        let error = move |[by_k, by_y]: &[f64; 2]| {
            size = (size * decay).max(1e-150);
            size * by_k.min(by_y * sideways)
        };
        (LEAST_RHO..1e100).contains(&rho).then(|| self.factors.iter().map(error))
    }
}
