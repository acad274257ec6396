//! Whole clusters of ledgers in one process.

mod cuts;
mod disks;
mod fences;
mod harness;
mod losses;
mod objections;
mod outages;
mod rivals;
mod service;
mod small;
mod switchboard;
mod zones;
