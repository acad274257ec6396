//! Measures the rounding of the generated entries on a [sample](covariance::Sampler) of them, as they are multiplied.
//!
//! Each side of a pair draws for its own half of the pair's share of `x'Ex`. So the draws do not depend on which task
//! has which side, and a sample needs no numbers but those that the product has.

use std::cell::OnceCell;

use covariance::{Covariance, Draws, Sample, Sampler, Urn};
use tile::{PANEL, Twofold};

use super::plan::Side;
use crate::Tree;
use crate::interpolation::PreciseNodes;

/// One side of some pairs, as the sample needs it.
pub(super) struct SampledSide {
    side: Side,
    urn: Urn,
    /// Made when one is first drawn.
    nodes: OnceCell<PreciseNodes>,
}

impl SampledSide {
    /// `weights` has the sampled vector at its nodes or its sites.
    pub fn new(side: Side, weights: impl Iterator<Item = f64>) -> Self {
        Self { side, urn: weights.collect(), nodes: OnceCell::new() }
    }

    #[inline(always)]
    fn point(&self, tree: &Tree, index: usize) -> [Twofold; 4] {
        let (cluster, Some(degrees)) = self.side else {
            let (sites, own) = tree.sites_of(self.side.0);
            return sites.placed(own.start + index);
        };
        let [x, y, z] =
            self.nodes.get_or_init(|| tree[cluster].frame.precise_nodes(degrees.orders())).get(index);
        [x, y, z, Twofold::ZERO]
    }
}

/// The draws from one block, for the side of its rows and for that of its columns.
pub(super) struct BlockSample<'a> {
    sampler: &'a Sampler,
    sides: [&'a SampledSide; 2],
    draws: [Option<Draws>; 2],
}

impl<'a> BlockSample<'a> {
    /// Draws for the sides that are `wanted`. No entry of the block is off by more than `error`.
    pub fn new(
        (sampler, tree): (&'a Sampler, &Tree),
        sides: [&'a SampledSide; 2],
        wanted: [bool; 2],
        error: f64,
    ) -> Self {
        let is_diagonal = sides[0].side == sides[1].side;
        let numbers = sides.map(|side| u64::from(tree.number(side.side.0)));
        let draws = [0, 1].map(|own| {
            // A block on the diagonal has no mirror image, so it counts once.
            (wanted[own] && !(is_diagonal && own == 1)).then(|| {
                let stream = numbers[own] << 32 | numbers[1 - own];
                let mut draws = sampler.draw(stream, sides.map(|side| &side.urn), error);
                // Only its lower half is generated.
                for draw in draws.entries.iter_mut().filter(|draw| is_diagonal && draw.at[0] < draw.at[1]) {
                    draw.at.reverse();
                }
                draws.entries.sort_by_key(|draw| draw.at[0] / PANEL);
                draws
            })
        });
        Self { sampler, sides, draws }
    }

    /// Notes the drawn entries of the panel with this index.
    pub fn read(&mut self, index: usize, panel: &[[f64; PANEL]]) {
        for Draws { entries, .. } in self.draws.iter_mut().flatten() {
            let first = entries.partition_point(|draw| draw.at[0] / PANEL < index);
            for draw in entries[first..].iter_mut().take_while(|draw| draw.at[0] / PANEL == index) {
                draw.generated = panel[draw.at[1]][draw.at[0] % PANEL];
            }
        }
    }

    /// What each side's draws come to, once all panels have been read.
    pub fn measure(&self, tree: &Tree, covariance: &Covariance) -> [Sample; 2] {
        self.measure_less(tree, covariance, |_| Twofold::ZERO)
    }

    /// The same for a block that has no panels, but gives its `entry` for a row and a column.
    pub fn measure_by(
        mut self,
        tree: &Tree,
        covariance: &Covariance,
        entry: impl Fn([usize; 2]) -> Twofold,
    ) -> [Sample; 2] {
        self.draws.iter_mut().flatten().flat_map(|it| &mut it.entries).for_each(|draw| draw.generated = 0.0);
        self.measure_less(tree, covariance, entry)
    }

    fn measure_less(
        &self,
        tree: &Tree,
        covariance: &Covariance,
        entry: impl Fn([usize; 2]) -> Twofold,
    ) -> [Sample; 2] {
        let [rows, columns] = self.sides;
        let noise = |[row, column]: [usize; 2]| match rows.side == columns.side && row == column {
            true => {
                let (sites, own) = tree.sites_of(rows.side.0);
                covariance.precise_noise(sites, own.start + row)
            }
            false => Twofold::ZERO,
        };
        let points = |[row, column]: [usize; 2]| [rows.point(tree, row), columns.point(tree, column)];
        let subtracted = covariance.subtracted();
        let measure = |draws| self.sampler.measure(draws, points, |at| noise(at) - subtracted - entry(at));
        self.draws.each_ref().map(|draws| draws.as_ref().map(measure).unwrap_or_default())
    }
}
