//! The covariance between any two cells of a level, from the generator.
//!
//! The check must know that what is made here is right. So each square comes with a *balance*: its fingerprint
//! plus its balance is the fingerprint of the entries that it was made from. A reader takes that sum after its last
//! use of the square, and in the end it is held against a second generation of the entries. See [`super::audit`].

use std::num::Wrapping;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use geometry::{Hierarchy, Level, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{Aligned, BLANK, BLOCK_QUADS, Fingerprint, PANEL, QUAD, Quad, Square};

use super::basis::Basis;
use crate::faults::{self, Place};
use crate::operator::Entries;

/// A rotation is wrong if it misses its sums by more than this many times the sites in its cell. The diagonal is
/// at most 2, so rounding could in the worst case do more than this, and in practice does under a quarter.
const ROTATION_SLACK: f64 = 64.0 * f64::EPSILON;
/// Likewise for the sites in a block, which has four times as many sums to miss.
const MIXING_SLACK: f64 = 2.0 * ROTATION_SLACK;
/// Added to the balance of what is known to be wrong.
const SPOILT: Fingerprint = Wrapping(0xd1b5_4a32_d192_ed03);

/// [`Matrix::between`] or [`Matrix::remember`].
type Source = fn(&Matrix, usize, usize, usize, &mut Square) -> Fingerprint;
type Remembered = Mutex<FxHashMap<u32, (Box<Square>, Fingerprint)>>;

/// One node's view of the matrix, at every level.
pub(crate) struct Matrix {
    basis: Arc<Basis>,
    pub entries: Entries,
    /// Squares above the finest level, which take many entries to make and are wanted again by the next patch
    /// or level. By level, row and column. They are a function of the sites alone, so it changes no bit.
    remembered: Vec<Vec<Remembered>>,
    squares_left: AtomicUsize,
}

impl Matrix {
    /// What is remembered takes at most this much, with what is [witnessed](super::audit::Witnessed).
    pub const MOST_BYTES: usize = 256 << 20;

    pub fn new(basis: Arc<Basis>, entries: Entries, witnessed_bytes: usize) -> Self {
        let rows = |level: &Level| level.rotations.iter().map(|_| Mutex::default()).collect();
        let remembered = basis.levels.iter().skip(1).map(rows).collect();
        Self {
            basis,
            entries,
            remembered,
            squares_left: AtomicUsize::new((Self::MOST_BYTES - witnessed_bytes) / size_of::<Square>()),
        }
    }

    pub fn levels(&self) -> &[Level] {
        &self.basis.levels
    }

    /// The covariance of the variables of cells `a >= b`, before they are rotated. Returns its balance.
    #[must_use]
    pub fn between(&self, level: usize, a: usize, b: usize, square: &mut Square) -> Fingerprint {
        let Some(below) = level.checked_sub(1) else {
            self.entries.generate(a, b, std::slice::from_mut(square));
            faults::expose(Place::Generated, square.as_flattened_mut());
            return Wrapping(0);
        };
        let row = self.remembered.get(below).map(|rows| rows[a].lock().expect("a look-up does not panic"));
        if let Some((known, balance)) = row.as_ref().and_then(|row| row.get(&(b as u32))) {
            *square = **known;
            return *balance;
        }
        drop(row);
        let balance = match [a, b].iter().any(|&block| self.levels()[below].mixings[block].is_some()) {
            true => self.assemble_mixed(below, [a, b], square),
            false => self.assemble(below, [a, b], square),
        };
        if a == b { balance + mirror(square) } else { balance }
    }

    /// The smooth part of the covariance of two blocks that are not mixed, and its balance.
    fn assemble(&self, level: usize, [a, b]: [usize; 2], square: &mut Square) -> Fingerprint {
        let (mut balance, Aligned(children)) = (Wrapping(0), &mut Aligned([BLANK; SIBLINGS]));
        if a == b {
            *square = BLANK;
        }
        for (r, a) in (a * SIBLINGS..).take(SIBLINGS).enumerate() {
            let first = b * SIBLINGS;
            let children = &mut children[..SIBLINGS.min(a + 1 - first)];
            balance += self.row(level, a, first, children, Self::between);
            for (c, child) in children.iter().enumerate() {
                let (quad, change) = self.project(level, [a, first + c], child);
                balance += change;
                place(square, [r, c], &quad);
            }
        }
        balance
    }

    /// The same if either is mixed.
    #[inline(never)]
    fn assemble_mixed(&self, level: usize, blocks: [usize; 2], square: &mut Square) -> Fingerprint {
        let Aligned(quads) = &mut Aligned([Quad::default(); PANEL]);
        let (entries, own) = self.rotate_blocks(level, blocks, quads, Self::between);
        quads
            .iter()
            .enumerate()
            .for_each(|(nth, quad)| place(square, [nth % SIBLINGS, nth / SIBLINGS], quad));
        entries - own.iter().sum::<Fingerprint>()
    }

    /// The squares between cell `a` and the cells from `first` on, and their balance.
    fn row(
        &self,
        level: usize,
        a: usize,
        first: usize,
        squares: &mut [Square],
        source: Source,
    ) -> Fingerprint {
        if level > 0 {
            return (first..).zip(squares).map(|(b, square)| source(self, level, a, b, square)).sum();
        }
        self.entries.generate(a, first, squares);
        faults::expose(Place::Generated, squares.as_flattened_mut().as_flattened_mut());
        Wrapping(0)
    }

    /// Writes the quads between blocks `a >= b`, as [`tile::rotate_blocks`] does. Returns the balance of each, which
    /// stands for all the entries between the blocks.
    pub(super) fn between_blocks<const N: usize>(
        &self,
        level: usize,
        blocks: [usize; 2],
        quads: &mut [Quad; N],
    ) -> [Fingerprint; N] {
        let (entries, own) = self.rotate_blocks(level, blocks, quads, Self::remember);
        own.map(|own| entries - own)
    }

    /// Returns the fingerprint of the entries behind the quads, and that of each.
    fn rotate_blocks<const N: usize>(
        &self,
        level: usize,
        [a, b]: [usize; 2],
        quads: &mut [Quad; N],
        source: Source,
    ) -> (Fingerprint, [Fingerprint; N]) {
        let (mut balance, Aligned(squares)) = (Wrapping(0), &mut Aligned([[BLANK; SIBLINGS]; SIBLINGS]));
        for (r, row) in squares.iter_mut().enumerate() {
            let count = if a == b { r + 1 } else { SIBLINGS };
            balance += self.row(level, a * SIBLINGS + r, b * SIBLINGS, &mut row[..count], source);
        }
        for (r, c) in (0..if a == b { SIBLINGS } else { 0 }).flat_map(|r| (0..r).map(move |c| (r, c))) {
            balance -= tile::fingerprint(squares[r][c].as_flattened());
            squares[c][r] = std::array::from_fn(|v| squares[r][c].map(|column| column[v]));
        }
        let bases = [a, b].map(|block| self.levels()[level].basis(block));
        tile::rotate_blocks(quads, squares, bases);
        let place = if N == BLOCK_QUADS { Place::Rotated } else { Place::Projected };
        faults::expose(place, quads.as_flattened_mut().as_flattened_mut());
        let review = tile::review_blocks(quads, squares, bases);
        let is_right = review.gap <= MIXING_SLACK * Hierarchy::sites_in_cell(level + 1) as f64;
        (balance + review.square + if is_right { Wrapping(0) } else { SPOILT }, review.quads)
    }

    /// As [`Self::between`], for a square that is likely to be wanted again.
    #[must_use]
    pub fn remember(&self, level: usize, a: usize, b: usize, square: &mut Square) -> Fingerprint {
        let balance = self.between(level, a, b, square);
        if let Some(rows) = level.checked_sub(1).map(|below| &self.remembered[below]) {
            let mut row = rows[a].lock().expect("a look-up does not panic");
            let has_room =
                || self.squares_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
            if !row.contains_key(&(b as u32)) && has_room() {
                let mut copy = Box::new(*square);
                faults::expose(Place::Remembered, copy.as_flattened_mut());
                row.insert(b as u32, (copy, balance));
            }
        }
        balance
    }

    /// The smooth part of the square between two cells, and how much larger its balance is than the square's.
    #[inline]
    pub(super) fn project(&self, level: usize, [a, b]: [usize; 2], square: &Square) -> (Quad, Fingerprint) {
        let rotations = &self.levels()[level].rotations;
        let mut quad = [tile::project(square, &rotations[a], &rotations[b])];
        faults::expose(Place::Projected, quad[0].as_flattened_mut());
        let (source, [own]) = self.vouch(level, [a, b], square, &quad);
        (quad[0], source - own)
    }

    /// Writes all the quads of the rotated square between two cells, and returns the same for each.
    pub(super) fn rotate(
        &self,
        level: usize,
        [a, b]: [usize; 2],
        square: &Square,
        quads: &mut [Quad; PANEL],
    ) -> [Fingerprint; PANEL] {
        let rotations = &self.levels()[level].rotations;
        tile::rotate(quads, square, &rotations[a], &rotations[b]);
        faults::expose(Place::Rotated, quads.as_flattened_mut().as_flattened_mut());
        let (source, own) = self.vouch(level, [a, b], square, quads);
        own.map(|own| source - own)
    }

    /// The fingerprints of a square and of its quads. The first is spoilt unless the quads are its rotation.
    #[inline]
    fn vouch<const N: usize>(
        &self,
        level: usize,
        [a, b]: [usize; 2],
        square: &Square,
        quads: &[Quad; N],
    ) -> (Fingerprint, [Fingerprint; N]) {
        let rotations = &self.levels()[level].rotations;
        let review = tile::review(quads, square, &rotations[a], &rotations[b]);
        let is_right = review.gap <= ROTATION_SLACK * Hierarchy::sites_in_cell(level) as f64;
        (if is_right { review.square } else { review.square + SPOILT }, review.quads)
    }
}

fn place(square: &mut Square, [r, c]: [usize; 2], quad: &Quad) {
    square[c * QUAD..].iter_mut().zip(quad).for_each(|(column, part)| column.as_chunks_mut().0[r] = *part);
}

/// Copies the lower half of a square to the upper, and returns how much larger that makes its balance.
fn mirror(square: &mut Square) -> Fingerprint {
    let mut change = Wrapping(0);
    for (c, r) in (0..PANEL).flat_map(|c| (0..c).map(move |r| (c, r))) {
        change += tile::fingerprint(&[square[c][r]]) - tile::fingerprint(&[square[r][c]]);
        square[c][r] = square[r][c];
    }
    change
}
