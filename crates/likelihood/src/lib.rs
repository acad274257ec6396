//! The Gaussian log-likelihood as a task graph: factor by either [`Method`], solve, and check the answer.
//!
//! An [`Attempt`] on a [`Problem`] makes an [`Evaluation`]: the graph that every node of a gang runs with its
//! [`Kernels`]. The graph's last tile says what was measured, and [`Evaluation::verdict`] judges that.

mod attempt;
mod check;
mod evaluation;
#[cfg(feature = "testing")]
pub mod faults;
#[cfg(not(feature = "testing"))]
mod faults;
mod forecast;
pub mod graph;
mod kernels;
mod memory;
mod multiscale;
mod pilot;
mod problem;
mod report;
mod rule;
mod sample;
mod statistics;
mod tiling;
mod verdict;

pub use attempt::{Attempt, Method, Mode, Request};
pub use evaluation::{Evaluation, Gang};
pub use forecast::{Demand, Difficulty, Forecast, Machine};
pub use kernels::{Held, Kernels, Work};
pub use memory::{Allowance, Ceiling, Pool};
pub use multiscale::Shape;
pub use problem::Problem;
pub use report::{Bytes, Interval, Report, Tally, Updates};
pub use rule::Rule;
pub use statistics::{Coefficients, MAX_NEW_SITES, Prediction};
pub use tiling::Tiling;
pub use verdict::{Answer, Refusal, Verdict};
