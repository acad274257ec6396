//! The Gaussian log-likelihood as a task graph: factor by either [`Method`], solve, and check the answer.
//!
//! An [`Attempt`] on a [`Problem`] makes an [`Evaluation`], whose graph every node of a gang runs with its
//! [`Kernels`]. The graph's last tile says what was measured, and [`Evaluation::verdict`] judges that.
//!
//! Each module uses only those above it:
//!
//! | module       | subject                                                                 |
//! |--------------|-------------------------------------------------------------------------|
//! | `check`      | the bound on the error, from sums that the graph measures               |
//! | [`graph`]    | what a task class is, and how classes make a graph                      |
//! | `problem`    | a dataset and what is cached with it; `request` and `setup` add a model |
//! | `tiled`      | the tile Cholesky and its triangular solves, for any matrix             |
//! | `operator`   | the covariance matrix times vectors                                     |
//! | `remeasure`  | measuring with precise entries, where rounding cannot be bounded        |
//! | `methods`    | the ways to a checked factor: `whole`, `multiscale` and `extended`      |
//! | `queries`    | what is read off a checked factor besides the log-likelihood            |
//! | `policy`     | which method to try, with what budget, and what to do if it fails       |
//! | `evaluation` | one attempt from end to end; `forecast` says what it will cost          |

mod check;
mod evaluation;
#[cfg(feature = "testing")]
pub mod faults;
#[cfg(not(feature = "testing"))]
mod faults;
mod forecast;
pub mod graph;
mod landmarks;
mod methods;
mod operator;
mod pace;
mod policy;
mod problem;
mod queries;
mod remeasure;
mod report;
mod request;
mod setup;
mod tiled;

pub use evaluation::{Evaluation, Gang};
pub use forecast::{Demand, Forecast};
pub use graph::{
    Allowance, ByPrecision, Bytes, Ceiling, Held, Interval, Kernels, Pool, Regressed, Tally, Work,
};
pub use methods::multiscale::Difficulty;
pub use pace::Pace;
pub use policy::{Answer, Attempt, Refusal, Verdict};
pub use problem::Problem;
pub use queries::{Coefficients, Gradient, MAX_NEW_SITES, Prediction};
pub use report::{Reason, Report, Retry, Updates};
pub use request::{Draws, Method, Mode, Places, Product, Request};
pub use tiled::{Machine, Tiling};
#[cfg(feature = "testing")]
pub use tiled::{cholesky::Task as CholeskyTask, kernels::Update};
