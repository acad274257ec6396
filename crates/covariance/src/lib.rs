//! The statistical model: sites, their order and wavelet basis, and the Matérn covariance between them.
//!
//! Every result has the same bits on every CPU, because nodes that never compare notes must agree
//! on the matrix. So elementary functions come from `libm`, not from the platform.

mod dataset;
mod matern;
mod mean;
mod order;
mod parameters;
pub mod simulate;
mod sites;
mod small_factor;

pub use dataset::{CellProblem, Columns, DataError, Dataset, MAX_ROWS};
pub use matern::Matern;
pub use mean::{Design, Mean, MeanError};
pub use order::{Hierarchy, Level, SIBLINGS, curve_order, tile_order};
pub use parameters::{ParameterError, Parameters};
pub use sites::{Bounds, Sites};
pub use small_factor::SmallFactor;
