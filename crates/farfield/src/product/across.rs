//! Multiplies by the blocks of some pairs, from weights at their points to values there.

use std::ops::Range;

use covariance::{Covariance, Sample, Sampler};
use rustc_hash::FxHashMap;
use tile::{Doubles, PANEL};

use super::block::{Multiplier, Vectors};
use super::plan::{Pair, Side};
use super::sampling::{BlockSample, SampledSide};
use crate::{Points, Tree};

/// Is shown numbers before they are used, so that a test can spoil them.
pub type Watch<'a> = &'a dyn Fn(Watched, &mut [f64]);

/// What a [`Watch`] is shown.
#[derive(Clone, Copy, Debug)]
pub enum Watched {
    /// A panel of entries.
    Entries,
    /// The vectors at the nodes of a cluster.
    Weights,
    /// Their products at its nodes or its sites.
    Values,
}

/// The vectors at the points of one side.
pub(super) enum Weights<'a> {
    AtSites(&'a [f64]),
    AtNodes(Doubles),
}

/// The points of one side, from the first pair that needs them to the last.
struct Grid<'a> {
    sites: Range<usize>,
    nodes: Option<Points>,
    weights: Weights<'a>,
    /// Nothing on a side whose products are another task's.
    values: Option<Doubles>,
    /// The sum, over its pairs so far, of the error of an entry times the points of the other side over its own.
    ratios: f64,
    /// Nothing unless entries are sampled.
    sampled: Option<SampledSide>,
    sample: Sample,
}

impl Grid<'_> {
    fn weights(&self) -> &[f64] {
        match &self.weights {
            Weights::AtSites(x) => x,
            Weights::AtNodes(x) => x,
        }
    }

    /// Its term of [`Errors::weights`](super::Errors::weights), since `2 |a| |b| <= r |a|^2 + |b|^2 / r` for any `r`.
    /// The two sums of its sample follow.
    fn rounding(&self, width: usize) -> Vec<f64> {
        let mut norms = vec![0.0; width];
        tile::vectorized(
            #[inline(always)]
            || {
                for row in self.weights().chunks(width) {
                    norms.iter_mut().zip(row).for_each(|(norm, weight)| *norm += weight.abs());
                }
            },
        );
        norms
            .iter()
            .map(|norm| self.ratios * norm * norm)
            .chain([self.sample.sum, self.sample.squares])
            .collect()
    }
}

/// One task's pass over its pairs.
pub(super) struct Across<'a> {
    pub tree: &'a Tree,
    pub covariance: &'a Covariance,
    /// Of an entry between sites.
    pub entry_error: f64,
    pub width: usize,
    pub sampler: Option<&'a Sampler>,
    pub watch: Watch<'a>,
}

impl<'a> Across<'a> {
    /// Each side that `is_own` is handed to `close` after its last pair, with its values and its [rounding](Grid::rounding).
    pub fn multiply(
        &self,
        pairs: &[Pair],
        weights: impl Fn(Side) -> Weights<'a>,
        is_own: impl Fn(usize) -> bool,
        mut close: impl FnMut(Side, Doubles, &[f64]),
    ) {
        let pairs = pairs.iter().filter(|pair| !pair.is_dropped);
        let (mut uses, mut grids) = (FxHashMap::<Side, usize>::default(), FxHashMap::default());
        pairs.clone().flat_map(|pair| pair.sides).for_each(|side| *uses.entry(side).or_default() += 1);
        let mut multiplier = Multiplier::new(self.width);
        for &Pair { sides, misplacement, .. } in pairs {
            let open = |side: Side| self.open(side, weights(side), is_own(side.0));
            let mut both = sides.map(|side| grids.remove(&side).unwrap_or_else(|| open(side)));
            // A block on the diagonal has two grids for one side.
            let is_diagonal = sides[0] == sides[1];
            self.block(&mut both, is_diagonal, self.entry_error + misplacement, &mut multiplier);
            let ratio = both[1].weights().len() as f64 / both[0].weights().len() as f64;
            let error = (self.entry_error + misplacement) * if is_diagonal { 0.5 } else { 1.0 };
            both[0].ratios += error * ratio;
            both[1].ratios += error / ratio;
            for (side, mut grid) in sides.into_iter().zip(both) {
                let left = uses.get_mut(&side).expect("every side was counted");
                *left -= 1;
                if *left > 0 && !is_diagonal {
                    grids.insert(side, grid);
                } else if let Some(mut values) = grid.values.take() {
                    (self.watch)(Watched::Values, &mut values);
                    close(side, values, &grid.rounding(self.width));
                }
            }
        }
    }

    fn open(&self, side @ (cluster, orders): Side, mut weights: Weights<'a>, is_own: bool) -> Grid<'a> {
        if let Weights::AtNodes(weights) = &mut weights {
            (self.watch)(Watched::Weights, weights);
        }
        let cluster = &self.tree.clusters[cluster];
        let nodes = orders.map(|orders| cluster.frame.nodes(orders));
        let (sites, sample) = (cluster.sites.clone(), Sample::default());
        let grid = Grid { sites, nodes, weights, values: None, ratios: 0.0, sampled: None, sample };
        let first_vector = grid.weights().iter().step_by(self.width).copied();
        let sampled = self.sampler.map(|_| SampledSide::new(side, first_vector));
        Grid { values: is_own.then(|| Doubles::zeros(grid.weights().len())), sampled, ..grid }
    }

    fn block(
        &self,
        [first, second]: &mut [Grid; 2],
        is_diagonal: bool,
        error: f64,
        multiplier: &mut Multiplier,
    ) {
        let [a, b] = [&first, &second].map(|grid| grid.weights().len() / self.width);
        // Rows are padded to whole panels, and columns are not.
        let is_turned = a.next_multiple_of(PANEL) * b > a * b.next_multiple_of(PANEL);
        let [rows, columns] = if is_turned { [second, first] } else { [first, second] };
        let mut values = [rows.values.take(), columns.values.take()];
        let wanted = values.each_ref().map(Option::is_some);
        let mut sample = self.sampler.and_then(|sampler| {
            Some(BlockSample::new(
                sampler,
                [rows.sampled.as_ref()?, columns.sampled.as_ref()?],
                wanted,
                error,
            ))
        });
        let mut multiply = |fill: &dyn Fn(usize, &mut [[f64; PANEL]])| {
            let watched = |index, panel: &mut [[f64; PANEL]]| {
                fill(index, panel);
                (self.watch)(Watched::Entries, panel.as_flattened_mut());
                sample.iter_mut().for_each(|sample| sample.read(index, panel));
            };
            let [of_rows, of_columns] = values.each_mut().map(Option::as_deref_mut);
            let vectors =
                [Vectors { x: rows.weights(), y: of_rows }, Vectors { x: columns.weights(), y: of_columns }];
            multiplier.multiply(watched, vectors, is_diagonal);
        };
        let (sites, covariance) = (self.tree.sites(), self.covariance);
        let at_sites = |grid: &Grid| Points::of_sites(sites, grid.sites.clone());
        match (&rows.nodes, &columns.nodes) {
            (None, None) => multiply(&covariance.panels(sites, rows.sites.clone(), columns.sites.clone())),
            (None, Some(nodes)) => multiply(&at_sites(rows).panels(nodes, covariance)),
            (Some(nodes), None) => multiply(&nodes.panels(&at_sites(columns), covariance)),
            (Some(nodes), Some(others)) => multiply(&nodes.panels(others, covariance)),
        }
        if let Some([of_rows, of_columns]) = sample.map(|sample| sample.measure(self.tree, covariance)) {
            rows.sample.add(&of_rows);
            columns.sample.add(&of_columns);
        }
        [rows.values, columns.values] = values;
    }
}
