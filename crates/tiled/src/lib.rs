//! Tile algorithms that the methods share: the Cholesky factorization of any [`Source`] of tiles, in the precisions
//! that a [`Rule`] gives, and triangular solves with the factor.

pub mod cholesky;
pub mod forecast;
pub mod inverse;
pub mod kernels;
mod outline;
pub mod probing;
mod rule;
mod shields;
pub mod sweep;
mod tiling;

pub use self::cholesky::Source;
pub use self::forecast::Machine;
pub use self::rule::Rule;
pub use self::shields::Shields;
pub use self::sweep::Sweep;
pub use self::tiling::Tiling;
pub use self::tiling::{Arithmetic, grid, regions};
