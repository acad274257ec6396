//! Where the [pairs](crate::low_rank) of a low-rank tile lie among its bytes.

use std::ops::Range;

use crate::buffer::{LINE, Shape};
use crate::{PANEL, Precision};

/// The *width* of a pair is the bytes of each of its entries. This many hold more bits than a double.
pub(crate) const WIDEST: usize = 7;
/// How many pairs a tile has of each width, the widest first. They are stored in that order.
pub(crate) type Formats = [u16; WIDEST];

/// One of a pair's two vectors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    U,
    V,
}

/// What comes before the entries, for each pair.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub(crate) struct Scales {
    /// The pair's norm, which is the length of `v`.
    pub size: f64,
    /// No entry of `u`, or of `v / size`, is larger.
    pub peaks: [f32; 2],
}

/// The bytes of such a tile, with its header.
pub(crate) fn size(shape: Shape, formats: Formats) -> usize {
    LINE + start_of(shape, formats, rank(formats))
}

pub(crate) fn rank(formats: Formats) -> usize {
    formats.into_iter().map(usize::from).sum()
}

/// The width of each pair.
pub(crate) fn widths(formats: Formats) -> impl Iterator<Item = usize> {
    counted(formats).flat_map(|(width, count)| std::iter::repeat_n(width, count))
}

fn counted(formats: Formats) -> impl Iterator<Item = (usize, usize)> {
    (1..=WIDEST).rev().zip(formats.map(usize::from))
}

/// Where a side is among the entries of a pair.
pub(crate) fn entries(shape: Shape, side: Side) -> Range<usize> {
    let [rows, cols] = [shape.rows, shape.cols].map(|len| len.next_multiple_of(PANEL));
    if side == Side::U { 0..rows } else { rows..rows + cols }
}

/// The bytes between the header and a pair.
pub(crate) fn start_of(shape: Shape, formats: Formats, pair: usize) -> usize {
    let (mut start, mut left) = ((rank(formats) * size_of::<Scales>()).next_multiple_of(LINE), pair);
    for (width, count) in counted(formats) {
        let before = left.min(count);
        (start, left) = (start + before * entries(shape, Side::V).end * width, left - before);
    }
    start
}

/// The bytes of the pairs, each counted under the narrowest precision that is as wide.
pub(crate) fn bytes_of_pairs(shape: Shape, formats: Formats) -> [(Precision, usize); 3] {
    [(Precision::F64, 5..=WIDEST), (Precision::F32, 3..=4), (Precision::F16, 1..=2)].map(
        |(precision, widths)| {
            let own = counted(formats).filter(|(width, _)| widths.contains(width));
            (precision, own.map(|(width, count)| count * entries(shape, Side::V).end * width).sum())
        },
    )
}
