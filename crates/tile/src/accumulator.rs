//! A tile that is taking its updates.

use std::ops::Range;

use crate::buffer::Buffer;
use crate::kernels::update::{self, Part};
use crate::kernels::{convert, family::Family};
use crate::{Cast, Dense, Precision};

/// One update: `A[:, strips] B[:, strips]'`, with both operands in one precision.
#[derive(Clone, Debug)]
pub struct Term<'a> {
    /// Has as many rows as the updated tile.
    pub a: &'a Cast,
    /// Has as many rows as the updated tile has columns.
    pub b: &'a Cast,
    /// The columns that take part, in units of [`STRIP`](crate::STRIP).
    pub strips: Range<usize>,
}

/// A tile from which products are being subtracted.
///
/// The bits of the result depend on the sequence of terms and on the [`arithmetic`](crate::arithmetic),
/// but not on how the sequence was split over calls.
pub struct Accumulator {
    tile: Dense,
    part: Part,
    /// The sum of the 16-bit terms, in single precision and in the layout of the tile.
    small_terms: Option<Buffer>,
}

impl Accumulator {
    /// Starts from `tile`.
    pub fn new(tile: Dense) -> Self {
        Self { tile, part: Part::Whole, small_terms: None }
    }

    /// Starts from a diagonal tile. Entries above the diagonal end with arbitrary values.
    pub fn lower(tile: Dense) -> Self {
        assert_eq!(tile.rows(), tile.cols(), "a diagonal tile is square");
        Self { tile, part: Part::Lower, small_terms: None }
    }

    /// Subtracts each term. Long lists are faster: a term is fetched while the one before it is computed.
    ///
    /// # Panics
    /// If the operands of a term differ in precision, or do not fit the tile or the strips.
    pub fn subtract(&mut self, terms: &[Term]) {
        let (family, shape) = (Family::current(), self.tile.shape);
        let (small, large): (Vec<_>, Vec<_>) = terms
            .iter()
            .filter(|term| !term.strips.is_empty())
            .partition(|term| term.a.precision() < Precision::F32);
        update::subtract_large(family, self.tile.buffer.entries_mut(), shape, self.part, &large);
        if !small.is_empty() {
            let sum = self.small_terms.get_or_insert_with(|| Buffer::zeros::<f32>(shape.entries()));
            update::add_small(family, sum.entries_mut(), shape, self.part, &small);
        }
    }

    /// The tile less all of the terms.
    pub fn finish(mut self) -> Dense {
        if let Some(sum) = &self.small_terms {
            convert::subtract_singles(self.tile.buffer.entries_mut(), sum.entries());
        }
        self.tile
    }
}
