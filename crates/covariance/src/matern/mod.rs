//! The Matérn covariance, from a table of polynomials that fills as it is used.

mod kernel;
mod mixture;
mod octave;

use std::ops::Range;
use std::sync::OnceLock;

use octave::{OCTAVE_SHIFT, Octave};
use tile::{Dense, PANEL};

use crate::sites::PARTS;
use crate::{Parameters, Sites};

/// One for each exponent of a double.
const OCTAVES: usize = 1 << 11;

/// One model's covariance, to a few units in the last place of its variance.
///
/// An entry is a pure function of the squared distance. So the matrix is exactly symmetric, and has
/// the same bits whichever node, CPU or tile an entry is generated on.
pub struct Matern {
    parameters: Parameters,
    octaves: Box<[OnceLock<Box<Octave>>; OCTAVES]>,
}

impl Matern {
    /// Prepares the model for parameters that have passed [`Parameters::validate`].
    pub fn new(parameters: &Parameters) -> Self {
        Self { parameters: *parameters, octaves: Box::new([const { OnceLock::new() }; OCTAVES]) }
    }

    /// The covariance of two different measurements, so without the nugget.
    #[inline(always)]
    pub fn at_squared_distance(&self, squared_distance: f64) -> f64 {
        self.octave((squared_distance.to_bits() >> OCTAVE_SHIFT) as usize).at(squared_distance)
    }

    /// A block of the covariance matrix, with the nugget wherever the row's index is the column's.
    pub fn tile(&self, sites: &Sites, rows: Range<usize>, cols: Range<usize>) -> Dense {
        let mut tile = self.between((sites, rows.clone()), (sites, cols.clone()));
        let Parameters { variance, nugget, .. } = self.parameters;
        for index in rows.start.max(cols.start)..rows.end.min(cols.end) {
            tile.set(index - rows.start, index - cols.start, variance + nugget);
        }
        tile
    }

    /// The covariances between two sets of sites, with no nugget, as prediction needs them.
    pub fn between(
        &self,
        (row_sites, rows): (&Sites, Range<usize>),
        (col_sites, cols): (&Sites, Range<usize>),
    ) -> Dense {
        let columns = col_sites.parts().map(|part| &part[cols.clone()]);
        let fill = match row_sites.parts_used().max(col_sites.parts_used()) {
            2 => kernel::fill::<2>,
            3 => kernel::fill::<3>,
            _ => kernel::fill::<PARTS>,
        };
        Dense::from_panels(rows.len(), cols.len(), |index, panel| {
            // Padding repeats the last site, so that it asks for no octave of its own.
            let row = |lane: usize| (rows.start + index * PANEL + lane).min(rows.end - 1);
            let lanes = row_sites.parts().map(|part| std::array::from_fn(|lane| part[row(lane)]));
            fill(self, &lanes, columns, panel);
        })
    }

    #[inline(always)]
    fn octave(&self, exponent: usize) -> &Octave {
        let exponent = exponent % OCTAVES;
        self.octaves[exponent].get_or_init(|| Box::new(Octave::new(&self.parameters, exponent)))
    }
}
