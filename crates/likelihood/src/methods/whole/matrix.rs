//! The covariance matrix by tiles, each generated when it is wanted.

use std::sync::Arc;

use tile::{Cast, Dense, PANEL, TwofoldColumn};

use super::sample::Sample;
use super::scouting::Scouting;
use crate::check::Sums;
use crate::graph::{Failure, Summary, Tile};
use crate::problem::{Cached, Ordered, Problem};
use crate::remeasure::Exactly;
use crate::setup::Setup;
use crate::tiled::probing::System;
use crate::tiled::{Source, Tiling};

/// The sites from coarse to fine, in tiles of one size.
pub(super) struct TileOrder {
    tile: usize,
    pub order: Arc<Ordered>,
    /// For each tile row.
    pub samples: Arc<[Sample]>,
}

impl Cached for TileOrder {
    fn heap_bytes(&self) -> usize {
        self.order.heap_bytes() + size_of_val(&*self.samples)
    }
}

impl TileOrder {
    pub fn of(problem: &Problem, tile: usize) -> Arc<Self> {
        let make = || {
            let order =
                Ordered::new(problem.dataset(), geometry::tile_order(problem.dataset().sites(), tile));
            let n = order.rows.len();
            let sample = |start: usize| Sample::choose(&order.sites, start..n.min(start + tile));
            Self { tile, samples: (0..n).step_by(tile).map(sample).collect(), order: Arc::new(order) }
        };
        problem.cached(|kept: &Self| kept.tile == tile, make)
    }
}

#[derive(Clone)]
pub(super) struct Generated {
    pub setup: Arc<Setup>,
    pub sites: Arc<TileOrder>,
    pub tiling: Tiling,
    pub scouting: Option<Scouting>,
}

impl Source for Generated {
    const READS_INPUT: bool = false;

    fn input(&self, at: [usize; 2]) -> Option<Tile> {
        self.scouting?.scout_of(at)
    }

    fn load(&self, [i, j]: [usize; 2], _: Option<(&Summary, &Cast)>) -> Result<Dense, Failure> {
        Ok(self.setup.covariance.tile(&self.sites.order.sites, self.tiling.rows(i), self.tiling.rows(j)))
    }
}

impl System for Generated {
    fn value(&self, vector: usize, row: usize) -> f64 {
        self.setup.value(&self.sites.order, vector, row)
    }

    fn stored(&self, _: [usize; 2]) -> Option<Tile> {
        None
    }

    fn multiply(&self, [t, k]: [usize; 2], _: Option<&Cast>, x: &Cast, next: Option<&Cast>, sum: &mut Dense) {
        let panels =
            self.setup.covariance.panels(&self.sites.order.sites, self.tiling.rows(t), self.tiling.rows(k));
        sum.add_generated_product(x, panels, next);
    }

    fn measure(&self, t: usize, g: &Dense, x: &Cast, z: &Dense) -> Sums {
        let mut grams = self.setup.measure(&self.sites.order, self.tiling.rows(t), x);
        grams.add_residuals(g, z);
        Sums::of_probes(grams, g, x, z)
    }
}

impl Exactly for Generated {
    fn exact(&self, [i, k]: [usize; 2]) -> Vec<TwofoldColumn> {
        let (precise, sites) =
            (self.setup.precise().expect("the matrix is measurable"), &self.sites.order.sites);
        let (rows, cols) = (self.tiling.rows(i), self.tiling.rows(k));
        let mut tile = vec![TwofoldColumn::default(); rows.len().div_ceil(PANEL) * cols.len()];
        for (first, panel) in rows.clone().step_by(PANEL).zip(tile.chunks_mut(cols.len())) {
            precise.panel((sites, first..rows.end.min(first + PANEL)), (sites, cols.clone()), panel);
        }
        for d in (0..cols.len()).filter(|_| i == k) {
            let noise = self.setup.covariance.known_noise(sites, cols.start + d);
            tile[d / PANEL * cols.len() + d].set(d % PANEL, precise.diagonal() + noise);
        }
        tile
    }
}
