//! The sizes of a block of regressions' weights, which decide how much an error in the matrix can move their trace
//! (Lemmas 10, 11 and 15).

use std::array::from_fn;
use std::ops::Range;

use geometry::Level;
use tile::{PANEL, QUAD, QUADS_IN_PANEL, Square, TARGET_PANELS};

/// One variable's weights in each regression of a block.
type Row = [[f64; PANEL]; TARGET_PANELS];

/// The variables of a block of regressions that have one [support](Level::support). They are orthonormal on its sites.
pub struct Group {
    /// The place of its lowest quad among the block's.
    pub first: usize,
    /// The cells in its support.
    pub cells: Range<usize>,
    /// For each regression, the Euclidean norm of its weights on the group.
    pub columns: Row,
    /// The root of `|T T'|`, where `T` has the group's weights in all the regressions. It lies between the spectral
    /// norm of `T` and its Frobenius norm, and is far below the second if the regressions use different variables.
    pub norm: f64,
}

impl Group {
    /// The groups of a block, in the order of their cells, given its quads and the panels of its weights.
    pub fn all(level: &Level, quads: &[u32], weights: &[Square]) -> Vec<Self> {
        let support = |nth: usize| level.support(quads[nth] as usize / QUADS_IN_PANEL);
        let mut members: Vec<_> = (0..quads.len()).collect();
        members.sort_unstable_by_key(|&nth| quads[nth]);
        let row = |variable: usize| -> Row {
            from_fn(|panel| weights.as_flattened()[panel * quads.len() * QUAD + variable])
        };
        let mut rows = Vec::new();
        let group = |members: &[usize]| {
            rows.clear();
            rows.extend(members.iter().flat_map(|nth| nth * QUAD..(nth + 1) * QUAD).map(row));
            let (columns, norm) = norms(&rows);
            Self { first: members[0], cells: support(members[0]), columns, norm }
        };
        members.chunk_by(|&a, &b| support(a) == support(b)).map(group).collect()
    }
}

fn norms(rows: &[Row]) -> (Row, f64) {
    tile::vectorized(
        #[inline(always)]
        || {
            let (mut columns, mut squares) = (Row::default(), 0.0);
            for (nth, row) in rows.iter().enumerate() {
                for (sum, weight) in columns.as_flattened_mut().iter_mut().zip(row.as_flattened()) {
                    *sum += weight * weight;
                }
                squares += product(row, row).powi(2);
                for earlier in &rows[..nth] {
                    squares += 2.0 * product(row, earlier).powi(2);
                }
            }
            columns.as_flattened_mut().iter_mut().for_each(|sum| *sum = sum.sqrt());
            (columns, f64::sqrt(squares).sqrt())
        },
    )
}

/// The inner product, added up in lanes.
#[inline(always)]
fn product(a: &Row, b: &Row) -> f64 {
    let mut lanes = [0.0; QUAD];
    for (a, b) in a.as_flattened().as_chunks::<QUAD>().0.iter().zip(b.as_flattened().as_chunks::<QUAD>().0) {
        for lane in 0..QUAD {
            lanes[lane] += a[lane] * b[lane];
        }
    }
    (lanes[0] + lanes[2]) + (lanes[1] + lanes[3])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_norm_is_that_of_the_gram_matrix() {
        let unit =
            |nth: usize| -> Row { from_fn(|panel| from_fn(|lane| f64::from(panel * PANEL + lane == nth))) };
        // Sixteen orthonormal rows, whose Gram matrix is the identity; and sixteen equal ones, whose Gram matrix is all ones.
        let (columns, norm) = norms(&(20..36).map(unit).collect::<Vec<_>>());
        assert_eq!((norm, columns[1][3], columns[1][4]), (2.0, 0.0, 1.0));
        let (columns, norm) = norms(&[unit(40); 16]);
        assert_eq!((norm, columns[2][8]), (4.0, 4.0));
    }
}
