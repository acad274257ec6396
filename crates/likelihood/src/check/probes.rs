//! How many random probes the second-order check uses, and the safety margins for each count (Lemmas 3 and 4).
//!
//! By chance, all the probes may be nearly orthogonal to a direction in which `F` is large. A margin is the factor by
//! which a measured number is multiplied to allow for that. More probes need smaller margins.

use super::PROBES;

/// A count of probes, with its margins. Each count is two less than a multiple of 32, to leave room for the values and an
/// intercept in the kernels' blocks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Probes {
    pub count: usize,
    /// `|F^2|` is at most this many times the root mean square of `Fg . Fh`, over pairs of different probes (Lemma 3).
    pub(super) overlap_margin: f64,
    /// The mean of `|Fg|^2` is at most this many times `|F^2|` below `|F|^2` (Lemma 4).
    pub(super) mean_margin: f64,
    /// The smallest `|Fg|^2` is at most this many times `|F^2|` above `|F|^2` (Lemma 4).
    pub(super) least_margin: f64,
}

impl Probes {
    pub const FEWEST: Self =
        Self { count: PROBES, overlap_margin: 18.5, mean_margin: 1.95, least_margin: 1.78 };
    pub const USUAL: Self = Self { count: 62, overlap_margin: 5.85, mean_margin: 1.36, least_margin: 1.08 };
    pub const MOST: Self = Self { count: 126, overlap_margin: 3.11, mean_margin: 0.95, least_margin: 0.72 };
    pub(super) const ALL: [Self; 3] = [Self::FEWEST, Self::USUAL, Self::MOST];

    /// How many times the root mean square of `Fg . Fh` the estimate of `|F|^2` may be off by.
    pub fn margin(self) -> f64 {
        self.overlap_margin * self.mean_margin
    }

    /// Forecasts the largest `|F|^2` for which the terms of second and of third order in Lemma 8 each stay below `allowed`.
    /// It assumes that `F^2` has this effective `rank`, and the whitened data a mean square of `misfit`. No bound relies on it.
    pub fn tolerated(self, allowed: f64, rank: f64, misfit: f64) -> f64 {
        let second = 2.0 * allowed * rank.sqrt() / self.margin();
        let third = ((allowed / misfit).powi(2) * rank.sqrt() / self.overlap_margin).cbrt();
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
    fn the_margins_have_the_stated_confidence() {
        // Three tails of exp(-t) each. See Lemmas 3 and 4.
        for (probes, theta) in Probes::ALL.into_iter().zip([10.5, 0.43, 0.05]) {
            let (t, s) = (28.3, probes.count as f64);
            assert!(2.0 * (t / s).sqrt() <= probes.mean_margin);
            assert!(s * (2.0 / (2.0 + probes.least_margin.powi(2))).ln() <= -t);
            assert!(log_chance_of_overlap(probes.count, probes.overlap_margin, theta) <= -t);
        }
    }
}
