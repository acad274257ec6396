//! Rows of whole numbers with signs, each row in as few bits as its largest needs.
//!
//! Each column is a stream of bits by itself, so that a register shifts several at once. The counts of bits come first, a byte each.

use itertools::izip;
use tile::Doubles;

const WORD: usize = u64::BITS as usize;

pub(super) struct Packer {
    /// The next row, in two's complement.
    pub row: Vec<u64>,
    counts: Vec<u8>,
    words: Vec<u64>,
    /// The bits so far, in each column.
    end: usize,
}

/// The words that the counts take, in whole rows.
fn head([rows, width]: [usize; 2]) -> usize {
    rows.div_ceil(size_of::<u64>()).next_multiple_of(width)
}

impl Packer {
    pub fn new(width: usize) -> Self {
        Self { row: vec![0; width], counts: Vec::new(), words: Vec::new(), end: 0 }
    }

    /// Adds the [next row](Self::row).
    #[inline(always)]
    pub fn push(&mut self) {
        let (width, shift, mut any) = (self.row.len(), self.end % WORD, 0);
        self.words.resize((self.end / WORD + 2) * width, 0);
        let (last, next) = self.words[self.end / WORD * width..].split_at_mut(width);
        for (&number, last, next) in izip!(&self.row, last, next) {
            // The sign goes to the last bit.
            let folded = (number << 1) ^ (number >> 63).wrapping_neg();
            (*last, *next) = (*last | folded << shift, folded >> 1 >> (WORD - 1 - shift));
            any |= folded;
        }
        let count = WORD - any.leading_zeros() as usize;
        self.counts.push(count as u8);
        self.end += count;
    }

    /// In whole rows of doubles.
    pub fn finish(self) -> Doubles {
        let (head, words) =
            (head([self.counts.len(), self.row.len()]), self.end.div_ceil(WORD) * self.row.len());
        let mut packed = Doubles::zeros(head + words);
        bytemuck::cast_slice_mut(&mut packed)[..self.counts.len()].copy_from_slice(&self.counts);
        packed[head..].copy_from_slice(bytemuck::cast_slice(&self.words[..words]));
        packed
    }
}

/// Damaged counts give it wrong numbers, which the check sees.
pub(super) struct Unpacker<'a> {
    row: Vec<u64>,
    counts: &'a [u8],
    words: &'a [u64],
    /// The next row, and its first bit.
    next: [usize; 2],
}

impl<'a> Unpacker<'a> {
    /// Of so many rows of this width. More numbers may follow them.
    pub fn new(packed: &'a [f64], shape @ [rows, width]: [usize; 2]) -> Self {
        let (counts, words) = packed.split_at(head(shape));
        let (counts, words) = (&bytemuck::cast_slice(counts)[..rows], bytemuck::cast_slice(words));
        Self { row: vec![0; width], counts, words, next: [0; 2] }
    }

    /// It cannot go back.
    #[inline(always)]
    pub fn skip_to(&mut self, row: usize) {
        let skipped: usize = self.counts[self.next[0]..row].iter().map(|&count| usize::from(count)).sum();
        self.next = [row, self.next[1] + skipped];
    }

    /// The next one, in two's complement.
    #[inline(always)]
    pub fn row(&mut self) -> &[u64] {
        let ([row, first], width) = (self.next, self.row.len());
        let (count, shift) = (usize::from(self.counts[row]).min(WORD), first % WORD);
        let words = |bit: usize| self.words.get(bit / WORD * width..(bit / WORD + 1) * width);
        match (count, words(first), words(first + count.max(1) - 1)) {
            (1.., Some(low), Some(high)) => {
                for (number, low, high) in izip!(&mut self.row, low, high) {
                    let folded =
                        (low >> shift | high << 1 << (WORD - 1 - shift)) & u64::MAX >> (WORD - count);
                    *number = (folded >> 1) ^ (folded & 1).wrapping_neg();
                }
            }
            _ => self.row.fill(0),
        }
        self.next = [row + 1, first + count];
        &self.row
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn rows_of_any_size_come_back_whichever_are_skipped() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let draw =
            |row: u32| [0; 8].map(|_| rng.random::<i64>().checked_shr(row * 7 % 66).unwrap_or(0) as u64);
        let (rows, mut packer) = (Vec::from_iter((0..200).map(draw)), Packer::new(8));
        for row in &rows {
            packer.row.copy_from_slice(row);
            packer.push();
        }
        let packed = packer.finish();
        assert!(packed.len() < 110 * 8);
        for step in [1, 3] {
            let mut unpacker = Unpacker::new(&packed, [200, 8]);
            for row in (0..200).step_by(step) {
                unpacker.skip_to(row);
                assert_eq!(unpacker.row(), rows[row]);
            }
        }
    }
}
