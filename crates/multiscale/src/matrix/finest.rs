//! The pairs of cells of the finest level, which are entries from the generator, rotated.

use std::array::from_fn;

use geometry::SIBLINGS;
use graph::faults::{self, Place};
use tile::{PANEL, Square};

use super::errors::norm;
use super::maker::Maker;
use super::pair::{Masks, Pair};
use super::scratch::Scratch;
use super::{Errors, Matrix};

impl Maker<'_> {
    /// Makes the quads of some masks between the blocks `a >= b`, which are not mixed. Each pair's cells are shown to `before`,
    /// and what that returns to `after`, with the pair and its errors.
    pub(super) fn make_finest<T>(
        self,
        blocks @ [a, b]: [usize; 2],
        masks: &Masks,
        before: impl Fn([usize; 2]) -> T,
        mut after: impl FnMut(T, &mut Pair, Errors),
    ) {
        let [rows, columns] = blocks.map(|block| &self.matrix.basis.rotations(0, block).cells);
        Scratch::with(|Scratch { squares: [entries, witnesses, ..], pair, .. }| {
            for (c, masks) in masks.as_chunks::<SIBLINGS>().0.iter().enumerate() {
                let mut generated = 0;
                for r in (if a == b { c } else { 0 }..SIBLINGS).filter(|&r| masks[r] != 0) {
                    let cells @ [later, earlier] = [a * SIBLINGS + r, b * SIBLINGS + c];
                    let (begun, mut errors) = (before(cells), Errors::default());
                    // Only earlier details are predictors, so the later cell's are seldom wanted. It is rotated first.
                    if r >= generated {
                        generated = r + masks[r..].iter().take_while(|&&mask| mask != 0).count();
                        if self.matrix.is_audited() {
                            self.generate([earlier, later], &mut witnesses[r..generated]);
                        }
                        self.generate([earlier, later], &mut entries[r..generated]);
                    }
                    self.twice(cells, masks[r], pair, |quads, is_witness| {
                        let square = if is_witness { &witnesses[r] } else { &entries[r] };
                        self.rotate::<true>(quads, masks[r], square, [&rows[r], &columns[c]]);
                        if is_witness {
                            errors = self.of_entries([earlier, later], square).0;
                        }
                    });
                    after(begun, pair, errors);
                }
            }
        });
        self.matrix.note_use(0, blocks.map(|block| block * SIBLINGS));
    }

    /// The entries between cell `a` of the finest level and some cells from `first` on. They have the same bits each time.
    pub(super) fn generate(self, [a, first]: [usize; 2], squares: &mut [Square]) {
        let Matrix { entries, precise, .. } = self.matrix;
        entries.generate(a, first, squares);
        precise.iter().for_each(|precise| entries.sharpen(precise, a, first, squares));
        faults::expose(Place::Generated, squares.as_flattened_mut().as_flattened_mut());
    }

    /// The errors of a square of entries once it is rotated, and its norm with the sites' scales.
    pub(super) fn of_entries(self, cells: [usize; 2], square: &Square) -> (Errors, f64) {
        let Matrix { basis, accuracy, .. } = self.matrix;
        let size = if basis.scales.is_some() {
            let [rows, columns] =
                cells.map(|cell| &basis.scales_of(cell / SIBLINGS).as_chunks::<PANEL>().0[cell % SIBLINGS]);
            let scaled: Square = from_fn(|c| from_fn(|r| rows[r] * square[c][r] * columns[c]));
            norm(scaled.as_flattened())
        } else {
            norm(square.as_flattened())
        };
        (Errors::of_entries(size, basis.mass(0, cells), *accuracy).rotated(size, cells[0] == cells[1]), size)
    }
}
