//! Random effects: the rows of one [level](geometry::MarkedSites::levels) share an independent normal offset.
//!
//! That adds `effect_variance Z Z'` to the matrix, where `Z` has an indicator for each level. No entry of it is generated.
//! The indicators join the [design](crate::Design), and are regressed on with a ridge. See `journal/decisions/effects.md`.
//!
//! But if there are many levels, and each is one station of merged rows, their variance *joins* the noise of the stations' means.

use geometry::{Knot, MOST_SLOPES};
use serde::{Deserialize, Serialize};

use crate::{Domain, Parameter, Role};

/// The most levels that may have indicators. Each is one more vector to solve for, and judging those takes their cube.
pub const MAX_LEVELS: usize = 1_000;
/// More levels than this are not given indicators unless they are asked for, and cannot join their stations' noise.
pub const FEW_LEVELS: usize = 500;

/// The variance of the effects.
pub const EFFECT_VARIANCE: Parameter = Parameter {
    name: "effect_variance",
    description: "The variance of the random level that the rows of one group, or of one site, share.",
    domain: Domain::closed(0.0, 1e100),
    role: Role::Effect,
};

/// The effects come in *blocks*, each with its own variance: first the levels, and then the knots of each slope.
pub const BLOCKS: usize = 1 + MOST_SLOPES;

/// How many effects each block has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blocks(pub [usize; BLOCKS]);

impl Blocks {
    /// Of so many `levels` and these `knots`.
    pub fn of(levels: usize, knots: &[Knot]) -> Self {
        let of_slope = |slope: usize| knots.iter().filter(|it| usize::from(it.slope) == slope).count();
        Self(std::array::from_fn(|block| block.checked_sub(1).map_or(levels, of_slope)))
    }

    /// The places of one block's effects among all.
    pub fn range(&self, block: usize) -> std::ops::Range<usize> {
        let start = self.0[..block].iter().sum();
        start..start + self.0[block]
    }

    /// The block of each effect in turn.
    pub fn each(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        self.0.into_iter().enumerate().flat_map(|(block, count)| std::iter::repeat_n(block, count))
    }
}

/// What to tell the user of a [panel](geometry::MarkedSites::series_in_panel) with more `series` than get effects unasked.
pub fn too_many_sites(series: usize) -> String {
    format!(
        "the data return to {series} sites, and at most {FEW_LEVELS} get effects unasked. So nothing lasts at a site in this \
         model, and a mean over a period gets no interval. Use the covariance `network`, or with up to {MAX_LEVELS} sites set \
         `effects` to `(site)`"
    )
}
