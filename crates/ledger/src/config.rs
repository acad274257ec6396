//! A node's settings for the ledger.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use record::Profile;

/// A node's settings for the ledger. Give every node the same timeouts.
#[derive(Debug, Clone)]
pub struct Config {
    /// Addresses at which to look for the cluster, until [others](crate::Ledger::set_seeds) are given.
    pub seeds: Vec<SocketAddr>,
    /// What this node offers.
    pub profile: Profile,
    /// How long a member may be silent. Heartbeats, elections and retries are all scaled from it.
    pub failure_timeout: Duration,
    /// How long a call looks for a leader before it fails as unavailable.
    pub call_timeout: Duration,
    /// Evaluations that may be unfinished at once. One owner may have a quarter of them.
    pub queue_limit: usize,
    /// What the evaluations whose outcomes do not show yet may take in a voter's memory. Analysts share it.
    pub queue_bytes: u64,
    /// What one analyst's optimized fits may take there, with their options and results.
    pub fit_bytes: u64,
    /// What a backup may take in memory, if the disk is full.
    pub backup_bytes: u64,
    /// Log entries between snapshots.
    pub snapshot_every: u64,
    /// Bytes of requests and answers between snapshots, if that comes sooner.
    pub snapshot_bytes: u64,
    /// Bytes of settled evaluations at which they are moved from memory to pages on disk.
    pub shelve_bytes: usize,
    /// How long an upload may take to make its copies. After that they are erased, and it has to be repeated.
    pub upload_patience: Duration,
    /// A file that both nodes of a local cluster of two share, so that either folder can be trusted if the other is lost.
    pub receipt: Option<PathBuf>,
}

impl Config {
    /// The default settings.
    pub fn new(seeds: Vec<SocketAddr>, profile: Profile) -> Self {
        Self {
            seeds,
            profile,
            failure_timeout: Duration::from_secs(4),
            call_timeout: Duration::from_secs(10),
            queue_limit: 8192,
            queue_bytes: 32 << 20,
            fit_bytes: 64 << 20,
            backup_bytes: 256 << 20,
            snapshot_every: 8192,
            snapshot_bytes: 32 << 20,
            shelve_bytes: 1 << 20,
            upload_patience: Duration::from_secs(900),
            receipt: None,
        }
    }

    /// The longest that the leader holds a long poll, and so the usual time between a member's heartbeats.
    pub(crate) fn beat(&self) -> Duration {
        self.failure_timeout / 4
    }

    /// The longest time between a member's heartbeats, in [the largest clusters](crate::pace) while their leader is late.
    pub(crate) fn longest_beat(&self) -> Duration {
        self.beat() * 21 / 4
    }

    /// The time between the leader's checks on the members.
    pub(crate) fn tick(&self) -> Duration {
        self.failure_timeout / 16
    }
}
