//! The multiscale method: a sparse *inverse* factor of the matrix in a wavelet basis, and a small dense one.
//!
//! In each [level](geometry::Hierarchy) the details of four cells are a *block*. A block is regressed on the
//! few hundred earlier variables that tell most about it. The regressions are the columns of a triangular `U`
//! with `U' Sigma U = I + F`, and they do not depend on each other. What is smooth at the top level is the
//! *coarse* matrix, which is factored by tiles.
//!
//! The trace of `F` can be computed exactly, so the error in the log-likelihood is of second order in `F`. That
//! is why so few predictors will do. See `journal/multiscale.md`.

mod audit;
mod matrix;
mod nearby;
mod regression;
mod selection;
mod shape;
pub(crate) mod wavelets;
mod workspace;

pub(crate) use audit::{Witnessed, are_orthogonal};
pub(crate) use matrix::Matrix;
pub(crate) use regression::{HOPELESS, Regression, Regressor};
pub use shape::Shape;
pub(crate) use workspace::{Workspace, Workspaces};
