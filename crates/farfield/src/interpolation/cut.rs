//! A sharper bound on the error along a side, for a covariance whose only singularity is a branch cut.
//!
//! Let the side run from -1 to 1, and let the other point be `x` along it and `y` across. As a function of a complex
//! point `t` of the side, the covariance is cut where `t = x + i sqrt(y^2 + k^2)`, and in the mirror image. By
//! Hermite's formula the error is at most `2 / pi` times the integral over one cut of its imaginary part, divided by
//! `|T_p(t)|` and by the distance to the side. The Bernstein parameter `rho` of `t` grows from the tip of the cut at
//! least as `sqrt(1 + k^2 / q)`, with `q = x^2 + y^2 + 1/2`. So for a power law the integral is a Beta function.
//!
//! On a circle the same holds for angles. But the covariance is periodic there, and grows exponentially with the
//! imaginary part. So the contour is closed on an ellipse, which adds a far smaller term.

use std::f64::consts::PI;

use covariance::{BranchCut, Covariance};
use geometry::EARTH_RADIUS_KM;

use super::chebyshev::MAX_ORDER;
use super::frame::Side;

/// Nearer than this to the side, the bound is of no use.
const LEAST_RHO: f64 = 1.5;
/// On a circle, that ellipse reaches this angle from the side's middle.
const REACH: f64 = 1.5;
/// Within it, `2 cosh` grows by at most this many times what the square of its argument does.
const STRETCH: f64 = 1.42;
/// And no squared distance is larger in size than this many squared radii.
const FURTHEST: f64 = 10.8;

/// What depends on the covariance alone.
pub(super) struct Cut {
    /// On the size of the covariance within that ellipse.
    size: f64,
    /// They add up to a bound on its imaginary part.
    laws: Vec<PowerLaw>,
}

/// Two fields have one each, and the derivatives of each have five.
const MOST_LAWS: usize = 10;

struct PowerLaw {
    exponent: f64,
    range: f64,
    /// For each order from 1: the integral's factor if `sqrt(y^2 + k^2)` is bounded below by `k`, and if by `y`.
    factors: [[f64; 2]; MAX_ORDER],
}

impl PowerLaw {
    fn new(&(BranchCut { exponent, imaginary, .. }, range): &(BranchCut, f64)) -> Self {
        let of_order = |order: f64| {
            // `|T_p|` is at least `(rho^p - rho^-p) / 2`.
            let scale = 2.0 / PI * imaginary / (1.0 - libm::pow(LEAST_RHO, -2.0 * order));
            [exponent + 0.5, exponent + 1.0].map(|power| match order / 2.0 - power {
                rest if rest > 0.0 => {
                    scale * libm::exp(libm::lgamma(power) + libm::lgamma(rest) - libm::lgamma(order / 2.0))
                }
                _ => f64::INFINITY,
            })
        };
        Self { exponent, range, factors: std::array::from_fn(|index| of_order(index as f64 + 1.0)) }
    }
}

impl Cut {
    /// For the sum of some covariances, each times a factor.
    pub fn new(all: &[(&Covariance, f64)]) -> Option<Self> {
        let mut cuts = Vec::new();
        for (covariance, factor) in all {
            let times = |cut: BranchCut| BranchCut {
                imaginary: factor * cut.imaginary,
                size: factor * cut.size,
                ..cut
            };
            cuts.extend(covariance.branch_cut()?.into_iter().map(|(cut, range)| (times(cut), range)));
        }
        let size = |(cut, range): &(BranchCut, f64)| {
            cut.size * libm::pow(1.0 + FURTHEST * (EARTH_RADIUS_KM / range).powi(2), cut.exponent / 2.0)
        };
        (cuts.len() <= MOST_LAWS).then(|| Self {
            size: cuts.iter().map(size).sum(),
            laws: cuts.iter().map(PowerLaw::new).collect(),
        })
    }

    /// The error for each order from 1, if no other point is nearer to the side's middle than `x` and `y`.
    pub fn errors(&self, Side { half, angle }: Side, [x, y]: [f64; 2]) -> Option<impl Iterator<Item = f64>> {
        let to = |end: f64| (end * end + y * y).sqrt();
        let major = (to(x - 1.0) + to(x + 1.0)) / 2.0;
        let (rho, q) = (major + (major * major - 1.0).sqrt(), x * x + y * y + 0.5);
        if !(LEAST_RHO..1e100).contains(&rho) || angle > REACH / 2.0 {
            return None;
        }
        // The ellipse's major axis is 2 or more, so its `rho` is over 1.8 times that.
        let (stretch, mut closing) = if angle == 0.0 { (1.0, 0.0) } else { (STRETCH, 4.4 * self.size) };
        let mut sizes = [0.0; MOST_LAWS];
        for (size, law) in sizes.iter_mut().zip(&self.laws) {
            let in_ranges = (stretch * q * (half / law.range).powi(2)).max(f64::MIN_POSITIVE);
            *size = power_at_most(in_ranges, law.exponent) * q.sqrt() / to((x - 1.0).max(0.0));
        }
        let (decay, closing_decay, sideways) = (1.0 / rho, angle / (1.8 * REACH), q.sqrt() / y);
        Some((0..MAX_ORDER).map(move |index| {
            closing = (closing * closing_decay).max(1e-150);
            sizes.iter_mut().zip(&self.laws).fold(closing, |sum, (size, law)| {
                let [by_k, by_y] = law.factors[index];
                *size = (*size * decay).max(1e-150);
                sum + *size * by_k.min(by_y * sideways)
            })
        }))
    }
}

/// A little more than a normal number to a positive power. Parabolas stand for the logarithm and the exponential within an octave.
fn power_at_most(base: f64, exponent: f64) -> f64 {
    const OCTAVE: f64 = (1_u64 << 52) as f64;
    let (octave, part) =
        ((base.to_bits() >> 52) as i32 - 1_023, (base.to_bits() % (1 << 52)) as i64 as f64 / OCTAVE);
    let doublings = exponent * (f64::from(octave) + part + 0.3466 * part * (1.0 - part) + 0.008) + 1_023.0;
    let (octave, part) = match doublings {
        ..1.0 => return f64::MIN_POSITIVE,
        1.0..2_047.0 if base.is_finite() => (doublings as u32, doublings - f64::from(doublings as u32)),
        _ => return f64::INFINITY,
    };
    f64::from_bits(u64::from(octave) << 52) * (1.0 + part - 0.3 * part * (1.0 - part))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quick_power_is_a_little_too_large() {
        for (step, exponent) in itertools::iproduct!(-20_000..5_000, [0.01, 0.5, 1.37, 6.0]) {
            let base = libm::exp(f64::from(step) / 500.0);
            let ratio = power_at_most(base, exponent) / libm::pow(base, exponent);
            assert!((1.0..1.1).contains(&ratio), "{base} to {exponent}: {ratio}");
        }
    }
}
