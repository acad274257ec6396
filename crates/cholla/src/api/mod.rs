//! The JSON that the HTTP API reads and writes, shared by the node and the client.

mod cluster;
mod datasets;
mod errors;
mod evaluations;
mod fits;
mod parameters;
mod quotas;
mod report;
mod statistics;
mod tokens;

pub use cluster::*;
pub use datasets::*;
pub use errors::*;
pub use evaluations::*;
pub use fits::*;
pub use parameters::*;
pub use quotas::*;
pub use report::*;
pub use statistics::*;
pub use tokens::*;
