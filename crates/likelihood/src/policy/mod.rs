//! Which method an attempt uses, with what error budget, and what follows if it fails.
//!
//! Nothing here can make an answer wrong: a bad choice costs time, and the check has the last word. So this is where
//! the constants that were tuned live, and not in the bound. It names no method, and asks each for what it must know.

mod anchor;
mod attempt;
mod batch;
pub(crate) mod budget;
mod confinement;
pub mod curvature;
mod differences;
mod distance;
mod experience;
mod extras;
mod hold_out;
pub(crate) mod repeats;
pub(crate) mod retry;
mod shortage;
mod size;
mod tuning;
pub(crate) mod variances;
mod verdict;
mod weights;

pub(crate) use self::anchor::Found;
pub use self::anchor::Wanted;
pub use self::attempt::Attempt;
pub use self::experience::Experience;
pub use self::extras::Smoothing;
pub(crate) use self::shortage::Lack;
#[cfg(feature = "testing")]
pub use self::shortage::Unconstrained;
pub use self::shortage::{Cluster, Members, Shortage};
pub use self::verdict::{Answer, Refusal, Verdict};

/// With more sites, nothing is tried unasked that takes time in their square. It would take days of a core.
pub(crate) const MOST_FOR_EVERY_PAIR: usize = 5_000_000;
