//! What a node knows of its cluster. It travels with every call and every answer.
//!
//! Nodes work together only within one [`Lineage`], in which Raft keeps their logs alike. A forced recovery makes logs
//! differ behind Raft's back, so it begins a new lineage. Of two lineages of one cluster, the greater is the cluster's.
//! That is the one which the operator made last, since any earlier one may be dead. See `journal/bugs/rival-recoveries.md`.

use std::net::SocketAddr;

use record::Stamp;
use serde::{Deserialize, Serialize};

use crate::identity::ClusterId;
use crate::raft::LogId;

/// Names a cluster, and one unbroken history of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    cluster: ClusterId,
    /// When the last recovery was made, but later than any that its folder knew of. Zero before format 20.
    #[serde(default, skip_serializing_if = "is_default")]
    made: Stamp,
    recoveries: u32,
    /// The last entry that the last recovery kept.
    #[serde(default)]
    kept: Option<LogId>,
    /// Tells it from a *rival*: a recovery from another survivor, which did not know of it.
    draw: u32,
    /// After several recoveries, the last entry that the first of them kept.
    #[serde(default)]
    first_kept: Option<LogId>,
    /// The same for the recoveries before the last, latest first.
    #[serde(default)]
    kept_before: [Option<LogId>; 3],
    /// The index of the entry that named its first voters.
    #[serde(default)]
    first_index: u64,
    /// The draws of the recoveries before the last, latest first. Unknown before format 20.
    #[serde(default, skip_serializing_if = "is_default")]
    draws_before: [Option<u32>; 4],
    /// Set by recoveries of formats 20 and 21, and no longer read.
    #[serde(default, skip_serializing_if = "is_default")]
    first_committed: Option<u64>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Lineage {
    /// The first history of a cluster.
    pub fn new(cluster: ClusterId) -> Self {
        Self {
            cluster,
            made: 0,
            recoveries: 0,
            kept: None,
            draw: 0,
            first_kept: None,
            kept_before: Default::default(),
            first_index: 0,
            draws_before: Default::default(),
            first_committed: None,
        }
    }

    /// The cluster whose history it is.
    pub fn cluster(self) -> ClusterId {
        self.cluster
    }

    /// The last entry that its recovery kept.
    pub fn kept(self) -> Option<LogId> {
        self.kept
    }

    /// The index of the entry that named its first voters.
    pub fn first_index(self) -> u64 {
        self.first_index
    }

    /// The same, with its first voters named at this index.
    pub fn beginning_at(self, first_index: u64) -> Self {
        Self { first_index, ..self }
    }

    /// The lineage after a forced recovery, which replaces this one.
    pub fn recovered(self, kept: Option<LogId>, now: Stamp) -> Self {
        let first_kept = if self.recoveries == 1 { self.kept } else { self.first_kept };
        let (mut kept_before, mut draws_before) = (self.kept_before, self.draws_before);
        kept_before.rotate_right(1);
        draws_before.rotate_right(1);
        (kept_before[0], draws_before[0]) = (self.kept, Some(self.draw));
        let recoveries = self.recoveries + 1;
        Self { recoveries, kept, first_kept, kept_before, draws_before, ..self.made_anew(now) }
    }

    /// The lineage after a recovery that took no work is recovered again. It replaces this one, and has kept no more.
    pub fn recovered_again(self, kept: Option<LogId>, now: Stamp) -> Self {
        if self.kept.is_some() { self.made_anew(now) } else { self.recovered(kept, now) }
    }

    fn made_anew(self, now: Stamp) -> Self {
        Self { made: now, ..self }.replacing(self)
    }

    /// A recovery that has kept the same as this one, and replaces the `other` whatever their machines' clocks said.
    pub fn replacing(self, other: Self) -> Self {
        Self { made: self.made.max(other.made + 1), draw: rand::random(), ..self }
    }

    /// Whether this one's log goes further than the `other`'s did, when each was recovered.
    pub fn kept_more_than(self, other: Self) -> bool {
        (self.recoveries, self.kept) > (other.recoveries, other.kept)
    }

    /// Whether `later` is a recovery that lacks this lineage's `entry`, or is too many recoveries on to show that it has it.
    pub fn is_cut_short_by(self, later: Self, entry: LogId) -> bool {
        if later.descends_from(self) {
            return later.left_out(self.recoveries, entry);
        }
        let Some(kept) = self.kept.filter(|_| later != self) else { return false };
        // A rival may have what we kept, but nothing of ours. The entry after the last that was kept only names the new voters.
        entry.index > self.first_index.max(kept.index + 1)
            || !later.went_on_from(self, self.recoveries - 1)
            || later.left_out(self.recoveries - 1, kept)
    }

    /// Whether this history has come from the `other` by recoveries, as far as it knows.
    pub fn descends_from(self, other: Self) -> bool {
        self.went_on_from(other, other.recoveries)
    }

    /// The same, for the `other` as it was after so many `recoveries`.
    fn went_on_from(self, other: Self, recoveries: u32) -> bool {
        let draw = |it: Self| match it.recoveries - recoveries {
            0 => Some(it.draw),
            back => *it.draws_before.get(back as usize - 1)?,
        };
        self.recoveries > recoveries
            && draw(self).zip(draw(other)).is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// Whether it may lack an `entry` that its own ancestor logged after so many `recoveries`.
    fn left_out(self, recoveries: u32, entry: LogId) -> bool {
        match self.recoveries - recoveries {
            1 => self.kept.is_some_and(|kept| entry > kept),
            _ if recoveries == 0 => self.first_kept.is_some_and(|kept| entry > kept),
            missed => {
                let kept = self.kept_before.get(missed as usize - 2).copied().flatten();
                kept.is_none_or(|kept| entry > kept)
            }
        }
    }

    /// How often the cluster has been recovered. One that took no work and was repeated counts once.
    pub fn recoveries(self) -> u32 {
        self.recoveries
    }

    /// Tells it from the histories of other clusters, and from other recoveries of its own.
    pub fn name(self) -> String {
        match self.recoveries {
            0 => self.cluster.to_string(),
            recoveries => format!("{recoveries} {}", self.draw),
        }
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
    /// Whether no leader is known to have committed anything in this lineage.
    pub fn is_unused(&self) -> bool {
        self.lineage.is_some_and(|lineage| self.witnessed.max(self.as_of) <= lineage.first_index)
    }

    /// Whether it is of a recovery that has had no leader yet.
    pub fn is_a_new_recovery(&self) -> bool {
        self.is_unused() && self.lineage.is_some_and(|lineage| lineage.recoveries > 0)
    }

    /// Whether the other's lineage replaces this one.
    pub fn gives_way_to(&self, other: &Self) -> bool {
        let Some(theirs) = other.lineage else { return false };
        self.lineage.is_none_or(|ours| ours.cluster == theirs.cluster && ours < theirs)
    }

    /// Takes in another node's knowledge. Returns whether the lineage or the voters changed.
    pub fn learn(&mut self, other: &Self) -> bool {
        if self.gives_way_to(other) {
            self.clone_from(other);
            return true;
        }
        // What former voters have committed is either older than the change, or was never the cluster's.
        if self.lineage != other.lineage || other.as_of < self.as_of {
            return false;
        }
        let newer = other.as_of > self.as_of;
        if newer {
            self.clone_from(other);
        }
        self.witnessed = self.witnessed.max(other.witnessed);
        newer
    }
}

#[cfg(test)]
mod tests;
