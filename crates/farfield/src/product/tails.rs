//! The high degrees of a Chebyshev expansion, between it and its sites, in single precision.
//!
//! They meet only a coupling's small entries, so a [narrowed](super::narrowing) operator needs few of their bits. The polynomials are rounded
//! differently on the way up and on the way down, so that this rounding is not symmetric either, and the check measures it (Lemma 5).

use std::array::from_fn;
use std::ops::Range;

use geometry::Sites;
use itertools::Itertools;
use tile::{Aligned, Doubles, PANEL, Strided, add_matrix_product_in_single};

use super::basis::Basis;
use super::expansion::{Expansion, Space};
use super::staircase::Staircase;
use crate::{Frame, MAX_ORDER};

/// The sites whose polynomials are computed at once.
const BATCH: usize = 64;
/// On the way down, the polynomials along each axis are multiplied by this before they are rounded.
const DETUNING: f64 = 1.25;

/// Takes vectors to single and back, each in units of its usual size.
#[derive(Default)]
pub(super) struct Units {
    /// They are powers of two. None if nothing may be single.
    pub sizes: Vec<f64>,
    inverses: Vec<f64>,
}

impl Units {
    pub fn new(sizes: Vec<f64>) -> Self {
        Self { inverses: sizes.iter().map(|size| size.recip()).collect(), sizes }
    }

    /// The singles from one row to the next.
    pub fn stride(&self) -> usize {
        self.sizes.len().next_multiple_of(PANEL)
    }

    /// Room for so many rows of singles.
    pub fn zeros(&self, rows: usize) -> Doubles {
        Doubles::zeros(rows * self.stride() / 2)
    }

    /// Writes some rows in single.
    #[inline(always)]
    pub fn narrow(&self, from: &[f64], to: &mut [f32]) {
        for (from, to) in from.chunks_exact(self.sizes.len()).zip(to.chunks_exact_mut(self.stride())) {
            let chunks = to.as_chunks_mut::<8>().0.iter_mut().zip(from.as_chunks::<8>().0);
            for ((to, from), inverses) in chunks.zip(self.inverses.as_chunks::<8>().0) {
                *to = from_fn(|lane| (from[lane] * inverses[lane]) as f32);
                // Or the compiler would make vectors across the chunks, which it would have to gather.
                std::hint::black_box(());
            }
        }
    }

    /// Adds some rows of singles, times a factor.
    #[inline(always)]
    fn widen(&self, (from, factor): (&[f32], f64), to: &mut [f64]) {
        for (from, to) in from.chunks_exact(self.stride()).zip(to.chunks_exact_mut(self.sizes.len())) {
            let chunks = to.as_chunks_mut::<8>().0.iter_mut().zip(from.as_chunks::<8>().0);
            for ((to, from), sizes) in chunks.zip(self.sizes.as_chunks::<8>().0) {
                *to = from_fn(|lane| to[lane] + f64::from(from[lane]) * (factor * sizes[lane]));
                std::hint::black_box(());
            }
        }
    }
}

/// The degrees of one expansion beyond a head, which stays in double.
pub(super) struct Tail<'a> {
    head: Staircase,
    units: &'a Units,
    orders: [usize; 2],
    /// For each line that reaches beyond the head, from the last: its degree, its degrees there, and the first of those rows.
    lines: Vec<(usize, Range<usize>, usize)>,
}

impl<'a> Tail<'a> {
    pub fn new(degrees: Staircase, (head, units): (Staircase, &'a Units)) -> Self {
        let ([length, lines, _], starts) = (degrees.orders(), degrees.starts());
        let line = |j: usize| {
            let first = head.length([j, 0]);
            (j, first..(starts[j + 1] - starts[j]) as usize, starts[j] as usize + first)
        };
        let all = (0..lines).rev().map(line).filter(|line| !line.1.is_empty());
        Self { head, units, orders: [length, lines], lines: all.collect_vec() }
    }

    /// As [`Expansion::add_sites`].
    pub fn add_sites(
        &self,
        moments: &mut Expansion,
        (frame, space): (&Frame, Space),
        (sites, range): (&Sites, Range<usize>),
        x: &[f64],
    ) {
        let mut head = Expansion::zeros(self.head, space);
        head.add_sites(frame, (sites, range.clone()), x);
        moments.add(head.view());
        let (units, stride) = (self.units, self.units.stride());
        let [mut sums, mut rows] = [self.len(), BATCH].map(|rows| units.zeros(rows));
        let (sums, rows) = (bytemuck::cast_slice_mut(&mut sums), bytemuck::cast_slice_mut(&mut rows));
        let mut products = Doubles::zeros(self.len() * BATCH / 2);
        tile::vectorized(
            #[inline(always)]
            || {
                for (batch, x) in range.clone().step_by(BATCH).zip(x.chunks(BATCH * space.width)) {
                    let products = self.polynomials(
                        (frame, 1.0),
                        (sites, batch..range.end.min(batch + BATCH)),
                        &mut products,
                    );
                    units.narrow(x, rows);
                    add_matrix_product_in_single(
                        sums,
                        products,
                        &rows[..x.len() / space.width * stride],
                        stride,
                    );
                }
                for (singles, doubles) in self.runs(space.width) {
                    units.widen((&sums[singles], 1.0), &mut moments.numbers[doubles]);
                }
            },
        );
    }

    /// As [`Expansion::evaluate`].
    pub fn evaluate(
        &self,
        polynomial: &Expansion,
        (frame, space): (&Frame, Space),
        (sites, range): (&Sites, Range<usize>),
        y: &mut [f64],
    ) {
        Expansion::truncated(polynomial.view(), self.head, space).evaluate(frame, (sites, range.clone()), y);
        let (units, stride) = (self.units, self.units.stride());
        let [mut terms, mut rows] = [self.len(), BATCH].map(|rows| units.zeros(rows));
        let (terms, rows): (&mut [f32], &mut [f32]) =
            (bytemuck::cast_slice_mut(&mut terms), bytemuck::cast_slice_mut(&mut rows));
        let mut products = Doubles::zeros(self.len() * BATCH / 2);
        tile::vectorized(
            #[inline(always)]
            || {
                for (singles, doubles) in self.runs(space.width) {
                    units.narrow(&polynomial.numbers[doubles], &mut terms[singles]);
                }
                for (batch, y) in range.clone().step_by(BATCH).zip(y.chunks_mut(BATCH * space.width)) {
                    let products = self.polynomials(
                        (frame, DETUNING),
                        (sites, batch..range.end.min(batch + BATCH)),
                        &mut products,
                    );
                    let rows = &mut rows[..y.len() / space.width * stride];
                    rows.fill(0.0);
                    add_matrix_product_in_single(rows, products.transposed(), terms, stride);
                    units.widen((rows, 1.0 / (DETUNING * DETUNING)), y);
                }
            },
        );
    }

    fn len(&self) -> usize {
        self.lines.iter().map(|line| line.1.len()).sum()
    }

    /// The numbers of each line, among the tail's singles and in the expansion.
    #[inline(always)]
    fn runs(&self, width: usize) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        self.lines.iter().scan(0, move |end, (_, degrees, first)| {
            let singles = std::mem::replace(end, *end + degrees.len() * self.units.stride())..*end;
            Some((singles, first * width..(first + degrees.len()) * width))
        })
    }

    /// Its polynomials at a batch of sites, a row for each, with those along each axis times a factor.
    #[inline(always)]
    fn polynomials<'b>(
        &self,
        (frame, factor): (&Frame, f64),
        (sites, range): (&Sites, Range<usize>),
        room: &'b mut [f64],
    ) -> Strided<'b, f32> {
        let mut along = Aligned([[[0.0_f32; BATCH]; MAX_ORDER]; 2]);
        for (axis, along) in along.0.iter_mut().enumerate() {
            let mut rows = along[..self.orders[axis]].iter_mut();
            Basis::Chebyshev.visit(
                &frame.units::<BATCH>(axis, sites, range.clone()),
                self.orders[axis],
                #[inline(always)]
                |terms| {
                    *rows.next().expect("there is a row for each") =
                        from_fn(|site| (factor * terms[site]) as f32)
                },
            );
        }
        let room: &mut [f32] = bytemuck::cast_slice_mut(room);
        let mut products = room.as_chunks_mut::<BATCH>().0.iter_mut();
        for (j, degrees, _) in &self.lines {
            let later = along.0[1][*j];
            for (first, product) in along.0[0][degrees.clone()].iter().zip(&mut products) {
                *product = from_fn(|site| first[site] * later[site]);
                std::hint::black_box(());
            }
        }
        Strided::by_rows(room, BATCH)
    }
}
