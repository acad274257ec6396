//! Choosing the nodes for a pair of boxes, expanding their covariances, and bounding the error.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use covariance::Covariance;
use geometry::PARTS;
use tile::{Aligned, Axis, BLANK, MOST_ORDER, PANEL, Polynomial, QUAD, Quad, Square};

use super::{Cuboid, Expansion, Multipole};
use crate::ErrorBound;
use crate::interpolation::chebyshev::rule;

const ROUNDOFF: f64 = f64::EPSILON / 2.0;
/// The orders that an axis may have.
const ORDERS: [usize; 5] = [1, 4, 8, 12, MOST_ORDER];
/// The proved bound is about this many times what is really dropped at the same degree. That is only a forecast:
/// what is dropped is measured.
const CAUTION: f64 = 30.0;
/// A node is within seven roundoffs of its distance of where it should be. A Gaussian `g` has `|r g'(r)| <= 2 / e`.
const NODE_ROUNDINGS: f64 = 5.2;
/// Taking the polynomial to powers, and those to the unit of the moments.
const CONVERSION_ROUNDINGS: f64 = 80.0;

thread_local! {
    static POLYNOMIAL: RefCell<Polynomial> = RefCell::default();
}

/// Expands one covariance, or one of its derivatives.
pub struct Expander {
    covariance: Arc<Covariance>,
    bound: ErrorBound,
    /// The most by which a value at a node is off.
    value_error: f64,
}

/// How the covariances of two boxes are to be expanded.
pub struct Plan(Way);

enum Way {
    /// They are taken as zero, and none is larger than this.
    Dropped(f64),
    Interpolated(Grid),
}

struct Grid {
    /// Of the differences.
    cuboid: Cuboid,
    orders: [usize; 3],
    /// The proved error of interpolating at these nodes.
    error: f64,
    tolerance: f64,
    most_order: usize,
}

impl Expander {
    /// For entries that are off by at most `entry_error`. Nothing if the family has no proved bound.
    pub fn new(covariance: Arc<Covariance>, entry_error: f64) -> Option<Self> {
        let bound = ErrorBound::new(&covariance)?;
        let value_error = entry_error + NODE_ROUNDINGS * bound.steepness() * ROUNDOFF * bound.largest(0.0);
        Some(Self { covariance, bound, value_error })
    }

    /// Aims at an error of `tolerance` in each covariance between sites, or at what rounding leaves if that is more,
    /// with degrees below `most_order`. Nothing if the boxes are too near for that.
    pub fn plan(
        &self,
        expansion: &Expansion,
        [a, b]: [&Cuboid; 2],
        tolerance: f64,
        most_order: usize,
    ) -> Option<Plan> {
        let tolerance = tolerance.max(8.0 * self.value_error);
        let centre = [0, 1, 2].map(|axis| a.centre[axis] - b.centre[axis]);
        let half = [0, 1, 2].map(|axis| (a.half[axis] + b.half[axis]) * (1.0 + f64::EPSILON));
        let apart = [0, 1, 2].map(|axis| (centre[axis].abs() * (1.0 - f64::EPSILON) - half[axis]).max(0.0));
        let length = |vector: [f64; 3]| tile::dot(&vector, &vector).sqrt();
        let (gap, radius) = (length(apart) * (1.0 - 2.0 * f64::EPSILON), length(half));
        let largest = self.bound.largest(gap);
        if largest <= tolerance {
            return Some(Plan(Way::Dropped(largest)));
        }
        if gap < radius {
            return None;
        }
        // All terms of one degree together shrink about as those along one side of this length would.
        let slant = (half[0] + half[1] + half[2]).min(radius * std::f64::consts::SQRT_2);
        if slant > 0.0 && self.bound.along(slant, length(centre))?(most_order) > CAUTION * tolerance {
            return None;
        }
        let (mut orders, mut error, mut magnified) = ([MOST_ORDER, 1, 1], 0.0, 1.0);
        for axis in [1, 2, 0].into_iter().filter(|&axis| half[axis] > 0.0) {
            let (at, cost) = (self.bound.along(half[axis], gap)?, expansion.monomials.costs()[axis]);
            if cost > 1 && at(most_order.div_ceil(cost)) > CAUTION * tolerance {
                return None;
            }
            let mut allowed = ORDERS.into_iter().filter(|&order| order >= orders[axis]);
            let mut best = (MOST_ORDER, f64::INFINITY);
            allowed.any(|order| {
                best = (order, magnified * at(order));
                best.1 <= tolerance / 2.0
            });
            (orders[axis], error, magnified) = (best.0, error + best.1, magnified * rule(best.0).lebesgue);
        }
        let grid = Grid { cuboid: Cuboid { centre, half }, orders, error, tolerance, most_order };
        (error <= 2.0 * tolerance).then_some(Plan(Way::Interpolated(grid)))
    }

    /// Writes the covariances of the sums of two boxes, as [`Polynomial::translate`] does. Returns a bound on their
    /// error, and about how many products of sixteen numbers they took.
    ///
    /// If the sums' weights are orthonormal, over `m` and `n` sites, the Frobenius norm of the error is at most
    /// `sqrt(m n)` times the bound. It includes all rounding.
    pub fn expand(
        &self,
        expansion: &Expansion,
        plan: &Plan,
        [a, b]: [&Multipole; 2],
        quads: &mut [Quad],
    ) -> (f64, usize) {
        let grid = match &plan.0 {
            Way::Interpolated(grid) => grid,
            &Way::Dropped(largest) => {
                quads.fill(Quad::default());
                return (largest, 0);
            }
        };
        let Grid { cuboid, orders, tolerance, most_order, .. } = *grid;
        let axes = [0, 1, 2].map(|axis| Axis {
            order: orders[axis],
            half: cuboid.half[axis] / expansion.unit,
            transform: transform(orders[axis]),
        });
        let fit = POLYNOMIAL.with_borrow_mut(|polynomial| {
            self.sample(expansion, grid, polynomial.values([orders[1], orders[2]]));
            let fit = polynomial.fit(&expansion.monomials, axes, tolerance, most_order);
            polynomial.translate(&expansion.monomials, &a.moments, &b.moments, quads);
            fit
        });
        // An error in a value, or in the transform along one axis, is magnified by the axes that come after.
        let (mut lebesgue, mut transforming) = (1.0, 1.0);
        for order in orders.into_iter().filter(|&order| order > 1) {
            let own = std::f64::consts::SQRT_2 * (order * (order + 4)) as f64;
            (lebesgue, transforming) =
                (lebesgue * rule(order).lebesgue, transforming * rule(order).lebesgue + own);
        }
        let ([first_a, others_a], [first_b, others_b]) = (a.roundings(), b.roundings());
        let terms = expansion.terms(fit.order);
        let roundings = fit.constant.abs() * (first_a + first_b + 3.0)
            + fit.variation
                * (transforming + CONVERSION_ROUNDINGS + 2.0 * terms as f64 + others_a + others_b);
        let error = grid.error + fit.dropped + lebesgue * self.value_error + ROUNDOFF * roundings;
        (1.001 * error, expansion.products(fit.order) + 64 * orders[1] * orders[2])
    }

    /// The covariance at every node.
    fn sample(&self, expansion: &Expansion, Grid { cuboid, orders, .. }: &Grid, values: &mut [[f64; PANEL]]) {
        let mut nodes = [[0.0; MOST_ORDER]; 3];
        for (axis, nodes) in nodes.iter_mut().enumerate() {
            for (node, at) in nodes.iter_mut().zip(&rule(orders[axis]).nodes) {
                *node = cuboid.centre[axis] + cuboid.half[axis] * at;
            }
        }
        // The gaps are the rows less the columns. Only for a directed covariance does it matter which axis is which.
        let [first, second, last] = if self.covariance.is_directed() { expansion.axes } else { [0, 1, 2] };
        let (zeros, count, opposite) = (&[0.0; PANEL][..], orders[1], nodes[1].map(|node| -node));
        for (&third, values) in nodes[2].iter().zip(values.chunks_mut(count)) {
            let (mut rows, mut columns, thirds) = ([zeros; PARTS], [&zeros[..count]; PARTS], [third; PANEL]);
            (rows[first], columns[second], rows[last]) = (&nodes[0], &opposite[..count], &thirds);
            self.covariance.panels_of_parts(rows, columns, if third == 0.0 && last == 2 { 2 } else { 3 })(
                0, values,
            );
        }
    }
}

/// The coefficients of the [rule](rule) of one of the [`ORDERS`], as the kernel reads them.
fn transform(order: usize) -> &'static Aligned<Square> {
    static TRANSFORMS: LazyLock<[Aligned<Square>; ORDERS.len()]> = LazyLock::new(|| {
        ORDERS.map(|order| {
            let mut transform = BLANK;
            for (to, from) in transform.iter_mut().zip(rule(order).coefficients.chunks(order)) {
                to[..order].copy_from_slice(from);
            }
            Aligned(transform)
        })
    });
    &TRANSFORMS[order / QUAD]
}
