//! A tile that was solved in single precision.

use crate::buffer::{Buffer, Shape};

/// The result of [`Dense::solved_in_single`](crate::Dense::solved_in_single), say, on its way to becoming an
/// [`Original`](crate::Original). It was computed in single, and is no copy of a wider tile.
pub struct Singles {
    pub(crate) shape: Shape,
    pub(crate) buffer: Buffer,
}
