//! What is read off a checked factor besides the log-likelihood, in the units of the data.

mod answers;
mod coefficients;
mod deviations;
mod effects;
mod gradient;
mod hold_out;
pub mod information;
mod jackknife;
mod kriging;
mod loose;
pub mod map;
pub mod means;
mod prediction;
mod regions;
mod scale;
mod screening;
mod shift;
mod summaries;
mod weights;

pub use self::answers::{Answering, Answers, Passed, Rough};
pub use self::coefficients::Coefficients;
pub use self::gradient::Gradient;
pub use self::hold_out::{HoldOut, LeftOut, Replacements};
pub use self::jackknife::jackknife;
pub use self::kriging::Kriging;
pub use self::loose::Loose;
pub use self::prediction::{MAX_NEW_SITES, Prediction, Swept};
pub use self::regions::AtSites;
pub use self::screening::Screening;
pub use self::shift::ShiftSums;
