//! How many random probes the second-order check uses, and the safety margins for each count (Lemmas 3 and 4a).
//!
//! By chance, all the probes may be nearly orthogonal to a direction in which `F` is large. A margin is the factor by
//! which a measured number is multiplied to allow for that. More probes need smaller margins.

use serde::{Deserialize, Serialize};

use super::PROBES;

/// A count of probes, with its margins. Each count is two less than a multiple of 16, to leave room for the values and an
/// intercept in the kernels' panels.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Count", into = "Count")]
pub struct Probes {
    /// How many probes there are.
    pub count: usize,
    /// `|F^2|` is at most this many times the root mean square of `Fg . Fh`, over pairs of different probes (Lemma 3).
    pub(super) overlap_margin: f64,
    /// The mean of `|Fg|^2` differs from `|F|^2` by at most this many times the *spread* of the products `Fg . Fh`, which
    /// is about their root mean square too, plus the next margin times their *peak* (Lemma 4a).
    pub(super) spread_margin: f64,
    pub(super) peak_margin: f64,
}

/// Only the count is stored, so that the margins are always those of the build that reads it.
#[derive(Serialize, Deserialize)]
struct Count {
    count: usize,
}

impl From<Probes> for Count {
    fn from(Probes { count, .. }: Probes) -> Self {
        Self { count }
    }
}

impl TryFrom<Count> for Probes {
    type Error = &'static str;

    fn try_from(Count { count }: Count) -> Result<Self, Self::Error> {
        Self::ALL
            .into_iter()
            .find(|it| it.count == count)
            .ok_or("the check has no margins for this many probes")
    }
}

impl Probes {
    /// Those of the first-order check.
    pub const FEWEST: Self = Self::new(PROBES, 18.5, [7.37, 0.319]);
    /// For regressions that are cheap.
    pub const FEW: Self = Self::new(46, 8.6, [2.52, 0.109]);
    /// What a second-order check begins with.
    pub const USUAL: Self = Self::new(62, 5.85, [1.68, 0.051]);
    /// For a retry, or for dear regressions.
    pub const MANY: Self = Self::new(126, 3.11, [1.0, 0.009]);
    /// For regressions that can be made no better.
    pub const MOST: Self = Self::new(254, 2.13, [0.68, 0.0018]);
    /// Every count that has margins, from the fewest.
    pub const ALL: [Self; 5] = [Self::FEWEST, Self::FEW, Self::USUAL, Self::MANY, Self::MOST];

    const fn new(count: usize, overlap_margin: f64, [spread_margin, peak_margin]: [f64; 2]) -> Self {
        Self { count, overlap_margin, spread_margin, peak_margin }
    }

    pub(super) fn with_count(count: usize) -> Self {
        Self::try_from(Count { count }).expect("every count has its margins")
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

    /// Forecasts what the terms of second order in Lemma 8 come to, over `|F^2| / 2`. No bound relies on it. It allows
    /// for the peaks of many eigenvalues and of one at once, since the factors that miss have their errors in few directions.
    pub fn second_order(self) -> f64 {
        self.second_order_with(1.0)
    }

    /// The same if the largest eigenvalue has this share of `|F^2|`.
    pub(super) fn second_order_with(self, spike: f64) -> f64 {
        let count = self.count as f64;
        self.spread_margin + self.peak_margin * (2.0 * count.sqrt() + spike * count)
    }

    /// The same of the terms of third order, over `|F| |F^2|`, if the whitened data have a mean square of `misfit`. The
    /// quadratic form's term is among them (Lemma 16).
    pub fn third_order(self, misfit: f64) -> f64 {
        misfit * self.vector_margin() + self.overlap_margin / 3.0
    }

    /// Forecasts the largest `|F|^2` for which each of those stays below `allowed`, if `F^2` has this effective `rank`.
    pub fn tolerated(self, allowed: f64, rank: f64, misfit: f64) -> f64 {
        let second = 2.0 * allowed * rank.sqrt() / self.second_order();
        let third = libm::cbrt((allowed * rank.sqrt() / self.third_order(misfit)).powi(2));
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
        for (probes, theta) in Probes::ALL.into_iter().zip([10.5, 1.4, 0.43, 0.05, 0.0093]) {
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

    /// The integral of Lemma 4a, with its names. Its integrand is taken at the upper end of each step, where it is largest.
    #[test]
    fn the_spread_margins_have_the_stated_confidence() {
        for probes @ Probes { spread_margin: nu, peak_margin: alpha, .. } in Probes::ALL {
            let (s, k) = (probes.count as f64, probes.count as f64 / 2.0);
            let of_lengths = |x: f64| {
                let ratio = 8.0 * x / (s * (s - 1.0));
                let delta = ratio / 2.0 + (ratio * ratio / 4.0 + ratio).sqrt();
                let n = (nu * (1.0 - delta).sqrt() - 2.0 * alpha * x.sqrt()).max(0.0);
                let z = alpha * (s - 1.0) + n;
                let (flat, spike) = (n * n / 2.0, z.ln_1p() - z / (1.0 + z));
                ((-k * flat.min(spike)).exp() + (-k * flat).exp()).min(1.0)
            };
            let (beyond, x) = (|x: f64| (2.0 * (-x).exp()).min(1.0), |step: u32| f64::from(step) / 4.0);
            let of_step = |step| (beyond(x(step)) - beyond(x(step + 1))) * of_lengths(x(step + 1));
            let chance = (0..128).map(of_step).sum::<f64>() + beyond(x(128));
            assert!(chance <= 2.0 * f64::exp(-28.3), "{probes:?}: {chance:e}");
        }
    }
}
