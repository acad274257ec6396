//! Which cluster a node is of. Pure.
//!
//! A node never infers that from its seeds or from who calls. Its key names one cluster, its folder must be of the same
//! or empty, and the handshake admits no node of another. A cluster's id is drawn together with its first log, by a
//! command and not by a node. The exception is a cluster of one, which has no key and admits no peer.
//! See `journal/decisions/cluster-identity.md`.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Names a cluster for life. A restore draws a new one, and a forced recovery keeps it. It is no secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// The id of a new cluster.
    pub fn draw() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a node was started with.
#[derive(Debug, Clone, Copy)]
pub struct Launch {
    /// What its secret file holds.
    pub credential: Credential,
    /// Whom its seeds name.
    pub seeds: Seeds,
    /// The address that it advertises.
    pub address: SocketAddr,
}

/// What a node has to prove itself to others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Credential {
    /// Nothing.
    None,
    /// A secret that names no cluster, as releases before keys had.
    Secret,
    /// The key of this cluster.
    Key(ClusterId),
}

/// Whom a node's seeds name. That only tells whether a node without a key is meant to be alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Seeds {
    /// It has none.
    None,
    /// The node itself, and no other.
    Itself,
    /// Some other node, or a name that does not resolve.
    Others,
}

/// What a data folder holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Holding {
    /// No memory of any cluster.
    Nothing,
    /// A ledger that cannot be read, for this reason.
    Unreadable(String),
    /// A ledger that an earlier release halted, because its cluster was founded over another.
    Halted,
    /// The log of a cluster's only voter.
    SoleVoter,
    /// The log that a command wrote to begin a cluster or a recovery, which has had no leader yet.
    FirstLog {
        /// The cluster.
        cluster: ClusterId,
        /// The voters that the command named.
        voters: Vec<SocketAddr>,
    },
    /// The memory of a member of this cluster, with or without a log.
    Member(ClusterId),
}

impl Holding {
    /// The cluster of several nodes that the folder is of.
    pub fn cluster(&self) -> Option<ClusterId> {
        match self {
            Self::FirstLog { cluster, .. } | Self::Member(cluster) => Some(*cluster),
            _ => None,
        }
    }
}

/// Why a node does not start. Each leaves the folder's data as it is.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "this node has no cluster's key; give it its cluster's with --secret-file. `cholla init` makes a new cluster and \
         its key, and `cholla key` makes the key of one that an earlier release founded (see docs/operations.md)"
    )]
    NoKey,
    #[error(
        "the folder is of cluster {folder}, and the key is of another, {key}; give this node the folder's key, or move \
         the folder away for it to join the key's cluster"
    )]
    OtherCluster { folder: ClusterId, key: ClusterId },
    #[error(
        "the folder holds a cluster of one, which takes no key and no other seed. To join a cluster that exists, move \
         the folder away. Only if this cluster has never grown, grow it with `cholla init --from` (see docs/operations.md)"
    )]
    SoleVoter,
    #[error(
        "the folder must first be started at one of the voters that were named for it, {voters:?}, and this node \
         advertises {address}; mend its --advertise, or name other voters with `cholla recover`"
    )]
    NoFirstVoter { voters: Vec<SocketAddr>, address: SocketAddr },
    #[error(
        "its ledger cannot be read ({0}), and with no cluster's key this node can get it from no other; mend the disk, \
         give the node its cluster's key, or restore a backup"
    )]
    Unreadable(String),
    #[error(
        "an earlier release halted its cluster, which was founded over an older one; move the folder away or, to keep \
         that cluster, remove the file `second-cluster` from it"
    )]
    Halted,
}

/// Whether [`Folder::open`](crate::Folder::open) has failed because the folder is of another cluster than the key.
pub fn is_foreign_folder(error: &std::io::Error) -> bool {
    let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(refusal, Some(Refusal::OtherCluster { .. } | Refusal::SoleVoter))
}

/// The cluster whose member the node is, or `None` if it is a cluster of one.
pub fn decide(launch: Launch, folder: &Holding) -> Result<Option<ClusterId>, Refusal> {
    let Launch { credential, seeds, address } = launch;
    match (folder, credential) {
        (Holding::Halted, _) => Err(Refusal::Halted),

        // It waits to hear of its cluster, however long.
        (Holding::Nothing | Holding::Unreadable(_), Credential::Key(cluster)) => Ok(Some(cluster)),
        (Holding::Nothing, _) if seeds == Seeds::None => Ok(None),
        (Holding::Nothing, _) => Err(Refusal::NoKey),
        (Holding::Unreadable(why), _) => Err(Refusal::Unreadable(why.clone())),

        // Nobody can outvote a sole voter, and its disk may be from before its cluster grew.
        (Holding::SoleVoter, Credential::Key(_)) => Err(Refusal::SoleVoter),
        (Holding::SoleVoter, _) if seeds == Seeds::Others => Err(Refusal::SoleVoter),
        (Holding::SoleVoter, _) => Ok(None),

        (Holding::FirstLog { .. } | Holding::Member(_), Credential::None) => Err(Refusal::NoKey),
        (&Holding::FirstLog { cluster, .. } | &Holding::Member(cluster), Credential::Key(key))
            if key != cluster =>
        {
            Err(Refusal::OtherCluster { folder: cluster, key })
        }
        // Only a voter can be elected, and only a leader hands a log on.
        (Holding::FirstLog { voters, .. }, _) if !voters.contains(&address) => {
            Err(Refusal::NoFirstVoter { voters: voters.clone(), address })
        }
        (&Holding::FirstLog { cluster, .. } | &Holding::Member(cluster), _) => Ok(Some(cluster)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: ClusterId = ClusterId(1);

    fn address(node: u16) -> SocketAddr {
        ([10, 0, 0, 1], node).into()
    }

    fn letter(decision: Result<Option<ClusterId>, Refusal>) -> char {
        match decision {
            Ok(None) => '1',
            Ok(Some(OURS)) => 'M',
            Ok(Some(_)) => 'X',
            Err(Refusal::NoKey) => 'k',
            Err(Refusal::OtherCluster { .. }) => 'o',
            Err(Refusal::SoleVoter) => 's',
            Err(Refusal::NoFirstVoter { .. }) => 'v',
            Err(Refusal::Unreadable(_)) => 'u',
            Err(Refusal::Halted) => 'h',
        }
    }

    /// `1` is a cluster of one, `M` a member of our cluster, `X` one of the other, and a small letter a refusal.
    #[test]
    fn every_start_is_in_this_table() {
        let first =
            |voters: [u16; 2]| Holding::FirstLog { cluster: OURS, voters: voters.map(address).into() };
        let credentials =
            [Credential::None, Credential::Secret, Credential::Key(OURS), Credential::Key(ClusterId(2))];
        // For each of those: with no seeds, with itself, and with others.
        let table = [
            (Holding::Nothing, "1kk 1kk MMM XXX"),
            (Holding::Unreadable(String::new()), "uuu uuu MMM XXX"),
            (Holding::Halted, "hhh hhh hhh hhh"),
            (Holding::SoleVoter, "11s 11s sss sss"),
            (first([0, 1]), "kkk MMM MMM ooo"),
            (first([1, 2]), "kkk vvv vvv ooo"),
            (Holding::Member(OURS), "kkk MMM MMM ooo"),
        ];
        for (folder, expected) in table {
            let decisions = credentials.map(|credential| {
                let under =
                    |seeds| letter(decide(Launch { credential, seeds, address: address(0) }, &folder));
                String::from_iter([Seeds::None, Seeds::Itself, Seeds::Others].map(under))
            });
            assert_eq!(decisions.join(" "), expected, "{folder:?}");
        }
    }
}
