//! The replicated record of a cluster: who is alive, what was submitted, who computes it, and the results.
//! Knows nothing of tiles.
//!
//! Up to five nodes are *voters* and keep the record with Raft. The others only call its leader. Every
//! node holds a [`Ledger`], which is the same on all of them. The record itself and its rules are the crate [`record`].
//!
//! | Module | Subject |
//! |---|---|
//! | `identity` | which cluster a node is of, from its key and its folder |
//! | `seat` | a voter's disk, its Raft, and the gate that keeps a stale disk from voting |
//! | `directory` | the lineage and the voters, and which of two histories is the cluster's |
//! | `leader` | answering calls, detecting failures, replacing voters |
//! | `route`, `presence` | finding the leader, and staying a member |

mod arrival;
mod config;
mod context;
mod directory;
mod handle;
mod identity;
mod leader;
mod presence;
mod route;
mod seat;
#[expect(hidden_glob_reexports, reason = "the encoding in `record::wire` is not for users of the ledger")]
mod wire;

pub use arrival::Arrival;
pub use config::Config;
pub use handle::{LONGEST_PAGE, Ledger, Room};
pub use identity::{ClusterId, Credential, Holding, Launch, Seeds};
pub use record::*;
pub use seat::{
    Folder, Inventory, LEDGER_FILE, Recovered, examine, force_recovery, found, grow, inspect_backup,
    restore_backup,
};
