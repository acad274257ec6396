//! What a tile factorization and its sweeps are expected to cost.

use super::tiling::{Arithmetic, Tiling};

/// A tile in double with a copy in every narrower format.
const MOST_BYTES_PER_ENTRY: f64 = 16.0;
/// What a tile takes beyond its entries: the allocator's rounding, its summary, and its places in the engine's tables.
const BYTES_PER_TILE: f64 = 4_600.0;
/// The size at which the power laws below are anchored.
const ANCHOR: f64 = 50_000.0;
/// The longest chain of columns in the finest level of a sparse factor, which stops growing with the sites.
const SPARSE_CHAIN: f64 = 250.0;
/// The busiest node of a sparse factor has about this many times the mean of the work.
const UNEVEN_REGIONS: f64 = 1.4;
/// What each transfer on the critical path takes besides its bytes.
const LEG_SECONDS: f64 = 1e-3;

/// What one node can do.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Worker threads.
    pub threads: usize,
    /// Of one worker, in double.
    pub flops: f64,
    /// Bytes a second that it can send and receive at once.
    pub network: f64,
}

impl Machine {
    /// Between what a core of a Xeon and of an EPYC reach.
    pub const USUAL_FLOPS: f64 = 90e9;
}

/// What a method expects an attempt to cost on one gang.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// From start to verdict.
    pub seconds: f64,
    /// Bytes sent between nodes.
    pub bytes_moved: f64,
    /// Memory to set aside, spread over the gang.
    pub bytes: f64,
    /// Memory to set aside on each node, on top of that.
    pub bytes_per_node: f64,
}

impl Tiling {
    /// In the lower half, with the tiles' padding.
    pub fn entries(&self) -> f64 {
        let tiles = self.tiles() as f64;
        tiles * (tiles + 1.0) / 2.0 * self.padded_tile().powi(2)
    }

    /// The rows of a vector, with the tiles' padding.
    pub fn padded_rows(&self) -> f64 {
        self.tiles() as f64 * self.padded_tile()
    }

    fn padded_tile(&self) -> f64 {
        self.tile.next_multiple_of(tile::STRIP) as f64
    }

    /// What the factor takes, if it is `denser` times as dense as usual.
    pub fn factor_bytes(&self, denser: f64) -> f64 {
        let per_entry = (self.per_entry(8.0, (5.0, 0.6), (1.5, 0.7)) * denser).min(MOST_BYTES_PER_ENTRY);
        let tiles = self.entries() / self.padded_tile().powi(2);
        // In mixed precision the measured bytes of an entry leave room for that, and many tiles vanish.
        let besides = if self.arithmetic == Arithmetic::Double { BYTES_PER_TILE } else { 0.0 };
        self.entries() * per_entry + tiles * besides
    }

    /// In mixed precision a tile's readers want less of it the more they are.
    pub fn bytes_moved(&self) -> f64 {
        let readers = self.grid.readers() as f64;
        let (mixed, sparse) = (2.0 * readers.powf(0.75), 0.14 * readers.powf(0.87));
        self.entries() * self.per_entry(8.0 * readers, (mixed, 0.45), (sparse, 0.92))
    }

    /// A node's share of the arithmetic and of the traffic, and then the chain of columns, which no number of
    /// nodes shortens. The sweeps take `sweep_flops` for each entry, and a column waits for about `legs` transfers.
    pub fn seconds(&self, machine: Machine, sweep_flops: f64, legs: f64) -> f64 {
        let Machine { threads, flops, network } = machine;
        let (tile, working) = (self.tile as f64, self.grid.nodes() as f64);
        let legs = legs * (self.grid.readers() as f64).powf(0.8);
        let arithmetic = if self.nodes * threads > 1 { 2.0 * tile.powi(3) / flops } else { 0.0 };
        let column = arithmetic + legs * (LEG_SECONDS + 8.0 * tile * tile / network);
        let core_seconds = self.entries()
            * (self.per_entry(0.57 * self.n as f64, (670.0, 0.35), (1_000.0, 0.5)) + sweep_flops)
            / flops;
        let uneven =
            if self.arithmetic == Arithmetic::Sparse && self.nodes > 1 { UNEVEN_REGIONS } else { 1.0 };
        uneven * (core_seconds / threads as f64 + self.bytes_moved() / network) / working
            + self.chained_columns() * column
    }

    /// How many columns wait for each other in turn. In a large sparse factor most do not.
    fn chained_columns(&self) -> f64 {
        let tiles = self.tiles() as f64;
        if self.arithmetic == Arithmetic::Sparse { tiles.min(SPARSE_CHAIN + tiles / 8.0) } else { tiles }
    }

    /// A cost for each entry. In mixed precision it falls with size, as more of the factor vanishes. So for `mixed` and
    /// for `sparse` it is given at the [`ANCHOR`], with the power by which it falls.
    fn per_entry(&self, double: f64, mixed: (f64, f64), sparse: (f64, f64)) -> f64 {
        let (anchored, power) = match self.arithmetic {
            Arithmetic::Double => return double,
            Arithmetic::Mixed => mixed,
            Arithmetic::Sparse => sparse,
        };
        (anchored * (ANCHOR / self.n as f64).powf(power)).min(2.0 * double)
    }
}

/// The transfers that a column usually waits for; see [`Tiling::seconds`].
pub const USUAL_LEGS: f64 = 0.46;

/// What the three sweeps on this many vectors take for each entry, in flops.
pub fn sweep_flops(vectors: usize) -> f64 {
    200.0 + 8.0 * vectors as f64
}
