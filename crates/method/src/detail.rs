//! How much of a field is left in the details of a basis, which smooth variables do not explain.

/// The variance of a fourth difference with this step, scaled so that its weights' squares add up to 1.
pub fn fourth_difference(covariance: impl Fn(f64) -> f64, step: f64) -> f64 {
    const WEIGHTS: [f64; 5] = [1.0, -112.0 / 70.0, 56.0 / 70.0, -16.0 / 70.0, 2.0 / 70.0];
    (0_u8..).zip(WEIGHTS).map(|(steps, weight)| weight * covariance(f64::from(steps) * step)).sum()
}
