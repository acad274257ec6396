//! Products of a few rows of doubles with a tile of any precision, for the solves and the check.

use super::SQUARE;
use super::block::{self, Operand, Run, Target};
use super::convert::widen_to_doubles;
use super::family::{Family, Job};
use super::prefetch::{self, Wanted};
use super::simd::Isa;
use crate::buffer::{LINE, Scratch};
use crate::{Cast, Dense, PANEL, Precision, STRIP};

/// The most squares of B that are widened at once. They stay in the first-level cache while A streams past.
const DEPTH: usize = 8;
/// Up to this many rows are cheaper to multiply one by one than as a panel with padding.
const FEW_ROWS: usize = 3;

/// `c += alpha A B'` if `TRANSPOSED`, or else `c += alpha A B`, for a dense `B`.
pub(crate) fn add<const TRANSPOSED: bool>(c: &mut Dense, alpha: f64, a: &Cast, b: &Cast) {
    assert_fit::<TRANSPOSED>(c, a, b);
    if TRANSPOSED && c.rows() <= FEW_ROWS {
        return Family::current().run(RowByRow(Product { c, alpha, a, b }));
    }
    Family::current().run(Product::<TRANSPOSED> { c, alpha, a, b });
}

pub(crate) fn assert_fit<const TRANSPOSED: bool>(c: &Dense, a: &Cast, b: &Cast) {
    let (depth, cols) = if TRANSPOSED { (b.cols(), b.rows()) } else { (b.rows(), b.cols()) };
    assert_eq!(a.precision(), Precision::F64, "the left operand is double");
    assert_eq!((a.rows(), a.cols(), c.cols()), (c.rows(), depth, cols), "{a:?} and {b:?} must fit {c:?}");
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
                        b.buffer().entries::<u8>()[square(*j, k) * square_bytes..].as_ptr(),
                        square_bytes,
                    );
                }
            }
            // The first steps of this cut fetch the next cut of A.
            if j < DEPTH && ks.end + j < depth {
                for panel in a.buffer().entries::<[f64; SQUARE]>().chunks(a.header.shape.width() / PANEL) {
                    wanted.push(panel[ks.end + j].as_ptr().cast(), SQUARE * size_of::<f64>());
                }
            }
            let start = a.buffer().entries::<f64>()[ks.start * SQUARE..].as_ptr().cast();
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

/// A product whose vectors run along the rows of B, since A has too few to fill them.
struct RowByRow<'a>(Product<'a, true>);

impl Job for RowByRow<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Product { c, alpha, a, b } = self.0;
        let (rows, width) = (c.rows(), b.header.shape.width());
        let (a, mut wide) = (a.buffer().entries::<[f64; PANEL]>(), Scratch::zeros::<f64>(STRIP * PANEL));
        let (bytes, strip_bytes) = (b.buffer().entries::<u8>(), STRIP * PANEL * b.precision().bytes());
        let squares = c.buffer.entries_mut::<[[f64; PANEL]; PANEL]>();
        for (j, square) in squares[..b.header.shape.panels()].iter_mut().enumerate() {
            let mut sums = [[[0.0; PANEL]; 2]; FEW_ROWS];
            for (strip, a) in (j * width / STRIP..).zip(a[..width].chunks_exact(STRIP)) {
                let later = bytes.as_ptr().wrapping_add((strip + 4) * strip_bytes);
                (0..strip_bytes).step_by(LINE).for_each(|at| prefetch::into_l2(later.wrapping_add(at)));
                widen_to_doubles(isa, b, strip * STRIP * PANEL, wide.entries_mut());
                for (r, sums) in sums[..rows].iter_mut().enumerate() {
                    let [mut even, mut odd] = *sums;
                    for (pair, a) in wide.entries_mut::<[[f64; PANEL]; 2]>().iter().zip(a.as_chunks::<2>().0)
                    {
                        for lane in 0..PANEL {
                            even[lane] += a[0][r] * pair[0][lane];
                            odd[lane] += a[1][r] * pair[1][lane];
                        }
                    }
                    *sums = [even, odd];
                }
            }
            for (lane, column) in square.iter_mut().enumerate() {
                for (entry, [even, odd]) in column[..rows].iter_mut().zip(&sums) {
                    *entry += alpha * (even[lane] + odd[lane]);
                }
            }
        }
    }
}

/// Writes the panel of a tile that has the given index.
type Fill<'a> = &'a mut dyn FnMut(usize, &mut [[f64; PANEL]]);

/// `c += A B'`, where B comes a panel at a time.
pub(crate) fn add_generated(c: &mut Dense, a: &Cast, fill: Fill, next: Option<&Cast>) {
    assert_eq!((a.precision(), a.rows()), (Precision::F64, c.rows()), "{a:?} must be double and fit {c:?}");
    Family::current().run(Generated { c, a, fill, next });
}

struct Generated<'a> {
    c: &'a mut Dense,
    a: &'a Cast,
    fill: Fill<'a>,
    next: Option<&'a Cast>,
}

impl Job for Generated<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, _: I) {
        let Self { c, a, fill, next } = self;
        let (shape, depth) = (c.shape, a.cols().div_ceil(PANEL));
        let (start, stride) = (c.buffer.entries_mut().as_mut_ptr(), shape.width() * PANEL);
        let target = Target { start, stride, alpha: 1.0 };
        let mut scratch = Scratch::zeros::<f64>(depth * SQUARE);
        let mut wanted = Wanted::default();
        if let Some(next) = next.map(Cast::body) {
            wanted.push(next.as_ptr(), next.len());
        }
        let mut ahead = wanted.ahead();
        for j in 0..shape.cols.div_ceil(PANEL) {
            let panel = &mut scratch.entries_mut()[..a.cols()];
            fill(j, panel);
            if shape.cols < (j + 1) * PANEL {
                panel.iter_mut().for_each(|column| column[shape.cols % PANEL..].fill(0.0));
            }
            let target = Target { start: target.entry(0, j * PANEL), ..target };
            for k in (0..depth).step_by(DEPTH) {
                let start = a.buffer().entries::<f64>()[k * SQUARE..].as_ptr().cast();
                let run = Run {
                    a: Operand { start, stride: a.header.shape.stride(Precision::F64) },
                    b: Operand {
                        start: scratch.entries_mut::<f64>()[k * SQUARE..].as_ptr().cast(),
                        stride: 0,
                    },
                    squares: DEPTH.min(depth - k),
                };
                for i in 0..shape.panels() {
                    // SAFETY: the argument proves the features; A and C have panel i, and the scratch has the run.
                    unsafe { block::multiply::<I::Double, f64, true>(target, (i, 0), &[run], &mut ahead) };
                }
            }
        }
    }
}
