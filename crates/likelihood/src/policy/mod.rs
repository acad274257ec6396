//! Which method an attempt uses, with what error budget, and what follows if it fails.
//!
//! Nothing here can make an answer wrong: a bad choice costs time, and the check has the last word. So this is where
//! the constants that were tuned live, and not in the bound.

mod attempt;
pub(crate) mod budget;
mod pilot;
mod repeats;
pub(crate) mod retry;
mod verdict;

pub use self::attempt::Attempt;
pub(crate) use self::attempt::{Budget, Layout};
pub use self::verdict::{Answer, Refusal, Verdict};
