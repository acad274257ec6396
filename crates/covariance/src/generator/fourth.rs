//! Entries between sites that have a fourth coordinate. Their squared distances are written first, and then looked up.

use std::ops::Range;

use geometry::Sites;
use itertools::izip;
use tile::{Aligned, PANEL, vectorized};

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
        let Aligned(all) = &mut Aligned([[[0.0; PANEL]; PANEL]; 3]);
        for (axis, along) in all.iter_mut().enumerate() {
            for (nth, column) in along[..block.len()].iter_mut().enumerate() {
                *column = gaps(rows, columns, axis, nth);
            }
        }
        // One long loop at a time, or the compiler would make vectors across the columns.
        let [along, shares, time] = all;
        let slopes = &mut along[..block.len()];
        for (along, across, time, &square) in izip!(
            slopes.as_flattened_mut(),
            shares.as_flattened_mut(),
            time.as_flattened(),
            block.as_flattened()
        ) {
            (*across, *along) = (directed.share([*along, *across, *time], square), square);
        }
        self.evaluator.at_squares(self, block);
        self.evaluator.at_squares(&directed.slope, slopes);
        for (entry, slope, share) in
            izip!(block.as_flattened_mut(), slopes.as_flattened(), shares.as_flattened())
        {
            *entry += slope * share;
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
