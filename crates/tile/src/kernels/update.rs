//! The hot loop of the factorization: a list of products goes into one tile.
//!
//! Terms are cut into runs, and short runs are gathered into batches, so that a block of the result is visited
//! once for a batch. Where a term is cut depends on that term alone, and every run is added in order: this is
//! why the bits do not depend on which terms came in one call.

use std::ops::Range;

use super::block::{self, Operand, Run, Target};
use super::convert::widen_to_singles;
use super::family::{Family, Job};
use super::prefetch::Wanted;
use super::simd::{AddTo, Isa};
#[cfg(target_arch = "x86_64")]
use super::{amx, family::Kind, x86::Bf16Pairs};
use crate::buffer::{Scratch, Shape};
use crate::{Cast, PANEL, Precision, STRIP};

/// One update: `A[:, strips] B[:, strips]'`, with both operands in one precision.
#[derive(Clone, Debug)]
pub struct Term<'a> {
    /// Has as many rows as the updated tile.
    pub a: &'a Cast,
    /// Has as many rows as the updated tile has columns.
    pub b: &'a Cast,
    /// The columns that take part, in units of [`STRIP`].
    pub strips: Range<usize>,
}

/// The most columns in a batch. A band of A, this deep, stays in the first-level cache while B streams past.
const DEPTH: usize = 128;
/// CPUs without AVX-512 have small second-level caches, so in double a batch takes B this many panels at a time.
const SLICE_PANELS: usize = 4;

/// The entries of a tile that matter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Part {
    Whole,
    Lower,
}

/// A tile, borrowed mutably, with terms that have been checked against its shape.
pub(super) struct Update<'a, T> {
    pub target: Target<T>,
    pub shape: Shape,
    pub part: Part,
    /// The terms, cut to the depth of a batch.
    pieces: Vec<Term<'a>>,
    strips_in_batch: usize,
}

/// Subtracts terms of any precision from a tile of doubles. The 16-bit ones are widened to single.
pub(crate) fn subtract(tile: &mut [f64], shape: Shape, part: Part, terms: &[&Term]) {
    Family::current().run(Update::new(tile, -1.0, shape, part, terms, DEPTH / STRIP));
}

/// Adds bfloat16 terms to a tile of singles, on a CPU that [has them fast](crate::has_fast_bf16).
pub(crate) fn add_bf16(tile: &mut [f32], shape: Shape, part: Part, terms: &[&Term]) {
    assert!(terms.iter().all(|term| term.a.precision() == Precision::Bf16));
    // Two columns share a word, so twice as many fit.
    let update = Update::new(tile, 1.0, shape, part, terms, 2 * DEPTH / STRIP);
    #[cfg(target_arch = "x86_64")]
    match Family::current().kind() {
        // SAFETY: the family proves the features, and the terms are bfloat16.
        Kind::Amx => return unsafe { amx::add(&update) },
        // SAFETY: likewise.
        Kind::Avx512Bf16 => return unsafe { add_bf16_pairs(&update) },
        _ => (),
    }
    unreachable!("no unit for {} bfloat16 terms", update.pieces.len());
}

/// # Safety
/// The terms are bfloat16.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bf16")]
unsafe fn add_bf16_pairs(update: &Update<f32>) {
    let mut wanted = Wanted::default();
    for (batch, next) in update.batches() {
        let runs: Vec<_> = batch.iter().map(|term| stored(term, STRIP)).collect();
        // SAFETY: this function has the features, and the caller vouches for the format.
        unsafe { update.apply::<Bf16Pairs>(&runs, batch, next, &mut wanted) };
    }
}

impl Job for Update<'_, f64> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let is_narrow = |batch: &[Term]| batch[0].a.precision() < Precision::F32;
        let narrow = self.batches().map(|(batch, _)| batch).filter(|batch| is_narrow(batch));
        let deepest = narrow.map(|batch| batch.iter().map(|term| term.strips.len()).sum()).max().unwrap_or(0);
        let height = self.shape.rows.next_multiple_of(STRIP) + self.shape.width();
        let mut scratch = Scratch::zeros::<f32>(height * deepest * STRIP);
        let (mut runs, mut wanted) = (Vec::new(), Wanted::default());
        for (batch, next) in self.batches() {
            runs.clear();
            let mut room = scratch.entries_mut();
            for term in batch {
                runs.push(if is_narrow(batch) { widened(isa, term, &mut room) } else { stored(term, PANEL) });
            }
            // SAFETY: `isa` proves the features, and the runs of a batch are all doubles or all singles.
            unsafe {
                match batch[0].a.precision() {
                    Precision::F64 => self.apply::<I::Double>(&runs, batch, next, &mut wanted),
                    _ => self.apply::<I::Single>(&runs, batch, next, &mut wanted),
                }
            }
        }
    }
}

impl<'a, T: Copy> Update<'a, T> {
    fn new(
        tile: &'a mut [T],
        alpha: T,
        shape: Shape,
        part: Part,
        terms: &[&Term<'a>],
        strips_in_batch: usize,
    ) -> Self {
        assert_eq!(tile.len(), shape.entries());
        let mut pieces = Vec::new();
        for &&Term { a, b, ref strips } in terms {
            assert_eq!(a.precision(), b.precision(), "the operands of a term have one precision");
            assert_eq!((a.rows(), b.rows(), a.cols()), (shape.rows, shape.cols, b.cols()), "a term must fit");
            assert!(strips.end <= a.cols().div_ceil(STRIP), "strips {strips:?} are outside {a:?}");
            for start in strips.clone().step_by(strips_in_batch) {
                pieces.push(Term { a, b, strips: start..strips.end.min(start + strips_in_batch) });
            }
        }
        let target = Target { start: tile.as_mut_ptr(), stride: shape.width() * PANEL, alpha };
        Self { target, shape, part, pieces, strips_in_batch }
    }

    /// Consecutive pieces of one precision, each batch with the one that follows it.
    pub fn batches(&self) -> impl Iterator<Item = (&[Term<'a>], &[Term<'a>])> {
        let mut rest = &self.pieces[..];
        let mut take = move || {
            let (mut strips, all) = (0, rest);
            let fits = |term: &&Term| {
                strips += term.strips.len();
                strips <= self.strips_in_batch && term.a.precision() == all[0].a.precision()
            };
            let batch;
            (batch, rest) = all.split_at(all.iter().take_while(fits).count());
            batch
        };
        let first = (take(), take());
        std::iter::successors(Some(first), move |(_, next)| Some((*next, take())))
            .take_while(|(batch, _)| !batch.is_empty())
    }

    /// Adds the runs of a batch, a band at a time, and meanwhile fetches the next slice or batch.
    ///
    /// # Safety
    /// The CPU has the features of `V`. The runs hold its words, in a panel for each of the padded tile's.
    #[inline(always)]
    unsafe fn apply<V: AddTo<T>>(&self, runs: &[Run], batch: &[Term], next: &[Term], wanted: &mut Wanted) {
        let (band, panels, across) =
            (block::band::<V>(), self.shape.panels(), self.shape.cols.div_ceil(PANEL));
        // Widening reads all of A before the first band. Otherwise A comes just in time, to spare the cache.
        let is_widened =
            |batch: &[Term]| batch.first().is_some_and(|term| term.a.precision() == Precision::F16);
        let is_avx2_double = V::LANES == 4 && size_of::<V::Word>() == size_of::<f64>();
        let width =
            if is_avx2_double { SLICE_PANELS } else { panels.max(across).next_multiple_of(band).max(1) };
        let top = |left: usize| if self.part == Part::Lower { left } else { 0 };
        for left in (0..across).step_by(width) {
            let right = across.min(left + width);
            let (then, then_left) = if right < across { (batch, right) } else { (next, 0) };
            for i in (top(left)..panels).step_by(band) {
                wanted.clear();
                if !is_widened(batch) {
                    want(wanted, batch, |term| term.a, i + band..i + 2 * band);
                }
                if is_widened(then) {
                    want(wanted, then, |term| term.a, i..i + band);
                } else if i + band >= panels {
                    want(wanted, then, |term| term.a, top(then_left)..top(then_left) + STRIP / PANEL);
                }
                let coming = then_left + i - top(left);
                want(wanted, then, |term| term.b, coming..(coming + band).min(then_left + width));
                let mut ahead = wanted.ahead();
                for j in left..if self.part == Part::Lower { right.min(i + band) } else { right } {
                    // SAFETY: a band is at most a strip high, and tiles are padded to strips.
                    unsafe { block::multiply::<V, T, true>(self.target, (i, j), runs, &mut ahead) };
                }
            }
        }
    }
}

/// Where some strips of a tile lie.
fn operand(tile: &Cast, strips: &Range<usize>) -> Operand {
    let start = tile.buffer().entries::<u8>()[strips.start * strip_bytes(tile)..].as_ptr();
    Operand { start, stride: tile.header.shape.stride(tile.precision()) }
}

fn strip_bytes(tile: &Cast) -> usize {
    STRIP * PANEL * tile.precision().bytes()
}

/// A term as it is stored, with so many columns to a square.
pub(super) fn stored(Term { a, b, strips }: &Term, columns: usize) -> Run {
    Run { a: operand(a, strips), b: operand(b, strips), squares: strips.len() * STRIP / columns }
}

/// A term, copied as singles to the front of `room`.
#[inline(always)]
fn widened<I: Isa>(isa: I, term: &Term, room: &mut &mut [f32]) -> Run {
    let columns = term.strips.start * STRIP..term.strips.end * STRIP;
    let mut operands =
        [Operand { start: std::ptr::null(), stride: columns.len() * PANEL * size_of::<f32>() }; 2];
    for (operand, tile) in operands.iter_mut().zip([term.a, term.b]) {
        let entries = Shape { rows: tile.rows(), cols: columns.len() }.entries();
        let wide = room.split_off_mut(..entries).expect("there is room for the deepest batch");
        widen_to_singles(isa, tile, columns.clone(), wide);
        operand.start = wide.as_ptr().cast();
    }
    Run { a: operands[0], b: operands[1], squares: columns.len() / PANEL }
}

/// Marks one side of each term to be prefetched, in those of `panels` that it has.
#[inline(always)]
pub(super) fn want<'a>(
    wanted: &mut Wanted,
    terms: &[Term<'a>],
    side: fn(&Term<'a>) -> &'a Cast,
    panels: Range<usize>,
) {
    for p in panels {
        for term in terms.iter().filter(|term| p < side(term).header.shape.panels()) {
            wanted.push(
                operand(side(term), &term.strips).panel(p),
                term.strips.len() * strip_bytes(side(term)),
            );
        }
    }
}
