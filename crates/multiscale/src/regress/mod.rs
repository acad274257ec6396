//! Regressing blocks of details on earlier variables, which gives the columns of the sparse inverse factor.

mod foresight;
mod gaps;
mod kept;
mod nearby;
mod regression;
mod selection;
mod trace;
mod tracer;
mod workspace;

pub(super) use self::regression::{Regression, Regressor};
pub(super) use self::trace::weighted;
pub(super) use self::tracer::Tracer;
pub(super) use self::workspace::{MOST_PREDICTORS, Workspace};
