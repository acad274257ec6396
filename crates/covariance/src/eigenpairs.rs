//! Jacobi's method, which has the same bits on every CPU.

use itertools::Itertools;

/// Jacobi's method has diagonalized a small matrix after so many sweeps.
const SWEEPS: usize = 12;

/// The eigenvalues of a symmetric matrix, each with its unit vector. An axis that is coupled to no other keeps its place.
pub fn eigenpairs(mut matrix: Vec<Vec<f64>>) -> Vec<(f64, Vec<f64>)> {
    let all = 0..matrix.len();
    let mut vectors = all.clone().map(|a| all.clone().map(|b| f64::from(a == b)).collect_vec()).collect_vec();
    for (a, b) in (0..SWEEPS).flat_map(|_| all.clone().tuple_combinations()) {
        let slope =
            if matrix[a][b] == 0.0 { 0.0 } else { 2.0 * matrix[a][b] / (matrix[a][a] - matrix[b][b]) };
        let (sin, cos) = libm::sincos(libm::atan(slope) / 2.0);
        let turned = |x: f64, y: f64| (cos * x + sin * y, cos * y - sin * x);
        for rows in [&mut matrix, &mut vectors] {
            all.clone().for_each(|c| (rows[a][c], rows[b][c]) = turned(rows[a][c], rows[b][c]));
        }
        matrix.iter_mut().for_each(|row| (row[a], row[b]) = turned(row[a], row[b]));
    }
    all.map(|nth| matrix[nth][nth]).zip(vectors).collect()
}
