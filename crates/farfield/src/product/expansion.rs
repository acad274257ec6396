//! Vectors on a cluster, as sums against Chebyshev polynomials, and the transpose of each step.
//!
//! The *moments* of `x` are `sum_i x_i T_j(u_i) T_k(v_i) T_l(w_i)`. Those below any orders give the weights that
//! interpolation puts on the nodes of those orders, and the moments in any frame further out, both exactly. On the
//! way back the same arrays hold a polynomial's *coefficients*.

use std::ops::Range;

use geometry::Sites;
use tile::{Doubles, Strided, add_matrix_product};

use crate::interpolation::chebyshev::rule;
use crate::{Frame, Orders, rank};

/// The sites whose polynomials are computed at once.
const BATCH: usize = 64;
/// Shorter rows do not fill a register.
const SHORTEST_ROW: usize = 8;

/// Towards the nodes, or back towards the sites.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Up,
    Down,
}

/// The orders and the numbers of an expansion.
pub(super) type View<'a> = (Orders, &'a [f64]);

/// For each index below some orders, a number for each of `width` vectors.
pub(super) struct Expansion {
    pub orders: Orders,
    pub width: usize,
    pub numbers: Doubles,
}

impl Expansion {
    pub fn zeros(orders: Orders, width: usize) -> Self {
        Self { orders, width, numbers: Doubles::zeros(rank(orders) * width) }
    }

    /// Adds the moments of `x`, which has a row for each of these sites.
    pub fn add_sites(&mut self, frame: &Frame, (sites, range): (&Sites, Range<usize>), x: &[f64]) {
        let width = self.width;
        for (batch, x) in range.clone().step_by(BATCH).zip(x.chunks(BATCH * width)) {
            let [outer, inner] = self.polynomials(frame, sites, batch..range.end.min(batch + BATCH));
            let (outer, mut rows) = (Strided::by_rows(outer.as_flattened(), BATCH), Vec::new());
            if inner.len() > 1 {
                rows.resize(x.len() * inner.len(), 0.0);
                for (at, (term, vector)) in itertools::iproduct!(&inner, 0..width).enumerate() {
                    let terms = term.iter().zip(x[vector..].iter().step_by(width)).map(|(term, x)| term * x);
                    rows[at..]
                        .iter_mut()
                        .step_by(inner.len() * width)
                        .zip(terms)
                        .for_each(|(to, term)| *to = term);
                }
            }
            add_matrix_product(
                &mut self.numbers,
                outer,
                if rows.is_empty() { x } else { &rows },
                inner.len() * width,
            );
        }
    }

    /// Adds the polynomial's values at these sites to `y`.
    pub fn evaluate(&self, frame: &Frame, (sites, range): (&Sites, Range<usize>), y: &mut [f64]) {
        let width = self.width;
        for (batch, y) in range.clone().step_by(BATCH).zip(y.chunks_mut(BATCH * width)) {
            let [outer, inner] = self.polynomials(frame, sites, batch..range.end.min(batch + BATCH));
            let outer = Strided::by_rows(outer.as_flattened(), BATCH).transposed();
            if inner.len() == 1 {
                add_matrix_product(y, outer, &self.numbers, width);
                continue;
            }
            let mut rows = vec![0.0; y.len() * inner.len()];
            add_matrix_product(&mut rows, outer, &self.numbers, inner.len() * width);
            // The small terms first.
            for (at, vector) in
                (0..inner.len()).rev().flat_map(|at| (0..width).map(move |vector| (at, vector)))
            {
                let sums = rows[at * width + vector..].iter().step_by(inner.len() * width);
                let terms = inner[at].iter().zip(sums).map(|(term, sum)| term * sum);
                y[vector..].iter_mut().step_by(width).zip(terms).for_each(|(y, term)| *y += term);
            }
        }
    }

    /// The products of polynomials at some sites, for the outer axes and for the inner. Few vectors make too short a
    /// row for a matrix product, so then the inner axes join the row.
    fn polynomials(&self, frame: &Frame, sites: &Sites, range: Range<usize>) -> [Vec<[f64; BATCH]>; 2] {
        let mut units = [[0.0; BATCH]; 3];
        for (at, index) in range.enumerate() {
            [units[0][at], units[1][at], units[2][at]] = frame.unit(sites, index);
        }
        let along = |axis: usize| {
            let mut terms = vec![[1.0; BATCH]; self.orders[axis]];
            for k in 1..terms.len() {
                let (last, before, x) = (&terms[k - 1], &terms[k.max(2) - 2], &units[axis]);
                terms[k] =
                    if k == 1 { *x } else { std::array::from_fn(|at| 2.0 * x[at] * last[at] - before[at]) };
            }
            terms
        };
        let products = |axes: Range<usize>| {
            let times = |all: Vec<[f64; BATCH]>, more: Vec<[f64; BATCH]>| {
                let mut products = Vec::with_capacity(all.len() * more.len());
                for a in &all {
                    products.extend(more.iter().map(|b| std::array::from_fn(|at| a[at] * b[at])));
                }
                products
            };
            let factors = axes.filter(|&axis| self.orders[axis] > 1).map(along);
            factors.reduce(times).unwrap_or_else(|| vec![[1.0; BATCH]])
        };
        let first_inner = if self.width < SHORTEST_ROW { 1 } else { 3 };
        [products(0..first_inner), products(first_inner..3)]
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
    pub fn truncated(whole: View, orders: Orders, width: usize) -> Doubles {
        let mut part = Self::zeros(orders, width);
        part.add(whole);
        part.numbers
    }

    /// The weights of the nodes of these orders, from moments that have at least those.
    pub fn at_nodes(moments: View, orders: Orders, width: usize) -> Doubles {
        let mut weights = Self::zeros(orders, width);
        weights.add_transformed(moments, orders.map(|order| &rule(order).coefficients[..]), Way::Up);
        weights.numbers
    }

    /// Adds the coefficients of the polynomial that has these values at its nodes.
    pub fn add_values(&mut self, values: View) {
        self.add_transformed(values, values.0.map(|order| &rule(order).coefficients[..]), Way::Down);
    }

    /// Adds moments from an inner frame to these in an outer, or coefficients from the outer to these in the inner.
    /// The inner have at least the orders of the outer.
    pub fn add_across(&mut self, other: View, [outer, inner]: [&Frame; 2], way: Way) {
        let orders = if way == Way::Up { self.orders } else { other.0 };
        let matrices = [0, 1, 2].map(|axis| shifted(orders[axis], outer.place(inner, axis)));
        self.add_transformed(other, matrices.each_ref().map(Vec::as_slice), way);
    }

    /// Applies a square matrix along each axis on the way up, and its transpose on the way down. Only the source has
    /// more orders than the matrices on the way up, and only the result on the way down. So the last axis goes first
    /// on the way up and last on the way down, and nothing need be copied to cut it short or to pad it.
    fn add_transformed(&mut self, source: View, matrices: [&[f64]; 3], way: Way) {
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
            let mut next = Self::zeros(orders, self.width);
            next.add_along(from, (orders, axis), matrices[axis], way);
            latest = Some(next);
        }
    }

    /// One such step, at the indices below `orders`. After the axis, both have just those.
    fn add_along(
        &mut self,
        (from, numbers): View,
        (orders, axis): (Orders, usize),
        matrix: &[f64],
        way: Way,
    ) {
        let (order, row) = (orders[axis], orders[axis + 1..].iter().product::<usize>() * self.width);
        let matrix = Strided::by_rows(matrix, order);
        let matrix = if way == Way::Up { matrix } else { matrix.transposed() };
        let before = [0, 1].map(|outer| if outer < axis { orders[outer] } else { 1 });
        for (i, j) in itertools::iproduct!(0..before[0], 0..before[1]) {
            let [own, its] = [self.orders, from].map(|orders| (i * orders[1] + j) * orders[2] * self.width);
            add_matrix_product(
                &mut self.numbers[own..][..order * row],
                matrix,
                &numbers[its..][..order * row],
                row,
            );
        }
    }
}

/// Row `k` has the Chebyshev coefficients of `T_k(shift + scale * x)`.
fn shifted(order: usize, (shift, scale): (f64, f64)) -> Vec<f64> {
    let mut rows = vec![0.0; order * order];
    rows[0] = 1.0;
    for k in 1..order {
        let (known, row) = rows.split_at_mut(k * order);
        let factor = if k == 1 { 1.0 } else { 2.0 };
        // `2 x T_j` is `T_(j+1) + T_|j-1|`.
        for (j, &coefficient) in known[(k - 1) * order..][..k].iter().enumerate() {
            row[j] += factor * shift * coefficient;
            row[j + 1] += factor / 2.0 * scale * coefficient;
            row[j.abs_diff(1)] += factor / 2.0 * scale * coefficient;
        }
        if k > 1 {
            row.iter_mut().zip(&known[(k - 2) * order..][..k]).for_each(|(entry, before)| *entry -= before);
        }
    }
    rows
}
