//! The Gaussian log-likelihood as a task graph: factor by either [`Method`], solve, and check the answer.
//!
//! An [`Attempt`] on a [`Problem`] makes an [`Evaluation`], whose graph every node of a gang runs with its
//! [`Kernels`]. The graph's last tile says what was measured, and [`Evaluation::verdict`] judges that.
//!
//! Each module uses those above it.
//!
//! | module       | subject                                                                 |
//! |--------------|-------------------------------------------------------------------------|
//! | `check`      | the bound on the error, from sums that the graph measures               |
//! | [`graph`]    | what a task class is, and how classes make a graph                      |
//! | `stations`   | merging the rows that were measured at one place                        |
//! | `problem`    | a dataset and what is cached with it; `request` and `setup` add a model |
//! | `transformed` | a problem's data for a model of logarithms                             |
//! | `predictors` | the regressions' predictors, as a fit keeps them between evaluations    |
//! | `tiled`      | the tile Cholesky and its triangular solves, for any matrix             |
//! | `operator`   | the covariance matrix times vectors                                     |
//! | `remeasure`  | measuring with precise entries, where rounding cannot be bounded        |
//! | `method`     | what a method must state, and the tools that methods share              |
//! | `methods`    | the ways to a checked factor: `whole`, `multiscale` and `extended`      |
//! | `queries`    | what is read off a checked factor besides the log-likelihood            |
//! | `policy`     | which method to try, with what budget, and what to do if it fails       |
//! | `trusted`    | what the check takes as given, and the seals that show it is unchanged  |
//! | `evaluation` | one attempt from end to end; `forecast` says what it will cost          |
//! | `notice`     | what an analyst is told when an evaluation takes a slow path            |
//! | `stored`     | a problem whose sites a node fetches only as it reads them              |

mod aims;
mod check;
mod evaluation;
#[cfg(feature = "testing")]
pub mod faults;
#[cfg(not(feature = "testing"))]
mod faults;
mod forecast;
pub mod graph;
mod landmarks;
mod method;
mod methods;
mod notice;
mod operator;
mod policy;
mod predictors;
mod problem;
mod queries;
mod remeasure;
mod report;
mod request;
mod setup;
mod stations;
pub mod stored;
mod summaries;
mod tiled;
mod transformed;
mod trial;
mod trusted;

pub use check::ByPrecision;
pub use evaluation::Evaluation;
pub use forecast::{Demand, Forecast};
pub use graph::{Allowance, Bytes, Ceiling, Held, Interval, Kernels, Pool, Regressed, Tally, Work};
pub use method::{Difficulty, Gang, Pace};
pub use notice::Notice;
pub use policy::{Answer, Attempt, Experience, Refusal, Verdict, Wanted};
pub use predictors::Predictors;
pub use problem::Problem;
pub use queries::{Coefficients, Gradient, MAX_NEW_SITES, Prediction, ShiftSums};
pub use report::{Reason, Report, Retry, Updates};
pub use request::{Draws, Method, Mode, Places, Product, Request};
pub use stored::NotStored;
pub use summaries::{CentralInterval, Summaries};
pub use tiled::{Machine, Tiling};
#[cfg(feature = "testing")]
pub use tiled::{cholesky::Task as CholeskyTask, kernels::Update};
pub use trial::try_out_pace;
