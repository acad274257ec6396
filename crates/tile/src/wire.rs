//! The header that makes a tile's memory self-describing.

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

/// All that is known of a finished tile besides its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub shape: Shape,
    pub precision: Precision,
    pub scale: Scale,
    /// Whether this is the original itself, and not a narrowed copy.
    pub whole: bool,
    /// Whether the tile is lower triangular. The zeros at the end of each panel then do not travel.
    pub lower: bool,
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
    lower: u8,
    unused: [u8; LINE - 23],
}

impl Header {
    /// Of a dense original.
    pub fn dense(shape: Shape, precision: Precision, scale: Scale) -> Self {
        Self { shape, precision, scale, whole: true, lower: false, formats: [0; 3] }
    }

    /// The bytes of the tile, with this header.
    pub fn size(self) -> usize {
        match self.formats {
            [0, 0, 0] => dense_size(self.shape, self.precision),
            formats => pairs::size(self.shape, formats),
        }
    }

    /// Likewise.
    pub fn size_on_wire(self) -> usize {
        if !self.lower {
            return self.size();
        }
        let side = self.shape.rows.div_ceil(STRIP);
        LINE + side * (side + 1) / 2 * STRIP * STRIP * self.precision.bytes()
    }

    /// For each panel of a lower triangular tile, how many of its bytes travel.
    pub fn travelling(self) -> impl Iterator<Item = usize> {
        let columns = move |panel: usize| ((panel + 1) * PANEL).next_multiple_of(STRIP);
        let panels = self.shape.rows.next_multiple_of(STRIP) / PANEL;
        (0..panels).map(move |panel| columns(panel) * PANEL * self.precision.bytes())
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
            lower: self.lower.into(),
            unused: [0; _],
        })
    }

    /// Reads the header of a tile, and checks that exactly its entries follow.
    pub fn decode(tile: &[u8]) -> Result<Self, WireError> {
        let line = tile.get(..LINE).ok_or(WireError::Header)?;
        let Encoded { precision, scale, whole, rows, cols, formats, lower, .. } =
            bytemuck::pod_read_unaligned(line);
        let header = Self {
            shape: Shape { rows: rows as usize, cols: cols as usize },
            precision: *Precision::ALL.get(usize::from(precision)).ok_or(WireError::Header)?,
            scale: Scale(scale),
            whole: whole != 0,
            lower: lower != 0 && formats == [0; 3] && rows == cols,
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
