//! A sparse matrix of 4 by 4 *quads*, in double or in single, times many vectors. It may be used either way round.

use std::mem::MaybeUninit;
use std::ops::Range;

use super::family::{Family, Job};
use super::prefetch::{into_l1, into_l2};
use super::simd::{Isa, Solving, Vector};
use crate::Aligned;

/// The rows of `x` are padded to a multiple of this many bytes.
const LINE: usize = 64;
/// The most that a [`Triangle`] has.
pub const MOST_DIAGONALS: usize = super::convolution::MOST_TERMS / 2;
/// The quads that are made at once.
pub const TOGETHER: usize = 4;
/// The most items that are written at once.
const RUN: usize = MOST_DIAGONALS.next_multiple_of(8);
const FOUR_BITS: u32 = 9;

/// Four rows of vectors that one side of a quad meets: two from each of these on.
pub type Four = [u32; 2];

/// A quad's entries. Row `2 j + i` of the first side's four and row `2 l + k` of the second's have the entry `8 j + 4 l + 2 i + k`.
pub type Entries<T> = Aligned<[T; 16]>;

/// A matrix whose entries are of type `T`.
#[derive(Default)]
pub struct SparseQuads<T> {
    /// Those after the first `count` mean nothing.
    quads: Vec<Entries<T>>,
    count: usize,
    sides: [Lists; 2],
}

/// For each [`Four`] of one side, its quads. An item has the index of the other side's four in its last [`FOUR_BITS`].
#[derive(Default)]
struct Lists {
    lengths: Vec<u16>,
    /// How many fours the other side has. A list has room for those and a [`RUN`].
    others: usize,
    items: Vec<u32>,
}

/// Some quads between a run of fours on each side. Counted from its corner, quad `(a, b)` is the sum over all `m` from `a + b` on of
/// `factors[m]` times `patterns[m][place(a, b)]`, entry by entry, with the pattern repeated. That is added up from the last term down.
pub struct Triangle<'a, T> {
    /// The first four of each run.
    pub corner: [usize; 2],
    /// How many each run has.
    pub lengths: [usize; 2],
    /// It has the quads whose `a + b` is among these.
    pub diagonals: Range<usize>,
    /// At most [`MOST_DIAGONALS`].
    pub factors: &'a [Entries<T>],
    /// Rows of `stride`. Each has [`TOGETHER`] more than the diagonals have places, and is zero beyond its own diagonal.
    pub patterns: &'a [[T; 4]],
    /// From one row of those to the next.
    pub stride: usize,
}

/// The place of a quad in a [`Triangle`].
#[inline(always)]
pub const fn place([a, b]: [usize; 2]) -> usize {
    (a + b) * (a + b + 1) / 2 + a
}

/// For each side and each of its fours in a triangle, the items of its list.
static ITEMS: [[[u32; MOST_DIAGONALS + RUN]; MOST_DIAGONALS]; 2] = {
    let (mut items, mut nth) = ([[[0; MOST_DIAGONALS + RUN]; MOST_DIAGONALS]; 2], 0);
    while nth < MOST_DIAGONALS * MOST_DIAGONALS {
        let (own, other) = (nth / MOST_DIAGONALS, nth % MOST_DIAGONALS);
        items[0][own][other] = (place([own, other]) << FOUR_BITS | other) as u32;
        items[1][own][other] = (place([other, own]) << FOUR_BITS | other) as u32;
        nth += 1;
    }
    items
};

/// The vectors that a matrix multiplies, in its own precision.
pub struct Multiplied<'a, T> {
    /// Each row is padded to whole cache lines.
    pub rows: &'a [T],
    /// Those of the side.
    pub fours: &'a [Four],
    /// What to fetch from memory meanwhile.
    pub next: &'a [T],
}

/// Where the products go.
pub struct Products<'a> {
    /// Each is as long as the `factors`, which is a multiple of 8.
    pub rows: &'a mut [f64],
    /// Those of the side.
    pub fours: &'a [Four],
    /// Each vector's product is multiplied by its own.
    pub factors: &'a [f64],
}

impl<T: Copy + Default> SparseQuads<T> {
    /// Makes it zero, with so many fours on each side. Products can be taken only on the sides that are `wanted`.
    pub fn clear(&mut self, fours: [usize; 2], wanted: [bool; 2]) {
        self.count = 0;
        for (side, lists) in self.sides.iter_mut().enumerate() {
            let [own, others] = [if wanted[side] { fours[side] } else { 0 }, fours[1 - side]];
            assert!(others <= 1 << FOUR_BITS);
            lists.lengths.clear();
            lists.lengths.resize(own, 0);
            lists.others = others;
            lists.items.resize(lists.items.len().max(own * (others + RUN)), 0);
        }
    }

    /// Whether it is still zero.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The entries of the first quad that was pushed.
    pub fn first_mut(&mut self) -> &mut [T; 16] {
        &mut self.quads[..self.count][0].0
    }

    /// # Safety
    /// The CPU has the features of `V`, and `N` of its registers hold a quad.
    #[inline(always)]
    unsafe fn push_with<V: Solving<Word = T>, const N: usize>(&mut self, triangle: Triangle<T>) {
        let Triangle { corner, lengths, diagonals, factors, patterns, stride } = triangle;
        let places = place([0, diagonals.start])..place([0, diagonals.end]);
        if places.is_empty() {
            return;
        }
        assert!(diagonals.end <= factors.len() && factors.len() <= MOST_DIAGONALS);
        assert!(places.end + TOGETHER <= stride && factors.len() * stride <= patterns.len());
        let (first, end) = (self.count, self.count + places.len());
        assert!(end < 1 << (u32::BITS - FOUR_BITS));
        if self.quads.len() < end + TOGETHER {
            self.quads.resize(2 * (end + TOGETHER), Aligned([T::default(); 16]));
        }
        let mut diagonal = diagonals.start;
        for (at, quads) in
            places.clone().step_by(TOGETHER).zip(self.quads[first..].as_chunks_mut::<TOGETHER>().0)
        {
            while place([0, diagonal + 1]) <= at {
                diagonal += 1;
            }
            // SAFETY: the caller vouches for `V`, and the patterns' shape was checked.
            unsafe {
                let mut sums = [[V::zero(); N]; TOGETHER];
                for term in (diagonal..factors.len()).rev() {
                    let patterns = patterns.as_ptr().add(term * stride + at);
                    for part in 0..N {
                        let factor = V::load(factors[term].0.as_ptr().add(part * V::LANES));
                        for (nth, sums) in sums.iter_mut().enumerate() {
                            let pattern = *patterns.add(nth);
                            let repeated: [T; 16] = std::array::from_fn(|lane| pattern[lane % 4]);
                            sums[part] =
                                V::load(repeated.as_ptr().add(part * V::LANES)).mul_add(factor, sums[part]);
                        }
                    }
                }
                for (quad, sums) in quads.iter_mut().zip(sums) {
                    for (part, sum) in sums.into_iter().enumerate() {
                        sum.store(quad.0.as_mut_ptr().add(part * V::LANES));
                    }
                }
            }
        }
        self.count = end;
        for (side, lists) in self.sides.iter_mut().enumerate().filter(|it| !it.1.lengths.is_empty()) {
            assert!(corner[1 - side] + lengths[1 - side] <= lists.others);
            let base =
                ((first as u32).wrapping_sub(places.start as u32) << FOUR_BITS) + corner[1 - side] as u32;
            for (own, items) in ITEMS[side][..lengths[side].min(diagonals.end)].iter().enumerate() {
                let run = diagonals.start.saturating_sub(own)..lengths[1 - side].min(diagonals.end - own);
                let length = &mut lists.lengths[corner[side] + own];
                assert!(usize::from(*length) + run.len() <= lists.others);
                let to = &mut lists.items
                    [(corner[side] + own) * (lists.others + RUN) + usize::from(*length)..][..RUN];
                // More are written than are wanted, which spares a branch that could not be foreseen.
                let items = items[run.start..][..RUN].as_chunks::<8>().0;
                for (to, items) in
                    to.as_chunks_mut().0.iter_mut().zip(items).take(if run.len() > 8 { RUN } else { 1 })
                {
                    let items = *items;
                    *to = std::array::from_fn::<_, 8, _>(|nth| base.wrapping_add(items[nth]));
                    // Or the compiler would make vectors across the chunks.
                    std::hint::black_box(());
                }
                *length += run.len() as u16;
            }
        }
    }

    /// Checks the shapes.
    fn product<'a>(&'a self, side: usize, y: Products<'a>, x: Multiplied<'a, T>) -> Product<'a, T> {
        let (lists, width) = (&self.sides[side], y.factors.len());
        let stride = width.next_multiple_of(LINE / size_of::<T>());
        let end =
            |fours: &[Four]| fours.as_flattened().iter().map(|&row| row as usize + 2).max().unwrap_or(0);
        assert!(
            width.is_multiple_of(8) && [y.fours.len(), x.fours.len()] == [lists.lengths.len(), lists.others]
        );
        assert!(end(y.fours) * width <= y.rows.len() && end(x.fours) * stride <= x.rows.len());
        Product { matrix: self, side, y, x, stride }
    }
}

impl SparseQuads<f64> {
    /// Adds quads that it does not have yet. A product's sums start with those that came last.
    pub fn push(&mut self, triangle: Triangle<f64>) {
        Family::current().run((self, triangle));
    }

    /// Adds to `y`, on one `side`, the product with `x` on the other.
    pub fn add(&self, side: usize, y: Products, x: Multiplied<f64>) {
        Family::current().run(self.product(side, y, x));
    }
}

impl SparseQuads<f32> {
    /// As in double.
    pub fn push(&mut self, triangle: Triangle<f32>) {
        Family::current().run((self, triangle));
    }

    /// As in double. Each row's sum is taken in single, and then added in double.
    pub fn add(&self, side: usize, y: Products, x: Multiplied<f32>) {
        Family::current().run(self.product(side, y, x));
    }
}

impl Job for (&mut SparseQuads<f64>, Triangle<'_, f64>) {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, _: I) {
        // SAFETY: the argument proves the features.
        unsafe {
            match I::Double::LANES {
                8 => self.0.push_with::<I::Double, 2>(self.1),
                4 => self.0.push_with::<I::Double, 4>(self.1),
                _ => self.0.push_with::<I::Double, 8>(self.1),
            }
        }
    }
}

impl Job for (&mut SparseQuads<f32>, Triangle<'_, f32>) {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, _: I) {
        // SAFETY: the argument proves the features.
        unsafe {
            match I::Single::LANES {
                16 => self.0.push_with::<I::Single, 1>(self.1),
                8 => self.0.push_with::<I::Single, 2>(self.1),
                _ => self.0.push_with::<I::Single, 4>(self.1),
            }
        }
    }
}

struct Product<'a, T> {
    matrix: &'a SparseQuads<T>,
    side: usize,
    y: Products<'a>,
    x: Multiplied<'a, T>,
    /// From one row of `x` to the next.
    stride: usize,
}

impl Job for Product<'_, f64> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(mut self, _: I) {
        // SAFETY: the argument proves the features.
        unsafe { if self.side == 0 { self.all::<I::Double, 2, 1>() } else { self.all::<I::Double, 1, 2>() } }
    }
}

impl Job for Product<'_, f32> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(mut self, _: I) {
        // SAFETY: the argument proves the features.
        unsafe { if self.side == 0 { self.all::<I::Single, 2, 1>() } else { self.all::<I::Single, 1, 2>() } }
    }
}

/// In a quad, the entries of the first two rows of `y` are `DOWN` apart, and those of `x` are `ACROSS` apart.
///
/// # Safety
/// The CPU has the features of `V`.
impl<T: Copy + Into<f64>> Product<'_, T> {
    #[inline(always)]
    unsafe fn all<V: Solving<Word = T>, const DOWN: usize, const ACROSS: usize>(&mut self) {
        let (lists, width) = (&self.matrix.sides[self.side], self.y.factors.len());
        let mut next = self.x.next.as_ptr_range();
        for (nth, (&length, &four)) in lists.lengths.iter().zip(self.y.fours).enumerate() {
            let (list, mut column) = (&lists.items[nth * (lists.others + RUN)..][..length.into()], 0);
            while column < width && length > 0 {
                // SAFETY: the caller vouches for `V`. The padding of `x` fills the last register.
                column += unsafe {
                    match ((width - column).div_ceil(V::LANES), V::COLUMNS) {
                        (1, _) => self.strip::<V, 1, DOWN, ACROSS>((list, four), column, &mut next),
                        (3 | 5 | 6, 8) => self.strip::<V, 3, DOWN, ACROSS>((list, four), column, &mut next),
                        (4.., 8) => self.strip::<V, 4, DOWN, ACROSS>((list, four), column, &mut next),
                        _ => self.strip::<V, 2, DOWN, ACROSS>((list, four), column, &mut next),
                    }
                };
            }
        }
    }

    /// Adds to `N` registers of four rows, from a `column` on, which `x` must have. Returns how many columns that is.
    #[inline(always)]
    unsafe fn strip<V: Solving<Word = T>, const N: usize, const DOWN: usize, const ACROSS: usize>(
        &mut self,
        (list, four): (&[u32], Four),
        column: usize,
        next: &mut Range<*const T>,
    ) -> usize {
        let (width, x) = (self.y.factors.len(), self.x.rows.as_ptr().wrapping_add(column));
        let rows = [four[0], four[0] + 1, four[1], four[1] + 1].map(|row| row as usize * width + column);
        for row in rows {
            (0..N * V::LANES)
                .step_by(8)
                .for_each(|lane| into_l1(self.y.rows.as_ptr().wrapping_add(row + lane)));
        }
        // SAFETY: the caller vouches for `V` and the columns. `push` has checked the lists, and `product` the fours.
        unsafe {
            let mut sums = [[V::zero(); N]; 4];
            for &item in list.iter().rev() {
                next.start = next.start.wrapping_byte_add(LINE).min(next.end);
                into_l2(next.start);
                let entries = &self.matrix.quads.get_unchecked(item as usize >> FOUR_BITS).0;
                let source = self.x.fours.get_unchecked(item as usize % (1 << FOUR_BITS));
                super::unroll!(term in [3 2 1 0] {
                    let row = x.add((source[term / 2] as usize + term % 2) * self.stride);
                    let mut vectors = [V::zero(); N];
                    for (nth, vector) in vectors.iter_mut().enumerate() {
                        *vector = V::load(row.add(nth * V::LANES));
                    }
                    for (own, sums) in sums.iter_mut().enumerate() {
                        let word = V::splat(entries[DOWN * (own / 2 * 4 + own % 2) + ACROSS * (term / 2 * 4 + term % 2)]);
                        for (sum, vector) in sums.iter_mut().zip(vectors) {
                            *sum = vector.mul_add(word, *sum);
                        }
                    }
                });
            }
            // No register has more than sixteen lanes.
            let mut words = [[MaybeUninit::<T>::uninit(); 4 * 16]; 4];
            for (words, sums) in words.iter_mut().zip(sums) {
                for (nth, sum) in sums.into_iter().enumerate() {
                    sum.store(words.as_mut_ptr().add(nth * V::LANES).cast());
                }
            }
            let lanes = V::LANES.min(8);
            for first in (0..N * V::LANES).step_by(lanes).take_while(|first| column + first < width) {
                let mut factors = [0.0; 8];
                factors[..lanes]
                    .copy_from_slice(self.y.factors.get_unchecked(column + first..column + first + lanes));
                for (words, row) in words.iter().zip(rows) {
                    let y = self.y.rows.get_unchecked_mut(row + first..row + first + lanes);
                    for lane in 0..lanes {
                        y[lane] += factors[lane] * words[first + lane].assume_init().into();
                    }
                }
            }
        }
        N * V::LANES
    }
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use super::super::family::UNDER_TEST;
    use super::*;

    const FOURS: [&[Four]; 2] = [&[[0, 7], [2, 9], [4, 11]], &[[1, 5], [3, 7], [9, 11], [13, 15]]];
    /// The corner, the lengths and the diagonals of each.
    const TRIANGLES: [([usize; 2], [usize; 2], Range<usize>); 2] =
        [([0, 0], [3, 2], 1..3), ([1, 2], [2, 2], 0..2)];
    const STRIDE: usize = 10;

    fn factor(term: usize, nth: usize) -> f32 {
        ((5 * term + 3 * nth) % 7) as f32 - 3.0
    }

    fn pattern(term: usize, at: usize, nth: usize) -> f32 {
        if at < place([0, term + 1]) { ((term + 2 * at + nth % 4) % 5) as f32 } else { 0.0 }
    }

    fn matrix<T: Copy + Default + From<f32>>(push: fn(&mut SparseQuads<T>, Triangle<T>)) -> SparseQuads<T> {
        let entries = |entry: &dyn Fn(usize) -> f32| Aligned(std::array::from_fn(|nth| entry(nth).into()));
        let factors = &(0..3).map(|term| entries(&|nth| factor(term, nth))).collect_vec();
        let patterns = &iproduct!(0..3, 0..STRIDE)
            .map(|(term, at)| [0, 1, 2, 3].map(|nth| pattern(term, at, nth).into()))
            .collect_vec();
        let mut matrix = SparseQuads::default();
        matrix.clear(FOURS.map(<[_]>::len), [true; 2]);
        for (corner, lengths, diagonals) in TRIANGLES {
            push(&mut matrix, Triangle { corner, lengths, diagonals, factors, patterns, stride: STRIDE });
        }
        matrix
    }

    #[test]
    fn every_family_agrees_with_the_definition_in_both_precisions() {
        for (family, side, width) in iproduct!(Family::available(), 0..2, [8, 16, 24, 32, 40, 48, 72_usize]) {
            UNDER_TEST.set(Some(family));
            let x = |row: usize, vector: usize| ((7 * row + vector) % 13) as f32;
            let rows = |stride: usize| iproduct!(0..17, 0..stride).map(|(row, vector)| x(row, vector));
            let (factors, mut exact) = ((0..width).map(|it| it as f64).collect_vec(), vec![1.0; 17 * width]);
            for (corner, lengths, diagonals) in TRIANGLES {
                let quads =
                    iproduct!(0..lengths[0], 0..lengths[1]).filter(|(a, b)| diagonals.contains(&(a + b)));
                for ((a, b), nth, vector) in iproduct!(quads, 0..16, 0..width) {
                    let entry: f32 =
                        (0..3).map(|term| factor(term, nth) * pattern(term, place([a, b]), nth)).sum();
                    let rows = [(0, a, nth / 8, nth / 2 % 2), (1, b, nth / 4 % 2, nth % 2)].map(
                        |(side, four, line, step)| FOURS[side][corner[side] + four][line] as usize + step,
                    );
                    exact[rows[side] * width + vector] +=
                        factors[vector] * f64::from(entry * x(rows[1 - side], vector));
                }
            }
            let ([mut y, mut z], factors) = ([0; 2].map(|_| vec![1.0; exact.len()]), &factors[..]);
            let (narrow, wide) =
                (rows(width.next_multiple_of(16)).collect_vec(), rows(width).map(f64::from).collect_vec());
            let x = Multiplied { rows: &narrow, fours: FOURS[1 - side], next: &narrow };
            matrix(SparseQuads::<f32>::push).add(
                side,
                Products { rows: &mut y, fours: FOURS[side], factors },
                x,
            );
            let x = Multiplied { rows: &wide, fours: FOURS[1 - side], next: &[] };
            matrix(SparseQuads::<f64>::push).add(
                side,
                Products { rows: &mut z, fours: FOURS[side], factors },
                x,
            );
            assert!(y == exact && z == exact, "{family:?}, side {side}, {width} vectors");
        }
    }
}
