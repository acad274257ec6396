//! Tiles of a matrix: their formats, the casts between them, and the kernels of a Cholesky factorization.

mod dense;
mod precision;

pub use dense::Dense;
pub use precision::Precision;

/// Rows that are stored together, column after column.
pub const PANEL: usize = 16;
/// Columns that an update takes or leaves together. Tiles are padded to multiples of this, both ways.
pub const STRIP: usize = 32;
