//! Tiles that carry records of plain bytes, of which each reader takes a slice.
//!
//! Records lie end to end, each in whole *words* of eight bytes, of which the last is its checksum. So a reader can check what
//! it was sent without the rest of the tile. It is sent the columns that its records lie in.

use std::ops::Range;

use itertools::Itertools;
use ptg::Slice;
use tile::{Original, PANEL, STRIP};

use super::class::doubles;
use super::failure::Failure;
use super::held::Held;

const WORD: usize = size_of::<u64>();
/// A column has [`STRIP`] words, of which half are in each of the tile's two panels.
const HALF_COLUMN: usize = PANEL * WORD;

/// A tile that is being written.
#[derive(Default)]
pub struct Records(Vec<u8>);

impl Records {
    /// How many words a record of this many bytes takes.
    pub const fn words(bytes: usize) -> usize {
        bytes.div_ceil(WORD) + 1
    }

    /// How many columns so many words take.
    pub fn columns(words: usize) -> usize {
        words.div_ceil(STRIP)
    }

    /// The bytes of a tile, or of a slice, with this many columns.
    pub fn size(columns: usize) -> u64 {
        doubles(STRIP, columns)
    }

    /// Adds a record, whose bytes `write` appends. Returns how many words it takes.
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = self.0.len();
        write(&mut self.0);
        self.0.resize(self.0.len().next_multiple_of(WORD), 0);
        let checksum = tile::checksum(&self.0[start..]);
        self.0.extend(checksum.to_le_bytes());
        (self.0.len() - start) / WORD
    }

    /// The records of each in turn.
    pub fn joined<const N: usize>(parts: [Self; N]) -> Self {
        Self(parts.map(|part| part.0).concat())
    }

    /// Nothing if there is no record.
    pub fn finish(self) -> Option<Original> {
        let columns = Some(Self::columns(self.0.len() / WORD)).filter(|&columns| columns > 0)?;
        let panel = columns.next_multiple_of(STRIP) * HALF_COLUMN;
        let mut panels = vec![0; 2 * panel];
        for (nth, half) in self.0.chunks(HALF_COLUMN).enumerate() {
            panels[nth % 2 * panel + nth / 2 * HALF_COLUMN..][..half.len()].copy_from_slice(half);
        }
        Some(Original::of_bytes(&panels))
    }
}

/// The records of one tile that a reader wants.
#[derive(Clone)]
pub struct Selection {
    /// The columns that they lie in.
    pub slice: Slice,
    /// Their words, within that slice.
    places: Vec<Range<usize>>,
}

impl Selection {
    /// From the [words](Records::words) of each record in the tile, and whether it is wanted.
    pub fn new(records: impl Iterator<Item = (usize, bool)>) -> Self {
        let (mut runs, mut places) = (Vec::new(), Vec::new());
        // The words so far, the end of the last run of columns, and the columns before that which are in no run.
        let (mut end, mut taken, mut skipped) = (0, 0, 0);
        for (words, is_wanted) in records {
            let start = end;
            end += words;
            if is_wanted {
                let run = taken.max(start / STRIP)..Records::columns(end);
                (skipped, taken) = (skipped + run.start - taken, run.end);
                places.push(start - skipped * STRIP..end - skipped * STRIP);
                runs.push(run);
            }
        }
        Self { slice: Slice::new(runs), places }
    }

    /// Shows `read` those records in their order, each padded to whole words, unless any has been damaged.
    pub fn read(
        &self,
        tile: &Held,
        read: impl FnOnce(&[&[u8]]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let halves = tile.columns(&self.slice, 0).interleave(tile.columns(&self.slice, 1));
        let mut bytes = Vec::with_capacity(2 * self.slice.len() * HALF_COLUMN);
        halves.for_each(|half| bytes.extend(bytemuck::bytes_of(half)));
        let intact = |place: &Range<usize>| {
            let (record, checksum) = bytes.get(place.start * WORD..place.end * WORD)?.split_last_chunk()?;
            (u64::from_le_bytes(*checksum) == tile::checksum(record)).then_some(record)
        };
        read(&self.places.iter().map(intact).collect::<Option<Vec<_>>>().ok_or(Failure::Damaged)?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ptg::Form;

    use super::*;

    #[test]
    fn a_reader_gets_its_records_from_their_columns_alone_and_sees_damage() {
        let record = |nth: usize| vec![nth as u8; WORD * (nth * nth % 71)];
        let write = |spoiled: Option<usize>| {
            let mut records = Records::default();
            let words = Vec::from_iter((0..200).map(|nth| records.push(|to| to.extend(record(nth)))));
            spoiled.inspect(|&nth| records.0[WORD * words[..nth].iter().sum::<usize>()] ^= 1);
            (words, Held::Whole(Arc::new(records.finish().unwrap())))
        };
        for step in [1, 2, 7] {
            let ((words, whole), (_, spoiled)) = (write(None), write(Some(14)));
            let selection = Selection::new(words.iter().zip(0..).map(|(&it, nth)| (it, nth % step == 0)));
            let wanted: usize = words.iter().step_by(step).sum();
            assert!(selection.slice.len() <= wanted / STRIP + 2 * 200 / step);
            for tile in [whole.in_form(Form::Sliced(selection.slice.clone())).unwrap(), whole] {
                let compare = |read: &[&[u8]]| {
                    assert_eq!(read, Vec::from_iter((0..200).step_by(step).map(record)));
                    Ok(())
                };
                assert!(selection.read(&tile, compare).is_ok());
            }
            assert!(matches!(selection.read(&spoiled, |_| Ok(())), Err(Failure::Damaged)));
        }
    }
}
