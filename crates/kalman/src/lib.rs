//! The method for models of panels: a Kalman filter over the times. See `journal/decisions/network.md`.
//!
//! Each term of such a model is Markov in time. So with a *state* that has every station's value of every term, the rows of
//! one time are independent of the past. The filter is then a Cholesky factorization in the order of time, whose cost is
//! linear in the times and cubic in the stations. It is checked as any other factor is (Lemma 49 of `docs/method.md`).
//!
//! Each module uses only those above it.
//!
//! | module        | subject                                                                |
//! |---------------|------------------------------------------------------------------------|
//! | `matrix`      | the covariance matrix of a panel                                       |
//! | `entries`     | what the rounding of its entries can do                                |
//! | `product`     | it, or a derivative of it, times vectors                               |
//! | `filter`      | the factor, and the solves with it                                     |
//! | `precise`     | that product and that factor in double-double                          |
//! | `inverse`     | the pass from the last time to the first, for parts of the inverse     |
//! | `solved`      | the check's sums, and the data's solutions                             |
//! | `information` | Fisher's information, from probes                                      |
//! | `gradient`    | the derivatives of the log-likelihood                                  |
//! | `kriging`     | sums over the data for new sites at new times                          |
//! | `roots`       | the same for the variances, with less rounding                         |
//! | `map`         | predictions and draws from those                                       |
//! | `left_out`    | predictions of a row, or of a whole site, from the others              |
//! | `sample`      | an unchecked likelihood of a part of a panel, for a fit's start        |
//! | `classes`     | the task classes                                                       |
//! | `algorithm`   | what the policy is told                                                |

mod algorithm;
mod classes;
mod entries;
mod filter;
mod gradient;
mod information;
mod inverse;
mod kriging;
mod left_out;
mod map;
mod matrix;
mod precise;
mod product;
mod roots;
mod sample;
mod solved;

pub use self::algorithm::{ByFilter, is_worth_waiting_for};
pub use self::sample::Sample;
