//! Random effects, as a regression with a ridge (Lemma 30).
//!
//! The indicators of the levels are the data's vectors 1 to `levels`. Each level has a *prior row*: one more measurement, of
//! its effect alone, with the value 0 and the effects' variance as its noise. With those rows the effects are terms of the
//! mean, and integrating them out is what REML does.

use serde::Serialize;
use tile::Twofold;

use super::{Direction, ROUNDOFF};

/// A smaller variance is raised to this, so that the ridge is finite. The bound allows for that.
const LEAST_VARIANCE: f64 = 1e-50;
/// More pools would tighten a bound that counts only by its square.
const POOLS: usize = 12;

/// The effects of one attempt, in the units of the scaled matrix. The default has no level, and changes nothing.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Effects {
    /// How many levels have an effect, which may be none.
    pub levels: usize,
    /// As the model has it.
    pub variance: f64,
}

impl Effects {
    /// The noise of a prior row.
    pub fn prior_noise(&self) -> f64 {
        self.variance.max(LEAST_VARIANCE)
    }

    /// The places of the indicators' squares in a Gram matrix of the data's vectors.
    fn diagonal(&self, gram: &[Twofold]) -> impl Iterator<Item = usize> + use<> {
        let step = gram.len().isqrt() + 1;
        (1..=self.levels).map(move |level| level * step)
    }

    /// `tr Z' inv(Sigma) Z`, from a Gram matrix that has no ridge yet.
    pub(super) fn precision(&self, gram: &[Twofold]) -> f64 {
        self.diagonal(gram).map(|at| gram[at].hi.abs()).sum()
    }

    /// Adds the prior rows to the Gram matrix of the data's vectors.
    pub fn add_ridge(&self, gram: &mut [Twofold]) {
        let ridge = Twofold::from(1.0) / self.prior_noise();
        self.diagonal(gram).for_each(|at| gram[at] += ridge);
    }

    /// A `basis` with their own directions [pooled](Direction::pooled) into a few. A bound for each pair would take too long.
    pub(super) fn pooled(&self, basis: &[Direction]) -> Vec<Direction> {
        let (own, others) = basis.split_at(self.levels.min(basis.len()));
        own.chunks(self.levels.div_ceil(POOLS).max(1))
            .map(Direction::pooled)
            .chain(others.iter().cloned())
            .collect()
    }

    /// What they add to the log-determinant, from their directions in the `basis`. With it comes a bound on what rounding and the
    /// least variance do to the deviance, for data with this [`precision`](Self::precision) and this `quadratic` form.
    pub(super) fn logdet(&self, basis: &[Direction], precision: f64, quadratic: f64) -> (Twofold, f64) {
        let noise = self.prior_noise();
        // The basis is triangular, so its diagonal has the determinant. Each direction is of length 1 only to rounding.
        let pivots =
            basis.iter().zip(1..).map(|(along, level)| libm::log(noise / along.weights[level].powi(2)));
        let sizes: f64 = pivots.clone().map(|pivot| 1.0 + pivot.abs()).sum();
        let scaled: f64 = basis.iter().map(|along| (along.quadratic - 1.0).hi.abs()).sum();
        let raised = 2.0 * (noise - self.variance) * precision * (1.0 + quadratic.abs());
        (pivots.sum(), 4.0 * ROUNDOFF * sizes + scaled + raised)
    }
}
