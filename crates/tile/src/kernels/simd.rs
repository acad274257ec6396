//! The little that the kernels ask of an instruction set, and a portable way to do it.

use crate::format::{from_f16, to_f16};
use crate::{PANEL, QUAD, Quad};

/// A register of sums, or of operands.
///
/// # Safety
/// Every method needs the CPU features of the implementing type. Pointers must be valid for `LANES` values.
pub(super) trait Vector: Copy {
    /// What one lane of an operand holds.
    type Word: Copy;
    const LANES: usize;
    /// The columns of the result whose sums fit in registers, at two vectors to a column: 4, 6 or 8.
    const COLUMNS: usize;

    unsafe fn zero() -> Self;
    unsafe fn load(from: *const Self::Word) -> Self;
    unsafe fn splat(word: Self::Word) -> Self;
    /// `self * b + sum`.
    unsafe fn mul_add(self, b: Self, sum: Self) -> Self;

    /// Does what [`accumulate`](super::rows::accumulate) does for three vectors by four words, if this type has a loop of its own for
    /// that. Returns whether it has.
    #[inline(always)]
    unsafe fn accumulate_twelve<const TRANSPOSED: bool>(
        _sums: &mut [[Self; 3]; 4],
        _a: [*const Self::Word; 3],
        _b: *const Self::Word,
        _count: usize,
    ) -> bool {
        false
    }
}

/// A vector of sums that can be added to entries of type `T`. Safety is as for [`Vector`].
pub(super) trait AddTo<T>: Vector {
    /// `entries += alpha * self`.
    unsafe fn add_to(self, entries: *mut T, alpha: T);
}

/// What substitution needs besides. Safety is as for [`Vector`].
pub(super) trait Solving: Vector {
    unsafe fn store(self, to: *mut Self::Word);
    unsafe fn mul(self, b: Self) -> Self;
    /// Zero in each lane that is smaller in size than `floor`.
    unsafe fn zero_below(self, floor: Self::Word) -> Self;
    /// Of the lanes.
    unsafe fn sum(self) -> Self::Word;
}

/// A vector of complex numbers, each with its real part first. Safety is as for [`Vector`].
pub(super) trait Complexes: Solving<Word = f64> {
    /// Two values, over and over.
    unsafe fn splat_pair(from: *const f64) -> Self;
    /// Exchanges the two lanes of each pair.
    unsafe fn swapped(self) -> Self;
    /// Each number times another.
    unsafe fn times(self, factor: [f64; 2]) -> Self;
    /// In each pair, the first lane less the second: of this vector, and then of the other.
    unsafe fn differences(self, other: Self) -> Self;
    /// Pairs of each lane with that of the other, in order.
    unsafe fn paired(self, other: Self) -> [Self; 2];
}

impl Complexes for [f64; 2] {
    #[inline(always)]
    unsafe fn splat_pair(from: *const f64) -> Self {
        // SAFETY: the caller vouches for two values.
        unsafe { Self::load(from) }
    }

    #[inline(always)]
    unsafe fn swapped(self) -> Self {
        [self[1], self[0]]
    }

    #[inline(always)]
    unsafe fn times(self, [re, im]: [f64; 2]) -> Self {
        [self[0] * re - self[1] * im, self[1] * re + self[0] * im]
    }

    #[inline(always)]
    unsafe fn differences(self, other: Self) -> Self {
        [self[0] - self[1], other[0] - other[1]]
    }

    #[inline(always)]
    unsafe fn paired(self, other: Self) -> [Self; 2] {
        [[self[0], other[0]], [self[1], other[1]]]
    }
}

/// An instruction set. A value proves that the CPU has it.
pub(super) trait Isa: Copy {
    type Double: Complexes + AddTo<f64>;
    /// One lane, which rounds as those of `Double` do.
    type Lane: Solving<Word = f64> + AddTo<f64>;
    type Single: Solving<Word = f32> + AddTo<f32> + AddTo<f64>;

    fn widen_f16(self, halves: &[u16; PANEL]) -> [f32; PANEL];
    fn narrow_f16(self, singles: [f32; PANEL]) -> [u16; PANEL];
    /// `sum + four * factor`, rounded as in [`Vector::mul_add`].
    fn add_multiple(self, sum: [f64; 4], four: [f64; 4], factor: f64) -> [f64; 4];
    /// Without a branch, since the flag follows no pattern.
    fn transposed_if(self, flag: bool, quad: &Quad) -> Quad;

    /// Writes two quads, each [transposed if](Self::transposed_if) its flag is set, one above the other into the upper or
    /// the lower `half` of four columns.
    #[inline(always)]
    fn stack(self, quads: [(bool, &Quad); 2], half: usize, columns: &mut [[f64; PANEL]; QUAD]) {
        for (nth, (flag, quad)) in quads.into_iter().enumerate() {
            for (column, entries) in columns.iter_mut().zip(self.transposed_if(flag, quad)) {
                column.as_chunks_mut().0[2 * half + nth] = entries;
            }
        }
    }
}

/// Plain arrays, which the compiler maps to 128-bit registers. Products are rounded before they are added.
#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Isa for Portable {
    type Double = [f64; 2];
    type Lane = [f64; 1];
    type Single = [f32; 4];

    #[inline(always)]
    fn widen_f16(self, halves: &[u16; PANEL]) -> [f32; PANEL] {
        halves.map(from_f16)
    }

    #[inline(always)]
    fn narrow_f16(self, singles: [f32; PANEL]) -> [u16; PANEL] {
        singles.map(|single| to_f16(single.into()))
    }

    #[inline(always)]
    fn add_multiple(self, sum: [f64; 4], four: [f64; 4], factor: f64) -> [f64; 4] {
        std::array::from_fn(|i| four[i] * factor + sum[i])
    }

    #[inline(always)]
    fn transposed_if(self, flag: bool, quad: &Quad) -> Quad {
        std::array::from_fn(|c| std::array::from_fn(|r| if flag { quad[r][c] } else { quad[c][r] }))
    }
}

impl<T, const N: usize> Vector for [T; N]
where
    T: Copy + Default + std::ops::Add<Output = T> + std::ops::Mul<Output = T>,
{
    type Word = T;
    const LANES: usize = N;
    const COLUMNS: usize = 4;

    #[inline(always)]
    unsafe fn zero() -> Self {
        [T::default(); N]
    }

    #[inline(always)]
    unsafe fn load(from: *const T) -> Self {
        // SAFETY: the caller vouches for N values.
        unsafe { from.cast::<Self>().read() }
    }

    #[inline(always)]
    unsafe fn splat(word: T) -> Self {
        [word; N]
    }

    #[inline(always)]
    unsafe fn mul_add(self, b: Self, sum: Self) -> Self {
        std::array::from_fn(|i| self[i] * b[i] + sum[i])
    }
}

impl<S: Copy, T, const N: usize> AddTo<T> for [S; N]
where
    Self: Vector,
    T: Copy + From<S> + std::ops::AddAssign + std::ops::Mul<Output = T>,
{
    #[inline(always)]
    unsafe fn add_to(self, entries: *mut T, alpha: T) {
        // SAFETY: the caller vouches for N values.
        let entries = unsafe { &mut *entries.cast::<[T; N]>() };
        for i in 0..N {
            entries[i] += alpha * T::from(self[i]);
        }
    }
}

impl<T, const N: usize> Solving for [T; N]
where
    T: Copy + Default + PartialOrd + std::ops::Mul<Output = T> + std::ops::Neg<Output = T> + std::iter::Sum,
    Self: Vector<Word = T>,
{
    #[inline(always)]
    unsafe fn store(self, to: *mut T) {
        // SAFETY: the caller vouches for N values.
        unsafe { to.cast::<Self>().write(self) }
    }

    #[inline(always)]
    unsafe fn mul(self, b: Self) -> Self {
        std::array::from_fn(|i| self[i] * b[i])
    }

    #[inline(always)]
    unsafe fn zero_below(self, floor: T) -> Self {
        std::array::from_fn(|i| if -floor < self[i] && self[i] < floor { T::default() } else { self[i] })
    }

    #[inline(always)]
    unsafe fn sum(self) -> T {
        self.into_iter().sum()
    }
}
