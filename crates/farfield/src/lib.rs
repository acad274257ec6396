//! The far field: covariances between distant boxes of sites, by Chebyshev interpolation with a proved error.
//!
//! Orders and bounds have the same bits on every CPU, because nodes that never compare notes must agree on them.

mod difference;
mod interpolation;

pub use difference::{Cuboid, Expander, Expansion, Multipole, Plan};
pub use interpolation::{ErrorBound, Frame, MAX_ORDER, Orders, Points, lebesgue, rank};
