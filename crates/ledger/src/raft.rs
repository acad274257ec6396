//! Our types in openraft's terms.

use std::fmt;
use std::net::SocketAddr;

use bytes::Bytes;
use openraft::SnapshotPolicy;
use openraft::type_config::alias;
use record::Stamp;
use record::state::{Command, Outcome, Ticket};
use serde::{Deserialize, Serialize};

use crate::Config;

openraft::declare_raft_types!(
    /// A voter's Raft identity is its address. Whoever listens there holds the seat, once through the gate.
    pub Types:
        D = Proposal,
        R = Outcome,
        NodeId = SocketAddr,
        Node = (),
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// One entry of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub at: Stamp,
    pub command: Command,
    #[serde(default)]
    pub ticket: Option<Ticket>,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a command stamped {}", self.at)
    }
}

/// How many entries before its snapshot a voter keeps, for followers that are a little behind.
pub fn entries_kept(config: &Config) -> u64 {
    config.snapshot_every / 8
}

/// Raft's settings. A silent leader is replaced in about three quarters of the failure timeout.
pub fn settings(config: &Config) -> openraft::Config {
    let timeout = (config.failure_timeout.as_millis() as u64).max(100);
    let (election_min, election_max) = (timeout / 4, timeout * 3 / 8);
    openraft::Config {
        cluster_name: "cholla".into(),
        heartbeat_interval: timeout / 20,
        election_timeout_min: election_min,
        election_timeout_max: election_max,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear must fall silent, or its followers never elect another.
        // They need its lease, their own timeout, and then time to notice and to vote.
        quorum_loss_probe_interval: Some(2 * election_max + timeout / 5),
        // The gate decides when this node may stand, and is what makes a shortened log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        broadcast_submitted_on_append: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(config.snapshot_every),
        max_in_snapshot_log_to_keep: entries_kept(config),
        install_snapshot_timeout: 15 * timeout,
        backoff: Some(format!("10ms 20ms ...{}ms", (timeout / 20).max(40))),
        ..Default::default()
    }
}
