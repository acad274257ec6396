//! Entries between sites that have a fourth coordinate, for which there is no vector kernel.

use std::ops::Range;

use geometry::Sites;
use tile::{PANEL, vectorized};

use super::Covariance;

impl Covariance {
    /// Writes the entries between up to [`PANEL`] `rows` and the columns from `first` on, with no nugget. Rows beyond
    /// those repeat the last.
    pub(super) fn fill_in_four(
        &self,
        (row_sites, rows): (&Sites, Range<usize>),
        (col_sites, first): (&Sites, usize),
        panel: &mut [[f64; PANEL]],
    ) {
        let points: [_; PANEL] =
            std::array::from_fn(|lane| row_sites.placed((rows.start + lane).min(rows.end - 1)));
        let his: [[f64; PANEL]; 4] = std::array::from_fn(|axis| points.map(|point| point[axis].hi));
        let los: [[f64; PANEL]; 4] = std::array::from_fn(|axis| points.map(|point| point[axis].lo));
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
                        *entry = self.at_squared_distance(square);
                    }
                    let Some(directed) = &self.directed else { continue };
                    for (lane, &square) in squares.iter().enumerate() {
                        let share = directed.share([gaps[0][lane], gaps[1][lane], gaps[2][lane]], square);
                        column[lane] += directed.slope.at_squared_distance(square) * share;
                    }
                }
            },
        );
    }
}
