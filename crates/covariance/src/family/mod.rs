//! The families of covariance functions: the trait that each implements, and the list of them.
//!
//! `CONTRIBUTING.md` says how to add one.

mod curve;
mod interpolate;
#[cfg(test)]
mod tests;

use tile::Twofold;

pub(crate) use self::curve::{Curve, NEGLIGIBLE, Scaled};
use crate::Parameter;
use crate::expansions::Expansions;
use crate::octave::{Octave, ROUNDOFF};

/// A correlation that is valid in space is a mixture of `sin(r) / r`, for which `|t f'(t)|` is below this.
const STEEPEST: f64 = 0.54;

/// Declares each module, and lists the unit struct in it. So a new family is one line.
macro_rules! families {
    ($($module:ident::$family:ident,)*) => {
        $(pub(crate) mod $module;)*

        /// Every family. The first is the default.
        pub const FAMILIES: &[&dyn Family] = &[$(&$module::$family),*];
    };
}

families! {
    matern::Matern,
}

/// Gives the [`Expansions`] of a curve for a shape, over the octave from some `t`.
pub(crate) type Expand = fn(&[f64], Curve, Twofold) -> Box<Expansions>;

/// The length of a [long series](crate::Covariance::series).
pub const SERIES_TERMS: usize = 48;

/// Gives a curve without its factor at `t = start * mantissa * (1 + x)`, as a series in `x`. The mantissa is from 1 to 2.
/// The coefficients of a derivative by a shape must be within a sixteenth of its [accuracy](Family::derivative_accuracy).
pub(crate) type LongSeries = fn(&Scaled, Twofold, f64) -> [Twofold; SERIES_TERMS];

/// Bounds on a correlation, or on a derivative of it, as a function of a complex `t`. Several such bounds may be added up.
#[derive(Clone, Copy, Debug)]
pub struct BranchCut {
    /// Positive.
    pub exponent: f64,
    /// On the negative numbers, the imaginary part is at most this times `|t|^exponent`.
    pub imaginary: f64,
    /// Everywhere, the size is at most this times `(1 + |t|)^(exponent / 2)`.
    pub size: f64,
}

/// A family of isotropic correlation functions.
///
/// A [`Model`](crate::Model) adds a `variance`, a `range` and a `nugget` to it, so a family states only its
/// further parameters, which are called its *shape*. In every method, `shape` has their values in the order of
/// [`shape`](Self::shape), each within its domain, and `t` is `(distance / range)^2`, positive and finite.
///
/// The methods may be slow, as a [`Covariance`](crate::Covariance) calls them only to fill its tables. But they must
/// give the same bits on every CPU, so elementary functions must come from `libm`, not from `f64`.
pub trait Family: Sync {
    /// What `--covariance` calls it: lower case, with underscores between words.
    fn name(&self) -> &'static str;

    /// One sentence for users, with the formula.
    fn description(&self) -> &'static str;

    /// The shape parameters. There may be none.
    fn shape(&self) -> &'static [Parameter];

    /// The correlation. It tends to 1 as `t` tends to 0, and is positive definite in three dimensions.
    fn correlation(&self, shape: &[f64], t: f64) -> f64;

    /// A bound on the absolute error of [`correlation`](Self::correlation), which the error bound of every
    /// log-likelihood relies on. It must allow for a relative error of `f64::EPSILON` in `t`.
    fn accuracy(&self) -> f64;

    /// The derivative of the correlation by `shape[index]`, to about 1e-12.
    fn by_shape(&self, shape: &[f64], index: usize, t: f64) -> f64;

    /// `t` times the derivative of the correlation by `t`, to about 1e-12. The default takes central differences,
    /// which will not do for a correlation with a corner, such as the end of a compact support.
    fn slope(&self, shape: &[f64], t: f64) -> f64 {
        const STEP: f64 = 1.0 / 4096.0;
        let at = |step: f64| self.correlation(shape, t * (1.0 + step));
        (8.0 * (at(STEP) - at(-STEP)) - (at(2.0 * STEP) - at(-2.0 * STEP))) / (12.0 * STEP)
    }

    /// A `t` from which the correlation and its derivatives are below 1e-30. Entries that far out then cost nothing.
    /// Replicates are placed that far apart, so a family without a reach cannot have them.
    fn reach(&self, _shape: &[f64]) -> f64 {
        f64::INFINITY
    }

    /// The smoothness of the Matérn that it most resembles at short distances. Only the optimizer uses this, to
    /// choose its coordinates, so a rough value will do. The default measures how fast the correlation leaves 1.
    fn smoothness(&self, shape: &[f64]) -> f64 {
        const NEAR: f64 = 1e-8;
        let loss = |t| (1.0 - self.correlation(shape, t)).max(f64::EPSILON);
        (libm::log2(loss(2.0 * NEAR) / loss(NEAR))).clamp(0.01, 1.0)
    }

    /// If the curve is a mixture of Gaussians `exp(-rate * t)`, a bound on the total weight, in size, of
    /// those whose rates lie between these two. The first may be zero and the second infinite.
    ///
    /// The error bound of the far field is proved from these weights. A family without them is multiplied by every entry.
    fn gaussian_weight(&self, _scaled: &Scaled, _rates: [f64; 2]) -> Option<f64> {
        None
    }

    /// If the curve, without its factor, is analytic in `t` but for a cut along the negative numbers, bounds on it there and elsewhere.
    ///
    /// They sharpen the bound that the Gaussians give, so that the far field needs about a third less work.
    fn branch_cut(&self, _scaled: &Scaled) -> Option<Vec<BranchCut>> {
        None
    }

    /// A factor and an exponent such that any matrix of correlations stays positive semidefinite when `factor * min(t, 1)^exponent` is
    /// taken off each diagonal entry, where `t` is that of the site's nearest neighbour.
    ///
    /// With little noise, the far field can then be far rougher (Lemma 35 of `docs/method.md`).
    fn isolated(&self, _shape: &[f64]) -> Option<[f64; 2]> {
        None
    }

    /// A way to the Taylor series of its curves in double-double. With that and a [branch cut](Self::branch_cut), distant cells of a
    /// plane or a sphere are expanded. Otherwise their covariances are made from every entry, in time that grows as the square of the sites.
    fn series(&self) -> Option<LongSeries> {
        None
    }

    /// One octave of the generator's table, from `t = start` to twice that, or `None` if a table would not be
    /// accurate enough there. The default interpolates the methods above and checks the result against them.
    fn tabulate(&self, scaled: &Scaled, start: Twofold) -> Option<Box<Octave>> {
        interpolate::octave(self, scaled, start.hi)
    }

    /// A bound on the error of a generated correlation, where the squared distance is off by at most this many
    /// roundoffs. A family that makes its own tables states its own bound.
    fn table_accuracy(&self, _shape: &[f64], distance_roundings: f64) -> f64 {
        self.accuracy() + interpolate::tolerance(self.accuracy()) + STEEPEST * distance_roundings * ROUNDOFF
    }

    /// The same for the table of a derivative, without its factor. The default is the tolerance to which
    /// [`Self::tabulate`] checks it, so [`Self::slope`] and [`Self::by_shape`] should be much more accurate than that.
    fn derivative_accuracy(&self, _scaled: &Scaled, _distance_roundings: f64) -> f64 {
        interpolate::DERIVATIVE_TOLERANCE
    }

    /// A bound on the size of the correlation's derivative by `r = distance / range`, from this `r` on.
    fn steepest(&self, _shape: &[f64], r: f64) -> f64 {
        2.0 * STEEPEST / r
    }

    /// A bound on how much the correlation changes over a `step` in `r`, anywhere from this `r` on.
    fn largest_change(&self, shape: &[f64], r: f64, step: f64) -> f64 {
        self.steepest(shape, r) * step
    }

    /// A way to the correlation in double-double over one octave, if the family has one. Without it
    /// rounding is always bounded at its worst, so ill-conditioned matrices are refused sooner.
    fn expansions(&self) -> Option<Expand> {
        None
    }
}
