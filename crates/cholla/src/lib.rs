//! The `cholla` program: the command line, and the process that runs a node.

pub mod cli;
mod daemon;
mod log;
mod terminal;
