//! The nodes, and the work under way on them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Fit, Method};

/// The cluster as the ledger sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The id of the node that leads the ledger.
    pub leader: Option<String>,
    /// The ids of the nodes that hold the ledger.
    pub voters: Vec<String>,
    /// False on a cluster of one node, where losing its disk loses everything, and after it has grown until all is copied.
    pub saved_twice: bool,
    /// What the cluster could lose at this moment.
    pub can_lose: CanLose,
    /// The nodes that are alive.
    pub nodes: Vec<Node>,
    /// The nodes that are lost, earliest first. Each stays until it is back or an operator forgets it.
    #[serde(default)]
    pub lost: Vec<LostNode>,
    /// Everyone's evaluations that wait for a gang.
    pub queued: u64,
    /// The caller's evaluations that have one; everyone's for an operator.
    pub running: u64,
    /// The caller's fits that have work in hand; everyone's for an operator. Of thousands, only the oldest.
    pub fits: Vec<Fit>,
}

/// What the cluster could lose all at once and for good, and still go on by itself with everything that is saved. It is
/// worked out from the voters that have the whole ledger, and from the sound copies on nodes that answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CanLose {
    /// Any this many nodes.
    pub nodes: u64,
    /// Or any this many nodes in a row, in the order of their addresses.
    pub neighbours: u64,
    /// Or any this many zones.
    pub zones: u64,
    /// The zones that it cannot do without. There are none if `zones` is 1 or more.
    pub vital_zones: Vec<String>,
    /// Everyone's datasets that have no sound copy on a living node. The other fields leave them out.
    pub unreadable_datasets: u64,
    /// The voters are not yet where they belong, so these numbers are about to change.
    pub voters_are_moving: bool,
}

/// A member of the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Node {
    /// New each time the node starts or rejoins.
    pub id: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    /// The nodes of one zone may all be lost together. It is the node's `--zone`, or else its host.
    pub zone: String,
    /// Names its program. While these differ, only the nodes of the build with the most threads take work.
    #[serde(default)]
    pub build: String,
    /// Its part in the ledger.
    pub role: NodeRole,
    /// It finishes its runs and takes no more.
    pub leaving: bool,
    /// It did not answer just now, so its time, memory and bytes are 0.
    pub silent: bool,
    /// Worker threads.
    pub threads: u64,
    /// Bytes that evaluations may be admitted to.
    pub memory: u64,
    /// Time that its workers have spent in tasks, summed over them.
    pub busy_seconds: f64,
    /// Since its process started.
    pub peak_rss_bytes: u64,
    /// To other nodes, since its process started.
    pub bytes_sent: u64,
    /// From other nodes.
    pub bytes_received: u64,
    /// How many gangs it is in.
    pub runs: u64,
    /// The files that it has set aside, if there are any. Only operators see them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_aside: Option<SetAside>,
}

/// Files that no dataset has, but that may belong to one that the cluster has forgotten. A node keeps each for 14 days.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetAside {
    /// Where they are, on the node's machine.
    pub folder: String,
    /// How many there are.
    pub count: u64,
    /// Their size in all.
    pub bytes: u64,
    /// The 20 that will be erased first.
    pub files: Vec<FileAside>,
}

/// A file that is set aside.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FileAside {
    /// Its BLAKE3 hash.
    pub name: String,
    /// Its size.
    pub bytes: u64,
    /// Until it is erased.
    pub seconds_left: u64,
}

/// A node that died, or whose SIGTERM left fewer than three, and that has not come back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LostNode {
    /// The last id that it had.
    pub id: String,
    /// Where other nodes reached it.
    pub address: String,
    /// Where clients reached it. This and the zone are empty if it was lost under an earlier release.
    pub url: String,
    /// Its `--zone`, or else its host.
    pub zone: String,
    /// When it was given up, in seconds since 1970 on the cluster's clock.
    pub since: u64,
}

/// A lost node that is no longer listed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ForgottenNode {
    /// The last id that it had.
    pub id: String,
}

/// A node's part in the ledger. All nodes compute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// The voter that decides.
    Leader,
    /// It keeps a copy of the ledger.
    Voter,
    /// It keeps none.
    #[default]
    Other,
}

/// The answer of a node that takes work.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Ready {
    /// How many nodes are alive.
    pub nodes: u64,
    /// How many of them hold the ledger.
    pub voters: u64,
}

/// The evaluations that have a gang.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Runs {
    /// The caller's, or everyone's for an operator. Oldest first.
    pub runs: Vec<Run>,
    /// Everyone's evaluations that were saved since the cluster was founded.
    pub saved: u64,
    /// Those that failed.
    pub failed: u64,
    /// The nodes that were lost in that time.
    pub nodes_lost: u64,
}

/// An evaluation that has a gang.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Run {
    /// The id of its fit.
    pub fit: String,
    /// Its place in that fit.
    pub seq: u64,
    /// The number of sites.
    pub n: u64,
    /// That of its present attempt.
    pub method: Option<Method>,
    /// The size of its gang.
    pub nodes: u64,
    /// One of those was lost, and the rest are rebuilding its tiles.
    pub recovering: bool,
}

/// The finished tiles of a factor that is being made. Under the multiscale method, it is the coarse matrix's.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TileMap {
    /// Tiles along one side of the matrix; 0 unless the evaluation is computing.
    pub tiles: u64,
    /// The lower triangle, or 96 evenly spaced rows and columns of it. A tile is kept in `d` double, `s` single,
    /// `h` half or `b` bfloat16, or is `0` dropped or `.` not known to be finished.
    pub rows: Vec<String>,
}
