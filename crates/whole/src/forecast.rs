//! What the whole factor is expected to cost.

use tiled::forecast::{Cost, sweep_flops};
use tiled::{Arithmetic, Machine, Tiling};

const USUAL_RECEIVE_BUDGET: f64 = (512 << 20) as f64;
/// Tiles and their copies come and go in many sizes.
const ALLOCATOR_WASTE: f64 = 0.25;
/// In all double a node has so much arithmetic in hand that it seldom waits for the chain of columns.
const DENSE_LEGS: f64 = 0.08;
/// A small factor in mixed precision has next to none, and each of its three sweeps is such a chain too.
const MIXED_LEGS: f64 = 2.0;
/// In a sparse factor a column waits for tiles that are a fraction of a dense one, and only for those that it lists.
const SPARSE_LEGS: f64 = 0.1;

/// With this many `vectors` and `new_sites`, if the factor is `denser` times as dense as usual.
pub(super) fn cost(tiling: &Tiling, machine: Machine, vectors: usize, new_sites: usize, denser: f64) -> Cost {
    // The transfers that a column waits for, and the bytes of the open tiles for each entry of one.
    let (legs, open_bytes) = match tiling.arithmetic {
        Arithmetic::Double => (DENSE_LEGS, 64 * 12),
        Arithmetic::Mixed => (MIXED_LEGS, 64 * 12),
        Arithmetic::Sparse => (SPARSE_LEGS, 128 * 15),
    };
    let vector_bytes = tiling.padded_rows() * (vectors * 8) as f64;
    let kriging = tiling.padded_rows() * (3 * new_sites * 8) as f64 * denser;
    let open_tiles = (open_bytes * tiling.tile * tiling.tile) as f64;
    Cost {
        seconds: tiling.seconds(machine, sweep_flops(vectors) + 2.0 * new_sites as f64, legs),
        bytes_moved: tiling.bytes_moved(),
        bytes: tiling.factor_bytes(denser) + 4.0 * vector_bytes + kriging,
        bytes_per_node: vector_bytes + open_tiles.min(12.0 * tiling.entries()),
    }
}

/// What a node has resident, if it has `set_aside` this much and receives `received` bytes in all.
pub(super) fn resident_bytes(set_aside: f64, received: f64) -> f64 {
    (set_aside + (received / 4.0).min(USUAL_RECEIVE_BUDGET)) * (1.0 + ALLOCATOR_WASTE)
}

/// The inverse factor is about as dense as the factor. It and the inverse each take about as long again.
pub(super) fn with_gradient(cost: Cost, tiling: &Tiling, denser: f64) -> Cost {
    let bytes = cost.bytes + tiling.factor_bytes(denser);
    Cost { seconds: 3.0 * cost.seconds, bytes_moved: 3.0 * cost.bytes_moved, bytes, ..cost }
}
