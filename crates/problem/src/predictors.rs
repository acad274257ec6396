//! The predictors that one evaluation has chosen, kept for the later evaluations of its fit.
//!
//! Choosing the predictors is nearly half of a regression's cost, and the choice hardly depends on the model. The greedy
//! search also takes in many predictors that later ones make useless. So each is kept with its *loss*: about what `|F|^2`
//! would gain without it. A later evaluation leaves out the least useful, as far as its budget allows.
//!
//! Kept predictors are only hints. The check trusts no selection, and a list that is not valid for its block is not used.

use std::fmt;
use std::sync::Arc;

use covariance::Model;
use geometry::SIBLINGS;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::QUADS_IN_PANEL;

/// A loss is stored as its logarithm to base 2, in this many bits.
const LOSS_BITS: u32 = 4;
/// The largest stored number stands for any greater loss too, so such a predictor is never left out.
const ESSENTIAL: u32 = (1 << LOSS_BITS) - 1;
/// The stored number of a loss that is the block's whole budget.
const WHOLE_BUDGET: i32 = 12;

/// The predictors of one block, but for its own smooth variables. Each number packs the gap between a quad's index and the
/// one before, and then the bits of its loss. So most take one byte when they are stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfBlock(Vec<u32>);

impl OfBlock {
    /// From the index of each quad, and its loss as a multiple of the block's budget.
    pub fn new(quads: impl Iterator<Item = (u32, f64)>) -> Self {
        let mut next = 0;
        let pack = |(quad, loss): (u32, f64)| {
            let exponent = ((loss * std::f64::consts::SQRT_2).to_bits() >> 52) as i32 - 1023;
            let gap = quad - std::mem::replace(&mut next, quad + 1);
            gap << LOSS_BITS | (exponent + WHOLE_BUDGET).clamp(0, ESSENTIAL as i32) as u32
        };
        Self(quads.sorted_by_key(|&(quad, _)| quad).map(pack).collect())
    }

    /// The quads that are left after pruning, the most useful first. The losses of the pruned ones add up to at most
    /// `spare` times the budget. Returns `None` if the quads are not whole panels of variables that come before `block`, in
    /// a level of this many `cells`.
    pub fn pruned(&self, spare: f64, block: usize, cells: usize) -> Option<Vec<u32>> {
        let (mut quads, mut next) = (Vec::with_capacity(self.0.len()), 0_u32);
        for packed in &self.0 {
            let quad = next.checked_add(packed >> LOSS_BITS)?;
            let (cell, is_smooth) =
                (quad as usize / QUADS_IN_PANEL, (quad as usize).is_multiple_of(QUADS_IN_PANEL));
            if cell >= cells || cell / SIBLINGS >= block && (cell / SIBLINGS == block || !is_smooth) {
                return None;
            }
            quads.push((packed & ESSENTIAL, quad));
            next = quad + 1;
        }
        if !quads.len().is_multiple_of(QUADS_IN_PANEL) {
            return None;
        }
        quads.sort_by_key(|&(loss, _)| ESSENTIAL - loss);
        let mut lost = 0.0;
        let is_spared = |&&(loss, _): &&(u32, u32)| {
            lost += 2_f64.powi(loss as i32 - WHOLE_BUDGET);
            loss < ESSENTIAL && lost < spare
        };
        let spared = quads.iter().rev().take_while(is_spared).count();
        quads.truncate(quads.len() - spared / QUADS_IN_PANEL * QUADS_IN_PANEL);
        Some(quads.into_iter().map(|(_, quad)| quad).collect())
    }
}

/// The predictors of a run of blocks, on their way to the answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Choice {
    /// The patch's level.
    pub level: usize,
    /// Its first block, within that level.
    pub first_block: usize,
    /// The predictors of each of its blocks.
    pub blocks: Vec<OfBlock>,
}

/// The predictors of every block of a dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Predictors {
    /// For each level, the widest grain of a mixed block. A quad's number means the same only in the same basis.
    grains: Vec<f64>,
    /// The scaled model that the smooth variables were made for, unless all are polynomials.
    influence: Option<Box<Model>>,
    levels: Vec<Vec<OfBlock>>,
}

impl Predictors {
    /// Collects the choices of all the `patches`, with what fixes their basis.
    pub fn new(grains: Vec<f64>, influence: Option<Model>, patches: &[Arc<Choice>]) -> Self {
        let mut levels = vec![Vec::new(); grains.len()];
        for patch in patches.iter().sorted_by_key(|patch| patch.first_block) {
            levels[patch.level].extend_from_slice(&patch.blocks);
        }
        Self { grains, influence: influence.map(Box::new), levels }
    }

    /// A hash of all their bits, which names them.
    pub fn checksum(&self) -> u64 {
        let blocks = self.blocks().map(|block| tile::checksum(&block.0));
        let basis =
            self.influence.iter().flat_map(|model| model.seed()).chain([tile::checksum(&self.grains)]);
        tile::checksum(&blocks.chain(basis).collect_vec())
    }

    fn blocks(&self) -> impl Iterator<Item = &OfBlock> {
        self.levels.iter().flatten()
    }
}

/// Where an attempt's regressions get their predictors.
#[derive(Clone, Default)]
pub enum Source {
    /// They choose them, and forget them.
    #[default]
    Chosen,
    /// They choose them, and the answer carries them.
    ChosenToKeep,
    /// They take them from an earlier evaluation, and prune those whose losses add up to `spare` times that evaluation's
    /// budget.
    Kept {
        /// Those of the fit's anchor.
        predictors: Arc<Predictors>,
        /// The share of the anchor's budget that pruning them may add to the error.
        spare: f64,
    },
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Chosen => formatter.write_str("chosen"),
            Self::ChosenToKeep => formatter.write_str("anchor"),
            Self::Kept { spare, .. } => write!(formatter, "kept({spare:.2})"),
        }
    }
}

impl Source {
    /// Whether the predictors come from an earlier evaluation.
    #[inline]
    pub fn is_kept(&self) -> bool {
        matches!(self, Self::Kept { .. })
    }

    /// A block's kept predictors, and how much loss may be pruned from them. Returns `None` if the block is to choose its
    /// own.
    pub fn kept(&self, level: usize, block: usize) -> Option<(&OfBlock, f64)> {
        let Self::Kept { predictors, spare } = self else { return None };
        Some((predictors.levels.get(level)?.get(block)?, *spare))
    }

    /// If the predictors fix the basis: the model that its smooth variables are for, or none for polynomials.
    pub fn influence(&self) -> Option<Option<&Model>> {
        let Self::Kept { predictors, .. } = self else { return None };
        Some(predictors.influence.as_deref())
    }

    /// The widest grain of a level's mixed blocks, if that is fixed by the predictors.
    pub fn grain(&self, level: usize) -> Option<f64> {
        let Self::Kept { predictors, .. } = self else { return None };
        predictors.grains.get(level).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Block 10 has cells 40 to 43, and so quads 160 to 175.
    fn pruned(quads: &[(u32, f64)], spare: f64) -> Option<Vec<u32>> {
        OfBlock::new(quads.iter().copied()).pruned(spare, 10, 64)
    }

    #[test]
    fn the_least_useful_are_left_out_in_whole_panels() {
        let quads =
            [(180, 0.1), (3, 1e9), (0, 0.0), (159, 2.0), (7, 0.01), (8, 0.5), (252, 0.02), (20, f64::NAN)];
        assert_eq!(pruned(&quads, 0.0).unwrap(), [3, 20, 159, 8, 180, 252, 7, 0]);
        assert_eq!(pruned(&quads, 0.1).unwrap().len(), 8);
        assert_eq!(pruned(&quads, 0.2).unwrap(), [3, 20, 159, 8]);
        assert_eq!(pruned(&quads, f64::INFINITY).unwrap(), [3, 20, 159, 8]);
    }

    #[test]
    fn a_list_that_would_not_make_a_triangular_factor_is_refused() {
        for wrong in [160, 165, 177, 256] {
            assert_eq!(pruned(&[0, 1, 2, wrong].map(|quad| (quad, 1.0)), 0.0), None);
        }
        assert_eq!(pruned(&[0, 1, 2].map(|quad| (quad, 1.0)), 0.0), None);
        assert_eq!(OfBlock(vec![u32::MAX; 20]).pruned(0.0, 10, 64), None);
    }
}
