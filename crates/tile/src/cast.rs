//! A finished tile in one precision, as the kernels read it and as it travels.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::buffer::{Buffer, LINE, Shape};
use crate::format::{from_bf16_pair, from_f16};
use crate::pairs::bytes_of_pairs;
use crate::wire::{Header, WireError, Zeros, dense_size};
use crate::{Intact, PANEL, Precision, Square};

/// An immutable tile in one precision. Clones share their memory.
///
/// A cast comes from an [`Original`](crate::Original), by one rounding at most:
///
/// ```
/// # use tile::{Cast, Dense, Original, Precision};
/// let original = Original::new(Dense::zeros(4, 4), Precision::F64);
/// let single: &Cast = original.cast(Precision::F32).unwrap();
/// ```
///
/// It cannot be narrowed, which would round twice:
///
/// ```compile_fail,E0599
/// fn narrow(single: &tile::Cast) {
///     single.cast(tile::Precision::F16);
/// }
/// ```
///
/// Nor can it pass for a wider tile:
///
/// ```compile_fail,E0308
/// fn widen(single: tile::Cast) {
///     tile::Original::new(single, tile::Precision::F64);
/// }
/// ```
#[derive(Clone)]
pub struct Cast {
    pub(crate) header: Header,
    buffer: Arc<Buffer>,
    /// Its checksum when it was made.
    seal: u64,
}

impl Cast {
    pub(crate) fn new(header: Header, mut buffer: Buffer) -> Self {
        // The kernels rely on this for every address that they compute.
        assert_eq!(buffer.bytes().len(), header.size());
        buffer.set_header(header.encode());
        Self { header, seal: twox_hash::XxHash3_64::oneshot(buffer.bytes()), buffer: Arc::new(buffer) }
    }

    /// The memory of a dense tile. Kernels reach it only through here, so none can mistake pairs for entries.
    #[inline(always)]
    pub(crate) fn buffer(&self) -> &Buffer {
        assert!(!self.is_low_rank(), "this takes a dense tile");
        &self.buffer
    }

    /// All that follows the header.
    pub(crate) fn body(&self) -> &[u8] {
        self.buffer.entries()
    }

    /// Whether it is kept as [`Factors`](crate::Factors). It then has no entries to read, and can only be multiplied.
    #[inline(always)]
    pub fn is_low_rank(&self) -> bool {
        self.header.is_low_rank()
    }

    /// Its bytes [on the wire](Self::to_wire), by the narrowest format that is as wide as the numbers in them.
    pub fn bytes_by_precision(&self) -> impl Iterator<Item = (Precision, usize)> {
        let pairs = bytes_of_pairs(self.header.shape, self.header.formats);
        let rest =
            (self.precision(), self.header.size_on_wire() - pairs.iter().map(|it| it.1).sum::<usize>());
        pairs.into_iter().chain([rest]).filter(|&(_, bytes)| bytes > 0)
    }

    /// The bytes that such a dense tile takes, in memory, and at most on the wire.
    #[inline]
    pub fn size(rows: usize, cols: usize, precision: Precision) -> usize {
        dense_size(Shape { rows, cols }, precision)
    }

    /// The format of the entries, or the one that the pairs are as accurate as.
    pub fn precision(&self) -> Precision {
        self.header.precision
    }

    /// The number of rows, without padding.
    pub fn rows(&self) -> usize {
        self.header.shape.rows
    }

    /// The number of columns, without padding.
    pub fn cols(&self) -> usize {
        self.header.shape.cols
    }

    /// The [size](Self::size) of this tile.
    pub fn bytes(&self) -> usize {
        self.buffer.bytes().len()
    }

    /// A hash of the shape, the format and every bit of the entries. Each call reads the whole tile.
    pub fn checksum(&self) -> u64 {
        twox_hash::XxHash3_64::oneshot(self.buffer.bytes())
    }

    /// The [checksum](Self::checksum) that it had when it was made.
    pub fn seal(&self) -> u64 {
        self.seal
    }

    /// Whether the two share their memory.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.buffer, &other.buffer)
    }

    /// One entry, exactly.
    pub fn get(&self, r: usize, c: usize) -> f64 {
        let (column, lane) = (self.header.shape.column_of(r, c), r % PANEL);
        match self.precision() {
            Precision::F64 => self.buffer().entries::<[f64; PANEL]>()[column][lane],
            Precision::F32 => self.buffer().entries::<[f32; PANEL]>()[column][lane].into(),
            Precision::F16 => {
                let half = self.buffer().entries::<[u16; PANEL]>()[column][lane];
                f64::from(from_f16(half)) * self.header.scale.factor()
            }
            Precision::Bf16 => {
                from_bf16_pair(self.buffer().entries::<[u32; PANEL]>()[column / 2][lane])[column % 2].into()
            }
        }
    }

    /// The squares of one panel of a double tile.
    pub fn squares(&self, panel: usize) -> &[Square] {
        &self.all_squares()[self.header.shape.squares_of(panel)]
    }

    /// The numbers of a tile that was made by [`Dense::carrying_numbers`](crate::Dense::carrying_numbers), and then some zeros.
    pub fn carried(&self) -> &[f64] {
        self.all_squares().as_flattened().as_flattened()
    }

    /// Every square of a double tile as it lies, with the padding.
    pub fn all_squares(&self) -> &[Square] {
        assert_eq!(self.precision(), Precision::F64, "only doubles come in squares");
        self.buffer().entries()
    }

    /// The sum of the products of like entries of two double tiles of one shape.
    pub fn inner_product(&self, other: &Self) -> f64 {
        assert_eq!(self.header.shape, other.header.shape);
        let columns = self.all_squares().as_flattened().iter().zip(other.all_squares().as_flattened());
        let lanes = columns.fold([0.0; PANEL], |sums, (a, b)| std::array::from_fn(|r| sums[r] + a[r] * b[r]));
        lanes.iter().sum()
    }

    /// It can be upgraded for as long as the tile's memory is in use.
    pub fn watch(&self) -> std::sync::Weak<dyn Send + Sync> {
        Arc::<Buffer>::downgrade(&self.buffer)
    }

    /// The tile as bytes that any CPU can read. It is copied only if it leaves zeros behind.
    pub fn to_wire(&self) -> Bytes {
        struct Shared(Arc<Buffer>);
        impl AsRef<[u8]> for Shared {
            fn as_ref(&self) -> &[u8] {
                self.0.bytes()
            }
        }
        if self.header.zeros != Zeros::None {
            let mut bytes = Vec::with_capacity(self.header.size_on_wire());
            bytes.extend(self.header.encode());
            self.header.travelling().for_each(|run| bytes.extend_from_slice(&self.body()[run]));
            return bytes.into();
        }
        Bytes::from_owner(Shared(Arc::clone(&self.buffer)))
    }

    /// Copies a tile out of what [`Self::to_wire`] gave.
    pub fn from_wire(bytes: &[u8]) -> Result<Self, WireError> {
        let header = Header::decode(bytes)?;
        if header.zeros == Zeros::None {
            return Ok(Self::new(header, Buffer::copy_of(bytes)));
        }
        let (mut buffer, mut rest) = (Buffer::with_capacity::<u8>(header.size() - LINE), &bytes[LINE..]);
        for run in header.travelling() {
            buffer.grow::<u8>(LINE + run.start - buffer.bytes().len());
            buffer.append(rest.split_off(..run.len()).expect("the length has been checked"));
        }
        buffer.grow::<u8>(header.size() - buffer.bytes().len());
        Ok(Self::new(header, buffer))
    }
}

impl Intact for Cast {
    fn is_intact(&self) -> bool {
        self.checksum() == self.seal
    }
}

impl fmt::Debug for Cast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Cast({} x {}, {:?})", self.rows(), self.cols(), self.precision())
    }
}
