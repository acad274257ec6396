//! Entries between sites that have a fourth coordinate. Their squared distances are written first, and then looked up.

use std::ops::Range;

use geometry::Sites;
use tile::{PANEL, vectorized};

use super::Covariance;
use super::directed::Directed;
use super::kernel::Column;

/// As [`Sites::placed_panel`] gives them.
type Placed = [[Column; 4]; 2];

impl Covariance {
    /// Writes the entries between up to [`PANEL`] `rows` and the columns from `first` on, with no nugget. Rows beyond
    /// those repeat the last.
    pub(super) fn fill_in_four(
        &self,
        (row_sites, rows): (&Sites, Range<usize>),
        (col_sites, first): (&Sites, usize),
        panel: &mut [[f64; PANEL]],
    ) {
        vectorized(
            #[inline(always)]
            || {
                let rows = row_sites.placed_panel(rows.start..rows.end.min(rows.start + PANEL));
                for (block, first) in panel.chunks_mut(PANEL).zip((first..).step_by(PANEL)) {
                    let columns = col_sites.placed_panel(first..first + block.len());
                    for (nth, column) in block.iter_mut().enumerate() {
                        let mut squares = [0.0; PANEL];
                        for axis in 0..4 {
                            let gaps = gaps(&rows, &columns, axis, nth);
                            for lane in 0..PANEL {
                                squares[lane] = gaps[lane].mul_add(gaps[lane], squares[lane]);
                            }
                        }
                        *column = squares;
                    }
                    match &self.directed {
                        None => self.evaluator.at_squares(self, block),
                        Some(directed) => self.with_directed(directed, [&rows, &columns], block),
                    }
                }
            },
        );
    }

    /// Replaces a block's squared distances by the entries of a derivative that depends on direction.
    #[inline(always)]
    fn with_directed(&self, directed: &Directed, [rows, columns]: [&Placed; 2], block: &mut [Column]) {
        let [mut slopes, mut shares] = [[[0.0; PANEL]; PANEL]; 2];
        for (nth, squares) in block.iter().enumerate() {
            let along = gaps(rows, columns, 0, nth);
            let (across, time) = (gaps(rows, columns, 1, nth), gaps(rows, columns, 2, nth));
            for lane in 0..PANEL {
                shares[nth][lane] = directed.share([along[lane], across[lane], time[lane]], squares[lane]);
            }
            slopes[nth] = *squares;
        }
        self.evaluator.at_squares(self, block);
        self.evaluator.at_squares(&directed.slope, &mut slopes[..block.len()]);
        for ((column, slopes), shares) in block.iter_mut().zip(&slopes).zip(&shares) {
            for lane in 0..PANEL {
                column[lane] += slopes[lane] * shares[lane];
            }
        }
    }
}

/// Along one axis, from each row to the `nth` column.
#[inline(always)]
fn gaps([his, los]: &Placed, columns: &Placed, axis: usize, nth: usize) -> Column {
    let (mut gaps, hi, lo) = ([0.0; PANEL], columns[0][axis][nth], columns[1][axis][nth]);
    for lane in 0..PANEL {
        gaps[lane] = (his[axis][lane] - hi) + (los[axis][lane] - lo);
    }
    // Or the compiler would make vectors across the columns, which it would have to gather.
    std::hint::black_box(());
    gaps
}
