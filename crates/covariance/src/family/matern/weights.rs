//! Bounds on the weights of the Gaussians that make up the Matérn and its derivatives.
//!
//! The correlation is the mean of `exp(-t / 4u)` for `u ~ Gamma(nu)`. Its slope has the same weights times
//! `nu - u`, and its derivative by `nu` has them times `ln u - digamma(nu)`.

use crate::family::Curve;

/// The most weight, in size, of the Gaussians whose rates `1 / 4u` lie between these two.
pub(super) fn between(curve: Curve, nu: f64, rates: [f64; 2]) -> f64 {
    let (low, high) = (0.25 / rates[1], 0.25 / rates[0]);
    let mass = |nu: f64| gamma_mass(nu, low, high);
    // The mean of `u^power` over the interval is a mass of another Gamma distribution.
    let moment = |power: f64| libm::exp(libm::lgamma(nu + power) - libm::lgamma(nu)) * mass(nu + power);
    // `digamma(nu)` lies between `ln nu - 1 / nu` and `ln nu`.
    let from_digamma = |log: f64| (log - libm::log(nu)).abs().max((log - libm::log(nu) + 1.0 / nu).abs());
    let is_finite = low > 0.0 && high.is_finite();
    match curve {
        Curve::Correlation => mass(nu),
        Curve::Slope if is_finite => mass(nu) * (nu - low).abs().max((nu - high).abs()),
        Curve::Slope => nu * mass(nu) + moment(1.0),
        Curve::ByShape(_) if is_finite => {
            mass(nu) * from_digamma(libm::log(low)).max(from_digamma(libm::log(high)))
        }
        // `|ln u|` is below `u + u^-a / a` for any positive `a`.
        Curve::ByShape(_) => mass(nu) * from_digamma(0.0) + moment(1.0) + moment(-nu / 2.0) * 2.0 / nu,
    }
}

/// A bound on the chance that `Gamma(nu)` lies between `low` and `high`.
fn gamma_mass(nu: f64, low: f64, high: f64) -> f64 {
    if high == 0.0 || low == f64::INFINITY {
        return 0.0;
    }
    // The density of `ln u` has one peak, at `u = nu`, and its logarithm is concave.
    let density = |u: f64| libm::exp(nu * libm::log(u) - u - libm::lgamma(nu));
    let bound = if low == 0.0 {
        libm::exp(nu * libm::log(high) - libm::lgamma(nu + 1.0))
    } else if high == f64::INFINITY {
        density(low) / (low - nu).max(0.0)
    } else {
        density(nu.clamp(low, high)) * libm::log(high / low)
    };
    bound.min(1.0)
}

#[cfg(test)]
mod tests {
    use crate::{Covariance, Model};

    #[test]
    fn the_weights_bound_the_covariance_and_its_derivatives() {
        for nu in [0.05, 0.5, 1.0, 2.5, 10.0] {
            let covariance = Covariance::new(&Model::matern(1.7, 0.3, nu, 0.1));
            let curves = [covariance.derivative(1), covariance.derivative(2), covariance];
            for (curve, distance) in itertools::iproduct!(&curves, [0.0, 1e-3, 0.3, 3.0]) {
                let steps = (-100..400).map(|step| 2f64.powf(f64::from(step) / 8.0));
                let rates: Vec<_> = [0.0].into_iter().chain(steps).chain([f64::INFINITY]).collect();
                let term = |ends: &[f64]| {
                    curve.gaussian_weight([ends[0], ends[1]]).unwrap()
                        * (-ends[0] * distance * distance).exp()
                };
                let bound: f64 = rates.windows(2).map(term).sum();
                let value = curve.at_squared_distance(distance * distance);
                assert!(value.abs() <= bound, "{nu} {distance}: {value} {bound}");
                assert!(!std::ptr::eq(curve, &curves[2]) || bound < 2.0 * value);
            }
        }
    }
}
