//! A model's covariance, from a table of polynomials that fills as it is used.

pub(crate) mod interpolate;
mod kernel;
pub(crate) mod octave;
pub(crate) mod precise;
mod profile;

use std::ops::Range;
use std::sync::OnceLock;

use geometry::{PARTS, Sites};
use kernel::{Kernel, Table};
use octave::OCTAVE_SHIFT;
pub(crate) use octave::Octave;
pub use precise::Precise;
pub(crate) use precise::{Expand, Expansions};
pub(crate) use profile::{Curve, NEGLIGIBLE, Profile};
use tile::{Dense, PANEL};

use crate::{BranchCut, Model};

/// One for each exponent of a double.
const OCTAVES: usize = 1 << 11;
/// The most by which rounding changes a double, as a share of it.
pub(crate) const ROUNDOFF: f64 = f64::EPSILON / 2.0;

/// One model's covariance, to a few units in the last place of its variance, or a [derivative](Self::derivative).
///
/// An entry is a pure function of the squared distance. So the matrix is exactly symmetric, and has
/// the same bits whichever node, CPU or tile an entry is generated on.
pub struct Covariance {
    profile: Profile,
    /// `None` where a table would not be accurate enough.
    octaves: Box<[OnceLock<Option<Box<Octave>>>; OCTAVES]>,
    table: Table,
    /// By the parts of a site that are used.
    kernels: [Kernel; PARTS + 1],
}

impl Covariance {
    /// Prepares the model for parameters that have passed [`Model::validate`].
    pub fn new(model: &Model) -> Self {
        Self::of(Profile::covariance(*model))
    }

    /// The derivative of the model's covariance by the parameter at `index` in [`Model::parameters`].
    ///
    /// Every method then gives that derivative in place of the covariance. For the Matérn it is good to about 1e-14 of
    /// the variance (over the range, for the range), and for an interpolated family to about 1e-10.
    pub fn derivative(&self, index: usize) -> Self {
        Self::of(Profile::derivative(self.profile.model, index))
    }

    /// As [`Self::derivative`], but times the parameter's [unit](Model::unit). So entries are about as large as those of
    /// the covariance, and one tolerance suits both.
    pub fn relative_derivative(&self, index: usize) -> Self {
        let (profile, unit) =
            (Profile::derivative(self.profile.model, index), self.profile.model.unit(index));
        Self::of(Profile { factor: profile.factor * unit, diagonal: profile.diagonal * unit, ..profile })
    }

    /// Whether it was made by [`Self::derivative`].
    pub fn is_derivative(&self) -> bool {
        self.profile.is_derivative
    }

    /// The model that it was prepared for.
    pub fn model(&self) -> &Model {
        &self.profile.model
    }

    /// A bound on the error of every entry of the covariance among these sites, the rounding of their distances
    /// and of the diagonal included.
    pub fn entry_error(&self, sites: &Sites) -> f64 {
        let model = self.model();
        let accuracy = model.family().table_accuracy(model.shape(), sites.distance_roundings());
        (accuracy * model.variance()).max(ROUNDOFF * self.profile.diagonal)
    }

    /// If this is a mixture of Gaussians `exp(-rate * distance^2)`, a bound on the total weight, in size, of those
    /// whose rates lie between these two.
    pub fn gaussian_weight(&self, rates: [f64; 2]) -> Option<f64> {
        let Profile { model, factor, .. } = self.profile;
        let in_ranges = rates.map(|rate| rate * model.range() * model.range());
        Some(factor.abs() * model.family().gaussian_weight(&self.profile, in_ranges)?)
    }

    /// What the [family says](crate::Family::branch_cut) of the covariance, as a function of `(distance / range)^2`.
    /// Nothing for a derivative.
    pub fn branch_cut(&self) -> Option<BranchCut> {
        let Profile { model, factor, curve, .. } = self.profile;
        let cut = model.family().branch_cut(model.shape()).filter(|_| curve == Curve::Correlation)?;
        Some(BranchCut { imaginary: factor * cut.imaginary, size: factor * cut.size, ..cut })
    }

    fn of(profile: Profile) -> Self {
        Self {
            profile,
            octaves: Box::new([const { OnceLock::new() }; OCTAVES]),
            table: Table::new(profile.model.range(), profile.reach()),
            kernels: std::array::from_fn(|used| Kernel::new(tile::arithmetic(), used)),
        }
    }

    /// The covariance of two different measurements, so without the nugget.
    #[inline(always)]
    pub fn at_squared_distance(&self, squared_distance: f64) -> f64 {
        match self.octave((squared_distance.to_bits() >> OCTAVE_SHIFT) as usize) {
            Some(octave) => octave.at(squared_distance),
            None => self.profile.at(squared_distance),
        }
    }

    /// A block of the covariance matrix, with the nugget wherever the row's index is the column's.
    pub fn tile(&self, sites: &Sites, rows: Range<usize>, cols: Range<usize>) -> Dense {
        Dense::from_panels(rows.len(), cols.len(), self.panels(sites, rows, cols))
    }

    /// Writes any panel of such a [tile](Self::tile), for a reader that does not need to keep it.
    #[inline]
    pub fn panels(
        &self,
        sites: &Sites,
        rows: Range<usize>,
        cols: Range<usize>,
    ) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let fill = self.panels_between((sites, rows.clone()), (sites, cols.clone()));
        move |p, panel| {
            fill(p, panel);
            let first = rows.start + p * PANEL;
            self.add_nugget(first..rows.end.min(first + PANEL), cols.clone(), panel);
        }
    }

    /// One whole panel from this row and column on, for a reader that wants only a few columns at a time.
    pub fn panel(&self, sites: &Sites, row: usize, column: usize, panel: &mut [[f64; PANEL]]) {
        let (mut rows, mut columns, cols) =
            ([&[0.0; PANEL]; PARTS], sites.parts(), column..column + panel.len());
        for (lanes, part) in rows.iter_mut().zip(&mut columns) {
            (*lanes, *part) = (part[row..].first_chunk().expect("the panel is whole"), &part[cols.clone()]);
        }
        self.kernels[sites.parts_used()].fill(self, &rows, &columns, panel);
        self.add_nugget(row..row + PANEL, cols, panel);
    }

    fn add_nugget(&self, rows: Range<usize>, cols: Range<usize>, panel: &mut [[f64; PANEL]]) {
        for index in rows.start.max(cols.start)..rows.end.min(cols.end) {
            panel[index - cols.start][index - rows.start] = self.profile.diagonal;
        }
    }

    /// The covariances between two sets of sites, with no nugget, as prediction needs them.
    pub fn between(&self, rows: (&Sites, Range<usize>), cols: (&Sites, Range<usize>)) -> Dense {
        Dense::from_panels(rows.1.len(), cols.1.len(), self.panels_between(rows, cols))
    }

    /// Writes any panel of [those](Self::between).
    #[inline]
    pub fn panels_between(
        &self,
        (row_sites, rows): (&Sites, Range<usize>),
        (col_sites, cols): (&Sites, Range<usize>),
    ) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let row_parts = row_sites.parts().map(|part| &part[rows.clone()]);
        let columns = col_sites.parts().map(|part| &part[cols.clone()]);
        self.panels_of_parts(row_parts, columns, row_sites.parts_used().max(col_sites.parts_used()))
    }

    /// Writes any panel of the covariances between two sets of points, with no nugget. They are given as the
    /// [parts](Sites::parts) of sites are. Parts from `parts_used` on must be zero.
    #[inline]
    pub fn panels_of_parts(
        &self,
        row_parts: [&[f64]; PARTS],
        columns: [&[f64]; PARTS],
        parts_used: usize,
    ) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let (kernel, rows) = (self.kernels[parts_used], row_parts[0].len());
        move |index, panel| {
            let (first, last) = (index * PANEL, rows - 1);
            if first + PANEL <= rows {
                let whole = row_parts.map(|part| &part.as_chunks().0[index]);
                return kernel.fill(self, &whole, &columns, panel);
            }
            // Padding repeats the last site, so that it asks for no octave of its own.
            let padded: [_; PARTS] =
                row_parts.map(|part| std::array::from_fn(|lane| part[last.min(first + lane)]));
            kernel.fill(self, &padded.each_ref(), &columns, panel);
        }
    }

    #[inline(always)]
    fn octave(&self, exponent: usize) -> Option<&Octave> {
        let exponent = exponent % OCTAVES;
        self.octaves[exponent].get_or_init(|| self.tabulate(exponent)).as_deref()
    }

    /// The octave of squared distances whose biased exponent is `exponent`.
    fn tabulate(&self, exponent: usize) -> Option<Box<Octave>> {
        if exponent == 0 {
            Some(Octave::constant(self.profile.at_zero()))
        } else if let Some(start) = self.profile.start_of_octave(exponent) {
            self.profile.model.family().tabulate(&self.profile, start)
        } else {
            Some(Octave::constant(0.0))
        }
    }
}
