//! What a method of factoring must state, and the tools that methods share. Nothing here knows any one method.
//!
//! A method implements [`Algorithm`]. The policy gives it a [`Job`], and it answers with its layout, its cost and its
//! fallback, or builds a [`Factor`].

mod algorithm;
mod detail;
mod extent;
mod factor;
mod job;
mod pace;
mod pilot;
pub mod remeasure;
pub mod shares;
mod workload;

pub use self::algorithm::{Algorithm, CheckOrder, Layout, Predicts};
pub use self::detail::fourth_difference;
pub use self::extent::Extent;
pub use self::factor::Factor;
pub use self::job::Gang;
pub use self::job::{Budget, Ingredients, Job, Overrides, PanelSize};
pub use self::pace::Pace;
pub use self::pilot::{Pilot, Samples, Singular};
pub use self::workload::Difficulty;
pub use self::workload::Workload;
