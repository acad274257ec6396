//! The memory of a tile: a cache line for its header, then its entries.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use bytes::BytesMut;

use crate::slab::Block;
pub(crate) use crate::slab::LINE;
use crate::{PANEL, Precision, STRIP, watch};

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

    /// The squares of a panel that hold at least one column.
    pub fn squares_of(self, panel: usize) -> std::ops::Range<usize> {
        let first = panel * self.width() / PANEL;
        first..first + self.cols.div_ceil(PANEL)
    }

    /// Bytes from one panel to the next.
    pub fn stride(self, precision: Precision) -> usize {
        self.width() * PANEL * precision.bytes()
    }
}

/// Aligned memory with room for a header, so that a tile can be sent from where it lies.
pub(crate) struct Buffer(Block);

impl Buffer {
    /// A blank header, and room to append `len` values, which fill whole lines.
    pub fn with_capacity<T>(len: usize) -> Self {
        let mut buffer = Self(Block::new(LINE + len * size_of::<T>()));
        buffer.grow::<u8>(LINE);
        buffer
    }

    pub fn zeros<T: Pod>(len: usize) -> Self {
        let mut buffer = Self::with_capacity::<T>(len);
        buffer.grow::<T>(len);
        buffer
    }

    /// Some squares, one part after another, and a shape that has room for just those.
    pub fn carrying<T: Pod>(parts: &[Vec<[[T; PANEL]; PANEL]>]) -> (Shape, Self) {
        let count: usize = parts.iter().map(Vec::len).sum();
        let shape = Shape { rows: 2 * PANEL, cols: count.div_ceil(2).max(1) * PANEL };
        let mut buffer = Self::with_capacity::<T>(shape.entries());
        parts.iter().for_each(|squares| buffer.append(squares));
        buffer.grow::<T>(shape.entries() - count * PANEL * PANEL);
        (shape, buffer)
    }

    /// Copies a header and its entries.
    pub fn copy_of(bytes: &[u8]) -> Self {
        let mut buffer = Self(Block::new(bytes.len()));
        buffer.append(bytes);
        buffer
    }

    /// Appends `len` zeros and returns them.
    pub fn grow<T: Pod>(&mut self, len: usize) -> &mut [T] {
        let old = self.0.bytes.len();
        self.fill(len * size_of::<T>(), |bytes, piece| bytes.resize(old + piece.end, 0));
        bytemuck::cast_slice_mut(&mut self.0.bytes[old..])
    }

    pub fn append<T: Pod>(&mut self, values: &[T]) {
        let more: &[u8] = bytemuck::cast_slice(values);
        self.fill(more.len(), |bytes, piece| bytes.extend_from_slice(&more[piece]));
    }

    /// Has `add` append the pieces of so many bytes. A large tile asks the [watch] before each further piece comes into memory.
    #[inline]
    fn fill(&mut self, count: usize, add: impl Fn(&mut BytesMut, Range<usize>)) {
        let (bytes, mut done) = (&mut self.0.bytes, 0);
        assert!(bytes.len() + count <= bytes.capacity(), "a buffer that moved would lose its alignment");
        while done < count {
            let filled = bytes.len() % watch::PIECE_BYTES;
            if filled == 0 && !bytes.is_empty() {
                watch::expect(watch::PIECE_BYTES.min(bytes.capacity() - bytes.len()));
            }
            let end = count.min(done + watch::PIECE_BYTES - filled);
            add(bytes, done..end);
            done = end;
        }
    }

    pub fn set_header(&mut self, header: [u8; LINE]) {
        self.0.bytes[..LINE].copy_from_slice(&header);
    }

    #[inline]
    pub fn entries<T: Pod>(&self) -> &[T] {
        bytemuck::cast_slice(&self.0.bytes[LINE..])
    }

    #[inline]
    pub fn entries_mut<T: Pod>(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.0.bytes[LINE..])
    }

    /// The header and the entries.
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        Self::copy_of(self.bytes())
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; LINE]);

/// Aligned memory that a kernel works in.
#[derive(Default)]
pub(crate) struct Scratch(Vec<Line>);

impl Scratch {
    pub fn zeros<T>(len: usize) -> Self {
        // Unlike `vec!`, which copies a line over and over, this becomes one call of `memset`.
        Self((0..(len * size_of::<T>()).div_ceil(LINE)).map(|_| Line::zeroed()).collect())
    }

    /// Makes room to grow to this many bytes without moving. Pages that are not reached are not touched.
    pub fn reserve(&mut self, bytes: usize) {
        self.0.reserve_exact((bytes / LINE).saturating_sub(self.0.len()));
    }

    /// To at least this many bytes, a page at a time.
    #[inline]
    pub fn grow_to(&mut self, bytes: usize) {
        if self.0.len() * LINE < bytes {
            self.0.resize(bytes.next_multiple_of(4_096) / LINE, Line::zeroed());
        }
    }

    #[inline(always)]
    pub fn entries_mut<T: Pod>(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}

/// A list of doubles that starts on a cache line.
#[derive(Clone, Default)]
pub struct Doubles {
    lines: Vec<Line>,
    len: usize,
}

impl Doubles {
    /// This many zeros.
    pub fn zeros(len: usize) -> Self {
        Self { lines: Scratch::zeros::<f64>(len).0, len }
    }

    /// A copy of these.
    pub fn copy_of(numbers: &[f64]) -> Self {
        let mut copy = Self::zeros(numbers.len());
        copy.copy_from_slice(numbers);
        copy
    }

    /// Sets the length. The numbers are then arbitrary.
    pub fn reuse(&mut self, len: usize) -> &mut [f64] {
        self.lines.resize(self.lines.len().max(len.div_ceil(LINE / size_of::<f64>())), Line::zeroed());
        self.len = len;
        self
    }
}

impl std::ops::Deref for Doubles {
    type Target = [f64];

    #[inline]
    fn deref(&self) -> &[f64] {
        &bytemuck::cast_slice(&self.lines)[..self.len]
    }
}

impl std::ops::DerefMut for Doubles {
    #[inline]
    fn deref_mut(&mut self) -> &mut [f64] {
        &mut bytemuck::cast_slice_mut(&mut self.lines)[..self.len]
    }
}
