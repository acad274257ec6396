//! The replicated record of a cluster: who is alive, what was submitted, who computes it, and the results.
//! Knows nothing of tiles.
//!
//! Up to five nodes are *voters* and keep the record with Raft. The others only call its leader. Every
//! node holds a [`Ledger`], which is the same on all of them.
//!
//! | Module | Subject |
//! |---|---|
//! | `state` | the record, as a pure state machine |
//! | `admission` | which evaluations start where, as a pure function |
//! | `seat` | a voter's disk, its Raft, and the gate that keeps a stale disk from voting |
//! | `directory` | the lineage and the voters, and which of two histories is the cluster's |
//! | `stored` | the encoding on disk, how to change a stored type, and the reader of an older format |
//! | `second` | halting a cluster that was founded over an older one |
//! | `leader` | answering calls, detecting failures, replacing voters |
//! | `route`, `presence` | finding the leader, and staying a member |

mod admission;
mod arrival;
mod config;
mod context;
mod directory;
mod error;
mod handle;
mod leader;
mod presence;
mod quota;
mod record;
mod route;
mod seat;
mod second;
mod seeds;
mod share;
mod state;
mod stored;
mod wire;

pub use admission::{MOST_RUNS_PER_NODE, accepts, could_hold, footprint, rehearse};
pub use arrival::Arrival;
pub use config::Config;
pub use error::{Error, Kind};
pub use handle::{LONGEST_PAGE, Ledger, Room};
pub use quota::{Account, Amounts, Quotas, Resource};
pub use record::*;
pub use seat::{
    Inventory, LEDGER_FILE, Recovered, force_recovery, inspect_backup, is_to_found, permit_founding,
    restore_backup,
};
pub use share::share_of;
