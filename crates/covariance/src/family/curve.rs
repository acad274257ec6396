//! The functions of a family that are tabulated: its correlation, and the derivatives of that.

use serde::Serialize;

use super::Family;

/// Smaller correlations become zero, which keeps subnormal numbers out of the factorization.
pub(crate) const NEGLIGIBLE: f64 = 1e-30;

/// Which of a family's functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Curve {
    /// [`Family::correlation`](crate::Family::correlation).
    Correlation,
    /// [`Family::slope`](crate::Family::slope).
    Slope,
    /// [`Family::by_shape`](crate::Family::by_shape), with this index.
    ByShape(usize),
}

/// A `factor` times one of those, at one shape.
pub struct Scaled<'a> {
    pub(crate) shape: &'a [f64],
    pub(crate) curve: Curve,
    pub(crate) factor: f64,
    /// Whether 1 is subtracted from the correlation.
    pub(crate) is_centred: bool,
}

impl Scaled<'_> {
    /// The curve at `t`, from the family itself, without the factor.
    pub(crate) fn curve_at(&self, family: &(impl Family + ?Sized), t: f64) -> f64 {
        let value = match self.curve {
            Curve::Correlation => family.correlation(self.shape, t),
            Curve::Slope => family.slope(self.shape, t),
            Curve::ByShape(index) => family.by_shape(self.shape, index, t),
        };
        if value.abs() < NEGLIGIBLE { 0.0 } else { value }
    }
}
