//! Products of single squares, for callers that lay out their own.

use super::SQUARE;
use super::block::{self, Operand, Run, Target};
use super::family::{Family, Job};
use super::prefetch::Ahead;
use super::simd::Isa;
use crate::Square;

/// `sum += a[k] b[k]'`, over all of `a`.
pub fn add_products_transposed(sum: &mut Square, a: &[Square], b: &[Square]) {
    Family::current().run(Products::<true> { sum, a, b, step: 1 });
}

/// `sum += a[k] b[k * step]`, over all of `a`.
pub fn add_products(sum: &mut Square, a: &[Square], b: &[Square], step: usize) {
    Family::current().run(Products::<false> { sum, a, b, step });
}

/// A hash of every bit.
pub fn checksum(numbers: &[impl bytemuck::NoUninit]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytemuck::cast_slice(numbers))
}

struct Products<'a, const TRANSPOSED: bool> {
    sum: &'a mut Square,
    a: &'a [Square],
    b: &'a [Square],
    step: usize,
}

impl<const TRANSPOSED: bool> Job for Products<'_, TRANSPOSED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Self { sum, a, b, step } = self;
        multiply::<I, TRANSPOSED>(isa, (sum, 1.0), a, (b, step), &mut Ahead::default());
    }
}

/// Adds `alpha` times `a[k] b[k]'` for each k if `TRANSPOSED`, or else `a[k] b[k * step]`.
#[inline(always)]
pub(super) fn multiply<I: Isa, const TRANSPOSED: bool>(
    _: I,
    (square, alpha): (&mut Square, f64),
    a: &[Square],
    (b, step): (&[Square], usize),
    ahead: &mut Ahead,
) {
    if a.is_empty() {
        return;
    }
    assert!((a.len() - 1).saturating_mul(step.max(1)) < b.len(), "b is too short for these steps");
    let run = Run {
        a: Operand { start: a.as_ptr().cast(), stride: 0 },
        b: Operand { start: b.as_ptr().cast(), stride: step * size_of::<Square>() },
        squares: a.len(),
    };
    let target = Target { start: square.as_mut_ptr().cast(), stride: SQUARE, alpha };
    // SAFETY: the first argument proves the features. A band of doubles is one panel, and the run fits the slices.
    unsafe { block::multiply::<I::Double, f64, TRANSPOSED>(target, (0, 0), &[run], ahead) };
}
