//! The method for panels of many stations. See `journal/decisions/large-panels.md`, and Lemmas 54 to 60 of `docs/method.md`.
//!
//! If every station had a row at every time, the matrix would be `A (x) K + N (x) I`, with `K` the correlation in space. One
//! change of basis in time makes that `I + lambda K`, for each of as many *modes* as there are times. Write `P` for the inverse
//! of this *complete* panel, and `H` for its block among the gaps. The rows that there are have the log-determinant of the
//! complete panel, plus that of `H`. Each of the two gets a sparse inverse factor, from regressions within small *windows*.
//!
//! Each module uses only those above it.
//!
//! | module      | subject                                                                       |
//! |-------------|-------------------------------------------------------------------------------|
//! | `grid`      | the rows by station and time, and the gaps                                    |
//! | `cells`     | the tree of the stations, and the moments that stand for a distant cell       |
//! | `modes`     | the change of basis in time, and the derivatives in that basis                |
//! | `knots`     | the few modes that are solved for, and from which the others are interpolated |
//! | `entries`   | the correlations among the variables of a window                              |
//! | `product`   | `K`, or a derivative of it, times whole vectors                               |
//! | `pilot`     | a guess at the size of the log-likelihood                                     |
//! | `aims`      | how the error that is allowed is shared out                                   |
//! | `ground`    | all that the tasks of one attempt share                                       |
//! | `regression` | a block's regression on its window, and its trace                            |
//! | `local`     | the entries of `H` within one window                                          |
//! | `trial`     | where the regression of a block's gaps has its weight                         |
//! | `windows`   | choosing each block's window                                                  |
//! | `columns`   | one region's columns of a sparse factor                                       |
//! | `complete`  | `U`, the factor of the complete panel                                         |
//! | `gaps`      | `V`, the factor of `H`                                                        |
//! | `exchange`  | a graph of rounds, in each of which every task sends parcels to the next      |
//! | `vectors`   | whole vectors, and their parcels to and from the regions                      |
//! | `solution`  | the solutions for the data, and the check of their quadratic forms            |
//! | `gradient`  | the derivatives of the log-likelihood                                         |
//! | `targets`   | new sites, or rows that are left out, as vectors on the complete panel        |
//! | `variances` | what the rows explain of those                                                |
//! | `map`       | their predictions                                                             |
//! | `rounds`    | what the tasks of each round do                                               |
//! | `program`   | which rounds an attempt has                                                   |
//! | `algorithm` | what the policy is told                                                       |
//! | `draft`     | the unchecked likelihood that a fit starts on                                 |

mod aims;
mod algorithm;
mod cells;
mod columns;
mod complete;

mod draft;
mod entries;
mod exchange;
mod gaps;
mod gradient;
mod grid;
mod ground;
mod knots;
mod local;
mod map;
mod modes;
mod pilot;
mod product;
mod program;
mod regression;
mod rounds;
mod solution;
mod targets;
mod trial;
mod variances;
mod vectors;
mod windows;

pub use self::algorithm::{ByModes, is_able, takes};
pub use self::draft::Draft;

const ROUNDOFF: f64 = f64::EPSILON / 2.0;
