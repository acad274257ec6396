//! A finished tile, from which every copy is made.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;

use crate::buffer::{Buffer, Shape};
use crate::format::Scale;
use crate::kernels::convert;
use crate::low_rank::stored;
use crate::wire::{Header, WireError, Zeros};
use crate::{Cast, Dense, Factors, Intact, PANEL, Precision, STRIP, Singles};

/// A tile was asked for in more precision than it was kept in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a tile kept in {kept:?} cannot be read in {wanted:?}; keep it in the widest format that a reader needs"
)]
pub struct Widening {
    /// The precision of the original.
    pub kept: Precision,
    /// The precision that was asked for.
    pub wanted: Precision,
}

/// A finished tile: immutable, and the only thing that can be narrowed.
#[derive(Debug)]
pub struct Original {
    whole: Cast,
    /// Indexed by precision.
    narrowed: [OnceLock<Cast>; 3],
}

impl From<Dense> for Original {
    /// Finishes a tile in double.
    fn from(tile: Dense) -> Self {
        Self::new(tile, Precision::F64)
    }
}

impl Intact for Original {
    fn is_intact(&self) -> bool {
        self.whole.is_intact() && self.narrowed.is_intact()
    }
}

impl Original {
    /// Finishes a tile with one correct rounding of each entry. A double tile stays where it lies.
    pub fn new(tile: Dense, precision: Precision) -> Self {
        Self::holding(tile.finished(precision))
    }

    /// Finishes a tile that only carries its numbers. They are kept bit for bit, however tiny.
    pub fn verbatim(Dense { shape, buffer }: Dense) -> Self {
        Self::holding(Cast::new(Header::dense(shape, Precision::F64, Scale::default()), buffer))
    }

    /// Finishes a lower triangular tile in double. It travels without its zeros.
    ///
    /// # Panics
    /// If it is not square, or an entry that would be left out is not zero.
    pub fn lower(tile: Dense) -> Self {
        let Dense { shape, mut buffer } = tile;
        assert_eq!(shape.rows, shape.cols, "a triangular tile is square");
        convert::flush_doubles(buffer.entries_mut());
        Self::with_zeros(Zeros::AboveDiagonal, Dense { shape, buffer })
    }

    /// Finishes a few vectors in double, one to a row. If they do not fill a panel, they travel without its padding.
    pub fn of_vectors(tile: Dense) -> Self {
        if tile.rows() >= PANEL {
            return tile.into();
        }
        let mut tile = Dense::from_fn(tile.rows(), tile.cols(), |r, c| tile.get(r, c));
        convert::flush_doubles(tile.buffer.entries_mut());
        Self::with_zeros(Zeros::Padding, tile)
    }

    fn with_zeros(zeros: Zeros, Dense { shape, buffer }: Dense) -> Self {
        let header = Header { zeros, ..Header::dense(shape, Precision::F64, Scale::default()) };
        let (bytes, mut end) = (buffer.entries::<u8>(), 0);
        for run in header.travelling().chain(std::iter::once(bytes.len()..bytes.len())) {
            assert!(
                bytes[end..run.start].iter().fold(0, |bits, byte| bits | byte) == 0,
                "only zeros stay behind"
            );
            end = run.end;
        }
        Self::holding(Cast::new(header, buffer))
    }

    /// A tile that carries these bytes, and then zeros. Unlike numbers, they are kept bit for bit.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        let shape = Self::shape_of_bytes(bytes.len());
        let Dense { mut buffer, .. } = Dense::zeros(shape.rows, shape.cols);
        bytemuck::cast_slice_mut::<f64, u8>(buffer.entries_mut())[..bytes.len()].copy_from_slice(bytes);
        let header = Header::dense(shape, Precision::F64, Scale::default());
        Self::holding(Cast::new(header, buffer))
    }

    fn shape_of_bytes(bytes: usize) -> Shape {
        Shape { rows: STRIP, cols: bytes.div_ceil(STRIP * size_of::<f64>()).max(1) }
    }

    /// Finishes a tile of singles likewise.
    ///
    /// # Panics
    /// If `precision` is double.
    pub fn from_singles(Singles { shape, buffer }: Singles, precision: Precision) -> Self {
        assert!(precision < Precision::F64, "a tile of singles cannot pass for doubles");
        let header = Header::dense(shape, Precision::F32, Scale::default());
        let singles = Cast::new(header, buffer);
        if precision == Precision::F32 {
            return Self::holding(singles);
        }
        let (buffer, scale) = convert::recast(&singles, precision);
        Self::holding(Cast::new(Header { precision, scale, ..header }, buffer))
    }

    /// Finishes a tile of low rank. Each pair is rounded once, in as few bytes as should keep the error of the whole near
    /// `tolerance`. The tile's precision is the narrowest floating format that would have done as well, but for bfloat16.
    pub fn from_factors(factors: &Factors, tolerance: f64) -> Self {
        Self::holding(stored::keep(factors, tolerance))
    }

    fn holding(whole: Cast) -> Self {
        Self { whole, narrowed: Default::default() }
    }

    /// The precision that the tile is kept in.
    pub fn precision(&self) -> Precision {
        self.whole.precision()
    }

    /// The [checksum](Cast::checksum) of the tile as it is kept.
    pub fn checksum(&self) -> u64 {
        self.whole.checksum()
    }

    /// The tile as it is kept.
    pub fn whole(&self) -> &Cast {
        &self.whole
    }

    /// The tile correctly rounded to `precision`: made on first use, and then kept. A tile of low rank also loses the
    /// pairs that are below that precision's roundoff.
    pub fn cast(&self, precision: Precision) -> Result<&Cast, Widening> {
        if precision > self.precision() {
            return Err(Widening { kept: self.precision(), wanted: precision });
        }
        if precision == self.precision() {
            return Ok(&self.whole);
        }
        Ok(self.narrowed[precision as usize].get_or_init(|| {
            if self.whole.is_low_rank() {
                return stored::narrowed(&self.whole, precision);
            }
            let (buffer, scale) = convert::recast(&self.whole, precision);
            let zeros =
                if self.whole.header.zeros == Zeros::Padding { Zeros::None } else { self.whole.header.zeros };
            Cast::new(Header { precision, scale, whole: false, zeros, ..self.whole.header }, buffer)
        }))
    }

    /// Some runs of columns side by side, bit for bit. Nothing unless the tile is dense, is double and has them all.
    pub fn select_columns(&self, runs: impl Iterator<Item = Range<usize>> + Clone) -> Option<Cast> {
        let (Header { shape: all, precision, .. }, cols) =
            (self.whole.header, runs.clone().map(|run| run.len()).sum());
        if precision != Precision::F64
            || self.whole.is_low_rank()
            || cols == 0
            || runs.clone().any(|run| run.end > all.cols)
        {
            return None;
        }
        let shape = Shape { cols, ..all };
        let mut buffer = Buffer::with_capacity::<f64>(shape.entries());
        for panel in self.whole.buffer().entries::<[f64; PANEL]>().chunks(all.width()) {
            runs.clone().for_each(|run| buffer.append(&panel[run]));
            buffer.grow::<[f64; PANEL]>(shape.width() - cols);
        }
        Some(Cast::new(Header { shape, whole: false, ..self.whole.header }, buffer))
    }

    /// The bytes held now, with those of the casts made so far.
    pub fn bytes(&self) -> usize {
        self.whole.bytes() + self.narrowed.iter().filter_map(OnceLock::get).map(Cast::bytes).sum::<usize>()
    }

    /// The tile as bytes from which an exact replica can be made.
    pub fn to_wire(&self) -> Bytes {
        self.whole.to_wire()
    }

    /// An exact replica, whose casts have the same bits as the owner's. Refuses a narrowed copy.
    pub fn from_wire(bytes: &[u8]) -> Result<Self, WireError> {
        let header = Header::decode(bytes)?;
        if !header.whole {
            return Err(WireError::Narrowed(header.precision));
        }
        Cast::from_wire(bytes).map(Self::holding)
    }
}
