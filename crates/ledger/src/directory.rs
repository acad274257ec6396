//! What a node knows of its cluster. It travels with every call and every answer.
//!
//! Nodes work together only within one [`Lineage`], in which Raft keeps their logs alike. A forced recovery makes logs
//! differ behind Raft's back, so it begins a new lineage. Of two lineages of one cluster, the greater is the cluster's.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::identity::ClusterId;
use crate::raft::LogId;

/// Names a cluster, and one unbroken history of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    cluster: ClusterId,
    recoveries: u32,
    /// The last entry that the last recovery kept. Of two that did not know of each other, the one that kept more wins.
    #[serde(default)]
    kept: Option<LogId>,
    /// Orders two that kept the same.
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
}

impl Lineage {
    /// The first history of a cluster.
    pub fn new(cluster: ClusterId) -> Self {
        Self {
            cluster,
            recoveries: 0,
            kept: None,
            draw: 0,
            first_kept: None,
            kept_before: Default::default(),
            first_index: 0,
        }
    }

    /// The cluster whose history it is.
    pub fn cluster(self) -> ClusterId {
        self.cluster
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
    pub fn recovered(self, kept: Option<LogId>) -> Self {
        let first_kept = if self.recoveries == 1 { self.kept } else { self.first_kept };
        let (recoveries, kept_before) =
            (self.recoveries + 1, [self.kept, self.kept_before[0], self.kept_before[1]]);
        Self { recoveries, kept, first_kept, kept_before, draw: rand::random(), ..self }
    }

    /// The lineage after a recovery that took no work is recovered again. It replaces this one, and has kept no more.
    pub fn recovered_again(self, kept: Option<LogId>) -> Self {
        match self.kept {
            Some(_) => Self { draw: self.draw.saturating_add(rand::random_range(1..1 << 16)), ..self },
            None => self.recovered(kept),
        }
    }

    /// Whether `later` is a recovery that lacks this lineage's `entry`, or is too many recoveries on to show that it has it.
    pub fn is_cut_short_by(self, later: Self, entry: LogId) -> bool {
        match later.recoveries.checked_sub(self.recoveries) {
            _ if later == self => false,
            // Two recoveries of one history. The entry after the last that was kept only names the new voters.
            Some(0) => self.kept.is_some_and(|kept| entry.index > self.first_index.max(kept.index + 1)),
            Some(1) => later.kept.is_some_and(|kept| entry > kept),
            Some(_) if self.recoveries == 0 => later.first_kept.is_some_and(|kept| entry > kept),
            Some(missed) => {
                let kept = later.kept_before.get(missed as usize - 2).copied().flatten();
                kept.is_none_or(|kept| entry > kept)
            }
            None => false,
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

    /// The place of this lineage's entry with that `index`.
    pub fn position(self, index: u64) -> Position {
        let Self { cluster, recoveries, kept, draw, .. } = self;
        Position { recoveries, kept: kept.map(|it| it.index), draw, index, cluster }
    }

    /// Whether the log up to a `position` is sure to be a part of this history.
    pub fn includes(self, position: Position) -> bool {
        let kept = |back: usize| Some([self.kept].iter().chain(&self.kept_before).nth(back)?.as_ref()?.index);
        match self.recoveries.checked_sub(position.recoveries).map(|missed| missed as usize) {
            _ if position.cluster != self.cluster => false,
            Some(0) => position == self.position(position.index),
            // Of an earlier recovery we do not know the draw, so it may have been a rival of ours.
            Some(missed) => position.recoveries == 0 && Some(position.index) <= kept(missed - 1),
            None => false,
        }
    }
}

/// A place in one history of the cluster. A later one is greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    recoveries: u32,
    kept: Option<u64>,
    draw: u32,
    index: u64,
    cluster: ClusterId,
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
mod tests {
    use super::*;

    #[test]
    fn a_history_includes_only_what_each_recovery_kept() {
        let address = ([127, 0, 0, 1], 0).into();
        let at = |index| Some(LogId::new(crate::raft::Vote::new(1, address).leader_id, index));
        let first = Lineage::new(ClusterId(1));
        let (second, rival) = (first.recovered(at(10)), first.recovered(at(7)));
        let third = second.recovered(at(20));
        assert!([first.position(10), third.position(99)].iter().all(|&it| third.includes(it)));
        assert!(
            [
                first.position(11),
                second.position(21),
                rival.position(9),
                first.recovered(at(10)).position(15)
            ]
            .iter()
            .all(|&it| !third.includes(it))
        );
        assert!(!second.includes(rival.position(9)) && !second.includes(third.position(21)));
    }

    #[test]
    fn no_number_of_recoveries_hides_an_entry_that_one_of_them_lacked() {
        let address = ([127, 0, 0, 1], 0).into();
        let entry = |index| LogId::new(crate::raft::Vote::new(1, address).leader_id, index);
        let mut all = vec![Lineage::new(ClusterId(1))];
        (1..9).for_each(|count| all.push(all[count - 1].recovered(Some(entry(10 * count as u64)))));
        for (old, survivor) in all.iter().enumerate() {
            for (missed, &later) in (1..).zip(&all[old + 1..]) {
                let kept = 10 * (old as u64 + 1);
                assert!(survivor.is_cut_short_by(later, entry(kept + 1)));
                assert_eq!(survivor.is_cut_short_by(later, entry(kept)), old > 0 && missed > 4);
            }
        }
    }
}
