//! Reading a patch's tile, which carries for each block its columns of `U`, transposed, and then its part of `[w G]`.

use std::ops::Range;
use std::sync::Arc;

use tile::{Cast, QUADS_IN_PANEL, Square, TARGET_PANELS};

use crate::graph::{Patch, Summary};

/// One block of a patch's tile.
pub(super) struct Block<'a> {
    /// Where its quads are among those of the patch's cells.
    pub places: Vec<usize>,
    /// A panel after another.
    pub weights: &'a [Square],
    /// Likewise.
    pub probes: &'a [Square],
}

/// The blocks of a tile whose vectors take this many `panels`.
pub(super) fn blocks<'a>(patch: &'a Patch, tile: &'a Cast, panels: usize) -> impl Iterator<Item = Block<'a>> {
    let mut squares = tile.all_squares();
    patch.places().map(move |places| {
        let mut take = |count| squares.split_off(..count * TARGET_PANELS).expect("the tile has every block");
        Block { weights: take(places.len() / QUADS_IN_PANEL), probes: take(panels), places }
    })
}

/// What a `Patch` tile has announced.
pub(super) fn announced(summary: &Summary) -> Arc<Patch> {
    let Summary::Patch(patch) = summary else { unreachable!("a patch announces its columns or a failure") };
    patch.clone()
}

/// The places in a sorted list of the cells that lie in a range.
pub(super) fn within(cells: &[u32], range: Range<usize>) -> Range<usize> {
    let place = |bound: usize| cells.partition_point(|&cell| (cell as usize) < bound);
    place(range.start)..place(range.end)
}
