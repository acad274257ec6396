//! A tile that is taking its updates.

use crate::buffer::Buffer;
use crate::kernels::convert;
use crate::kernels::update::{self, Part, Term};
use crate::low_rank::{Pending, pairs_of_product};
use crate::{Dense, Leading, Precision, has_fast_bf16};

/// A tile from which products are being subtracted.
///
/// The bits of the result depend on the sequence of terms and on the [`arithmetic`](crate::arithmetic),
/// but not on how the sequence was split over calls.
pub struct Accumulator {
    tile: Dense,
    part: Part,
    /// The sum of the terms that ran on a bfloat16 unit, in single precision and in the order of the tile.
    bf16_sum: Option<Buffer>,
    /// Indexed by precision.
    pending: [Pending; 4],
}

impl Accumulator {
    /// Starts from `tile`.
    pub fn new(tile: Dense) -> Self {
        Self { tile, part: Part::Whole, bf16_sum: None, pending: Default::default() }
    }

    /// Starts from a diagonal tile. Entries above the diagonal end with arbitrary values.
    pub fn lower(tile: Dense) -> Self {
        assert_eq!(tile.rows(), tile.cols(), "a diagonal tile is square");
        Self { tile, part: Part::Lower, bf16_sum: None, pending: Default::default() }
    }

    /// Subtracts each term. Long lists are faster: a term is fetched while the one before it is computed.
    ///
    /// # Panics
    /// If the operands of a term differ in precision, or do not fit the tile or the strips.
    pub fn subtract(&mut self, terms: &[Term]) {
        let (shape, is_fast) = (self.tile.shape, has_fast_bf16());
        let (bf16, others): (Vec<_>, Vec<_>) =
            terms.iter().partition(|term| is_fast && term.a.precision() == Precision::Bf16);
        update::subtract(self.tile.buffer.entries_mut(), shape, self.part, &others);
        if !bf16.is_empty() {
            let sum = self.bf16_sum.get_or_insert_with(|| Buffer::zeros::<f32>(shape.entries()));
            update::add_bf16(sum.entries_mut(), shape, self.part, &bf16);
        }
    }

    /// Subtracts `A B'` within `tolerance`, where at least one of them has low rank. The product is a sum of outer
    /// products, and `precision_for` is asked once for each, with its norm.
    pub fn subtract_low_rank(
        &mut self,
        [a, b]: [Leading; 2],
        tolerance: f64,
        mut precision_for: impl FnMut(f64) -> Precision,
    ) {
        let size = [self.tile.rows(), self.tile.cols()];
        assert_eq!([a.tile.rows(), b.tile.rows()], size, "a product must fit");
        for (norm, pair) in pairs_of_product(a, b, tolerance).iter() {
            // Binary16 is multiplied as single anyway.
            let precision = match precision_for(norm) {
                Precision::F16 => Precision::F32,
                other => other,
            };
            if self.pending[precision as usize].push(size, pair) {
                self.subtract_pending(precision);
            }
        }
    }

    fn subtract_pending(&mut self, precision: Precision) {
        if let Some(([a, b], strips)) = self.pending[precision as usize].take(precision) {
            self.subtract(&[Term { a: &a, b: &b, strips: 0..strips }]);
        }
    }

    /// The tile less all of the terms.
    pub fn finish(mut self) -> Dense {
        Precision::ALL.into_iter().for_each(|precision| self.subtract_pending(precision));
        if let Some(sum) = &self.bf16_sum {
            convert::subtract_singles(self.tile.buffer.entries_mut(), sum.entries());
        }
        self.tile
    }
}
