//! How many random probes the second-order check uses, and the safety margins for each count (Lemmas 3 and 4a).
//!
//! By chance, all the probes may be nearly orthogonal to a direction in which `F` is large. A margin is the factor by
//! which a measured number is multiplied to allow for that. More probes need smaller margins.

use serde::{Deserialize, Serialize};

use super::PROBES;

/// A count of probes, with its margins. Each count is two less than a multiple of 32, to leave room for the values and an
/// intercept in the kernels' blocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probes {
    /// How many probes there are.
    pub count: usize,
    /// `|F^2|` is at most this many times the root mean square of `Fg . Fh`, over pairs of different probes (Lemma 3).
    pub(super) overlap_margin: f64,
    /// The mean of `|Fg|^2` differs from `|F|^2` by at most this many times the *spread* of the products `Fg . Fh`, which
    /// is about their root mean square too (Lemma 4a).
    pub spread_margin: f64,
}

impl Probes {
    /// Those of the first-order check.
    pub const FEWEST: Self = Self { count: PROBES, overlap_margin: 18.5, spread_margin: 30.4 };
    /// What a second-order check begins with.
    pub const USUAL: Self = Self { count: 62, overlap_margin: 5.85, spread_margin: 5.84 };
    /// For a retry, or for dear regressions.
    pub const MANY: Self = Self { count: 126, overlap_margin: 3.11, spread_margin: 2.32 };
    /// For regressions that can be made no better.
    pub const MOST: Self = Self { count: 254, overlap_margin: 2.13, spread_margin: 1.2 };
    /// Every count that has margins, from the fewest.
    pub const ALL: [Self; 4] = [Self::FEWEST, Self::USUAL, Self::MANY, Self::MOST];

    pub(super) fn with_count(count: usize) -> Self {
        Self::ALL.into_iter().find(|probes| probes.count == count).expect("every count has its margins")
    }

    /// The probes of a retry, and the fresh ones of a second pass, if these have missed.
    pub fn at_least_many(self) -> Self {
        if self == Self::MOST { self } else { Self::MANY }
    }

    /// The norm of a fixed vector or matrix is at most this many times the root mean square of its products with the probes
    /// (Lemmas 1 and 16).
    pub(super) fn vector_margin(self) -> f64 {
        self.overlap_margin.sqrt()
    }

    /// Forecasts the largest `|F|^2` for which the terms of second and of third order in Lemma 8 each stay below `allowed`.
    /// It assumes that `F^2` has this effective `rank`, and the whitened data a mean square of `misfit`. No bound relies on it.
    pub fn tolerated(self, allowed: f64, rank: f64, misfit: f64) -> f64 {
        let second = 2.0 * allowed * rank.sqrt() / self.spread_margin;
        // The quadratic form's term is of third order too (Lemma 16).
        let margins = misfit * self.vector_margin() + self.overlap_margin / 3.0;
        let third = libm::cbrt((allowed * rank.sqrt() / margins).powi(2));
        second.min(third)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Bounds the chance that a matrix's norm exceeds this margin, by Markov's inequality at `theta`.
    pub fn log_chance_of_overlap(probes: usize, margin: f64, theta: f64) -> f64 {
        let half = probes as f64 / 2.0;
        // The density of a chi-squared with `half` degrees of freedom, over even steps in its logarithm.
        let points = || (-30_000..6_000).map(|step| (f64::from(step) / 1e3).exp());
        let density = |x: f64| x.powf(half / 2.0) * (-x / 2.0).exp();
        let mean = points().map(|x| density(x) * (1.0 + 2.0 * theta * x).powf(-half / 2.0)).sum::<f64>()
            / points().map(density).sum::<f64>();
        theta * (half / margin).powi(2) + mean.ln()
    }

    #[test]
    fn the_overlap_margins_have_the_stated_confidence() {
        for (probes, theta) in Probes::ALL.into_iter().zip([10.5, 0.43, 0.05, 0.0093]) {
            assert!(log_chance_of_overlap(probes.count, probes.overlap_margin, theta) <= -28.3);
        }
    }

    /// For one vector the mean square is a chi-squared, whose series is below a geometric one (Lemma 16).
    #[test]
    fn the_root_of_the_overlap_margin_serves_for_a_vector() {
        for Probes { count, overlap_margin, .. } in Probes::ALL {
            let (k, c) = (count as f64 / 2.0, overlap_margin.recip());
            let chernoff = (-k * (c - 1.0 - c.ln())).exp();
            assert!(chernoff <= f64::exp(-28.3));
            assert!(chernoff / ((std::f64::consts::TAU * k).sqrt() * (1.0 - c)) < 5e-14);
        }
    }

    /// The steps of Lemma 4a, with its names. Its six tails are as likely as two of `exp(-28.3)`.
    #[test]
    fn the_spread_margins_have_the_stated_confidence() {
        let constants = [
            (0.673, 0.0546, 2.5, 21.6),
            (0.283, 0.1686, 1.49, 4.6),
            (0.13, 0.3165, 0.96, 2.05),
            (0.0625, 0.464, 0.65, 1.283),
        ];
        let (t, rate) = (29.4, |c: f64| c - 1.0 - c.ln());
        assert!(6.0 * f64::exp(-t) <= 2.0 * f64::exp(-28.3));
        for (probes, (delta, least, x, beta)) in Probes::ALL.into_iter().zip(constants) {
            let (s, k) = (probes.count as f64, probes.count as f64 / 2.0);
            assert!(s * (s - 1.0) * delta * delta / (8.0 * (1.0 + delta)) >= t);
            assert!(k * rate(least) >= t);
            // This function of `c` is concave, and its derivative vanishes at the root of a quadratic.
            let (a, b): (f64, f64) = (2.0 * beta * x * x, 1.0 + x);
            let c = ((b * b + 4.0 * a).sqrt() - b) / (2.0 * a);
            assert!(x * (1.0 - c) - beta * x * x * c * c <= rate(c) && beta >= 0.5);
            let margin = probes.spread_margin * f64::sqrt(1.0 - delta);
            for w in [least, (2.0 * (t / s).sqrt() + 2.0 * t / s) / margin] {
                assert!(t / (k * x * w) + beta * x * w <= margin, "{probes:?}");
            }
        }
    }
}
