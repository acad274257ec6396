//! The header that makes a tile's memory self-describing.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::buffer::{LINE, Shape};
use crate::format::Scale;
use crate::pairs::{self, Formats};
use crate::{PANEL, Precision, STRIP};

const MAGIC: [u8; 5] = *b"tile1";
/// Far beyond any tile in use, and small enough that sizes cannot overflow.
const LONGEST_SIDE: u32 = 1 << 28;

/// Why some bytes are not the tile that was asked for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The bytes do not start with a valid header.
    #[error("not a tile header; check that every node runs the same version")]
    Header,
    /// The bytes are more or fewer than the header says.
    #[error("a tile of {expected} bytes arrived with {found}; ask for it again")]
    Length {
        /// What the header implies.
        expected: usize,
        /// What arrived.
        found: usize,
    },
    /// An original was wanted, and this is a rounded copy of one.
    #[error("this {0:?} tile is a narrowed copy; ask its owner for the whole original")]
    Narrowed(Precision),
}

/// Which entries of a dense tile are known to be zero, and so do not travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Zeros {
    None,
    /// The end of each panel of a lower triangular tile.
    AboveDiagonal,
    /// The padding of a tile that has fewer rows than a panel.
    Padding,
}

/// All that is known of a finished tile besides its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub shape: Shape,
    pub precision: Precision,
    pub scale: Scale,
    /// Whether this is the original itself, and not a narrowed copy.
    pub whole: bool,
    pub zeros: Zeros,
    /// All zero, unless the tile has low rank.
    pub formats: Formats,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Encoded {
    magic: [u8; 5],
    precision: u8,
    scale: i8,
    whole: u8,
    rows: u32,
    cols: u32,
    formats: Formats,
    zeros: u8,
    unused: [u8; LINE - 17 - size_of::<Formats>()],
}

impl Header {
    /// Of a dense original.
    pub fn dense(shape: Shape, precision: Precision, scale: Scale) -> Self {
        Self { shape, precision, scale, whole: true, zeros: Zeros::None, formats: Formats::default() }
    }

    /// The bytes of the tile, with this header.
    pub fn size(self) -> usize {
        if self.is_low_rank() {
            pairs::size(self.shape, self.formats)
        } else {
            dense_size(self.shape, self.precision)
        }
    }

    #[inline(always)]
    pub fn is_low_rank(self) -> bool {
        self.formats != Formats::default()
    }

    /// The bytes that travel, with this header.
    pub fn size_on_wire(self) -> usize {
        let side = self.shape.rows.div_ceil(STRIP);
        match self.zeros {
            Zeros::None => self.size(),
            Zeros::AboveDiagonal => LINE + side * (side + 1) / 2 * STRIP * STRIP * self.precision.bytes(),
            Zeros::Padding => LINE + self.shape.rows * self.shape.cols * self.precision.bytes(),
        }
    }

    /// The runs of bytes after the header that travel.
    pub fn travelling(self) -> impl Iterator<Item = Range<usize>> {
        let (Shape { rows, cols }, word) = (self.shape, self.precision.bytes());
        let (count, stride) = match self.zeros {
            Zeros::None => (1, 0),
            Zeros::AboveDiagonal => (rows.next_multiple_of(STRIP) / PANEL, self.shape.stride(self.precision)),
            Zeros::Padding => (cols, PANEL * word),
        };
        let length = move |nth: usize| match self.zeros {
            Zeros::None => self.size() - LINE,
            Zeros::AboveDiagonal => ((nth + 1) * PANEL).next_multiple_of(STRIP) * PANEL * word,
            Zeros::Padding => rows * word,
        };
        (0..count).map(move |nth| nth * stride..nth * stride + length(nth))
    }

    pub fn encode(self) -> [u8; LINE] {
        bytemuck::cast(Encoded {
            magic: MAGIC,
            precision: self.precision as u8,
            scale: self.scale.0,
            whole: self.whole.into(),
            rows: self.shape.rows as u32,
            cols: self.shape.cols as u32,
            formats: self.formats,
            zeros: self.zeros as u8,
            unused: [0; _],
        })
    }

    /// Reads the header of a tile, and checks that exactly its entries follow.
    pub fn decode(tile: &[u8]) -> Result<Self, WireError> {
        let line = tile.get(..LINE).ok_or(WireError::Header)?;
        let Encoded { precision, scale, whole, rows, cols, formats, zeros, .. } =
            bytemuck::pod_read_unaligned(line);
        let header = Self {
            shape: Shape { rows: rows as usize, cols: cols as usize },
            precision: *Precision::ALL.get(usize::from(precision)).ok_or(WireError::Header)?,
            scale: Scale(scale),
            whole: whole != 0,
            zeros: match zeros {
                _ if pairs::rank(formats) > 0 => Zeros::None,
                1 if rows == cols => Zeros::AboveDiagonal,
                2 if (rows as usize) < PANEL && precision == Precision::F64 as u8 => Zeros::Padding,
                _ => Zeros::None,
            },
            formats,
        };
        if header.encode() != line || ![rows, cols].iter().all(|side| (1..=LONGEST_SIDE).contains(side)) {
            return Err(WireError::Header);
        }
        let expected = header.size_on_wire();
        if tile.len() != expected {
            return Err(WireError::Length { expected, found: tile.len() });
        }
        Ok(header)
    }
}

/// The bytes of a dense tile, with its header.
#[inline]
pub(crate) fn dense_size(shape: Shape, precision: Precision) -> usize {
    LINE + shape.entries() * precision.bytes()
}
