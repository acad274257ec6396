//! Tables for a family that gives only values.
//!
//! Each group of pieces is fitted by one Chebyshev series. The finished octave is then compared with the family at
//! the ends of every piece, where a short polynomial's error peaks. An octave that fails, such as one with a kink,
//! gets no table, and its entries come from the family one by one.

use std::f64::consts::PI;

use super::{Curve, Family, Scaled};
use crate::octave::{GROUP, GROUP_TERMS, HALF_WIDTH, Octave, PIECES, Series, group_middle, pieces};

/// Twice as many nodes as terms, so that the fit averages the family's rounding errors and does not magnify them.
const NODES: usize = 2 * GROUP_TERMS + 2;
/// What a table may add to the error of a correlation: the truncation of its polynomials, and their rounding.
const TABLE_ERROR: f64 = 2.0 * f64::EPSILON;
/// How far the table of a derivative may be from the family's own values, as a share of the larger of those and 1.
pub(crate) const DERIVATIVE_TOLERANCE: f64 = 1e-10;

/// How far a table may be from the correlations of a family of this accuracy.
pub(crate) fn tolerance(accuracy: f64) -> f64 {
    accuracy + TABLE_ERROR
}

/// The octave from `t = start`, if it passes its check.
pub(crate) fn octave(family: &(impl Family + ?Sized), scaled: &Scaled, start: f64) -> Option<Box<Octave>> {
    let chebyshev: [[f64; NODES]; GROUP_TERMS] = std::array::from_fn(|degree| {
        std::array::from_fn(|node| libm::cos(PI * (degree * (2 * node + 1)) as f64 / (2 * NODES) as f64))
    });
    let octave = Octave::from_groups(|group| {
        let (value, rise) = fit(&chebyshev, |x| scaled.curve_at(family, start * (group_middle(group) + x)));
        Some(pieces(scaled.factor, value, rise))
    });
    agrees(&octave, family, scaled, start).then_some(octave)
}

/// The value of `curve` at 0, and a power series for how far it is from that value across a group.
fn fit(chebyshev: &[[f64; NODES]; GROUP_TERMS], curve: impl Fn(f64) -> f64) -> (f64, Series) {
    let (value, half_width) = (curve(0.0), GROUP as f64 * HALF_WIDTH);
    let rises = chebyshev[1].map(|node| curve(node * half_width) - value);
    // The power series of T(k-1) and T(k), where T(-1) is T(1).
    let (mut series, mut before, mut current) = ([0.0; GROUP_TERMS], [0.0; GROUP_TERMS], [0.0; GROUP_TERMS]);
    (before[1], current[0]) = (1.0 / half_width, 1.0);
    for (degree, at_nodes) in chebyshev.iter().enumerate() {
        let sum: f64 = at_nodes.iter().zip(rises).map(|(weight, rise)| weight * rise).sum();
        let coefficient = if degree == 0 { sum } else { 2.0 * sum } / NODES as f64;
        series.iter_mut().zip(current).for_each(|(term, part)| *term += coefficient * part);
        let next = std::array::from_fn(|power| match power {
            0 => -before[0],
            _ => 2.0 * current[power - 1] / half_width - before[power],
        });
        (before, current) = (current, next);
    }
    (value, series)
}

/// False also for anything that is not a number.
fn agrees(octave: &Octave, family: &(impl Family + ?Sized), scaled: &Scaled, start: f64) -> bool {
    let ends = (0..PIECES).flat_map(|piece| {
        let edge = |piece: usize| 1.0 + piece as f64 / PIECES as f64;
        [edge(piece), edge(piece + 1).next_down()]
    });
    ends.into_iter().all(|mantissa| {
        let exact = scaled.curve_at(family, start * mantissa);
        let allowed = match scaled.curve {
            Curve::Correlation => tolerance(family.accuracy()),
            Curve::Slope | Curve::ByShape(_) => DERIVATIVE_TOLERANCE * exact.abs().max(1.0),
        };
        scaled.factor.mul_add(exact, -octave.at(mantissa)).abs() <= scaled.factor.abs() * allowed
    })
}
