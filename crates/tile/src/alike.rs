//! A small linear system, solved with the same bits on every CPU.
//!
//! It is a Cholesky factorization. Each vector lane does the sums of one row, in the order of the columns, so the width of
//! the CPU's vectors changes no result.

use crate::{Dense, PANEL, vectorized};

type Column = [f64; PANEL];

/// This many columns are updated together, so that they share their loads.
const TOGETHER: usize = 4;
/// A pivot is raised to at least this share of its diagonal entry.
const LEAST_PIVOT: f64 = 1e-12;

/// The last few unknowns of a linear system, with a lane for each right-hand side `b`.
pub struct LastUnknowns {
    /// Those entries of `inv(matrix) b`.
    pub solved: Vec<[f64; PANEL]>,
    /// `b' inv(matrix) b`.
    pub squares: [f64; PANEL],
}

impl LastUnknowns {
    /// The last `wanted` unknowns, for a symmetric matrix. The rows of `sides` are the right-hand sides, at most [`PANEL`]
    /// of them.
    ///
    /// It never fails. If the matrix is all but singular, the result is that of one with a slightly larger diagonal.
    pub fn of(mut matrix: Dense, mut sides: Dense, wanted: usize) -> Self {
        let mut squares = [0.0; PANEL];
        let order = matrix.rows();
        let (mut factor, mut reciprocals) = (Vec::<&[Column]>::new(), Vec::with_capacity(order));
        let row = sides.panels_mut().next().expect("there is a side");
        vectorized(
            #[inline(always)]
            || {
                for (first, panel) in (0..).step_by(PANEL).zip(matrix.panels_mut()) {
                    substitute(&mut panel[..first], &factor, &reciprocals);
                    for column in first..order.min(first + PANEL) {
                        let (before, rest) = panel.split_at_mut(column);
                        let (lane, least) = (column - first, LEAST_PIVOT * rest[0][column - first]);
                        rest[0][lane] += least;
                        subtract::<1>(rest, before, before, lane);
                        let reciprocal = rest[0][lane].max(least).sqrt().recip();
                        rest[0] = rest[0].map(|entry| entry * reciprocal);
                        reciprocals.push(reciprocal);
                    }
                    factor.push(panel);
                }
                substitute(&mut row[..order], &factor, &reciprocals);
                for whitened in &row[..order] {
                    squares.iter_mut().zip(whitened).for_each(|(sum, entry)| *sum += entry * entry);
                }
                for column in (order - wanted..order).rev() {
                    let solved = row[column].map(|entry| entry * reciprocals[column]);
                    row[column] = solved;
                    for earlier in order - wanted..column {
                        let weight = factor[column / PANEL][earlier][column % PANEL];
                        row[earlier] = less_multiple(row[earlier], &solved, weight);
                    }
                }
            },
        );
        Self { solved: row[order - wanted..order].to_vec(), squares }
    }
}

/// Multiplies a panel by the inverse of the factor's transpose.
#[inline(always)]
fn substitute(panel: &mut [Column], factor: &[&[Column]], reciprocals: &[f64]) {
    for first in (0..panel.len()).step_by(TOGETHER) {
        let ((before, rest), rows) = (panel.split_at_mut(first), factor[first / PANEL]);
        let from = if rest.len() >= TOGETHER { first } else { 0 };
        if from > 0 {
            subtract::<TOGETHER>(rest, before, rows, first % PANEL);
        }
        for (column, reciprocal) in (first..panel.len().min(first + TOGETHER)).zip(&reciprocals[first..]) {
            let (before, rest) = panel.split_at_mut(column);
            subtract::<1>(rest, &before[from..], &rows[from..], column % PANEL);
            rest[0] = rest[0].map(|entry| entry * reciprocal);
        }
    }
}

/// From the first `N` of `sums`, takes the products of `columns` with `N` of the `rows`, from `lane` on.
#[inline(always)]
fn subtract<const N: usize>(sums: &mut [Column], columns: &[Column], rows: &[Column], lane: usize) {
    let mut kept: [Column; N] = *sums.first_chunk().expect("there are so many");
    for (column, weights) in columns.iter().zip(rows) {
        for (sum, &weight) in kept.iter_mut().zip(&weights[lane..lane + N]) {
            *sum = less_multiple(*sum, column, weight);
        }
    }
    sums[..N].copy_from_slice(&kept);
}

#[inline(always)]
fn less_multiple(mut sum: Column, column: &Column, weight: f64) -> Column {
    for lane in 0..PANEL {
        sum[lane] = (-weight).mul_add(column[lane], sum[lane]);
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_solves_at_any_order() {
        for order in [1, 3, 16, 21, 70] {
            let entry = |r: usize, c: usize| (-(r.abs_diff(c) as f64) / 5.0).exp();
            let truth = |side: usize, site: usize| ((side + 1) as f64 * site as f64).cos();
            let side = |side, c| (0..order).map(|site| truth(side, site) * entry(site, c)).sum();
            let wanted = order.min(20);
            let LastUnknowns { solved, .. } =
                LastUnknowns::of(Dense::from_fn(order, order, entry), Dense::from_fn(5, order, side), wanted);
            for (site, lanes) in (order - wanted..).zip(solved) {
                assert!((0..5).all(|side| (lanes[side] - truth(side, site)).abs() < 1e-9), "{order}");
            }
        }
    }

    #[test]
    fn a_singular_matrix_gives_finite_numbers() {
        let LastUnknowns { solved, .. } =
            LastUnknowns::of(Dense::from_fn(50, 50, |_, _| 1.0), Dense::from_fn(1, 50, |_, _| 1.0), 50);
        assert!(solved.as_flattened().iter().all(|entry| entry.is_finite()));
    }
}
