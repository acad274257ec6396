//! A node's settings for the ledger.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use record::Profile;

/// A node's settings for the ledger. Give every node the same timeouts.
#[derive(Debug, Clone)]
pub struct Config {
    /// The data folder.
    pub dir: PathBuf,
    /// The first nodes' addresses, the same on every node. The lowest founds the cluster, and only if all of
    /// them answer that they have never been in one. None means this node alone.
    pub seeds: Vec<SocketAddr>,
    /// The seeds as the operator named them, if by name. While some are not in `seeds` and have not been
    /// [added](crate::Ledger::add_seed), the node neither founds a cluster nor leads one alone.
    pub seed_names: Vec<String>,
    /// Whether founding also takes an operator's [`permit_founding`](crate::permit_founding). Without that, a
    /// first start cannot be told from wiped seeds that are cut off from the rest. It does unless there are no seeds.
    /// A node that founds without a permit admits no second one, so it has no cluster to forget.
    pub explicit_founding: bool,
    /// What this node offers.
    pub profile: Profile,
    /// How long a member may be silent. Heartbeats, elections and retries are all scaled from it.
    pub failure_timeout: Duration,
    /// How long a call looks for a leader before it fails as unavailable.
    pub call_timeout: Duration,
    /// How long a node about to found a cluster, or to lead one alone, listens for one that it has forgotten.
    pub founding_wait: Duration,
    /// Evaluations that may be unfinished at once. One owner may have a quarter of them.
    pub queue_limit: usize,
    /// What the evaluations whose outcomes do not show yet may take in a voter's memory. Analysts share it.
    pub queue_bytes: u64,
    /// What one analyst's optimized fits may take there, with their options and results.
    pub fit_bytes: u64,
    /// Log entries between snapshots.
    pub snapshot_every: u64,
    /// Bytes of requests and answers between snapshots, if that comes sooner.
    pub snapshot_bytes: u64,
    /// Bytes of settled evaluations at which they are moved from memory to pages on disk.
    pub shelve_bytes: usize,
    /// How long an upload may take to make its copies. After that they are erased, and it has to be repeated.
    pub upload_patience: Duration,
}

impl Config {
    /// The default settings.
    pub fn new(dir: PathBuf, seeds: Vec<SocketAddr>, profile: Profile) -> Self {
        Self {
            dir,
            explicit_founding: !seeds.is_empty(),
            seeds,
            seed_names: Vec::new(),
            profile,
            failure_timeout: Duration::from_secs(4),
            call_timeout: Duration::from_secs(10),
            founding_wait: Duration::from_millis(1500),
            queue_limit: 8192,
            queue_bytes: 32 << 20,
            fit_bytes: 64 << 20,
            snapshot_every: 8192,
            snapshot_bytes: 32 << 20,
            shelve_bytes: 1 << 20,
            upload_patience: Duration::from_secs(900),
        }
    }

    /// The longest that the leader holds a long poll, and so the time between a member's heartbeats.
    pub(crate) fn beat(&self) -> Duration {
        self.failure_timeout / 4
    }

    /// The time between the leader's checks on the members.
    pub(crate) fn tick(&self) -> Duration {
        self.failure_timeout / 16
    }
}
