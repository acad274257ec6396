//! What an attempt is expected to cost: the one model behind admission, gang sizes and `cholla plan`.
//!
//! The constants are fitted to the benchmark cases (`journal/scale.md`). A denser factor costs more than this
//! says; a node then stops it before it runs out of memory, and the next attempt asks for more.

mod difficulty;
mod multiscale;

use serde::{Deserialize, Serialize};

pub use self::difficulty::Difficulty;
use crate::attempt::Care;
use crate::tiling::grid;
use crate::{Attempt, Method, Tiling};

/// A tile in double with a copy in every narrower format.
const MOST_BYTES_PER_ENTRY: f64 = 16.0;
/// The size at which the power laws below are anchored.
const ANCHOR: f64 = 50_000.0;
/// What each transfer on the critical path takes besides its bytes.
const LEG_SECONDS: f64 = 1e-3;
/// Twice the nodes must be this much faster to be worth having.
const WORTHWHILE: f64 = 1.06;
const WIDEST_GANG: usize = 4_096;
const USUAL_RECEIVE_BUDGET: f64 = (512 << 20) as f64;
/// Tiles and their copies come and go in many sizes.
const ALLOCATOR_WASTE: f64 = 0.25;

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

/// An attempt's expected needs, on any gang.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand {
    /// Memory, spread over the gang.
    pub bytes: u64,
    /// Memory on each node of the gang, on top of that.
    pub bytes_per_node: u64,
    /// More nodes than this would not be worth having.
    pub useful_nodes: usize,
}

/// The expected cost of one attempt on `n` sites.
#[derive(Clone, Copy, Debug)]
pub struct Forecast<'a> {
    n: usize,
    attempt: &'a Attempt,
    machine: Machine,
    difficulty: Difficulty,
}

impl<'a> Forecast<'a> {
    /// For a gang of such machines.
    pub fn new(n: usize, attempt: &'a Attempt, machine: Machine) -> Self {
        Self { n, attempt, machine, difficulty: Difficulty::USUAL }
    }

    /// For a point that is known to be this hard.
    pub fn at(self, difficulty: Difficulty) -> Self {
        Self { difficulty, ..self }
    }

    /// What to ask admission for.
    pub fn demand(&self) -> Demand {
        let tiling = self.tiling(1);
        let (bytes, bytes_per_node) = match tiling.multiscale {
            Some(_) => multiscale::memory(&tiling, self.attempt.roominess, self.difficulty),
            None => self.memory(&tiling),
        };
        let widths = std::iter::successors(Some(1), |&nodes| Some(nodes + 1 + nodes / 8));
        let price = |&nodes: &usize| self.seconds(nodes) * WORTHWHILE.powf((nodes as f64).log2());
        let useful =
            widths.take_while(|&nodes| nodes <= WIDEST_GANG).min_by(|a, b| price(a).total_cmp(&price(b)));
        let useful_nodes = useful.map_or(1, |nodes| grid(nodes).nodes());
        Demand { bytes: bytes as u64, bytes_per_node: bytes_per_node as u64, useful_nodes }
    }

    /// Over the whole gang, and on each node besides.
    fn memory(&self, tiling: &Tiling) -> (f64, f64) {
        let (entries, vectors) = (entries(tiling), (self.n * tiling.vectors() * 8) as f64);
        let kriging = (3 * self.n * tiling.new_sites * 8) as f64 * self.attempt.roominess;
        let kept = (self.by_care(8.0, 5.0, 0.6) * self.attempt.roominess).min(MOST_BYTES_PER_ENTRY);
        let open_tiles = (64 * 12 * tiling.tile * tiling.tile) as f64;
        (entries * kept + 4.0 * vectors + kriging, vectors + open_tiles.min(12.0 * entries))
    }

    /// The most that a node of a gang of `nodes` has resident, if it does nothing else.
    pub fn resident_bytes(&self, nodes: usize) -> f64 {
        let Demand { bytes, bytes_per_node, .. } = self.demand();
        let set_aside = (bytes / nodes as u64 + bytes_per_node) as f64;
        match self.attempt.method {
            Method::Multiscale => set_aside + multiscale::UNCOUNTED_BYTES * self.n as f64,
            Method::Cholesky => {
                let copies = (self.bytes_moved(nodes) / nodes as f64 / 4.0).min(USUAL_RECEIVE_BUDGET);
                (set_aside + copies) * (1.0 + ALLOCATOR_WASTE)
            }
        }
    }

    /// Bytes sent in a gang of `nodes`.
    pub fn bytes_moved(&self, nodes: usize) -> f64 {
        let tiling = self.tiling(nodes);
        self.factor_bytes(&tiling) + tiling.multiscale.map_or(0.0, |_| multiscale::bytes_moved(&tiling))
    }

    /// In mixed precision a tile's readers want less of it the more they are.
    fn factor_bytes(&self, tiling: &Tiling) -> f64 {
        let readers = tiling.grid.readers() as f64;
        entries(tiling) * self.by_care(8.0 * readers, 2.0 * readers.powf(0.75), 0.45)
    }

    /// From start to verdict, on a gang of `nodes`.
    pub fn seconds(&self, nodes: usize) -> f64 {
        let tiling = self.tiling(nodes);
        self.factor_seconds(&tiling)
            + tiling.multiscale.map_or(0.0, |_| multiscale::seconds(&tiling, self.machine, self.difficulty))
    }

    /// A node's share of the arithmetic and of the traffic, and then the chain of columns, which no number of
    /// nodes shortens.
    fn factor_seconds(&self, tiling: &Tiling) -> f64 {
        let Machine { threads, flops, network } = self.machine;
        let (tile, working) = (tiling.tile as f64, tiling.grid.nodes() as f64);
        // In all double a node has so much arithmetic in hand that it seldom waits for the chain.
        let is_dense = self.attempt.method == Method::Cholesky && self.attempt.care == Care::Double;
        let legs = if is_dense { 0.08 } else { 0.46 } * (tiling.grid.readers() as f64).powf(0.8);
        let arithmetic = if tiling.nodes * threads > 1 { 2.0 * tile.powi(3) / flops } else { 0.0 };
        let column = arithmetic + legs * (LEG_SECONDS + 8.0 * tile * tile / network);
        (self.core_seconds(tiling) / threads as f64 + self.factor_bytes(tiling) / network) / working
            + tiling.tiles() as f64 * column
    }

    fn core_seconds(&self, tiling: &Tiling) -> f64 {
        let factor = self.by_care(0.57 * tiling.n as f64, 670.0, 0.35);
        let check = 200.0 + 8.0 * tiling.vectors() as f64;
        entries(tiling) * (factor + check + 2.0 * tiling.new_sites as f64) / self.machine.flops
    }

    /// A cost for each entry. In mixed precision it falls with size, as more of the factor vanishes.
    fn by_care(&self, double: f64, mixed: f64, power: f64) -> f64 {
        match (self.attempt.method, self.attempt.care) {
            (Method::Multiscale, _) | (_, Care::Double) => double,
            _ => (mixed * (ANCHOR / self.n as f64).powf(power)).min(2.0 * double),
        }
    }

    fn tiling(&self, nodes: usize) -> Tiling {
        Tiling::choose(self.n, self.attempt, nodes)
    }
}

/// In the lower half, with the tiles' padding.
fn entries(tiling: &Tiling) -> f64 {
    let tiles = tiling.tiles() as f64;
    tiles * (tiles + 1.0) / 2.0 * (tiling.tile.next_multiple_of(tile::STRIP) as f64).powi(2)
}
