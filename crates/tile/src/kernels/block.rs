//! The micro-kernel: a block of the result, held in registers, takes the product of two runs of squares.

use super::prefetch::{self, Ahead};
use super::simd::{AddTo, Vector};
use super::{SQUARE, unroll};
use crate::PANEL;
use crate::buffer::LINE;

/// A sequence of squares in each panel of a tile.
#[derive(Clone, Copy)]
pub(super) struct Operand {
    /// The first square of the first panel.
    pub start: *const u8,
    /// Bytes to the same square of the next panel.
    pub stride: usize,
}

impl Operand {
    #[inline(always)]
    pub fn panel(self, p: usize) -> *const u8 {
        self.start.wrapping_add(p * self.stride)
    }
}

/// A product that is summed from zero, and then added to the result with one more rounding.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub a: Operand,
    pub b: Operand,
    pub squares: usize,
}

/// The entries that a product is added to, `alpha` times.
#[derive(Clone, Copy)]
pub(super) struct Target<T> {
    pub start: *mut T,
    /// Entries from one panel to the next.
    pub stride: usize,
    pub alpha: T,
}

impl<T: Copy> Target<T> {
    #[inline(always)]
    pub fn entry(self, r: usize, c: usize) -> *mut T {
        self.start.wrapping_add(r / PANEL * self.stride + c * PANEL + r % PANEL)
    }
}

/// The panels of the result that [`multiply`] updates at once.
pub(super) const fn band<V: Vector>() -> usize {
    (2 * V::LANES).div_ceil(PANEL)
}

/// Adds the product of each run to square `j` of the [`band`] that starts at panel `i`.
///
/// With `TRANSPOSED` the product is `A B'`, and reads along panel `j` of B. Without, it is `A B`, and reads
/// square `j` of successive panels.
///
/// # Safety
/// The CPU has the features of `V`. Those squares of the operands and of the target exist, hold the right
/// types, and those of the target are no one else's.
#[inline(always)]
pub(super) unsafe fn multiply<V: AddTo<T>, T: Copy, const TRANSPOSED: bool>(
    target: Target<T>,
    (i, j): (usize, usize),
    runs: &[Run],
    ahead: &mut Ahead,
) {
    let parts = 0..band::<V>() * PANEL / (2 * V::LANES);
    let (rows, c) = (parts.map(|part| i * PANEL + part * 2 * V::LANES), j * PANEL);
    // SAFETY: the blocks lie within the squares that the caller vouches for.
    unsafe {
        if V::COLUMNS == 6 {
            // Not 6, 6 and 4: eight sums are only just enough to hide the latency of a multiply-add.
            for r in rows.clone() {
                block::<V, T, 6, TRANSPOSED>(target, (r, c), runs, ahead);
            }
            for c in [c + 6, c + 11] {
                for r in rows.clone() {
                    block::<V, T, 5, TRANSPOSED>(target, (r, c), runs, ahead);
                }
            }
            return;
        }
        for r in rows {
            for c in (0..PANEL / V::COLUMNS).map(|part| c + part * V::COLUMNS) {
                match V::COLUMNS {
                    8 => block::<V, T, 8, TRANSPOSED>(target, (r, c), runs, ahead),
                    _ => block::<V, T, 4, TRANSPOSED>(target, (r, c), runs, ahead),
                }
            }
        }
    }
}

/// Updates two vectors of rows by `N` columns, from row `r` and column `c`. Safety is as for [`multiply`].
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
unsafe fn block<V: AddTo<T>, T: Copy, const N: usize, const TRANSPOSED: bool>(
    target: Target<T>,
    (r, c): (usize, usize),
    runs: &[Run],
    ahead: &mut Ahead,
) {
    let square_bytes = SQUARE * size_of::<V::Word>();
    // Words of B to the next column of the result, and to the next term of the sum.
    let (across, along) = if TRANSPOSED { (1, PANEL) } else { (PANEL, 1) };
    let first = target.entry(r, c);
    let entries =
        [first, if V::LANES == PANEL { target.entry(r + PANEL, c) } else { first.wrapping_add(V::LANES) }];
    for n in 0..N {
        for line in 0..(V::LANES * size_of::<T>()).div_ceil(LINE) {
            prefetch::into_l1(entries[0].wrapping_add(n * PANEL).wrapping_byte_add(line * LINE));
            prefetch::into_l1(entries[1].wrapping_add(n * PANEL).wrapping_byte_add(line * LINE));
        }
    }
    for run in runs {
        // SAFETY: the caller vouches for the features, and for `run.squares` squares from these addresses.
        unsafe {
            let mut a = run.a.panel(r / PANEL).cast::<V::Word>().add(r % PANEL);
            let below = if V::LANES == PANEL { run.a.stride } else { size_of::<V>() };
            let (mut b, next_b) = match TRANSPOSED {
                true => (run.b.panel(c / PANEL), square_bytes),
                false => (run.b.start.wrapping_add(c / PANEL * square_bytes), run.b.stride),
            };
            let mut sums = [[V::zero(); 2]; N];
            for _ in 0..run.squares {
                let mut cold = ahead.next_or(a.cast());
                let mut words = b.cast::<V::Word>().add(c % PANEL * across);
                for _ in 0..prefetch::LINES {
                    prefetch::into_l2(cold);
                    unroll!(k in [0 1 2 3] {
                        let column = [V::load(a.add(k * PANEL)), V::load(a.byte_add(below).add(k * PANEL))];
                        for n in 0..N {
                            let word = V::splat(*words.add(k * along + n * across));
                            sums[n] = [column[0].mul_add(word, sums[n][0]), column[1].mul_add(word, sums[n][1])];
                        }
                    });
                    cold = cold.wrapping_add(LINE);
                    a = a.wrapping_add(4 * PANEL);
                    words = words.wrapping_add(4 * along);
                }
                b = b.wrapping_add(next_b);
            }
            for n in 0..N {
                sums[n][0].add_to(entries[0].add(n * PANEL), target.alpha);
                sums[n][1].add_to(entries[1].add(n * PANEL), target.alpha);
            }
        }
    }
}
