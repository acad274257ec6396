//! The three sweeps that apply a factor to the data `v` and to the check's random probes `G`.
//!
//! | sweep  | solves                  |
//! |--------|-------------------------|
//! | Whiten | `L w = v`               |
//! | Back   | `L' X = [w G]`          |
//! | Check  | `L Z = A X - [v 0]`     |

use std::sync::Arc;

use check::Sums;
use graph::class::{Inputs, Ran, finish};
use graph::{Class, Held, LikelihoodGraph, Stage, Summary, Tile};
use problem::setup::Setup;
use tile::{Cast, Dense, Original, Precision};

use super::cholesky::{Cholesky, Source};
use super::outline::Outlines;
use super::rule::Rule;
use super::sweep::{self, Block, Sweep};
use super::tiling::Tiling;

/// Sorts after every tile column.
const AFTER_ROW: usize = Stage::KEYS;

/// A matrix `A` and data `v`, to be factored, solved with and checked.
pub trait System: Source + Clone {
    /// An entry of one of the data's vectors. It is asked for only once any [stored](Self::stored) tile on its part of
    /// the diagonal is finished.
    fn value(&self, vector: usize, row: usize) -> f64;

    /// The tile that holds `A_tk`, or its transpose if `t < k`. Nothing if the check generates it afresh.
    fn stored(&self, at: [usize; 2]) -> Option<Tile>;

    /// Adds `A_tk x` to `sum`, given that tile. `next` is worth prefetching.
    fn multiply(&self, at: [usize; 2], stored: Option<&Cast>, x: &Cast, next: Option<&Cast>, sum: &mut Dense);

    /// The check's sums over block `t`, from its rows of `[w G]`, `X` and `Z`.
    fn measure(&self, t: usize, g: &Dense, x: &Cast, z: &Dense) -> Sums;
}

/// Adds the factorization of a system and its three sweeps to a graph.
pub fn add_to(
    graph: &mut LikelihoodGraph,
    tiling: Tiling,
    rule: Rule,
    setup: &Arc<Setup>,
    system: impl System,
) {
    if let Some(shields) = system.shields() {
        graph.add(Outlines { tiling, shields: shields.clone() });
    }
    graph.add(Cholesky { tiling, rule, source: system.clone() });
    sweep::add_to(graph, tiling, Whiten { tiling, setup: setup.clone(), system: system.clone() });
    sweep::add_to(graph, tiling, Back { tiling, setup: setup.clone() });
    sweep::add_to(graph, tiling, Check { tiling, setup: setup.clone(), system });
}

/// The tiles of those that have a part of the check's sums.
pub fn measured(tiling: &Tiling) -> impl Iterator<Item = Tile> + use<> {
    (0..tiling.tiles()).map(|t| Class::Check.at([t]))
}

/// Block `t` of `[w G]`. Any node can draw the same probes again.
pub fn with_probes(setup: &Setup, t: usize, whitened: &Cast) -> Dense {
    let (mut draw, data) = (setup.draw(t as u64), whitened.rows());
    Dense::from_fn(
        setup.vectors(),
        whitened.cols(),
        |r, c| if r < data { whitened.get(r, c) } else { draw() },
    )
}

fn set_data(
    system: &impl System,
    setup: &Setup,
    rows: std::ops::Range<usize>,
    sign: f64,
    vectors: &mut Dense,
) {
    for (c, row) in rows.enumerate() {
        (0..setup.data_vectors()).for_each(|r| vectors.set(r, c, sign * system.value(r, row)));
    }
}

struct Whiten<S> {
    tiling: Tiling,
    setup: Arc<Setup>,
    system: S,
}

impl<S: System> Sweep for Whiten<S> {
    const PART: Class = Class::WhitenPart;
    const BLOCK: Class = Class::Whiten;
    const MAY_SPLIT: bool = true;
    const FOLLOWS_FACTOR: bool = true;

    fn width(&self, _: usize) -> usize {
        self.setup.data_vectors()
    }

    /// It follows each row of the factor as that is finished, so that its latency is hidden.
    fn rank(&self, t: usize, _: usize, place: usize) -> u64 {
        Stage::Factor.rank(t / self.tiling.window, t, AFTER_ROW + place)
    }

    fn last_reader(&self, _: usize) -> u64 {
        Stage::Back.start()
    }

    fn right_hand_input(&self, t: usize) -> Option<Tile> {
        self.system.stored([t, t])
    }

    fn right_hand_side(&self, t: usize, _: usize, _: Option<&Cast>, vectors: &mut Dense) {
        set_data(&self.system, &self.setup, self.tiling.rows(t), 1.0, vectors);
    }
}

struct Back {
    tiling: Tiling,
    setup: Arc<Setup>,
}

impl Sweep for Back {
    const PART: Class = Class::BackPart;
    const BLOCK: Class = Class::Back;
    const MAY_SPLIT: bool = true;
    const IS_BACKWARD: bool = true;

    fn width(&self, _: usize) -> usize {
        self.setup.vectors()
    }

    fn rank(&self, t: usize, _: usize, place: usize) -> u64 {
        Stage::Back.rank(0, self.tiling.tiles() - 1 - t, place)
    }

    fn last_reader(&self, _: usize) -> u64 {
        Stage::End.start()
    }

    fn right_hand_input(&self, t: usize) -> Option<Tile> {
        Some(Class::Whiten.at([t]))
    }

    fn right_hand_side(&self, t: usize, _: usize, whitened: Option<&Cast>, vectors: &mut Dense) {
        *vectors = with_probes(&self.setup, t, whitened.expect("it has an input"));
    }
}

struct Check<S> {
    tiling: Tiling,
    setup: Arc<Setup>,
    system: S,
}

impl<S: System> Sweep for Check<S> {
    const PART: Class = Class::CheckPart;
    const BLOCK: Class = Class::Check;
    const MAY_SPLIT: bool = true;
    const MULTIPLIES: bool = true;

    fn width(&self, _: usize) -> usize {
        self.setup.vectors()
    }

    fn rank(&self, t: usize, _: usize, place: usize) -> u64 {
        Stage::Check.rank(0, t, place)
    }

    fn last_reader(&self, _: usize) -> u64 {
        Stage::End.start()
    }

    fn right_hand_input(&self, t: usize) -> Option<Tile> {
        self.system.stored([t, t])
    }

    fn right_hand_side(&self, t: usize, _: usize, _: Option<&Cast>, vectors: &mut Dense) {
        set_data(&self.system, &self.setup, self.tiling.rows(t), -1.0, vectors);
    }

    fn product_inputs(&self, t: usize, k: usize) -> Inputs {
        [Class::Back.at([k])].into_iter().chain(self.system.stored([t, k])).collect()
    }

    fn multiply(&self, at: [usize; 2], operands: &[Held], next: Option<&Cast>, part: &mut Dense) {
        self.system.multiply(at, operands.get(1).map(Held::numbers), operands[0].numbers(), next, part);
    }

    fn measured_with(&self, t: usize) -> Option<Inputs> {
        Some([Class::Whiten.at([t]), Class::Back.at([t])].into_iter().collect())
    }

    fn measure(&self, t: usize, Block { vectors, checksum, log_pivots }: Block, operands: &[Held]) -> Ran {
        let g = with_probes(&self.setup, t, operands[0].numbers());
        let sums = Sums {
            checksum,
            log_pivots: log_pivots.into(),
            ..self.system.measure(t, &g, operands[1].numbers(), &vectors)
        };
        let z = Original::new(vectors, Precision::F64);
        finish(Summary::Checksummed { checksum: z.checksum(), sums: Arc::new(sums.into()) }, z)
    }
}
