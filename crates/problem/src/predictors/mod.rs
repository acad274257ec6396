//! The predictors that one evaluation has chosen, kept for the later evaluations of its fit.
//!
//! Choosing the predictors is nearly half of a regression's cost, and the choice hardly depends on the model. The greedy
//! search also takes in many predictors that later ones make useless. So each is kept with its *loss*: about what `|F|^2`
//! would gain without it. A later evaluation takes the most useful, as many as its budget calls for.
//!
//! Kept predictors are only hints. The check trusts no selection, and a list that is not valid for its block is not used.

pub mod pieces;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use covariance::Model;
use geometry::SIBLINGS;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::QUADS_IN_PANEL;

use self::pieces::{Depot, Label, Pieces};

/// A loss is stored in this many bits, as the place of the nearest of the [`LOSSES`].
const LOSS_BITS: u32 = 4;
/// Logarithms to base 2 of multiples of a block's budget. They reach far up, since a fit that has passed near a
/// log-likelihood of zero may go on with a hundred times the budget, and its predictors must still be in order.
const LOSSES: [i32; 1 << LOSS_BITS] = [-10, -7, -5, -4, -3, -2, -1, 0, 1, 2, 3, 4, 6, 8, 10, 13];
/// The largest stored number stands for any greater loss too, so such a predictor is never left out.
const ESSENTIAL: u32 = (1 << LOSS_BITS) - 1;
/// The least useful predictors are never taken, as far as their losses add up to this share of the budget.
const USELESS: f64 = 0.05;
/// But this many always are, if there are so many. What they explain shows whether more are needed.
const FEWEST: usize = 2 * QUADS_IN_PANEL;

/// A block's kept predictors, the most useful first, in whole panels.
#[derive(Debug, PartialEq)]
pub struct Ranked {
    /// The index of each in its level.
    pub quads: Vec<u32>,
    /// The loss of each, as a multiple of the budget that it was chosen for.
    pub losses: Vec<f64>,
    /// How many to begin with.
    pub start: usize,
}

/// The predictors of one block, but for its own smooth variables. Each number packs the gap between a quad's index and the
/// one before, and then the bits of its loss. So most take one byte when they are stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OfBlock(Vec<u32>);

impl OfBlock {
    /// From the index of each quad, and its loss as a multiple of the block's budget.
    pub fn new(quads: impl Iterator<Item = (u32, f64)>) -> Self {
        let mut next = 0;
        let pack = |(quad, loss): (u32, f64)| {
            let exponent = ((loss * std::f64::consts::SQRT_2).to_bits() >> 52) as i32 - 1023;
            let gap = quad - std::mem::replace(&mut next, quad + 1);
            gap << LOSS_BITS | LOSSES.windows(2).filter(|two| two[0] + two[1] <= 2 * exponent).count() as u32
        };
        Self(quads.sorted_by_key(|&(quad, _)| quad).map(pack).collect())
    }

    pub(crate) fn checksum(&self) -> u64 {
        tile::checksum(&self.0)
    }

    /// Beside the useless ones, the losses of those that are not among the first add up to at most `spare`. Returns `None`
    /// if the quads are not whole panels of variables that come before `block`, in a level of this many `cells`.
    pub fn ranked(&self, spare: f64, block: usize, cells: usize) -> Option<Ranked> {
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
        let size = |loss: u32| 2_f64.powi(LOSSES[loss as usize]);
        let left_by = |spare: f64| {
            let mut lost = 0.0;
            let is_spared = |&&(loss, _): &&(u32, u32)| {
                lost += size(loss);
                loss < ESSENTIAL && lost < spare
            };
            let spared = quads.iter().skip(FEWEST).rev().take_while(is_spared).count();
            quads.len() - spared / QUADS_IN_PANEL * QUADS_IN_PANEL
        };
        let (useful, start) = (left_by(USELESS), left_by(USELESS + spare));
        let (losses, quads) = quads[..useful].iter().map(|&(loss, quad)| (size(loss), quad)).unzip();
        Some(Ranked { quads, losses, start })
    }
}

/// The predictors that the blocks of a patch have searched for, on their way to the answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Choice {
    /// The patch's level.
    pub level: usize,
    /// Each with its block in that level. A block whose kept predictors were enough is not among them.
    pub blocks: Vec<(usize, OfBlock)>,
}

/// The predictors of every block of a dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Predictors {
    /// For each level, the widest grain of a mixed block. A quad's number means the same only in the same basis.
    grains: Vec<f64>,
    /// A level that is in the pieces has no blocks here.
    levels: Vec<Vec<OfBlock>>,
    pieces: Option<Pieces>,
}

impl Predictors {
    /// None as yet, in a basis with these `grains`.
    pub fn new(grains: Vec<f64>) -> Self {
        Self { levels: vec![Vec::new(); grains.len()], grains, pieces: None }
    }

    /// With the choices of these `patches` in place of what their blocks had.
    pub fn with(mut self, patches: &[Arc<Choice>]) -> Self {
        for patch in patches {
            let level = &mut self.levels[patch.level];
            for (block, chosen) in &patch.blocks {
                level.resize(level.len().max(block + 1), OfBlock::default());
                level[*block] = chosen.clone();
            }
        }
        self
    }

    /// With the pieces of these `labels` in place of any that it had. None of them is at hand.
    pub fn in_pieces(&self, labels: Vec<Label>) -> Self {
        Self { pieces: Some(labels.into()), ..self.clone() }
    }

    /// Those of their pieces, if they are in pieces.
    pub fn labels(&self) -> Option<&[Label]> {
        self.pieces.as_ref().map(Pieces::labels)
    }

    /// How many blocks they are for.
    pub fn count(&self) -> usize {
        self.levels.iter().map(Vec::len).chain(self.labels().into_iter().flatten().map(Label::count)).sum()
    }

    /// A hash of all their bits, which names them.
    pub fn checksum(&self) -> u64 {
        let pieces = self.labels().into_iter().flatten().map(|label| label.checksum);
        let blocks = self.blocks().map(OfBlock::checksum).chain(pieces);
        tile::checksum(&blocks.chain([tile::checksum(&self.grains)]).collect_vec())
    }

    /// About how much memory they take.
    pub fn heap_bytes(&self) -> usize {
        self.blocks().map(|block| size_of::<OfBlock>() + size_of_val(&*block.0)).sum()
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
    /// They take them from an earlier evaluation. The answer carries any more that they must search for.
    Kept {
        /// Those of the fit's anchor.
        predictors: Arc<Predictors>,
        /// The losses that each block leaves out at first, as a share of the anchor's budget.
        spare: f64,
        /// The model whose kriging weights make the smooth variables, unless polynomials do.
        influence: Option<Box<Model>>,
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

    /// Whether the predictors that a block searches for go to the answer.
    pub fn are_handed_on(&self) -> bool {
        !matches!(self, Self::Chosen)
    }

    /// A block's kept predictors, and how much loss to leave out at first. Returns `None` if the block is to choose its
    /// own.
    pub fn kept(&self, level: usize, block: usize) -> Option<(&OfBlock, f64)> {
        let Self::Kept { predictors, spare, .. } = self else { return None };
        let list = match predictors.pieces.as_ref().filter(|pieces| level < pieces.levels()) {
            Some(pieces) => pieces.get(level, block),
            None => predictors.levels.get(level)?.get(block),
        };
        Some((list?, *spare))
    }

    /// Whether the predictors of some blocks of a level are kept, and [can be read](Self::kept) at once.
    pub fn are_at_hand(&self, level: usize, blocks: Range<usize>) -> bool {
        self.is_kept() && self.pieces().is_none_or(|pieces| pieces.are_at_hand(level, blocks))
    }

    /// Brings any pieces to hand that have their kept predictors. Returns false if one is lost.
    pub fn fetch(&self, depot: &dyn Depot, level: usize, blocks: Range<usize>) -> bool {
        self.pieces().is_none_or(|pieces| pieces.fetch(depot, level, blocks))
    }

    /// If the predictors are kept in pieces.
    pub fn pieces(&self) -> Option<&Pieces> {
        let Self::Kept { predictors, .. } = self else { return None };
        predictors.pieces.as_ref()
    }

    /// If the predictors fix the basis: the model that its smooth variables are for, or none for polynomials.
    pub fn influence(&self) -> Option<Option<&Model>> {
        let Self::Kept { influence, .. } = self else { return None };
        Some(influence.as_deref())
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
    fn ranked(quads: &[(u32, f64)], spare: f64) -> Option<Ranked> {
        OfBlock::new(quads.iter().copied()).ranked(spare, 10, 64)
    }

    #[test]
    fn the_least_useful_are_left_out_in_whole_panels() {
        let useful =
            [(180, 0.1), (3, 1e9), (0, 0.03), (159, 2.0), (7, 0.06), (8, 0.5), (252, 0.25), (20, f64::NAN)];
        let others =
            [(30, 1.0), (31, 1.0), (32, 1.0), (33, 1.0), (40, 0.0), (41, 0.01), (42, 0.01), (43, 0.01)];
        let quads = [useful, others].concat();
        assert_eq!(ranked(&quads, 0.0).unwrap().quads, [3, 20, 159, 30, 31, 32, 33, 8, 252, 180, 7, 0]);
        let starts = [0.0, 0.4, 0.5, f64::INFINITY].map(|spare| ranked(&quads, spare).unwrap().start);
        assert_eq!(starts, [12, 12, 8, 8]);
    }

    #[test]
    fn they_are_still_in_order_for_a_thousand_times_the_budget() {
        let quads = Vec::from_iter((0..8).map(|quad| (quad, 4_f64.powi(quad as i32))));
        assert_eq!(ranked(&quads, 0.0).unwrap().quads[2..], [5, 4, 3, 2, 1, 0]);
    }

    #[test]
    fn a_block_that_has_not_searched_keeps_what_it_had() {
        let list = |quad| OfBlock::new([(quad, 1.0)].into_iter());
        let patch = |blocks| [Arc::new(Choice { level: 0, blocks })];
        let first = Predictors::new(vec![-1.0]).with(&patch(vec![(1, list(1)), (0, list(0))]));
        assert_eq!(first.with(&patch(vec![(1, list(2))])).levels, [[list(0), list(2)]]);
    }

    #[test]
    fn a_list_that_would_not_make_a_triangular_factor_is_refused() {
        for wrong in [160, 165, 177, 256] {
            assert_eq!(ranked(&[0, 1, 2, wrong].map(|quad| (quad, 1.0)), 0.0), None);
        }
        assert_eq!(ranked(&[0, 1, 2].map(|quad| (quad, 1.0)), 0.0), None);
        assert_eq!(OfBlock(vec![u32::MAX; 20]).ranked(0.0, 10, 64), None);
    }
}
