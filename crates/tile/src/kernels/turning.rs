//! Multiplies a small array of several axes by a square matrix, along the axis that runs slowest. In the result that axis
//! runs fastest, so one step for each axis restores the layout.
//!
//! A cosine transform is *mirrored*: a row from the end is that from the start, with the odd columns negated. So it takes the sums and the
//! differences of mirrored numbers, and half the products.
//!
//! A sum runs from its last index down. Every family gives the same bits.

use std::mem::MaybeUninit;

use super::convolution::MOST_TERMS;
use super::family::{Family, Job};
use super::simd::{Complexes, Isa, Vector};
use crate::Aligned;

/// The most lines that are multiplied together.
const LINES: usize = 8;
/// The lines whose sums and differences are taken at once. Any number that are multiplied together divides it.
const FOLDED: usize = 24;
/// A step reads and writes up to this far beyond the numbers. What it writes there means nothing.
pub const OVERRUN: usize = LINES * MOST_TERMS;

/// A row for each index that is summed over.
pub type Turn = Aligned<[[f64; MOST_TERMS]; MOST_TERMS]>;

/// For an axis of this `order`, and `lines` along it.
pub fn turn(from: &[f64], to: &mut [f64], matrix: &Turn, [order, lines]: [usize; 2]) {
    assert!(order <= MOST_TERMS && from.len().min(to.len()) >= order * lines + OVERRUN);
    let (from, to) = ([from.as_ptr(); 2], [to.as_mut_ptr(); 2]);
    Family::current().run(Turning::<false, false> { from, to, matrix: [matrix; 2], order, lines, bias: 0.0 });
}

/// The same for a mirrored matrix.
pub fn turn_mirrored(from: &[f64], to: &mut [f64], matrix: &Turn, [order, lines]: [usize; 2]) {
    assert!(order <= MOST_TERMS && from.len().min(to.len()) >= order * lines + OVERRUN);
    let (from, to) = ([from.as_ptr(); 2], [to.as_mut_ptr(); 2]);
    Family::current().run(Turning::<false, true> { from, to, matrix: [matrix; 2], order, lines, bias: 0.0 });
}

/// The same for high and low parts, and a mirrored matrix. No partial sum may be above a quarter of the `bias` in size.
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
    Family::current().run(Turning::<true, true> { from, to, matrix: matrix.each_ref(), order, lines, bias });
}

struct Turning<'a, const IS_PRECISE: bool, const IS_MIRRORED: bool> {
    from: [*const f64; 2],
    to: [*mut f64; 2],
    matrix: [&'a Turn; 2],
    order: usize,
    lines: usize,
    bias: f64,
}

impl<const IS_PRECISE: bool, const IS_MIRRORED: bool> Job for Turning<'_, IS_PRECISE, IS_MIRRORED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, _: I) {
        // SAFETY: the argument proves the features, and the lengths were checked.
        unsafe {
            let splat_pair = {
                #[inline(always)]
                |pair| I::Double::splat_pair(pair)
            };
            match (IS_PRECISE, I::Double::LANES) {
                (_, 2) => self.all::<Fused, I::Double, 3>(|pair| Fused::load(pair)),
                (true, 4) => self.all::<I::Double, I::Double, 3>(splat_pair),
                (true, _) => self.all::<I::Double, I::Double, 6>(splat_pair),
                (false, _) => self.all::<I::Double, I::Double, LINES>(splat_pair),
            }
        }
    }
}

/// The high and the low parts of some lines, by index and by line: a sum and a difference.
type Folded = Aligned<[[[MaybeUninit<[[f64; 2]; LINES]>; FOLDED / LINES]; MOST_TERMS / 2]; 2]>;

impl<const IS_PRECISE: bool, const IS_MIRRORED: bool> Turning<'_, IS_PRECISE, IS_MIRRORED> {
    /// Writes the first half of the indices of `count` lines from the `first` on. A middle index has no mirror image.
    ///
    /// # Safety
    /// The CPU has the features of `W`, and the arrays have their [`OVERRUN`].
    #[inline(always)]
    #[expect(clippy::needless_range_loop, reason = "an index has a place in four arrays")]
    unsafe fn fold<W: Complexes>(&self, [first, count]: [usize; 2], Aligned(folded): &mut Folded) {
        let Self { from, order, lines, .. } = *self;
        // SAFETY: as the caller vouches. An index has room for two numbers from each of `FOLDED` lines.
        unsafe {
            let (plus, minus) = (W::splat(1.0), W::splat(-1.0));
            for index in 0..order.div_ceil(2) {
                for line in (0..count).step_by(W::LANES) {
                    let [mut own, mut its, mut sums, mut differences] = [[W::zero(); 2]; 4];
                    for part in 0..=usize::from(IS_PRECISE) {
                        own[part] = W::load(from[part].add(index * lines + first + line));
                        if 2 * index + 1 < order {
                            its[part] = W::load(from[part].add((order - 1 - index) * lines + first + line));
                        }
                    }
                    for (to, sign) in [(&mut sums, plus), (&mut differences, minus)] {
                        // What the sum of the high parts loses is found as in `Twofold::sum_of`.
                        to[0] = its[0].mul_add(sign, own[0]);
                        let kept = own[0].mul_add(minus, to[0]);
                        let of_own = kept.mul_add(minus, to[0]).mul_add(minus, own[0]);
                        let lost = kept.mul_add(minus, its[0].mul(sign)).mul_add(plus, of_own);
                        to[1] = its[1].mul_add(sign, own[1]).mul_add(plus, lost);
                    }
                    for part in 0..=usize::from(IS_PRECISE) {
                        let to = folded[part][index].as_mut_ptr().cast::<f64>().add(2 * line);
                        let [low, high] = sums[part].paired(differences[part]);
                        low.store(to);
                        high.store(to.add(W::LANES));
                    }
                }
            }
        }
    }

    /// A line's last register may reach into the next line, so it is written before that line's first.
    ///
    /// # Safety
    /// The CPU has the features of `V` and of `W`, which folds, and the arrays have their [`OVERRUN`].
    #[inline(always)]
    unsafe fn all<V: Vector<Word = f64>, W: Complexes, const N: usize>(
        &self,
        splat_pair: impl Fn(*const f64) -> V,
    ) {
        let Self { from, to, matrix, order, lines, bias } = *self;
        let mut folded: Folded = Aligned([[[MaybeUninit::uninit(); FOLDED / LINES]; MOST_TERMS / 2]; 2]);
        for first in (0..lines).step_by(N) {
            if IS_MIRRORED && first % FOLDED == 0 {
                // SAFETY: the caller vouches for the overrun.
                unsafe {
                    self.fold::<W>([first, FOLDED.min((lines - first).next_multiple_of(N))], &mut folded)
                };
            }
            for lane in (0..order).step_by(V::LANES).rev() {
                // SAFETY: the caller vouches for both. A row of the matrix is a whole number of registers, and these lines
                // were folded.
                unsafe {
                    // A multiply-add by one of these is compiled to an addition or a subtraction.
                    let (plus, minus) = (V::splat(1.0), V::splat(-1.0));
                    let (mut hi, mut lo) = ([V::splat(bias); N], [V::zero(); N]);
                    for index in (0..if IS_MIRRORED { order.div_ceil(2) } else { order }).rev() {
                        let row = V::load(matrix[0].0.as_flattened().as_ptr().add(index * MOST_TERMS + lane));
                        let row_lo =
                            V::load(matrix[1].0.as_flattened().as_ptr().add(index * MOST_TERMS + lane));
                        for line in 0..N {
                            let pair = |part: usize| {
                                folded.0[part][index].as_ptr().cast::<f64>().add(2 * (first % FOLDED + line))
                            };
                            let value = match IS_MIRRORED {
                                true => splat_pair(pair(0)),
                                false => V::splat(*from[0].add(index * lines + first + line)),
                            };
                            if !IS_PRECISE {
                                hi[line] = value.mul_add(row, hi[line]);
                                continue;
                            }
                            let (next, value_lo) = (value.mul_add(row, hi[line]), splat_pair(pair(1)));
                            let lost = value.mul_add(row, next.mul_add(minus, hi[line]));
                            let rest = value_lo.mul_add(row, value.mul_add(row_lo, lost));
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
            let entry = |row: usize, column: usize| {
                let image = usize::saturating_sub(order, row + 1);
                let sign = if column % 2 == 1 { image.cmp(&row) as i32 } else { 1 };
                value(row.min(image) * 41 + column * column) * f64::from(sign) / order as f64
            };
            let part = |number: Twofold, nth: usize| [number.hi, number.lo][nth];
            let matrix =
                [0, 1].map(|nth| Aligned(from_fn(|row| from_fn(|column| part(entry(row, column), nth)))));
            let from =
                [0, 1].map(|nth| (0..order * lines + OVERRUN).map(|at| part(value(at), nth)).collect_vec());
            let mut results = Family::available().into_iter().map(|family| {
                UNDER_TEST.set(Some(family));
                let [mut plain, mut mirrored, mut hi, mut lo] = [0; 4].map(|_| from[0].clone());
                turn(&from[0], &mut plain, &matrix[0], shape);
                turn_mirrored(&from[0], &mut mirrored, &matrix[0], shape);
                turn_precisely([&from[0], &from[1]], [&mut hi, &mut lo], &matrix, shape, 4.0);
                [plain, mirrored, hi, lo].map(|all| all[..order * lines].to_vec())
            });
            let [plain, mirrored, hi, lo] = results.all_equal_value().expect("the families differ");
            for (at, (line, k)) in iproduct!(0..lines, 0..order).enumerate() {
                let exact: Twofold =
                    (0..order).map(|index| value(index * lines + line) * entry(index, k)).sum();
                assert!((exact - mirrored[at]).hi.abs() < 1e-15);
                assert!((exact - plain[at]).hi.abs() < 1e-15 && (exact - hi[at] - lo[at]).hi.abs() < 1e-26);
            }
        }
    }
}
