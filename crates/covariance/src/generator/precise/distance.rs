//! Squared distances in double-double.

use geometry::PARTS;
use tile::{PANEL, Twofold, TwofoldColumn, vectorized};

use super::Points;

/// Writes the squared distances of up to [`PANEL`] `rows` from each of `cols`, each to a share of 2^-101.
pub(super) fn squared((row_sites, rows): Points, (col_sites, cols): Points, panel: &mut [TwofoldColumn]) {
    assert!((1..=PANEL).contains(&rows.len()) && cols.len() == panel.len());
    let lanes = row_sites
        .parts_in(rows.clone())
        .map(|part| std::array::from_fn(|lane| part[lane.min(part.len() - 1)]));
    let columns = col_sites.parts_in(cols.clone());
    match row_sites.parts_used().max(col_sites.parts_used()) {
        2 => with::<2>(&lanes, columns, panel),
        3 => with::<3>(&lanes, columns, panel),
        _ => with::<PARTS>(&lanes, columns, panel),
    }
    if row_sites.has_fourth() || col_sites.has_fourth() {
        let lanes = TwofoldColumn::from_fn(|lane| row_sites.placed((rows.start + lane).min(rows.end - 1))[3]);
        for (column, site) in panel.iter_mut().zip(cols) {
            let other = col_sites.placed(site)[3];
            for lane in 0..PANEL {
                let gap = lanes.get(lane) - other;
                column.set(lane, column.get(lane) + gap * gap);
            }
        }
    }
}

/// For sites that are zero after `USED` parts.
fn with<const USED: usize>(
    rows: &[[f64; PANEL]; PARTS],
    columns: [&[f64]; PARTS],
    panel: &mut [TwofoldColumn],
) {
    vectorized(
        #[inline(always)]
        || {
            for (index, column) in panel.iter_mut().enumerate() {
                let mut sums = TwofoldColumn::default();
                for axis in 0..USED.min(3) {
                    let (hi, lo) = (columns[axis][index], columns[axis + 3][index]);
                    for (row, (&row_hi, row_lo)) in rows[axis].iter().zip(rows[axis + 3]).enumerate() {
                        let gap = match USED {
                            PARTS => Twofold { hi: row_hi, lo: row_lo } - Twofold { hi, lo },
                            _ => Twofold::sum_of(row_hi, -hi),
                        };
                        let square = Twofold::product_of(gap.hi, gap.hi);
                        let sum = Twofold::sum_of(sums.hi[row], square.hi);
                        sums.hi[row] = sum.hi;
                        sums.lo[row] += sum.lo + (2.0 * gap.hi).mul_add(gap.lo, square.lo);
                    }
                }
                for row in 0..PANEL {
                    column.set(row, Twofold::ordered_sum_of(sums.hi[row], sums.lo[row]));
                }
            }
        },
    );
}
