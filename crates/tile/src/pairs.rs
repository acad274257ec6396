//! Where the [pairs](crate::low_rank) of a low-rank tile lie among its bytes.

use std::ops::Range;

use crate::buffer::{LINE, Shape};
use crate::{PANEL, Precision};

/// The formats of a tile's pairs, in the order in which they are stored.
pub(crate) const FORMATS: [Precision; 3] = [Precision::F64, Precision::F32, Precision::F16];
/// How many pairs a tile has in each of those.
pub(crate) type Formats = [u16; 3];

/// One of a pair's two vectors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    U,
    V,
}

/// The bytes of such a tile, with its header.
pub(crate) fn size(shape: Shape, formats: Formats) -> usize {
    LINE + start_of(shape, formats, rank(formats))
}

pub(crate) fn rank(formats: Formats) -> usize {
    formats.into_iter().map(usize::from).sum()
}

/// Where a side is among the entries of a pair.
pub(crate) fn entries(shape: Shape, side: Side) -> Range<usize> {
    let [rows, cols] = [shape.rows, shape.cols].map(|len| len.next_multiple_of(PANEL));
    if side == Side::U { 0..rows } else { rows..rows + cols }
}

/// The bytes between the header and a pair.
pub(crate) fn start_of(shape: Shape, formats: Formats, pair: usize) -> usize {
    let (mut start, mut left) = ((rank(formats) * size_of::<f64>()).next_multiple_of(LINE), pair);
    for (count, format) in formats.into_iter().zip(FORMATS) {
        let before = left.min(count.into());
        (start, left) = (start + before * entries(shape, Side::V).end * format.bytes(), left - before);
    }
    start
}

/// The bytes of the pairs in each of the [`FORMATS`].
pub(crate) fn bytes_of_pairs(shape: Shape, formats: Formats) -> [usize; 3] {
    std::array::from_fn(|nth| usize::from(formats[nth]) * entries(shape, Side::V).end * FORMATS[nth].bytes())
}
