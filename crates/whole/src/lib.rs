//! The whole factor: a tile Cholesky factorization of the covariance matrix itself, in mixed precision.
//!
//! Sites are ordered coarse to fine, so that far tiles of the factor vanish and the rest have low rank. The check is of first order: its sweeps
//! generate every tile of the matrix afresh.

mod algorithm;
mod derivatives;
mod forecast;
mod matrix;

use std::cmp::Reverse;
use std::sync::Arc;

use check::{Parts, Setting};
use graph::{Class, LikelihoodGraph, Stage, Tile};
use itertools::Itertools;
use method::Factor;
use method::remeasure::{EntryErrors, Forms};
use operator::Solution;
use problem::setup::Setup;
use problem::{Ordered, Problem};
use tiled::{Arithmetic, Rule, Tiling, inverse, probing};

pub use self::algorithm::ByTiles;
use self::matrix::{Generated, TileOrder};

/// One attempt by this method.
struct Whole {
    matrix: Generated,
    rule: Rule,
    /// The node in each place of the grid, unless they are in their own order.
    seats: Vec<usize>,
}

impl Whole {
    pub fn new(problem: &Problem, setup: Arc<Setup>, tiling: Tiling, rule: Rule) -> Self {
        let rule = if tiling.arithmetic == Arithmetic::Sparse { rule.compressing() } else { rule };
        Self {
            matrix: Generated { setup, sites: TileOrder::of(problem, &tiling), tiling, is_shielded: true },
            rule,
            seats: Vec::new(),
        }
    }

    /// With work for the nodes by their shares, if there are any and the factor is sparse. Nodes of like speed share a row
    /// of the grid, and its region is as large as the slowest of them can manage. The slowest of all may sit out.
    pub fn shared_out(mut self, shares: &[u16]) -> Self {
        let tiling = &mut self.matrix.tiling;
        if tiling.arithmetic == Arithmetic::Sparse && shares.len() == tiling.nodes {
            self.seats = (0..shares.len()).sorted_by_key(|&node| Reverse(shares[node])).collect();
            let rows = self.seats.chunks_exact(tiling.grid.cols).take(tiling.grid.rows);
            tiling.weigh_regions(&rows.map(|row| shares[row[row.len() - 1]]).collect_vec());
        }
        self
    }

    /// With `false`, every tile is computed and waits for every update, whatever its shields suggest.
    pub fn shielded(self, is_shielded: bool) -> Self {
        Self { matrix: Generated { is_shielded, ..self.matrix }, ..self }
    }
}

impl Factor for Whole {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        let Generated { setup, sites, tiling, .. } = &self.matrix;
        probing::add_to(graph, *tiling, self.rule.clone(), setup, self.matrix.clone());
        graph.seat(self.seats.clone());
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

    fn has_rough_inverse(&self) -> bool {
        true
    }

    fn parts(&self) -> Vec<f64> {
        let tiling = &self.matrix.tiling;
        let part = |node| {
            let place = self.seats.iter().position(|&seated| seated == node).unwrap_or(node);
            tiling.grid.position(place).map_or(0.0, |(row, _)| tiling.rows_of(row).len() as f64)
        };
        (0..tiling.nodes).filter(|_| tiling.arithmetic == Arithmetic::Sparse).map(part).collect()
    }

    fn order(&self) -> &Arc<Ordered> {
        &self.matrix.sites.order
    }

    fn tiling(&self) -> Tiling {
        self.matrix.tiling
    }

    fn open_tiles(&self, workers: usize) -> usize {
        self.tiling().open_tiles(workers)
    }

    fn least_receive_bytes(&self) -> u64 {
        self.tiling().least_receive_bytes(self.matrix.setup.vectors())
    }
}
