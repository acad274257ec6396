//! The double-precision tile that work is done on.

use std::fmt;

use crate::buffer::{Buffer, Shape};
use crate::{PANEL, STRIP, Square};

/// A Cholesky factorization met a pivot that was not positive and finite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("pivot {index} of the tile is not positive; use more precision or a larger nugget")]
pub struct Pivot {
    /// The row of the pivot within the tile, from zero.
    pub index: usize,
}

/// A tile of doubles, stored as panels of [`PANEL`] rows, column after column within a panel.
///
/// Operations panic if the shapes of their operands do not agree, or if one that must be double is not.
#[derive(Clone)]
pub struct Dense {
    pub(crate) shape: Shape,
    pub(crate) buffer: Buffer,
}

impl Dense {
    /// A tile of zeros.
    pub fn zeros(rows: usize, cols: usize) -> Self {
        Self::from_panels(rows, cols, |_, _| ())
    }

    /// A tile whose entry in row `r` and column `c` is `entry(r, c)`.
    pub fn from_fn(rows: usize, cols: usize, mut entry: impl FnMut(usize, usize) -> f64) -> Self {
        Self::from_panels(rows, cols, |p, panel| {
            for (c, column) in panel.iter_mut().enumerate() {
                (p * PANEL..rows).zip(column).for_each(|(r, value)| *value = entry(r, c));
            }
        })
    }

    /// Builds a tile in one pass over its memory: `fill(p, columns)` writes panel `p` while it is in cache.
    /// What it leaves in rows past the last is discarded.
    pub fn from_panels(rows: usize, cols: usize, mut fill: impl FnMut(usize, &mut [[f64; PANEL]])) -> Self {
        assert!(rows > 0 && cols > 0, "a tile has at least one entry");
        let shape = Shape { rows, cols };
        assert!(
            rows.checked_mul(cols).is_some_and(|n| n < isize::MAX as usize >> 13),
            "{shape:?} is too large"
        );
        let mut buffer = Buffer::with_capacity::<f64>(shape.entries());
        for p in 0..shape.panels() {
            let panel = &mut buffer.grow::<[f64; PANEL]>(shape.width())[..cols];
            fill(p, panel);
            if rows < (p + 1) * PANEL {
                panel.iter_mut().for_each(|column| column[rows % PANEL..].fill(0.0));
            }
        }
        buffer.grow::<f64>(shape.entries() - shape.panels() * PANEL * shape.width());
        Self { shape, buffer }
    }

    /// The number of rows, without padding.
    pub fn rows(&self) -> usize {
        self.shape.rows
    }

    /// The number of columns, without padding.
    pub fn cols(&self) -> usize {
        self.shape.cols
    }

    /// One entry.
    #[inline]
    pub fn get(&self, r: usize, c: usize) -> f64 {
        self.buffer.entries::<[f64; PANEL]>()[self.shape.column_of(r, c)][r % PANEL]
    }

    /// Overwrites one entry.
    #[inline]
    pub fn set(&mut self, r: usize, c: usize, value: f64) {
        self.buffer.entries_mut::<[f64; PANEL]>()[self.shape.column_of(r, c)][r % PANEL] = value;
    }

    /// The panels that hold at least one row, each indexed by column.
    pub fn panels(&self) -> impl Iterator<Item = &[[f64; PANEL]]> {
        let shape = self.shape;
        let panels = self.buffer.entries().chunks(shape.width());
        panels.take(shape.panels()).map(move |panel| &panel[..shape.cols])
    }

    /// As [`Self::panels`]. The caller leaves rows past the last at zero.
    pub fn panels_mut(&mut self) -> impl Iterator<Item = &mut [[f64; PANEL]]> {
        let shape = self.shape;
        let panels = self.buffer.entries_mut().chunks_mut(shape.width());
        panels.take(shape.panels()).map(move |panel| &mut panel[..shape.cols])
    }

    /// A tile that merely carries these squares, one part after another, for [`Cast::all_squares`](crate::Cast::all_squares) to give back.
    pub fn carrying(parts: &[Vec<Square>]) -> Self {
        let (shape, buffer) = Buffer::carrying(parts);
        Self { shape, buffer }
    }

    /// As [`Self::carrying`], for lists of numbers, which [`Cast::carried`](crate::Cast::carried) gives back.
    pub fn carrying_numbers(parts: &[&[f64]]) -> Self {
        let count: usize = parts.iter().map(|part| part.len()).sum();
        let shape = Shape { rows: STRIP, cols: count.div_ceil(STRIP).max(1).next_multiple_of(STRIP) };
        let mut buffer = Buffer::with_capacity::<f64>(shape.entries());
        parts.iter().for_each(|numbers| buffer.append(numbers));
        buffer.grow::<f64>(shape.entries() - count);
        Self { shape, buffer }
    }

    /// As [`Self::carrying_numbers`], for this many numbers that are yet to be written.
    pub fn carrying_zeros(count: usize) -> Self {
        Self::zeros(STRIP, count.div_ceil(STRIP).max(1).next_multiple_of(STRIP))
    }

    /// The numbers of such a tile, and then some zeros.
    pub fn carried_mut(&mut self) -> &mut [f64] {
        self.buffer.entries_mut()
    }

    /// The squares of one panel.
    pub fn squares(&self, panel: usize) -> &[Square] {
        &self.buffer.entries()[self.shape.squares_of(panel)]
    }

    /// As [`Self::squares`]. The caller leaves the padding at zero.
    pub fn squares_mut(&mut self, panel: usize) -> &mut [Square] {
        &mut self.buffer.entries_mut()[self.shape.squares_of(panel)]
    }
}

impl fmt::Debug for Dense {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Dense({} x {})", self.rows(), self.cols())
    }
}
