//! The triangular solve in single precision, for tiles that are too small to need more.

use super::block::{self, Operand, Run, Target};
use super::family::{Family, Job};
use super::prefetch::Wanted;
use super::simd::{Isa, Solving};
use super::{SQUARE, unroll};
use crate::buffer::Buffer;
use crate::format::{SINGLE_FLOOR, to_f32};
use crate::{Cast, Dense, PANEL, Precision, STRIP};

/// Indexed by column, then by row.
type Square = [[f32; PANEL]; PANEL];

/// The panels that are solved together.
const PANELS: usize = STRIP / PANEL;
/// Adding this and taking it off again leaves a multiple of the floor, so that no product is subnormal.
const OFFSET: f32 = SINGLE_FLOOR as f32 * (1 << f32::MANTISSA_DIGITS) as f32;

/// The entries of `a inv(L)'`, as singles.
pub(crate) fn solved(a: &Dense, l: &Cast) -> Buffer {
    assert_eq!(l.precision(), Precision::F32, "the diagonal tile is read as singles");
    assert_eq!((l.rows(), l.cols()), (a.cols(), a.cols()), "{l:?} must fit {a:?}");
    Family::current().run(Solve { a, l })
}

struct Solve<'a> {
    a: &'a Dense,
    l: &'a Cast,
}

impl Job for Solve<'_> {
    type Output = Buffer;

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> Buffer {
        let Self { a, l } = self;
        let (across, stride) = (a.shape.width() / PANEL, a.shape.stride(Precision::F32));
        // Zeros keep the padding zero.
        let mut reciprocals = vec![[0.0; PANEL]; l.header.shape.panels()];
        (0..a.cols()).for_each(|c| reciprocals[c / PANEL][c % PANEL] = l.get(c, c).recip() as f32);
        let l = l.buffer().entries::<Square>();
        let (mut solved, mut wanted) = (Buffer::with_capacity::<f32>(a.shape.entries()), Wanted::default());
        for doubles in a.buffer.entries::<f64>().chunks_exact(PANELS * across * SQUARE) {
            let singles = solved.grow::<f32>(doubles.len());
            singles.iter_mut().zip(doubles).for_each(|(single, double)| *single = to_f32(*double));
            wanted.clear();
            wanted.push(singles.as_ptr_range().end.cast(), size_of_val(singles));
            let (x, mut ahead) = (bytemuck::cast_slice_mut::<f32, Square>(singles), wanted.ahead());
            for (j, reciprocals) in reciprocals.iter().enumerate() {
                let target = Target { start: x.as_mut_ptr().cast(), stride: across * SQUARE, alpha: -1.0 };
                let run = Run {
                    a: Operand { start: target.start.cast(), stride },
                    b: Operand { start: l.as_ptr().cast(), stride },
                    squares: j,
                };
                for i in (0..PANELS).step_by(block::band::<I::Single>()) {
                    // SAFETY: the argument proves the features. The run reads only squares before the j-th.
                    unsafe { block::multiply::<I::Single, f32, true>(target, (i, j), &[run], &mut ahead) };
                }
                for i in 0..PANELS {
                    // SAFETY: the argument proves the features.
                    unsafe {
                        substitute::<I::Single>(&mut x[i * across + j], &l[j * across + j], reciprocals)
                    };
                }
            }
        }
        solved
    }
}

/// Solves one square against the lower half of `l`, given the reciprocals of its diagonal.
///
/// # Safety
/// The CPU has the features of `V`.
#[inline(always)]
unsafe fn substitute<V: Solving<Word = f32>>(x: &mut Square, l: &Square, reciprocals: &[f32; PANEL]) {
    for lane in (0..PANEL).step_by(V::LANES) {
        // SAFETY: the lanes of a vector divide a panel, and the caller vouches for the features.
        unsafe {
            let mut columns = [V::zero(); PANEL];
            for (column, stored) in columns.iter_mut().zip(&*x) {
                *column = V::load(stored.as_ptr().add(lane));
            }
            unroll!(k in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                let raised = columns[k].mul_add(V::splat(reciprocals[k]), V::splat(OFFSET));
                raised.mul_add(V::splat(1.0), V::splat(-OFFSET)).store(x[k].as_mut_ptr().add(lane));
                let negated = raised.mul_add(V::splat(-1.0), V::splat(OFFSET));
                for j in k + 1..PANEL {
                    columns[j] = negated.mul_add(V::splat(l[k][j]), columns[j]);
                }
            });
        }
    }
}
