//! Whole clusters of ledgers in one process.

mod disks;
mod harness;
mod losses;
mod service;
