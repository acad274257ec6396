//! The hot loop of the factorization: a list of products goes into one tile.
//!
//! Terms are cut into runs, and short runs are gathered into batches, so that a block of the result is visited
//! once for a batch. Where a term is cut depends on that term alone, and every run is added in order: this is
//! why the bits do not depend on which terms came in one call.

use std::ops::Range;

use super::SQUARE;
use super::block::{self, Operand, Run, Target};
use super::convert::widen_to_singles;
use super::family::{Family, Job};
use super::prefetch::Wanted;
use super::simd::{AddTo, Isa};
#[cfg(target_arch = "x86_64")]
use super::{amx, family::Kind, x86::Bf16Pairs};
use crate::buffer::{Buffer, Shape};
use crate::{Cast, PANEL, Precision, STRIP, Term};

/// The most squares in a batch. A band of A, this deep, stays in the first-level cache while B streams past.
const DEPTH: usize = 8;

/// The entries of a tile that matter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    Whole,
    Lower,
}

/// A tile, borrowed mutably, with terms of one precision that have been checked against its shape.
pub(super) struct Update<'a, T> {
    pub target: Target<T>,
    pub shape: Shape,
    pub part: Part,
    terms: &'a [&'a Term<'a>],
}

/// Subtracts double and single terms from a tile of doubles.
pub(crate) fn subtract_large(family: Family, tile: &mut [f64], shape: Shape, part: Part, terms: &[&Term]) {
    for terms in terms.chunk_by(|x, y| x.a.precision() == y.a.precision()) {
        family.run(Update::new(tile, -1.0, shape, part, terms));
    }
}

/// Adds 16-bit terms to a tile of singles.
pub(crate) fn add_small(family: Family, tile: &mut [f32], shape: Shape, part: Part, terms: &[&Term]) {
    for terms in terms.chunk_by(|x, y| x.a.precision() == y.a.precision()) {
        let update = Update::new(tile, 1.0, shape, part, terms);
        #[cfg(target_arch = "x86_64")]
        if update.precision() == Precision::Bf16 {
            match family.kind() {
                // SAFETY: the family proves the features, and the terms are bfloat16.
                Kind::Amx => unsafe { amx::add(&update) },
                // SAFETY: likewise.
                Kind::Avx512Bf16 => unsafe { add_bf16_pairs(&update) },
                _ => family.run(update),
            }
            continue;
        }
        family.run(update);
    }
}

/// # Safety
/// The terms are bfloat16.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bf16")]
unsafe fn add_bf16_pairs(update: &Update<f32>) {
    // SAFETY: this function has the features, and the caller vouches for the format.
    unsafe { update.apply::<Bf16Pairs>() }
}

impl Job for Update<'_, f64> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, _: I) {
        // SAFETY: the argument proves the features, and each vector reads the format of the terms.
        unsafe {
            match self.precision() {
                Precision::F64 => self.apply::<I::Double>(),
                Precision::F32 => self.apply::<I::Single>(),
                narrow => unreachable!("{narrow:?} terms are summed apart"),
            }
        }
    }
}

/// Without hardware for 16-bit products, a few strips at a time are widened to single.
impl Job for Update<'_, f32> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        const WIDTH: usize = DEPTH * PANEL;
        let [a_shape, b_shape] = [self.shape.rows, self.shape.cols].map(|rows| Shape { rows, cols: WIDTH });
        let mut scratch = Buffer::zeros::<f32>(a_shape.entries() + b_shape.entries());
        let (a, b) = scratch.entries_mut::<f32>().split_at_mut(a_shape.entries());
        let (stored, mut wanted) = (self.runs(WIDTH / STRIP), Wanted::default());
        for (index, (term, strips)) in self.pieces(WIDTH / STRIP).enumerate() {
            let columns = strips.start * STRIP..strips.end * STRIP;
            widen_to_singles(isa, term.a, columns.clone(), a, WIDTH);
            widen_to_singles(isa, term.b, columns.clone(), b, WIDTH);
            let stride = a_shape.stride(Precision::F32);
            let [a, b] = [&*a, &*b].map(|wide| Operand { start: wide.as_ptr().cast(), stride });
            let run = [Run { a, b, squares: columns.len() / PANEL }];
            let band = block::band::<I::Single>();
            for i in (0..self.shape.panels()).step_by(band) {
                wanted.clear();
                let next = stored.get(index + 1..index + 2).unwrap_or_default();
                want::<f32>(&mut wanted, next, |run| run.a, i..i + band);
                want::<f32>(&mut wanted, next, |run| run.b, i..(i + band).min(self.squares_across()));
                // SAFETY: `isa` proves the features, and the scratch has every panel of both operands.
                unsafe { self.sweep::<I::Single>(i, &run, &wanted) };
            }
        }
    }
}

impl<'a, T: Copy> Update<'a, T> {
    fn new(tile: &'a mut [T], alpha: T, shape: Shape, part: Part, terms: &'a [&'a Term<'a>]) -> Self {
        assert_eq!(tile.len(), shape.entries());
        for Term { a, b, strips } in terms {
            assert_eq!(a.precision(), b.precision(), "the operands of a term have one precision");
            assert_eq!((a.rows(), b.rows(), a.cols()), (shape.rows, shape.cols, b.cols()), "a term must fit");
            assert!(strips.end <= a.cols().div_ceil(STRIP), "strips {strips:?} are outside {a:?}");
        }
        let target = Target { start: tile.as_mut_ptr(), stride: shape.width() * PANEL, alpha };
        Self { target, shape, part, terms }
    }

    fn precision(&self) -> Precision {
        self.terms[0].a.precision()
    }

    fn squares_across(&self) -> usize {
        self.shape.cols.div_ceil(PANEL)
    }

    /// The terms, cut to at most `longest` strips.
    fn pieces(&self, longest: usize) -> impl Iterator<Item = (&Term<'_>, Range<usize>)> {
        self.terms.iter().flat_map(move |&term| {
            let starts = term.strips.clone().step_by(longest);
            starts.map(move |start| (term, start..(start + longest).min(term.strips.end)))
        })
    }

    /// Where the [`Self::pieces`] are stored. A strip of a 16-bit format is as large as one square of singles.
    pub fn runs(&self, longest: usize) -> Vec<Run> {
        let run = |(term, strips): (&Term, Range<usize>)| {
            let operand = |tile: &Cast| {
                let skipped = strips.start * STRIP * PANEL * tile.precision().bytes();
                let stride = tile.header.shape.stride(tile.precision());
                Operand { start: tile.buffer.entries::<u8>()[skipped..].as_ptr(), stride }
            };
            Run { a: operand(term.a), b: operand(term.b), squares: strips.len() * self.squares_in_strip() }
        };
        self.pieces(longest).map(run).collect()
    }

    fn squares_in_strip(&self) -> usize {
        if self.precision() < Precision::F32 { 1 } else { STRIP / PANEL }
    }

    /// # Safety
    /// The CPU has the features of `V`, which reads the format of the terms.
    #[inline(always)]
    unsafe fn apply<V: AddTo<T>>(&self) {
        let runs = self.runs(DEPTH / self.squares_in_strip());
        let (band, panels) = (block::band::<V>(), self.shape.panels());
        let mut wanted = Wanted::default();
        let mut batches = batches(&runs, DEPTH).peekable();
        while let Some(batch) = batches.next() {
            let next = batches.peek().copied().unwrap_or_default();
            for i in (0..panels).step_by(band) {
                // Each band fetches the next one's part of A, and its share of the next batch's B.
                wanted.clear();
                let (runs, below) = if i + band < panels { (batch, i + band) } else { (next, 0) };
                want::<V::Word>(&mut wanted, runs, |run| run.a, below..below + band);
                want::<V::Word>(&mut wanted, next, |run| run.b, i..(i + band).min(self.squares_across()));
                // SAFETY: the runs lie within terms that fit the tile; the caller vouches for the rest.
                unsafe { self.sweep::<V>(i, batch, &wanted) };
            }
        }
    }

    /// Updates the band that starts at panel `i`.
    ///
    /// # Safety
    /// The CPU has the features of `V`, and the runs have a panel for each of the padded tile's.
    #[inline(always)]
    unsafe fn sweep<V: AddTo<T>>(&self, i: usize, runs: &[Run], wanted: &Wanted) {
        let squares = match self.part {
            Part::Whole => self.squares_across(),
            Part::Lower => self.squares_across().min(i + block::band::<V>()),
        };
        let mut ahead = wanted.ahead();
        for j in 0..squares {
            // SAFETY: a band is at most a strip high, and tiles are padded to strips.
            unsafe { block::multiply::<V, T, true>(self.target, (i, j), runs, &mut ahead) };
        }
    }
}

/// Gathers consecutive runs while they hold at most `depth` squares in all.
pub(super) fn batches(mut runs: &[Run], depth: usize) -> impl Iterator<Item = &[Run]> {
    std::iter::from_fn(move || {
        let mut squares = runs.first()?.squares;
        let fits = |run: &&Run| {
            squares += run.squares;
            squares <= depth
        };
        let len = 1 + runs[1..].iter().take_while(fits).count();
        runs.split_off(..len)
    })
}

/// Marks some panels of one side of each run, whose words are `W`, to be prefetched.
#[inline(always)]
pub(super) fn want<W>(wanted: &mut Wanted, runs: &[Run], side: fn(&Run) -> Operand, panels: Range<usize>) {
    for p in panels {
        for run in runs {
            wanted.push(side(run).panel(p), run.squares * SQUARE * size_of::<W>());
        }
    }
}
