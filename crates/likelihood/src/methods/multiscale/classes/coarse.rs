//! The tiles of the coarse matrix, which are the source of its Cholesky factor and are read again by the check.

use std::sync::Arc;

use ptg::{Form, Home};
use tile::{BLANK, Cast, Dense, Fingerprint, PANEL, Precision, TwofoldColumn};

use super::band::gathered;
use crate::check::{Grams, Sensitivity, Sums};
use crate::graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, doubles, finish, inputs};
use crate::graph::{Class, Failure, Stage, Summary, Tile};
use crate::methods::multiscale::context::Context;
use crate::methods::multiscale::matrix::transposed;
use crate::remeasure::Exactly;
use crate::tiled::probing::System;
use crate::tiled::{Source, Tiling};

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
        Home { strand: 0, ..self.0.shape.tiling.grid.home(i, j) }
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
        let node = self.home(at).node;
        inputs([gathered(0, self.0.shape.levels, node).unwrap_or(Class::Halo.at([node]))])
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
        let (mut square, mut entries, mut expanded_coarse) = (BLANK, Fingerprint::default(), 0.0);
        for (r, c) in places.clone() {
            let cells @ [a, b] = [rows.start + r, columns.start + c];
            entries += matrix.coarse(cells, &mut square);
            let witness = matrix.witness(shape.levels, cells);
            entries -= witness.whole();
            expanded_coarse += witness.error * witness.error * if a == b { 1.0 } else { 2.0 };
            tile.squares_mut(r)[c] = square;
            if i == j {
                tile.squares_mut(c)[r] = transposed(&square);
            }
        }
        matrix.check_what_was_used()?;
        let tile = node.keep(tile)?;
        let checksum = tile.whole().checksum();
        let of = |r: usize, c: usize| tile::fingerprint(tile.whole().squares(r)[c].as_flattened());
        for (r, c) in places {
            // A square's mirror image counts for nothing, unless it differs.
            entries += if i == j { of(r, c) + of(r, c) - of(c, r) } else { of(r, c) };
        }
        let sums = Arc::new(Sums { unmatched: entries, expanded_coarse, ..Sums::default() });
        finish(Summary::Checksummed { checksum, sums }, tile)
    }
}

impl Source for Coarse {
    const READS_INPUT: bool = true;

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
    fn measure(&self, _: usize, g: &Dense, x: &Cast, z: &Dense) -> Sums {
        let sensitivity = Sensitivity::of_probes(x, self.0.setup.probes.count);
        Sums { sensitivity, ..Sums::of_probes(Grams::default(), g, x, z) }
    }
}

/// It is rounded at each level, and may have the same expansions as before. The check allows for both.
impl Exactly for Coarse {
    fn exact(&self, [i, k]: [usize; 2]) -> Vec<TwofoldColumn> {
        let [rows, columns] = [i, k].map(|t| self.0.shape.coarse_cells(t));
        let square = |(a, b): (usize, usize)| {
            let mut square = BLANK;
            _ = self.0.exact_coarse().coarse([a.max(b), a.min(b)], &mut square);
            if a < b { transposed(&square) } else { square }
        };
        let columns = itertools::iproduct!(rows, columns).flat_map(square);
        columns.map(|hi| TwofoldColumn { hi, lo: [0.0; PANEL] }).collect()
    }
}
