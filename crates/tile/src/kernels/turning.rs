//! Multiplies a small array of several axes by a square matrix, along the axis that runs slowest. In the result that axis
//! runs fastest, so one step for each axis restores the layout.
//!
//! A sum runs from its last index down. Every family gives the same bits.

use super::convolution::MOST_TERMS;
use super::family::{Family, Job};
use super::simd::{Isa, Vector};
use crate::Aligned;

/// The most lines that are multiplied together.
const LINES: usize = 8;
/// A step reads and writes up to this far beyond the numbers. What it writes there means nothing.
pub const OVERRUN: usize = LINES * MOST_TERMS;

/// A row for each index that is summed over.
pub type Turn = Aligned<[[f64; MOST_TERMS]; MOST_TERMS]>;

/// For an axis of this `order`, and `lines` along it.
pub fn turn(from: &[f64], to: &mut [f64], matrix: &Turn, [order, lines]: [usize; 2]) {
    assert!(order <= MOST_TERMS && from.len().min(to.len()) >= order * lines + OVERRUN);
    let (from, to) = ([from.as_ptr(); 2], [to.as_mut_ptr(); 2]);
    Family::current().run(Turning::<false> { from, to, matrix: [matrix; 2], order, lines, bias: 0.0 });
}

/// The same for high and low parts. No partial sum may be above a quarter of the `bias` in size.
///
/// Each sum starts from the bias. The difference of two partial sums is then exact, and a fused multiply-add gives what was
/// rounded away between them. A low part of the result is not normalized: it may be `order` roundoffs of the bias.
pub fn turn_precisely(
    from: [&[f64]; 2],
    to: [&mut [f64]; 2],
    matrix: &[Turn; 2],
    [order, lines]: [usize; 2],
    bias: f64,
) {
    let shortest = from[0].len().min(from[1].len()).min(to[0].len()).min(to[1].len());
    assert!(order <= MOST_TERMS && shortest >= order * lines + OVERRUN);
    let (from, to) = (from.map(<[f64]>::as_ptr), to.map(<[f64]>::as_mut_ptr));
    Family::current().run(Turning::<true> { from, to, matrix: matrix.each_ref(), order, lines, bias });
}

struct Turning<'a, const IS_PRECISE: bool> {
    from: [*const f64; 2],
    to: [*mut f64; 2],
    matrix: [&'a Turn; 2],
    order: usize,
    lines: usize,
    bias: f64,
}

impl<const IS_PRECISE: bool> Job for Turning<'_, IS_PRECISE> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, _: I) {
        // SAFETY: the argument proves the features, and the lengths were checked.
        unsafe {
            match (IS_PRECISE, I::Double::LANES) {
                (_, 2) => self.all::<Fused, 3>(),
                (true, 4) => self.all::<I::Double, 3>(),
                (true, _) => self.all::<I::Double, 6>(),
                (false, _) => self.all::<I::Double, LINES>(),
            }
        }
    }
}

impl<const IS_PRECISE: bool> Turning<'_, IS_PRECISE> {
    /// A line's last register may reach into the next line, so it is written before that line's first.
    ///
    /// # Safety
    /// The CPU has the features of `V`, and the arrays have their [`OVERRUN`].
    #[inline(always)]
    unsafe fn all<V: Vector<Word = f64>, const N: usize>(&self) {
        let Self { from, to, matrix, order, lines, bias } = *self;
        for first in (0..lines).step_by(N) {
            for lane in (0..order).step_by(V::LANES).rev() {
                // SAFETY: the caller vouches for both. A row of the matrix is a whole number of registers.
                unsafe {
                    // A multiply-add by one of these is compiled to an addition or a subtraction.
                    let (plus, minus) = (V::splat(1.0), V::splat(-1.0));
                    let (mut hi, mut lo) = ([V::splat(bias); N], [V::zero(); N]);
                    for index in (0..order).rev() {
                        let row = V::load(matrix[0].0.as_flattened().as_ptr().add(index * MOST_TERMS + lane));
                        let row_lo =
                            V::load(matrix[1].0.as_flattened().as_ptr().add(index * MOST_TERMS + lane));
                        for line in 0..N {
                            let value = V::splat(*from[0].add(index * lines + first + line));
                            if !IS_PRECISE {
                                hi[line] = value.mul_add(row, hi[line]);
                                continue;
                            }
                            let (next, value_lo) =
                                (value.mul_add(row, hi[line]), *from[1].add(index * lines + first + line));
                            let lost = value.mul_add(row, next.mul_add(minus, hi[line]));
                            let rest = V::splat(value_lo).mul_add(row, value.mul_add(row_lo, lost));
                            (hi[line], lo[line]) = (next, rest.mul_add(plus, lo[line]));
                        }
                    }
                    for line in 0..N {
                        let [to_hi, to_lo] = to.map(|to| to.add((first + line) * order + lane).cast::<V>());
                        to_hi.write_unaligned(V::splat(bias).mul_add(minus, hi[line]));
                        if IS_PRECISE {
                            to_lo.write_unaligned(lo[line]);
                        }
                    }
                }
            }
        }
    }
}

/// Two lanes whose multiply-add is fused on any CPU.
#[derive(Clone, Copy)]
pub(super) struct Fused([f64; 2]);

impl Vector for Fused {
    type Word = f64;
    const LANES: usize = 2;
    const COLUMNS: usize = 4;

    #[inline(always)]
    unsafe fn zero() -> Self {
        Self([0.0; 2])
    }

    #[inline(always)]
    unsafe fn load(from: *const f64) -> Self {
        // SAFETY: the caller vouches for two values.
        Self(unsafe { Vector::load(from) })
    }

    #[inline(always)]
    unsafe fn splat(word: f64) -> Self {
        Self([word; 2])
    }

    #[inline(always)]
    unsafe fn mul_add(self, b: Self, sum: Self) -> Self {
        Self([self.0[0].mul_add(b.0[0], sum.0[0]), self.0[1].mul_add(b.0[1], sum.0[1])])
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use itertools::{Itertools, iproduct};

    use super::super::family::UNDER_TEST;
    use super::*;
    use crate::Twofold;

    #[test]
    fn every_family_gives_the_same_bits_and_the_precise_step_keeps_26_digits() {
        let value = |nth: usize| Twofold::from((nth % 7) as f64 - 3.0) / (3 + nth % 5) as f64;
        for shape @ [order, lines] in [[1, 1], [3, 50], [9, 7], [17, 1], [40, 13]] {
            let entry = |row: usize, column: usize| value(row * 41 + column * column) / order as f64;
            let part = |number: Twofold, nth: usize| [number.hi, number.lo][nth];
            let matrix =
                [0, 1].map(|nth| Aligned(from_fn(|row| from_fn(|column| part(entry(row, column), nth)))));
            let from =
                [0, 1].map(|nth| (0..order * lines + OVERRUN).map(|at| part(value(at), nth)).collect_vec());
            let mut results = Family::available().into_iter().map(|family| {
                UNDER_TEST.set(Some(family));
                let [mut plain, mut hi, mut lo] = [0; 3].map(|_| from[0].clone());
                turn(&from[0], &mut plain, &matrix[0], shape);
                turn_precisely([&from[0], &from[1]], [&mut hi, &mut lo], &matrix, shape, 4.0);
                [plain, hi, lo].map(|all| all[..order * lines].to_vec())
            });
            let [plain, hi, lo] = results.all_equal_value().expect("the families differ");
            for (at, (line, k)) in iproduct!(0..lines, 0..order).enumerate() {
                let exact: Twofold =
                    (0..order).map(|index| value(index * lines + line) * entry(index, k)).sum();
                assert!((exact - plain[at]).hi.abs() < 1e-15 && (exact - hi[at] - lo[at]).hi.abs() < 1e-26);
            }
        }
    }
}
