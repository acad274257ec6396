//! Rotations in double-double, whose results are rounded once.
//!
//! They take about ten times as long as [`rotate`](crate::rotate) and [`rotate_blocks`](crate::rotate_blocks), whose
//! results they give in the same order.

use std::array::from_fn;

use super::mixing::{BlockBasis, BlockSquares, MIXED_QUADS, Mixing, mix};
use super::quads::{QUAD, QUADS_IN_PANEL, Quad};
use crate::{PANEL, Square, Twofold, TwofoldColumn};

type TwofoldSquare = [TwofoldColumn; PANEL];

/// Writes the quads of `rows' square columns`: the smooth one, or all sixteen.
pub fn rotate_exactly(quads: &mut [Quad], square: &Square, rows: &Square, columns: &Square) {
    let wanted = quads.len().isqrt();
    cut(quads, &rotated(square, rows, columns, wanted));
}

/// Likewise for the quads between two blocks.
pub fn rotate_blocks_exactly(quads: &mut [Quad], squares: &BlockSquares, [rows, columns]: [BlockBasis; 2]) {
    let each = quads.len() / PANEL;
    let wanted = each.isqrt().max(MIXED_QUADS);
    let by_rows: [_; QUADS_IN_PANEL] = from_fn(|r| {
        let cells = from_fn(|c| rotated(&squares[r][c], &rows.rotations[r], &columns.rotations[c], wanted));
        mixed(cells, columns.mixing)
    });
    for (c, quads) in quads.chunks_mut(QUADS_IN_PANEL * each).enumerate() {
        let cells = mixed(from_fn(|r| transposed(&by_rows[r][c])), rows.mixing);
        quads.chunks_mut(each).zip(&cells).for_each(|(quads, cell)| cut(quads, &transposed(cell)));
    }
}

impl BlockBasis<'_> {
    /// As [`Self::analyse_vector`], in double-double.
    pub fn analyse_exactly(self, cells: &[TwofoldColumn; QUADS_IN_PANEL]) -> [TwofoldColumn; QUADS_IN_PANEL] {
        let combined = |rows: &[Square], weights: &[Twofold]| {
            let mut sum = TwofoldColumn::default();
            for (rows, weights) in rows.iter().zip(weights.chunks(PANEL)) {
                sum.add_combination(&rows.map(|hi| TwofoldColumn { hi, lo: [0.0; PANEL] }), |k| weights[k]);
            }
            from_fn::<_, PANEL, _>(|v| sum.get(v))
        };
        let mut cells = from_fn(|nth| {
            combined(&self.rotations[nth..=nth], &from_fn::<_, PANEL, _>(|r| cells[nth].get(r)))
        });
        if let Some(mixing) = self.mixing {
            mix(&mut cells, |to, panel, given| *panel = combined(&mixing[to], given.as_flattened()));
        }
        cells.map(|cell| TwofoldColumn::from_fn(|v| cell[v]))
    }
}

/// Only the first `wanted` quads of columns are filled.
fn rotated(square: &Square, rows: &Square, columns: &Square, wanted: usize) -> TwofoldSquare {
    let [square, rows] = [square, rows].map(|given| given.map(|hi| TwofoldColumn { hi, lo: [0.0; PANEL] }));
    let mut whole = TwofoldSquare::default();
    for (v, column) in whole[..wanted * QUAD].iter_mut().enumerate() {
        let mut half = TwofoldColumn::default();
        half.add_combination(&square, |k| columns[k][v].into());
        column.add_combination(&rows, |k| half.get(k));
    }
    whole
}

/// Mixes the columns of a block's four cells.
fn mixed(
    mut cells: [TwofoldSquare; QUADS_IN_PANEL],
    mixing: Option<&Mixing>,
) -> [TwofoldSquare; QUADS_IN_PANEL] {
    if let Some(mixing) = mixing {
        mix(&mut cells, |to, panel, given| {
            for (v, column) in panel.iter_mut().enumerate() {
                column.add_combination(given.as_flattened(), |k| mixing[to].as_flattened()[k][v].into());
            }
        });
    }
    cells
}

fn transposed(square: &TwofoldSquare) -> TwofoldSquare {
    from_fn(|c| TwofoldColumn::from_fn(|r| square[r].get(c)))
}

fn cut(quads: &mut [Quad], square: &TwofoldSquare) {
    let wanted = quads.len().isqrt();
    for (nth, quad) in quads.iter_mut().enumerate() {
        *quad = from_fn(|v| square[nth / wanted * QUAD + v].hi.as_chunks().0[nth % wanted]);
    }
}
