//! Tiles of low rank, against the dense tiles that they stand for.

use super::*;
use crate::{Accumulator, Factors, Leading};

const COLS: usize = 77;

/// A smooth kernel between two intervals that are `gap` apart. Its singular values fall quickly.
fn smooth(rows: usize, gap: f64) -> Dense {
    Dense::from_fn(rows, COLS, |r, c| 1.0 / (1.0 + gap + r as f64 + c as f64))
}

/// With pairs of many widths.
fn compressed(tile: &Dense) -> Original {
    Original::from_factors(&Factors::of(tile, 1e-12, COLS).unwrap(), 5e-13)
}

fn identity(side: usize) -> Cast {
    finished(Dense::from_fn(side, side, |r, c| f64::from(r == c)), Precision::F64)
}

fn expanded(tile: &Cast) -> Dense {
    let mut entries = Dense::zeros(tile.rows(), tile.cols());
    entries.add_product(1.0, &identity(tile.rows()), tile);
    entries
}

fn distance(tile: &Dense, other: impl Fn(usize, usize) -> f64) -> f64 {
    positions(tile).map(|(r, c)| (tile.get(r, c) - other(r, c)).powi(2)).sum::<f64>().sqrt()
}

#[test]
fn compression_keeps_within_its_tolerance_or_gives_up() {
    for_each_family(|| {
        for (rows, tolerance) in itertools::iproduct!([1, 40, 130], [1e-2, 1e-7, 1e-13]) {
            let tile = smooth(rows, 0.0);
            let kept = Original::from_factors(&Factors::of(&tile, tolerance, 30).unwrap(), 0.0);
            assert!(distance(&expanded(kept.whole()), |r, c| tile.get(r, c)) <= tolerance + 1e-14);
            assert_close(
                &Dense::product_transposed(&identity(COLS), kept.whole()),
                tolerance + 1e-14,
                |c, r| tile.get(r, c),
            );
        }
        assert!(Factors::of(&random(64, 64, 1), 1e-3, 48).is_none());
        assert!(Factors::of(&Dense::from_fn(40, 40, |_, _| f64::NAN), 1.0, 30).is_none());
    });
}

#[test]
fn pairs_take_fewer_bytes_for_a_looser_tolerance_and_stay_near_it() {
    let tile = smooth(130, 0.0);
    let factors = Factors::of(&tile, 1e-15, COLS).unwrap();
    let kept = [1e-14, 1e-12, 1e-10, 1e-8, 1e-6, 1e-4, 1e-2].map(|tolerance| {
        let kept = Original::from_factors(&factors, tolerance);
        assert!(distance(&expanded(kept.whole()), |r, c| tile.get(r, c)) < 2.5 * tolerance);
        for_each_family(|| {
            assert_eq!(Original::from_factors(&factors, tolerance).checksum(), kept.checksum())
        });
        kept.bytes()
    });
    assert!(kept.is_sorted_by(|finer, coarser| finer > coarser), "{kept:?}");
}

#[test]
fn a_narrowed_tile_is_as_accurate_as_its_precision_and_as_small_as_its_profile_says() {
    let tile = smooth(130, 0.0);
    let (owner, norm) = (compressed(&tile), distance(&tile, |_, _| 0.0));
    assert!(distance(&expanded(owner.whole()), |r, c| tile.get(r, c)) < 3e-12);
    for_each_family(|| {
        let replica = Original::from_wire(&owner.to_wire()).unwrap();
        for precision in [Precision::F16, Precision::F32] {
            let copy = Cast::from_wire(&owner.cast(precision).unwrap().to_wire()).unwrap();
            assert_eq!(copy.checksum(), replica.cast(precision).unwrap().checksum());
            assert_eq!(copy.bytes(), owner.whole().profile().unwrap().bytes(130, COLS, precision));
            assert_eq!(copy.bytes(), copy.bytes_by_precision().map(|it| it.1).sum::<usize>());
            assert!(
                copy.bytes() < owner.whole().bytes() / 2 && Original::from_wire(&copy.to_wire()).is_err()
            );
            assert!(
                distance(&expanded(&copy), |r, c| tile.get(r, c)) < 3.0 * precision.unit_roundoff() * norm
            );
        }
    });
}

#[test]
fn a_product_is_subtracted_within_its_tolerance_whichever_side_has_low_rank() {
    for_each_family(|| {
        // The small product leaves its core as it is, and the large one compresses it.
        for rows in [[33, 20], [210, 170]] {
            let [a, b] = [smooth(rows[0], 0.0), smooth(rows[1], 9.0)];
            let product = |r, c| (0..COLS).map(|k| a.get(r, k) * b.get(c, k)).sum::<f64>();
            let [a, b] = [&a, &b].map(|tile| [compressed(tile), Original::from(tile.clone())]);
            for pair in [[&a[0], &b[0]], [&a[0], &b[1]], [&a[1], &b[0]]] {
                let mut tile = Accumulator::new(Dense::zeros(rows[0], rows[1]));
                let precision = |norm| if norm < 1e-5 { Precision::F32 } else { Precision::F64 };
                // Often enough to fill a batch.
                for _ in 0..20 {
                    tile.subtract_low_rank(
                        pair.map(|it| Leading { tile: it.whole(), rank: COLS }),
                        1e-10,
                        precision,
                    );
                }
                assert!(distance(&tile.finish(), |r, c| -20.0 * product(r, c)) < 20.0 * 1.2e-10);
            }
        }
    });
}

#[test]
#[should_panic(expected = "this takes a dense tile")]
fn a_kernel_for_dense_tiles_refuses_one_of_low_rank() {
    let tile = compressed(&smooth(COLS, 0.0));
    let term = crate::Term { a: tile.whole(), b: tile.whole(), strips: 0..1 };
    Accumulator::new(Dense::zeros(COLS, COLS)).subtract(&[term]);
}
