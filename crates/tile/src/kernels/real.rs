//! Lets a kernel be written once for double and single.

use std::ops::{Add, Div, Mul, Neg, Sub};

use super::simd::{AddTo, Isa, Solving};
use super::unroll;
use crate::PANEL;
use crate::format::{DOUBLE_FLOOR, SINGLE_FLOOR};

/// Indexed by column, then by row.
pub(super) type SquareOf<T> = [[T; PANEL]; PANEL];

/// `f64` or `f32`.
pub(super) trait Real:
    bytemuck::Pod
    + PartialOrd
    + Into<f64>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Div<Output = Self>
    + Neg<Output = Self>
{
    type Vector<I: Isa>: Solving<Word = Self> + AddTo<Self>;
    const ZERO: Self;
    const ONE: Self;
    const ROUNDOFF: f64;
    /// Anything smaller is [flushed](Self::flushed).
    const FLOOR: Self;

    /// The nearest to a double.
    fn nearest(double: f64) -> Self;
    /// Zero in place of a number so small that products of such would be subnormal, and stall the CPU.
    fn flushed(self) -> Self;
    fn sqrt(self) -> Self;
}

macro_rules! real {
    ($word:ty, $vector:ident, $floor:ident) => {
        impl Real for $word {
            type Vector<I: Isa> = I::$vector;
            const ZERO: Self = 0.0;
            const ONE: Self = 1.0;
            const ROUNDOFF: f64 = Self::EPSILON as f64 / 2.0;
            const FLOOR: Self = $floor as Self;

            #[inline(always)]
            fn nearest(double: f64) -> Self {
                double as Self
            }

            #[inline(always)]
            fn flushed(self) -> Self {
                if self.abs() < Self::FLOOR { 0.0 } else { self }
            }

            #[inline(always)]
            fn sqrt(self) -> Self {
                self.sqrt()
            }
        }
    };
}

real!(f64, Double, DOUBLE_FLOOR);
real!(f32, Single, SINGLE_FLOOR);

/// Combines the lanes by halves, as vectors do it.
#[inline(always)]
pub(super) fn folded<T: Copy>(mut lanes: [T; PANEL], combine: impl Fn(T, T) -> T) -> T {
    unroll!(half in [8 4 2 1] {
        for lane in 0..half {
            lanes[lane] = combine(lanes[lane], lanes[lane + half]);
        }
    });
    lanes[0]
}

#[inline(always)]
pub(super) fn dot<T: Real>(a: &[T; PANEL], b: &[T; PANEL]) -> T {
    let mut products = *a;
    products.iter_mut().zip(b).for_each(|(product, &factor)| *product = *product * factor);
    folded(products, |a, b| a + b)
}

/// Adds to each sum the product of a row with `lanes`.
#[inline(always)]
pub(super) fn add_dots(sums: &mut [f64; PANEL], rows: &SquareOf<f64>, lanes: &[f64; PANEL]) {
    for (sum, row) in sums.iter_mut().zip(rows) {
        *sum += dot(row, lanes);
        // Or the compiler would take one lane of all the rows at a time, which it would have to gather.
        std::hint::black_box(());
    }
}

/// Of a multiple of four rows.
#[inline(always)]
pub(super) fn weighted_sum(rows: &[[f64; PANEL]], weights: &[f64]) -> [f64; PANEL] {
    let mut sums = [[0.0; PANEL]; 4];
    for (rows, weights) in rows.as_chunks::<4>().0.iter().zip(weights.as_chunks::<4>().0) {
        unroll!(k in [0 1 2 3] {
            for lane in 0..PANEL {
                sums[k][lane] += rows[k][lane] * weights[k];
            }
        });
    }
    let [mut all, b, c, d] = sums;
    for lane in 0..PANEL {
        all[lane] = (all[lane] + b[lane]) + (c[lane] + d[lane]);
    }
    all
}
