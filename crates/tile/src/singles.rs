//! A tile that was solved in single precision.

use crate::buffer::{Buffer, Shape};
use crate::kernels::convert;

/// The result of [`Dense::solved_in_single`](crate::Dense::solved_in_single), on its way to becoming an
/// [`Original`](crate::Original). It was computed in single, and is no copy of a wider tile.
pub struct Singles {
    pub(crate) shape: Shape,
    pub(crate) buffer: Buffer,
}

impl Singles {
    /// The sum of squares of each [`STRIP`](crate::STRIP) of columns, to single precision.
    pub fn strip_squares(&self) -> Vec<f64> {
        convert::strip_squares_of_singles(self)
    }
}
