//! The faster ways to do what `algebra` tests, against the plain ones.

use super::*;
use crate::PANEL;
use crate::format::SINGLE_FLOOR;

const SHAPES: [(usize, usize, usize); 6] =
    [(1, 1, 1), (2, 70, 33), (3, 16, 16), (17, 47, 300), (64, 96, 128), (100, 7, 160)];

#[test]
fn a_few_rows_are_multiplied_like_many() {
    for_each_family(|| {
        for ((rows, cols, depth), precision) in
            SHAPES.into_iter().flat_map(|s| Precision::ALL.map(|p| (s, p)))
        {
            let a = finished(random(rows, depth, 1), Precision::F64);
            let (b, start) = (finished(random(cols, depth, 2), precision), random(rows, cols, 3));
            let mut tile = start.clone();
            tile.add_product_transposed(-2.0, &a, &b);
            assert_close(&tile, 2e-15 * depth as f64, |r, c| {
                start.get(r, c) - 2.0 * (0..depth).map(|k| a.get(r, k) * b.get(c, k)).sum::<f64>()
            });
        }
    });
}

#[test]
fn a_generated_operand_acts_like_a_stored_one_whatever_is_in_its_padding() {
    for_each_family(|| {
        for (rows, cols, depth) in SHAPES {
            let (a, b) = (finished(random(rows, depth, 1), Precision::F64), random(cols, depth, 2));
            let [mut generated, mut stored] = [3, 3].map(|seed| random(rows, cols, seed));
            let entry = |r, c| if r < cols { b.get(r, c) } else { f64::NAN };
            let fill = |p: usize, panel: &mut [[f64; PANEL]]| {
                for (c, column) in panel.iter_mut().enumerate() {
                    *column = std::array::from_fn(|lane| entry(p * PANEL + lane, c));
                }
            };
            generated.add_generated_product(&a, fill, Some(&a));
            stored.add_product_transposed(1.0, &a, &finished(b, Precision::F64));
            assert_close(&generated, 1e-15 * depth as f64, |r, c| stored.get(r, c));
        }
    });
}

/// The factor of an exponential covariance with a nugget, whose far entries decay past the floor.
fn factor(order: usize) -> Cast {
    let mut l =
        Dense::from_fn(order, order, |r, c| (-(r.abs_diff(c) as f64) / 2.0).exp() + f64::from(r == c));
    l.cholesky().unwrap();
    finished(l, Precision::F32)
}

#[test]
fn solves_in_single_are_backward_stable_and_leave_nothing_below_the_floor() {
    for_each_family(|| {
        for ((rows, _, order), nonzero) in SHAPES.into_iter().flat_map(|shape| [(shape, 1), (shape, 999)]) {
            let (l, dense) = (factor(order), random(rows, order, 7));
            let b = Dense::from_fn(rows, order, |r, c| if c < nonzero { dense.get(r, c) } else { 0.0 });
            let x = Original::from_singles(b.solved_in_single(&l), Precision::F32).whole().to_dense();
            assert_close(&x, 0.0, |r, c| x.get(r, c));
            for (r, c) in positions(&x) {
                let terms = (0..order).map(|k| x.get(r, k) * l.get(c, k));
                let (sum, size) = terms.fold((0.0, 0.0), |(sum, size), t| (sum + t, size + t.abs()));
                assert!((sum - b.get(r, c)).abs() <= 8.0 * (f64::from(f32::EPSILON) * size + SINGLE_FLOOR));
                assert!(x.get(r, c) == 0.0 || x.get(r, c).abs() >= SINGLE_FLOOR);
            }
        }
    });
}

#[test]
fn singles_are_measured_and_rounded_as_the_same_doubles_would_be() {
    for_each_family(|| {
        let (l, b) = (factor(100), random(50, 100, 8));
        let same = Original::from_singles(b.solved_in_single(&l), Precision::F32).whole().to_dense();
        let mut squares = b.solved_in_single(&l).strip_squares().into_iter().zip(same.strip_squares());
        assert!(squares.all(|(single, double)| (single / double - 1.0).abs() < 1e-5));
        for precision in [Precision::Bf16, Precision::F16] {
            let found = Original::from_singles(b.solved_in_single(&l), precision);
            assert!(found.to_wire() == Original::new(same.clone(), precision).to_wire());
        }
    });
}
