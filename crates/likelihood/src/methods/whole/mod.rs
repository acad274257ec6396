//! The whole factor: a tile Cholesky factorization of the covariance matrix itself, in mixed precision.
//!
//! Sites are ordered coarse to fine, so that far tiles of the factor vanish. The check is of first order: its sweeps
//! generate every tile of the matrix afresh.

mod derivatives;
pub(crate) mod forecast;
mod matrix;
mod sample;
mod scouting;

use std::sync::Arc;

use self::matrix::{Generated, TileOrder};
use self::scouting::Scouting;
use super::Factor;
use crate::check::{Parts, Setting};
use crate::graph::{Class, LikelihoodGraph, Stage, Tile};
use crate::operator::Solution;
use crate::problem::{Ordered, Problem};
use crate::remeasure::{EntryErrors, Forms};
use crate::setup::Setup;
use crate::tiled::{Arithmetic, Rule, Tiling, grid, inverse, probing};

/// Tile indices are 16 bits wide. No cluster could hold this many tiles anyway.
const MOST_TILES: usize = 30_000;

/// The tiling of `n` sites. The size of a tile does not depend on the gang, so that neither do the factor's bits.
pub(crate) fn tiling(n: usize, nodes: usize, tile: Option<usize>, arithmetic: Arithmetic) -> Tiling {
    // Smaller tiles need fewer flops, and more bookkeeping and messages.
    let automatic = match n {
        ..32_000 => 192,
        32_000..120_000 => 256,
        120_000..200_000 => 384,
        _ => 512,
    };
    Tiling::new(n, tile.unwrap_or(automatic).clamp(n.div_ceil(MOST_TILES), n), nodes, grid(nodes), arithmetic)
}

/// One attempt by this method.
pub(crate) struct Whole {
    matrix: Generated,
    rule: Rule,
}

impl Whole {
    pub fn new(problem: &Problem, setup: Arc<Setup>, tiling: Tiling, rule: Rule) -> Self {
        let (sites, scouting) = (TileOrder::of(problem, tiling.tile), Scouting::choose(&tiling));
        Self { matrix: Generated { setup, sites, tiling, scouting }, rule }
    }

    /// Computes every tile, without looking first whether it will vanish.
    pub fn without_scouts(self) -> Self {
        Self { matrix: Generated { scouting: None, ..self.matrix }, ..self }
    }
}

impl Factor for Whole {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        let Generated { setup, sites, tiling, scouting } = &self.matrix;
        probing::add_to(graph, *tiling, self.rule.clone(), setup, self.matrix.clone());
        if let Some(scouting) = scouting {
            scouting.add_to(graph, &self.rule, &setup.covariance, &sites.samples);
        }
        let (order, block, nodes) = (sites.order.clone(), tiling.tile, tiling.nodes);
        graph.add_after_total(Forms { setup: setup.clone(), order, solution: Class::Back, block, nodes });
        graph.add_after_total(EntryErrors { tiling: *tiling, system: self.matrix.clone() });
        graph.expect([(Stage::Factor, 0.8), (Stage::Back, 0.05), (Stage::Check, 0.15)]);
        let mut measured: Vec<_> = probing::measured(tiling).collect();
        if !setup.gradient.is_empty() {
            graph.expect([(Stage::Inverse, 1.0), (Stage::InverseTrace, 1.0)]);
            measured.extend(inverse::add_to(
                graph,
                *tiling,
                self.rule.clone(),
                setup.vectors(),
                self.matrix.clone(),
            ));
        }
        measured
    }

    fn add_solutions(&self, graph: &mut LikelihoodGraph) -> Vec<Solution> {
        let Generated { setup, tiling, .. } = &self.matrix;
        if setup.gradient.is_empty() {
            graph.add(inverse::Drawn {
                tiling: *tiling,
                vectors: setup.vectors(),
                system: self.matrix.clone(),
            });
        }
        let block = |(t, class): (usize, Class)| Solution {
            tile: class.at([t]),
            sites: tiling.rows(t),
            is_image: class == Class::Drawn,
        };
        itertools::iproduct!(0..tiling.tiles(), [Class::Back, Class::Drawn]).map(block).collect()
    }

    /// Kriging adds up a tile row at a time.
    fn complete(&self, setting: Setting) -> Setting {
        let longest_sum = self.tiling().tile + self.tiling().tiles();
        let trace = if setting.measurable.has(Parts::FORMS) { Parts::FACTOR } else { Parts::NONE };
        Setting { longest_sum, measurable: setting.measurable.with(trace), ..setting }
    }

    fn order(&self) -> &Arc<Ordered> {
        &self.matrix.sites.order
    }

    fn tiling(&self) -> Tiling {
        self.matrix.tiling
    }

    /// A scouted tile comes with its scout and its sample.
    fn open_tiles(&self, workers: usize) -> usize {
        self.tiling().open_tiles(workers) * if self.matrix.scouting.is_some() { 3 } else { 1 }
    }

    fn least_receive_bytes(&self) -> u64 {
        self.tiling().least_receive_bytes(self.matrix.setup.vectors())
    }
}
