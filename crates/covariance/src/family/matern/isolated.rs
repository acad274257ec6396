//! The variance that a site of a Matérn field shares with no other (Lemma 35 of `docs/method.md`).

use std::f64::consts::PI;

use libm::{pow, tgamma};

/// Covers the rounding of this arithmetic, and of the distances.
const SLACK: f64 = 0.999;

/// The `c` of that lemma, with its names.
pub(super) fn factor(nu: f64) -> f64 {
    let (mu, m) = (2.0 * nu + 1.5, 2.0 * nu + 3.0);
    let integral = |lambda: f64| {
        let half = (1.0 + lambda) / 2.0;
        tgamma(lambda) / pow(2.0, lambda) / tgamma(half).powi(2) * tgamma(mu + 1.0 - half) / tgamma(mu + half)
    };
    let far = integral(2.0 * nu + 1.0);
    let near = 1.0 / (m * pow(2.0, m + 2.0 * mu) * tgamma(mu + 1.0).powi(2));
    let both = pow(pow(far, 2.0 / m) + pow(near, 2.0 / m), m / 2.0);
    let density = 2.0 * tgamma(nu + 1.5) / (PI.sqrt() * tgamma(nu + 1.0));
    SLACK * density * integral(4.0 * nu + 1.0) / (pow(4.0, nu) * both)
}
