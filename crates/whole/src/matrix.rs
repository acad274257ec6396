//! The covariance matrix by tiles, each generated when it is wanted.

use std::sync::Arc;

use check::Sums;
use geometry::TileLevels;
use graph::{Failure, Summary, Tile};
use method::remeasure::Exactly;
use problem::setup::Setup;
use problem::{Cached, Ordered, Problem};
use tile::{Cast, Dense, PANEL, TwofoldColumn};
use tiled::probing::System;
use tiled::{Arithmetic, Shields, Source, Tiling};

/// The sites from coarse to fine, in tiles of one size.
pub(super) struct TileOrder {
    tile: usize,
    pub order: Arc<Ordered>,
    /// If the factor is sparse. The tiles of each level are then scattered.
    shields: Option<Arc<Shields>>,
}

impl Cached for TileOrder {
    fn heap_bytes(&self) -> usize {
        self.order.heap_bytes() + self.shields.as_deref().map_or(0, Shields::heap_bytes)
    }
}

impl TileOrder {
    pub fn of(problem: &Problem, tiling: &Tiling) -> Arc<Self> {
        let (tile, is_sparse) = (tiling.tile, tiling.arithmetic == Arithmetic::Sparse);
        let make = || {
            let mut rows = geometry::tile_order(problem.dataset().sites(), tile);
            if is_sparse {
                let levels = TileLevels::new(tiling.n, tile);
                let tiles = (0..tiling.tiles())
                    .map(|t| levels.scattered(t))
                    .map(|(level, place)| level.start + place);
                rows = tiles.flat_map(|t| &rows[tiling.rows(t)]).copied().collect();
            }
            let order = Arc::new(Ordered::new(problem.dataset(), rows));
            Self { tile, shields: is_sparse.then(|| Shields::new(&order.sites, tiling).into()), order }
        };
        problem.cached(|kept: &Self| kept.tile == tile && kept.shields.is_some() == is_sparse, make)
    }
}

#[derive(Clone)]
pub(super) struct Generated {
    pub setup: Arc<Setup>,
    pub sites: Arc<TileOrder>,
    pub tiling: Tiling,
    pub is_shielded: bool,
}

impl Source for Generated {
    fn shields(&self) -> Option<&Arc<Shields>> {
        self.sites.shields.as_ref().filter(|_| self.is_shielded)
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
            let noise = self.setup.covariance.precise_noise(sites, cols.start + d);
            tile[d / PANEL * cols.len() + d].set(d % PANEL, precise.sill() + noise);
        }
        tile
    }
}
