//! Which quads a part has, and the *step* to which each is rounded.
//!
//! Quads are numbered in the order in which they are first read, so they can be combined just ahead of their readers. A step follows
//! its quad's weight in the part's traces. Most quads are between two distant predictors, and need few digits.

use std::ops::Range;

use bytemuck::cast_slice;
use geometry::Rotations;
use itertools::Itertools;
use problem::precedents::Sheet;
use rustc_hash::FxHashMap;
use tile::{PANEL, QUADS_IN_PANEL, Quad};

use super::sections::{self, Reader};
use super::{CHUNK, Numbers};
use crate::basis::Basis;

/// A step is at least this power of two of its quad's largest entry. Finer ones would be lost in the rounding of a combination.
const MOST_BITS: i32 = 45;
/// The exponents that a step may have.
const EXPONENTS: [i32; 2] = [-120, 0];

/// Where the `nth` row of a block's matrix begins. Each row goes to the end of its square on the diagonal.
#[inline(always)]
pub(super) fn start(nth: usize) -> usize {
    let (panel, row) = (nth / QUADS_IN_PANEL, nth % QUADS_IN_PANEL);
    (PANEL / 2 * panel + QUADS_IN_PANEL * row) * (panel + 1)
}

/// Their totals stand for the levels below.
fn checksum_of_rotations(basis: &Basis, level: usize, blocks: &[u32]) -> u64 {
    let of_block = |&block: &u32| {
        let Rotations { cells, mixing, totals, .. } = basis.rotations(level, block as usize);
        [tile::checksum(cells), mixing.as_deref().map_or(0, |it| tile::checksum(it)), tile::checksum(totals)]
    };
    tile::checksum(&Vec::from_iter(blocks.iter().map(of_block)))
}

/// An index that is being made.
#[derive(Default, PartialEq)]
pub(crate) struct Listing {
    blocks: Vec<u32>,
    basis: [u64; 2],
    ends: Vec<[u32; 3]>,
    members: Vec<u32>,
    names: Vec<u32>,
    diagonal: Vec<u32>,
    padded: Vec<u32>,
    padding: Vec<Quad>,
    count: usize,
}

/// The index of a part.
#[derive(Clone, Copy)]
pub(crate) struct Index<'a> {
    /// The blocks that its variables are in. Then their level, and the checksum that their rotations had.
    blocks: &'a [u32],
    basis: [u64; 2],
    /// For each block, where its members and its names end, and how many quads have been read by then.
    ends: &'a [[u32; 3]],
    /// The quads of variables that each block may take, by their numbers in the level.
    members: &'a [u32],
    /// The rows of each block's matrix. A *name* is twice the number of a quad, plus one if it is read transposed.
    names: &'a [u32],
    /// The numbers of the quads on the diagonal.
    pub(super) diagonal: &'a [u32],
    /// Those of the quads in which the padding has a share, and its shares for a variance of 1.
    pub(super) padded: &'a [u32],
    pub(super) padding: &'a [Quad],
    /// Of the steps, in whole chunks.
    pub(super) exponents: &'a [i8],
}

impl Listing {
    /// For some blocks, each with its members. `padding` gives any share that that has in the covariance of two of those.
    pub fn of_blocks<'a>(
        blocks: impl Iterator<Item = &'a [u32]>,
        padding: impl Fn([u32; 2]) -> Option<Quad>,
    ) -> Self {
        let (mut it, mut numbers) = (Self::default(), FxHashMap::default());
        for members in blocks {
            for (nth, &a) in members.iter().enumerate() {
                for &b in &members[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)] {
                    let pair = [a.max(b), a.min(b)];
                    let key = u64::from(pair[0]) << u32::BITS | u64::from(pair[1]);
                    let number = *numbers.entry(key).or_insert_with(|| it.push(a == b, padding(pair)));
                    it.names.push(2 * number + u32::from(a < b));
                }
            }
            it.members.extend(members);
            it.ends.push([it.members.len(), it.names.len(), it.count].map(|end| end as u32));
        }
        it
    }

    /// The same for variables that are in these `blocks` of a level of the `basis`.
    pub fn in_basis(self, basis: &Basis, level: usize, blocks: impl Iterator<Item = u32>) -> Self {
        let blocks = Vec::from_iter(blocks.sorted_unstable().dedup());
        Self { basis: [level as u64, checksum_of_rotations(basis, level, &blocks)], blocks, ..self }
    }

    /// Adds a quad, and returns its number.
    pub fn push(&mut self, is_diagonal: bool, padding: Option<Quad>) -> u32 {
        let number = self.count as u32;
        self.diagonal.extend(is_diagonal.then_some(number));
        self.padded.extend(padding.map(|_| number));
        self.padding.extend(padding);
        self.count += 1;
        number
    }

    /// How many quads it has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// As yet without steps.
    pub fn index(&self) -> Index<'_> {
        let Self { blocks, basis, ends, members, names, diagonal, padded, padding, .. } = self;
        Index { blocks, basis: *basis, ends, members, names, diagonal, padded, padding, exponents: &[] }
    }

    /// The finished index, given the step that is wanted for each quad, and the size of its entries.
    pub fn sheet(&self, name: u64, steps: impl Iterator<Item = [f64; 2]>) -> Sheet {
        let exponent = |[wanted, size]: [f64; 2]| {
            let least = libm::ilogb(size).saturating_sub(MOST_BITS);
            libm::ilogb(wanted).max(least).clamp(EXPONENTS[0], EXPONENTS[1]) as i8
        };
        let mut exponents = Vec::from_iter(steps.take(self.count).map(exponent));
        exponents.resize(self.count.next_multiple_of(CHUNK), 0);
        let Self { blocks, basis, ends, members, names, diagonal, padded, padding, .. } = self;
        let sections = [
            cast_slice(blocks),
            cast_slice(basis),
            cast_slice(ends),
            cast_slice(members),
            cast_slice(names),
            cast_slice(diagonal),
            cast_slice(padded),
            cast_slice(padding),
            cast_slice(&exponents),
        ];
        sections::write(name, None, &sections, &[])
    }
}

impl<'a> Index<'a> {
    pub fn of(sheet: &'a Sheet) -> Self {
        let mut reader = Reader::new(sheet);
        Self {
            blocks: reader.section(),
            basis: reader.section()[0],
            ends: reader.section(),
            members: reader.section(),
            names: reader.section(),
            diagonal: reader.section(),
            padded: reader.section(),
            padding: reader.section(),
            exponents: reader.section(),
        }
    }

    /// Whether its variables are those of this `basis`. Any orthogonal one passes the check, so nothing else would show that a node has
    /// had two.
    pub fn is_in(&self, basis: &Basis) -> bool {
        checksum_of_rotations(basis, self.basis[0] as usize, self.blocks) == self.basis[1]
    }

    /// How many quads it has, in whole chunks.
    pub fn count(&self) -> usize {
        self.exponents.len()
    }

    fn range(&self, nth: usize, of: usize) -> Range<usize> {
        nth.checked_sub(1).map_or(0, |before| self.ends[before][of] as usize)..self.ends[nth][of] as usize
    }

    /// Those of its `nth` block.
    pub fn members(&self, nth: usize) -> &'a [u32] {
        &self.members[self.range(nth, 0)]
    }

    /// The rows of that block's matrix, one after another.
    pub fn names(&self, nth: usize) -> &'a [u32] {
        &self.names[self.range(nth, 1)]
    }

    /// The quads that it is the first to read.
    pub fn first_read(&self, nth: usize) -> Range<usize> {
        self.range(nth, 2)
    }

    /// Adds to each quad's weight in the traces, given the norm of the weights on each member of that block.
    pub fn add_weights(&self, nth: usize, norms: &[f64], weights: &mut [f64]) {
        let names = self.names(nth);
        for (row, own) in norms.iter().enumerate() {
            for (name, other) in names[start(row)..].iter().zip(&norms[..=row]) {
                weights[*name as usize / 2] += 2.0 * own * other;
            }
        }
    }

    /// Lends some `quads` to `read`, with this `noise` on their diagonal.
    pub fn with_noise<T>(&self, quads: &mut [Numbers], noise: f64, read: impl FnOnce(&[Numbers]) -> T) -> T {
        let numbers = || self.diagonal.iter().map(|&number| number as usize);
        let before = Vec::from_iter(numbers().map(|number| quads[number]));
        numbers().for_each(|number| quads[number].add(&super::served::IDENTITY, noise));
        let result = read(quads);
        numbers().zip(before).for_each(|(number, before)| quads[number] = before);
        result
    }
}
