//! One node of a cluster: it joins the ledger, the executor and the HTTP API in one process.

mod options;

pub use options::{Options, parse_size};
