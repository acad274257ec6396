//! A small linear system, solved with the same bits on every CPU.
//!
//! It is a Cholesky factorization. Each vector lane does the sums of one row, in the order of the columns, so the width of
//! the CPU's vectors changes no result.

use crate::kernels::family::Family;
use crate::kernels::unroll;
use crate::{Dense, PANEL, vectorized};

type Column = [f64; PANEL];

/// A pivot is raised to at least this share of its diagonal entry.
const LEAST_PIVOT: f64 = 1e-12;

/// The last few unknowns of a linear system, with a lane for each right-hand side `b`.
pub struct LastUnknowns {
    /// Those entries of `inv(matrix) b`.
    pub solved: Vec<[f64; PANEL]>,
    /// `b' inv(matrix) b`.
    pub squares: [f64; PANEL],
    /// The derivative of the first lane of `solved`, as the matrix's diagonal grows. Empty if that was not asked for.
    pub slopes: Vec<f64>,
}

impl LastUnknowns {
    /// The last `wanted` unknowns, for a symmetric matrix. No panel of it is read beyond its square on the diagonal. The rows of `sides` are the right-hand sides, at most [`PANEL`]
    /// of them. `growth` is the rate at which each diagonal entry grows, for the [slopes](Self::slopes), or else empty.
    ///
    /// It never fails. If the matrix is all but singular, the result is that of one with a slightly larger diagonal.
    pub fn of(matrix: Dense, sides: Dense, wanted: usize, growth: &[f64]) -> Self {
        match Family::current().has_avx512() {
            true => Self::by_columns::<8>(matrix, sides, wanted, growth),
            false => Self::by_columns::<2>(matrix, sides, wanted, growth),
        }
    }

    /// `N` columns are updated together, so that they share their loads. Their sums must fit in the registers.
    fn by_columns<const N: usize>(
        mut matrix: Dense,
        mut sides: Dense,
        wanted: usize,
        growth: &[f64],
    ) -> Self {
        let (mut squares, mut slopes) = ([0.0; PANEL], Vec::new());
        let order = matrix.rows();
        let (mut factor, mut reciprocals) = (Vec::<&[Column]>::new(), Vec::with_capacity(order));
        let row = sides.panels_mut().next().expect("there is a side");
        vectorized(
            #[inline(always)]
            || {
                for (first, panel) in (0..).step_by(PANEL).zip(matrix.panels_mut()) {
                    substitute::<N>(&mut panel[..first], &factor, &reciprocals);
                    factor_diagonal::<N>(&mut panel[..order.min(first + PANEL)], first, &mut reciprocals);
                    factor.push(panel);
                }
                substitute::<N>(&mut row[..order], &factor, &reciprocals);
                for whitened in &row[..order] {
                    squares.iter_mut().zip(whitened).for_each(|(sum, entry)| *sum += entry * entry);
                }
                if !growth.is_empty() {
                    slopes.extend(row[..order].iter().map(|whitened| whitened[0]));
                    backward(&mut slopes, &factor, &reciprocals);
                    slopes.iter_mut().zip(growth).for_each(|(entry, rate)| *entry *= -rate);
                    forward(&mut slopes, &factor, &reciprocals);
                    backward(&mut slopes, &factor, &reciprocals);
                    slopes.drain(..order - wanted);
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
        Self { solved: row[order - wanted..order].to_vec(), squares, slopes }
    }
}

/// Multiplies one vector by the inverse of the factor.
#[inline(always)]
fn forward(vector: &mut [f64], factor: &[&[Column]], reciprocals: &[f64]) {
    for (first, panel) in (0..).step_by(PANEL).zip(factor) {
        let mut sums = [0.0; PANEL];
        for column in 0..vector.len().min(first + PANEL) {
            if let Some(lane) = column.checked_sub(first) {
                vector[column] = (vector[column] + sums[lane]) * reciprocals[column];
            }
            sums = less_multiple(sums, &panel[column], vector[column]);
        }
    }
}

/// The same by the inverse of its transpose.
#[inline(always)]
fn backward(vector: &mut [f64], factor: &[&[Column]], reciprocals: &[f64]) {
    // For each column, lane by lane, what the panels below it take off.
    let mut sums = vec![[0.0; PANEL]; vector.len()];
    for (nth, panel) in factor.iter().enumerate().rev() {
        let (first, mut solved) = (nth * PANEL, [0.0_f64; PANEL]);
        for column in (0..vector.len().min(first + PANEL)).rev() {
            for lane in 0..PANEL {
                sums[column][lane] = (-solved[lane]).mul_add(panel[column][lane], sums[column][lane]);
            }
            if let Some(lane) = column.checked_sub(first) {
                vector[column] = (vector[column] + sums[column].iter().sum::<f64>()) * reciprocals[column];
                solved[lane] = vector[column];
            }
        }
    }
}

/// Multiplies a panel by the inverse of the factor's transpose.
#[inline(always)]
fn substitute<const N: usize>(panel: &mut [Column], factor: &[&[Column]], reciprocals: &[f64]) {
    for first in (0..panel.len()).step_by(N) {
        let ((before, rest), rows) = (panel.split_at_mut(first), factor[first / PANEL]);
        let from = if rest.len() >= N { first } else { 0 };
        if from > 0 {
            subtract::<N>(rest, before, rows, first % PANEL);
        }
        for (column, reciprocal) in (first..panel.len().min(first + N)).zip(&reciprocals[first..]) {
            let (before, rest) = panel.split_at_mut(column);
            subtract::<1>(rest, &before[from..], &rows[from..], column % PANEL);
            rest[0] = rest[0].map(|entry| entry * reciprocal);
        }
    }
}

/// Factors the last columns of a panel, from `first` on, once the others are done. Appends the reciprocals of their pivots.
#[inline(always)]
fn factor_diagonal<const N: usize>(panel: &mut [Column], first: usize, reciprocals: &mut Vec<f64>) {
    let mut least = [0.0; PANEL];
    for (lane, column) in panel[first..].iter_mut().enumerate() {
        least[lane] = LEAST_PIVOT * column[lane];
        column[lane] += least[lane];
    }
    for group in (first..panel.len()).step_by(N) {
        let (before, rest) = panel.split_at_mut(group);
        let from = if rest.len() >= N { group } else { 0 };
        if from > 0 {
            subtract::<N>(rest, before, before, group - first);
        }
        for column in group..panel.len().min(group + N) {
            let ((before, rest), lane) = (panel.split_at_mut(column), column - first);
            subtract::<1>(rest, &before[from..], &before[from..], lane);
            let reciprocal = rest[0][lane].max(least[lane]).sqrt().recip();
            rest[0] = rest[0].map(|entry| entry * reciprocal);
            reciprocals.push(reciprocal);
        }
    }
}

/// From the first `N` of `sums`, takes the products of `columns` with `N` of the `rows`, from `lane` on.
#[inline(always)]
fn subtract<const N: usize>(sums: &mut [Column], columns: &[Column], rows: &[Column], lane: usize) {
    let mut kept: [Column; N] = *sums.first_chunk().expect("there are so many");
    for (column, weights) in columns.iter().zip(rows) {
        let weights = &weights[lane..lane + N];
        unroll!(nth in [0 1 2 3 4 5 6 7] {
            if nth < N {
                kept[nth] = less_multiple(kept[nth], column, weights[nth]);
            }
        });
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
            let LastUnknowns { solved, .. } = LastUnknowns::of(
                Dense::from_fn(order, order, entry),
                Dense::from_fn(5, order, side),
                wanted,
                &[],
            );
            for (site, lanes) in (order - wanted..).zip(solved) {
                assert!((0..5).all(|side| (lanes[side] - truth(side, site)).abs() < 1e-9), "{order}");
            }
        }
    }

    #[test]
    fn the_slopes_are_those_of_the_solution() {
        for order in [1, 3, 16, 21, 70] {
            let growth = Vec::from_iter((0..order).map(|site| 1.0 + (site % 3) as f64));
            let [below, at, above] = [-1e-6, 0.0, 1e-6].map(|step| {
                let entry = |r: usize, c| {
                    (-(r.abs_diff(c) as f64) / 5.0).exp() + f64::from(r == c) * step * growth[r]
                };
                let sides = Dense::from_fn(2, order, |side, site| ((side + 1) as f64 * site as f64).cos());
                LastUnknowns::of(Dense::from_fn(order, order, entry), sides, order.min(20), &growth)
            });
            for (slope, below, above) in itertools::multizip((&at.slopes, below.solved, above.solved)) {
                assert!((slope - (above[0] - below[0]) / 2e-6).abs() < 1e-6, "{order}");
            }
            assert_eq!(at.slopes.len(), order.min(20));
        }
    }

    #[test]
    fn neither_the_columns_that_go_together_nor_the_upper_triangle_change_a_bit() {
        for order in [3, 21, 70, 96] {
            let entry = |r: usize, c: usize| (-(r.abs_diff(c) as f64).powf(1.5) / 9.0).exp();
            let sides = || Dense::from_fn(2, order, |side, site| ((side + 1) as f64 * site as f64).cos());
            let lower = |r: usize, c: usize| if c / PANEL > r / PANEL { f64::NAN } else { entry(r, c) };
            let growth = vec![1.0; order];
            let [two, eight] = [
                LastUnknowns::by_columns::<2>(Dense::from_fn(order, order, entry), sides(), 3, &growth),
                LastUnknowns::by_columns::<8>(Dense::from_fn(order, order, lower), sides(), 3, &growth),
            ];
            assert_eq!((two.solved, two.squares, two.slopes), (eight.solved, eight.squares, eight.slopes));
        }
    }

    #[test]
    fn a_singular_matrix_gives_finite_numbers() {
        let LastUnknowns { solved, slopes, .. } = LastUnknowns::of(
            Dense::from_fn(50, 50, |_, _| 1.0),
            Dense::from_fn(1, 50, |_, _| 1.0),
            50,
            &[1.0; 50],
        );
        assert!(solved.as_flattened().iter().chain(&slopes).all(|entry| entry.is_finite()));
    }
}
