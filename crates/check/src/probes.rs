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
    /// The norm of a matrix `A` is at most this many times the root mean square of `g'Ah`, over pairs of different probes (Lemma 3).
    pub(super) overlap_margin: f64,
    /// The `nu`, `beta`, `alpha`, `kappa` and `nu'` of Lemma 4a.
    margins: [f64; 5],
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
    pub const FEWEST: Self = Self::new(PROBES, 18.5, [6.83, 1.47, 0.489, 1.85, 2.3]);
    /// For regressions that are cheap.
    pub const FEW: Self = Self::new(46, 8.6, [2.64, 0.67, 0.145, 1.06, 1.76]);
    /// What a second-order check begins with.
    pub const USUAL: Self = Self::new(62, 5.85, [1.94, 0.79, 0.0635, 0.98, 1.5]);
    /// For a retry, or for dear regressions.
    pub const MANY: Self = Self::new(126, 3.11, [1.075, 0.83, 0.0094, 1.04, 1.03]);
    /// For regressions that can be made no better.
    pub const MOST: Self = Self::new(254, 2.13, [0.695, 0.64, 0.0017, 1.04, 0.695]);
    /// Every count that has margins, from the fewest.
    pub const ALL: [Self; 5] = [Self::FEWEST, Self::FEW, Self::USUAL, Self::MANY, Self::MOST];

    const fn new(count: usize, overlap_margin: f64, margins: [f64; 5]) -> Self {
        Self { count, overlap_margin, margins }
    }

    /// Lemma 4a, from the `spread` and the `peak` of the products `Fg . Fh`: bounds on how far the mean of `|Fg|^2` is from
    /// `|F|^2`, and on `|F^2|`.
    pub(super) fn bounds(self, spread: f64, peak: f64) -> [f64; 2] {
        let [nu, beta, alpha, kappa, _] = self.margins;
        let (flat, spiky) = (nu * spread, beta * spread + alpha * peak);
        // Unlike `max`, this keeps what is not a number.
        let of_trace = if flat > spiky { flat } else { spiky };
        [of_trace, of_trace + kappa * spread]
    }

    /// The mean of `|Fg|^2` may be far too small, but never much too large. So the middle of what `|F|^2` may be lies this far above it,
    /// given the first of those bounds.
    pub(super) fn lopsidedness(self, spread: f64, bound: f64) -> f64 {
        (bound - self.margins[4] * spread) / 2.0
    }

    pub(super) fn with_count(count: usize) -> Self {
        Self::try_from(Count { count }).expect("every count has its margins")
    }

    /// The fresh probes of a second pass, if these have missed. Their margins are less than half as wide, unless these are many.
    pub fn in_second_pass(self) -> Self {
        if self == Self::FEWEST { Self::USUAL } else { self.at_least_many() }
    }

    /// Those of a retry.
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
        self.expected_bounds(1.0)[0]
    }

    /// Forecasts the two [bounds](Self::bounds) over `|F^2|`, if the largest eigenvalue has this share of that.
    pub(super) fn expected_bounds(self, spike: f64) -> [f64; 2] {
        let count = self.count as f64;
        let [flat, spiky] = [0.0, count].map(|more| self.bounds(1.0, 2.0 * count.sqrt() + more));
        [0, 1].map(|nth| flat[nth] + spike * (spiky[nth] - flat[nth]))
    }

    /// Forecasts the terms of third order, over `|F| |F^2|`, if the whitened data have a mean square of `misfit`. The
    /// quadratic form's term is among them (Lemma 16).
    pub(super) fn third_order(self, misfit: f64, spike: f64) -> f64 {
        misfit * self.vector_margin() + self.expected_bounds(spike)[1] / 3.0
    }

    /// Forecasts the largest `|F|^2` for which each of those stays below `allowed`, if `F^2` has this effective `rank`.
    pub fn tolerated(self, allowed: f64, rank: f64, misfit: f64) -> f64 {
        let second = 2.0 * allowed * rank.sqrt() / self.second_order();
        let third = libm::cbrt((allowed * rank.sqrt() / self.third_order(misfit, 1.0)).powi(2));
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

    /// Step 3 of Lemma 4a, for `W = 1`.
    struct Usual {
        /// Even steps from zero.
        taus: Vec<f64>,
        /// The `Z` of each.
        zs: Vec<f64>,
        /// Each `omega`, and for each `tau` the bounds on `D` and on the norm.
        bounds: Vec<(f64, Vec<[f64; 2]>)>,
    }

    impl Usual {
        fn new(count: usize) -> Self {
            let taus = Vec::from_iter((0..=500).map(|step| 0.136 * f64::from(step) / count as f64));
            let invert = |&tau: &f64| {
                let steps = (0..50).map(|halvings| 32.0 / 2_f64.powi(halvings));
                steps.fold(0.0, |z, step: f64| match (z + step).ln_1p() - 1.0 + 1.0 / (1.0 + z + step) {
                    reached if reached < tau => z + step,
                    _ => z,
                })
            };
            let zs = Vec::from_iter(taus.iter().map(invert));
            let g = Vec::from_iter(zs.iter().zip(&taus).map(|(z, tau)| z - (2.0 * tau).sqrt()));
            let both = |omega: f64, all: usize| {
                let with_largest = |j: usize| {
                    let (w, m) = (omega.min((j as f64 / all as f64).sqrt()), j.min(all - j).max(1));
                    let flat = w * (2.0 * taus[j]).sqrt() + (2.0 * taus[all - j] * (1.0 - w * w)).sqrt();
                    flat + omega * (g[j] + taus[all - j] * g[m] / taus[m])
                };
                [(1..=all).map(with_largest).fold(0.0, f64::max), 1.0 + omega * zs[all]]
            };
            let omegas = (1..=200).map(|step| f64::from(step) / 200.0);
            let bounds = omegas.map(|omega| (omega, (0..taus.len()).map(|all| both(omega, all)).collect()));
            Self { bounds: bounds.collect(), taus, zs }
        }
    }

    /// The integrals of Lemma 4a, with its names. An integrand is taken at the upper end of each step, where it is largest.
    #[test]
    fn the_spread_margins_have_the_stated_confidence() {
        for probes @ Probes { margins: [nu, beta, alpha, kappa, nu_above], count, .. } in Probes::ALL {
            let (s, k, Usual { taus, zs, bounds }) = (count as f64, count as f64 / 2.0, Usual::new(count));
            let of_lengths = |x: f64, claim: usize| {
                let ratio = 8.0 * x / (s * (s - 1.0));
                let seen = (1.0 - ratio / 2.0 - (ratio * ratio / 4.0 + ratio).sqrt()).sqrt();
                let (n, p) = (nu * seen, beta * seen - 2.0 * alpha * x.sqrt());
                let largest = |(omega, by_tau): &(f64, Vec<[f64; 2]>)| {
                    let phi = n.max((p.max(0.0) + alpha * (s - 1.0) * omega) / (1.0 - p.min(0.0) / n));
                    by_tau.iter().take_while(|it| it[claim] <= [phi, phi + kappa * seen][claim]).count() - 1
                };
                let tau = bounds.iter().map(largest).min().unwrap();
                let too_short = (-k * taus[tau]).exp() * (1.0 + 1.0 / zs[tau]) / k.sqrt();
                (too_short + [(-k * (nu_above * seen).powi(2) / 2.0).exp(), 0.0][claim]).min(1.0)
            };
            let (beyond, x) = (|x: f64| (2.0 * (-x).exp()).min(1.0), |step: u32| f64::from(step) / 16.0);
            for (claim, tails) in [(0, 2.0), (1, 1.0)] {
                let of_step = |step| (beyond(x(step)) - beyond(x(step + 1))) * of_lengths(x(step + 1), claim);
                let chance = (0..512).map(of_step).sum::<f64>() + beyond(x(512));
                assert!(chance <= tails * f64::exp(-28.3), "{probes:?}, claim {claim}: {chance:e}");
            }
        }
    }
}
