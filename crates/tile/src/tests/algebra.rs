//! Updates, products, factors and solves.

use super::*;
use crate::{Accumulator, Pivot, STRIP, Term};

const SHAPES: [(usize, usize, usize); 7] =
    [(1, 1, 1), (1, 70, 33), (16, 16, 16), (17, 47, 300), (64, 96, 128), (100, 7, 600), (65, 65, 40)];

fn entry_of(term: &Term, r: usize, c: usize) -> f64 {
    let columns = term.strips.start * STRIP..term.a.cols().min(term.strips.end * STRIP);
    columns.map(|k| term.a.get(r, k) * term.b.get(c, k)).sum()
}

#[test]
fn updates_match_plain_sums() {
    for_each_family(|| {
        for ((rows, cols, depth), precision) in
            SHAPES.into_iter().flat_map(|s| Precision::ALL.map(|p| (s, p)))
        {
            let a = finished(random(rows, depth, 1), precision);
            let b = finished(random(cols, depth, 2), precision);
            let all = depth.div_ceil(STRIP);
            let terms =
                [0..all, all / 2..all, 0..0, all - 1..all].map(|strips| Term { a: &a, b: &b, strips });
            let start = random(rows, cols, 3);
            let mut tile = Accumulator::new(start.clone());
            tile.subtract(&terms);
            let tolerance = depth as f64 * if precision == Precision::F64 { 1e-15 } else { 3e-7 };
            assert_close(&tile.finish(), tolerance, |r, c| {
                start.get(r, c) - terms.iter().map(|term| entry_of(term, r, c)).sum::<f64>()
            });
        }
    });
}

/// Terms of every precision and length, in stretches of one precision.
fn mixed_terms(operands: &[Cast; 4]) -> Vec<Term<'_>> {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let mut terms = Vec::new();
    for stretch in 0..16 {
        let a = &operands[if stretch < 4 { stretch } else { rng.random_range(0..4) }];
        for _ in 0..rng.random_range(1..6) {
            let start = rng.random_range(0..10);
            terms.push(Term { a, b: a, strips: start..rng.random_range(start + 1..=10) });
        }
    }
    terms
}

#[test]
fn bits_depend_neither_on_how_terms_are_split_nor_on_the_upper_half() {
    for_each_family(|| {
        let operands = Precision::ALL.map(|precision| finished(random(83, 320, 5), precision));
        let terms = mixed_terms(&operands);
        let result = |start: fn(Dense) -> Accumulator, in_a_call: usize| {
            let mut tile = start(random(83, 83, 6));
            terms.chunks(in_a_call).for_each(|terms| tile.subtract(terms));
            tile.finish()
        };
        let whole = result(Accumulator::new, terms.len());
        for in_a_call in [1, 2, 3, 7] {
            assert!(result(Accumulator::new, in_a_call).buffer.bytes() == whole.buffer.bytes());
            let lower = result(Accumulator::lower, in_a_call);
            assert!(positions(&whole).all(|(r, c)| r < c || lower.get(r, c) == whole.get(r, c)));
        }
    });
}

#[test]
#[should_panic(expected = "one precision")]
fn a_term_cannot_mix_precisions() {
    let [a, b] = [Precision::F64, Precision::F32].map(|precision| finished(random(4, 4, 0), precision));
    Accumulator::new(Dense::zeros(4, 4)).subtract(&[Term { a: &a, b: &b, strips: 0..1 }]);
}

#[test]
#[should_panic(expected = "outside")]
fn a_term_cannot_pass_the_last_strip() {
    let a = finished(random(4, 32, 0), Precision::Bf16);
    Accumulator::new(Dense::zeros(4, 4)).subtract(&[Term { a: &a, b: &a, strips: 0..2 }]);
}

#[test]
fn products_widen_exactly_and_sum_in_double() {
    for_each_family(|| {
        for ((rows, cols, depth), precision) in
            SHAPES.into_iter().flat_map(|s| Precision::ALL.map(|p| (s, p)))
        {
            let a = finished(random(rows, depth, 1), Precision::F64);
            let b = finished(random(depth, cols, 2), precision);
            let transposed = finished(Dense::from_fn(cols, depth, |r, c| b.get(c, r)), precision);
            let start = random(rows, cols, 3);
            let expected = Dense::from_fn(rows, cols, |r, c| {
                start.get(r, c) - 0.75 * (0..depth).map(|k| a.get(r, k) * b.get(k, c)).sum::<f64>()
            });
            let mut tiles = [start.clone(), start];
            tiles[0].add_product(-0.75, &a, &b);
            tiles[1].add_product_transposed(-0.75, &a, &transposed);
            tiles.iter().for_each(|tile| assert_close(tile, 1e-15 * depth as f64, |r, c| expected.get(r, c)));
        }
    });
}

/// A Gaussian covariance, with a condition number near 1e12.
fn ill_conditioned(r: usize, c: usize) -> f64 {
    (-(r.abs_diff(c) as f64 / 40.0).powi(2)).exp() + if r == c { 1e-10 } else { 0.0 }
}

fn factor_of(order: usize) -> Dense {
    let mut l = Dense::from_fn(order, order, |r, c| if r < c { f64::NAN } else { ill_conditioned(r, c) });
    l.cholesky().unwrap();
    l
}

#[test]
fn factors_are_backward_stable_and_ignore_the_upper_half() {
    for_each_family(|| {
        for order in [1, 2, 16, 17, 48, 100, 160] {
            let l = factor_of(order);
            assert_close(&l, 0.0, |r, c| if r < c { 0.0 } else { l.get(r, c) });
            let product =
                Dense::from_fn(order, order, |r, c| (0..order).map(|k| l.get(r, k) * l.get(c, k)).sum());
            assert_close(&product, 4e-15, ill_conditioned);
        }
    });
}

#[test]
fn the_first_bad_pivot_is_named() {
    for_each_family(|| {
        for (index, bad) in [(0, 0.0), (15, -1.0), (16, f64::NAN), (40, f64::INFINITY), (49, -0.0)] {
            let mut tile = Dense::from_fn(50, 50, |r, c| f64::from(r == c));
            tile.set(49, 49, -1.0);
            tile.set(index, index, bad);
            assert_eq!(tile.cholesky(), Err(Pivot { index }));
        }
    });
}

#[test]
fn solves_are_backward_stable_entry_by_entry() {
    for_each_family(|| {
        for (rows, order) in [(1, 1), (1, 100), (64, 16), (33, 17), (70, 160), (20, 48)] {
            let (l, b) = (finished(factor_of(order), Precision::F64), random(rows, order, 7));
            for transposed in [true, false] {
                let mut x = b.clone();
                if transposed {
                    x.solve_transposed(&l)
                } else {
                    x.solve(&l)
                }
                assert_close(&x, 0.0, |r, c| x.get(r, c));
                for (r, c) in positions(&x) {
                    let terms =
                        (0..order).map(|k| x.get(r, k) * if transposed { l.get(c, k) } else { l.get(k, c) });
                    let (sum, size) = terms.fold((0.0, 0.0), |(sum, size), t| (sum + t, size + t.abs()));
                    assert!((sum - b.get(r, c)).abs() <= 8.0 * f64::EPSILON * size, "{x:?} at ({r}, {c})");
                }
            }
        }
    });
}

#[test]
fn sums_and_norms_match_plain_loops() {
    for_each_family(|| {
        for (rows, _, cols) in SHAPES {
            let (start, other) = (random(rows, cols, 8), finished(random(rows, cols, 9), Precision::F64));
            let mut tile = start.clone();
            tile.add(&other);
            assert_close(&tile, 0.0, |r, c| start.get(r, c) + other.get(r, c));
            let mut expected = vec![0.0; cols.div_ceil(STRIP)];
            positions(&tile).for_each(|(r, c)| expected[c / STRIP] += tile.get(r, c).powi(2));
            let found = tile.strip_squares();
            assert_eq!(found.len(), expected.len());
            assert!(
                found.iter().zip(expected).all(|(found, expected)| (found / expected - 1.0).abs() < 1e-13)
            );
        }
    });
}

#[test]
fn what_a_filler_leaves_in_the_padding_is_discarded() {
    let tile = Dense::from_panels(19, 5, |p, panel| panel.fill([p as f64 + 1.0; _]));
    assert_close(&tile, 0.0, |r, _| if r < 16 { 1.0 } else { 2.0 });
    assert_eq!(tile.panels().map(<[_]>::len).collect::<Vec<_>>(), [5, 5]);
}
