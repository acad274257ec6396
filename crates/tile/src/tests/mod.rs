//! Every family of kernels that this CPU can run, against plain loops.

mod algebra;
mod low_rank;
mod ragged;
mod regression;
mod rounding;
mod shortcuts;
mod wire;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::kernels::family::{Family, UNDER_TEST};
use crate::{Cast, Dense, Original, Precision};

fn for_each_family(mut test: impl FnMut()) {
    for family in Family::available() {
        // Shown if the test fails.
        println!("kernels: {}", family.name());
        UNDER_TEST.set(Some(family));
        test();
    }
}

fn random(rows: usize, cols: usize, seed: usize) -> Dense {
    let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
    Dense::from_fn(rows, cols, |_, _| rng.random_range(-1.0..1.0))
}

fn finished(tile: Dense, precision: Precision) -> Cast {
    Original::new(tile, precision).whole().clone()
}

fn positions(tile: &Dense) -> impl Iterator<Item = (usize, usize)> + use<> {
    let cols = tile.cols();
    (0..tile.rows()).flat_map(move |r| (0..cols).map(move |c| (r, c)))
}

/// Checks every entry, and that the padding is still zero.
#[track_caller]
fn assert_close(tile: &Dense, tolerance: f64, expected: impl Fn(usize, usize) -> f64) {
    for (r, c) in positions(tile) {
        let (found, expected) = (tile.get(r, c), expected(r, c));
        assert!((found - expected).abs() <= tolerance, "{tile:?} at ({r}, {c}): {found} is not {expected}");
    }
    let repadded = Dense::from_fn(tile.rows(), tile.cols(), |r, c| tile.get(r, c));
    assert!(repadded.buffer.entries::<f64>() == tile.buffer.entries::<f64>(), "{tile:?} has dirty padding");
}
