//! How a fault shows in other rows through the covariates of the mean.
//!
//! If a few sensors determine a coefficient, as those on mountains do for the height, a fault at one moves that coefficient. The
//! others then look wrong, however far away they are. Ordinary least squares tells about how much.

use std::ops::Range;

use covariance::{Design, SmallFactor};
use tile::rows::{dot, scale};

use super::series::Series;

/// The mean is taken to leave at least this share of a shift's square unexplained.
const LEAST_LEFT: f64 = 1.0 / 64.0;
/// The same for a sensor that may be worth the [joint test](super::joint), which errs on the side of measuring it.
const NEXT_TO_NOTHING: f64 = 1e-4;

/// The span of the mean.
pub struct Leverage<'a> {
    series: &'a Series<'a>,
    /// A design that has covariates, with the factor of its basis's Gram matrix.
    design: Option<(&'a Design, SmallFactor)>,
}

/// What a shift of some rows does to the mean's coefficients.
pub struct Pull(Vec<f64>);

impl Pull {
    /// The share of a fault's statistic that shows in that of the `other` rows.
    pub fn echo(&self, other: &Self) -> f64 {
        dot(&self.0, &other.0).abs()
    }
}

impl<'a> Leverage<'a> {
    /// Any `design` must be of the rows of the `series`.
    pub fn new(series: &'a Series, design: Option<&'a Design>) -> Self {
        let with_factor = |design: &'a Design| {
            let (basis, count) = (design.basis_vectors(), design.terms());
            let product = |r: usize, c: usize| {
                geometry::checkpoint();
                series.rows.iter().map(|&row| basis[r][row] * basis[c][row]).sum()
            };
            Some((design, SmallFactor::new(count, count, product)?))
        };
        Self { series, design: design.filter(|it| !it.mean().covariates.is_empty()).and_then(with_factor) }
    }

    /// The part of a shift of length 1 that is in the span, in an orthonormal basis.
    fn projected(&self, places: &Range<usize>) -> Vec<f64> {
        let Some((design, factor)) = &self.design else { return Vec::new() };
        let (rows, length) = (&self.series.rows[places.clone()], (places.len() as f64).sqrt());
        let sums = design.basis_vectors().iter().map(|it| rows.iter().map(|&row| it[row] / length).sum());
        factor.forward(sums.collect())
    }

    /// The share of a shift's square that the mean cannot explain.
    pub fn left(&self, places: &Range<usize>) -> f64 {
        unexplained(&self.projected(places)).max(NEXT_TO_NOTHING)
    }

    pub fn pull(&self, places: &Range<usize>) -> Pull {
        let mut along = self.projected(places);
        let left = unexplained(&along).max(LEAST_LEFT);
        scale(&mut along, left.sqrt().recip());
        Pull(along)
    }
}

fn unexplained(along: &[f64]) -> f64 {
    1.0 - dot(along, along)
}
