//! Products of a few rows of doubles with a tile of any precision, for the solves and the check.

use super::SQUARE;
use super::block::{self, Operand, Run, Target};
use super::convert::widen_to_doubles;
use super::family::{Family, Job};
use super::prefetch::Wanted;
use super::simd::Isa;
use crate::buffer::Scratch;
use crate::{Cast, Dense, PANEL, Precision};

/// The most squares of B that are widened at once. They stay in the first-level cache while A streams past.
const DEPTH: usize = 8;

/// `c += alpha A B'` if `TRANSPOSED`, or else `c += alpha A B`.
pub(crate) fn add<const TRANSPOSED: bool>(c: &mut Dense, alpha: f64, a: &Cast, b: &Cast) {
    let (depth, cols) = if TRANSPOSED { (b.cols(), b.rows()) } else { (b.rows(), b.cols()) };
    assert_eq!(a.precision(), Precision::F64, "the left operand is double");
    assert_eq!((a.rows(), a.cols(), c.cols()), (c.rows(), depth, cols), "{a:?} and {b:?} must fit {c:?}");
    Family::current().run(Product::<TRANSPOSED> { c, alpha, a, b });
}

/// A product whose shapes have been checked.
struct Product<'a, const TRANSPOSED: bool> {
    c: &'a mut Dense,
    alpha: f64,
    a: &'a Cast,
    b: &'a Cast,
}

impl<const TRANSPOSED: bool> Job for Product<'_, TRANSPOSED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Self { c, alpha, a, b } = self;
        let (shape, depth) = (c.shape, a.cols().div_ceil(PANEL));
        let target =
            Target { start: c.buffer.entries_mut().as_mut_ptr(), stride: shape.width() * PANEL, alpha };
        // Which stored square of B meets square k of A in square j of the result.
        let across = b.header.shape.width() / PANEL;
        let square = |j: usize, k: usize| if TRANSPOSED { j * across + k } else { k * across + j };
        let square_bytes = SQUARE * b.precision().bytes();
        let (mut scratch, mut wanted) = (Scratch::zeros::<f64>(DEPTH * SQUARE), Wanted::default());
        let cuts = (0..depth).step_by(DEPTH).map(|k| k..depth.min(k + DEPTH));
        let mut steps =
            cuts.flat_map(|ks| (0..shape.cols.div_ceil(PANEL)).map(move |j| (j, ks.clone()))).peekable();
        while let Some((j, ks)) = steps.next() {
            for (k, wide) in ks.clone().zip(scratch.entries_mut().chunks_exact_mut(SQUARE)) {
                widen_to_doubles(isa, b, square(j, k) * SQUARE, wide);
            }
            wanted.clear();
            if let Some((j, ks)) = steps.peek() {
                for k in ks.clone() {
                    wanted.push(
                        b.buffer.entries::<u8>()[square(*j, k) * square_bytes..].as_ptr(),
                        square_bytes,
                    );
                }
            }
            let start = a.buffer.entries::<f64>()[ks.start * SQUARE..].as_ptr().cast();
            let run = Run {
                a: Operand { start, stride: a.header.shape.stride(Precision::F64) },
                b: Operand { start: scratch.entries_mut().as_ptr(), stride: SQUARE * size_of::<f64>() },
                squares: ks.len(),
            };
            let (target, mut ahead) =
                (Target { start: target.entry(0, j * PANEL), ..target }, wanted.ahead());
            for i in 0..shape.panels() {
                // SAFETY: `isa` proves the features; A and C have panel i, and the scratch has the run of B.
                unsafe { block::multiply::<I::Double, f64, TRANSPOSED>(target, (i, 0), &[run], &mut ahead) };
            }
        }
    }
}
