//! What is read off a checked factor besides the log-likelihood, in the units of the data.

mod coefficients;
mod deviations;
mod effects;
mod gradient;
pub mod information;
mod kriging;
mod loose;
pub mod map;
mod prediction;
mod regions;
mod shift;
mod summaries;
mod weights;

pub use self::coefficients::Coefficients;
pub use self::gradient::Gradient;
pub use self::kriging::Kriging;
pub use self::prediction::Targets;
pub use self::prediction::{MAX_NEW_SITES, Prediction};
pub use self::regions::AtSites;
pub use self::shift::ShiftSums;
