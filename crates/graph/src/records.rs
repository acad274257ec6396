//! Tiles that carry records of plain bytes, of which each reader takes a slice.
//!
//! A record fills whole columns of the tile, and ends with its own checksum. So a reader can check what it was sent
//! without the rest of the tile.

use std::ops::Range;

use ptg::Slice;
use tile::{Original, PANEL, STRIP};

use super::class::doubles;
use super::failure::Failure;
use super::held::Held;

/// A column has a part in each of the tile's two panels.
const HALF_COLUMN: usize = PANEL * size_of::<f64>();
const CHECKSUM: usize = size_of::<u64>();

/// A tile that is being written. The first half of each record goes to one panel, and the second to the other.
#[derive(Default)]
pub struct Records([Vec<u8>; 2]);

impl Records {
    /// How many columns a record of this many bytes takes.
    pub fn columns(bytes: usize) -> usize {
        (bytes + CHECKSUM).div_ceil(2 * HALF_COLUMN)
    }

    /// The bytes of a tile, or of a slice, with this many columns.
    pub fn size(columns: usize) -> u64 {
        doubles(STRIP, columns)
    }

    /// Appends a record, with its checksum.
    pub fn push(&mut self, mut record: Vec<u8>) {
        let checksum = tile::checksum(&record);
        record.resize(Self::columns(record.len()) * 2 * HALF_COLUMN - CHECKSUM, 0);
        record.extend(checksum.to_le_bytes());
        self.0.iter_mut().zip(record.chunks(record.len() / 2)).for_each(|(panel, half)| panel.extend(half));
    }

    /// Nothing if there is no record.
    pub fn finish(self) -> Option<Original> {
        let Self([mut first, second]) = self;
        let columns = Some(first.len() / HALF_COLUMN).filter(|&columns| columns > 0)?;
        let panel = columns.next_multiple_of(STRIP) * HALF_COLUMN;
        first.resize(panel, 0);
        first.extend(second);
        first.resize(2 * panel, 0);
        Some(Original::of_bytes(&first))
    }

    /// The slice with the wanted records, from the bytes of each record in the tile and whether it is wanted.
    pub fn slice(records: impl Iterator<Item = (usize, bool)>) -> Slice {
        let place = |end: &mut usize, (bytes, is_wanted)| -> Option<Option<Range<usize>>> {
            let start = std::mem::replace(end, *end + Self::columns(bytes));
            Some(Some(start..*end).filter(|_| is_wanted))
        };
        Slice::new(records.scan(0, place).flatten())
    }

    /// Gives the records of a slice one after another, when it is told the bytes of each.
    pub fn reader<'a>(tile: &'a Held, slice: &'a Slice) -> impl FnMut(usize) -> Result<Vec<u8>, Failure> {
        let mut panels = [0, 1].map(|panel| tile.columns(slice, panel));
        move |bytes| {
            let mut record = Vec::with_capacity(Self::columns(bytes) * 2 * HALF_COLUMN);
            for panel in &mut panels {
                panel.take(Self::columns(bytes)).for_each(|half| record.extend(bytemuck::bytes_of(half)));
            }
            let checksum = record.last_chunk().copied().map(u64::from_le_bytes);
            record.truncate(bytes);
            if checksum == Some(tile::checksum(&record)) { Ok(record) } else { Err(Failure::Damaged) }
        }
    }
}
