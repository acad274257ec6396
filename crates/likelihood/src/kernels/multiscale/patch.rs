//! The tasks that have a patch's columns of `U`.
//!
//! A patch's tile carries, for each block, its columns transposed and then its part of `[w G]`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use ptg::Outcome;
use tile::{BLANK, Cast, Dense, Fingerprint, PANEL, Precision, QUAD, QUADS_IN_PANEL, Square, TARGET_PANELS};

use super::{Kernels, Open, failed};
use crate::check::{Moments, Sensitivity, Sums};
use crate::graph::multiscale::{Patch, within};
use crate::graph::{Failure, Summary};
use crate::multiscale::{HOPELESS, Regression, Regressor, are_orthogonal, wavelets};

/// One block of a patch's tile.
struct Block<'a> {
    /// Where its quads are among those of the patch's cells.
    places: Vec<usize>,
    /// A panel after another.
    weights: &'a [Square],
    /// Likewise.
    probes: &'a [Square],
}

impl Kernels {
    pub(super) fn is_hopeless(&self) -> bool {
        self.shared.is_hopeless.load(Relaxed)
    }

    pub(super) fn regress(&self, patch: usize) -> Outcome<Self> {
        let (shape, budget) = (self.evaluation.graph.tiling.shape(), self.evaluation.defect_budget);
        let (level, blocks) = shape.patch(patch);
        let (mut squares, mut quads, mut fingerprint) = (Vec::new(), Vec::new(), Fingerprint::default());
        let (mut logdet, mut log_pivots, mut unexplained) = (0.0, 0.0, 0.0);
        let regressed = self.memory.workspaces().lend(|workspace| {
            let mut regressor = Regressor::new(&self.shared.matrix, level, workspace);
            for block in blocks {
                let regression = regressor.regress(block, budget / shape.blocks() as f64).ok()?;
                unexplained += regression.unexplained;
                if self.is_hopeless() || unexplained > HOPELESS * budget {
                    return None;
                }
                self.count_flops(&regression);
                let probes = self.whiten_and_draw(level, block, &regression);
                squares.extend([regression.weights, probes]);
                logdet += regression.logdet;
                log_pivots += regression.log_pivots;
                fingerprint += regression.fingerprint;
                quads.push(regression.quads);
            }
            Some(())
        });
        if regressed.is_none() {
            self.shared.is_hopeless.store(true, Relaxed);
            return failed(Failure::Crowded);
        }
        let cells = quads
            .iter()
            .flatten()
            .map(|quad| quad / QUADS_IN_PANEL as u32)
            .sorted_unstable()
            .dedup()
            .collect();
        self.hold_sealed(Dense::carrying(&squares), |_, seal| {
            Summary::Patch(Arc::new(Patch { quads, cells, logdet, log_pivots, fingerprint, seal }))
        })
    }

    /// Counts a regression as the strips of updates that would take as many flops.
    fn count_flops(&self, regression: &Regression) {
        let (order, tile) = (regression.quads.len() * QUAD, self.evaluation.graph.tiling.tile);
        let strips = order.pow(3) / (6 * tile * tile * tile::STRIP);
        self.strips[Precision::F64 as usize].fetch_add(strips as u64, Relaxed);
    }

    /// A block's part of `[w G]`.
    fn whiten_and_draw(&self, level: usize, block: usize, regression: &Regression) -> Vec<Square> {
        let data = self.wavelet_data();
        let mut probes = vec![BLANK; self.panels_of_vectors() * TARGET_PANELS];
        let mut draw = self.evaluation.probes(((level as u64 + 1) << 32) + block as u64);
        for (t, weights) in regression.weights.chunks(regression.weights.len() / TARGET_PANELS).enumerate() {
            for vector in 0..self.evaluation.graph.tiling.vectors() {
                let entries = match data.get(vector) {
                    None => std::array::from_fn(|_| draw()),
                    Some(levels) => {
                        let values = regression
                            .quads
                            .iter()
                            .flat_map(|&quad| &levels[level][quad as usize * QUAD..][..QUAD]);
                        values.zip(weights.as_flattened()).fold([0.0; PANEL], |sums, (value, weights)| {
                            std::array::from_fn(|lane| sums[lane] + value * weights[lane])
                        })
                    }
                };
                let square = &mut probes[vector / PANEL * TARGET_PANELS + t];
                square.iter_mut().zip(entries).for_each(|(column, entry)| column[vector % PANEL] = entry);
            }
        }
        probes
    }

    fn blocks<'a>(&self, patch: &'a Patch, tile: &'a Cast) -> impl Iterator<Item = Block<'a>> {
        let (mut squares, panels) = (tile.all_squares(), self.panels_of_vectors());
        patch.places().map(move |places| {
            let mut take =
                |count| squares.split_off(..count * TARGET_PANELS).expect("the tile has every block");
            Block { weights: take(places.len() / QUADS_IN_PANEL), probes: take(panels), places }
        })
    }

    /// `U [w G]`, on the cells that the patch reaches.
    pub(super) fn reach(&self, patch: &Patch, tile: &Cast) -> Outcome<Self> {
        let mut reach = self.zeros(patch.cells.len());
        for Block { places, weights, probes } in self.blocks(patch, tile) {
            for (panel, probes) in probes.chunks(TARGET_PANELS).enumerate() {
                let sums = reach.squares_mut(panel).as_flattened_mut().as_chunks_mut::<QUAD>().0;
                for (j, four) in places.chunks(QUADS_IN_PANEL).enumerate() {
                    let mut square = BLANK;
                    tile::add_products(&mut square, probes, &weights[j..], weights.len() / TARGET_PANELS);
                    for (&place, quad) in four.iter().zip(square.chunks(QUAD)) {
                        wavelets::add(sums[place].as_flattened_mut(), quad.as_flattened());
                    }
                }
            }
        }
        self.hold(Summary::Reach(patch.cells.clone()), reach)
    }

    /// Copies those of a patch's cells that are in a span out of its image.
    pub(super) fn copy_cells(
        &self,
        patch: usize,
        cells: &[u32],
        span: usize,
        image: &Cast,
        open: &mut Option<Open>,
    ) {
        let shape = self.evaluation.graph.tiling.shape();
        let (level, copies) = (shape.patch(patch).0, self.vectors(open, cells.len()));
        for panel in 0..self.panels_of_vectors() {
            for place in within(cells, shape.cells(level, span)) {
                copies.squares_mut(panel)[place] =
                    image.squares(panel)[shape.place(level, span, cells[place] as usize)];
            }
        }
    }

    /// The check's sums over the patch's variables.
    pub(super) fn defect(&self, nth: usize, patch: &Patch, tile: &Cast, image: &Dense) -> Outcome<Self> {
        let (tiling, matrix) = (&self.evaluation.graph.tiling, &self.shared.matrix);
        let level = tiling.shape().patch(nth).0;
        let is_orthogonal =
            |&cell: &u32| are_orthogonal(matrix.levels(), level, cell as usize..cell as usize + 1);
        if tile.checksum() != patch.seal || !patch.cells.iter().all(is_orthogonal) {
            return failed(Failure::Damaged);
        }
        let cells = patch.quads.len() * TARGET_PANELS;
        let checksum = self
            .blocks(patch, tile)
            .fold(0, |sum: u64, block| sum.wrapping_add(tile::checksum(block.weights)));
        let (mut g, mut z, mut gathered) = (self.zeros(cells), self.zeros(cells), Vec::new());
        let mut sensitivity = Sensitivity::default();
        for (nth, Block { places, weights, probes }) in self.blocks(patch, tile).enumerate() {
            for panel in weights.chunks(weights.len() / TARGET_PANELS) {
                sensitivity.add_regressions(level, panel);
            }
            for (panel, probes) in probes.chunks(TARGET_PANELS).enumerate() {
                let quads = image.squares(panel).as_flattened().as_chunks::<QUAD>().0;
                gathered.clear();
                places.iter().for_each(|&place| gathered.extend_from_slice(&quads[place]));
                let gathered = gathered.as_chunks().0;
                let squares = &mut z.squares_mut(panel)[nth * TARGET_PANELS..];
                for (square, weights) in squares.iter_mut().zip(weights.chunks(gathered.len())) {
                    tile::add_products_transposed(square, gathered, weights);
                }
                g.squares_mut(panel)[nth * TARGET_PANELS..][..TARGET_PANELS].copy_from_slice(probes);
            }
        }
        let moments = Moments::of(&g, z, tiling.data_vectors);
        // The fingerprint goes with the sums that it vouches for: after a loss, the audit may see a remade patch.
        let (by_weights, by_pivots, unmatched) = (patch.logdet, patch.log_pivots, patch.fingerprint);
        let sums =
            Sums { by_weights, by_pivots, unmatched, moments, sensitivity, checksum, ..Sums::default() };
        Outcome::Finished(Summary::Sums(Arc::new(sums)), None)
    }

    /// Another generation of the entries that the patch's trace was taken from, to cancel its fingerprint in the total.
    pub(super) fn audit(&self, nth: usize, patch: &Patch) -> Outcome<Self> {
        let level = self.evaluation.graph.tiling.shape().patch(nth).0;
        let entries = self.witnessed().of_blocks(&self.shared.matrix, level, &patch.cells, patch.places());
        let sums = Sums { unmatched: -entries, ..Sums::default() };
        Outcome::Finished(Summary::Sums(Arc::new(sums)), None)
    }
}
