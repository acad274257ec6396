//! The lower half of a small matrix, in memory that serves one matrix after another.
//!
//! A [`Dense`] tile is allocated, cleared and sealed for each matrix, which at order 176 takes as long as its factor does.

use std::ops::{Deref, DerefMut};

use super::family::{Family, Job};
use super::prefetch::Ahead;
use super::real::weighted_sum;
use super::simd::Isa;
use super::squares::multiply;
use super::triangular::{factor, substitute};
use crate::{BLANK, Dense, PANEL, Pivot, Square, vectorized};

/// Sixteen entries of a vector, or a column of a panel.
type Column = [f64; PANEL];

/// Aligned squares, whose memory is kept when they become fewer.
#[derive(Default)]
pub struct Squares {
    memory: Option<Dense>,
    count: usize,
}

impl Squares {
    /// Makes them so many. Their entries are then arbitrary.
    pub fn resize(&mut self, count: usize) -> &mut [Square] {
        if self.memory.as_ref().is_none_or(|it| it.cols() < count * PANEL) {
            self.memory = Some(Dense::zeros(PANEL, count.max(1) * PANEL));
        }
        self.count = count;
        self
    }

    /// Makes them so many squares of zeros.
    pub fn clear(&mut self, count: usize) -> &mut [Square] {
        self.resize(count).fill(BLANK);
        self
    }
}

impl Deref for Squares {
    type Target = [Square];

    #[inline]
    fn deref(&self) -> &[Square] {
        self.memory.as_ref().map_or(&[], |it| &it.squares(0)[..self.count])
    }
}

impl DerefMut for Squares {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Square] {
        self.memory.as_mut().map_or(&mut [], |it| &mut it.squares_mut(0)[..self.count])
    }
}

/// A symmetric matrix, or after [`Self::cholesky`] its factor `L`. A panel reaches to the end of its diagonal square.
///
/// A *row* is one panel of another matrix. If it has fewer squares than this has panels, the leading part of this is used.
/// *Vectors* lie one after another, each with a column for every panel. Their padding is zero.
#[derive(Default)]
pub struct Lower {
    order: usize,
    /// Each panel has room for a square for every panel, so that those of a column are evenly spaced.
    squares: Squares,
    /// Of the factor's diagonal.
    reciprocals: Vec<Column>,
}

impl Lower {
    /// Becomes the matrix of this order whose panels `fill` writes, as for [`Dense::from_panels`].
    pub fn fill(&mut self, order: usize, mut fill: impl FnMut(usize, &mut [Column])) {
        let panels = order.div_ceil(PANEL);
        self.order = order;
        for (p, panel) in self.squares.resize(panels * panels).chunks_mut(panels).enumerate() {
            Self::fill_panel(order, &mut panel[..=p], |columns| fill(p, columns));
        }
    }

    /// Writes one panel of such a matrix by itself, and clears its padding.
    pub fn fill_panel(order: usize, panel: &mut [Square], fill: impl FnOnce(&mut [Column])) {
        let columns = panel.as_flattened_mut();
        let (columns, padding) = columns.split_at_mut(order.min(columns.len()));
        fill(columns);
        if !padding.is_empty() {
            columns.iter_mut().for_each(|column| column[order % PANEL..].fill(0.0));
            padding.fill([0.0; PANEL]);
        }
    }

    /// Becomes a `multiple` of an `other` matrix, but with this `diagonal`.
    pub fn fill_from(&mut self, other: &Self, multiple: f64, diagonal: impl Fn(usize) -> f64) {
        self.fill(other.order, |p, columns| {
            let from = other.panel(p).as_flattened().as_flattened();
            vectorized(
                #[inline(always)]
                || {
                    columns
                        .as_flattened_mut()
                        .iter_mut()
                        .zip(from)
                        .for_each(|(to, from)| *to = multiple * from)
                },
            );
            (p * PANEL..columns.len()).for_each(|index| columns[index][index % PANEL] = diagonal(index));
        });
    }

    /// How many panels it has.
    #[inline]
    pub fn panels(&self) -> usize {
        self.order.div_ceil(PANEL)
    }

    #[inline]
    fn panel(&self, p: usize) -> &[Square] {
        &self.squares[p * self.panels()..][..=p]
    }

    /// Replaces the matrix by its factor. After an error the entries are arbitrary.
    pub fn cholesky(&mut self) -> Result<(), Pivot> {
        Family::current().run(Cholesky(self))
    }

    /// The reciprocals of the factor's diagonal.
    pub fn reciprocals(&self) -> &[f64] {
        &self.reciprocals.as_flattened()[..self.order]
    }

    /// Multiplies each vector by `inv(L)`.
    pub fn forward(&self, vectors: &mut [Column]) {
        vectorized(
            #[inline(always)]
            || {
                for (p, reciprocals) in self.reciprocals.iter().enumerate() {
                    let (before, diagonal) = self.panel(p).as_flattened().split_at(p * PANEL);
                    for vector in vectors.chunks_mut(self.panels()) {
                        let known = weighted_sum(before, vector[..p].as_flattened());
                        let mut rest = less_multiple(vector[p], &known, 1.0);
                        super::unroll!(k in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                            vector[p][k] = rest[k] * reciprocals[k];
                            rest = less_multiple(rest, &diagonal[k], vector[p][k]);
                        });
                    }
                }
            },
        );
    }

    /// Writes the panel of `inv(L)` that has as many squares as the `row`.
    pub fn invert(&self, row: &mut [Square]) {
        row.fill(BLANK);
        let diagonal = row.last_mut().expect("a row has a square");
        (0..PANEL).for_each(|k| diagonal[k][k] = 1.0);
        self.solve(row);
    }

    /// Multiplies a row by `inv(L)`.
    pub fn solve(&self, row: &mut [Square]) {
        Family::current().run(Solve::<false> { l: self, row });
    }

    /// Multiplies a row by `inv(L)'`.
    pub fn solve_transposed(&self, row: &mut [Square]) {
        Family::current().run(Solve::<true> { l: self, row });
    }

    /// Writes the `product` of a row with the symmetric matrix.
    pub fn multiply(&self, row: &[Square], product: &mut [Square]) {
        Family::current().run(Multiply { matrix: self, row, product });
    }

    /// The `columns` of a panel, or a multiple of four of them, times a `vector`.
    #[inline(always)]
    pub fn panel_times(columns: &[Column], vector: &[f64]) -> Column {
        weighted_sum(columns, vector)
    }
}

#[inline(always)]
fn less_multiple(mut sum: Column, column: &Column, weight: f64) -> Column {
    for lane in 0..PANEL {
        sum[lane] -= column[lane] * weight;
    }
    sum
}

struct Cholesky<'a>(&'a mut Lower);

impl Job for Cholesky<'_> {
    type Output = Result<(), Pivot>;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Self::Output {
        let (panels, Lower { order, squares, reciprocals }) = (self.0.panels(), self.0);
        let idle = &mut Ahead::default();
        reciprocals.clear();
        for p in 0..panels {
            let (l, panel) = squares.split_at_mut(p * panels);
            solve_transposed(isa, (l, panels), reciprocals, &mut panel[..p]);
            let (before, rest) = panel.split_at_mut(p);
            multiply::<I, true>(isa, (&mut rest[0], -1.0), before, (before, 1), idle);
            let factored = factor(&mut rest[0], PANEL.min(*order - p * PANEL));
            reciprocals.push(factored.map_err(|row| Pivot { index: p * PANEL + row })?);
        }
        Ok(())
    }
}

#[inline(always)]
fn solve_transposed<I: Isa>(
    isa: I,
    (l, panels): (&[Square], usize),
    reciprocals: &[Column],
    row: &mut [Square],
) {
    for j in 0..row.len() {
        let (before, rest) = row.split_at_mut(j);
        multiply::<I, true>(isa, (&mut rest[0], -1.0), before, (&l[j * panels..], 1), &mut Ahead::default());
        substitute::<I, f64, true>(isa, &mut rest[0], &l[j * panels + j], &reciprocals[j]);
    }
}

struct Solve<'a, const TRANSPOSED: bool> {
    l: &'a Lower,
    row: &'a mut [Square],
}

impl<const TRANSPOSED: bool> Job for Solve<'_, TRANSPOSED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let (l, panels, reciprocals) = (&*self.l.squares, self.l.panels(), &self.l.reciprocals);
        if TRANSPOSED {
            return solve_transposed(isa, (l, panels), reciprocals, self.row);
        }
        for j in (0..self.row.len()).rev() {
            let (upto, after) = self.row.split_at_mut(j + 1);
            let below = (l.get((j + 1) * panels + j..).unwrap_or_default(), panels);
            multiply::<I, false>(isa, (&mut upto[j], -1.0), after, below, &mut Ahead::default());
            substitute::<I, f64, false>(isa, &mut upto[j], &l[j * panels + j], &reciprocals[j]);
        }
    }
}

struct Multiply<'a> {
    matrix: &'a Lower,
    row: &'a [Square],
    product: &'a mut [Square],
}

impl Job for Multiply<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let (squares, panels, idle) = (&*self.matrix.squares, self.matrix.panels(), &mut Ahead::default());
        for (j, square) in self.product.iter_mut().enumerate() {
            let (upto, after) = self.row.split_at(j + 1);
            *square = BLANK;
            multiply::<I, true>(isa, (square, 1.0), upto, (&squares[j * panels..], 1), idle);
            let below = (squares.get((j + 1) * panels + j..).unwrap_or_default(), panels);
            multiply::<I, false>(isa, (square, 1.0), after, below, idle);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(r: usize, c: usize) -> f64 {
        (-(r.abs_diff(c) as f64) / 5.0).exp()
    }

    /// One piece of memory serves all the orders, so each finds the entries of another there.
    #[test]
    fn it_whitens_and_solves_at_any_order() {
        let [mut matrix, mut factor] = <[Lower; 2]>::default();
        for order in [70, 1, 48, 21, 16, 3] {
            matrix.fill(order, |p, columns| {
                let column = |c| std::array::from_fn(|lane| entry(p * PANEL + lane, c));
                columns.iter_mut().enumerate().for_each(|(c, lanes)| *lanes = column(c));
            });
            factor.fill_from(&matrix, 4.0, |_| 4.0);
            factor.cholesky().unwrap();
            let (panels, truth) = (matrix.panels(), |index: usize| (index as f64).cos());
            let mut vector = vec![[0.0; PANEL]; panels];
            for (r, side) in vector.as_flattened_mut()[..order].iter_mut().enumerate() {
                *side = (0..order).map(|c| 4.0 * entry(r, c) * truth(c)).sum();
            }
            factor.forward(&mut vector);
            let mut row = vec![BLANK; panels];
            row.as_flattened_mut().iter_mut().zip(vector.as_flattened()).for_each(|(to, &from)| to[3] = from);
            factor.solve(&mut row);
            assert!((0..order).all(|c| (row.as_flattened()[c][3] - truth(c)).abs() < 1e-12), "{order}");

            for p in 0..panels {
                let (mut inverse, mut whitened) = (vec![BLANK; p + 1], vec![BLANK; p + 1]);
                factor.invert(&mut inverse);
                matrix.multiply(&inverse, &mut whitened);
                factor.solve_transposed(&mut whitened);
                for (c, lane) in itertools::iproduct!(0..(p + 1) * PANEL, 0..PANEL) {
                    let expected = 0.25 * f64::from(c == p * PANEL + lane && c < order);
                    assert!((whitened.as_flattened()[c][lane] - expected).abs() < 1e-12, "{order}");
                }
            }
        }
    }
}
