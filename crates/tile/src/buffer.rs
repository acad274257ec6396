//! The memory of a tile: a cache line for its header, then its entries.

use bytemuck::{Pod, Zeroable};

use crate::{PANEL, Precision, STRIP};

pub(crate) const LINE: usize = 64;

/// The size of a tile, without padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    pub rows: usize,
    pub cols: usize,
}

impl Shape {
    /// Panels that hold at least one row.
    pub fn panels(self) -> usize {
        self.rows.div_ceil(PANEL)
    }

    /// Columns of a panel, with padding.
    pub fn width(self) -> usize {
        self.cols.next_multiple_of(STRIP)
    }

    /// Entries, with padding.
    pub fn entries(self) -> usize {
        self.rows.next_multiple_of(STRIP) * self.width()
    }

    /// The position of the stored column, [`PANEL`] entries long, that holds an entry.
    pub fn column_of(self, r: usize, c: usize) -> usize {
        assert!(r < self.rows && c < self.cols, "({r}, {c}) is outside {self:?}");
        r / PANEL * self.width() + c
    }

    /// Bytes from one panel to the next.
    pub fn stride(self, precision: Precision) -> usize {
        self.width() * PANEL * precision.bytes()
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; LINE]);

/// Aligned memory with room for a header, so that a tile can be sent from where it lies.
#[derive(Clone)]
pub(crate) struct Buffer(Vec<Line>);

impl Buffer {
    /// A blank header, and room to append `len` values.
    pub fn with_capacity<T>(len: usize) -> Self {
        let mut lines = Vec::with_capacity(1 + len * size_of::<T>() / LINE);
        lines.push(Line::zeroed());
        Self(lines)
    }

    pub fn zeros<T: Pod>(len: usize) -> Self {
        let mut buffer = Self::with_capacity::<T>(len);
        buffer.grow::<T>(len);
        buffer
    }

    /// Copies a header and its entries, which fill whole lines.
    pub fn copy_of(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.iter().copied().map(Line).collect())
    }

    /// Appends `len` zeros, which fill whole lines, and returns them.
    pub fn grow<T: Pod>(&mut self, len: usize) -> &mut [T] {
        let old = self.0.len();
        self.0.resize(old + len * size_of::<T>() / LINE, Line::zeroed());
        bytemuck::cast_slice_mut(&mut self.0[old..])
    }

    pub fn header_mut(&mut self) -> &mut [u8; LINE] {
        &mut self.0[0].0
    }

    pub fn entries<T: Pod>(&self) -> &[T] {
        bytemuck::cast_slice(&self.0[1..])
    }

    pub fn entries_mut<T: Pod>(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.0[1..])
    }

    /// The header and the entries.
    pub fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}
