//! The rows of a regression's factor, in double or single, of which several are updated and solved at once.
//!
//! The [micro-kernel](super::block) of the tiles wants a band of evenly spaced panels, and long runs. A regression has
//! bands of one to three rows that lie anywhere, and its runs are so short that the solve must follow in the registers.

use std::ops::Range;

use super::real::{Real, SquareOf};
use super::simd::{Isa, Solving, Vector};
use super::{SQUARE, unroll};
use crate::PANEL;

/// The most rows that are updated together.
pub(super) const BAND: usize = 3;
/// How many rows lie below the triangle.
const BORDER: usize = 3 * BAND;

/// A lower triangle of squares, of order `capacity`, and below it a border of rows that have [`BAND`] more columns.
/// The border comes first in memory, so that a small factor touches few pages.
pub(super) struct Rows<'a, T> {
    squares: &'a mut [SquareOf<T>],
    capacity: usize,
}

/// The squares that the border and this many `rows` of the triangle take.
pub(super) fn squares_in(capacity: usize, rows: usize) -> usize {
    BORDER * (capacity + BAND) + rows * (rows + 1) / 2
}

impl<'a, T: Real> Rows<'a, T> {
    #[inline(always)]
    pub fn new(squares: &'a mut [SquareOf<T>], capacity: usize) -> Self {
        Self { squares, capacity }
    }

    #[inline(always)]
    fn start(&self, row: usize) -> usize {
        row.checked_sub(self.capacity)
            .map_or(squares_in(self.capacity, row), |nth| nth * (self.capacity + BAND))
    }

    #[inline(always)]
    pub fn at(&mut self, row: usize, column: usize) -> &mut SquareOf<T> {
        let at = self.start(row) + column;
        &mut self.squares[at]
    }

    /// For each `i` of `rows`, takes `[i][k] [j][k]'` off square `[i][j]` for each `k` of `terms` if `TRANSPOSED`, or else
    /// `[i][k] [k][j]`. Given the reciprocals of the diagonal of `[j][j]`, it then solves the result against that.
    #[inline(always)]
    pub fn update<I: Isa, const TRANSPOSED: bool>(
        &mut self,
        _: I,
        rows: &[usize],
        j: usize,
        terms: Range<usize>,
        reciprocals: Option<&[T; PANEL]>,
    ) {
        let (lanes, first) = (T::Vector::<I>::LANES, self.squares.as_mut_ptr().cast::<T>());
        let last = j.max(terms.end.saturating_sub(1));
        assert!(rows.iter().all(|&row| self.start(row) + last < self.squares.len()));
        assert!(self.start(j) + j < self.squares.len() && self.start(last) + j < self.squares.len());
        assert!(if TRANSPOSED {
            last == j
        } else {
            terms.is_empty() || (terms.start < self.capacity) == (last < self.capacity)
        });
        let update = Update { rows: self, first, j, terms, reciprocals };
        let vector = |nth: usize| {
            first.wrapping_add(self.start(rows[nth * lanes / PANEL]) * SQUARE + nth * lanes % PANEL)
        };
        let (mut done, count) = (0, rows.len() * PANEL / lanes);
        while done < count {
            // SAFETY: the argument proves the features. The assertions show that the last square of each run is in the
            // array, and a column's squares come in the order of its rows, within the triangle and within the border.
            done += unsafe {
                match count - done {
                    1 => update.of::<T::Vector<I>, 1, TRANSPOSED>([vector(done)]),
                    2 | 4 => update.of::<T::Vector<I>, 2, TRANSPOSED>([vector(done), vector(done + 1)]),
                    _ => update.of::<T::Vector<I>, 3, TRANSPOSED>([
                        vector(done),
                        vector(done + 1),
                        vector(done + 2),
                    ]),
                }
            };
        }
    }
}

struct Update<'a, T> {
    rows: &'a Rows<'a, T>,
    first: *mut T,
    j: usize,
    terms: Range<usize>,
    reciprocals: Option<&'a [T; PANEL]>,
}

impl<T: Real> Update<'_, T> {
    /// Updates the `M` vectors whose rows start at `a`, and returns `M`.
    ///
    /// # Safety
    /// The CPU has the features of `V`, and all the squares are valid.
    #[inline(always)]
    unsafe fn of<V: Solving<Word = T>, const M: usize, const TRANSPOSED: bool>(
        &self,
        a: [*mut T; M],
    ) -> usize {
        // SAFETY: as the caller vouches. Three vectors by that many columns fit in the registers.
        unsafe {
            match V::COLUMNS {
                8 => self.by_columns::<V, M, 8, TRANSPOSED>(a),
                _ => self.by_columns::<V, M, 4, TRANSPOSED>(a),
            }
        }
        M
    }

    /// Safety is as for [`Self::of`].
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    unsafe fn by_columns<V: Solving<Word = T>, const M: usize, const N: usize, const TRANSPOSED: bool>(
        &self,
        a: [*mut T; M],
    ) {
        let Self { rows, first, j, ref terms, reciprocals } = *self;
        let (across, along) = if TRANSPOSED { (1, PANEL) } else { (PANEL, 1) };
        let square = |row: usize, column: usize| first.wrapping_add((rows.start(row) + column) * SQUARE);
        for part in 0..PANEL / N {
            let c = if TRANSPOSED { part * N } else { PANEL - N - part * N };
            // SAFETY: every offset stays within the squares of the two runs, of the target, or of the diagonal.
            unsafe {
                let mut sums = [[V::zero(); M]; N];
                if TRANSPOSED {
                    let (b, count) = (square(j, terms.start).wrapping_add(c), terms.len() * PANEL);
                    accumulate::<V, M, N, true>(&mut sums, (a, terms.start * PANEL), b, count);
                } else {
                    for k in terms.clone() {
                        accumulate::<V, M, N, false>(
                            &mut sums,
                            (a, k * PANEL),
                            square(k, j).add(c * PANEL),
                            PANEL,
                        );
                    }
                }
                let entries = |n: usize, m: usize| a[m].add((j * PANEL + c + n) * PANEL);
                let Some(reciprocals) = reciprocals else {
                    for n in 0..N {
                        for m in 0..M {
                            sums[n][m]
                                .mul_add(V::splat(-T::ONE), V::load(entries(n, m)))
                                .store(entries(n, m));
                        }
                    }
                    continue;
                };
                let (diagonal, solved) = (square(j, j).add(c * across), if TRANSPOSED { 0 } else { c + N });
                let b = diagonal.add(solved * along);
                accumulate::<V, M, N, TRANSPOSED>(&mut sums, (a, j * PANEL + solved), b, part * N);
                unroll!(step in [0 1 2 3 4 5 6 7] {
                    if step < N {
                        let n = if TRANSPOSED { step } else { N - 1 - step };
                        let reciprocal = V::splat(reciprocals[c + n]);
                        for m in 0..M {
                            let x = sums[n][m].mul_add(V::splat(-T::ONE), V::load(entries(n, m))).mul(reciprocal);
                            // Far entries decay from one square to the next, and would end as subnormals.
                            sums[n][m] = x.zero_below(T::FLOOR);
                            sums[n][m].store(entries(n, m));
                        }
                        for later in if TRANSPOSED { n + 1..N } else { 0..n } {
                            let word = V::splat(*diagonal.add((c + n) * along + later * across));
                            for m in 0..M {
                                sums[later][m] = sums[n][m].mul_add(word, sums[later][m]);
                            }
                        }
                    }
                });
            }
        }
    }
}

/// Adds to `sums[n][m]` the products of `count` columns of the vector `a[m]`, from column `first` on, with the words of `b`:
/// those of its row `n` if `TRANSPOSED`, or else of its column `n`. The count is a multiple of four.
///
/// # Safety
/// The CPU has the features of `V`, and those columns of the panels exist.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
pub(super) unsafe fn accumulate<V: Vector, const M: usize, const N: usize, const TRANSPOSED: bool>(
    sums: &mut [[V; M]; N],
    (a, first): ([*mut V::Word; M], usize),
    b: *const V::Word,
    count: usize,
) {
    if M == 3 && N == 4 {
        let column = |m: usize| a[m].wrapping_add(first * PANEL).cast_const();
        // SAFETY: as the caller vouches, and the sums have that shape.
        if unsafe {
            V::accumulate_twelve::<TRANSPOSED>(
                &mut *std::ptr::from_mut(sums).cast(),
                [column(0), column(1), column(2)],
                b,
                count,
            )
        } {
            return;
        }
    }
    let (across, along) = if TRANSPOSED { (1, PANEL) } else { (PANEL, 1) };
    // With twelve sums in the sixteen registers of AVX2, the compiler would spill some to start on a later column.
    let unrolled = if V::COLUMNS == 6 && M * N == 12 { 1 } else { 4 };
    let mut done = 0;
    while done < count {
        // SAFETY: as the caller vouches.
        unsafe {
            unroll!(k in [0 1 2 3] {
                if k < unrolled {
                    let mut column = [V::zero(); M];
                    for m in 0..M {
                        column[m] = V::load(a[m].add((first + done + k) * PANEL));
                    }
                    for n in 0..N {
                        let word = V::splat(*b.add((done + k) * along + n * across));
                        for m in 0..M {
                            sums[n][m] = column[m].mul_add(word, sums[n][m]);
                        }
                    }
                }
            });
        }
        done += unrolled;
    }
}
