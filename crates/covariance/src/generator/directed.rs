//! Entries that are not a function of a distance in three dimensions, and so have no vector kernel.
//!
//! Sites may have a fourth coordinate. And a parameter of the [metric](geometry::Metric) moves the sites, so the
//! derivative by it depends on the direction from one site to the other.

use std::ops::Range;

use geometry::Sites;
use tile::{PANEL, vectorized};

use super::{Covariance, Profile};
use crate::{Model, Role};

/// The part of a derivative that comes from moving the placed sites.
pub(super) struct Directed {
    /// The squared distance times the derivative of the covariance by it.
    slope: Covariance,
    /// The derivative of the squared distance, as weights of `across^2`, `along * across` and `time^2`.
    weights: [f64; 3],
}

impl Directed {
    /// Of `unit` times the derivative by the parameter at `index`, if that moves the sites.
    pub fn new(model: Model, index: usize, unit: f64) -> Option<Self> {
        let (value, metric) = (model.values()[index], model.metric());
        let weights = match model.role(index) {
            Role::Ratio(_) => [-2.0 * (unit / value), 0.0, 0.0],
            Role::Angle(_) => {
                let ratio = metric.anisotropy?.ratio;
                [0.0, 2.0 * (ratio - 1.0 / ratio) * unit.to_radians(), 0.0]
            }
            Role::TimeRange => [0.0, 0.0, -2.0 * (unit / value)],
            // Times are placed in proportion to the first range.
            Role::Range if metric.speed.is_some() && model.field_of(index).0 == 0 => {
                [0.0, 0.0, 2.0 * (unit / value)]
            }
            _ => return None,
        };
        Some(Self { slope: Covariance::of(model, model.fields().map(Profile::slope).collect()), weights })
    }
}

impl Covariance {
    /// Writes the entries between up to [`PANEL`] `rows` and the columns from `first` on, with no nugget. Rows beyond
    /// those repeat the last.
    pub(super) fn fill_by_gaps(
        &self,
        (row_sites, rows): (&Sites, Range<usize>),
        (col_sites, first): (&Sites, usize),
        panel: &mut [[f64; PANEL]],
    ) {
        let points: [_; PANEL] =
            std::array::from_fn(|lane| row_sites.placed((rows.start + lane).min(rows.end - 1)));
        let his: [[f64; PANEL]; 4] = std::array::from_fn(|axis| points.map(|point| point[axis].hi));
        let los: [[f64; PANEL]; 4] = std::array::from_fn(|axis| points.map(|point| point[axis].lo));
        let is_zero = self.profiles.iter().all(|profile| profile.factor == 0.0);
        vectorized(
            #[inline(always)]
            || {
                for (column, site) in panel.iter_mut().zip(first..) {
                    let (mut gaps, mut squares) = ([[0.0; PANEL]; 4], [0.0; PANEL]);
                    for (axis, other) in col_sites.placed(site).into_iter().enumerate() {
                        for lane in 0..PANEL {
                            let gap = (his[axis][lane] - other.hi) + (los[axis][lane] - other.lo);
                            (gaps[axis][lane], squares[lane]) = (gap, gap.mul_add(gap, squares[lane]));
                        }
                    }
                    for (entry, &square) in column.iter_mut().zip(&squares) {
                        *entry = if is_zero { 0.0 } else { self.at_squared_distance(square) };
                    }
                    let Some(Directed { slope, weights }) = self.directed.as_deref() else { continue };
                    let mut shares = [0.0; PANEL];
                    for (lane, share) in shares.iter_mut().enumerate() {
                        let (along, across, time) = (gaps[0][lane], gaps[1][lane], gaps[2][lane]);
                        let inverse = 1.0 / squares[lane].max(f64::MIN_POSITIVE);
                        *share = weights[0] * (across * across * inverse)
                            + weights[1] * (along * across * inverse)
                            + weights[2] * (time * time * inverse);
                    }
                    for lane in 0..PANEL {
                        column[lane] += shares[lane] * slope.at_squared_distance(squares[lane]);
                    }
                }
            },
        );
    }
}
