//! What an attempt is expected to need, for admission. Fitted to the benchmark cases.

use serde::{Deserialize, Serialize};

use crate::Attempt;
use crate::attempt::Care;
use crate::check::PROBES;
use crate::layout::tile_size;

/// A tile in double with a copy in every narrower format.
const MOST_BYTES_PER_ENTRY: f64 = 16.0;

/// An attempt's expected needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand {
    /// Worker time.
    pub core_seconds: f64,
    /// Memory, spread over the gang.
    pub bytes: u64,
    /// Memory on each node of the gang, on top of that.
    pub bytes_per_node: u64,
    /// More nodes than this would not make it faster.
    pub useful_nodes: usize,
}

/// What an attempt on `n` sites is expected to need.
pub fn demand(n: usize, attempt: &Attempt) -> Demand {
    let tile = tile_size(n, attempt);
    let padded = (n.div_ceil(tile) * tile.next_multiple_of(tile::STRIP)) as f64;
    let entries = padded * (padded + tile as f64) / 2.0;
    let dense_seconds = 2.0 * padded / 3.0 / 60e9;
    let seconds_per_entry = match attempt.care {
        Care::Double => dense_seconds,
        Care::Predicted | Care::Budget(_) => dense_seconds.min(25e-9),
    };
    let (data_vectors, new_sites) = (1 + attempt.request.mean.terms(), attempt.request.new_sites() as f64);
    let core_seconds = entries * (seconds_per_entry + 8e-9 + new_sites * 2.0 / 60e9);
    let vectors = padded * ((data_vectors + PROBES) * 8) as f64;
    let kriging = 3.0 * padded * new_sites * 8.0 * attempt.roominess;
    let open_tiles = (64 * 12 * tile * tile) as f64;
    Demand {
        core_seconds,
        bytes: (entries * bytes_per_entry(n, attempt) + 4.0 * vectors + kriging) as u64,
        bytes_per_node: (vectors + open_tiles.min(12.0 * entries)) as u64,
        useful_nodes: ((core_seconds / 0.05).sqrt() * 1.5).max(1.0) as usize,
    }
}

/// Bytes kept for each entry of the lower half. The larger the matrix, the more of it vanishes.
pub(crate) fn bytes_per_entry(n: usize, attempt: &Attempt) -> f64 {
    let usual = match attempt.care {
        Care::Double => 8.0,
        Care::Predicted | Care::Budget(_) => 5.0 * (50_000.0 / n as f64).powf(0.6),
    };
    (usual * attempt.roominess).min(MOST_BYTES_PER_ENTRY)
}
