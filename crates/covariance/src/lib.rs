//! The statistical model: families of covariances, a fast generator of their entries, the mean, and simulation.
//!
//! Every result has the same bits on every CPU, because nodes that never compare notes must agree
//! on the matrix. So elementary functions come from `libm`, not from the platform.

mod effects;
mod eigenpairs;
mod expansions;
mod extension;
mod family;
mod generator;
mod local;
mod mean;
mod model;
mod octave;
mod panel;
mod parameter;
mod pollutants;
mod scale;
mod scale_totals;
pub mod simulate;
mod slopes;
mod small_factor;
mod terms;
pub mod transformation;

pub use effects::{BLOCKS, Blocks, EFFECT_VARIANCE, FEW_LEVELS, MAX_LEVELS, too_many_sites};
pub use eigenpairs::eigenpairs;
pub use extension::Extension;
pub use family::{BranchCut, FAMILIES, Family, SERIES_TERMS};
pub use generator::{
    Accuracy, Covariance, Draw, Draws, NoiseLevels, NoiseSample, Precise, Sample, Sampler, Sampling,
    StationNoise, Urn,
};
pub use local::Local;
pub use mean::{Design, Logs, MAX_COVARIATES, Mean, MeanError, Untransformed, check_knots};
pub use model::{Model, ModelError, Nuggets};
pub use panel::{Irregularity, Pattern, Term, TooManyStations};
pub use parameter::{Domain, MAX_STATIONS, Parameter, Role, Search, Transform};
pub use pollutants::Coregionalization;
pub use scale::{MOST_EXPONENT, MOST_SCALE_TERMS, Scale, ScaleError};
pub use scale_totals::ScaleTotals;
pub use slopes::{MAX_KNOTS, slope_named};
pub use small_factor::SmallFactor;
pub use terms::{AllRows, Noises, Products, SHOW_SPREAD, Terms, trust};
pub use transformation::{Jacobian, Marginal, NoLogarithm, Transformation, ValueGroups, Vector};
