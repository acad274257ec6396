//! An unchecked regression of a block's gaps on those of a halo, which shows what its window must resolve.
//!
//! Among scattered gaps its weight stays on the block. In an outage it spreads over all the earlier gaps, up to their edge.

use std::ops::Range;

use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, dot};
use tile::{Dense, PANEL};

use crate::entries::{Maker, Piece, variables};
use crate::ground::{Ground, Stream};
use crate::local::{Local, gaps_last, in_time, located};
use crate::regression::Regression;

pub struct Trial<'a> {
    ground: &'a Ground,
    gaps: Vec<u32>,
    /// A row for each of those, and a column for each of a panel of random sums of the regression's columns.
    sums: Rows,
    /// For each sum, a random sign for each mode.
    signs: Rows,
}

impl<'a> Trial<'a> {
    /// In the window of some `pieces`. The `gaps` end with those of the `block`.
    pub fn new(
        ground: &'a Ground,
        maker: &mut Maker,
        (block, pieces): (usize, &[Piece]),
        gaps: Vec<u32>,
    ) -> Result<Self, Failure> {
        let (all, knots) = (variables(&ground.cells, pieces), &ground.knots.gaps.values);
        graph::note_scratch(
            size_of::<f64>() * (2 * gaps.len().pow(2) + (3 + knots.len()) * all.len().pow(2)),
        );
        let ((places, inner), among) = (gaps_last(ground, &all, &gaps), maker.among(pieces));
        let among = Rows::from_fn(all.len(), all.len(), |r, c| among[places[r]][places[c]]);
        let local = Local::new(ground, (places.iter().map(|&it| all[it]).collect(), inner), &among, &gaps);
        let inverse = |&value: &f64| local.factor(value, all.len()).map(|it| local.inverse(it.whole()));
        let (inverses, mut entries): (Vec<_>, _) =
            (knots.iter().map(inverse).try_collect()?, Rows::zeros(gaps.len(), gaps.len()));
        local.add_inverses(&inverses, &in_time(ground), &mut entries);
        entries.mirror();
        let own = ground.grid.gaps_of(ground.cells[block].stations.clone()).len();
        let columns = Regression::new(entries.transposed_tile(0..gaps.len()), own)?.columns;
        let mut draw = ground.draw(Stream::Sketch, block);
        let sums = columns.times(&Rows::from_fn(own, PANEL, |_, _| draw().signum()));
        let signs = Rows::from_fn(PANEL, ground.grid.times(), |_, _| draw().signum());
        Ok(Self { ground, gaps, sums, signs })
    }

    /// A row for each sum, on some `variables`: its parts in some like `modes`, added up with those signs.
    pub fn in_modes(&self, modes: Range<usize>, variables: &[u32]) -> Dense {
        let mut parts = Dense::zeros(PANEL, variables.len());
        for (gap, [place, time]) in located(self.ground, variables, &self.gaps).into_iter().enumerate() {
            for (sum, weight) in self.sums[gap].iter().enumerate() {
                let share =
                    dot(&self.signs[sum][modes.clone()], &self.ground.modes.vectors[time][modes.clone()]);
                parts.set(sum, place, parts.get(sum, place) + weight * share);
            }
        }
        parts
    }
}
