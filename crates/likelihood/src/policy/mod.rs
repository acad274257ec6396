//! Which method an attempt uses, with what error budget, and what follows if it fails.
//!
//! Nothing here can make an answer wrong: a bad choice costs time, and the check has the last word. So this is where
//! the constants that were tuned live, and not in the bound.

mod anchor;
mod attempt;
pub(crate) mod budget;
pub(crate) mod distance;
mod experience;
pub(crate) mod pilot;
pub(crate) mod repeats;
pub(crate) mod retry;
mod tuning;
mod verdict;

pub use self::anchor::Wanted;
pub use self::attempt::Attempt;
pub(crate) use self::attempt::{Budget, Layout};
pub use self::experience::Experience;
pub(crate) use self::pilot::Guess;
pub use self::verdict::{Answer, Refusal, Verdict};
