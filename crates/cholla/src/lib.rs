//! The `cholla` program: a cluster node, its HTTP API, and the command line that talks to it.

pub mod api;
pub mod cli;
pub mod client;
mod daemon;
mod http;
pub mod node;
pub mod optimizer;
