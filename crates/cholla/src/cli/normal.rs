//! The standard normal distribution.

/// The half width of the central interval that has this probability.
fn half_width(level: f64) -> f64 {
    optimizer::chi_squared::quantile(level).sqrt()
}

/// The value below which this share lies.
pub fn quantile(share: f64) -> f64 {
    half_width((2.0 * share - 1.0).abs()).copysign(share - 0.5)
}

/// Reads the probability of an interval.
pub fn level(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|level| 0.0 < *level && *level < 1.0)
        .ok_or("it must lie between 0 and 1, like 0.95")
}
