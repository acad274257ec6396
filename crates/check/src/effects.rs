//! Random effects, as a regression with a ridge (Lemma 30).
//!
//! The indicators of the levels, and the loadings on any knots, are the data's vectors 1 to `levels`. Each has a *prior row*: one more measurement, of
//! its effect alone, with the value 0 and its block's variance as its noise. With those rows the effects are terms of the
//! mean, and integrating them out is what REML does.

use covariance::{BLOCKS, Blocks};
use serde::Serialize;
use tile::Twofold;

use super::{Direction, ROUNDOFF};

/// A variance that adds less than this to every row is raised, so that the ridge is finite. The bound allows for that.
const LEAST_VARIANCE: f64 = 1e-50;
/// More pools would tighten a bound that counts only by its square.
const POOLS: usize = 12;

/// The effects of one attempt, in the units of the scaled matrix. The default has no level, and changes nothing.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Effects {
    /// How many there are in all blocks, which may be none.
    pub levels: usize,
    /// How many each block has.
    pub blocks: Blocks,
    /// Of each block, as the model has them.
    pub variances: [f64; BLOCKS],
    /// The size of each block's largest loading, which has the units of its column.
    pub loadings: [f64; BLOCKS],
}

impl Effects {
    /// Those of a model that has none.
    pub const NONE: Self =
        Self { levels: 0, blocks: Blocks([0; BLOCKS]), variances: [0.0; BLOCKS], loadings: [0.0; BLOCKS] };

    /// The noise of each prior row in turn.
    pub fn prior_noises(&self) -> impl Iterator<Item = f64> + Clone + use<> {
        let effects = *self;
        self.blocks.each().map(move |block| effects.variances[block].max(effects.least_variance(block)))
    }

    /// `t_0` of Lemma 30.
    fn least_variance(&self, block: usize) -> f64 {
        LEAST_VARIANCE / self.loadings[block].max(1.0).powi(2)
    }

    /// The places of the indicators' squares in a Gram matrix of the data's vectors.
    fn diagonal(&self, gram: &[Twofold]) -> impl Iterator<Item = usize> + use<> {
        let step = gram.len().isqrt() + 1;
        (1..=self.levels).map(move |level| level * step)
    }

    /// `t_0 tr Z' inv(Sigma) Z` over the blocks whose variance is raised, from a Gram matrix that has no ridge yet.
    pub(super) fn raised(&self, gram: &[Twofold]) -> f64 {
        let each = self.diagonal(gram).zip(self.blocks.each());
        let raised = each.filter(|&(_, block)| self.variances[block] < self.least_variance(block));
        raised.map(|(at, block)| self.least_variance(block) * gram[at].hi.abs()).sum()
    }

    /// Adds the prior rows to the Gram matrix of the data's vectors.
    pub fn add_ridge(&self, gram: &mut [Twofold]) {
        self.diagonal(gram)
            .zip(self.prior_noises())
            .for_each(|(at, noise)| gram[at] += Twofold::from(1.0) / noise);
    }

    /// A `basis` with their own directions [pooled](Direction::pooled) into a few. A bound for each pair would take too long.
    pub(super) fn pooled(
        &self,
        basis: &[Direction],
        multiplied: impl Fn(usize, &Direction) -> Vec<f64> + Copy,
    ) -> Vec<Direction> {
        let (own, others) = basis.split_at(self.levels.min(basis.len()));
        own.chunks(self.levels.div_ceil(POOLS).max(1))
            .map(|some| Direction::pooled(some, multiplied))
            .chain(others.iter().cloned())
            .collect()
    }

    /// What they add to the log-determinant, from their directions in the `basis`. With it comes a bound on what rounding and the
    /// least variance do to the deviance, given what is [`raised`](Self::raised) and the `quadratic` form.
    pub(super) fn logdet(&self, basis: &[Direction], raised: f64, quadratic: f64) -> (Twofold, f64) {
        // The basis is triangular, so its diagonal has the determinant. Each direction is of length 1 only to rounding (Lemma 18).
        let pivots = basis
            .iter()
            .zip(1..)
            .zip(self.prior_noises())
            .map(|((along, level), noise)| libm::log(noise / along.weights[level].powi(2)));
        let sizes: f64 = pivots.clone().map(|pivot| 1.0 + pivot.abs()).sum();
        let raised = 2.0 * raised * (1.0 + quadratic.abs());
        (pivots.chain(basis.iter().map(Direction::surplus)).sum(), 4.0 * ROUNDOFF * sizes + raised)
    }
}
