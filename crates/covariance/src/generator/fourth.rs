//! Entries between sites that have a fourth coordinate. Their squared distances are written first, and then looked up.

use std::ops::Range;

use geometry::Sites;
use itertools::izip;
use tile::{Aligned, PANEL, Twofold, vectorized};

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
                let Some(directed) = &self.directed else {
                    write_squares(&rows, col_sites, first, panel);
                    return self.evaluator.at_squares(self, panel);
                };
                for (block, first) in panel.chunks_mut(PANEL).zip((first..).step_by(PANEL)) {
                    self.with_directed(
                        directed,
                        [&rows, &col_sites.placed_panel(first..first + block.len())],
                        block,
                    );
                }
            },
        );
    }

    /// Writes a block of a derivative that depends on direction.
    #[inline(always)]
    fn with_directed(&self, directed: &Directed, [rows, columns]: [&Placed; 2], block: &mut [Column]) {
        let Aligned([shares, rest]) = &mut Aligned([[[0.0; PANEL]; PANEL]; 2]);
        for (nth, (column, shares)) in block.iter_mut().zip(&mut *shares).enumerate() {
            *column = squares(
                rows,
                columns,
                nth,
                #[inline(always)]
                |lane, (gaps, square)| shares[lane] = directed.share(gaps, square),
            );
        }
        let rest = &mut rest[..block.len()];
        if directed.rest.is_none() {
            rest.copy_from_slice(block);
            self.evaluator.at_squares(self, rest);
        }
        self.evaluator.at_squares(&directed.slope, block);
        for (entry, share, rest) in
            izip!(block.as_flattened_mut(), shares.as_flattened(), rest.as_flattened())
        {
            *entry = rest + *entry * share;
        }
    }
}

/// Writes the [`squares`] for the columns from `first` on, which are read where they lie.
#[inline(always)]
fn write_squares([his, los]: &Placed, sites: &Sites, first: usize, panel: &mut [Column]) {
    let (count, columns) = (panel.len(), first..first + panel.len());
    let (parts, fourth) = (sites.parts_in(columns.clone()), sites.fourth_in(columns));
    let parts = [
        &parts[0][..count],
        &parts[1][..count],
        &parts[2][..count],
        &parts[3][..count],
        &parts[4][..count],
        &parts[5][..count],
    ];
    for (nth, column) in panel.iter_mut().enumerate() {
        let Twofold { hi, lo } = fourth.get(nth).copied().unwrap_or_default();
        let its = [
            [parts[0][nth], parts[1][nth], parts[2][nth], hi],
            [parts[3][nth], parts[4][nth], parts[5][nth], lo],
        ];
        for (lane, square) in column.iter_mut().enumerate() {
            let gap = |axis: usize| (his[axis][lane] - its[0][axis]) + (los[axis][lane] - its[1][axis]);
            let (x, y, z, w) = (gap(0), gap(1), gap(2), gap(3));
            *square = w.mul_add(w, z.mul_add(z, y.mul_add(y, x * x)));
        }
        // Or the compiler would make vectors across the columns, which it would have to gather.
        std::hint::black_box(());
    }
}

/// The squared distances from each row to the `nth` column. `each` is shown a lane's gaps along the first three axes, and its square.
#[inline(always)]
fn squares(
    [his, los]: &Placed,
    columns: &Placed,
    nth: usize,
    mut each: impl FnMut(usize, ([f64; 3], f64)),
) -> Column {
    let (mut squares, mut gaps) = ([0.0; PANEL], [[0.0; PANEL]; 4]);
    for (axis, gaps) in gaps.iter_mut().enumerate() {
        let (hi, lo) = (columns[0][axis][nth], columns[1][axis][nth]);
        for lane in 0..PANEL {
            gaps[lane] = (his[axis][lane] - hi) + (los[axis][lane] - lo);
            squares[lane] = gaps[lane].mul_add(gaps[lane], squares[lane]);
        }
    }
    for lane in 0..PANEL {
        each(lane, ([gaps[0][lane], gaps[1][lane], gaps[2][lane]], squares[lane]));
    }
    // Or the compiler would make vectors across the columns, which it would have to gather.
    std::hint::black_box(());
    squares
}
