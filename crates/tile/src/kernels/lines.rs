//! Multiplies the lines of a ragged array by the leading part of one square matrix.

use super::convolution::MOST_TERMS;
use super::family::{Family, Job};
use super::simd::{AddTo, Isa, Solving, Vector};

/// The most doubles in a register.
const WIDEST: usize = 8;
const BAND: usize = LineMatrix::BAND;

/// A square matrix, of which a line takes as many rows and columns as it is long.
#[derive(Clone, Copy)]
pub struct LineMatrix<'a> {
    /// Row by row, in whole [bands](Self::BAND).
    pub entries: &'a [[f64; MOST_TERMS]],
    /// Whether they are zero above the diagonal.
    pub is_lower: bool,
    /// Whether the lines are multiplied by their transpose.
    pub is_transposed: bool,
}

impl LineMatrix<'_> {
    /// The rows of a line that are made together.
    pub const BAND: usize = 4;
}

/// Where the lines that are multiplied come from, and what becomes of the rows that the products go to.
#[derive(Clone, Copy)]
pub enum LineSource<'a> {
    /// They are those very rows.
    InPlace,
    /// They are the listed rows of another array, and the products replace what was there.
    Replacing(&'a [f64], &'a [u32]),
    /// The same, but the products are added.
    Adding(&'a [f64], &'a [u32]),
}

/// The `numbers` are in rows of `width`, which is a multiple of 8. Each line is a list of `rows`, up to the next of the `ends`. If the matrix is lower
/// triangular, the bits of a number do not depend on how long its line is.
pub fn multiply_lines(
    (numbers, width): (&mut [f64], usize),
    [rows, ends]: [&[u32]; 2],
    matrix: LineMatrix,
    source: LineSource,
) {
    let has = |numbers: &[f64], rows: &[u32]| {
        rows.iter().max().is_none_or(|&last| (last as usize) < numbers.len() / width)
    };
    assert!(has(numbers, rows) && width.is_multiple_of(WIDEST));
    let to = numbers.as_mut_ptr();
    let from = match source {
        LineSource::InPlace => (to.cast_const(), rows),
        LineSource::Replacing(numbers, rows) | LineSource::Adding(numbers, rows) => {
            assert!(has(numbers, rows));
            (numbers.as_ptr(), rows)
        }
    };
    let adds = matches!(source, LineSource::Adding(..));
    Family::current().run(Lines { from, to: (to, rows), adds, width, ends, matrix });
}

/// Both arrays have the rows that are listed with them.
struct Lines<'a> {
    from: (*const f64, &'a [u32]),
    to: (*mut f64, &'a [u32]),
    adds: bool,
    width: usize,
    ends: &'a [u32],
    matrix: LineMatrix<'a>,
}

impl Job for Lines<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(mut self, _: I) {
        let (lanes, mut start) = (I::Double::LANES, 0);
        for &end in self.ends {
            let (own, mut column) = (std::mem::replace(&mut start, end as usize)..end as usize, 0);
            assert!(own.len().next_multiple_of(BAND) <= MOST_TERMS.min(self.matrix.entries.len()));
            let line = [&self.from.1[own.clone()], &self.to.1[own]];
            while column < self.width {
                // SAFETY: the argument proves the features, and the rows have these columns.
                column += unsafe {
                    match (self.width - column) / lanes {
                        1 => self.multiply::<I::Double, 1>(line, column),
                        2 | 4 => self.multiply::<I::Double, 2>(line, column),
                        // With sixteen registers, the compiler would keep one of twelve sums in memory.
                        _ if I::Double::COLUMNS < 8 => self.multiply::<I::Double, 2>(line, column),
                        _ => self.multiply::<I::Double, 3>(line, column),
                    }
                };
            }
        }
    }
}

impl Lines<'_> {
    /// Takes `N` registers of each row from a `column` on, and makes [`BAND`] rows at a time. Returns how many columns that was.
    ///
    /// # Safety
    /// The CPU has the features of `V`. The line has at most [`MOST_TERMS`] rows, which exist and have those columns.
    #[inline(always)]
    unsafe fn multiply<V: Solving<Word = f64> + AddTo<f64>, const N: usize>(
        &mut self,
        [sources, line]: [&[u32]; 2],
        column: usize,
    ) -> usize {
        let LineMatrix { entries, is_lower, is_transposed } = self.matrix;
        let (across, along) = if is_transposed { (1, MOST_TERMS) } else { (MOST_TERMS, 1) };
        let at = |row: u32, nth: usize| row as usize * self.width + column + nth * V::LANES;
        let mut old = [[std::mem::MaybeUninit::<V>::uninit(); N]; MOST_TERMS];
        // SAFETY: as the caller vouches. A band lies within the matrix, and only the rows of `old` that were written are read.
        unsafe {
            for (old, &row) in old.iter_mut().zip(sources) {
                for (nth, old) in old.iter_mut().enumerate() {
                    old.write(V::load(self.from.0.add(at(row, nth))));
                }
            }
            for first in (0..line.len()).step_by(BAND) {
                let terms = match (is_lower, is_transposed) {
                    (true, false) => 0..line.len().min(first + BAND),
                    (true, true) => first..line.len(),
                    (false, _) => 0..line.len(),
                };
                let mut sums = [[V::zero(); N]; BAND];
                for term in terms {
                    let words = entries.as_flattened().as_ptr().add(first * across + term * along);
                    for (row, sums) in sums.iter_mut().enumerate() {
                        let word = V::splat(*words.add(row * across));
                        for (sum, old) in sums.iter_mut().zip(old.get_unchecked(term)) {
                            *sum = old.assume_init().mul_add(word, *sum);
                        }
                    }
                }
                for (row, sums) in sums.iter().enumerate() {
                    if let Some(&row) = line.get(first + row) {
                        for (nth, sum) in sums.iter().enumerate() {
                            let to = self.to.0.add(at(row, nth));
                            if self.adds { sum.add_to(to, 1.0) } else { sum.store(to) }
                        }
                    }
                }
            }
        }
        N * V::LANES
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use itertools::{Itertools, iproduct};

    use super::super::family::UNDER_TEST;
    use super::*;

    #[test]
    fn every_family_agrees_with_the_definition() {
        let (rows, ends) = ((0..61).map(|nth| nth * 7 % 61).collect_vec(), [1, 1, 41, 48, 61]);
        for (family, width, is_lower, is_transposed) in
            iproduct!(Family::available(), [8, 16, 40, 48], [false, true], [false, true])
        {
            UNDER_TEST.set(Some(family));
            let entry =
                |r: usize, c: usize| if is_lower && c > r { 0.0 } else { ((3 * r + c) % 7) as f64 - 2.0 };
            let entries = &from_fn::<_, MOST_TERMS, _>(|r| from_fn(|c| entry(r, c)));
            let old = (0..rows.len() * width).map(|nth| (nth % 13) as f64).collect_vec();
            let (matrix, others) = (LineMatrix { entries, is_lower, is_transposed }, (0..61).collect_vec());
            let product = |rows: &[u32], source| {
                let mut new = old.clone();
                multiply_lines((&mut new, width), [rows, &ends], matrix, source);
                new
            };
            let new = product(&rows, LineSource::InPlace);
            let [replaced, added] = [LineSource::Replacing(&old, &rows), LineSource::Adding(&old, &rows)]
                .map(|it| product(&others, it));
            for (start, end) in [0].into_iter().chain(ends).tuple_windows() {
                let line = &rows[start as usize..end as usize];
                for (r, vector) in iproduct!(0..line.len(), 0..width) {
                    let at = |nth: usize| line[nth] as usize * width + vector;
                    let term = |c| old[at(c)] * if is_transposed { entry(c, r) } else { entry(r, c) };
                    assert_eq!(new[at(r)], (0..line.len()).map(term).sum::<f64>());
                    let other = (start as usize + r) * width + vector;
                    assert_eq!([replaced[other], added[other] - old[other]], [new[at(r)]; 2]);
                }
            }
        }
    }
}
