//! Products of small matrices, at every ragged size.

use itertools::iproduct;

use super::for_each_family;
use crate::{LaneSums, PANEL, Strided, add_matrix_product, multiply_both_ways};

/// Small whole numbers, whose sums of products are exact in any order.
fn numbers(count: usize, seed: usize) -> Vec<f64> {
    (0..count).map(|index| ((index * index + seed * index + seed) % 23) as f64 - 11.0).collect()
}

#[test]
fn a_product_of_any_shape_is_added() {
    for_each_family(|| {
        for (rows, width, depth, is_transposed) in iproduct!(
            (0..19).chain([24, 25, 55]),
            (1..35).chain([40, 45, 48, 56, 64, 96]),
            [0, 1, 7],
            [false, true]
        ) {
            let (a, b, before) =
                (numbers(rows * depth, 1), numbers(depth * width, 2), numbers(rows * width, 3));
            let strided = if is_transposed {
                Strided::by_rows(&a, rows).transposed()
            } else {
                Strided::by_rows(&a, depth)
            };
            let mut c = before.clone();
            add_matrix_product(&mut c, strided, &b, width);
            for (row, column) in iproduct!(0..rows, 0..width) {
                let term = |k| {
                    a[if is_transposed { k * rows + row } else { row * depth + k }] * b[k * width + column]
                };
                assert_eq!(
                    c[row * width + column],
                    before[row * width + column] + (0..depth).map(term).sum::<f64>()
                );
            }
        }
    });
}

#[test]
fn a_panel_is_multiplied_both_ways() {
    for_each_family(|| {
        for columns in 0..6 {
            let (entries, by_row, by_column) =
                (numbers(columns * PANEL, 1), numbers(PANEL, 2), numbers(columns, 3));
            let (panel, mut sums) = (entries.as_chunks().0, vec![LaneSums::default(); columns]);
            let product = multiply_both_ways(panel, (by_row.first_chunk().unwrap(), &by_column), &mut sums);
            assert!(
                (0..PANEL).all(|row| product[row] == crate::dot(&by_column, panel.iter().map(|it| &it[row])))
            );
            assert!(
                panel
                    .iter()
                    .zip(sums)
                    .all(|(column, lanes)| crate::dot(column, &by_row) == lanes.iter().sum::<f64>())
            );
        }
    });
}
