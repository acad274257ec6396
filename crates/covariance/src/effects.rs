//! Random effects: the rows of one [level](geometry::MarkedSites::levels) share an independent normal offset.
//!
//! That adds `effect_variance Z Z'` to the matrix, where `Z` has an indicator for each level. No entry of it is generated.
//! The indicators join the [design](crate::Design), and are regressed on with a ridge. See `journal/decisions/effects.md`.

use crate::{Domain, Model, Parameter, Role};

/// The most levels that a model may have. Each is one more vector to solve for, and judging those takes their cube.
pub const MAX_LEVELS: usize = 500;

/// The variance of the effects.
pub const EFFECT_VARIANCE: Parameter = Parameter {
    name: "effect_variance",
    description: "The variance of the random level that the rows of one group, or of one site, share.",
    domain: Domain::closed(0.0, 1e100),
    role: Role::Effect,
};

impl Model {
    /// Whether the parameter at `index` is the variance of its random effects.
    pub fn is_of_effects(&self, index: usize) -> bool {
        self.parameters().nth(index) == Some(&EFFECT_VARIANCE)
    }
}

/// What to tell the user of a [panel](geometry::MarkedSites::series_in_panel) with more `series` than may have effects.
pub fn too_many_sites(series: usize) -> String {
    format!(
        "the data return to {series} sites, and at most {MAX_LEVELS} can have effects. So nothing lasts at a site in this \
         model, and a mean over a period gets no interval. Use the covariance `network`"
    )
}
