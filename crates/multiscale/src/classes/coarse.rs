//! The tiles of the coarse matrix, which are the source of its Cholesky factor and are read again by the check.

use std::sync::Arc;

use check::{CoarseError, Grams, Sensitivity, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, doubles, finish, inputs};
use graph::{Class, Failure, Stage, Summary, Tile};
use ptg::{Form, Home};
use tile::{BLANK, Cast, Dense, Fingerprint, Original, PANEL, Precision, Square};
use tiled::probing::System;
use tiled::{Source, Tiling};

use super::band::gathered;
use crate::context::Context;
use crate::matrix::{Maker, transposed};

#[derive(Clone)]
pub(super) struct Coarse(pub Arc<Context>);

/// The lower half, column by column.
pub(super) fn all(tiling: &Tiling) -> impl Iterator<Item = [usize; 2]> + Send + use<> {
    let tiles = tiling.tiles();
    (0..tiles).flat_map(move |j| (j..tiles).map(move |i| [i, j]))
}

impl TaskClass<2> for Coarse {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Coarse;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        all(&self.0.shape.tiling)
    }

    /// With its tile of the factor. Making it takes less time than sending its near pairs to other nodes would.
    fn home(&self, [i, j]: [usize; 2]) -> Home {
        self.0.shape.tiling.home(i, j)
    }

    fn rank(&self, [i, j]: [usize; 2]) -> u64 {
        Stage::Coarse.rank(j, i, 0)
    }

    fn last_reader(&self, _: [usize; 2]) -> u64 {
        Stage::Check.end()
    }

    fn progress(&self, [_, j]: [usize; 2]) -> f64 {
        self.0.shape.tiling.progress(j)
    }

    fn steps(&self, _: [usize; 2]) -> usize {
        1
    }

    fn inputs(&self, at: [usize; 2], _: usize) -> Inputs {
        inputs(gathered(0, self.0.shape.levels, self.home(at).node))
    }

    fn plan(&self, _: [usize; 2], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::RunOn((), Reads::new())
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.0.shape.tiling.tile, self.0.shape.tiling.tile)
    }

    /// A tile on the diagonal has both halves.
    fn run(&self, node: &Node, [i, j]: [usize; 2], (): &mut (), _: &[Step<()>]) -> Ran {
        let Context { shape, matrix, .. } = &*self.0;
        self.0.is_worth_going_on()?;
        let [rows, columns] = [i, j].map(|t| shape.coarse_cells(t));
        let places = itertools::iproduct!(0..rows.len(), 0..columns.len()).filter(|&(r, c)| i != j || r >= c);
        let mut tile = Dense::zeros(rows.len() * PANEL, columns.len() * PANEL);
        let (mut square, mut entries, mut coarse_errors) = (BLANK, Fingerprint::default(), Vec::new());
        for (r, c) in places.clone() {
            let cells @ [a, b] = [rows.start + r, columns.start + c];
            let given = Maker { matrix, readers: None }.coarse(cells, &mut square);
            entries -= given.fingerprint;
            let totals = || cells.map(|cell| matrix.totals(shape.levels, cell));
            let whole = with_sill(&square, matrix.sill, totals());
            tile.squares_mut(r)[c] = whole;
            if i == j {
                tile.squares_mut(c)[r] = transposed(&whole);
            }
            // That fingerprint is of the centred square. A second addition of the sill takes it over to the tile's.
            let again = with_sill(std::hint::black_box(&square), matrix.sill, totals());
            entries += tile::fingerprint(square.as_flattened()) - tile::fingerprint(again.as_flattened());
            let [of_a, of_b] = totals().map(|totals| tile::dot(&totals, &totals).sqrt());
            let rounding = given.errors.with_sill(&square, matrix.sill * of_a * of_b).rounding;
            coarse_errors.push(CoarseError {
                cells: [a as u16, b as u16],
                expansions: given.errors.expansions,
                rounding,
                density: self.0.basis.density(shape.levels, cells),
            });
        }
        matrix.check_what_was_used()?;
        let tile = node.keep(tile)?;
        let checksum = tile.whole().checksum();
        let of = |r: usize, c: usize| tile::fingerprint(tile.whole().squares(r)[c].as_flattened());
        for (r, c) in places {
            // A square's mirror image counts for nothing, unless it differs.
            entries += if i == j { of(r, c) + of(r, c) - of(c, r) } else { of(r, c) };
        }
        let coarse_squares = CoarseError::squared_norms(&coarse_errors);
        let sums =
            Arc::new(Sums { unmatched: entries, coarse_errors, coarse_squares, ..Sums::default() }.into());
        finish(Summary::Checksummed { checksum, sums }, tile)
    }
}

/// Puts the sill back into a square of a centred matrix, given the totals of its rows and of its columns.
///
/// The result has the bits that the finished tile will, or its fingerprint would raise a false alarm.
fn with_sill(square: &Square, sill: f64, [rows, columns]: [[f64; PANEL]; 2]) -> Square {
    std::array::from_fn(|c| {
        std::array::from_fn(|r| tile::as_kept(square[c][r] + sill * (rows[r] * columns[c])))
    })
}

impl Source for Coarse {
    fn input(&self, at: [usize; 2]) -> Option<Tile> {
        Some(Class::Coarse.at(at))
    }

    /// The check takes these tiles on trust, so the factor must not.
    fn load(&self, _: [usize; 2], input: Option<(&Summary, &Cast)>) -> Result<Dense, Failure> {
        match input {
            Some((&Summary::Checksummed { checksum, .. }, tile)) if tile.checksum() == checksum => {
                Ok(tile.to_dense())
            }
            _ => Err(Failure::Damaged),
        }
    }
}

impl System for Coarse {
    fn value(&self, vector: usize, row: usize) -> f64 {
        self.0.unrotated(vector, self.0.shape.levels, row)
    }

    fn stored(&self, [t, k]: [usize; 2]) -> Option<Tile> {
        Some(Class::Coarse.at([t.max(k), t.min(k)]))
    }

    fn multiply(
        &self,
        [t, k]: [usize; 2],
        stored: Option<&Cast>,
        x: &Cast,
        _: Option<&Cast>,
        sum: &mut Dense,
    ) {
        let tile = stored.expect("the coarse matrix is stored");
        if t < k { sum.add_product(1.0, x, tile) } else { sum.add_product_transposed(1.0, x, tile) }
    }

    /// Of the coarse matrix only the trace is wanted. The rest is measured on the whole.
    fn measure(&self, t: usize, g: &Dense, x: &Cast, z: &Dense) -> Sums {
        let Context { setup, basis, shape, .. } = &*self.0;
        // Scales magnify the errors of a cell's covariances. We count that with the factor, cell by cell (Lemma 25).
        let root =
            |c: usize| basis.density(shape.levels, [shape.coarse_cells(t).start + c / PANEL; 2]).sqrt();
        let weighted = Original::from(Dense::from_fn(x.rows(), x.cols(), |r, c| root(c) * x.get(r, c)));
        let sensitivity = Sensitivity::of_probes(weighted.whole(), setup.probes.count);
        Sums { sensitivity, ..Sums::of_probes(Grams::default(), g, x, z) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cells that are many ranges apart give such entries.
    #[test]
    fn a_tile_keeps_the_bits_of_a_square_that_cancels() {
        let square = with_sill(&[[-0.0; PANEL]; PANEL], 1.0, [[-0.0; PANEL], [1e-300; PANEL]]);
        let mut tile = Dense::zeros(PANEL, PANEL);
        tile.squares_mut(0)[0] = square;
        let kept = Original::from(tile).whole().squares(0)[0];
        assert_eq!(tile::fingerprint(kept.as_flattened()), tile::fingerprint(square.as_flattened()));
    }
}
