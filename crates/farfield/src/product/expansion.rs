//! Vectors on a cluster, as sums against polynomials, and the transpose of each step.
//!
//! The *moments* of `x` are `sum_i x_i P_j(u_i) P_k(v_i) P_l(w_i)`, for the polynomials of a [`Basis`]. Those below any orders
//! give the weights that interpolation puts on the nodes of those orders, and the moments in any frame further out, both
//! exactly. On the way back the same arrays hold a polynomial's *coefficients*.

use std::ops::Range;

use geometry::Sites;
use tile::{Doubles, Strided, add_matrix_product};

use super::basis::{Basis, CHEBYSHEV};
use crate::interpolation::chebyshev::rule;
use crate::{Frame, MAX_ORDER, Orders, rank};

/// The sites whose polynomials are computed at once.
const BATCH: usize = 32;
/// A triangular matrix is multiplied in bands of this many rows.
const BAND: usize = 6;
/// Shorter rows do not fill a register.
const SHORTEST_ROW: usize = 8;

/// What all the expansions of one operator have in common.
#[derive(Clone, Copy)]
pub(super) struct Space {
    /// The numbers in a row.
    pub width: usize,
    pub basis: Basis,
}

/// Towards the nodes, or back towards the sites.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Up,
    Down,
}

/// The orders and the numbers of an expansion.
pub(super) type View<'a> = (Orders, &'a [f64]);

/// For each index below some orders, a number for each vector.
pub(super) struct Expansion {
    pub orders: Orders,
    width: usize,
    basis: Basis,
    pub numbers: Doubles,
}

/// The polynomials at a batch of sites, a row for each index.
#[derive(Default)]
struct AtSites {
    /// Along each axis.
    along: [Vec<[f64; BATCH]>; 3],
    /// Their products over all axes. With few vectors, over all but the first.
    products: Doubles,
}

impl Expansion {
    pub fn zeros(orders: Orders, Space { width, basis }: Space) -> Self {
        Self { orders, width, basis, numbers: Doubles::zeros(rank(orders) * width) }
    }

    fn space(&self) -> Space {
        Space { width: self.width, basis: self.basis }
    }

    /// Adds the moments of `x`, which has a row for each of these sites.
    ///
    /// Few vectors make too short a row for a matrix product, so then the later axes join the row.
    pub fn add_sites(&mut self, frame: &Frame, (sites, range): (&Sites, Range<usize>), x: &[f64]) {
        let (width, mut at, mut rows) = (self.width, AtSites::default(), Vec::new());
        for (batch, x) in range.clone().step_by(BATCH).zip(x.chunks(BATCH * width)) {
            self.polynomials(frame, sites, batch..range.end.min(batch + BATCH), &mut at);
            if width >= SHORTEST_ROW {
                add_matrix_product(&mut self.numbers, Strided::by_rows(&at.products, BATCH), x, width);
                continue;
            }
            let (inner, row) = (at.products.as_chunks::<BATCH>().0, self.numbers.len() / self.orders[0]);
            rows.resize(x.len() / width * row, 0.0);
            for (site, (row, x)) in rows.chunks_exact_mut(row).zip(x.chunks_exact(width)).enumerate() {
                for (vector, x) in x.iter().enumerate() {
                    inner
                        .iter()
                        .enumerate()
                        .for_each(|(nth, terms)| row[nth * width + vector] = terms[site] * x);
                }
            }
            add_matrix_product(
                &mut self.numbers,
                Strided::by_rows(at.along[0].as_flattened(), BATCH),
                &rows,
                row,
            );
        }
    }

    /// Adds the polynomial's values at these sites to `y`.
    pub fn evaluate(&self, frame: &Frame, (sites, range): (&Sites, Range<usize>), y: &mut [f64]) {
        let (width, mut at, mut rows) = (self.width, AtSites::default(), Doubles::default());
        for (batch, y) in range.clone().step_by(BATCH).zip(y.chunks_mut(BATCH * width)) {
            self.polynomials(frame, sites, batch..range.end.min(batch + BATCH), &mut at);
            if width >= SHORTEST_ROW {
                add_matrix_product(
                    y,
                    Strided::by_rows(&at.products, BATCH).transposed(),
                    &self.numbers,
                    width,
                );
                continue;
            }
            let (inner, row) = (at.products.as_chunks::<BATCH>().0, self.numbers.len() / self.orders[0]);
            rows.reuse(row * BATCH).fill(0.0);
            let coefficients = Strided::by_rows(&self.numbers, row).transposed();
            add_matrix_product(&mut rows, coefficients, at.along[0].as_flattened(), BATCH);
            for vector in 0..width {
                let mut sums = [0.0; BATCH];
                // The small terms first.
                for (terms, row) in
                    inner.iter().zip(rows.as_chunks::<BATCH>().0[vector..].iter().step_by(width)).rev()
                {
                    (0..BATCH).for_each(|site| sums[site] += terms[site] * row[site]);
                }
                y[vector..].iter_mut().step_by(width).zip(sums).for_each(|(y, sum)| *y += sum);
            }
        }
    }

    fn polynomials(&self, frame: &Frame, sites: &Sites, range: Range<usize>, at: &mut AtSites) {
        let first = if self.width < SHORTEST_ROW { 1 } else { self.orders[0] };
        let products =
            at.products.reuse(first * self.orders[1] * self.orders[2] * BATCH).as_chunks_mut::<BATCH>().0;
        tile::vectorized(
            #[inline(always)]
            || {
                for (axis, along) in at.along.iter_mut().enumerate() {
                    along.resize(self.orders[axis], [1.0; BATCH]);
                    if along.len() > 1 {
                        self.basis.evaluate(&frame.units(axis, sites, range.clone()), along);
                    }
                }
                let mut products = products.iter_mut();
                for a in &at.along[0][..first] {
                    for b in &at.along[1] {
                        for (c, product) in at.along[2].iter().zip(&mut products) {
                            let mut terms = [0.0; BATCH];
                            for site in 0..BATCH {
                                terms[site] = a[site] * b[site] * c[site];
                            }
                            *product = terms;
                        }
                    }
                }
            },
        );
    }

    pub fn view(&self) -> View<'_> {
        (self.orders, &self.numbers)
    }

    /// Adds another, at the indices that both have.
    pub fn add(&mut self, (orders, numbers): View) {
        let shared = [0, 1, 2].map(|axis| self.orders[axis].min(orders[axis]));
        // Where the last axes agree, two axes make one run.
        let (rows, run) = match self.orders[2] == orders[2] {
            true => (1, shared[1] * shared[2] * self.width),
            false => (shared[1], shared[2] * self.width),
        };
        for (i, j) in itertools::iproduct!(0..shared[0], 0..rows) {
            let [own, its] = [self.orders, orders].map(|orders| (i * orders[1] + j) * orders[2] * self.width);
            super::add(&mut self.numbers[own..][..run], &numbers[its..][..run]);
        }
    }

    /// The numbers of an expansion at the indices below these orders.
    pub fn truncated(whole: View, orders: Orders, space: Space) -> Doubles {
        let mut part = Self::zeros(orders, space);
        part.add(whole);
        part.numbers
    }

    /// The weights of the nodes of these orders, from moments that have at least those.
    pub fn at_nodes(moments: View, orders: Orders, space: Space) -> Doubles {
        // One matrix for both steps would spread the rounding of the highest degrees over all of them.
        let converted = (space.basis == Basis::Powers).then(|| {
            let mut converted = Self::zeros(orders, space);
            converted.add_transformed(
                moments,
                [Matrix::Lower(CHEBYSHEV.as_flattened(), MAX_ORDER); 3],
                Way::Up,
            );
            converted
        });
        let (mut weights, moments) =
            (Self::zeros(orders, space), converted.as_ref().map_or(moments, Self::view));
        weights.add_transformed(
            moments,
            orders.map(|order| Matrix::Full(&rule(order).coefficients)),
            Way::Up,
        );
        weights.numbers
    }

    /// Adds the coefficients of the polynomial that has these values at its nodes.
    pub fn add_values(&mut self, values: View) {
        let matrices = values.0.map(|order| Matrix::Full(&rule(order).coefficients));
        if self.basis == Basis::Chebyshev {
            return self.add_transformed(values, matrices, Way::Down);
        }
        let mut series = Self::zeros(values.0, self.space());
        series.add_transformed(values, matrices, Way::Down);
        self.add_transformed(
            series.view(),
            [Matrix::Lower(CHEBYSHEV.as_flattened(), MAX_ORDER); 3],
            Way::Down,
        );
    }

    /// Adds moments from an inner frame to these in an outer, or coefficients from the outer to these in the inner.
    /// The inner have at least the orders of the outer.
    pub fn add_across(&mut self, other: View, [outer, inner]: [&Frame; 2], way: Way) {
        let orders = if way == Way::Up { self.orders } else { other.0 };
        let matrices = [0, 1, 2].map(|axis| self.basis.shifted(orders[axis], outer.place(inner, axis)));
        self.add_transformed(other, [0, 1, 2].map(|axis| Matrix::Lower(&matrices[axis], orders[axis])), way);
    }

    /// Applies a square matrix along each axis on the way up, and its transpose on the way down. Only the source has
    /// more orders than the matrices on the way up, and only the result on the way down. So the last axis goes first
    /// on the way up and last on the way down, and nothing need be copied to cut it short or to pad it.
    fn add_transformed(&mut self, source: View, matrices: [Matrix; 3], way: Way) {
        let orders = if way == Way::Up { self.orders } else { source.0 };
        let axes = if way == Way::Up { [2, 1, 0] } else { [0, 1, 2] };
        let mut axes = axes
            .into_iter()
            .filter(|&axis| axis == 0 || source.0[axis].max(self.orders[axis]) > 1)
            .peekable();
        let mut latest: Option<Self> = None;
        while let Some(axis) = axes.next() {
            let from = latest.as_ref().map_or(source, Self::view);
            if axes.peek().is_none() {
                return self.add_along(from, (orders, axis), matrices[axis], way);
            }
            let mut next = Self::zeros(orders, self.space());
            next.add_along(from, (orders, axis), matrices[axis], way);
            latest = Some(next);
        }
    }

    /// One such step, at the indices below `orders`. After the axis, both have just those.
    fn add_along(
        &mut self,
        (from, numbers): View,
        (orders, axis): (Orders, usize),
        matrix: Matrix,
        way: Way,
    ) {
        let (order, row) = (orders[axis], orders[axis + 1..].iter().product::<usize>() * self.width);
        let before = [0, 1].map(|outer| if outer < axis { orders[outer] } else { 1 });
        for (i, j) in itertools::iproduct!(0..before[0], 0..before[1]) {
            let [own, its] = [self.orders, from].map(|orders| (i * orders[1] + j) * orders[2] * self.width);
            let (to, from) = (&mut self.numbers[own..][..order * row], &numbers[its..][..order * row]);
            matrix.add_product(to, from, [order, row], way);
        }
    }
}

/// A square matrix, row by row.
#[derive(Clone, Copy)]
enum Matrix<'a> {
    Full(&'a [f64]),
    /// With zeros above the diagonal, and rows that start this far apart.
    Lower(&'a [f64], usize),
}

impl Matrix<'_> {
    /// Of the matrix on the way up, and of its transpose on the way down.
    fn add_product(self, to: &mut [f64], from: &[f64], [order, row]: [usize; 2], way: Way) {
        let (entries, stride, band) = match self {
            Self::Full(entries) => (entries, order, order),
            Self::Lower(entries, stride) => (entries, stride, if row < SHORTEST_ROW { order } else { BAND }),
        };
        for (first, to) in (0..order).step_by(band).zip(to.chunks_mut(band * row)) {
            match way {
                Way::Up => {
                    let from = &from[..order.min(first + band) * row];
                    add_matrix_product(to, Strided::by_rows(&entries[first * stride..], stride), from, row);
                }
                Way::Down => {
                    let matrix = Strided::by_rows(&entries[first * stride + first..], stride).transposed();
                    add_matrix_product(to, matrix, &from[first * row..], row);
                }
            }
        }
    }
}
