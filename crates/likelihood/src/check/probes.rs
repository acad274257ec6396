//! How many random probes the check of second order takes, and the margins that go with each number.
//!
//! A margin allows for the chance that the probes all but miss one direction, which falls quickly as they grow in
//! number. The check of first order needs only [`PROBES`] of them. `journal/check.md` has the proofs.

use super::PROBES;

/// With the values and an intercept, each count fills whole blocks of 32 vectors.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Probes {
    pub count: usize,
    /// `|F^2|` is at most this many times the root mean square of `Fg . Fh`, over pairs of different probes.
    pub(super) overlap_margin: f64,
    /// The mean of `|Fg|^2` is at most this many times `|F^2|` below `|F|^2`.
    pub(super) mean_margin: f64,
    /// The least of them is at most this many times `|F^2|` above `|F|^2`.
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

    /// The `|F|^2` at which the check's terms of second order, and those of third, are `allowed`. `F^2` is taken to
    /// have this effective `rank`, and the whitened data a mean square of `misfit`.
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
        // Three tails of exp(-t) each. The names are those of `journal/check.md`.
        for (probes, theta) in Probes::ALL.into_iter().zip([10.5, 0.43, 0.05]) {
            let (t, s) = (28.3, probes.count as f64);
            assert!(2.0 * (t / s).sqrt() <= probes.mean_margin);
            assert!(s * (2.0 / (2.0 + probes.least_margin.powi(2))).ln() <= -t);
            assert!(log_chance_of_overlap(probes.count, probes.overlap_margin, theta) <= -t);
        }
    }
}
