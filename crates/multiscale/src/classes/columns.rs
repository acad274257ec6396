//! A patch's tile, which carries for each block its columns of `U`, transposed, and then its part of `[w G]`.
//!
//! The tile is in single. A number that needs more is kept as the sum of two singles.

use std::ops::Range;
use std::sync::Arc;

use graph::class::{Inputs, inputs};
use graph::{Class, Failure, Held, Patch, Summary};
use problem::setup::Setup;
use tile::{BLANK, Cast, PANEL, Precision, QUADS_IN_PANEL, SingleSquare, Square, TARGET_PANELS};

use crate::regress::split;

/// One block of a patch's tile.
pub(super) struct Block {
    /// A panel after another.
    pub weights: Vec<Square>,
    /// Likewise.
    pub probes: Vec<Square>,
}

/// The blocks of a tile whose vectors take this many `panels`.
pub(super) fn blocks(
    patch: &Patch,
    tile: &Cast,
    panels: usize,
) -> Result<impl Iterator<Item = Block>, Failure> {
    let mut squares = tile.single_squares().ok_or(Failure::Damaged)?;
    Ok(patch.quads.iter().zip(&patch.is_single).map(move |(quads, &is_single)| {
        let mut take = |count: usize, parts: usize| {
            let singles =
                squares.split_off(..count * TARGET_PANELS * parts).expect("the tile has every block");
            unpacked(singles, parts)
        };
        let weights = take(quads.len() / QUADS_IN_PANEL, if is_single { 1 } else { 2 });
        Block { weights, probes: take(panels, 2) }
    }))
}

/// The blocks of the patch that is a step's first operand. In a second pass their vectors are the step's second operand.
pub(super) fn blocks_of_pass<'a>(
    setup: &Setup,
    patch: &'a Patch,
    operands: &'a [Held],
) -> Result<impl Iterator<Item = Block> + use<'a>, Failure> {
    let (panels, images) = (setup.panels(), operands.get(1).map(Held::numbers));
    let first_panels = if images.is_some() { setup.deflated.div_ceil(PANEL) } else { panels };
    Ok(blocks(patch, operands[0].numbers(), first_panels)?.enumerate().map(move |(nth, block)| {
        let Some(images) = images else { return block };
        let squares =
            (0..panels).flat_map(|panel| &images.squares(panel)[nth * TARGET_PANELS..][..TARGET_PANELS]);
        Block { probes: squares.copied().collect(), ..block }
    }))
}

/// What that step waits for.
pub(super) fn inputs_of_pass(setup: &Setup, at: [usize; 1]) -> Inputs {
    inputs([Class::Patch.at(at)].into_iter().chain((setup.deflated > 0).then(|| Class::PatchImages.at(at))))
}

/// The leading parts, and then, unless single will do, the rest.
pub(super) fn packed(squares: &[Square], precision: Precision) -> Vec<SingleSquare> {
    let mut singles =
        vec![SingleSquare::default(); squares.len() * if precision == Precision::F32 { 1 } else { 2 }];
    tile::vectorized(
        #[inline(always)]
        || {
            let doubles = squares.as_flattened().as_flattened();
            let (leading, rest) = singles.as_flattened_mut().as_flattened_mut().split_at_mut(doubles.len());
            leading.iter_mut().zip(doubles).for_each(|(single, &double)| *single = split(double)[0]);
            rest.iter_mut().zip(doubles).for_each(|(single, &double)| *single = split(double)[1]);
        },
    );
    singles
}

fn unpacked(singles: &[SingleSquare], parts: usize) -> Vec<Square> {
    let mut squares = vec![BLANK; singles.len() / parts];
    tile::vectorized(
        #[inline(always)]
        || {
            for part in singles.chunks(squares.len()) {
                let doubles = squares.as_flattened_mut().as_flattened_mut().iter_mut();
                doubles
                    .zip(part.as_flattened().as_flattened())
                    .for_each(|(double, &single)| *double += f64::from(single));
            }
        },
    );
    squares
}

/// What a `Patch` tile has announced.
pub(super) fn announced(summary: &Summary) -> Arc<Patch> {
    let Summary::Patch(patch) = summary else { unreachable!("a patch announces its columns or a failure") };
    patch.clone()
}

/// The places in a sorted list of the cells, or quads, that lie in a range.
pub(super) fn within(cells: &[u32], range: Range<usize>) -> Range<usize> {
    let place = |bound: usize| cells.partition_point(|&cell| (cell as usize) < bound);
    place(range.start)..place(range.end)
}
