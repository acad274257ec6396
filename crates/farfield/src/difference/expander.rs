//! Choosing the nodes for a pair of boxes, expanding their covariances, and bounding the error.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use covariance::{Accuracy, Covariance, Precise};
use geometry::PARTS;
use tile::{
    Aligned, Axis, BLANK, MOST_ORDER, Mask, PANEL, Polynomial, QUAD, Quad, Square, Twofold, TwofoldColumn,
};

use super::surface::{Series, Surface};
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
/// It also has `|r g'(r)| <= 2 (1 - g)`, so a centred covariance moves by at most this many roundoffs of itself.
const CENTRED_NODE_ROUNDINGS: f64 = 14.0;
/// No tolerance is below this many times the error of a value, since rounding would then be the larger error.
const LEAST_TOLERANCE: f64 = 8.0;
/// With precise values, no tolerance is below this many roundoffs of the values' size.
const LEAST_PRECISE_TOLERANCE: f64 = 30.0;
/// The constant term is rounded as it is put together, with each of the two first moments, in two products and in the last sum.
const CONSTANT_ROUNDINGS: f64 = 6.0;
/// Taking the polynomial to powers, and those to the unit of the moments.
const CONVERSION_ROUNDINGS: f64 = 80.0;

thread_local! {
    static POLYNOMIAL: RefCell<Polynomial> = RefCell::default();
}

/// Expands one covariance, or one of its derivatives.
pub struct Expander {
    covariance: Arc<Covariance>,
    bound: ErrorBound,
    accuracy: Accuracy,
    /// The most by which the place of a node moves its value.
    misplacement: f64,
    /// What was [subtracted](Covariance::subtracted) from the covariance.
    sill: f64,
    /// The values in double-double, if the covariance is centred.
    precise: Option<Arc<Precise>>,
    /// On a surface, this takes the place of interpolation.
    series: Option<Series>,
}

/// The error that an expansion aims at, in each covariance between sites.
#[derive(Clone, Copy)]
pub struct Aim {
    /// It is aimed at only as far as the rounding of ordinary values allows.
    pub wished: f64,
    /// If that rounding is above this, the values are taken in double-double, which about doubles the time.
    pub needed: f64,
}

/// What some quads of an expansion must add up to, from a computation of its own.
pub struct Checksum {
    /// Entry by entry.
    pub sum: Quad,
    /// The most by which rounding can part the two sums, in the unit of the `error`.
    pub slack: f64,
    /// What the expansion must return. It covers one wrong number that keeps within the slack.
    pub error: f64,
}

/// How the covariances of two boxes are to be expanded.
pub struct Plan(Way);

impl Plan {
    /// Whether all the covariances are taken as one value, as they are if they are negligible.
    pub fn is_constant(&self) -> bool {
        matches!(self.0, Way::Constant { .. })
    }
}

enum Way {
    /// They are all taken as one value.
    Constant {
        value: f64,
        error: f64,
    },
    /// To this tolerance.
    Series(f64),
    Interpolated(Box<Grid>),
}

struct Grid {
    /// Of the differences.
    cuboid: Cuboid,
    orders: [usize; 3],
    /// The proved error of interpolating at these nodes.
    error: f64,
    tolerance: f64,
    most_order: usize,
    is_precise: bool,
}

impl Expander {
    /// For entries of this accuracy. Nothing if the family has no proved bound.
    pub fn new(covariance: Arc<Covariance>, accuracy: Accuracy, surface: Option<Surface>) -> Option<Self> {
        let series = match surface {
            Some(surface) => Some(Series::new(surface, covariance.clone())?),
            None => None,
        };
        let bound = ErrorBound::new(&covariance)?;
        let misplacement = NODE_ROUNDINGS * bound.steepness() * ROUNDOFF * bound.largest(0.0);
        let sill = covariance.subtracted().hi;
        let precise = covariance.precise().filter(|_| sill > 0.0).cloned();
        Some(Self { covariance, bound, accuracy, misplacement, sill, precise, series })
    }

    /// The most by which a value at a node is off, if it is no larger than `size`.
    fn value_error(&self, size: f64) -> f64 {
        let centred = if self.sill > 0.0 { CENTRED_NODE_ROUNDINGS * ROUNDOFF * size } else { f64::INFINITY };
        self.accuracy.absolute + self.accuracy.relative * size + self.misplacement.min(centred)
    }

    /// The tolerance for two boxes whose centres are this far apart, and whether it takes precise values.
    fn tolerance(&self, Aim { wished, needed }: Aim, squared_distance: f64) -> (f64, bool) {
        let least = |size: f64| LEAST_TOLERANCE * self.value_error(size);
        if wished >= least(self.sill) {
            return (wished, false);
        }
        let size = self.covariance.at_squared_distance(squared_distance).abs();
        let least_precise =
            LEAST_PRECISE_TOLERANCE * ROUNDOFF * size + LEAST_TOLERANCE * self.precise_error();
        match self.precise.is_some() && needed.max(least_precise) < least(size) {
            true => (needed.max(least_precise), true),
            false => (wished.max(least(size)), false),
        }
    }

    /// Of a precise value, before its difference from the middle one is rounded.
    fn precise_error(&self) -> f64 {
        self.accuracy.absolute + Precise::ACCURACY * self.sill
    }

    /// With degrees below `most_order`. Nothing if the boxes are too near for that.
    pub fn plan(
        &self,
        expansion: &Expansion,
        [a, b]: [&Cuboid; 2],
        aim: Aim,
        most_order: usize,
    ) -> Option<Plan> {
        let centre = [0, 1, 2].map(|axis| a.centre[axis] - b.centre[axis]);
        let half = [0, 1, 2].map(|axis| (a.half[axis] + b.half[axis]) * (1.0 + f64::EPSILON));
        let apart = [0, 1, 2].map(|axis| (centre[axis].abs() * (1.0 - f64::EPSILON) - half[axis]).max(0.0));
        let length = |vector: [f64; 3]| tile::dot(&vector, &vector).sqrt();
        let (gap, radius) = (length(apart) * (1.0 - 2.0 * f64::EPSILON), length(half));
        let (tolerance, is_precise) = self.tolerance(aim, tile::dot(&centre, &centre));
        let fourth = a.gap_in_fourth(b);
        let largest = self
            .bound
            .largest(fourth.map_or(gap, |fourth| length([gap, fourth, 0.0]) * (1.0 - 2.0 * f64::EPSILON)));
        if largest <= tolerance {
            return Some(Plan(Way::Constant { value: -self.sill, error: largest }));
        } else if fourth.is_some() {
            return None;
        } else if centre == [0.0; 3] && half == [0.0; 3] {
            let value = self.covariance.at_squared_distance(0.0);
            return Some(Plan(Way::Constant { value, error: self.value_error(value.abs()) }));
        } else if let Some(series) = &self.series {
            return series.reaches([a, b], tolerance).then_some(Plan(Way::Series(tolerance)));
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
        let grid =
            Grid { cuboid: Cuboid { centre, half, ..*a }, orders, error, tolerance, most_order, is_precise };
        (error <= 2.0 * tolerance).then(|| Plan(Way::Interpolated(Box::new(grid))))
    }

    /// Writes the covariances of the sums of two boxes, as [`Polynomial::translate`] does. Returns a bound on their
    /// error.
    ///
    /// If the sums' weights are orthonormal, over `m` and `n` sites, the Frobenius norm of the error is at most
    /// `sqrt(m n)` times the bound. It includes all rounding.
    pub fn expand(
        &self,
        expansion: &Expansion,
        plan: &Plan,
        [a, b]: [&Multipole; 2],
        (quads, mask): (&mut [Quad; PANEL], Mask),
    ) -> f64 {
        let grid = match &plan.0 {
            Way::Interpolated(grid) => &**grid,
            &Way::Series(tolerance) => {
                let series = self.series.as_ref().expect("it made the plan");
                return series.expand([a, b], tolerance, (quads, mask));
            }
            &Way::Constant { value, error } => {
                let [rows, columns] = [a, b].map(|it| it.moments[0].0.as_chunks::<QUAD>().0);
                for (nth, quad) in quads.iter_mut().enumerate() {
                    *quad =
                        columns[nth / QUAD].map(|column| rows[nth % QUAD].map(|row| value * row * column));
                }
                return error + 1.001 * ROUNDOFF * CONSTANT_ROUNDINGS * value.abs();
            }
        };
        Polynomial::prefetch(&a.moments, &b.moments, mask);
        let Grid { cuboid, orders, tolerance, most_order, .. } = *grid;
        let axes = [0, 1, 2].map(|axis| Axis {
            order: orders[axis],
            half: cuboid.half[axis] / expansion.unit,
            transform: transform(orders[axis]),
        });
        let precise = self.precise.as_ref().filter(|_| grid.is_precise);
        let (fit, constant) = POLYNOMIAL.with_borrow_mut(|polynomial| {
            let (values, mut middle) = (polynomial.values([orders[1], orders[2]]), 0.0);
            match precise {
                Some(precise) => {
                    middle = self.sample_precisely(precise, [&a.cuboid, &b.cuboid], grid, values)
                }
                None => self.sample(expansion, grid, values),
            }
            let fit = polynomial.fit(&expansion.monomials, axes, tolerance, most_order);
            polynomial.add_constant(middle);
            polynomial.translate(&expansion.monomials, &a.moments, &b.moments, (quads, mask));
            (fit, (fit.constant + middle).abs())
        });
        // An error in a value, or in the transform along one axis, is magnified by the axes that come after.
        let (mut lebesgue, mut transforming) = (1.0, 1.0);
        for order in orders.into_iter().filter(|&order| order > 1) {
            let own = transform_roundings(order as f64);
            (lebesgue, transforming) =
                (lebesgue * rule(order).lebesgue, transforming * rule(order).lebesgue + own);
        }
        let terms = expansion.terms(fit.order);
        let roundings = constant * CONSTANT_ROUNDINGS
            + fit.variation
                * (transforming + CONVERSION_ROUNDINGS + 2.0 * terms as f64 + a.roundings_with(b, fit.order));
        let of_value = match precise {
            Some(_) => self.precise_error() + ROUNDOFF * (fit.constant.abs() + fit.variation),
            None => self.value_error(constant + fit.variation),
        };
        1.001 * (grid.error + fit.dropped + lebesgue * of_value + ROUNDOFF * roundings)
    }

    /// That of the quads in the [hull](tile::hull) of a mask, if the plan has one. The quads that it is given are spoilt.
    pub fn checksum(
        &self,
        plan: &Plan,
        multipoles: [&Multipole; 2],
        room: (&mut [Quad; PANEL], Mask),
    ) -> Option<Checksum> {
        let Way::Series(tolerance) = plan.0 else { return None };
        self.series.as_ref()?.checksum(multipoles, tolerance, room)
    }

    /// The centred covariance at every node, less about its value in the middle, which is returned. The nodes and the values are in
    /// double-double until that has been subtracted.
    fn sample_precisely(
        &self,
        precise: &Precise,
        [a, b]: [&Cuboid; 2],
        grid: &Grid,
        values: &mut [[f64; PANEL]],
    ) -> f64 {
        tile::vectorized(
            #[inline(always)]
            || {
                let mut squares = [TwofoldColumn::default(); 3];
                for (axis, squares) in squares.iter_mut().enumerate() {
                    let centre = Twofold::sum_of(a.centre[axis], -b.centre[axis]);
                    for (nth, &node) in rule(grid.orders[axis]).precise_nodes.iter().enumerate() {
                        let place = node * grid.cuboid.half[axis] + centre;
                        squares.set(nth, place * place);
                    }
                }
                let middle =
                    self.covariance.at_squared_distance(tile::dot(&grid.cuboid.centre, &grid.cuboid.centre));
                let (subtracted, count) = (self.covariance.subtracted() + middle, grid.orders[1]);
                let mut plane = [TwofoldColumn::default(); MOST_ORDER];
                for (k, values) in values.chunks_mut(count).enumerate() {
                    for (j, line) in plane[..count].iter_mut().enumerate() {
                        let others = squares[1].get(j) + squares[2].get(k);
                        for lane in 0..PANEL {
                            line.set(lane, squares[0].get(lane) + others);
                        }
                    }
                    precise.at_squared_distances(&mut plane[..count]);
                    for (values, line) in values.iter_mut().zip(&plane) {
                        for (lane, value) in values.iter_mut().enumerate() {
                            *value = (line.get(lane) - subtracted).hi;
                        }
                    }
                }
                middle
            },
        )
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

/// What a transform of order `p` can add to the sum of the sizes of its coefficients, in roundoffs of the largest value.
///
/// The transform is orthogonal but for a factor of at most `sqrt(2 / p)`. So after `m` terms its partial sums have a 2-norm of at
/// most `sqrt(2m / p)`, and a 1-norm of at most `sqrt(2m)`, and each is rounded once. So is each entry of the table.
fn transform_roundings(p: f64) -> f64 {
    (2.0 * p).sqrt() * (2.0 * p / 3.0 + 1.0) + std::f64::consts::SQRT_2 * p
}

/// The coefficients of the [rule](rule) of one of the [`ORDERS`], each rounded once, as the kernel reads them.
fn transform(order: usize) -> &'static Aligned<Square> {
    static TRANSFORMS: LazyLock<[Aligned<Square>; ORDERS.len()]> = LazyLock::new(|| {
        ORDERS.map(|order| {
            let mut transform = BLANK;
            for (row, &node) in transform.iter_mut().zip(&rule(order).precise_nodes) {
                let (mut own, mut next) = (Twofold::from(1.0), node);
                for (k, entry) in row[..order].iter_mut().enumerate() {
                    *entry = (own * if k == 0 { 1.0 } else { 2.0 } / order as f64).hi;
                    (own, next) = (next, next * node * 2.0 - own);
                }
            }
            Aligned(transform)
        })
    });
    &TRANSFORMS[order / QUAD]
}
