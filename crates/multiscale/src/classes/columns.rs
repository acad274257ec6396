//! A patch's tile, which carries for each block its columns of `U`, transposed and in [fixed point](Grid), and then its part of `w`.
//!
//! The probes `G` would take nearly as much memory, so each reader draws them again.

use std::ops::Range;
use std::sync::Arc;

use graph::class::{Inputs, inputs};
use graph::{Class, Failure, Held, Patch, Summary};
use problem::setup::Setup;
use tile::{BLANK, Cast, Grid, PANEL, QUADS_IN_PANEL, Square, TARGET_PANELS};

use crate::context::Context;
use crate::regress::{Regression, weighted};

/// One of the data's vectors, on the targets of a block.
type Whitened = [f64; TARGET_PANELS * PANEL];

/// One block of a patch's tile.
pub(super) struct Block {
    /// A panel after another.
    pub weights: Vec<Square>,
    /// Likewise its part of `[w G]`, of which [`blocks`] gives only `w`.
    pub probes: Vec<Square>,
}

/// Appends a block of this `level` to the bytes of a tile. Returns the checksum of its weights.
pub(super) fn pack(context: &Context, level: usize, regression: &Regression, tile: &mut Vec<u8>) -> u64 {
    let start = tile.len();
    Grid::pack(&regression.grids, regression.weights.as_flattened(), tile);
    let (checksum, mut values) = (tile::checksum(&tile[start..]), Vec::new());
    for vector in 0..context.setup.data_vectors() {
        values.clear();
        for &quad in &regression.quads {
            values.extend_from_slice(context.data_in_quad(vector, level, quad as usize));
        }
        let whitened: Whitened = weighted(&regression.weights, &values, |term| term);
        tile.extend(whitened.iter().flat_map(|entry| entry.to_le_bytes()));
    }
    checksum
}

/// The blocks of a tile.
pub(super) fn blocks<'a>(
    patch: &'a Patch,
    tile: &'a Cast,
    setup: &Setup,
) -> Result<impl Iterator<Item = Block> + use<'a>, Failure> {
    if tile.checksum() != patch.checksum {
        return Err(Failure::Damaged);
    }
    let (mut bytes, data) = (bytemuck::cast_slice(tile.carried()), setup.data_vectors());
    Ok(patch.quads.iter().map(move |quads| {
        let mut weights = vec![BLANK; quads.len() / QUADS_IN_PANEL * TARGET_PANELS];
        let whitened = Grid::unpack(&mut bytes, weights.as_flattened_mut())
            .and_then(|()| bytes.split_off(..data * size_of::<Whitened>()))
            .expect("the tile has every block");
        let mut probes = vec![BLANK; data.div_ceil(PANEL) * TARGET_PANELS];
        for (vector, entries) in whitened.chunks(size_of::<Whitened>()).enumerate() {
            let columns = probes[vector / PANEL * TARGET_PANELS..].as_flattened_mut();
            for (column, &entry) in columns.iter_mut().zip(entries.as_chunks().0) {
                column[vector % PANEL] = f64::from_le_bytes(entry);
            }
        }
        Block { weights, probes }
    }))
}

/// The blocks of the `nth` patch, which is a step's first operand, with all their vectors. In a second pass those are the
/// step's second operand.
pub(super) fn blocks_of_pass<'a>(
    Context { setup, shape, .. }: &'a Context,
    (nth, patch): (usize, &'a Patch),
    operands: &'a [Held],
) -> Result<impl Iterator<Item = Block> + use<'a>, Failure> {
    let ((level, numbers), images) = (shape.patch(nth), operands.get(1).map(Held::numbers));
    Ok(blocks(patch, operands[0].numbers(), setup)?.enumerate().map(move |(nth, mut block)| {
        let mut draw = setup.draw(((level as u64 + 1) << 32) + (numbers.start + nth) as u64);
        block.probes.resize(setup.panels() * TARGET_PANELS, BLANK);
        for (panel, squares) in block.probes.chunks_mut(TARGET_PANELS).enumerate() {
            if let Some(images) = images {
                squares.copy_from_slice(&images.squares(panel)[nth * TARGET_PANELS..][..TARGET_PANELS]);
                continue;
            }
            let [first, end] =
                [setup.data_vectors(), setup.vectors()].map(|it| it.saturating_sub(panel * PANEL).min(PANEL));
            squares.as_flattened_mut().iter_mut().for_each(|column| column[first..end].fill_with(&mut draw));
        }
        block
    }))
}

/// What that step waits for.
pub(super) fn inputs_of_pass(setup: &Setup, at: [usize; 1]) -> Inputs {
    inputs([Class::Patch.at(at)].into_iter().chain((setup.deflated > 0).then(|| Class::PatchImages.at(at))))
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
