//! What a node knows of its cluster. It travels with every call and every answer.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::wire::encode;

/// Names a cluster, and one unbroken history of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    /// The upper half is a hash of the founder's address, and the lower half is drawn.
    cluster: u64,
    recoveries: u32,
    /// Orders two forced recoveries that did not know of each other.
    draw: u32,
}

impl Lineage {
    pub fn found(founder: SocketAddr) -> Self {
        let cluster = XxHash3_64::oneshot(&encode(&founder)) << 32 | u64::from(rand::random::<u32>());
        Self { cluster, recoveries: 0, draw: 0 }
    }

    /// The lineage after a forced recovery, which every node prefers to this one.
    pub fn recovered(self) -> Self {
        Self { cluster: self.cluster, recoveries: self.recoveries + 1, draw: rand::random() }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub lineage: Option<Lineage>,
    pub voters: Vec<SocketAddr>,
    /// The log index at which these became the voters.
    pub as_of: u64,
    /// The highest log index known to be committed. Any node is a witness against a log that is shorter.
    pub witnessed: u64,
}

impl Directory {
    /// Whether the two were founded apart, and so will never take in each other's knowledge.
    pub fn is_foreign(&self, other: &Self) -> bool {
        self.lineage.zip(other.lineage).is_some_and(|(ours, theirs)| ours.cluster != theirs.cluster)
    }

    /// Whether the other cluster ever lived on these `seeds`: it has this one's founder, or a voter among them.
    pub fn is_rival(&self, other: &Self, seeds: &[SocketAddr]) -> bool {
        let founder = |directory: &Self| directory.lineage.map(|lineage| lineage.cluster >> 32);
        founder(self) == founder(other) || other.voters.iter().any(|voter| seeds.contains(voter))
    }

    /// Takes in another node's knowledge. Returns whether the lineage or the voters changed.
    pub fn learn(&mut self, other: &Self) -> bool {
        let Some(theirs) = other.lineage else { return false };
        if self.lineage.is_none_or(|ours| ours.cluster == theirs.cluster && ours < theirs) {
            self.clone_from(other);
            return true;
        }
        if self.lineage != other.lineage {
            return false;
        }
        self.witnessed = self.witnessed.max(other.witnessed);
        let newer = other.as_of > self.as_of;
        if newer {
            (self.voters, self.as_of) = (other.voters.clone(), other.as_of);
        }
        newer
    }
}
