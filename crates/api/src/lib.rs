//! The JSON that the HTTP API reads and writes, shared by the node and the client.

pub mod client;
mod cluster;
mod conversions;
mod datasets;
mod effects;
mod errors;
mod evaluations;
mod fits;
mod gradient;
mod json;
mod meaning;
mod numerics;
mod parameters;
mod quotas;
mod ratios;
mod report;
mod statistics;
mod tokens;
mod transform;

pub use cluster::*;
pub use datasets::*;
pub use effects::*;
pub use errors::*;
pub use evaluations::*;
pub use fits::*;
pub use gradient::*;
pub use json::*;
pub use meaning::*;
pub use numerics::*;
pub use parameters::*;
pub use quotas::*;
pub use ratios::*;
pub use report::*;
pub use statistics::*;
pub use tokens::*;
pub use transform::*;
