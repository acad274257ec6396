//! A square array of squares, in double or single, in which several rows take the same update at once.
//!
//! The [micro-kernel](super::block) of the tiles wants a band of evenly spaced panels. A regression has bands of one
//! to six rows that lie anywhere.

use std::ops::Range;

use super::real::{Real, SquareOf};
use super::simd::{AddTo, Isa, Vector};
use super::triangular::substitute;
use super::{SQUARE, unroll};
use crate::PANEL;

/// The most rows that are updated together.
pub(super) const MOST_ROWS: usize = 6;

pub(super) struct Rows<'a, T> {
    squares: &'a mut [SquareOf<T>],
    /// Squares in a row.
    side: usize,
}

impl<'a, T: Real> Rows<'a, T> {
    #[inline(always)]
    pub fn new(squares: &'a mut [SquareOf<T>], side: usize) -> Self {
        Self { squares, side }
    }

    #[inline(always)]
    pub fn at(&mut self, row: usize, column: usize) -> &mut SquareOf<T> {
        &mut self.squares[row * self.side + column]
    }

    /// For each `i` of `rows` and `k` of `terms`, takes `[i][k] [pivot][k]'` off square `[i][j]` if `TRANSPOSED`, or
    /// else `[i][k] [k][pivot]`.
    #[inline(always)]
    pub fn subtract<I: Isa, const TRANSPOSED: bool>(
        &mut self,
        _: I,
        rows: &[usize],
        (j, pivot): (usize, usize),
        terms: Range<usize>,
    ) {
        if terms.is_empty() {
            return;
        }
        let (side, lanes, start) = (self.side, T::Vector::<I>::LANES, self.squares.as_mut_ptr().cast::<T>());
        assert!(j.max(pivot).max(terms.end - 1) < side && side * side <= self.squares.len());
        assert!(rows.iter().all(|&row| (row + 1) * side <= self.squares.len()));
        let at = |row: usize, column: usize| start.wrapping_add((row * side + column) * SQUARE);
        let (b, step) = if TRANSPOSED { (at(pivot, terms.start), 1) } else { (at(terms.start, pivot), side) };
        let run = Run { b, step, squares: terms.len(), to_target: j as isize - terms.start as isize };
        let vector =
            |nth: usize| at(rows[nth * lanes / PANEL], terms.start).wrapping_add(nth * lanes % PANEL);
        let (mut done, count) = (0, rows.len() * PANEL / lanes);
        while done < count {
            // SAFETY: the argument proves the features, and the assertions show that every square is in the array.
            done += unsafe {
                match count - done {
                    1 => run.subtract::<T::Vector<I>, 1, TRANSPOSED>([vector(done)]),
                    2 | 4 => run.subtract::<T::Vector<I>, 2, TRANSPOSED>([vector(done), vector(done + 1)]),
                    _ => run.subtract::<T::Vector<I>, 3, TRANSPOSED>([0, 1, 2].map(|nth| vector(done + nth))),
                }
            };
        }
    }

    /// Solves square `j` of each of the `rows` against the diagonal square `[j][j]`, which lies in an earlier row.
    #[inline(always)]
    pub fn solve<I: Isa, const TRANSPOSED: bool>(
        &mut self,
        isa: I,
        rows: &[usize],
        j: usize,
        reciprocals: &[T; PANEL],
    ) {
        for &row in rows {
            let (earlier, later) = self.squares.split_at_mut(row * self.side);
            substitute::<I, T, TRANSPOSED>(isa, &mut later[j], &earlier[j * (self.side + 1)], reciprocals);
        }
    }
}

/// The right-hand squares of a product.
struct Run<T> {
    b: *const T,
    /// Squares from one to the next.
    step: usize,
    squares: usize,
    /// Squares from the start of a left-hand run to the square that takes the product.
    to_target: isize,
}

impl<T: Real> Run<T> {
    /// Updates the `M` vectors of rows whose runs start at `a`, and returns `M`.
    ///
    /// # Safety
    /// The CPU has the features of `V`, and all the squares are valid.
    #[inline(always)]
    unsafe fn subtract<V: AddTo<T, Word = T>, const M: usize, const TRANSPOSED: bool>(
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

    /// Safety is as for [`Self::subtract`].
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    unsafe fn by_columns<V: AddTo<T, Word = T>, const M: usize, const N: usize, const TRANSPOSED: bool>(
        &self,
        a: [*mut T; M],
    ) {
        let (across, along) = if TRANSPOSED { (1, PANEL) } else { (PANEL, 1) };
        for c in (0..PANEL / N).map(|part| part * N) {
            // SAFETY: every offset stays within the squares of the two runs, or of the target.
            unsafe {
                let mut sums = [[V::zero(); M]; N];
                for square in 0..self.squares {
                    let b = self.b.add(square * self.step * SQUARE + c * across);
                    for first in (0..PANEL / 4).map(|part| part * 4) {
                        unroll!(k in [0 1 2 3] {
                            let mut column = [V::zero(); M];
                            for m in 0..M {
                                column[m] = V::load(a[m].add(square * SQUARE + (first + k) * PANEL));
                            }
                            for n in 0..N {
                                let word = V::splat(*b.add((first + k) * along + n * across));
                                for m in 0..M {
                                    sums[n][m] = column[m].mul_add(word, sums[n][m]);
                                }
                            }
                        });
                    }
                }
                for n in 0..N {
                    for m in 0..M {
                        sums[n][m].add_to(
                            a[m].offset(self.to_target * SQUARE as isize).add((c + n) * PANEL),
                            -T::ONE,
                        );
                    }
                }
            }
        }
    }
}
