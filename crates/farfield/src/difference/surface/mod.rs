//! The covariances of a few weighted sums over each of two cells of a plane or a sphere, by Taylor's series.
//!
//! Each cell has two coordinates on the surface itself, so the sphere costs what the plane does. Nothing is sampled or fitted:
//! a [recurrence](tile::Radial) gives all coefficients from the covariance's derivatives at the distance of the centres. Lemmas 37
//! and 38 of `docs/method.md` bound the error.

mod chart;
mod moments;
mod rings;
mod series;

pub use chart::Surface;
pub use moments::About;
pub(crate) use moments::ROWS;
pub(crate) use series::Series;
