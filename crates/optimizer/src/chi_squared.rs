//! The chi-squared distribution, for likelihood ratios.

use libm::{erfc, exp, lgamma, log};

/// The chance of exceeding `statistic`. With no degrees of freedom the distribution is all at zero.
pub fn tail(statistic: f64, degrees: usize) -> f64 {
    let half = statistic / 2.0;
    match degrees {
        _ if statistic <= 0.0 => 1.0,
        0 => 0.0,
        1 => erfc(half.sqrt()),
        _ => {
            let order = degrees as f64 / 2.0;
            tail(statistic, degrees - 2) + exp((order - 1.0) * log(half) - half - lgamma(order))
        }
    }
}

/// The value below which this share of the distribution with one degree of freedom lies.
pub fn quantile(share: f64) -> f64 {
    let halve = |(low, high): (f64, f64), _| {
        let middle = (low + high) / 2.0;
        if tail(middle, 1) > 1.0 - share { (middle, high) } else { (low, middle) }
    };
    (0..60).fold((0.0, 100.0), halve).0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_five_percent_points_are_those_of_the_tables() {
        for (degrees, point) in (1..).zip([3.841459, 5.991465, 7.814728, 9.487729, 11.070498]) {
            assert!((tail(point, degrees) - 0.05).abs() < 1e-7);
        }
        assert!((quantile(0.95) - 3.841459).abs() < 1e-6);
    }
}
