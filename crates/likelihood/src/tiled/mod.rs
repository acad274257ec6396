//! Tile algorithms that both methods use: the Cholesky factorization of any [`Source`] of tiles, in the precisions
//! that a [`Rule`] gives, and triangular solves with the factor.

pub(crate) mod cholesky;
pub(crate) mod forecast;
pub(crate) mod inverse;
pub(crate) mod kernels;
pub(crate) mod probing;
mod rule;
pub(crate) mod sweep;
mod tiling;

pub(crate) use self::cholesky::Source;
pub use self::forecast::Machine;
pub(crate) use self::rule::Rule;
pub(crate) use self::sweep::Sweep;
pub use self::tiling::Tiling;
pub(crate) use self::tiling::{Arithmetic, grid, regions};
