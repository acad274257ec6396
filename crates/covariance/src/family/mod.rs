//! The families of covariance functions: the trait that each implements, and the list of them.

use crate::Parameter;

pub(crate) mod matern;

/// Every family. The first is the default.
pub const FAMILIES: &[&dyn Family] = &[&matern::Matern];

/// A family of isotropic correlation functions.
///
/// A [`Model`](crate::Model) adds a `variance`, a `range` and a `nugget` to it, so a family states only its
/// further parameters, which are called its *shape*.
pub trait Family: Sync {
    /// What `--covariance` calls it: lower case, with underscores between words.
    fn name(&self) -> &'static str;

    /// One sentence for users, with the formula.
    fn description(&self) -> &'static str;

    /// The shape parameters.
    fn shape(&self) -> &'static [Parameter];
}
